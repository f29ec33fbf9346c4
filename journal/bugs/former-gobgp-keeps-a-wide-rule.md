# A former GoBGP kept a withdrawn wide rule

**Found by** an independent, model-run test of the fixes to edges and hooks.

**How it showed.** A /16's rule was withdrawn while a host inside it had yet to be handed over to a new edge. The old router went on dropping the /16.

**Cause.** [The handover](working-edge-cleared.md) kept every route that overlapped a kept target.

**Fix.** It keeps only the routes on or inside a kept target.

**Test.** `regressions/edges/former_gobgp_keeps_a_withdrawn_rule.py` was wrong, and is right. It has no Rust test yet.
