# Known issues of 0.6.0 that were removed without a fix

An independent, model-run reading judged these rows, which left the README after c2ceb566 as impossible or not reproducible. It read their arguments and tests beside INTERFACE.md, and ran nothing.
An impossibility needs two situations that the system cannot tell apart and that need different answers, and a passing test of the promised or safe side.

## Put back

| row | why |
| --- | --- |
| a rate for each FlowSpec route | The pair takes two routes as given, but the enforcer chooses them. One route is right in both situations, and even the router whose manual refuses lists of protocols takes TCP with UDP. A rate for each match would fit the interface, but one match that is cut into several routes exceeds that too, and nothing argues or tests that case. `each_route_of_a_rate_limit_lets_just_its_matchs_rate_through` asserts the wrong side. |
| a block behind the withdrawals of cuts | The pair holds for 80 drops that end. The row also covers drops that are narrowed, which are owed no end within 5 s and have no pair. Pacing failed there because the old routes were not listed, which the enforcer can know. `a_block_is_sent_behind_nothing_but_the_withdrawals_of_the_cuts_that_have_just_ended` asserts the wrong side, since it demands the very 2,642 updates that were the failure. |
| a filter from an old disk in a pause | The two situations are equal only if no running node remembers the pause. One replica may remember it, and the replicas' marks may show that the disk is old. To filter anyway is a choice, and no test holds it. |
| an unrelated silent router holds a total's rules | The other shards see which routers carry the flood, and sending only sums is a choice. The test that is cited is of a share that nobody remembers. |

## Agreed

| row | verdict |
| --- | --- |
| fewer posts hold a rule | Agree. Two unnamed pollers at one address send the same requests, and the fix that was tried ended a rule in mid-flood. The script was deleted, but unit tests hold both the hold and the name that avoids it. |
| a subnet's order leaves a gap | Agree. One counter cannot tell a flooded host from a subnet that is under its limit. The script now allows a gap of under 3 s, but only where drops are hidden, and also demands the order's end. |
| a flood beside a hole | Agree, weakly. The pair rules out only a cover. A route for all protocols would stop each flood, but a rule may match only the protocols that carry it. So three promises conflict. The script is honest, since it demands the spared address, the first block and `pending`. |
| a posted counter that an order shares | Agree, for posted counters only. `an_order_that_shares_a_counter_ends_on_time` is weaker than it is said to be, since its counter names a protocol, as no posted one does. An nftables edge could count its remaining cases apart, so those have a row. |
| trusted packets in a blackhole's hidden drops | Agree. The counter is the same, nothing is exported, and the flood is owed its record. The exported case was fixed. |
| lifting to look | Agree. A lasting flood and one that is over give the same reports, and never to look would block for good. The test holds the rule's id and the filter's return at the first proof. |
| a move between shards delays a weak flood | Agree that it was not reproduced, in 126 cases. The test uses the real forwarder and detector and allows no delay. All of its floods are evenly paced, so random sampling was not tried. |
| two samplers on one interface, and packets that a probe loses unseen | Agree. Each has a twin with the same records, and a test of the promised side. |
| blocks behind softflowd's and pmacct's caches | Agree. The deadline runs from when a record leaves the router, and a test asserts it. |
| long flows that expire in turn, fragments that `nfprobe` omits, and records with no upper ends | Agree with the arguments. Their tests were not read. |

Both rewritten scripts moved to `timed.txt`, so CI no longer runs them. Each row that was put back has since been given a test that is expected to fail, in place of the two that asserted the wrong side.
