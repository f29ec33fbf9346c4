# What one sample is

## The problem

The test of chance takes each exported packet for an independent draw, whose weight is the sampling rate. Three real
exporters break that, and each got an innocent host blocked in 0.5.0. A host's limit was 200,000 packets a second.

| export | true rate | 0.5.0 | now |
| --- | --- | --- | --- |
| Counters that the router has multiplied, with `sampling_rate = 10000` | 150,000 | 1,663,333,333, blocked | 166,333, no rule |
| The same with `sampling_rate = 1` | 150,000 | 149,000, blocked by chance | 149,000, no rule |
| One flow in 20 exported whole | 20,000 | 400,000, blocked | 400,000, no rule |
| sFlow that samples a packet on its way in and on its way out | 150,000 | 300,000, blocked | 150,000, no rule |

The first two are sampled at random, about 450 samples each, which is why they miss 150,000.

## Scaled counters

| option | verdict |
| --- | --- |
| Only a setting | Both settings that an operator would try first would still block, so the default would be unsafe. |
| Knowing Open vSwitch by its template | It covers one program, and gives no rate to a router that is set to 1. |
| Dividing every router's counters by their common factor | A router that always reports four packets at 1 in 1,000 would read as 1 in 4, and its floods would pass. |
| That factor, only for IPFIX with no announced rate, where the configured rate divides it or is 1 | Chosen. With a rate of 1 the counts do not change at all, and only the evidence weakens. |

Only the last was built. Its cost is a plain router that announces nothing, and whose every record so far has a multiple of
its rate in both packets and bytes. That sends the same bytes, and counts too low until its first other record.
A scaling router that changes to a rate with no factor in common with the old one looks plain from then on, and
`sampling = "scaled"` settles that.

## Whole flows

The first idea was to make each flow one sample, whose weight is its packets times the rate. It fails on paper: a
sampler that hashes the flow's key exports the same flow at every timeout. One flow at a tenth of the limit, at 1 in 20
and a timeout of a second, is then twice the limit at a worth of 0.5, which passes the test of chance after 56 s. A cap
on a flow's weight only moves that fault to lower limits.

So a longer flow proves only its own packets. A flow of one packet keeps its full weight, so floods from forged sources are
blocked as before. The price is that a flood of long flows must be the rate times its limit. The counts stay scaled,
since that is right on average, and the unproved part holds a rule that is already in force.

### Many flows

That missed a flood of any number of flows. The aim was to count each flow as one draw, with no false block from its repeats.

| option | verdict |
| --- | --- |
| Only a flow's first record has full weight | A flood whose flows begin by degrees is never proved. Not built. |
| Each record adds to the squares what its flow's running weight does | It is exact for a span that holds the whole flow. But one innocent long flow then ruins the test for its host, subnet and row. Not built. |
| Count the distinct flows of like size for each host and second | It needs state, and misses carpets and floods that are spread over many collectors. Not built. |
| A flow that stands for w times the limit proves ln(1 + 200 w) / 200 times it | Kept. It needs no state, and adds up over hosts and collectors. |

Let flows of weight w be exported λ(w) times on average, so that the load is x = Σ λ w, and let E be all that they prove.
Then the mean of exp(200 E) is at most exp(Σ λ · 200 w) = exp(200 x). So E reaches 1 with a chance of at most exp(−200 (1 − x)), which is e⁻²⁰ at 0.9
and e⁻⁵⁰ at 0.75. That holds for each second, so a flow that is exported again changes nothing. The collector uses the lowest limit of the address's row, which is safe for the others.

A flood at twice the limit needs 160 exported flows, where the ordinary test on flows of one size would need 56. That is the price of allowing any mix. It assumes that
no flow has several records of more than one packet within a second, which no active timeout gives. No real sampler was run.

## Link headers in byte counts

A match by length reached 26 bytes below what a router reported, and missed the flood behind deeper stacks. The first fix gave a match no least length until its router had shown
a packet shorter than any frame. That failed the simulator's pairs, where routers with few bare acknowledgements dropped over 90% of a service. Now the least length is given up only while a stream's shortest
packet leaves room for more than 26 bytes. That bounds only the interface with the shortest headers, so one stream that mixed plain Ethernet with deeper stacks could still miss.

Headers belong to a link, so the bound is now kept for each input interface. Letting one packet with no header clear the whole stream would be cheaper, but a tunnel has none where the same router's Ethernet has.
A first form learned record by record, and a flood at 100 times its limit then kept all of UDP, so a datagram's short packets bound all of its records.
The price is a lookup for each flow record, which was not measured, and a match that reaches 128 bytes lower on an interface that has had no short packet. With no least length there, a flood of long packets had cost a service all of its short ones.
Two depths on one interface, or one of over 128 bytes, send the same records as longer packets.
