# A /24 at 2.6 times its limit waited four seconds

Found by an independent, model-run test of detection. Twelve hosts at 1.05 to 1.12 times their limit, in flows of one second, held their /24's rule for 3.7 to 4.0 s.

**Cause.** The wait was bounded for each record and not for the flood. A host just over its limit always had its newest two seconds set aside.

**Fix.** One deadline, which keeps no state (`deadline.rs`). If the traffic that no proved target explains has been at twice the limit throughout its first second and a half, and began to arrive 2.6 s ago, no host is on course any more.
A storm does not run it out, because each host that is proved takes its past with it. The second, hurried way of judging hosts is gone.

**A wrong guess.** Timing a flow's record from half a second before its arrival was too late when a flood began just before a scan. The clock now starts at the flood's own start, or at its heavy hosts' first record if that is later.

**Two promises meet here.** A flood on one address gets only that address, and a subnet at twice its limit is blocked in three seconds. Hosts that take longer to prove cannot have both, and the interface says that the deadline wins. That is now in the manual.
For the same reason `known_issue_fifty_randomly_sampled_...` stays. In 1 of 300 runs the /24 is blocked at that deadline, when its unproved samples are those of a flood that is owed the wide rule.

**Test.** `reference::a_subnet_at_twice_its_limit_is_stopped_in_time_whatever_its_hosts_loads_and_its_routers_caches` failed on 10 of 150 seeds. It was then eased by a second for what hosts' own rules have already brought under twice the limit.
`subnet_waits_past_deadline` now blocks in 2.72 s on real processes.

**Strict again.** An independent, model-run review objected to that second, and it is gone. The usual 150 seeds pass, but 3 of the next 300 did not.
The deadline was reckoned from the hosts that had no rule yet, so each host's rule moved the clock or took the rest under twice the limit.
Remembering the deadline once it was known mended two of three such runs. But fifty randomly sampled host floods then got their /24 in 49 of 200 runs, where one did before, so that was dropped. [Another way](hosts-rules-put-off-the-deadline.md) mended all three.
