# A hung disk stopped a node from taking plans

**Found by** an independent, model-run test of stress and long uptime.

**How it showed.** While a collector's syncs hung, twenty customers were added. It stayed four plans behind, and the newest customer's flood was not blocked.

**Cause.** Each plan began a write to the cache, which waited on a thread of its own. Sixteen filled the pool on which the next plan was to be decoded.

**Fix.** Work that needs no disk has a pool of its own. The cache has one write under way at a time, and keeps only the plans that are still wanted for the next.

**Test.** `a_hung_disk_holds_up_no_plan` in `crates/base/node/tests/cluster/plans.rs`. The script is `regressions/stress/hung_disk_stops_new_plans.py`.
