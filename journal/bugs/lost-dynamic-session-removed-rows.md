# A lost dynamic or disabled session removed its rows

**Found by** two model-run testers.

**How it showed.** One of two routers stopped. If GoBGP had it as a dynamic neighbour, or an operator had disabled it there, its customer's row went after `--keep-missing` with no warning, and a flood passed.

**Cause.** GoBGP forgets a dynamic neighbour when its session ends. The sync took for lost only neighbours that were listed and enabled.

**Fix.** The record of absences keeps the neighbours that it has seen. One that is listed with no session is down, and so is one in a dynamic range that is no longer listed. [The decision](../what-a-bgp-sync-may-conclude.md) has the options.

**Test.** `a_neighbour_that_is_no_longer_listed_is_down_if_it_is_dynamic`, `regressions/ops/lost_dynamic_session_removes_rows.py` and `disabled_session_removes_rows.py`.
