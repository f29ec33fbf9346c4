# What `installed` means, and moving an edge

## The problem

A rule said `installed` while its traffic passed. GoBGP sends nothing of its global table to a route server's client or a neighbour in a VRF, and nothing at all
for up to 360 s after a graceful restart. An export policy showed only a second later. An nftables rule that was edited and kept its comment was never put
right. A simulated edge gave the customer a report which said that the routers had filtered the flood.

## Reading back

The enforcer used to take its own successful write for proof. It now reads the edge after every change.

| edge | option | outcome |
| --- | --- | --- |
| GoBGP | List what each neighbour is sent, always. | It costs a listing for each router each second, and is wrong during a graceful restart, when the routes are listed and not sent. |
| | **Read each neighbour's kind and state, and list only under an export policy.** | Chosen. A listing that fails now means `pending`. |
| nftables | Compare the listing with what was written. | nft lists a rule in other words, and a mismatch would rewrite the chain every second. Not built. |
| | `nft --echo --json` | Version 1.0.6 applied nothing from standard input, and from a file it echoed a map in another order than it lists. |
| | **List at once after writing, and compare later listings with that.** | Chosen. A restarted enforcer trusts nothing, and rewrites every chain in one batch. |

An edit that keeps the comments and the table, and falls between a write and its listing, would be missed. Loading a whole ruleset is noticed even then.
No build of GoBGP 4 could be had, so its fields were checked against its source, and the test uses a mock in front of 3.10.

## What it costs

`experiments/edge_costs.py` adds 20 rules to an edge that holds 2,500. The machine had 32 cores and a load average of 40 to 180, and the new program was a
development build, so only large differences mean anything. Times are medians from the acknowledgement, in ms, one for each run. Of 28 runs, 11 failed because the machine stalled their clusters.

| edge, and what its rules match | in effect: 0.5.0 | now | called installed: 0.5.0 | now | idle cores: 0.5.0 | now |
| --- | --- | --- | --- | --- | --- | --- |
| BGP, UDP | 79, 53, 43 | 33, 113 | 58, 41, 38 | 90, 298 | 0.08 | 0.08 |
| nftables, UDP | 100 | 107, 131 | 134 | 365, 646 | 0.17 | 0.22 |
| nftables, five protocols | 373 | 708, 265 | 402 | 2,224, 1,594 | 0.77 | 0.37, 0.86 |
| nftables, all protocols | 135, 193 | 237 | 124, 209 | 1,220 | 0.15 | 0.20 |

So a block takes effect about as soon as it did, and a full edge says so one listing later.

The first version gave a drop of all protocols seven rules and counters, and made each block wait for the last one's listing. A block then took 2,843 ms. I blamed the named counters, and was
wrong. Listing 15,000 rules took 0.70 s of CPU with one counter for each filter, 0.78 s with six, and 0.71 s with anonymous ones. So such a filter now has two rules, and a new
order cuts a reading short unless the last is 1.4 s old. For the same reason UDP is not counted by signature, and a filter with over 256 cells is counted as a whole.

## Moving an edge

An enforcer whose `edge.kind` or `edge.api` changed drove both devices until the new one carried each rule. That took a second reconciler and a question to the controllers,
and ten regression scripts came from it. Two enforcers already do the same with no code, so an enforcer now stays with its first real device.

Refusing the edit at the reload was considered, but a mistyped address must stay mendable. So only a device that has answered binds.

Stale bundles still had to be told from edits. Remembering the files that the enforcer had run before was built first. It missed a stale bundle that it had never run, and
could not warn that the plan had made a simulated edge real, which an existing test demanded. Plans now carry a digest of each enforcer's settings.
