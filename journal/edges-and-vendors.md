# Routes that real routers take

Version 0.3.0 was tested against BIRD, which takes any valid route. Reading the vendors' manuals and GoBGP's source showed several ways
in which a rule was `installed` and dropped nothing. Each got a test first. Against the old enforcer, the eight new tests in `vendors`, `gobgp4`, `escalation` and
`nftables` failed, as did the one on damage to the table, which gained a dormant table. No vendor's hardware was tried.

## One route for each protocol

Nokia SR OS takes a list of protocols only if it is "TCP or UDP". Every ICMP rule had `proto 1,58`, and widening replaced a working route with a list.
Now each named protocol has its own route, and widening only adds routes. The price is up to five routes where there was one, and a rate limit that applies to each.
ICMP is 1 in IPv4 and 58 in IPv6, so FlowSpec no longer matches IPv4 packets that claim protocol 58, although they count as ICMP.

`other` is 250 protocols, and there were three ways to say it:

| form | routes | if a router refuses or lacks part of it |
| --- | --- | --- |
| ranges, in a route of its own (the default) | 1 | the flood in `other` passes, and the named protocols are still blocked |
| one route each (`single_protocols`) | 250, so 12 rules fill the default budget | nothing is refused |
| drop everything, and spare the named protocols | up to 6 | the customer loses all traffic. The sparing routes would also exempt the target from wider rules. |

The third was not built, because its failure is a false block.

## A route that is not the best

GoBGP advertises one route for each destination. With a rival of higher local preference in its table, BIRD got the rival and floodwall said `installed`.
Raising our own local preference would overrule an operator's route unasked, so the enforcer reports the loss instead.

Reading the table after every announcement would be exact, but the edge's loop is serial, so each reading delays the next block. The reading that is made each second
anyway now notes where another route is the best, and which of ours have vanished. Only announcing one of those is followed by a second reading. So a rival that
appeared in the last second, or an import policy that rejects our route, is reported up to a second late. GoBGP's export policies are not seen: that would take a listing for each router.

## GoBGP 4

Version 4 renamed the service, renumbered the global table, made capabilities a `oneof` and shows a local route's neighbour as empty. The field numbers that the edge uses are
the same, and an `Any` has the same shape on the wire as that `oneof`, so one set of messages serves both. The enforcer changes version when the daemon answers "unimplemented".

No build of version 4 was at hand. The test's mock follows its `gobgp.proto`, `capability.proto` and `grpc_server.go`, and passes each call on to a real 3.10. It cannot show differences inside the daemon.

## A dormant table

The plan was to read the table's `flags` from the listing. nft 1.0.6 prints stray memory there: `"flags": "f"` in one listing, and its own release name in another. So the enforcer runs `add table` before each reading, which clears the flag.
With 1,000 filters that took 5.6 ms beside 75 ms for the listing (means of 20, on a busy machine). It also replaced the fallback that made a missing table.

## Slow FastNetMon scripts

FastNetMon starts each call once and never stops it. floodwall killed a call at 10 s and repeated it for ever, so one slow ban kept every later one from running.
Only lifting the time limit would still run a hundred 15 s bans one after another. Running everything at once would let an `unban` overtake its `ban`.
So a call gets a second to end, which keeps quick scripts in order and their delivery at least once. After that it is left to finish, and only calls for its own target wait. The hook's committed
position stays before any call that has not started, so a failover loses none of those.
