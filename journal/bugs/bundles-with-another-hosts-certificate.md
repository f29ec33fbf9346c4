# A folder wrote bundles whose certificates named another host

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two operators replaced one dead machine with different hosts. The one whose reload was refused pulled, and that folder's bundles then broke HTTPS on the new machine.

**Cause.** Its keys were the later ones, so they passed for keys in force. Only `check` compared a certificate with its node's host.

**Fix.** That comparison is now part of the check of keys, which comes before every reload and every writing of bundles.

**Test.** `a_folder_whose_own_replacement_lost_to_another_writes_no_bundles_with_its_certificate` in `crates/base/config`.
