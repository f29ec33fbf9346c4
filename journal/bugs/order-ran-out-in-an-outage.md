# An order that ran out while nothing could be committed released its flood

**Found by** an independent, model-run test of the core.

**How it showed.** The controllers were down from 7 s before an order's end until 3 s after it. As they returned, an exported flood passed for 0.4 to 0.5 s.

**Cause.** The order got its notice and its end in one commit, so no replica had time to prove the flood.

**Fix.** A leader that owes a notice when it comes to be able to commit ends no order for 4 s. Nothing puts that time off, so slow commits cannot hold an order for good.

**Cost.** After such an outage, orders end up to 4 s later.

**Tests.** `an_order_that_ran_out_while_nothing_could_be_committed_gets_its_notice_and_then_ends` and `an_order_ends_though_every_commit_is_slow`.
