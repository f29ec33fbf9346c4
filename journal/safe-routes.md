# Routes that are safe in any order

## The problem

A FlowSpec rule was one wide block, and a route with no action for each range that it spared. A router that got the block first dropped
never-block addresses and other customers. After a session reset that was about half of 100 such addresses, and at a full edge one was
dropped for 0.2 ms while its route was exchanged. Nothing in the enforcer can order what GoBGP or a reflector sends a new session.

What a full edge held also depended on what it had held before. The enforcer saved that, read it back from GoBGP, and guessed what a redirect
stood for. If it lost its disk while GoBGP restarted, a waiting rule took a working filter's place.

## Cutting targets up

| option | against |
| --- | --- |
| Hold blocks back while there is no session. | It was [tried and undone](bugs/blocks-withheld-without-a-session.md), since it let floods through. |
| Speak BGP ourselves. | It orders nothing beyond a reflector, and each restart would withdraw every block. Not built. |
| **Announce only the prefixes that are left.** | Chosen. One hole turns 2 routes into 8 in a /24, 16 in a /16 and 80 in an IPv6 /48, for each protocol. |

The price is real. With a budget of 10, two floods in five protocols on either side of a never-block address used to share a cover of six routes. That
cover now takes 15, so it is not made, and the second flood gets four of its five routes. A cover across a hole never saves more than a cover inside
each piece, so a short edge gets only those.

## What fits

Each filter now carries *grants*: which classes it gained in which version of the rule set. An edge ranks every route by its oldest grant, and takes
routes in that order. These were considered on the way.

| design | what went wrong |
| --- | --- |
| Whole filters in order, skipping those that do not fit. | When a rule ends, a skipped one comes to fit and pushes out a later one that was working. Reasoned, not built. |
| A cover as one more entry at the back. | At a full edge it never gets a turn, and its members have already gone. So each of its routes takes the turn of the oldest member that it replaces. |
| Large floods first. | Simplest, but a large flood would then displace a working filter. Only a plan that makes routes scarcer moves them ahead. |
| Strictly in order, with no share. | A /16 with 200 holes needs 1,600 routes and would shut out every later flood. Beyond a tenth of the budget, its routes only use free places. |

Which floods are large used to reach the edges as advice each second, which a restarted edge lacked. It is now committed, as one more grant.

A test plays 400 random histories of new rules, widenings, covers, growth and ends at an edge of 20 routes, and demands that no packet which was
dropped passes afterwards. I expected the first version to pass it. It failed twice:

- Two filters that shared a route took one place, and needed two when one of them changed. Each now keeps its own.
- Within one grant, routes went in the order of the filter's matches, which a widening can change.

My first guess at the cause was that a cover turned its ordinary members into large ones. Mending that did not help, though it is kept.
Reading the code afterwards found a third fault: when a filter's holes changed, each piece got a grant and so a share of its own. Such pieces are now listed apart.

A rate limit must repeat the stricter rules around it. That route was at first part of the later claim's price, so an old rule that changed could need one more
at its old turn, and displace the newest filter. A widening does that, and so do a change of action and a cover that comes to enclose a limit.

| option | against |
| --- | --- |
| Repetitions use only free places. | Any new rule could weaken a drop to a rate limit. |
| Replay each filter's grants, and keep the narrow limit until the wide one fits with its repetitions. | It needs every earlier action and match, and the new flood passes meanwhile. |
| FlowSpec's terminal bit, which lets a packet go on to the next route. | A router that ignored it would hide the drop, and BGP would not say so. |
| **A repetition is a claim of its own, dated from the last change of either filter.** | Chosen. At a full edge, that change can leave their common traffic limited and not dropped. No third rule is touched, and nothing comes to pass freely. |

The test above now plays 400 more histories in which every step draws one of three actions, and no packet that was dropped or limited may come to pass.

## Matches that overlap

Routers obey the first route that matches, and compare port and length ranges as bytes. So the common part of a lenient route and a stricter match
does not always come first. Subtracting the one from the other would be free of any order, but "all but UDP" is five routes, each with a rate limit of its
own. A lenient route is therefore cut only in the fields that both have, and the common part then wins by having more fields. A router written from
RFC 8955's rules, which reads the routes' bytes, agrees with "the stricter wins" for 200 packets on each of 3,000 random sets of seven matches.

## Trusted sources

Cutting one trusted address out of a drop takes 32 routes, or 128 in IPv6. At first no drop was cut, so an edge with one rule and 2,998 free routes could still drop that source.

| option | against |
| --- | --- |
| Cut every drop, as part of its price. | 3,000 routes would hold 93 floods. |
| Cut drops in place of the route with no action. | When a storm takes the room back, that route and the wide drop would again be sent together. |
| **Cut drops with the routes that are left over, and keep that route.** | Chosen. Fingerprints are served first, since their collateral lasts. Enough stay free to exchange the largest cut drop, new before old. |

Rate limits are not cut. Each route would let the whole rate through, and a share of it for each would throttle senders that are within the limit.

### The pace of cuts

The price is updates. A router that installs 250 routes a second takes 130 ms over a cut drop, and 8 ms over a whole one. The times here follow from that rate, and the counts are those of `bgp/tests/pace.rs`.

| option | against |
| --- | --- |
| Cut a drop in its first announcement. | This was built first. In a burst of 80 floods, 2,449 extra updates came before the last block, which is 10 s. |
| Announce it whole, and cut one rule at each inspection. | One trusted IPv6 address makes that 129 updates, and several fill the queue for good. |
| Undo a cut as soon as it loses its room. | A storm's blocks wait behind withdrawals while the last tenth of the budget stands empty. |
| Announce it whole, and add or withdraw 32 routes of cuts whenever the routers should be idle. | Built second. No extra update came before any of the 80 blocks, but even a lone drop relied on the sparing route for a second, and the last of 80 for 80 s. When they ended, a block was behind 2,640 withdrawals. |
| A fixed number of extra updates a second, whatever else is sent. | Beside a steady storm, the router's queue would grow by most of that number each second. Reasoned, not built. |
| Pace an ended cut for as long as it takes. | 80 would go on dropping for 13 s even on a fast router, where a rule may end 5 s late. Not built. |
| Pace it until the first round after two seconds. | Built, and taken out. It kept the next block in time after 27 ends in place of 15. But the edge dropped for up to 3 s what it no longer listed, after an operator's withdrawal too, and the controllers had already used 2 to 4 s of an end's five. |
| **Reckon the routers' queue at 4 ms an update, and let cuts fill it up to 200.** | Chosen. Six drops a second are cut from the start. The last of 80 blocks is behind under 200 extra updates, and all are cut in 14 s. |

The price is that a block can wait 0.8 s on such a router, where it waited for no cut before. The size is a choice: 200 holds one IPv6 drop's 129 routes, and leaves time for 150 blocks in the two seconds that detection leaves.
Blocks use the allowance up first. New drops' cuts come next, and the cuts of drops that came whole wait for an idle router.
Such a whole drop goes a step after its last part has come, since updates that are sent together can pass each other, and returns before its first part goes. It keeps its place in the budget meanwhile.
A cut that has lost its room stays in free places until its turn. Once a storm has filled those, each new route costs one withdrawal, which the budget makes unavoidable.
Progress is read from GoBGP's table, so an enforcer that restarts undoes nothing. It announces every route again, and counts those as queued.

That wait is in the router alone. Time to block runs until an enforcer has sent the filter, and the enforcer holds no block back.

An ended cut is withdrawn in the round in which it ends, after that round's announcements. A slow router's next block waits behind those withdrawals, which [cannot be avoided](#what-cannot-be-had-together).

These are single runs with real GoBGP and a scripted peer on a busy machine. An operator added 80 rules, withdrew them, and added one more.

| until the peer had it | no trusted source | one, with paced ends | one, as kept |
| --- | --- | --- | --- |
| the slowest of the 80 blocks | 23 ms | 35 ms | 43 ms |
| the last withdrawal, after the edge listed nothing | at once | 2.65 s | 0.65 s |
| the next block's first route | 0.01 s | 0.10 s | 0.65 s |

The first version cut nothing for a rule set that might be stale, since such a set may withdraw nothing, and cuts would have kept later floods out. But an enforcer has only such sets until a majority of the controllers has spoken.
So a cut may now always give way to its whole drop, which lets nothing through.

## ICMP

Protocol 58 over IPv4 counted as `icmp`, so a rule needed a second route, which Nokia's manual does not allow and a full edge left out. Paying for both
would double the price of every ICMP rule for packets that no host answers. They now count as `other`, whose route holds them for nothing.

## Upgrading

An upgraded enforcer finds wide blocks and their sparing routes in GoBGP. It announces the pieces, withdraws the block, and withdraws the sparing
route a second later. From each of the three releases, real packets through nftables and a check after every BGP update found no gap and no false
drop.

An independent, model-run test then tried edges that were nearly full. With 197 of 200 routes, the pieces of four old rules displaced 24 newer rules, so converted rules' offcuts now go to
the back of the queue. With 199 needed, one piece waited 1.7 s for a sparing route's place, so that route now goes after 50 ms if its place is wanted.

## What cannot be had together

The enforcer decides before a router has the routes, and BGP neither keeps their order nor says what was applied. So it cannot tell the two situations
in each line apart. A later reading [did not accept](known-issues-of-0.6.0.md) the lines on ended cuts and on a rate limit's two routes as the end of their known issues.

| one situation | the other | what is done | test |
| --- | --- | --- | --- |
| 1,000 hosts are flooded, one source is trusted, and every router gets each sparing route before its block. All are owed blocks, and 2,000 routes hold them. | The same, but a session returns and gets some blocks first. The trusted source is owed its passage. | Drops that have no room to be cut rely on the sparing route, which is sent first and withdrawn last. | `with_no_room_a_trusted_source_costs_a_rule_one_route_which_is_announced_before_its_block_and_withdrawn_after` |
| More drops begin at once than the allowance can cut, and a session then returns. The trusted source is owed its passage. | The same, but no session is reset, the router installs 250 routes a second, and 150 floods follow. Their blocks are owed in 3 s. The cuts of 80 alone would take 10 s. | The drops past the allowance come whole, each after its sparing route. | `a_burst_whose_cuts_would_miss_the_deadline` |
| 80 cut drops end together at a fast router. All are owed their ends within 5 s, which a pace of 250 a second would miss by as much again. | The same, but the router installs 250 routes a second, and a flood follows. Its block is owed in 3 s. | They are withdrawn at once, and the block is sent without waiting. | `however_many_cut_drops_end` |
| A rule limits a flood from all over the Internet, and no session is reset. Only one route for all sources holds it to its rate. | The same, but a session returns and gets that route before the one that spares a trusted source. | The rate limit stays one route, and the sparing route is sent first. | `a_rate_limit_keeps_one_route` |
| A rate limit has two routes, and the next second's traffic is all in one, at its rate. It is owed its passage. | The same routes, but the traffic is that rate in each. Only halves would hold it to one rate, and FlowSpec has no limit that routes share. | Each route has its match's whole rate. One route for a list of protocols would be refused, with no sign, by some routers. | `known_issue_a_rate_limit_of_several_routes`, since [the pair does not hold](known-issues-of-0.6.0.md#put-back) |
| A full edge has floods on either side of a never-block address, and no session is reset. A cover with a sparing route would stop both. | The same, but a session returns and gets the cover first, which drops that address. | No such cover is made. The later flood gets the routes that are left, and is `pending`. | `edges/flood_beside_a_hole_leaks_at_a_full_edge` |
| A large flood needs the budget's last route, and no other flood changes. It is owed its block. | The same, but another flood then moves past its route. A free place would have let the wider route come first. | The place is given. The route that leaks goes one update before its successor comes. | `with_no_place_free_a_flood_that_gets_past_its_route` |
| An upgrade finds a wide block with a hole at a full edge, and no session is ever reset. Keeping those two routes would stop the whole flood. | The same, but a session returns and gets the block first. Keeping them would drop a never-block address. | The widest pieces that fit replace them, and the rule is `pending`. | `a_wide_block_with_a_sparing_route_gives_way_to_the_widest_pieces_that_fit_and_never_hits_its_hole` |

A FlowSpec route has at most one source prefix, and no negation. So a block that spares a host in any order takes 32 routes, and the budget of 3,000 would hold 93 floods of
the 1,000. The rest would pass, or be answered by covers, which drop innocent neighbours for as long as the floods last. That is a far larger false block than
the moment between two updates, so the sparing route is the safer side. A standing route for the source alone does not help, since routers try any route with a destination before it.

With one to spare, or none, the pieces of an upgraded rule cannot all be in before the old routes are out, since the budget holds at every moment. The narrowest then wait for the sparing route's place,
which takes 50 ms of the 3 s that a block may take. With two free places the test finds no gap.
