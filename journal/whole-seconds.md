# Figures of different spans, and seconds that only seem whole

[The final seeds](final-seeds-0.6.0.md) and [soaks](final-check-0.6.0.md) left three wrong figures in attacks' records, and two late ends. They had two causes.
The account joined figures as if they were of the same second, when they were of different spans. And a replica called a second whole unless it knew of a lost alarm, although alarms promise only a lower bound.

## Lower bounds

A counter's rate is that of its busiest span which ends in a second, and the export is of the second itself. Seeds 4010500278 and 4010500689 added the two as traffic moved between them, and said 52,000 and 54,000 for 40,000.
Two edges' counters have the same fault, which no seed had shown: 400 packets a second that move to another edge came to 700 in the account's test.

| option | result |
| --- | --- |
| Spread each reading evenly over the two seconds that it covers. | Not built. It gives 49,000 in the first seed, since traffic that stops is not even. |
| Count only what cannot be from an earlier second. | Not built. That is nothing at all for counters that come once a second. |
| Take the best of three spans for which every part is known. | Chosen. |

The spans are the second itself, one counter's own, and the one that ends as the second begins. In the last, each counter and the other classes' export have at least the smaller of their two neighbouring figures.
The account keeps only sums over edges, so each edge says by how much its counter has risen. Steady traffic is as exact as before, and a sum within 5% of the sure figure stands.

Seed 4010500307 was simpler. A second's last drops are in the next second's first reading, so they have no upper end until that second has been counted. A curve that is cut short by `to`, or is still growing, had the same fault in its last point, and now reads one second more.

## Late ends

In seed 4010500331, usual TCP that was both dropped and exported stopped at 95.0. The post of 95.183 held 33,000 of its drops, in a second with no export, so they could have been SYNs. The first guess had been that all of those drops were doubted, but it was only that second.
In seed 4010500572, a collector was cut off for 25 s, and its edge went on posting a wider rule's drops. The resent windows had that traffic, but do not say what a fingerprint hits.

| option | why not |
| --- | --- |
| Let the check allow both. | The counters do tell these seconds from a flood. |
| Resend what the matches hit after a cut. | It helps neither with a dead collector nor with the first seed. |
| Learn which edges export. | The export is sampled and names no edge, so an edge with under a tenth of the drops cannot be judged. |
| **Bound what is hidden by an earlier second, plus what each counter has risen by since.** | Chosen. |

None of the others was built. The bound needs each edge to export all of its drops or none, which holds for one device.
Behind a BGP edge, one router's exported drops can stop just as another's hidden ones begin. That gives the same counters and export as the quiet case, so the rule stays.
`the_last_drops_of_exported_traffic…` holds both sides. The rises add up with the counters' noise, so the bound fades in a long outage.

## Complete and low

Five complete points in three soaks were 1.5% to 7% low. Four were near a change of their row and soon after a collector's return, so the plan was suspected. It had no part in it.

**The counted copy.** Of a router's two copies, the one with the most in a log counts. Folding drops half a second more of the other, so whichever leads stays ahead. Once a flood is blocked, the spare copy's sums are refused, since totals may hold them.
If the spare was the one ahead, the other's sums from then until its totals began were in no reading. That needs a target that has been watched for some seconds before its block, as one is whose limit is about to be lowered.
`no_whole_second_is_short…` showed 194,000 to 197,000 for 200,000 in all six cases.

**The deaf collector.** The fifth point had no change of row. A collector had stopped hearing 0.2 s before the flood, and was itself heard for a second longer. It never got the watch, and no alarm of that second was lost.
`no_whole_second_lacks_a_collector…` showed eleven complete seconds with 0 for 200,000.

| option | result |
| --- | --- |
| Take every upper end from the window. | Not built. A window may be 0.1% of its total too high, which at a carrier is many times a limit. |
| Choose the copy anew for each second. | Not built. Records near a second's edge would count twice, and folding has dropped the other copy by the time that a slow window settles. |
| Match the left-out copy's packets with the counted one's, to within 50 ms. | Kept, for losses and changes of copy. It mended none of the six cases, which lacked only 15 to 30 ms. |
| Also note when a spare is refused while it counts. | Chosen. All six are right. |
| Ask when each collector answered the watch, in place of a fixed three seconds with no break. | Chosen. All eleven are right. |

A second that fails any of these is read from its window, as one with a lost alarm is.
