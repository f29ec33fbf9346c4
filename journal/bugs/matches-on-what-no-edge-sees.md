# A rule matched on lengths and flags that no packet had

**Found by** an independent, model-run test with real packets, softflowd, pmacct and nftables.

**How it showed.** With the manual's softflowd command, a plain SYN flood got `tcp length 46`, and all of it passed behind a rule that said `installed`. So did floods whose records had a mean length, a union of flags or a reassembled length, and one whose segments the edge's kernel merged.

**Cause.** Padding was allowed for only where link headers were. A mean was believed if three flows shared it, which like flows always do, and their flags with it. Any reported length was taken for one on the wire.

**Fix.** A match stops a record only if it hits [every packet that the record may stand for](../surely-stopped.md). At an nftables edge, a TCP match that takes full segments also takes merged ones.

**Tests.** The scripts in `regressions/matches/`, `a_rule_hits_the_packets_behind_a_mean_a_union_or_a_reassembled_length` in `crates/shard/alarm/tests/detection/unsure.rs`, and those in `crates/collect/collector/src/shapes.rs`.
