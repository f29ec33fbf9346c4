# An order that ran out while nothing could be committed released its flood

**Found by** an independent, model-run test of the core.

**How it showed.** The controllers were down from 7 s before an order's end until 3 s after it. As they returned, an exported flood passed for 0.4 to 0.5 s.

**Cause.** The order got its notice and its end in one commit, so no replica had time to prove the flood.

**Fix.** A leader that comes to be able to commit, and finds an order overdue or owed notice, ends no order for 4 s. At first nothing put that time off. But a leader that outlived the outage had spent it on a notice that was lost, and a carpet passed in three of six runs. It now starts again while an overdue order has no notice, and for no other cause, so slow commits cannot hold an order for good.

**Cost.** After such an outage, orders end up to 4 s later.

**Tests.** `an_order_that_ran_out_while_nothing_could_be_committed_gets_its_notice_and_then_ends` and `an_order_ends_though_every_commit_is_slow`.

## An outage after the notice

An independent, model-run test of recent fixes found that a flood which only nftables' counters show passed for 0.2 s, if all controllers were killed 2.5 s before the order's end and returned 3 s after it (2 of 3 runs). The order had had its notice, so it ended before the empty account had any counters.

That test's build, 2fea2558, was older than a244c231, from which an overdue order starts the 4 s whether or not it has had notice. The bug was listed as open all the same. On later builds no packet passed in 45 runs, with up to eight at once on four cores and returns from 2.4 s before the end to 8 s after it. `edges/order_ends_in_an_outage` now holds that.
