# A rule ended in mid-flood, since the export counts frames and nftables does not

**Found by** an independent, model-run test of the connectors.

**How it showed.** sFlow sampled behind an nftables edge, and a row's action was a rate limit. A flood of bare SYNs went on at 1.17 times its limit in packets. Its load was given as at most 0.84, and its rule ended after 60 s (in every run).

**Cause.** The most that can have passed a rate limit was its rate over the exported bytes. Those were frames of 64 bytes, of which the kernel charges 40. So three eighths of what had passed were taken for exported drops.

**Fix.** Where an edge is a kernel, the most that passed is worked out without each packet's framing. That is taken as 52 bytes, for Ethernet with its tags and the padding of a bare IP header. The account does not know which routers count frames, so it allows that for all of them. Lower bounds are unchanged.

The proof of a miss allows 128 bytes, for tunnels. Here that would take packets of 150 bytes for 22, and hold their rules.

**Cost.** While an nftables rate limit is dropping, the upper ends are higher. What it passes counts up to 12% more in packets of 500 bytes, and up to about twice in those of 100. If the routers export the drops, traffic that is within that margin of its limit keeps its rule. Nothing changes while the limit drops nothing.

**Tests.** `as_many_frames_may_pass_a_rate_limit`.

## What remains

A limit in bits is crossed by the export's bytes, and nftables counts its drops without link headers. If those drops are not exported, bare SYNs at 1.4 times such a limit read as 0.88, and their rule ends. To add the framing to every counter would hold the rules of small usual packets behind routers that count IP bytes. The right fix needs each carrier's unit in the readings, and was not tried. `known_issue_drops_that_are_over_a_limit_in_frames` is expected to fail.
