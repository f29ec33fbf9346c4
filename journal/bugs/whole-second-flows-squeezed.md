# Flows in whole seconds were squeezed

**Found by** an independent, model-run test of routers and their export. Records of two seconds that said n and n+1 got 0.7 times a limit blocked.

**Cause.** Only a flow whose start equalled its end was widened to its second.

**Fix.** A flow of up to one stamped second fills both its seconds. A longer one runs from the middle of its first second to the middle of its last, and under nine seconds only as much of it is evidence as its longest possible length allows.

**Test.** `flows_in_whole_seconds_are_not_squeezed_wherever_in_the_second_they_are_cut` in `crates/collect/exporters/tests/routers/stamps.rs`.

**Rejected on paper.** Widening every flow to the end of its last second lays it over the next record of the same flow, which gives that second 1.8 times the traffic at a timeout of ten.
