# A flood on one host turned its subnet's rule on every neighbour's service

**Found by** an independent, model-run test of nested rules.

**How it showed.** A /24 had a narrow rule. One host then got a flood of QUIC, and rightly its own rule. But the /24's rule became all `udp` too, and stayed so.

**Cause.** The subnet's follower took the host's first specimens for an urgent leak, before the host's flood was proved.

**Fix.** A review leaves out the narrower targets whose newest specimens come faster than their own limits allow. If those get no rule after all, the exact sums prove the leak.

**Test.** `a_flood_on_one_host_is_no_leak_of_its_subnets_rule` in `crates/shard/alarm/tests/detection/matches.rs`.
