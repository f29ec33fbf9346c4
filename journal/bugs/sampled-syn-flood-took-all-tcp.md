# A sampled SYN flood of mixed lengths got all of TCP dropped

**Found by** an independent, model-run test of the fix for [packets with no flags](flow-caches-blur-a-flood.md). No release had it.

**How it showed.** Behind pmacct at 1 in 10, five flows of SYNs with mixed lengths got the rule `tcp`, where they had got `syn`.

**Cause.** A union's only flag was to be believed of sampled flows. The code asked whether the flow's mean length was believed, which also needs that mean to be whole.

**Fix.** A shape says in a bit of its own that its flags are the union of unsampled packets. Only those are doubted, so sampled flows are read as they were before that fix.

**Cost.** Packets with no flags that hide in a few large sampled flows [pass again](flow-caches-blur-a-flood.md#what-remains) if their lengths are mixed, as they already did with one length.

[A later change](../what-a-record-hides.md) removed that bit and its cost.

**Tests.** `a_record_is_stopped_only_if_every_packet_that_it_may_stand_for_is_hit` and `matches/sampled_syn_flood_takes_all_tcp`.
