# Rules that ended 84 s after their floods, with "no fault"

**Found by** the project's own simulator, in seeds 33001346 and 33003228. Seed 33003851 has the same gaps and the same failure.

**How it showed.** The check that a rule ends within 65 quiet seconds failed by about 7 s, behind routers that hold flows for 10 s.

**Cause.** Both seeds lose one datagram in a thousand throughout. One that a flow cache loses within a timeout of the flood's last record may have held the next record, and so that router's whole share (`may_hide_record`). Those seconds are not quiet, and the count starts up to one timeout later. Seed 33001346 fails with its node faults left out too. With only the loss of datagrams turned off, both seeds pass.

**What is wrong.** The rule is held as it should be, since a second is quiet only with an allowance for what is missing. The check excuses a spell of lost datagrams, but overlooks the steady loss that a fifth of the seeds have.

**What was done.** Neither was changed. Excusing every seed with steady loss would stop checking that such loss does not hold a rule for ever. An exact check would count from the last second that a lost datagram can have hidden, and needs a second person's review. Until then about one seed in 1,500 fails this check.
