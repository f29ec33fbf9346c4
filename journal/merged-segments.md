# Matches on length, behind receive offload

**Problem.** A kernel merges a flow's TCP segments before nftables sees them, so [a match on their length misses](bugs/merged-segments-passed-a-filter.md). The controllers need 7 s to prove that, and the block is owed in 3.

| option | why not |
| --- | --- |
| Leave lengths out wherever a device has the feature on. | Nearly every device has, and floods from forged addresses are never merged. Each would cost its victim's service. |
| Match the lengths that trains can have, such as 120 and 160. | A shorter last segment escapes, and a range's multiples fill every length. |
| Turn offload off while such a match stands. | It changes the machine's settings and slows it in mid-flood, and a hypervisor can merge too. |
| Start wide, and narrow on evidence. | It needs the same evidence, and drops the service for a second in the common case. |

None was built. **The choice** is to start narrow, and count the longer packets that the match passes. IP's statistics count a train once as received, and each of its segments under its ECN bits, so their difference is exactly what was merged in this namespace. At the first reading with 16 packets, the match takes longer packets too if those are four times its drops, and as many more segments were merged than in any second before the flood. Without that rise, an edge that carries the service and none of the flood would widen too. The verdict stands until the matches change, or the usual traffic that outlives a flood would overturn it.

**A wrong first guess.** The first version widened once the longer packets were half of the drops, and tried every match that was new to its process. A tester's service of 400 packets a second was then dropped beside an unmerged flood of 700, and again after a restart once the flood was over (`edges/unmerged_flood_costs_its_service`). So only a flood that has just been proved has a trial, and a counter with no rule carries the verdict over a restart.

The same count tells the account that the edge merges. Short segments are then taken to carry data, and the upper end of a counter allows for trains of them.

**What it costs.** On a machine that merges much other traffic, a chance rise can widen a match, and a flood can hide in the noise. There too, a rule that drops usual TCP after a flood of short segments may be held until it is lifted to look, after 30 minutes. A flood with more than one single segment to four trains, or which begins to be merged later, still waits for the controllers' proof.
