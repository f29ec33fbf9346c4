# A mixed flood of low worth was stopped late after collectors restarted

Known from the project's own table of [mixed floods](../mixed-floods.md), which asserted nothing. With four of six collectors just back and a worth of 20, 343 of 1,800 floods were not stopped in 3 s.
Evenly paced, as the contract has it, one case was late in 200 of 200.

**Cause.** A protocol's rise is measured only at the collectors whose past is known, and a third of a fifth of such a flood is three samples a second. What the first filter left, about 1.25 times the limit, then had to be plain by its excess alone.

**Fix, in part.** A protocol other than TCP and UDP that was absent from the known past is taken on a ratio of 5.5 for the remainder, not 13. Over 14,400 randomly sampled floods, those not stopped in 3 s fell from 450 to 131,
narrow first filters from 1,832 to 1,064, and innocent protocols from 11 to 10. One cell is worse, with 83 narrow first filters for 82.

**Tried and dropped.** Counting such a protocol as a guess lowered the bar for the host's own TCP, which was then taken in 28 of 300. A ratio of 4, also with no known past at all, took a gateway's own ESP in 7 of 1,200, against 1.

**Open.** At a worth of 20 with four or six of six collectors restarted, 30 of 1,400 evenly paced floods still take over 3 s, and up to about 4. What is left then is UDP, or has no past at all, and each lower bar that was tried took more innocent protocols.

**Tests.** In `protocols.rs`, `a_mixed_flood_of_low_worth_is_stopped_in_time_though_most_collectors_have_lost_its_past` failed before. Another holds evenly paced floods to the contract, a `known_issue_` test shows what is open, and `table` fails if a figure gets worse.
