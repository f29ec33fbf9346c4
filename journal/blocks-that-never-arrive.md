# Blocks that never reach the edge

Four faults let a committed rule stay away from a real edge. Each came from the enforcer taking something for granted that it could have known. The figures are single runs of a debug build on three busy cores.

## A full edge that seemed to have room

A load of 1,000 victims under a budget of 300 routes left 30 of 60 other customers' floods unblocked at the router, and no cover was made for them.

The edge asked for covers when the routes that it needed passed the routes that it was allowed. It worked the second figure out apart from the code that grants routes, by adding every large rule's routes to the ordinary places. A rule that grows large keeps its ordinary places, so they counted twice, and as many floods could wait unseen as the last tenth has routes. Writing the test showed a second way to the same state: a prefix that can never fit is left out of both figures, but keeps a tenth of the routes.

Counting only the large places that are in use would have mended the first alone. The shortage is now what the refused claims need, so it cannot disagree with them. A property test asserts that at each of 20,000 random changes to a full edge. The same load then left none of 60 unblocked, with a median of 0.7 s and a slowest of 2.1 s. The slow ones wait for a report, a recount and a commit, since the budget is still filled to its last place.

The same script with 10,000 victims under a budget of 3,000 still failed, for [three other causes](storm-at-a-full-edge.md).

## A router's table in GoBGP

With 950,000 prefixes from a router, no block arrived within 20 s. Each reading listed both unicast tables whole.

| attempt | result |
| --- | --- |
| Ask only about our own prefixes, and search the whole tables once at the start, beside the readings. | Later rules took 0.1 s, but the first two after a restart took over 20 s and 11.6 s. |
| The same, with no soft reset and no listing of a session's routes while the tables are crowded. | Rules took up to 0.2 s, and an orphan blackhole went 6.4 s after the start. |

The first guess for that stall was the search, and it was wrong. Timing GoBGP 3.10's calls gave this:

| call | GoBGP takes no route for |
| --- | --- |
| a lookup of one prefix | 0.02 s |
| a count of the table | 0.7 to 1.4 s |
| the start of a whole listing | 2.6 s |
| a soft reset of one session | 6.4 to 6.8 s |
| a session's outbound table, even of FlowSpec alone | 6.2 to 7.8 s |

A reading that held a soft reset ran into its 8 s of patience, and began again. So above 100,000 prefixes, routes that may be owed are announced anew with a metric that means nothing, and then without it. That sends every router two updates a route, which is why a soft reset stays the usual way. An export policy cannot be checked at that size, so its rules are sent and stay `pending`, with the reason. Listing with `enable_filtered` is quick for FlowSpec, but shows routes from before the policy, so it would call a route installed whose action the policy strips.

The one search remains, since an enforcer that has lost its disk has no other way to find an old blackhole. A list of our prefixes in one of GoBGP's defined sets was rejected, because a reload of GoBGP's policies replaces those. The shipped import policy keeps routers' routes out of the tables, so none of this arises there. FlowSpec tables are still listed whole, since GoBGP has no lookup in them.

## Sessions that were taken to have everything

GoBGP 3.10 passes over a new session after `gobgpd -r` if the router offers no graceful restart. The router had 0 of 3 filters, and the rules were `installed`. Testing for that version and that capability would have mended one case. The rule is now that a route counts as sent only if the session was seen open when it came, or has had a soft reset since. It costs a new session its routes twice.

From 4.11 on, GoBGP applies a neighbour's own export policy, and the enforcer asked only for the global one. It now lists every assignment. That version could not be built here, so its source was read and the test uses a mock. The other tests of real edges pass on 3.10 and 4.8.

## A batch that was too long

In a user namespace, nft cannot send over 208 KiB at once, and a table of 501 filters never came back after a flush. Batches of a fixed size would have made the replacement of a whole table stop being atomic on every host. So a batch is halved only when the kernel refuses its length. For that, no single command may grow with the rules. The base chain now jumps through named maps, and long lists of spared ranges are cut into rules of 512.

## A restart of GoBGP

The manual's set-up lost the routers' filters for 5.6 s, and Debian's unit opens the API on every address. A graceful restart is not enough. GoBGP closes its sessions on any signal but SIGKILL, and it returns empty, so its End-of-RIB clears the router unless the enforcer wins a race. The shipped neighbours therefore start as `admin-down`, and the enforcer enables them after it has applied the rules. BIRD then removes no route, even if the enforcer comes 4 s late.

The enforcer cannot tell that state from an operator's `gobgp neighbor ADDRESS disable`. Version 3.10 leaves a trace in the session's timers, and version 4 does not. Remembering which sessions it had opened would leave one shut for good when a reload of GoBGP makes the neighbour anew. So it enables every such neighbour in the peer group `floodwall`, and no other. The drop-in's command line is run by the tests, but it has not been run under systemd.
