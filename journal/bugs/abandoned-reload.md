# A reload whose client had gone was made later

**Found by** an independent, model-run check of a record of requests under faults.

**How it showed.** A frozen follower thawed, and turned blocking off again for a request that had been given up 19 s before.

**Cause.** Work on whole files ran in a task of its own, which outlived the request.

**Fix.** That work now ends at its next wait once the client has gone. A forced reload overrides only the plan that was in force when it was read, and `go-live` names its base.

**Test.** `work_whose_client_has_left_goes_no_further` in `crates/front/api/src/memory.rs` fails without it. `regressions/history/abandoned_reload_undoes_later_one.py` is right now.
