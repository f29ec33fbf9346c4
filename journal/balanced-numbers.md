# Sequence numbers behind a load balancer

## The problem

pmacct's `tee` gave two collectors a datagram each in turn, and lost none. Each collector saw every second number missing. No window was complete, `status` said that export was being lost, and a rule still stood 73 s after its flood. An independent, model-run test found it.

## Options

| option | against |
| --- | --- |
| Ignore the numbers of declared parts. | It hides real loss, and needs a setting. |
| Closes list the numbers that each collector has, and replicas excuse the gaps. | Not built. A busy router has 500 holes a second, and `status` and the collector's counters would still be wrong. |
| **Each collector counts its numbers in half seconds of the headers' clock. Replicas add the parts up, and tell the collectors what is lost.** | Chosen. It is four numbers for each half second at any load, and only for streams with holes. The collector then mends its own verdicts, as it does for a late datagram, so windows, rules and health all follow. |

Only streams that are no rivals make up for each other, since a number in a copy that is left out is still lost. A sum with more numbers than its span holds gives no answer.

## What failed

A hole can lie in the slice before the one that shows it, so each answer covers two slices. Adding those answers up counted every loss twice. With 3% of an IPFIX export lost, up to 45% of a flood was taken to be missing. An answer now also says how much of it is new.

The test of a cut between one part and the replicas lost two windows' counts for good. That fault was older than this change. As the cut healed, each replica's window became unsettled, so a sibling's last word on its own looked better, and all three copied an equal window from each other. A copied window takes no more parcels, nor sums of a source that it has from another collector. A replica now takes only the closes from a partial window that has no more counts than its own.

## What remains

Parts that come from different source addresses are not added up, unless they are one sFlow agent's or one declared router's. Their windows stay partial.

## Tests

`crates/collect/collector/tests/streams/balanced.rs`.
