# Attack records missed late export, and `suggest` learned the attack

An independent, model-run test of the API and the command line found two forms. Behind a router that exports 10 s late, the alert for a flood of 135 s had a record of one second, and `suggest` then raised the limit from 200k to 3M. Behind a 15 s flow cache, a rule's record had 17 of 30 seconds, and said that it was complete.

**Cause.** A window was read at the ages of 3 and 7 s and never again, and an open one then counted as whole. A curve began two seconds before the detection, however late that was. `suggest` took the record's last second for the flood's end.

**Fix.** A window is read until it is complete, for up to 110 s, and only a complete one confirms a second. An ended record waits for its windows. A flood is followed back through the windows to two quiet seconds, and its record is not complete until they are found. Where a record has gaps, `suggest` leaves out all the time for which the rule or alert stood.

Windows hold trusted traffic too, which readings leave out. So the earlier seconds count only if an onset is in sight. To keep the stored format, and the marks of older records, the first second after the detection carries the verdict on those before it.

**Tests.** crates/control/attacks/src/tests/late.rs has routers that are 2 to 60 s late. With the old two ages an alert had one second of 90. Without the way back a rule had 410,000 of 450,000 packets, as complete. The scripts are suggest_learns_flood_behind_cache.py and record_loses_flood_behind_cache.py in regressions/api/.

**Cost.** While an attack stands, a controller reads up to seven windows a second and not two. Behind flow caches a record has `≥` until its last window is complete.

**What failed.** The first version kept the ages of 3 and 7 s. A standing rule's record is judged up to the age of 6 s, so it was never complete where a window took longer than the first look, and crates/front/floodwall/tests/attack_records.rs failed. The second look is now at 5 s.
