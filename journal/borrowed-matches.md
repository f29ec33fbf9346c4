# A storm's victims borrow their matches

## The problem

In a storm, first filters took whole protocols, and hidden drops kept them so. That hit 668 of 1,500 neighbours and 848 of 3,000 scattered hosts. A collector described one target at a time and thinned its specimens evenly. Beyond 4,096 warm targets, watches brought no descriptions at all.

## The design

A collector describes all waiting hosts in one pass, and keeps its newest second nearly unthinned. A replica tries its last eight answers on a victim's specimens before it searches, which takes 21 µs against 130. So every watch is now described, and only searches are rationed. Both storms have no coarse first filter.

One host of the 3,000 stayed coarse for a while, with no specimen of its flood. The guesses were that its span was too old, and then that the pace of a storm had starved it. In fact its watch had just ended. Its sums went on until the collector next rebuilt its filter, and proved the flood, but its specimens had stopped. They now go for as long as the sums do.

## What it costs

Describing every victim is not free. With 20,000 victims at once, it [nearly doubled their time to block](crowd-with-fine-rules.md), of which most has been won back.
