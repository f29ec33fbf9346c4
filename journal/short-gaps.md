# What a carrier stands for after a short gap

**Problem.** A missing router, collector or edge stood for the whole of every flood that it had carried, and that second stayed in doubt for good. Among hundreds of them, something is missing in every minute. So [no rule ended](bugs/short-gaps-kept-every-rule.md), and the budget filled.

| option | against |
| --- | --- |
| Let a missing carrier stand only for its share, from the start. | A flood that moved to it would lose its rule while it was still away. |
| Skip up to ten doubted seconds in a rule's count. | Different routers' gaps join up into longer ones, and a skipped second may have hidden the whole flood. |
| Take the largest share that any router had, times the number that are missing. | It needs no new state. But of 400 routers the largest has about 3% by chance, so a machine with 67 would stand for twice the flood. |
| Take each one's share of the flood's whole volume. | A router that had all of the last two seconds would stand for almost nothing. |
| **Keep each one's peak, and use it once that one is heard again within twelve seconds.** | Chosen. Twelve is ten and the broken second at either end. |

Only the last was built. A replica reads the gap's seconds again when the sender is back, and the account judges an edge's again.

- A router whose records arrive, and are only misplaced by a step, a stall or its first seconds, stands for its share at once. A flood there would show.
- Peaks come in different seconds, so routers together stand for no more than their collector.
- A collector is back only with its routers. The first version [missed that](bugs/returning-collector-ended-a-rule.md).
- Collectors used to attribute a second only if their sum rose. They now also do when one router brings more than it ever has, or a flood that moved between two routers would leave a stale peak.

## What it cost

A carrier takes four bytes in place of two, in memory and about so on the wire. Its peaks are logarithms, which are up to 9% high.

A pulse that passes wholly within a gap, through a carrier that had little of the flood before, is never known, and its rule ends that much sooner. With no pulse the cluster gets the same reports. Seed 4010500307 is such a case: an edge that had 58% of a limit dies 1.6 s into a pulse of 3 s, before it has reported any. The simulator's check had demanded a whole new hold for any carrier of half a limit. It now excuses only a gap that is short, is over, and whose share leaves the second under the limit.

## What is left

A flood so large that one carrier's share is over the limit starts its count again at each of that carrier's gaps. So does a rule for a customer's total, since nobody knows who carries the rest of the total. An edge's share is unknown if the flood was over before that edge had its filter. A flow cache that loses records leaves a gap as long as its timeout. The ten minutes at the carrier's size were not run again.
