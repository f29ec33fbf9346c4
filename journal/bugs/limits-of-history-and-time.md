# Four known issues that are limits of the design

**Found by** the project's own notes. Each is now described in the manual, and not among the known issues.

- **A cold start with one controller missing, and the other two clocks over 25 ms apart.** True time is the median of three clocks, which two that disagree do not fix. The windows say `partial` until the third is back, as `time_is_in_doubt_after_a_cold_start_until_a_majority_of_controllers_agrees` has the clocks say. See docs/failures.md.
- **Curves for 5,000 alerts at once.** Every alert has a record, with or without a curve. More needs another way of counting alerts. See docs/after-an-attack.md.
- **The last 10,000 rules in the history.** Each ended rule also has its attack record, which is kept by age. See docs/api.md.
- **A renamed customer.** A saved minute never changes, so it keeps the old name, and the new name's history has gaps with a note. Joining the two is a new feature. See docs/after-an-attack.md.

The audit log's limit dropped confirmed entries, and [has its own fix](audit-entries-pushed-out.md).
