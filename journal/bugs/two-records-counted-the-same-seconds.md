# A record took the seconds of its target's previous record

Found by an independent, model-run test of the answers' fixes. It came with commit 02fba03.

A flood of 12 M packets lasted 24 s, and an operator withdrew its rule after 16 s. The report of the alert that followed
said that all 24 s were not blocked, and the two records held 18.4 M packets.

**Cause.** A flood was followed back to its onset even through seconds that another record had.

**Fix.** The recorder remembers the second in which each target's last record ended, and the next record begins after it.
If one ends and the next begins within a single second, both still have that second.

**Tests.** `a_record_leaves_the_seconds_of_its_targets_previous_record_alone` failed first, with 60 s for 44.
The script is `regressions/api/two_records_count_the_same_seconds.py`.

**Left over.** In the rerun the alert had its 8 s, but the two records held only 10.5 M packets. The withdrawn rule's
record is about 1.4 M short, as it was before this fix. The cause was not looked for.
