# A description is of the flood

## The problem

A description was of whatever the rule's whole filter hit, and was replaced by any that was a quarter larger. `api/description_is_not_of_the_flood` shows what came of that on 0.7.0, with 600 kpps of NTP beside 150 kpps of web traffic:

| case | 0.7.0 | now |
| --- | --- | --- |
| The edge hides the flood, and an operator limits the web traffic. | 100% by the web traffic's router, at 145 kpps | 100% by the flood's router, with its rate marked as a lower bound |
| The flood moves to another router. | 100% by the first | 100% by the second |

The first fault rested on another, which is that an onset gave part of a second as a rate. The flood was blocked after a fifth of a second, so it was described as smaller than the service.

## What was chosen

- **The flood is what its automatic matches hit.** An order adds its traffic only if that has risen by half over the usual. Beside a proved flood it must also be over the limit, since a service that began a minute ago has risen too. Leaving orders out altogether was simpler, but a flood that an order stops is never proved, and would have had no description.
- **A later look counts only while the export shows most of what the account knows was sent.** Otherwise it sees a leak, or the first moments of a second vector, and takes that for the whole.
- **A flood is looked at every ten seconds,** and described again if a share has changed by more than both margins. These looks have rounds of their own, so a flood with no description never waits for them. They run one at a time, so a storm costs the collectors no more than a few looks a second.
- **Rates are lower bounds unless the account rules out hidden drops.** The first idea was only to put ≥ before the estimate. One estimate of 600 kpps was 787 kpps, so a bound is also lowered by twice its margin. Collectors draw few samples of what a rule hits, and a later look gave 790 kpps for the same flood. Such a look is now scaled to the account's exact count.

Two designs were considered and not built. Shares over the whole attack, weighted by packets, suit a report. But they tell an operator late which neighbour to call, and lists of eight parts at different widths do not add up. Scaling an onset's shares to the attack's peak would give rates behind hidden drops, but false ones once the flood has changed. What remains of the first is that a tail of under half the size replaces a description only once it has carried more.

Behind an edge that does not export its drops, a flood that moves and one that does not send the same records. The description keeps its time, and the edges' counters show the move.

## A block by hand in an incident

An operator's rule was in no incident, so its incident said "not blocked" and 0 B. Putting the rule in the incident would have changed when incidents close and whom they page. Instead its attack names the incident that it `joined`, which only the records read. The incident then pairs the alert with the rule as a period's summary does. Behind nftables and sFlow, `edges/incident_hides_a_block_by_hand` gave drops of 9,740 and 9,760 packets where the kernel dropped 9,750 for each host, and a volume of 19,308 of 20,000. 0.7.0 gave 0 and 10,276.

If a wider rule that already stood answers an alert, its drops cannot be divided, so the incident's drops have no upper end.
