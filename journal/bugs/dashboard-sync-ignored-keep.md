# The dashboard's sync removed customers that it was told to keep

**Found by** an independent, model-run test of the screens.

**How it showed.** An operator chose a list, saw that a customer would go, switched to keeping the others, and synced. The customer was removed.

**Cause.** The selector was read only as the list was chosen.

**Fix.** A change of the selector tries the list again, and nothing can be applied meanwhile.

**Cost.** Nothing.

**Test.** "a list's changes are shown before they are made" in `crates/front/dashboard/tests/routine.test.js`.
