# A reload undid a change that overlapped it

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** In a shared folder, `customer set` succeeded, and a looping `reload` of the unedited folder removed the customer again.

**Cause.** `reload` read the files before their base. A pull in between gave old files the new base.

**Fix.** Loading a folder reads the base first, and a pull writes it last, so a base is never newer than its files. Commands that write the folder lock it. A starting controller takes no lock, so a hung command cannot hold it up.

**Test.** `a_pull_waits_for_the_command_that_has_the_folder` in `crates/front/floodwall/tests/folders/` fails on 0.4.0. `regressions/ops/reload_races_customer_set.py` is right now.
