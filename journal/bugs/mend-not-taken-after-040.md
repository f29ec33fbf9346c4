# A mended customer file was not taken after an upgrade from 0.4.0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A row had `500,12,345`, and was mended as the manual's upgrade says. After the restart `status` exited 0, but `plan alert-only` and `customer set` failed on the old text until a `reload` (2 of 2 runs). Upgrades from 0.3.0 and 0.6.0 worked.

**Cause.** `is_doubtful`, in the controller's start-up, passed over every edit that changes only the texts of a plan from 0.4.0. That release named files by their meaning, so a folder with the right base may still have older notes, and the texts in force must be kept from it.

**Fix.** The texts in force are kept only while this program reads them as the plan in force. If it refuses them, or reads them differently, no change can be made from them, and the files that all controllers start with take their place. The old texts stay on record as the revision before.

**Test.** `ops/mend_is_not_taken_after_an_upgrade_from_040`.
