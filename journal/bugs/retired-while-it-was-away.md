# A router's only collector was retired while it was away

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A router's only collector was frozen for 4 s, or was between a stop and a start. Its drain was refused, but a reload retired it. No flood through that router was blocked again, and `status` was clean.

**Cause.** A reload looked only at the exports of collectors that were up.

**Fix.** It goes by each leaving collector's last report, whether that is up or not.

**Cost.** Retiring a dead collector waits until its routers have warmed up at another. If they are gone too, it takes `--allow-removal`.

A controller that had not heard a collector since its own start still retired it. The [record of who hears each router](../who-hears-each-router.md) ended that.

**Tests.** `ops/retire_while_the_collector_is_away` and `ops/retire_after_the_controllers_restart`.
