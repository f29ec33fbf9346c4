# First filters in storms

## The problem

Since [rules are narrowed only in sight of their floods](matches-that-leak.md#storms), storms left more services dropped. A trace of 1,500 floods behind hidden drops showed that all 714 lost services had a rule that *began* coarse.
Of those, 423 had a plain watch because credit was scarce, and 291 were proved after the allowance for searches was spent. All were proved with over two seconds to spare.

## The options

| option | result |
| --- | --- |
| Narrow on old samples again. | Not tried, since it had let stopped floods through. |
| Watch a small storm's victims whole, without excerpts. | No service was dropped, but a victim that had waited brought five times as many sums. |
| Keep the excerpts and describe their hosts too, and give every first proof a search, up to 4,096 warm targets. | This is in use. |
| Also let a block wait 700 ms for its specimens. | It left 22 of 1,500 neighbouring hosts coarse behind a watch of 200 ms. But a block is promised to wait 100 ms at most, so it is not in use. |

A collector reads each host's whole subnet, and so described only about 60 neighbours at a tick. It now reads four times as much at each. It also keeps only 24,000 specimens a second of targets that are not yet watched.

First searches are not charged to the allowance. If they were, a flood that changed just after a storm would find none left, and lose its whole classes.

## Measurements

These are the rules that began with a whole protocol, behind one collector.

| storm | before | now |
| --- | --- | --- |
| 1,500 scattered hosts on real processes, in one run of each on a busy machine | 479 | 0 |
| 1,500 scattered hosts, staged | 289 | 0 |
| 1,500 hosts that fill their subnets, staged | 1,250 | 668 |
| 3,000 scattered hosts behind a watch of 200 ms, staged | 2,516 | 848 |

Reading each subnet once for all of its waiting hosts might mend the third, and has not been tried.
