# Doubt about usual traffic holds back a step

This bug is open.

**Found by** an independent, model-run test of [proved steps](doubt-raised-a-step.md).

**How it shows.** A sound UDP flood at twice a blackhole's size stays filtered while its host's TCP comes in impossible records. With no fault, a flood at 1.2 times the size beside ten times as much sampled TCP took 18.6 s to step up, against 7.4 s.

**Cause.** A reading has one unproved amount, the larger of that of all the traffic and that of what the rule hits. It is taken off the flood's size.

**Fix.** None was tried. The proof of steps caused this, and stays, since the flood is still filtered and a false blackhole takes a customer down.

**Test.** `edges/doubted_service_holds_back_a_step` is expected to fail.
