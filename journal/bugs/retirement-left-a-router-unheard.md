# Retiring a collector left its router unheard

**Found by** a model-run reading of the code.

**How it showed.** A reload retired the only collector of a live router, and exited 0.

**Cause.** Only `drain` asked whether another collector hears the router.

**Fix.** The reload asks too, since files can also be edited by hand. It allows eight seconds for a move to show, and `--allow-removal` overrides it.

**Test.** `regressions/ops/retire_leaves_a_router_unheard.py`.
