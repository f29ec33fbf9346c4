# Shared records blocked innocent hosts in three ordinary set-ups

**Found by** a model-run tester.

**How it showed.** One interface was in both of a router's exports, sFlow arrived beside its own translation, or a relay repeated a tunnel's datagrams. Each blocked a host at 0.7 times its limit, in complete windows that were doubled.

**Cause.** Exports were compared only as wholes, and had to share an eighth. The compared hash held the bytes, which sFlow counts with the frame. And all clues across addresses needed ten senders among 16 records.

**Fix.** [Shared records](../shared-records.md) has the design and its cost.

**Test.** The last four tests in `crates/collect/collector/tests/streams/unequal.rs`. The scripts in `regressions/exports` are `interface_in_two_exports_blocks`, `sflow_translated_to_netflow_blocks`, `identical_datagrams_block_a_tunnel` and `shared_records_block_wider_targets`.
