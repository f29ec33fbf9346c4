# Small fragments, and packets with no flags, passed their rule behind flow caches

**Found by** an independent, model-run test of real exporters and edges.

**How it showed.** Datagrams in five fragments of 572 bytes got a match on their ports behind pmacct's `nfprobe`. Flows of one SYN and four packets with no flags got `syn` behind unsampled softflowd. Four fifths of each flood passed for good under an `installed` rule.

**Cause.** A record was taken to say more of its packets than it does. Its ports were doubted only from a mean of 640 bytes. And the only flag in a union was taken to be in every packet, though a packet can have none.

**Fix.** `nfprobe` is known by the fields of its templates, which were the same in seven configurations, and its ports are doubted at any length. The match on fragments that this adds keeps the range of lengths. A lone flag is believed only of a sampled flow, since packets with none then have records of their own too, if the flows are small.

Doubting every router's ports would need no such knowledge. It was not built, since it would double the routes of every match on ports behind routers that do not track fragments.

**Cost.** Behind `nfprobe`, a match on ports takes a second route, and also drops the target's later fragments in that protocol. Behind an unsampled cache, a SYN flood in flows of several packets gets `tcp flags !ack`, or all of TCP where only whole kinds are used.

**Tests.** `a_record_in_pmaccts_template_may_hide_fragments_of_any_length`, `a_record_is_stopped_only_if_every_packet_that_it_may_stand_for_is_hit`, `matches/small_fragments_pass_behind_pmacct`, and `matches/matches_miss_what_a_flow_cache_blurs` with `FLAGS=1`.

## What remains

That fix assumed that sampling always gives packets with no flags some records of their own. An independent, model-run test refuted that with five large flows behind pmacct at 1 in 10. It also left IPv6 inside an authentication header, and pmacct's NetFlow v5.
[A later change](../what-a-record-hides.md) ended those, and says what is left.
