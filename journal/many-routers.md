# A detector among 2,000 routers

## Where its time went

The carrier's and the storms' profiles showed that judging was not the cost: 3% of a replica on the steady carrier, and 7 to 12% in a storm.
Descriptions and matches were about 45% in a storm. On the carrier, carpets' readings were 23%, filing 13%, fitting 11%, signs 6% and folding 5%.
So judgements do not keep running sums. Descriptions travel packed and are filed by the crew, signs are counted in batches, and a carpet's pieces are condensed as they are read.

At the tier-1 it is otherwise. A target there has samples from hundreds of routers, a tenth of which have slack and a third of which export twice.

| function | part of the crew's time | cause | now |
| --- | --- | --- | --- |
| `Sure::span` | 23% | It read every band of slack, for each length and each end. | A band's sums include those before it, so it reads one. |
| `Series::new` | 9% | Two series for each band, though most judgements ask only about the newest spans. | Those are added up by length in one pass. The bands' sums are made when another end is asked for. |
| `Copies::unmatched` | 20%, with its tree | Each folding put all recent pieces in an ordered map, and looked each piece's feed up several times. | A piece's fate is found once. Only shared feeds' pieces near the folded ones are hashed. |
| `Copies::outweighed`, `note` | 5%, and 6% of the main thread | An ordered map of all feeds was searched for each run and each tie. Each newcomer went through the whole log. | A hash map, and one pass for all newcomers. |

All relations were also rebuilt for each alarm that had news of a copy. That is now done once before a poll. It was read in the code, and the profiles began too late to show it.
None of this changes what a span holds or which copy counts. A span costs a judgement less of its allowance, so fewer judgements run out of it.

## What is measured

The parts above are from `perf` on three machines of a whole tier-1, before the changes. The gain has not been timed, there or alone.

`examples/many_routers.rs` in the alarm crate plays that shape in one process: 2,000 routers, 200 collectors, and 1,000 watched hosts that get 270,000 sums a second. After the changes a second of it took about 0.6 s on a crowded machine.
`Sure::span` is no longer among its sixteen dearest functions. The dearest was then `Copies::outweighed`.

About 35% of a tier-1 replica's main thread went to looking for copies and to their tallies, outside the detector.

## Feeds by number

One machine cannot play a shard of the tier-1 in real time, since its routers and collectors take the cores. So [a patch](../experiments/tier-1-simulated.patch) plays it in the simulator under `perf`, with 2,000 routers, 200 collectors and one replica. The scenario was scaled by 0.14, with half of its usual records, and a storm of 1,400 victims at 16 s.

That showed what the example had not. In the storm, over half of the replica's time went to the account's readings. Each goes through a log four times or more, and each time `Copies::outweighed` hashed every feed in it three times.

1. A piece now holds its feed's number, and not its source. Weights are a list, and the feeds that are left out are a set of bits. A change of relations reviews only the feeds that it names. A newcomer's elders are one set, where each was an entry of a tree.
2. A long log keeps what is left out until a piece or a relation changes. Filing asks once for each batch which watch all collectors have answered, and no longer for each spare piece. A flood's doubt stops at the first eight senders that hide it, and carriers are sorted once.

These are milliseconds of processor time in each simulated second, with the crew's share. Each column is one run on a machine of 32 cores at a load of 70 to 95. The last row is code that did not change, and shows how far the machine's speed differed.

| in the storm | before | with 1 | with 1 and 2 |
| --- | --- | --- | --- |
| readings | 2,681 | 973 | 663 |
| judging and folding | 778 | 316 | 291 |
| filing | 552 | 408 | 362 |
| taking alarms in | 364 | 224 | 274 |
| the whole replica | 5,280 | 2,561 | 2,285 |
| routers, collectors and the rest | 12,389 | 8,724 | 9,451 |

Against that last row, the replica takes 0.57 of its earlier time. Before the storm, readings fell from 131 to 63, and the gain of the whole replica is lost in the noise. All three runs had the same number of filters in each second, and the same times to block outside the storm.

**The goal of a thread that is under half busy is not shown.** In the storm, about 0.6 s of a second is still work that only the replica's own thread does for the detector and its readings. It also waits for the crew, which has about 1.2 s. Signs and sums are still taken in on one thread. That they could go to the crew was thought through, and not built: the detector would have to own each alarm until it files it.

## The silence after a site returned

The third whole run detected nothing once its lost site was back. **The guess was wrong** that this came from newcomers. A collector that restarts has the same feeds as before, so they are new only to a replica that has restarted too.

The code from before these changes played 1,000 routers in the simulator, which gives every node all the time that it wants. Sixteen of 100 collectors and one replica were down for 13 s, and came back on empty disks. Every flood of the next 17 s was blocked within 0.6 s, and relations took under a hundredth of the replicas' time. But for two seconds clues cost 2.7 times as much as they did later, and deltas 1.7 times.

So the likely cause is lag, which was not reproduced. The detector gives up alarms that are 10 s old, but their clues and the deltas are still paid for. Only bytes bound a connection's queue, and 16 MiB at each of 200 collectors is far more than 10 s. Once that work alone fills the thread, no evidence is ever fresh enough to start a rule.
