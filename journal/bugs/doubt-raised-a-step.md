# A clock step, a backlog, impossible records or chance blackholed a filtered host

**Found by:** An independent, model-run test of the core.

**How it showed:** Even floods were blackholed at 0.75 times `blackhole_pps` after one stall of an sFlow agent, at 0.9 times after one step of an IPFIX clock, and at a third of it beside records that end before they start. With random sampling and no fault, 6 of 200 floods at 0.75 or 0.9 times the size were blackholed in 50 s.

**Cause:** A step up asked only for three readings in a row over the size. A reading has every sample in its likely place, doubted or not, and has had no test of chance.

**Fix:** One of those three seconds must also [prove the size](../proved-steps.md), as it would have to prove a limit. The edges' counters need no proof.

**Cost:** A flood just over a size steps up later. At 1.05 times a size worth 1,000 the proof takes two seconds, which is within the three. At 1.2 times a size worth 20 it takes up to 11 s, and at 1.1 times with 1.3 s of slack up to 18 s. A flood that 30 seconds cannot prove stays filtered. In a row with a size, a ruled flood travels as sums until it is heavy or the replica is pressed. With 2,700 such floods, the replicas and the collector took about 45% more processor time (one run). A reading has one more field.

**Tests:** `sizes::` in `crates/shard/alarm/tests/detection`, and `what_the_samples_do_not_prove_steps_up_only_if_the_edges_count_it`. In `regressions/edges/` they are `agents_backlog_blackholes_a_host`, `clock_step_blackholes_a_host`, `impossible_records_blackhole_a_host` and `chance_blackholes_a_host`.

## What remains

A record's peak still takes those readings for a lower end. It was 138 kpps for 100 after a stall, 230 for 200 after a step, and 500 for 100 beside impossible records. The `…_a_peak` scripts of the same stories show it.

A flood that travels as totals steps up with no proof, as before, since a total has no slack, weights or doubts. Totals begin when a target has 5,000 recent sums, in a storm or an overload, or while its row has no size, and last until the flood is quiet. `known_issue_chance_in_a_flood_that_goes_as_totals` shows it. The same holds for what only a window shows, when alarms were lost, and the proof does not read [thin flows](../thin-flows.md) in their other ways. Those two were only read in the code.
