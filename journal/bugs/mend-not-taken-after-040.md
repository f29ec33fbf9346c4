# A mended customer file is not taken after an upgrade from 0.4.0

This bug is open, and no fix has been tried.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A row had `500,12,345`, and was mended as the manual's upgrade says. After the restart `status` exited 0, but `plan alert-only` and `customer set` failed on the old text until a `reload` (2 of 2 runs). Upgrades from 0.3.0 and 0.6.0 worked.

**Cause.** `is_doubtful`, in the controller's start-up, passes over an edit that changes only the texts.

**Test.** `ops/mend_is_not_taken_after_an_upgrade_from_040` is expected to fail.
