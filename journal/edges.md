# Reconciling real edges

An enforcer can come back with an old disk or none, to an edge that holds more, less or other than it
remembers. So neither back end remembers: each marks its own entries, reads them back every second, and applies
the difference.

- **nftables.** Rewriting the table on each change is simplest, but resets or races with the counters that hold
  the rules. Each filter has its own chain and named counter, and each rule's comment is a digest of its chain,
  so one listing shows what has drifted. Interval maps refuse nested targets; one exact map for each prefix
  length does not.
- **GoBGP.** A marker community would tell our routes from others', but announcing a route that an operator had
  also injected would replace theirs. GoBGP keeps local routes apart by path identifier, so that is the mark.
  Routes cross the API in BGP's own encoding, which spares the `.proto` files and a build step.
- **`except` in FlowSpec.** Cutting the target up around a spared host takes 16 prefixes for a /16 and 96 for an
  IPv6 /32, times the filter's routes. One route with no action does it, by the order of FlowSpec rules. It has
  the destination alone: with the filter's protocols too, it would come ahead of the other customer's own full
  block. BIRD shows that the routes arrive as meant; no router that applies them was tried.

## Measured

`experiments/rule_lifetimes.py` on a shared 32-core AMD EPYC. The time runs from a new rule's acknowledgement
until the last enforcer has it, over 20 rules.

| edge | rules held | idle CPU | one more rule: median, most |
| --- | --- | --- | --- |
| nftables | 100 | 0.01 cores | 34 ms, 61 ms |
| nftables | 1,000 | 0.06 cores | 43 ms, 59 ms |
| 400 simulated | 1,000 | 0.43 cores in all | 32 ms, 62 ms |

## A provisional filter that lapsed too soon

With every node stopped for 85% of the time, the benchmark saw two filters vanish about 9.4 s after onset and
return a second later. That fits a provisional filter lapsing, then at 8 to 9 s, just before the commit reached
the edge; the run was not traced further. They now wait 9 s, which leaves one of the 10 allowed for a real edge to
remove them; 9.5 s was tried and failed the existing test of that limit. Reading that code showed a
second way to the same gap: an enforcer that wakes from a pause runs its timers before it reads the commit in
its socket. The last half second therefore counts from when the filter is found overdue.

A commit that takes over 9 s must still lift the filter, since one that no controller lists may stand for 10 s at
most. The enforcer then refused that target for ten minutes, so the flood ran free until the commit. With the
controllers' disks stalled, a test waited 10 s for the second filter and got none.

| after a lapse, take the filter back on | outcome |
| --- | --- |
| any repeat | Evidence is repeated for 10 s, so a flood that is over would be blocked twice. |
| the edge's own drop counter | The filter would never be removed, which breaks the 10 s. |
| **evidence that arrived after the removal** | Chosen. In the same test the filter is back within 20 ms of the next proof, each time. |

What remains is the time to prove the flood again: one delta if the edge exports what it drops, and a detection if
not. Controllers resend only from 8 s on, or every renewed proof during an election would go to every edge.

## Read against the sources

The encodings were compared with the working draft of RFC 8955 (components, operators, the fragment bits, the order
of rules, the rate community), GoBGP's `grpc_server.go` and the kernel's `nft_limit.c`, and no byte was wrong. RFC 8956
and the body of RFC 7999 were not at hand; BIRD's parsing is the only check of those. What the reading did find:

- A GoBGP with no session reported rules as installed. The edge now asks for its peers.
- A router that follows the validation procedure refuses every FlowSpec route of ours. That is the router's setting,
  and the docs now say so.
- `ListPath` returns a whole table. An edge without blackholes read both unicast tables each second all the same,
  and now reads them only until it has seen that none of its routes is left there.

## A thousand floods in a second, at 400 edges

`floodwall bench --floods 1000 --floods-within 1 --enforcers 400 --rate 50000`, on a shared 32-core machine with a
load average of 30 to 95. With two edges the same storm has a p99 of 571 ms, so the rest is the cost of the edges.

| found | change |
| --- | --- |
| Finding a target's row was a binary search for each prefix length: 13% of the controllers' samples and 18% of the enforcers'. | The index of owners, and each row's parent. 1% at the controllers. |
| Each proof and each commit was a write to 400 edges, from three controllers. | Six writes at once, and then turns. |
| An enforcer copied and compared its whole set for each message. | It passes on changes. |
| Edges' reports all come as a second ends, and evidence queued behind them. | They wait until no evidence does. |
| 400 processes share caches, so every tree lookup was cold. | Hash tables, and no search for rows inside a host. With turns half as long again, the storm took 5.9 CPU-seconds for 8.4. |

The p99 was 1,509 and 1,644 ms before, and 1,090, 1,471, 757 and 790 ms after, the last with every change. The generator
fell behind in all six runs, so they show the direction and little more. With 100 edges and 200 floods around a killed
or paused leader, the p99 was 577 and 574 ms.

A flood that switched vector while the leader was paused was covered after 1.38 s, since only new rules went ahead of
their commit. Widenings now do too: 0.59 s, against 0.57 s with no fault.

One malloc arena cut a controller from 179 to 132 MiB at 1.5 M records a second, for 12% more CPU. It was not kept.

## Read again, with a cluster running

| read | found |
| --- | --- |
| RFC 8955's working draft, on capabilities; GoBGP's `server.go` and `table_manager.go` | A session carries only the families that both ends offer. With a neighbour that had `ipv4-unicast` alone, rules were "installed at every edge" in 9 ms and BIRD had none. The edge now compares both ends' capabilities. |
| the same | A GoBGP whose global `afi-safis` left out one family refused to list it, and the whole edge failed. |
| RFC 7999, whole | The community's value and `no-export` are right. Origin validation must let blackholes in, which the docs now say. |
| RFC 8956 | Still not at hand. BIRD's parsing remains the only check. |
| openraft 0.10.2: `RaftLogStorage`, and when it purges | Writes are serial and a purge waits for its snapshot. We do not save the commit index, so a restarted state can be old; the contract then asks that reads wait, and they do. |
| redb 5.0.1: `Builder::create`, the commit | It verifies no checksum in a file that was closed cleanly, as SIGTERM leaves it: a flipped bit was read as data. Every file but the archive, which has checksums of its own, is now checked at each start. It does not sync a new file's folder; we already did. |
| our own writes outside redb | `floodwall.toml` was renamed into place unsynced, and secrets were truncated in place and kept a looser old mode. |
| excerpts of Linux: `sk_get_meminfo`, `__sock_recv_timestamp` | Nothing. `SO_MEMINFO` has the socket's own drop count, and every datagram gets a timestamp. |
| excerpts of Linux: `nft_payload.c`, the hook priorities | Nothing. Priority -450 is ahead of reassembly, and a port never matches a later fragment, so those need their own rule, which they have. |

Rereading the docs' caveats found four defaults that were wrong. Each had a sentence where it needed a fix:

- A retired enforcer kept its filters, with nobody left to end them.
- Posting counters took the operator's token, once a second, on the least trusted machines.
- A FastNetMon script's blackhole hid the flood from a rule that was lifted to look.
- The documented use of `suggest --csv` threw away the customer file's other columns.

A Linux router with pmacct's sFlow probe behind its filters, at a limit of 1,000 packets a second, on a busy machine:

| sent, a second | arrived |
| --- | --- |
| 3,000 NTP replies; beside them 300 TCP, 100 DNS, and 300 NTP to a neighbour | 0; 298, 99 and 298 |
| then 3,000 SYNs, covered after 0.45 s; the same TCP and DNS | 0; 300 and 100 |
| 3,000 of 428 bytes, under a rate limit of 1 Mbit/s | 293 |
| 3,000 from a trusted source, to a never-block address, to an alert-only row, or during a pause | all |

One limit remains. Covers are made of rules that are next to each other by address, so a rule in a nested row can stand between
two that could have shared one. With a budget of four, that left a flood with only an alert.

## A filter that lapsed when a simulated enforcer was killed

An independent model-run soak test saw a gap of 0.1 s, when a simulated enforcer was killed about a second after a flood began. Such an edge keeps its filters only in the process, and saves a new set after 0.2 to 1 s. The gap did not repeat at a real nftables edge. Its enforcer was killed 0, 0.1, 0.3 and 0.6 s after a block and restarted, and no packet of the flood passed. A simulated edge now [catches up before it lists its filters](bugs/killed-simulated-edge-listed-an-old-set.md).
