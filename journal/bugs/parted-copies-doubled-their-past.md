# When copies began to differ, their past counted twice

**Found by** an independent model-run test of routers' exports.

**How it showed.** Both paths of a dual export began to lose half of their datagrams, and 21 of 45 hosts at 0.74 times their limit were blocked.

**Cause.** That two feeds differ had no starting time, so detection added up what they had sent as copies.

**Fix.** The relation says since when it holds. Of what was sent before, only the fuller copy counts.

**Test.** `copies_that_become_halves_add_up_only_from_then_on` in `crates/collect/collector/tests/streams/unequal.rs`, and `regressions/exports/copies_that_lose_datagrams_block.py`.
