# Exporters that others wrote

The decoder passed 39 public captures and every simulated router. The question was whether live programs would
get a flood blocked. `crates/floodwall/tests/other_exporters.rs` runs softflowd 1.1.0 and pmacct on real packets,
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

## Ports of zero

Flow caches report a later fragment as UDP with both ports zero, and a flood from port 0 looks the same. Calling
both plain UDP would drop all of a victim's UDP for any reflection large enough to fragment. Instead a
`fragment` rule also matches source port 0, which no socket uses.

## Oracles

Generated v5, v9, IPFIX and sFlow datagrams are also read by netflow_parser and sflow-parser, in
`crates/flow/tests/decode/oracles.rs`. They have not disagreed.
