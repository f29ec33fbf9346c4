# Three real exporters, steady and stopped

The new reading of exporters had been checked against generators. This is an independent check against pmacct 1.7.7, softflowd 1.1.0 and Open vSwitch 3.1.0 (its userspace datapath), on a debug build from the day when automatic matches were added.

## The promises

1. A complete window has true counts, to within 50 ms, its `precision_ms` and sampling. A coarse exporter's health says how coarse it is.
2. Twice a limit for 2 s is blocked within 3 s of its records, from a steady exporter with up to 1.3 s of slack. So is 1.5 times for 1 s, with up to 50 ms.
3. A lasting flood is blocked within a second of its proof.
4. A rule's `matches` leave less than the limit, and spare the host's service.
5. Traffic at 0.75 times a limit is never blocked, in any disturbance.
6. An unknown rate is never guessed, and health names the setting.

## The method

`experiments/play_past_exporters.py` sends packets over a veth pair, and records each one's time, the export, the windows, the filters and the router's health. `judge_exporters.py` compares them, and applies each filter's matches to the packets' true headers. `replay_export.py` plays a captured export to another build.

A limit is worth 100. Four hosts stay at 0.75 times it, and 20 more do so for 4 s each. There are 41 floods: UDP, SYN and ICMP, from one sender, a few or a new one for each packet, over IPv4 and IPv6, and NTP for 7 s beside a TCP service. After 60 s the exporter is stopped five times, for 0.9, 3, 0.3, 2 and 1.4 s. The sender was never over 30 ms late, so all 19 full runs were judged.

## The results

**No innocent host was blocked in any run, and no filter hit a service.** Of the floods at twice the limit, 17 come before the stops, and all of those were blocked. The other 18 come among the stops.

| exporter | 1 in | the 17, from their start | missed of the 18 | counts | matches |
| --- | --- | --- | --- | --- | --- |
| softflowd v9 | 1, 10 | 1.2 to 3.1 s | 0 | true | hit |
| softflowd IPFIX | 1 | 1.6 to 3.1 s | 0 | true | hit |
| pmacct v9 | 1, 10 | 1.2 to 3.0 s | 0 | up to 0.2 s late at 1 in 1 | hit |
| pmacct IPFIX | 1, 10 | 1.4 to 4.7 s | 0 | true | hit |
| pmacct sFlow | 1 | 0.8 to 1.6 s | 7 | true | hit |
| pmacct sFlow, twice | 10 | 0.4 to 0.9 s | 12 and 10 | true | hit |
| Open vSwitch sFlow | 1, 10 | 0.4 to 0.7 s | 5 | true | hit |
| Open vSwitch NetFlow | 1 | 1.2 to 2.4 s | 1, hardly exported | true | **33 of 39 miss** |
| Open vSwitch IPFIX | 1, 10 | 0.3 to 0.7 s | 1, hardly exported | **1 s early** | hit |
| the same, with its cache | 10 | 1.1 to 1.6 s | 1, not exported | **1 s early** | hit |

"True" leaves out the seconds in which a stopped exporter lost packets. The totals of hosts whose traffic ended equal what was exported, but for 0.015% at most in bounds that are marked as not exact. With no entry, Open vSwitch's NetFlow and IPFIX had partial windows, and health asked for `sampling_rate`. Its IPFIX at 1 in 10 read the same with `sampling_rate` at 10 or at 1.

### Bugs

- **Matches that miss.** Open vSwitch's NetFlow counts the Ethernet header, so packets of 128 bytes got `length [142, 142]`. At an nftables edge, 2,000 of 2,000 packets still passed 20 s into the flood. None did with true bytes, or with `filter = protocol`. [It is mended](fingerprints.md#the-search).
- **One second early.** Open vSwitch's IPFIX has the next whole second in its header. Health shows a clock error of +1 s and a lag of 1 s, and no warning. 0.5.0 does the same.
- **Floods after a stop.** An sFlow agent that lost its backlog keeps over 2 s of slack. For pmacct it stayed near 2.5 s from the end of one long stop to the next, 17 s later. No block is owed at that slack, but 0.5.0 missed 3 of the 18 on the same bytes, where this build missed 12. For Open vSwitch it missed 4, against 5.
- **A late block.** pmacct's IPFIX proved an NTP flood with 380 packets in one scan, and the block came 2.3 s later. A replay repeats that, on 0.5.0 too. The cause was not found. One other flood waited 1.1 s.

### Within the promises, or already known

- Bursts of 1.5 times for 1 s were missed behind pmacct's sFlow, whose slack is 0.2 to 1 s, and where random sampling gave 135 samples or fewer.
- At 1 in 1, pmacct's v9 was counted up to 0.2 s late in 19 complete windows of its first minute. Health said that records are placed to within 999 ms, though `precision_ms` was 0.
- With no stop, pmacct's sFlow at 1 in 10 had 3 and 1 of about 55 windows partial as `stalled`. In one run, windows were still partial when it ended, 20 s after the last stop. In the longer one they were complete after 8 s.

### What the manual lacked

- It had no settings for pmacct or Open vSwitch. The first try gave pmacct only `maxlife` and `expint`, as for softflowd. Idle flows then stayed in its cache: four SYN floods had not been exported when the run ended, others came up to 85 s late, and complete windows read 0 for a host with 75 packets a second.
- A stop of 3 s at about 6,000 packets a second overran the capture buffers of softflowd and pmacct, and complete windows read 0. Open vSwitch lost packets in shorter stops too. NetFlow and IPFIX do not show that. With `-B 16000000`, softflowd lost nothing.
- With timeouts of 1 s, softflowd held records for 3 s and pmacct for 3.7 s, where the manual said 2 s.

## Wrong guesses, and what was not tested

The first comparison allowed two packets of error, and called 52 of softflowd's windows wrong. All were hosts with several long flows. An even spread can misplace one packet of each flow, so the comparison now allows that. The totals were exact.

Counts of bytes, limits in bits, carpets, two collectors, clock steps and sampling sparser than 1 in 10 were not tested. The real exporters fed a simulated edge.
