# A later order erased a drop

**Found by** an independent, model-run test of rules.

**How it showed.** One operator dropped a port, and another added `--protocol udp`, which follows the row. When the row's action became a rate limit, that port's packets passed.

**Cause.** An order was taken out if another held it under the row's action of the moment.

**Fix.** It is taken out only if the other holds it under any action.

**Test.** `an_order_that_follows_the_row` in `crates/control/rules`.
