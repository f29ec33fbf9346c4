# An edge's restart made two vectors look like pulses

## The problem

In simulator seed 7305, a flood of five protocols at six times its limit lost two of its five matches for 1.2 s, which let 2.4 times the limit through.

## The cause

A young rule gives a match back if its traffic has ended at a router that goes on exporting the rule's other traffic. Only that router's latest such sample was looked at. Here the routers hid what they dropped, and the edge came back from a power cut on an old disk, with no filter for 130 ms. Those few samples made the router seem to have shown everything for two seconds, in which each vector had seemingly fallen to nothing. The first two were given back, until what they could bring reached the limit.

## The fix

A router's samples count only if they go on from the rule's commit, with no gap of over half of that time. A longer loss of the filter shows enough of each vector that none has fallen. The seed is pinned, and the tests of pulses are unchanged.
