# What a twin may excuse

## The problem

The checks of routers' clocks and queues passed many false blocks and wrong windows, so the README's rates were far too low.
A fault may be blocked only if its export equals that of a flood which is *owed* the block. A wrong complete window has no such excuse.

## What the checks now demand

| before | now | what that showed in the unchanged tracker |
| --- | --- | --- |
| A starved agent's block passed if its twin crossed the limit within a second more. | The twin's flood must beat chance too, and no later than the block. | Of 1,600 starved runs, 86 had 0.75 times a limit cross it, and 17 of those had no excuse. |
| Its wrong window passed if the twin's was undisturbed. | No twin excuses a window. | 116 of those runs had a wrong complete window. |
| An IPFIX block passed if a steady twin crossed the limit. | That twin's flood must beat chance too. | Of 500 steps behind uneven scans, 57 crossed, and 44 had no excuse where 7 had been reported. |
| A burst that a step had stretched could be missed. | It fails. | 1 of 1,000 IPFIX bursts. |
| No short IPFIX step was drawn behind slow scans. | They are drawn. | 10 of 6,000 caches crossed with no excuse. |
| A lasting flood's deadline waited until it outgrew any backlog. | It does not wait. | 4 of 1,000 disturbed sFlow floods were late. |
| A test asserted that a burst after a thin turn is missed. | It asserts the block, and is expected to fail. | It fails. |
| Each of pmacct's windows could be off by its `precision_ms`, so all could be zero. | A whole run of complete windows gets that allowance once. | It was run only on the changed tracker. |

The checks count a mere crossing as a false block, since the test of chance is no help where a limit is worth much.

## Limits that had only been argued

**Long flows with no start that expire in turn.** 200 flows of four packets end evenly over two seconds. If they were brief, they are twice a limit of 200 for two seconds, and are owed a block.
If each lasted ten seconds, they are 0.4 times it. No record says which. `long_flows_that_expire_in_turn` holds the block, and shows that `active_timeout_s` avoids it.

**Flow sampling that is not announced.** One flow of 400 packets in two seconds is exported at 1 in 1,000. It stands for 200,000 packets a second if packets are sampled, and may be all the traffic if flows are.
The first is owed a block at a limit of 100,000. The collector's `whole_flows` test holds the setting that avoids it, and shows the same records blocked without it.

**Packets that a probe loses before it counts them.** A probe that loses half of its packets sends what one does whose traffic has halved. Counts are of exported samples, so the window keeps its bound.
`a_flow_exporters_windows_stay_complete_and_right_when_its_traffic_halves` holds the side that is promised.

**Two samplers on one interface.** Each draws other packets from 0.75 times a limit. Two line cards that each carry that much of one bundle send the same, and are owed a block. `two_samplers_on_one_interface_add_up` holds it.

**Later fragments with no first, behind `nfprobe`.** Real pmacct was given 500 of them and one whole datagram, with and without ports in its key. It exported only the datagram, as it would with no flood.

**Blocks behind softflowd's and pmacct's caches.** Those hold a record for up to 4 s, and the deadline runs from when it leaves. `a_flood_through_a_steady_cache_is_blocked_in_time` holds that deadline.

**Counts that are late by a clock's stated precision.** A v9 export once a second was counted 0.68 s late, and its health stated 1.1 to 1.7 s. An exporter that is so slow is promised no more. `a_router_that_sends_in_rare_bursts_is_placed_within_the_precision_that_its_health_states` holds the bound.

## Limits that stay open

Near an sFlow agent's stall, no short flood is promised a block while its samples may be a backlog. But the doubt lasts for as long as the slowest harmful drain would, which is a choice, and many floods fall into it.
On seeds 400,000 to 400,099 of `worlds::table`, twice a limit for two seconds at a worth of 100 or more was missed 6 times near a plain stall, 14 times near a slow drain, and 16 times behind a starved agent. [Recordings of pmacct](unknown-queues.md#what-it-gained-and-cost) give more.
