# A storm's victims borrow their matches

## The problem

In a storm, first filters took whole protocols, and hidden drops kept them so. That hit 668 of 1,500 neighbours and 848 of 3,000 scattered hosts. A collector described one target at a time and thinned its specimens evenly. Beyond 4,096 warm targets, watches brought no descriptions at all.

## The design

A collector describes all waiting hosts in one pass, and keeps its newest second nearly unthinned. A replica tries its last eight answers on a victim's specimens before it searches, which takes 21 µs against 130. So every watch is now described, and only searches are rationed. Both storms have no coarse first filter.

One host of the 3,000 stayed coarse for a while, with no specimen of its flood. The guesses were that its span was too old, and then that the pace of a storm had starved it. In fact its watch had just ended. Its sums went on until the collector next rebuilt its filter, and proved the flood, but its specimens had stopped. They now go for as long as the sums do.

## What it costs

Describing every victim is not free. `crowd_costs` plays 20,000 victims through 16 collectors and twice through a replica. In one run of a debug build on a busy machine, it took 39.7 s of processor time, against 29.2 s with descriptions switched off, as they were for such a crowd. The floods were proved by the same moment of simulated time.

On real processes it is worse. Against 0.7.0, in three alternating runs of `--preset crowd`, the victims' median rose from 1.3 to 2.3 s, and 25 to 32% of them took over 3 s, where none had. Collectors took 31% more processor time. [The manual](../docs/performance.md#this-version-against-070) has every run. That compares all changes since 0.7.0, so this cause is a guess. It is open: the next step is to time this change alone, and to bound the describing again, at a size that still spares storms of a few thousand.

At half the carrier, all changes together cost 8% more processor time, nearly all in the collectors, and 5% more memory. One of three runs also let a flood that changed through for 7.9 s, which [had another cause](the-rest-of-a-changed-flood.md).
