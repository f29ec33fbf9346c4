# A new maintainer's review

The manual's caveats, the specifications and the design were each read once more, and the product was run from the manual
alone. [The decoder](decoder.md#reading-it-against-the-specifications) and [the edges](edges.md#read-against-the-sources) have the
earlier readings. Every fix below has a test that failed without it, but for the wording of `up`'s reminder.

## Caveats that needed a fix

| the manual said | what could happen | now |
| --- | --- | --- |
| Export one-way flows. | A customer's downloads, the reverse halves of two-way flows, were missing from complete windows. | Each half is a record. `decode` prints the forward one, so that its lines still match the capture's records. |
| A CIDR given to a FastNetMon script does not say what it spares. | The script blackholed other customers and never-block addresses. | No `ban` for such a rule. |
| Do not aim `sim` at real edges. | It picks the cluster's own customers, so one command blocked them. | Refused without `--block-for-real`. |
| Give each enforcer its own GoBGP. | Two on one daemon or table would undo each other's changes, or count each drop twice. | The configuration is refused. |
| Only rows with `blackhole` get one. | The outer row's route covered a nested row of the same customer that had refused it. | That row is spared, as is one with its own rate limit. |
| `#` starts a comment. | A commented-out row stayed in force, for a customer called `# acme`. | It is a comment. `#acme` has two readings and is refused. |
| `check` lists the columns that are not read. | `monitor_only` did nothing, and `reload` did not say so. | `init` and `reload` list them too. |
| `suggest` looks at seven days. | It took a new cluster's first minutes for them, and replaced `unlimited`. | The first day must have traffic. |

Two other designs were considered:

- Marking a two-way exporter's windows partial is less code. But it would never end, and a partial second can hold a rule.
- A script could be called once for each prefix around the spared ranges. But an event does not carry the ranges from before a reload,
  so some of those bans could never be lifted.

## Specifications

The full texts of RFC 5103, 5476, 5477 and 8956 could not be had, and RFC 4861 was not opened. These rows rest on knowledge of
them, and on datagrams and packets built for the tests.

| subject | found |
| --- | --- |
| PSAMP reports that give fields and a packet's length, with no section | Zero packets, in a complete window. They are one packet. |
| PSAMP's MPLS payload section (317) | Skipped as not IP, in a complete window. It is read. |
| Rates scoped by port, observation point or selection sequence | The last one announced applied to the whole domain: 1 in 4,000 for a port at 1 in 100. They must agree, as line cards must. |
| A ratio or probability need not be one in a whole number | Two in five was rounded to one in three, a fifth too much. Over 1% from a whole number, the rate is unknown. |
| IPv6 neighbour discovery is ICMP | An nftables filter on ICMP for one of the machine's own addresses stopped its TCP too. Packets with a hop limit of 255 and types 133 to 136 now pass. |
| The FlowSpec encoder and its order of routes; the socket options and `recvmmsg`; the HTTP server's token check | Read again. Nothing. |

Raft and redb were not read again. The rates of selectors in a chain are not multiplied, and a template with no protocol
gets rules that match only `other`.

## As an operator

One Linux router in network namespaces, with pmacct's sFlow probe or softflowd, nftables, GoBGP and BIRD over eBGP, and a limit of
1,000 packets a second:

| sent, a second | outcome |
| --- | --- |
| 3,000 NTP replies; beside them 200 TCP, 100 DNS, and 300 NTP to a neighbour | 0; 200, 100 and 300 arrived |
| then 1,100 SYNs against `syn_pps = 500` | The same rule, widened. |
| 2,500 of 428 bytes under a rate limit of 1 Mbit/s | 292 arrived |
| to a never-block address or an alert-only row, or from a trusted source | All arrived, and the first two raised alerts. |
| 700, exported to two collectors as v5, v9 and IPFIX | 699, 700 and 699 in complete windows |
| 2,000 through softflowd | Blocked in 1.3 to 2.1 s, and in 2.4 s as one of the two collectors was killed. |
| a fourth flood under a budget of three | Two hosts' rules became a /30. |
| a flood that returned a second after its withdrawal | A hold of 120 s. |

What surprised:

- **A rule's top ports were those of the second before its flood**: the web server's own traffic, and no port 123.
- `allowed = ["10.0.0.1"]` was a syntax error, though the manual says to list routers' addresses.
- The README promised a page on admitting real routers, and there was none. The obvious edit, to `host`, passed `check` and left
  `up` waiting for ever with no reason given, since the certificate named the old host.
- `status` passed while a router had no sampling rate, so that no flood through it could be seen.
- `host_bps = 2` was two bits a second.
- `init` overwrote a `customers.csv` that was already in the folder. An edit made a private `floodwall.toml` readable by all, and
  under `sudo` it left secrets that the nodes' user could not read.

Of 65 variants of a customer file and 29 of `floodwall.toml`, saved as people and spreadsheets would, none was misread.

## Design

The configuration depended on the enforcer for the shape of `edge`, and so the API depended on gRPC. Those settings are now in
`config`. `up`'s child processes and the narrator have files of their own, and two unused dependencies went.

A search for repeated runs of six lines found five identical pairs, all of them signatures or lists of fields, and a search for public
functions with no caller found none. One thing was left as it is:
`bench` takes its free ports from `testkit`, which is therefore linked into the program. One copy of that logic is worth it.

## Two faults at the edges

**FlowSpec beside a blackhole dropped everything.** The filter was widened to all protocols so that `/filters` would tell the truth, and
the FlowSpec routes were built from the widened one. An operator sets both to filter finely where routers can and coarsely where they
cannot, so now only the listing is widened. Such a rule takes up to four routes of the budget, like any other, where it took one.

**A changed `edge.kind` left the old filters for ever.** The enforcer now saves the devices that it has driven, in a new table
beside its rules, and clears those that are no longer its own.

| choice | instead of | why |
| --- | --- | --- |
| Clear once the new edge has taken over. | At the start | A mistake in the new settings would unblock every flood. The cost is that an ended rule stays at the old edge while the new one fails. |
| Remember an edge once it has answered. | At the start | One that never worked, as for want of `CAP_NET_ADMIN`, could never be cleared. |
| A GoBGP that refuses connections is clear. | Trying for ever | Its routes end with its process, and stopping it is the usual last step of a move. |
| Clear once, and forget. | Keeping it empty | It may be another enforcer's next. If it is already, that one restores its filters at its next reading. |

## Structure and names, for 0.4.0

| was | now |
| --- | --- |
| `node` held the fake machines of the tests, and the real sockets and files. | They are the crates `fakes` and `process`, which implement `node::seam`. The program no longer links the fakes. |
| `enforcer` depended on all of `rules`. | Both depend on `policy`: what may be blocked, the budget's places, and fresh evidence. |
| The program linked `testkit`, for free ports. | `bench` and `testkit` both depend on `ports`. |
| `hooks` depended on `api`, `config` on `node`, and the quorum read was in `api`. | `hooks` uses `attacks`, `config` uses `keys`, and the read is in `query`. |
| council, follower, gauge, notebook | `ControllerTime`, `NodeTime`, `OffsetEstimator`, `SavedErrors` |
| shelf, seconded, sighting | `ReopeningDatabase`, replicated, attribution |
| `Watch`, `Run`, `Origin`, `Share`, `Place`, `Source`, `Second`, `Tally`, `Stream`, `Reading`, `Batch` and `Standing` each named three to seven types. | 47 types have names of their own. Each word now names one or two. |
| Two constants were named `SLICE_MS`, and two examples `costs`. | There is one constant. Removing the other [showed a bug](manual.md#read-by-a-newcomer). |
| Fifteen circles of imports joined sibling files, in twelve crates. | None is left. |

Left as it was:

- `node` still has the network, true time, the disk and the links to the controllers. They share private state through `Clock` and `Mesh`, and every role needs all four.
- The API's `Source` and `Share` keep their names, which its OpenAPI document publishes. Many private types still share a plain word with a type of another crate, such as `Entry`,
  `Key`, `Record` and `Table`. "Room", "stretch" and "apart" keep several meanings.
- The count of circles leaves out a file that uses its own parent module, or a name that its crate's root passes on. Types whose methods are spread over several files do that.
- The fake UDP socket is still in `collector`, since it implements that crate's own trait.
- One longest-match table, `Ranges`, serves the customer file and the alarm lane. The sketcher keeps a flat list because it walks addresses in order, and the trusted sources are a sorted list of their own.
- Four pairs of six or more identical lines set up test data in two crates, or a subcommand's arguments. Sharing the first kind would need a crate for a few lines.

### The simpler designs that were proposed

| proposal | what was done |
| --- | --- |
| Delete what serves 0.1.0 and 0.2.0, and log decisions and not evidence. | Taken. The judgement of 0.3.0 stays in `ledger/v030.rs`, so that its log gives the same rules ([decisions](decisions.md)). |
| Copy only settled windows, whole. | Taken for a running replica. A restarted one copies open windows too, or restarts in turn would lose them ([counting lane](counting-lane.md#what-was-not-simplified)). |
| In dual export, the oldest collector wins. | Left, but for the salvage, which went. It would drop half of a router that is behind a load balancer ([counting lane](counting-lane.md#what-was-not-simplified)). |
| True time never runs back. | Taken for corrections of up to 300 ms. Slewing away two hours would misname windows for 32 hours ([true time](true-time.md#slewing-in-place-of-stepping-back)). |
| Put collectors' shares in the crossing, so that readings keep no state. | Left. Replicas still note shares from the proof on, and tell each other. A crossing holds only a flood's first second, so it would miss a flood that grows or moves to another collector, and that rule could end under a dead collector. This was reasoned, and not built. |
| The shards answer queries. | Taken ([shards answer](shards-answer.md)). |
| Decide a window's status once, with its reason as an enum. | Taken between collectors and replicas, where a gap's `Reason` is an enum that the product never compares as text. A controller still combines the replicas' statuses, and the reason is text from there on, as saved minutes hold it. |
| A rule's `lifted`, `peak` and long hold are fields. | Taken. |

### Lines of source

These are the lines of Rust under each crate's `src/`, less blank lines and unit tests. Comments count. The total grew by a third, since the version also gained features.

| crate | 7cafafa | 8b0021f |
| --- | --- | --- |
| `aggregator` | 4,078 | 3,823 |
| `alarm` |  | 4,302 |
| `api` | 3,344 | 6,035 |
| `archive` | 1,533 | 1,721 |
| `attacks` |  | 1,228 |
| `bench` | 1,898 | 2,290 |
| `collector` | 2,657 | 2,813 |
| `config` | 1,748 | 2,229 |
| `consensus` | 1,630 | 1,770 |
| `controller` | 801 | 1,878 |
| `dashboard` | 42 | 42 |
| `detect` | 2,684 |  |
| `enforcer` | 2,005 | 2,393 |
| `exporters` | 5,250 | 6,284 |
| `fakes` |  | 607 |
| `floodwall` | 2,680 | 3,615 |
| `flow` | 2,248 | 2,838 |
| `hooks` | 470 | 693 |
| `keys` |  | 168 |
| `model` | 1,198 | 1,915 |
| `node` | 4,057 | 2,897 |
| `policy` |  | 199 |
| `ports` |  | 36 |
| `process` |  | 509 |
| `query` |  | 692 |
| `rules` | 2,586 | 3,979 |
| `simulator` | 2,488 | 2,876 |
| `sketch` | 2,043 | 2,747 |
| `testkit` | 327 | 373 |
| `traffic` | 2,195 | 2,992 |
| `udp` | 200 | 200 |
| `wire` | 764 | 1,170 |
| all | 48,926 | 65,314 |

The routers' clocks are part of `exporters`. These counts include blank lines, as the aim of 1,200 did, and leave out the queues in which records wait. **The aim was missed.**

| lines, and constants | 7cafafa | 8b0021f |
| --- | --- | --- |
| stamped flows: `clock/`, the timeline and the placer, and in 0.3.0 the chart, margin, resequencer and step | 2,352, and 55 | 1,960, and 41 |
| sFlow: the backlog, stall, ration, suspicion, usual rate and turns | 651, and 25 | 754, and 26 |
| both | 3,003, and 80 | 2,714, and 67 |
