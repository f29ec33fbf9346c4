# Judging a filter by its matches

## The problem

The benchmark, the simulator and the checker took a flood for stopped once a filter named its protocol or signature. A filter of
`udp length 1` would have passed all three. Their floods also had one length and one port, and their victims had no service, so
nothing measured what a filter costs the customer.

## What a match leaves

| option | why, or why not |
| --- | --- |
| Apply the matches to a few thousand labelled packets. | It was not built. 5,000 packets cannot tell a leak of 1 in 10,000 from none, and the carrier's hot victim is at thousands of times its limit. Shares of exactly a fifth would also become noisy, where three protocols of five decide the verdict. |
| Judge by what the simulated routers go on exporting. | It was not built. It has the noise of sampling, and says nothing where drops are still exported. |
| Make traffic a weighted set of boxes, and cut them by the matches. | Chosen. Sources, ports and lengths are uniform in each box, so the share that passes is exact, in packets and in bytes. |

The routers drop by the product's own test of a packet, and the judge has its own. A test draws 200,000 packets and requires the two to agree.
The checker shares neither, and has a third. Uniform boxes are kinder than real traffic: their edges are sharp, and the packets of one record
all have the same length.

A draw is one table lookup and a few multiplications, with no branch on the kind of packet. The background is drawn in the same way. Its cost
was not measured against the old generator's on a quiet machine.

## Wrong guesses

- **A long record was given a new source each time.** A flood in 10 s records has one record for each router, so each looked like one flow. The
  product matched that flow, and the judge, which took the sources for forged, called that no block. The export contradicted the judge's
  model, so such a flood is now one lasting flow at each router. A second reader found that to be the easier of two consistent loads.
  In the other, each record is a new flow, and the judge follows it. That one fails in two of six cases, both beside a service: the first filter
  has the service's lengths and not the flood's, and the flood passes until its next record.
- **The checker's first probes came from loopback,** while its routers reported another source. The filter had that source in it, and let them pass.
- **A changed filter used to apply to every record that was still in a late router.** That flattered a widening by the router's lag. Each
  packet now meets the matches of its own moment.

## The pairs

Thirty-two pairs were written without reading the code that chooses matches, each with an answer written by hand. The first 21 vary the
export: limits in bits, IPv6, flow caches, late routers, sFlow, hidden drops, a full budget and carpets. All met every goal under ten seeds
in the simulator, and in one run on real processes. The other eleven were written after that, to be harder. Seven passed, and these did not.
The figures are for the first version of the chooser, from the simulator's `pairs::table`.

| pair | collateral | the answer's | seeds that miss, of 10 | what happened |
| --- | --- | --- | --- | --- |
| QUIC: records of eight packets | 80% | 0% | 10 | The only single packets are the service's, and the filters take the flood to have their lengths. |
| busy web: a mimic behind resets | 47% | 0% | 10 | The right filter leaves 0.93 times the limit, and is then widened. |
| game: any port, 150 times | 30% | 0% | 6 | New matches gave up ports that the old ones were hiding, and let the flood through for up to 0.6 s. |
| busy VoIP: short packets on its ports | 15% | 2.5% | 2 | Once it took all of UDP for good, and once it leaked for 1.35 s. |

On real processes, in one run each, all but the second of these missed too. Of 60 seeds with services and faults, one broke a deadline: a flood
that partly imitates its service was stopped 0.6 s late.

The full budget is that of a simulated edge, which counts rules. No pair has an edge that is short of routes.

## Real clients

A game's echo, dig, ngtcp2 and curl visit their servers through a Linux router, whose pmacct samples every packet. Floods of five times the
limit then come from the clients' own address and range of ports. No visit failed. The filters were `udp length 628`, `udp length 256-1279`,
`udp length 512-1151` and `tcp flags syn,!ack length 40`. The first three also named the source's /24, which spared nothing here.
