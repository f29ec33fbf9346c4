# Bundles held revoked keys, bad files and others' secrets

**Found by** an independent, model-run test of the operator's tools, and a later one.

**How it showed.** A second folder shipped revoked keys. An emptied customer file reached every controller's bundle. A former controller's machine got the admin token when it returned as an enforcer.

**Cause.** Writing bundles checked nothing, and removed nothing.

**Fix.** A folder writes bundles only if its files are valid and its keys are in force, and `reload` checks that before it commits. A bundle loses the secrets of the nodes that have left its host. A reload that is committed no longer fails over its folder.

**Test.** `a_folder_with_revoked_keys_ships_none` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. So do `a_bad_customer_file_reaches_no_bundle` and `a_bundle_loses_the_secrets_of_the_nodes_that_have_left_its_host`. The three scripts are right now.

**What failed, or is left.** A controller whose own customer file is bad still does not start.
