# A collector blocked by its old sampling rate after every node had restarted

**Found by** an independent model-run test of recent fixes.

**How it showed.** A collector missed a change from 1 in 4,000 to 1 in 1,000, and returned while the replicas and the other collector restarted. A host at half of its limit was blocked.

**Cause.** Replicas kept the collectors' rosters only in memory, and two empty answers confirmed the saved rates. Saving those again also made them seem new.

**Fix.** Replicas save the rosters, and a roster says from when until when each domain's rates held. Waiting for every other collector was not built, since one dead collector would leave the rest blind until their routers' next options. If the replicas lose their disks too, and the other collector stays away, no running node knows of the change. That is the same input as a change that was never announced.

**Test.** `crates/collect/collector/tests/streams/rates.rs`, and `regressions/exports/collector_blocks_by_its_old_rate_after_all_restart.py`.
