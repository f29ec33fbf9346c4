# A drain trusted replicas that had compared nothing

**Found by** an independent, model-run test of the [earlier fix](drain-trusts-a-copy-without-ipv6.md).

**How it showed.** Just after all aggregators had restarted, a collector was drained although the other got none of its router's IPv6 records. An IPv6 flood then passed.

**Cause.** Replicas name the exports that lack something, and an empty list was taken to mean that none does. A new replica's list is empty too, and a stopped one has none.

**Fix.** A replica says whether it has compared the exports. It has once it has heard every collector for 5 s, which is a new export's warm-up. After 11 s it no longer waits for a silent one. At first it then waited for none, and a second test got a drain accepted just as a cut healed. A collector's drain or retirement needs such a replica in each shard, and waits up to 6 s for one.

**Cost.** Both are refused while a whole shard is down. A part of an export that stopped before the restart is forgotten, as it was. A collector that the replicas did not hear could [still be drained](drain-just-after-a-cut-heals.md).

**Tests.** `a_new_replica_says_that_it_has_compared` in `crates/collect/collector`, `a_replica_that_only_now_hears` in `crates/shard/aggregator`, `no_export_is_relied_on_until` in `crates/front/api`, and `ops/drain_just_after_the_aggregators_restart`.
