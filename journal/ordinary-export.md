# Three habits of real networks

An independent, model-run test replayed public bug reports against 0.7.0.

## Both ways through a bundle

A switch sampled a packet at its input, and again at the port under its output subinterface. That second source is neither interface, so both counted, and 150 kpps was blocked as 300. One such sample looks like a bundle's member that samples inbound, which must count.

A sample is now on its way out if its input is itself a source that samples inbound. Between two bundles no source is an interface, but a member's bundle is the one interface that all of its samples name. A trunk with one uplink would pass for that uplink's member, so such an inference drops a sample only when a second source shows the other side. Traffic that passes only between two bundles shows neither, and still counts twice. An independent check read that members which take over from their bundle would be left out for a minute. Such a source looks like a trunk with one input, so its input must now have been sampled within a second.

## A replicator that cuts datagrams up

With a filter, pmacct's `tee` sends each record under the original header. The repeated numbers passed for routers that take turns, each began with no template, and 400 kpps read as 132.

Datagrams with one header are now one step of the sequence. What the filter leaves out looks like loss, so those holes make windows partial, but stand for no traffic and hold no rule. Telling pieces apart in every format broke two tests, in which IPFIX copies from one socket share a number and a second. IPFIX pieces had never passed for routers, so only NetFlow v9 and sFlow use that rule to find their stream.

## Flows that end after their header

`nfreplay` gave 12 s of flows one header, a day earlier. All landed at their arrival, and 100 kpps was blocked as 1,200. Such flows now [keep their distances](flows-far-behind.md), as those far behind do. One that fits no scale, as at the start of the next file, is no evidence. They still count near their arrival, in partial windows.
