# IPFIX uptimes with no boot time, or an outdated one, were misplaced

**Found by** an independent, model-run test of routers and their export. With no boot time, two transfers in turn were laid on one another and blocked. A later test found that after a step of the time of day, an old boot time hid floods and made complete windows read zero.

**Cause.** With no boot time every flow was ended at its arrival. With an old one, flows kept the clock from before the step while the offset followed it.

**Fix.** The boot is kept in the collector's own time (`exporters/src/boot.rs`). An announced one is believed until a step moves it. Otherwise the flows bound it, since none arrives before it ends. A large correction fences off what was filled and makes those windows partial. Health says when flows are placed so.

**Test.** The three on uptimes in `crates/collect/exporters/tests/routers/stamps.rs`.

**Left.** If every flow waits for the idle timeout, all lie late by that much, in their right order. An uptime that steps back by a few seconds with no reboot is not noticed; a first version of the test asked for that, and it was dropped.
