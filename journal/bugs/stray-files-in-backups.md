# Stray files stopped backups, or swelled them

**Found by** a model-run tester, on real processes.

**How it showed.** After one `sudo floodwall sync`, the folder's owner could take no backup. Compressed backups in the folder went into each later one, which grew from 14 kB to 1,941 kB in eight.

**Cause.** The sync wrote its file without the function that gives new files their folder's owner. A backup knew earlier ones only by their first bytes.

**Fix.** The sync uses that function. A backup leaves out compressed files, and with a warning any unreadable file but the plan's and the secrets.

**Test.** `regressions/upkeep/stray_files_stop_or_swell_backups.py`.
