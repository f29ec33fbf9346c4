# Restarting the replicas in turn forgot half of a flood

**Found by** a model-run tester.

**How it showed.** A flood of 1.8 times its limit was two flows, exported 16 s apart. The replicas were restarted in between, one at a time as the manual says, and none of 32 floods was blocked. Adding a shard in between missed 7 and 9 of 16 customers' totals.

**Cause.** Signs and sums are sent once, and only the replicas' memory kept them. A total's new home had none of them either.

**Still open.** [A fix is written](../../experiments/recap-after-a-restart.patch), but it changes every collector's alarm lane and came too late to be tried under the simulator's seeds, a storm or dual export. With it, both scripts missed 0 of 32 floods in one run each, where they had missed 32 and 7. Its risk is a sum that counts twice, and so a false block.

In that patch, a collector keeps the signs and sums that it has sent, for 160 s or up to 32 MiB. A replica names its first alarm, and the oldest second of which any router may still hold traffic. It gets the alarms in between once, the newest first and 64 KiB at a time. With only prompt routers it asks for nothing. An added shard gets the parts that weigh on the totals which it takes over.

Two other ways were considered and not built. A replica could stay unready for a flow cache's timeout, but that slows every restart and does nothing for crashes. It could copy a sibling's logs, but those are folded and differ from one replica to the next, so the sums that came meanwhile might count twice.

It costs each collector a copy of every alarm, and that memory. The protocol has one more field. In a storm, 32 MiB hold only the last seconds, so the early parts of a flood can still be lost then. The lookouts for outbound and unlisted traffic are not covered.

**Test.** Both are expected to fail: `regressions/ops/restarted_replicas_forget_half_of_a_flood.py` and `regressions/ops/added_shard_forgets_half_of_a_totals_flood.py`.
