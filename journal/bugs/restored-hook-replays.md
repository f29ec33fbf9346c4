# A hook that was put back replayed every attack in between

**Found by** an independent, model-run test of routers, edges and hooks.

**How it showed.** A script was removed, twenty rules came and went, and it was put back. It banned all twenty hosts.

**Cause.** The ledger kept the position of a hook that the leader did not name, in case another controller had it.

**Fix.** Each controller commits the names of its hooks, and a hook that none has loses its position.

**Test.** `a_hook_loses_its_place_once_no_controller_has_it` in `crates/control/hooks/src/bans/tests.rs`. The script is `regressions/edges/restored_hook_replays_old_attacks.py`.
