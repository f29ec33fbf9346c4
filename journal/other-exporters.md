# Exporters that others wrote

The decoder passed 39 public captures and every simulated router. The question was whether live programs would
get a flood blocked. `crates/front/floodwall/tests/other_exporters.rs` runs softflowd 1.1.0 and pmacct on real packets,
and copies each datagram to a second collector.

## softflowd's direction

Its v9 and IPFIX export marked the test flood from 203.0.113.2 to 198.18.0.7 as egress, and the same packets from
10.0.0.1 as ingress. It keeps one entry for both directions of a conversation, ordered by address, and puts the
side's index in field 61. Egress records do not count, so about half of all floods would have been invisible,
in windows called complete.

| option | against |
| --- | --- |
| Tell operators to set `count_egress` | That drops the other half. |
| Ignore 61 when both interfaces are equal | A router that leaves both zero would count its egress too, and double. |
| Ignore 61 in templates with softflowd's run of fields (kept) | It names one program, and must follow its releases. |

## The second collector

For softflowd's v9 and IPFIX, nfcapd first reported 2,180 packets against our 21,800. The capture had 21,800,
sampled one in ten: nfcapd had not applied the sampling options. It is now given the rate, and packets and bytes
agree exactly in every case. Debian's nfdump has no sfcapd, so pmacct's sfacctd checks sFlow.

## nfprobe's totals came out low

The IPFIX case lost 14% of its packets in 2 of 60 runs on a busy machine. The guess was an imagined step, and was wrong:
`clock_steps` was 0. The captured datagrams showed first flows that lagged by 750 ms, and a next datagram 1.23 s later, just
after the wait for a tick had ended. The first estimate was therefore 750 ms late. Its correction cut about 600 ms from the
chart, and the flood's one long record was thinned by that share. No counter showed it, since the record itself was counted.

| option | against |
| --- | --- |
| Wait longer for the tick | It delays a new router's first block, and every other cut still loses traffic. |
| Count a record across a cut whole, as no evidence | A flood in records of a minute would wait for the next one. |
| Count it whole, as evidence | Its rate is raised by the share that was cut. |
| **Divide it, and count what has no place as no evidence** | Kept. A partial window can now be high as well as low. |

An existing test then showed 3.6 s of traffic as no evidence, most of which had been left out unseen. A step of 150 ms that turned
the header back during a known delay of 2 s was taken to include that delay. It no longer is.

Flows that only [recede](squeezing.md#doubt-without-proof) were first treated the same way. But one late record recedes too, and
must revise its own window, so those keep their places.

## Ports of zero

Flow caches report a later fragment as UDP with both ports zero, and a flood from port 0 looks the same. Calling
both plain UDP would drop all of a victim's UDP for any reflection large enough to fragment. Instead a
`fragment` rule also matches source port 0, which no socket uses.

## Oracles

Generated v5, v9, IPFIX and sFlow datagrams are also read by netflow_parser and sflow-parser, in
`crates/collect/flow/tests/decode/oracles.rs`. They have not disagreed.
