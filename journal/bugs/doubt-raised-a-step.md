# A clock step, a backlog, impossible records or chance blackholed a filtered host

**Found by:** An independent, model-run test of the core.

**How it showed:** Even floods were blackholed at 0.75 times `blackhole_pps` after one stall of an sFlow agent, at 0.9 times after one step of an IPFIX clock, and at a third of it beside records that end before they start. With random sampling and no fault, 6 of 200 floods at 0.75 or 0.9 times the size were blackholed in 50 s.

**Cause:** A step up asked only for three readings in a row over the size. A reading has every sample in its likely place, doubted or not, and has had no test of chance.

**Fix:** One of those three seconds must also [prove the size](../proved-steps.md), as it would have to prove a limit. The edges' counters need no proof.

**Cost:** A flood just over a size steps up later. At 1.05 times a size worth 1,000 the proof takes two seconds, which is within the three. At 1.2 times a size worth 20 it takes up to 11 s, and at 1.1 times with 1.3 s of slack up to 18 s. A flood that 30 seconds cannot prove stays filtered. In a row with a size, a ruled flood travels as sums until it is heavy or the replica is pressed. With 2,700 such floods, the replicas and the collector took about 45% more processor time (one run). A reading has one more field.

**Tests:** `sizes::` in `crates/shard/alarm/tests/detection`, and `what_the_samples_do_not_prove_steps_up_only_if_the_edges_count_it`. In `regressions/edges/` they are `agents_backlog_blackholes_a_host`, `clock_step_blackholes_a_host`, `impossible_records_blackhole_a_host` and `chance_blackholes_a_host`.

## What remained

A record's peak took those readings for a lower end, and a flood that travelled as totals stepped up with no proof. [Readings now say what is sure](../what-is-sure.md), which replaced this fix and its tests in Rust.
