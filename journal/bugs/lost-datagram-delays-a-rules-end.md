# Rules that ended 84 s after their floods, with "no fault"

**Found by** the project's own simulator, in seeds 33001346 and 33003228. Seeds 33003851, 33020392, 33021125 and 33023122 have the same gaps and the same failure.

**How it showed.** The check that a rule ends within 65 quiet seconds failed by about 7 s, behind routers that hold flows for 10 s.

**Cause.** Both seeds lose one datagram in a thousand throughout. One that a flow cache loses within a timeout of the flood's last record may have held the next record, and so that router's whole share (`may_hide_record`). Those seconds are not quiet, and the count starts up to one timeout later. Seed 33001346 fails with its node faults left out too. With only the loss of datagrams turned off, both seeds pass.

**What was wrong.** The rule is held as it should be, since a second is quiet only with an allowance for what is missing. The check excused a spell of lost datagrams, but overlooked the steady loss that a fifth of the seeds have.

**Fix.** The check now counts from the last second that a lost datagram can have hidden (`hidden_until`). The interface says: "The allowance is what the missing records could have carried, going by their exporters' peak share of this flood." So a loss counts only if it is from one of the flood's own flow caches, their shares reach the limit, and the second lies within one timeout of the flood's end. Excusing every seed with steady loss would have stopped checking that such loss does not hold a rule for ever.

**Test.** The six seeds are in `crates/testing/simulator/tests/failed-seeds.txt`. Seed 33023278 has no long flows, and [still fails the check](inherited-stall-holds-a-rule.md).
