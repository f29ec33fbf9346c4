# Doubt about usual traffic holds back a step

**Found by** an independent, model-run test of [proved steps](doubt-raised-a-step.md).

**How it shows.** A sound UDP flood at twice a blackhole's size stays filtered while its host's TCP comes in impossible records. With no fault, a flood at 1.2 times the size beside ten times as much sampled TCP took 18.6 s to step up, against 7.4 s.

**Cause.** A reading has one unproved amount, the larger of that of all the traffic and that of what the rule hits. It is taken off the flood's size.

**Fix.** Readings give [the evidence of each class](../what-is-sure.md), and a step tests only what its rule hits.

**Tests.** `doubt_about_usual_traffic_holds_back_no_step` and `edges/doubted_service_holds_back_a_step`.
