# A host's own traffic passed for a rise where its row had just moved

**Found by** the project's own simulator, seed 3022000036.

**How it showed.** A flood turned from NTP to ICMP 50 ms after its row had moved to another shard. The rule was widened to TCP too, which carried only the host's own traffic, at 0.09 times its limit.

**Cause.** A collector keeps for backfills only the records that nobody watched. The shard before had watched this host, so the new one's backfill was empty, and it took the four seconds before the move for seconds without traffic. Against that past, every class had risen.

**Fix.** If a target has moved, and nothing of it from before the move has come, its past is known only from the move on.

**Test.** `a_watched_hosts_own_traffic_does_not_pass_for_a_rise_where_its_row_has_just_moved`, seen to fail first: a server at 0.88 times its limit lost its TCP to an ICMP flood 1.5 s after the move. With the fix each flood is still blocked within a second.

**Not chosen.** Starting every moved target's past at the move is simpler, but throws away the backfills that did come, and a choice without a past guesses more often.
