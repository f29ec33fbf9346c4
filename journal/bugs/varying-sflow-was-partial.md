# A steady sFlow timer's windows were partial when its traffic varied

**Found by** an independent, model-run test of [the fix for thin turns](sflow-thin-turn.md), which caused it.

**How it showed.** With 180 to 420 samples in each turn, all on time, 4 to 6 of 30 windows were partial.

**Cause.** Any dip of a quarter that came back was marked as a stall.

**Fix.** An agent that is on time and sends half of its samples or more is steady, and its windows are complete, with each sample at its datagram's time. The evidence after such a dip is held back as before.

**What remains.** A deeper dip that overshoots sends the bytes of a held turn, and is marked. So are three uneven turns a second.

**Tests.** `windows_are_complete_when_traffic_varies_from_turn_to_turn` in `crates/collect/exporters/tests/routers/piles.rs` failed before. The script is `routers/varying_sflow_windows_are_partial`.
