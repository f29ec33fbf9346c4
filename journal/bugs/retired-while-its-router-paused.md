# A router's only collector is retired while the router pauses

**Found by** an independent, model-run test of the latest fixes.

**How it showed.** A router was silent for 6 s, and a reload retired its only collector. That also happened after the router had resumed, if the collector was stopped in the pause. Each happened in 3 of 3 runs. A drain was refused at the same moment.

**Cause.** `left_unheard` counts only exports that are live or warming up, while a drain counts all that are not gone. A stopped collector's last report stays silent after the router resumes.

**Fix.** The [record of who hears each router](../who-hears-each-router.md).

**Test.** `ops/retire_while_the_router_pauses`.
