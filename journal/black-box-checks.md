# Black-box checks

[`checker/`](../checker/README.md) was written from the promises and the user docs, without reading floodwall's
code. Runs on separate machines say so. All others were on one 32-vCPU virtual machine that other work kept busy,
at a load average of 20 to 220. The newest runs come first.

## For 0.4.0: the last round

### The final check, on 8b0021f

Release builds ran on 8-core virtual machines. Every seed was new, and nothing was run twice.

| what | result |
| --- | --- |
| the 26 reported cases | All passed. |
| the 114 scripted scenarios, seed 11101 | 113 passed. In `overload`, with all replicas at half their processor time, eight floods took over 3 s, and none was missed. |
| `upgrade`, `soak` on one machine, `chance`, `ten-minutes` and `long-hold` | All passed. |
| 10,000 simulator seeds from 12,000,000 | **7 failed.** None blocked an innocent target. |
| 20,000 seeds of each of the mixes' eleven tests, from 12,000,000 | **47 failed.** None blocked innocent traffic. |
| the soak on separate machines | **Failed**, on deadlines and on one machine's lost record. No flood was missed, and none was false or too narrow. |

Only the first two simulator seeds were traced and mended, in 0125e74. They pass on it, and 12000822 and 12006726 still fail. No scenario or soak ran on that commit.

| simulator seed | what happened |
| --- | --- |
| 12003553 | An acknowledged rule went 47 s after its flood. The edge that hid the flood had died half a second after it began, for 40 s. |
| 12002457 | An acknowledged rule went 1.5 s early. |
| 12000822 | A filter left an edge in mid-flood, after one controller had lost its disk and another had been down for 17 s. |
| 12006726 | A rule never ended. Its collector had lost its disk, and then the routers stalled. |
| 12006941 | Two complete windows were each out of bound by about one record, while datagrams were reordered. |
| 12006099, 12007192 | A flood in long records was 7 s late after a stall, and a lasting flood was 30 ms late. |

| failures in the mixes | how many | seeds |
| --- | --- | --- |
| twice the limit for two seconds is missed, behind a stalled IPFIX router on a timer of about a second | 3 | 12014036, 12017083, 12018296 |
| a burst at a worth of 145 or 150 is missed across a step ahead of under 100 ms | 2 | 12008201, 12019392 |
| a flood is late by up to 3 s, mostly after an sFlow stall | 7 | 12019644, 12016829, 12011399 |
| a complete window holds a misplaced record, in a disturbance | 15 | 12016398, 12003535, 12015015 |
| a steady IPFIX router's window is partial | 2 | 12007787, 12011377 |
| a window that no disturbance overlaps stays partial | 18 | |

The soak, with seed 11100, lasted 1,805 s, of which the last 85 had no floods. It had 12 M records a second of the untidy mix with a /11 and a hot victim, 60 collectors, six shards, 400 enforcers and
50 dashboards, on 15 machines in three sites with 80 ms round trips and 0.1% loss. Seven events were staged, and 283 seeded faults followed. All 17,112 floods were blocked, and 1,519 of 1,803 windows were complete.
No complete or saved count was out of its bound, no rule or minute was lost, and no node crashed.

| stretch | time to block in ms: median, p99, longest |
| --- | --- |
| the whole run | 565, 706, 1,801 |
| no fault | 564, 680, 793 |
| a power cut of a controller's machine; of two replicas' | 592, 754, 779; 568, 724, 733 |
| a site cut off for 15 s | 575, 1,486, 1,801. Floods that were still seen at twice the limit took 662 at most. |
| 20 operations a second on every disk; a full disk | 566, 717, 766; 563, 672, 707 |
| a tenth of the collectors restart; a reload | 578, 660, 687; 573, 680, 752 |

| finding | what happened |
| --- | --- |
| A whole breakdown takes 250 ms at p99. | The nearest controller took 486 ms, and another 1,863. |
| A rule goes after 65 quiet seconds. | Nine rules whose floods came under the slow disks went up to 78 s after them. In all, 1,411 went after over 66 s, the latest after 140, and a controller's fault excuses the rest. |
| A minute is saved within 15 s. | One was about 6 s late, under the slow disks. |
| A healthy controller answers. | Two requests for a minute that was being saved got a 503, while a replica was out of reach. |
| Every record reaches the end. | One machine was lost as the run ended, and with it the record of its own faults after second 1,130. |
| An undisturbed window is complete. | Ten were partial from second 1,592. They name a collector of that machine and its warming routers, so a seeded restart is the likely cause. |

The record was judged with two timelines. The first ended each power cut when all of that machine's nodes had been started. It gave 15 `Wrong` answers, about an open and then partial window that was
above the truth unless its neighbours were taken in. The collectors' logs showed that they had started 1.7 and 1.9 s sooner, so that window was in their first seconds. The figures above use the logs' times.

### The mixes, held to the interface's text

Each allowance in `mixes.rs` was set against the text. On 8cfeb71 the strict version failed far more seeds than the old one, which failed about 2 in 1,000.

| failures in seeds 0 to 1,000 | |
| --- | --- |
| innocent traffic is blocked | 0 |
| a short flood is missed | 2 |
| a flood is late, mostly in a new IPFIX router's first two seconds | 15 |
| a complete window holds a misplaced record, in a disturbance | 16 |
| a window that no disturbance overlaps stays partial | 146 |

| removed | why |
| --- | --- |
| No burst at a worth of 150 behind a router that wobbles. | It is steady, and the promise is from 100. Worths of 145 and 150 are the hardest, and both are drawn. |
| 25 s of partial windows, and misplacement by a step's size, after any step near another fault. | Most such steps show. |
| Misplacement by a gradual IPFIX delay, by three times a timer's pause, by a second behind an idle router, or by 130 ms and the jitter. | The text gives 50 ms, what a coarse exporter allows, and 100 ms for a steady one. |
| Partial windows for 2 s before and after each fault, for a second after an sFlow backlog, and around an idle IPFIX router's first flood. | They overlap no disturbance. |
| No deadline of one second in a router's first five, and none for a lasting flood behind a steady router. | The text makes no exception. |
| A two-second flood was not owed at all near a slower sFlow path. | It is, once it differs from a backlog. |

Steps of the time of day in v5 and v9, which 0.3.0's mixes had and the later ones had lost, are back. A block before its flood no longer counts as timely, and a steady, prompt router's windows must settle in 4 s.

| kept | why |
| --- | --- |
| Windows may be partial for 25 s after the faults around a step back that is no larger than the gap between the datagrams around it, in or just before a delay. | It sends the same bytes as a delay that stays. The step's windows are owed as complete after 5 s, and the delay's must not be complete and wrong. A delay can last any time, so the text gives no length, and partial is the safe side. |
| Any other step has its 5 s from the end of the faults that it meets. | While a delay changes, a larger step with a longer delay sends the same bytes. |
| A short flood beside a suddenly slower sFlow path is excused if, spread evenly from the silence, it would not be blocked. | An agent that stalls while its uptime stands still sends the same bytes, and the text says to judge a backlog so. |
| A move of up to 100 ms, or an IPFIX pause more, a step that another fault cancels, and a delay that was there from the first datagram misplace records by their size. | The text says so of a step that does not show, and takes the quickest datagrams to arrive at once. |
| A window may be partial if it was still waiting for its exporter when a disturbance began. | It waits for the lag and a second more. Whole seconds hide a step's moment by another. |
| A slower path that irregular pauses or whole seconds hide leaves windows partial for 5 s after it ends. | It sends the same bytes as a step back and then a step ahead. |
| A coarse IPFIX router may be off by what its health says, up to two pauses and 200 ms, and by an unseen step for good. | The text makes it as exact as it allows. On a 250 ms timer, steps of 20 and of 450 ms can both move the tick by one turn. |
| A hidden step back of flows that are stamped as they leave may revise a complete window. | It sends the same bytes as records that are later than ever. |
| A burst across a small step ahead in IPFIX is excused if its samples, at their stamps, do not beat chance. | It sends the same bytes as traffic with a hole. In other formats the header shows the step, and the burst is owed. |
| A lasting flood soon after an sFlow silence is not due until the mean since the silence is over 0.75 times the limit. | Until then, innocent traffic that rose as the silence began sends the same bytes. |
| A deadline has the path's jitter and one tick more. | A few milliseconds of placement can move the proof to a one-second timer's next burst. |

The last six were argued for after seeds had failed. [Some have since been taken back](bugs/allowances-in-the-mixes.md). Two more were refused. One was a second of misplacement behind an idle IPFIX router, whose first datagram of each second still shows the tick.
The other was a deadline that waits until the mean since a silence is over the limit itself.

Two checks are stricter than the text. A steady router's records must be passed on in the tick that reads them, since the time to block depends on it. And from 200 records a second innocent traffic
must not even cross its limit, which is what the text asks when each record holds many packets. One is more lenient: a lasting flood's deadline runs from its samples' arrival, and a delay may still add its length.

### Changed tests, read by somebody who did not change them

| change | verdict |
| --- | --- |
| 8aebf5a: the first flood after a leader's death may take 85 ms at 400 edges, and had 45. | Accepted. The test runs in simulated time, and both limits are a follower's hold plus 5 ms. The hold was doubled on purpose, and the next flood still has 12 ms. |
| 6376dbb: the dashboard's test waits until two controllers have stopped. | Accepted. No assertion changed, and the wait makes true what the test assumed. |
| 8cc9f7f: a window may be a 503 once all three replicas have been down together. | Accepted. It excuses only a 503, and only for older windows, which are held in memory. |
| 85bef3d and b3a4e16: IPFIX routers on timers. | Accepted. Windows must now be complete, which is stricter, and exact to a pause, which the text allows. The longest pause sets the margin for all of a scenario's routers, so `mixes.rs` is the closer check. |
| 3902794: a provisional filter goes by a dismissal, and not by a settlement. | As strict. The test that went was of a timer that went, and its successors hold a filter for longer. |

The model detector of the mixes now slides by 25 ms, as the real one does. The test of an attack's totals was replaced by one with the same totals. A replica that is behind now leaves settled windows' counts to its siblings too, and its test
says so. The checker's routers and truth were made quicker, and give the same traffic and counts. All four are accepted. The other tests that changed up to bd0af92 were searched for lost assertions, and had none, but were not read line by line.

### New scenarios

The manual and the interface were read for promises that no scenario held. That gave `escalation`, `tokens-and-audit`, `attack-records`, `restore`, `first-week`, `low-worth`, `wide-row` and `staged-fleet`.
[What is still unchecked](../checker/README.md#not-checked-here) is listed with the checker. Three first drafts were wrong. `escalation` left out a required setting, `first-week` gave two customers one prefix,
and `attack-records` did not allow counts their 0.1%.

The judge of runs on several machines now holds a failure to 1.2 s at p99, and to 2 s at most, for floods of which the collectors in reach see twice the limit. Before, it held all floods to 2 s, and still does if none is seen whole.

| | where | what happened on 8cfeb71 |
| --- | --- | --- |
| CA | seven machines in three sites, 3 M records a second on two shards, seed 11002 | A storm of 20,000 hosts overwhelmed the replicas. 359 floods were missed, others were up to 30 s late, and 14 windows were never mended. A site's cut, a restart of collectors and a reload each had a p99 of 587 to 615 ms. |
| CB | `attack-records`, 11003 | A rule's curve had complete seconds of 936,600 and 867,900 packets, where the truth was 890,000. The first became its peak. |
| CC | `staged-fleet`, 11001 | With a /11, the busier of two shards used 1.32 times the mean CPU. |

### Runs while the code changed

| commit | what | result |
| --- | --- | --- |
| 55707da | the 26 reported cases, on idle machines | All passed. |
| 55707da | the scenarios, seed 11004, on idle machines | 110 of 114. CB and CC failed again. In `storm-v6` a large flood took over 4 s. In `shard-outage` partial windows were a 503 for good after two replicas had restarted. |
| 55707da | 10,000 simulator seeds from 11,000,000 | 12 failed. One counted a dual export twice in a complete window. Two filters narrowed, two matched an innocent protocol, five floods were late or not stopped, and two windows were late. |
| 55707da | 20,000 mixes from 11,000,000 | Stopped before its end, with most tests failing. The clocks had not been mended yet. |
| a811212 | 2,860 seeds of a new climate, in which rows are cut into pieces and move | 8 failed, with no wrong count or false block. One rule never ended after its row moved, and a filter narrowed. Two floods were late or missed, and two windows were partial for an sFlow stall that never was. In the other two the check was wrong: it owed a block after the row had moved to a dead shard. |
| 1c511e4 | 18 scenarios, seed 11011, and 200 simulator seeds, on the busy machine | `shard-outage` failed again. It was mended in 6f05c3f. |
| 9746288 | 15 scenarios, the 26 cases and 200 seeds, in the same way | One seed failed: windows stayed partial for 12 s after an sFlow backlog in which the collector had restarted. |
| df6a6b3, 9353485 | 20 and 13 scenarios, and 200 seeds each | All passed. |
| a343d47 | 9 scenarios and 200 seeds | `late-records` failed: an IPFIX router's wait did not grow. It was mended in 8b0021f. |

## For 0.4.0: the round before

**On 5a1fd74 all 109 scenarios and all 26 reported cases passed. No soak passed:** in the last two, under 1% of the floods of five protocols got a first filter
that did not stop them, and the half-hour one also missed some deadlines.

The checker was brought to the rewritten contract, and gained random sampling, the untidy mix and eleven scenarios. All runs were of
release builds, and scenarios ran on otherwise idle 8-core virtual machines, up to four at a time, unless a row says otherwise.

### Soaks

Each had 11.7 M records a second of [the untidy mix](../checker/README.md#on-several-machines) from 400 routers, with 60 collectors, eight
shards, 400 enforcers, 50 dashboards and about 1,000 floods at once. The machines had 8 cores each, in three sites with 80 ms round trips and
0.1% loss. Run 16 had 12 machines. Later ones had 15, so that no controller shared one with aggregators.

| run | commit, seed | seconds | faults from outside, and seeded | result |
| --- | --- | --- | --- | --- |
| 16 | 4659db9, 9602 | 425 | 4, 37 | **Failed**, as `Wrong`: BA, BB and BC. 15 floods were missed, and p99 was 23 s. |
| 17 | 203448d, 9605 | 365 | 2, 42 | **Failed**, as `Wrong`: BB for 6 floods, and BH. Its counts are void: see below. |
| 18 | 3ede8fa, 9606 | 335 | 4, 34 | **Failed**, as `Wrong`: BB for 7 floods. Also BG. |
| 19 | 5f4524b, 9608 | 1,815 | 11, 288 | **Failed**, as `Wrong`: BB for 17 of 2,150 such floods. Also BG, BH and BM. |
| 20 | 5a1fd74, 9610 | 335 | 4, 39 | **Failed**, as `Wrong`: BB for 2 of 300. It missed no deadline. |

Run 17 showed 2,203 answers with complete counts out of their bound. The machines' clocks, which are the truth, turned out to be up to
62 ms apart, where the checker needs 10. From run 18 on they were kept within 3 ms, and no such answer came again.

Runs 18 to 20 had no missed flood, false block, wrong count, lost rule or minute, or crash. The faults from outside were power cuts, partitions,
and slow and full disks, chosen by hand, and came before the seeded ones.

Each cell has the median, the 99th percentile and the longest time to the first filter, in ms. Where a fault came more than once, it is the slowest.
In run 19, eleven of BB's floods were stopped within 0.83 s all the same, and six after 1.9 to 3.6 s.

| stretch | run 18 | run 19 | run 20 |
| --- | --- | --- | --- |
| the whole run | 553, 1,132, 1,747 | 557, 934, 4,039 | 550, 1,106, 1,664 |
| no fault | 546, 634, 703 | 549, 653, 2,255 | 538, 638, 683 |
| a machine's power cut | 565, 703, 831 | 580, 706, 847 | 559, 716, 746 |
| a site cut off for 15 s, which hides a third of each flood | 757, 1,593, 1,747 | 758, 1,538, 1,959 | 735, 1,540, 1,664 |
| a full disk | 543, 657, 696 | 550, 684, 751 | 546, 710, 716 |
| 20 operations a second on every disk | | 549, 650, 677 | |
| seeded faults | 554, 676, 1,102 | 557, 757, 4,039 | 550, 653, 698 |
| floods, and complete windows | 2,402; 291 of 323 | 17,212; 1,628 of 1,803 | 2,402; 269 of 323 |
| cores of collectors and of aggregators | 8.4, 8.2 | 8.5, 9.2 | 7.3, 6.5 |
| rules that outlived their floods by over 66 s, excused or not | 178 | 1,738 | 131 |

### What they found

| | where | what happened | state |
| --- | --- | --- | --- |
| BA | run 16 | Aggregators went from 0.3 to 0.9 of a core and stayed there. The first guess was that a power cut had set off an overload that fed itself. It was wrong: the hot victim had ended just then, and the everyday traffic had gone from 60% to 100%. | gone by 203448d, where they used 0.4 |
| BB | runs 16 to 18, `fleet` | The first filter for a flood of five protocols had one or two of them, and stopped it up to 1.8 s after its onset. Most such floods began as collectors came back. | **open**, and rarer. Run 20 had two, which most listings showed already widened. |
| BC | run 16, `shard-outage` | A new leader settled before it had heard of a flood. A filter lapsed for 0.65 s, and one lost a protocol, probably in the same way. | fixed in 25ffcd6 |
| BD | `chance` | **A false block.** A host had been back at 0.9 times its limit for 270 s. Its rule ended, and a chance crossing started another at once. | fixed in 94ec751 and 17fda0b. The run before that fix passed too, so the two passes since are weak evidence. |
| BE | `storm-v4`, `storm-v6` | Beside 50,000 victims, floods at 20 times took 3 to 11 s or got no rule, one host's rule became a /24, and the API was out. | fixed by 5f4524b |
| BF | `suggest` | It learned a flood that was under a rule, so that a reload of its file ended the block. | fixed in ec511e9 |
| BG | runs 18 and 19 | sFlow agents' first datagrams came 650 ms late, and the delay drained in 3 s. Windows stayed partial for 16 s more. | changed in ff46eb2. Run 20 had none, but its routers were under 200 ms late. |
| BH | runs 17 and 19 | Rules went up to 147 s after their floods, when one collector of 60 was paused or a machine with four lost power. | **open**: no fix is known. Run 20 had none that a controller's fault does not excuse. |
| BI | `overload` | With all replicas at half their processor time, floods of two seconds were missed and others were up to 6 s late. It had passed on 4659db9. | passed from 12468eb on |
| BJ | `bursty-steps` | A step back behind a timer of 970 ms kept windows partial for over 10 s. | fixed in d970c66 |
| BK | `surges` | A collector dropped datagrams at 2.7 M records a second. | passed from 203448d on |
| BL | `tight-recovery` | Two requests for a minute were a 503. | passed from 5f4524b on |
| BM | run 19 | After a round of faults, all three replicas of one shard used a whole core for 20 s. Three floods took over 3 s, and four were detected late. Over the whole run 30 requests got a 503 or no answer, and one replica took 11.3 s to serve. | **open**: run 20 had none, but was a fifth as long |

In `chance`, 238 of the 290 rules were still in force at the end of the first run. Traffic at 0.9 times a limit, or at 0.75 times one of low
worth, passes the limit in some second of most minutes, and each such second restarts the quiet count. The contract's definition of a quiet second allows that.

### Every run of the scenarios

| commit, seed | what | passed | failed |
| --- | --- | --- | --- |
| before f26e79f, 9601 | the suite, with a binary older than the checker's set-up | 3 of 97 | The others could not start. |
| 4659db9, 9603 | the suite, and `chance` | 95 of 107 | BB, BC, BD, BE twice, BF, BJ, BK, and four checks that stated the old contract |
| 4659db9 | the 26 reported cases | 26 | |
| 4659db9, 9604 | `upgrade`, on the busy machine | 1 of 1 | |
| 203448d, 9603 | the eleven that had failed, without `chance` | 6 of 11 | BB, BE twice, BF, and a new check that asked too much |
| 3ede8fa, 9607 | the suite; `chance` and the storms with seed 9603 | 102 of 107 | BB, BE twice, BI, BL |
| 5f4524b, as before | those five, `fleet` with both seeds, `chance`, `upgrade` and `returning-floods` | 8 of 9 | BI |
| 12468eb, 9607 | `overload` | 1 of 1 | |
| **5a1fd74**, 9609 | the suite, `chance`, `upgrade` and `ten-minutes` | **109 of 109** | |
| 5a1fd74 | the 26 reported cases | 26 | |
| 6115c43, 1 and 9611 | CI's five, and the 17 on routers' clocks, delays and stalls, with a development build on the busy machine | 22 of 22 | |
| cd3447a, 9612 | seven on protocols and targets, in the same way | 7 of 7 | |

Only the last two rows have 70988bf, which changed the handling of stalls and steps. Only the last has b6beb07, which changed when a flood
counts as mixed, and none of its scenarios has a flood of five protocols. `long-hold` and the one-machine `soak` were not run.

### The checker's own changes

| change | why |
| --- | --- |
| Innocent traffic in a router's disturbance is at 0.75 times, and was at 0.8 to 0.89. A burst of one second is at 1.5 times, and was at 1.25, which is now a lasting flood. A stall or a step may add to a deadline. | The new table of what is blocked. Changed before any run. |
| A window that is not complete may hold its neighbours' records for 5 s after a collector starts. Every stretch of partial windows must add up to no more than was sent. | The new text allows AA, and asks for the stretch. |
| No filter may lapse before its commit, lose a protocol or exceed the budget. | Stricter. The first two found BC. |
| A window from before all three replicas were down together may be a 503, as it could already be a 404. | Changed after `two-of-three` and `power-cut` failed. Such a window cannot be answered rightly. |
| IPFIX routers that pause for 100 to 500 ms must have complete windows, exact to their pause and 50 ms, and say so in their health. They had to be exact to 50 ms or partial. | Changed after `lagging-timers` and `unpinned-timers` failed. The new text says so. The first version also bounded the stated precision after only 7 s, which nothing promises. It now does so at the end. |

### The product's replaced tests

Each was read against the old test and the new contract.

| tests | verdict |
| --- | --- |
| `mixes.rs`: one test for each line of the first table | As strict or stricter, and the two excuses of 0.3.0 are gone. **Three parts were weaker than the contract.** Complete windows could be misplaced by a gradual delay of 3 s, which is now 1 s and only for disordered IPFIX. F1 is not asked at a worth of 150 when a steady router wobbles, and a step beside another fault has 25 s in place of 5. Those two stay, as misses. |
| The other router tests: 0.75 times in disturbances, timers, long flows, sequence rules | Accepted. Two had lost the assertion that they reach their case, and were renamed for what they hold. |
| The simulator's checks | P2 is much stricter. **Any filter counted as stopping a flood of five protocols**, which hid BB; that excuse is gone. Orphans are owed only while a commit can be witnessed, as the text says. |
| The benchmark's judge | Accepted. A block now counts only once it stops its flood. |
| Detection | Accepted, and the search of all spans is as strict as the old oracle. Two that had gone with no successor, on a dead collector and on old samples, were restored. |
| The shard's tests | As strict, but for three that had gone or lost their point. The test of mending a long cut was restored, failed, and led to a fix. One more was restored, and one renamed. The tests of proving floods on starved replicas went with the backlog, so only `overload` holds that now. |
| Rules, controllers and edges | As strict or stricter. Filters that had to lapse after 9 s must now stay. |
| The collector, queries and sketches | Accepted: those that went tested mechanisms that went. Nothing now tests that fifty readers cost one summary. |

Changes to the tests of the decoder, the configuration, plans and the dashboard were judged from their descriptions, and not line by line.

## For 0.3.0

**On the final commit, 3800d7b, all 100 scenarios passed, and the half-hour soak failed on one partial window.** No soak of over four
minutes passed in this round.

The checker gained 13 scenarios: signatures, trusted sources, rate limits, limits by class, alerts, routers' corrections,
`decode`, the customer file, `suggest`, damaged disks, floods on busy targets, a failover during a reload, and moving an edge.
Deletion by age is still unchecked, since the shortest retention needs 1,440 saved minutes.

### Soaks

The machines and the load are [as before](#the-carrier-on-separate-machines), with `--hot-victim 40`, and six shards in all but run 15.
No run had a missed flood, a false block, a lost rule, a complete or saved count out of its bound, or a crash. On six shards none had a
503 without cause, and every node was back within 10 s.

| run | commit, seed | seconds | faults from outside, and seeded | result |
| --- | --- | --- | --- | --- |
| 10 | 8dacc1d, 9501 | 915 | 5, 86 | **Failed**, as `Late`: AC for 5 rules. It also showed AF and the likely cause of AD. |
| 11 | 28b8270, 9505 | 1,895 | 5, 294 | **Failed**, as `Late`: AG, and AH for one rule. |
| 12 | 6f2e156, 9507 | 895 | 7, 54 | **Failed**, as `Late`: AI for one rule, by 3 s. |
| 13 | 68f83be, 9509 | 205 | a [power cut everywhere](#a-power-cut-everywhere) | Passed. All three saved minutes came back unchanged. |
| 14 | 3800d7b, 9511 | 1,895 | 5, 293 | **Failed**, as `Wrong`: AA, for one window. It missed no deadline. |
| 15 | 3800d7b, 9513 | 1,345 | 2, 171 | **Failed**, as `Late`: AB and N. It had four shards, and ran beside run 14 on other machines. |

Each cell has the median, the 99th percentile and the longest time to block, in ms, and then the complete windows.
Where a fault came more than once, it is the slowest. Run 10's machines were about 1.5 times as fast as the others.

| stretch | run 10 | run 11 | run 12 | run 14 | run 15 |
| --- | --- | --- | --- | --- | --- |
| the whole run | 552, 785, 828; 773 of 903 | 560, 710, 2,263; 1,601 of 1,883 | 568, 790, 876; 659 of 883 | 566, 688, 836; 1,657 of 1,883 | 584, 807, 1,123; 1,167 of 1,333 |
| no fault | 548, 581, 601; 351 of 358 | 553, 612, 677; 513 of 521 | 558, 630, 735; 418 of 428 | 558, 616, 733; 563 of 575 | 574, 745, 861; 451 of 468 |
| a slow disk | 565, 591, 680; 42 of 42 | 553, 600, 671; 43 of 43 | | 556, 594, 618; 42 of 42 | |
| power cut: a controller's host | 574, 646, 655; 7 of 22 | 582, 2,143, 2,263; 7 of 22 | 596, 658, 690; 7 of 22 | 595, 669, 695; 8 of 23 | |
| a site cut off for 15 s | 768, 819, 828; 25 of 27 | 769, 814, 817; 25 of 28 | 774, 839, 876; 25 of 27 | 773, 824, 836; 23 of 27 | 784, 907, 975; 7 of 27 |
| a host destroyed and replaced | 613, 655, 661; 7 of 55 | 618, 674, 708; 8 of 61 | 634, 688, 714; 7 of 61 | 624, 675, 714; 8 of 63 | |
| seeded faults | 553, 596, 622; 334 of 378 | 564, 632, 796; 998 of 1,186 | 574, 652, 705; 171 of 216 | 571, 641, 725; 1,005 of 1,130 | 585, 756, 1,123; 702 of 815 |
| the busiest aggregator, in cores | 0.50 | 0.77 | 0.76 | 0.73 | 0.90 |
| rules that outlived their floods by over 66 s | 977 of 8,206 | 1,437 of 18,012 | 421 of 8,006 | 1,881 of 18,012 | 1,116 of 12,508 |

The last row is new. A failover may restart a quiet count, so any fault of a controller excuses a late rule, and that
had hidden how many there are. Most go in batches, up to 50 s late. In those that were traced, that was when a controller that was lately restarted, paused or
cut off became the leader with a younger count than the others'. Asking each controller for every rule's count and `held`
every 3 s showed that, and traced AC, AD and AF. `perf` sampled the aggregators and controllers for a few seconds in runs 10 and 11.

### What they found

| | where | what happened | state |
| --- | --- | --- | --- |
| AC | run 10 | Edges that died up to 2.8 s after a filter held its rule until they were back, although the flood was still exported whole. | fixed in 86cb8a3, but for a flood that ends within seconds |
| AD | run 10 | Counts fell to 0 for a moment and came back whole: when one collector of 60 was cut off, and when dead edges returned. A rule that is due just then goes late. | fixed in 86cb8a3 and bea4a68 |
| AF | run 10 | When a cut-off site came back, seconds that had been quiet were read again as unknown. 482 rules went 45 s late. | fixed in 86cb8a3 |
| AG | run 11 | The leader lost power when one edge alone had its last commit. That edge ignored the other controllers' provisional filters until the election, so 15 floods took up to 2.26 s. | fixed in bea4a68 |
| AH | run 11 | A replaced host's routers were worth more to a rule while they warmed up than their dead collectors had been. It went 104 s after its flood. | fixed in bea4a68 |
| AI | run 12 | A host died half a second after a filter was sent. Its edges held the rule until they were back, although the flood went on for 23 s. | fixed in 79b766b; run 14 had none |
| AA | run 14 | The second after a replaced host's collectors began was 1,322 records (0.011%) above the truth, while open and then as partial for "warming up". The window before was about 260,000 low. That host's routers were up to 214 ms late for 0.8 s, as its nodes started. So it looks like misplacement, which is not proved. The check was left as it is. | **open** |
| AB | run 15 | A shard was overloaded at times, and recovered. There were 26 answers of 503, 13 stale ones and 8 undisturbed windows that stayed partial, and 107 rules went up to a minute late. | **open** on four shards |
| N | run 15 | One replica took 15.3 s to serve on an empty disk, and 14.0 s on an old one. | **open** on four shards |
| AJ | `customer-files`, 9502 | A row that was commented out was read as a customer called `# acme`. | fixed in 5797f1b |
| T | `tight-recovery`, 9503 | A minute that had just ended got no answer in 4 s, and 11 later windows were never mended. | changed by 6f2e156; two runs since passed, but so did one before |
| Z | `overload`, 9506 | Nine floods of 60 were late at both edges. | changed in 6f2e156; two runs since passed, but so did one before |

### Every run of the scenarios

The whole suite includes `soak`. It ran on idle 8-core machines, three scenarios at a time on each.

| commit, seed | what | passed | failed |
| --- | --- | --- | --- |
| 8dacc1d, 9502 | ten new ones, on the busy machine | 8 of 10 | AJ. `signatures` had a malformed address, and passed once that was mended. |
| c8d65ca, 9503 | the whole suite | 93 of 95 | AJ, T |
| 14bbce8, 9504 | those that reload, and two new ones, on the busy machine | 14 of 14 | |
| 28b8270, 9506 | the whole suite | 96 of 97 | Z |
| 6f2e156, 9508 | the whole suite | 97 of 97 | |
| 09d0db8, 9510 | `moving-edges`, on the busy machine | 1 of 1 | |
| 3800d7b, 9512 | the whole suite, `long-hold` and `ten-minutes` | 100 of 100 | |

### Changed checks and tests

A reload now takes effect after 6 s and not 3. `new-limits` and `surges` therefore reload 3 s sooner, and `retire` expects
its count to begin 3 s later. None had failed.

Every altered line of floodwall's tests and of the simulator's checks since 0.2.0 was read for strictness.

| change | verdict |
| --- | --- |
| The detector's oracle lets a span of 1 to 1.15 times a limit go either way, on a target that was already busy. | **Looser.** It follows a change of behaviour that the interface allows. The test now asserts that under 2% of its cases are in that band. |
| A new test of IPFIX faults leaves out steps and disorder where it demands partial windows. | Narrowed after it failed. That case is a [known gap](measured-0.3.0.md#the-gaps-that-were-known). |
| The simulator: an orphan's ten seconds; a collector's learning from its first read; a minute's copy from its real save; uncertain time with no majority of controllers. | Accepted. Each follows the promise, and none excuses a wrong complete count or a false block. |
| The dealer's hold; routers' clocks, from 0.8 to 0.9 times a limit; line cards and loss; the detector's log. | Stricter. |

## After 0.2.0

The states are those at 8dacc1d.

The checker gained 26 scenarios: real edges, hooks, `retire` and `replace`, sampling rates, retention, overload, and
most of what 0.2.0 listed as known gaps. Those came first, so that each fix had a run that failed without it.

**All three half-hour soaks failed, on deadlines alone.** Their answers and blocks were right, but four shards are too few
for this load on these machines. On the last product commit, 69a110a, a ten-minute soak and the 84 scripted scenarios passed.

### Soaks at the carrier load

The machines and the load are [as before](#the-carrier-on-separate-machines). All but run 9 began with a minute in which one
victim had 40% of the records. No run had a missed flood, a false block, a lost rule, a count out of its bound or a crash.

| run | commit, seed | shards | seconds | faults from outside, and seeded | result |
| --- | --- | --- | --- | --- | --- |
| 4 | ef6836b, 9101 | 4 | 655 | 2, 76 | Passed. |
| 5 | 6fa14fc, 9103 | 4 | 695 | 2, 44 | **Failed**, as `Late`: AB. |
| 6 | 743cff8, 9301 | 4 | 1,955 | 5, 240 | **Failed**, as `Late`: N three times, AC for 8 rules, AD for 5. |
| 7 | 743cff8, 9302 | 6 | 1,955 | 5, 334 | **Failed**, as `Late`: AC for 5 rules, AD for 4. |
| 8 | edb9e2f, 9305 | 4 | 1,885 | 5, 231 | **Failed**, as `Late`: AB, AE, N three times, AC for 2 rules, and one flood detected after 1.02 s. |
| 9 | 69a110a, 9308 | 4 | 635 | 0, 74 | Passed. Its observer started 15 s late. |

Runs 6 and 7 ran side by side. Two fixes to the count of quiet seconds came after them, edb9e2f and 69a110a, so runs 8 and 9
followed. Each cell has the median, the 99th percentile and the longest time to block, in ms, and then the complete windows.

| stretch | run 6 | run 7 | run 8 |
| --- | --- | --- | --- |
| the whole run | 583, 742, 861; 1,746 of 1,943 | 579, 695, 835; 1,656 of 1,943 | 597, 841, 1,321; 1,446 of 1,873 |
| no fault | 567, 667, 829; 537 of 544 | 566, 642, 738; 548 of 560 | 586, 816, 1,145; 477 of 524 |
| 20 disk operations a second on a controller's host, for 30 s | 559, 604, 628; 39 of 42 | 558, 599, 614; 40 of 42 | 577, 609, 653; 39 of 42 |
| power cut: the host of controller 1 | 589, 674, 690; 6 of 22 | 580, 653, 658; 7 of 20 | 595, 688, 752; 8 of 21 |
| the same for controller 0 | 591, 703, 714; 7 of 21 | 624, 694, 732; 5 of 22 | 604, 701, 718; 8 of 21 |
| a site cut off for 15 s | 773, 836, 846; 27 of 27 | 776, 828, 835; 23 of 27 | 779, 835, 857; 23 of 27 |
| a host destroyed, and replaced about 45 s later | 626, 684, 705; 7 of 57 | 631, 687, 699; 8 of 58 | 642, 747, 809; 8 of 62 |
| seeded faults | 586, 697, 861; 1,123 of 1,232 | 583, 647, 754; 1,025 of 1,215 | 599, 858, 1,321; 883 of 1,178 |
| of those, with a collector cut off | 587, 698, 790; 183 of 184 | 584, 644, 749; 367 of 367 | 610, 903, 1,114; 85 of 137 |
| with a replica cut off | 586, 689, 861; 707 of 782 | 584, 649, 749; 685 of 819 | 599, 857, 1,158; 537 of 697 |
| with a controller cut off | 586, 682, 767; 161 of 178 | 586, 653, 708; 151 of 203 | 605, 896, 1,321; 171 of 229 |
| beside the hot victim | 553, 578, 584; 60 of 60 | 552, 576, 593; 60 of 60 | 553, 579, 592; 60 of 60 |

Run 4 took 584, 798 and 846 ms over all, with 618 of 643 windows complete. Run 5 took 604, 1,197 and 1,706 ms, with 189 of 683.
Run 9 took 593, 701 and 826 ms, with 540 of 623. Beside the hot victim the busiest shard used 1.05 to 1.16 times the mean CPU.

### A power cut everywhere

Killing a process loses no unsynced write, and one host's power cut leaves two replicas. So all nine hosts lost power at
once, at the carrier load, 6 s after a minute had ended and 3 s after it was first called saved.

| build, seed | result |
| --- | --- |
| ef6836b, 9102 | Passed, but showed nothing: the minute held the routers' warm-up, and was not saved yet. |
| ef6836b, 9102, started at another second of the minute | Passed. Both saved minutes came back unchanged, and so did every rule. |
| 3c0cc1d with `sync-before-save.patch`, 9102 | **Caught**: both saved minutes were a 404 afterwards. It also showed AA. |
| 69a110a, 9306 | **Failed** by a mistake in starting it: the hosts began 5 s after the traffic was due. |
| 69a110a, 9306, started in time after one start that never ran | Passed. Both saved minutes came back unchanged. |

### What they found

| | scenario, seed | what happened on 0.2.0, unless a commit is given | state |
| --- | --- | --- | --- |
| U | `ending-delays`, 9001; `bursty-steps`, 9002 | Targets at 0.89 times were blocked. | fixed in c29e5e8 |
| V | `slow-backlogs` and `rare-backlogs`, 9001 | The same, for four of 24 sFlow agents. On 6fa14fc and seed 9011, one on a 250 ms timer was blocked with no stall at all. | fixed in 6fa14fc and 1b8aa86 |
| W | `lagging-timers`, 9005; `unpinned-timers`, 9009 | Complete windows were low and high. | fixed in e7a66ec, as is O |
| Q | `warming-collectors`, 9005 | Partial windows were 5% above the truth after a restart. It needs 200,000 IPFIX records a second at one collector: at 6,000 it passed. | fixed in e7a66ec |
| X | `dual-long-flows`, 9001 | 12 of 20 floods were missed. | fixed in dfa4bfa |
| Y | `bgp-edge`, 9002 | `counts` was a 503 for a /28 row with no traffic. | fixed in fe5ec8e |
| Z | `overload`, 9001 | One flood of 60 was missed. Since 2e391d8 none has been, but on three seeds of four, 3 to 5 took up to 3.8 s. | **open**, as `Late` |
| AA | the power cut everywhere | Four partial windows were 0.03% above the truth while the routers warmed up. One router was placed late at first, and then slewed. | reproduced in simulated time, and [fixed there](router-clocks.md#the-first-records-after-a-restart) |
| AB | run 5 | One shard reached a whole core before any fault, and a second followed when a host was replaced. Both stayed there for 440 s, until the floods ended. A new layout of cells had made reading one dearer, which is the likely cause. | **open**. 1b240f9 and 956351d helped, and run 6 had none of it. But in run 8, on other machines, the busiest replica averaged 1.07 cores. About half of its last 485 windows were complete, and 2,382 rules went late: 293 s after their floods at the median, and 650 s at most. |
| AC | runs 6 to 8 | Floods that began within 3 s before a host was destroyed kept their rules until a minute after it was replaced. That fits the documented hold for an edge whose share is unknown, which the checker does not excuse. | **open** |
| AD | runs 6 and 7 | A few rules went 1 to 3 s late, beside seeded faults. Untraced. | **open** |
| AE | run 8 | From second 1,789 to the end, controller 2 gave 78 requests a 503 or no answer, saying that no replica of a shard answered in time. The other two served. It used 0.9 to 1.1 cores meanwhile, on a host that lost up to 15% of its time to other tenants. Untraced. | **open** |
| N | runs 6 and 8 | Replicas of the busiest shards took 11 to 17 s to serve, three times in each. | **open** on four shards; none on six |
| T | `tight-recovery`, 9304, on 743cff8 | A minute that had just ended got no answer within 4 s, from replicas with a third more time than they need. | **open** |

R and S, the 503s and the stale answer of run 3, did not come back in that form. Run 5's overload gave two 503s, and run 8 had AE.

### Every run of the scenarios

| commit, seed | where | passed | failed |
| --- | --- | --- | --- |
| 1838fcc, 9001 | the busy machine | 8 of 18 new ones | U to X, Z; and `hooks`, `bgp-edge` and `reports`, whose checks were wrong or unfinished |
| 1838fcc, 9002 and 9003 | the same | 2 of 6 | U, Y; `bgp-edge` and `reports` again |
| 1838fcc, 9005, 9009 and 9012 | the same | 1 of 4 | Q, and W twice: run to see the checks fail |
| 3c0cc1d, 9004 | the same | 5 of 5, with `long-hold` and `ten-minutes` | |
| e88726e, 9005 to 9007 | the same | 20 of 20 on routers' clocks | |
| ef6836b, 9008; bb604d9, 9009 and 9010 | the same | 15 of 15 | |
| 6fa14fc, 9011 | the same, at a load of 50 | 5 of 9 | V, Z; `surges` was void; `carpets` had one undisturbed window partial, untraced |
| 6fa14fc, 9012 to 9014 | the same | 5 of 6 | `rare-backlogs`, by a wrong check |
| ef6836b and 6fa14fc, 9015 and 9016 | the same | 2 of 4 `tight-recovery`, written to repeat AB, which it does not | Both on 9015, as `Late`, at a load of 90 with routers 0.6 to 0.8 s late |
| 1de2464, 9201 | the same, at a load of up to 120 | 81 of 83 | `overload` was void; `reports`, by a wrong check |
| 956351d, 9017, 9018 and 9011 | the same | 19 of 19 on routers' clocks | |
| 743cff8, 9303 | three idle 8-core machines | 84 of 85; `long-hold` and `ten-minutes` too, on the busy one | Z |
| 743cff8, 9304 | two of them, stopped for the next commit | 6 of 7 | T |
| edb9e2f, 9307 | all three | 84 of 85 | Z |
| 69a110a, 9309 | all three | 84 of 84 | `soak` was still running when the machines were given up |

### Checks that were wrong, and changed tests

Each of the first three replacements was reviewed by the author of the code under test.

| check | mistake | now |
| --- | --- | --- |
| `lagging-timers` | It demanded exact windows of a router whose clock is wrong and which lags by less than its period. That can send a prompt router's very bytes. | Such routers have the right time. The review found that this lost the timers that never pin a clock, so `unpinned-timers` has them. |
| `rare-backlogs` | It excused partial windows only until a stall's end, but the backlog is stamped at the next turn. | It takes in that turn. |
| `reports` | It wanted a series' rows in a breakdown's order, which is not promised. | Any order. |
| first drafts of `hooks`, `bgp-edge` and `bursty-steps` | They overlooked the alert that follows a withdrawal, the full FlowSpec route beside a blackhole, and that bursts a second apart pin no clock. | They expect those. `bursty-steps` judges blocks, at a rate at which counts are not promised. |

| change to a test of floodwall's own | verdict |
| --- | --- |
| The simulator's edges drop a long flow as it goes; `forget_cache` in the routers' tests; the outbox's fixture | As strict. |
| Lifted rules; any two replicas answering; the schedule of stretches | As strict, or more. |
| IPFIX on timers | Stricter, once the assertion for the case that cannot be told apart was put back. |
| A span's fullness counts only records that are evidence. | Accepted, with `floods-in-doubt` to show that real floods still are. |
| The mixes of faults skipped a step back near another fault, and a flipped bit was injected as an error. | Both were looser, and both were undone. |

## The carrier on separate machines

Nine hosts and an observer, each a virtual machine of 8 AMD EPYC cores, in three sites with 80 ms round trips and
0.1% loss between them. Their network is a tunnel that uses their cores. The observer had no added delay, and the
hosts' clocks followed its own to about a millisecond. Each run had 12 M everyday records a second in all four formats
from 400 routers, which ran on their collectors' hosts; 60 collectors, 6 shards (4 in run 3), 400 enforcers (9 of them listened
to), 50 dashboards, 7,800 customers with 2 M addresses in use, and ten new floods a second.

| run | commit, seed | seconds | faults | result |
| --- | --- | --- | --- | --- |
| 1 | 7dad37b, 8101 | 735 | 7 from outside, 40 seeded | **Failed**, as `Late`: M, N. No wrong answer. |
| 2 | e34cbed, 8102 | 355 | 2 from outside, 29 seeded | Passed. Its withdrawals still show M, which its controllers' faults excused. |
| 3 | 15e1536, 8301 | 1,895 | 2 from outside, 272 seeded | **Failed**: Q, and as `Late` N, R and S. No flood was missed or late, no block was false, no rule was lost or late to go, and no complete or saved count was wrong. |

Time to block is to the slowest reachable edge, by `installed_at`, which the listings bore out.

| run | stretch | floods | p50, p99, longest (ms) | complete windows |
| --- | --- | --- | --- | --- |
| 1 | no fault | 2,763 | 563, 640, 727 | 351 of 359 |
| 1 | power cut: the host of controller 0 | 224 | 594, 655, 682 | 7 of 22 |
| 1 | the same for controller 1 | 220 | 599, 660, 691 | 7 of 22 |
| 1 | the same for controller 2 | 220 | 614, 706, 723 | 7 of 22 |
| 1 | power cut: a host with no controller | 215 | 612, 697, 705 | 7 of 22 |
| 1 | 20 disk operations a second on a controller's host, for 30 s | 423 | 565, 683, 704 | 42 of 42 |
| 1 | a host destroyed, and replaced 48 s later | 610 | 631, 689, 763 | 7 of 61 |
| 1 | a site cut off for 20 s | 331 | 784, 849, 856 | 26 of 33 |
| 1 | seeded faults | 1,486 | 590, 686, 806 | 100 of 149 |
| 2 | no fault | 1,000 | 555, 597, 646 | 183 of 185 |
| 2 | power cut: a host with no controller | 208 | 559, 652, 663 | 6 of 20 |
| 2 | a site cut off for 20 s | 321 | 780, 833, 839 | 25 of 32 |
| 2 | seeded faults | 1,071 | 567, 624, 683 | 93 of 106 |
| 3 | no fault | 4,057 | 563, 639, 714 | 486 of 491 |
| 3 | power cut: the host of controller 1 | 215 | 565, 652, 655 | 7 of 22 |
| 3 | a site cut off for 15 s | 273 | 770, 824, 836 | 25 of 27 |
| 3 | seeded faults | 13,467 | 582, 660, 790 | 1,240 of 1,343 |
| 3 | the whole run | 18,012 | 578, 714, 836 | 1,758 of 1,883 |

A stretch runs from 2 s before its fault to 10 s after. Every host has six or seven collectors, so a dead host makes
every window partial, and so do the five seconds in which its routers warm up. The few others lie just before a
collector's death. A cut-off site takes a third of each flood with it, so what is left needs 730 ms to cross its
limit. In run 2, new windows were complete 5 s after the cut healed, and all but the cut's first seven were mended;
those still lacked deltas of the cut-off collectors two minutes later. Run 1's cut came 18 s later than planned, and the seeded faults began 3 s after it healed.

Run 3 also had a /16 carpet and an IPv6 spray every five minutes, and saved 32 minutes. Its routers were at most 78 ms
late. One product change came after it, 4fa174b, which touches only sFlow backlogs and has not run at this load.

| run 3 | cores | the busiest | the largest, in MiB, in each sixth of the run |
| --- | --- | --- | --- |
| collectors | 6.7 | 0.16 | 88, 69, 90, 94, 82, 73 |
| aggregators | 9.0 | 1.02 | 864, 900, 1,004, 857, 933, 960 |
| controllers | 1.7 | 0.58 | 427, 470, 499, 523, 549, 492 |
| enforcers | 3.4 | 0.02 | 23, 24, 25, 25, 24, 24 |

Every node but the unwatched enforcers could be restarted by a fault, so a slow leak could hide in those figures. With
six shards the busiest aggregator used 0.73 and 0.65 of a core. This load touches most of its 2 M addresses every second.

### How a run of that size is judged

| problem | choice | instead of |
| --- | --- | --- |
| Machines must act together. | Each derives the traffic and the faults from one seed and one start time. | A coordinator, which the partitions would cut off too. |
| A breakdown by subnet is megabytes, and there is about one a second. | The observer audits each answer as it comes, and keeps a digest of its rows. Listings are kept as differences. It used 600 MiB. | Keeping the rows: an estimated 3 GB for half an hour. |
| A thousand floods near each boundary would leave 0.7% of doubt in every total. | A flood is even only for its first one or two seconds, and then keeps clear of the boundaries. | Floods that always keep clear, which would bias time to block. |
| Asking an edge for 1,600 filters every 10 ms would be the main load. | It asks four times a second, and takes `installed_at` if the listings on either side agree. | Polling alone, which adds up to 250 ms. |
| A power cut kills a host's routers too. | They resume with the sequence numbers that they would have reached, before their collectors listen. | Routers on other machines, whose tunnel lost 0.2% of the export in [earlier runs](scale.md). |

## What the newer checks found

The states are those at 0.2.0.

| | promise | what happened | state |
| --- | --- | --- | --- |
| I | `complete` is final | In `fleet` at 0.8 M records/s on a starved machine, a window that one controller had called complete was partial and 2% lower on the others 3 s later. Another was partial once its complete copies had expired. Both answers came from a lagging replica. | fixed by d9d477d |
| J | No false block | `unordered-steps`: five of twelve targets at 0.85 times were blocked when IPFIX clocks stepped. Two complete windows were revised. | fixed in 567bb53 |
| K | No false block | `restamped-backlog`: a target at 0.8 times was blocked after a stall of 1 s. | passes since fb193e4 |
| L | Whole-second headers are exact at 50 datagrams a second | `bursty-exporters` passed on 8233fc2. On e0b4bfa no window was ever complete with routers on a 100 or 250 ms timer. | mostly fixed in 567bb53; O is what is left |
| M | A rule goes after 60 to 65 quiet seconds | The death of one collector in 60 restarted the count of every rule, so 500 to 800 went together a minute later. `minor-collectors` repeats it. | fixed in 62e0fe5; run 3 bears that out |
| N | A node is ready within 10 s | Three restarts of the busiest shard's replicas took 10.3, 15.0 and 15.3 s, across sites at the carrier load. | **open**: 11 more in run 3, of up to 19.5 s |
| O | Windows are exact five seconds after a router's first datagram | `bursty-exporters`: with an IPFIX router on a 340 ms timer they stayed partial for 9 to 15 s. | **open** |
| P | No false block | `short-stalls`: a target at 0.89 times was blocked after a stall of 150 ms. | fixed in 4fa174b, and that seed passes |
| Q | Nothing counts twice | In run 3 one window was 25,410 records (0.2%) above the truth while open, and then partial for "warming up". It began a second after a collector restarted. The window before was about 39,000 low, so it looks like misplacement and not a double count. That is not proved. The checker allows misplacement only at the start of a run, and was left so. | **open** |
| R | A 503 only when no right answer exists | Run 3 had 14 with every majority standing. Nine said that a replica that does not answer may have called the window complete: the price of I's fix, all on one shard. Five were for windows over two minutes old, where a 404 was due. `carpets` had five of the first kind with no fault, on a starved machine. | **open** |
| S | A healthy cluster is not stale | Once in run 3, `latest` was 5.7 s old, and said so, 4 s after a round of three faults. | **open** |
| T | A healthy controller answers | On a starved machine a minute that had just ended got no answer for 4 to over 12 s, in `full-disks` and `busy-minutes`. The checker used to overlook requests that timed out. | untraced; not seen in the three suites since |

The whole suite ran four times, 7 to 11 scenarios at once, each time on a new seed:

| commit, seed | load average | passed | failed |
| --- | --- | --- | --- |
| 988cc50, 8201 | up to 110 | 48 of 57 | J, L, M, R, T twice. `socket-drops`, `surges` and `hot-victim` were void, with routers behind for 9 to 26 s. |
| fb193e4, 8301 | 12 to 40 | 56 of 57 | O |
| 15e1536, 8401 | about 15 | 58 of 60 | O, P |
| 4fa174b, 8501 | quiet | 59 of 60 | O |

`soak` passed on 15e1536 with seed 8401, at 1 M records a second and 20 faults.

The other runs on one machine, with seed 1 unless one is given:

| commit | runs | result |
| --- | --- | --- |
| near 1e34a55 | `fleet`, `coming-back`, `collector-cut`, `bad-datagrams`, `skewed-bursts`, `tiny-load` | passed |
| 8233fc2 | `fleet`, seed 8001, 400 routers, 0.8 M records/s | **Failed**: I. Also void, with routers 9.6 s late, and so most deadlines were missed. |
| 8233fc2 | `five-controllers`, `dual-growth`, `late-records`, `bursty-exporters`, `new-limits`, `api`, `growth`, `hot-victim` | passed |
| e0b4bfa | `dual-old-shard`, `hidden-flood`, `dual-loss`, `clock-steps`, `dual-growth`, `dual-export`, `leader-faults` | passed |
| e0b4bfa, and again e34cbed | `unordered-steps`, `restamped-backlog`, `bursty-exporters` | **Failed** both times: J, K, L |
| e34cbed | `surges`, `widening` | passed |
| e34cbed | `minor-collectors` | **Failed**: M |
| 988cc50 | `fleet`, seed 8202 | passed |
| fb193e4 | `line-cards`, `short-stalls`, `slow-path`, seed 8301 | The first two passed. `slow-path` **failed** by a wrong check, below, and passed its replacement. |

Three of the checker's own checks were wrong. Run 1 first reported six rules as lost at the cut-off site's edges. Each was
a filter that had arrived just before the cut, and whose commit had not. Such an edge must remove it within 10 s, so
that case alone is now excused, and a test shows that a cut a second later is not. And `unordered-steps` first held a
partial window to the bound although flows that were 700 ms late could reach it after the step. And `slow-path`
first demanded detection within a second of export that was queued for 350 ms, which is promised only of prompt export.
It took 1.02 s. It now demands the filter itself within 1.35 s.

One check had been too lenient: any fault anywhere in a run put off every rule's withdrawal to after it. A long soak
therefore checked withdrawals only at its end. M showed as soon as that was narrowed.

## Reviews of changed tests

| change | verdict |
| --- | --- |
| The hook tests came to ignore every repeated event. | Looser. They now allow a repeat only for each new leader. |
| `old_folders.rs` expected a complete window 9 s after its router returned. | Looser than the promise. It now expects one after 5 s. |
| The shard-tick test uses 17 shards and not 40. | As strict: 17 is the boundary itself. |
| The benchmark's `--outages` excused any unanswered request during any outage, and late installs that were due before it. | Narrowed in b4bf2e1. |
| The simulator's excuse for uncertain true time. | Too wide in three ways; narrowed in afeaaf3. |
| The simulator's orphans, open windows under a wrong time, cold starts, and waking enforcers. | Accepted. |
| The tests of clock steps allow 1.25 times for bursts and for whole-second flow times. | Looser than the promise, which needs 1.11. The second is back at that. The first is listed under [known gaps](measured-0.3.0.md#the-gaps-that-were-known). |
| The test of IPFIX on a timer lets a lagging router's complete windows be a period off. | Looser than the promise. No collector can tell that router from a prompt one, so it is a known gap. |
| The simulator's excuses for two elections in a row, congestion from a collector's start, and a vector behind a dead collector. | Accepted. Each needs its own faults, and none excuses a count or a false block. |
| The replaced tests of routing, of overload, of provisional filters and of the budget. | As strict. |

## The runs on b9899dd

The whole suite ran twice, with deadlines on and new seeds, 14 runs at a time. Builds and tests shared the machine,
at a load average of up to 110, but the routers were never more than 181 ms late. Nothing was repeated on the same
seed. **Four of the 92 runs failed, all as `Late`.** None had a wrong count, a false block, a lost rule or a crash.

| seed | scripted scenarios passed | failed |
| --- | --- | --- |
| 7101 | 42 of 43 | `shard-outage`: F |
| 7201 | 41 of 43 | `shard-outage`: F; `long-flows`: G |

Each soak had 120 s of floods and faults, then 85 calm seconds, and blocked all of its 120 floods.

| seed | records a second | faults | time to block, p50 and max | result |
| --- | --- | --- | --- | --- |
| 7101 | 58,000 | 25 | 0.70 and 0.94 s | pass |
| 7102 | 58,000 | 13 | 0.66 and 0.86 s | pass |
| 7103 | 58,000 | 24 | 0.71 and 0.95 s | pass |
| 7201 | 58,000 | 16 | 0.68 and 0.91 s | pass |
| 7202 | 58,000 | 17 | 0.69 and 0.94 s | FAIL: H |
| 7204 | 1,007,000 | 25 | 0.69 and 1.01 s | pass |

No higher load was tried. The routers were within 10 ms in each of the three failures. All are
[fixed](completeness.md#a-replica-that-wakes-called-old-windows-open), and those four runs pass with the same seeds.

| | promise | what happened |
| --- | --- | --- |
| F | A window settles within 4 s | All three replicas of a shard were paused for 7 s. 40 ms after they resumed, a window that had ended 6 s before (4.05 s on the second seed) was given as `open`, with nothing missing. |
| G | An undisturbed window is complete | With no fault, and records that span 60 s, eight windows were never seen complete. Those printed were `partial` 61 s after their end, for "only one replica is reachable". That reason was untrue: no node lost a connection. |
| H | A window settles within 4 s | A collector was down, a replica of each shard paused and a controller cut off, for about 8 s. 0.4 s after the controller was back, it gave two windows as `open`, 4.3 and 5.3 s after their end. |

The scenarios behind C and E below passed both times, though H may be what is left of E. So did those that had only
run with starved routers: `socket-drops`, `hot-victim` (451,000 records a second, the busiest shard at 1.05 times the
mean CPU or less) and `thousand-floods` (all blocked within 0.83 s).

## How it knows the truth

Logging 12 M records a second was never an option, so traffic is a pure function of a plan: a rate and a table of
samples for each stream. The routers and the truth read the same function. A datagram lost on purpose stays in the
truth, so an unreported loss shows as a low complete count with no special check.

A record within 50 ms of a boundary may land on either side. At steady traffic that leaves 10% of doubt, a hundred
times the bound under test. So everyday traffic keeps clear of the boundaries, and its totals must match to the
byte. That alone would leave no datagram near a tick of a whole-second clock, so each router also sends a record
every 10 ms to nobody's address.

The price is that the plan is the truth only while the routers keep to it. They record how late they run, and a run
in which they stay behind for 5 s is void: it fails, but its counts prove nothing.

## What it found

| | promise | what happened | state |
| --- | --- | --- | --- |
| A | `complete` and `saved` are final | One controller said complete, and another, asked 0.3 ms later, said open from its cache. Saved minutes did the same. It failed nearly every run. | fixed in 829a768 |
| B | F2, P1 | Queries during an IPv6 spray froze all three replicas of a shard for seconds. In one run three floods were never blocked. | `carpets` passes since e6c237f |
| C | P1; a 503 only when no right answer exists | Asking for a minute that has just ended stalls every replica. With 10,000 rows it took 1.5 s or gave a 503 at 20,000 records/s, and blocks took up to 7.5 s at 100,000. | `busy-minutes` and `full-disks` pass at b9899dd |
| D | The dashboard is at `/` | 404: it was not built yet. | passes at 7cbf1b2 |
| E | A window settles within 4 s | Around a collector's restart in `collector-cut`, one is still open after 4.05 to 4.15 s, with routers 11 to 101 ms late. Soaks and `dead-collector` had some too. | `collector-cut` passes at b9899dd; see H |

## Every earlier scripted run

A time in brackets is how late the routers ran at worst, where that was 250 ms or more. The last column is seed 1
with `--no-deadlines`, but seed 2 with deadlines for `dual-export`, `edges` and `late-bursts`.

| scenario | 44c2e99, seed 1 | 56d0214, seed 1 (`pauses` also 2) | e6c237f, seed 2 | 7cbf1b2 |
| --- | --- | --- | --- | --- |
| `api` | FAIL: A, D |  | FAIL: A | pass |
| `bad-datagrams` | FAIL: A |  | FAIL: A | pass |
| `budget` | FAIL: A |  | FAIL: A |  |
| `busy-minutes` |  | FAIL: A, late block, late withdrawal, 503, open past 4 s (0.3 s) | FAIL: void, late block, late withdrawal, 503, unsettled, open past 4 s (6.5 s) |  |
| `carpets` | FAIL: A, 503, unsettled | FAIL: missed flood, late block, 503, unsettled | pass |  |
| `clock-steps` | FAIL: A |  | FAIL: A |  |
| `coarse-exporter` | FAIL: A |  | FAIL: A |  |
| `cold-start` | FAIL: A |  | FAIL: A |  |
| `collector-cut` | FAIL: A, open past 4 s |  | FAIL: A, open past 4 s | pass: open past 4 s |
| `collector-restarts` | FAIL: A |  | FAIL: A (0.4 s) |  |
| `coming-back` | FAIL: A |  | FAIL: A | pass |
| `commands` | pass |  | pass |  |
| `dead-collector` | FAIL: A, open past 4 s |  | FAIL: A (0.6 s) |  |
| `dual-export` | FAIL: A |  | FAIL: counts, A, late block, open past 4 s (2.5 s) | pass |
| `edges` | FAIL: A |  | FAIL: A, late withdrawal (0.3 s) | pass |
| `exporters-come-and-go` | FAIL: A |  | FAIL: A (0.3 s) |  |
| `full-disks` | FAIL: A, 503 |  | FAIL: A, 503 (0.5 s) |  |
| `growth` | FAIL: A |  | FAIL: A, late block (0.8 s) |  |
| `hot-victim` | FAIL: A, late block, open past 4 s (2.7 s) | FAIL: missed flood, A, late block, open past 4 s, unsettled (39.4 s) | FAIL: void, late block, 503, open past 4 s, unsettled (5.7 s) |  |
| `late-bursts` | FAIL: A |  | FAIL: counts, A (0.6 s) | pass |
| `late-templates` | FAIL: A |  | FAIL: A, 503 (0.5 s) |  |
| `leader-faults` | FAIL: A |  | FAIL: A (0.9 s) |  |
| `long-flows` | pass |  | pass (0.4 s) |  |
| `lossy-withdrawal` | FAIL: A |  | FAIL: A (0.3 s) |  |
| `nesting` | FAIL: A |  | FAIL: A |  |
| `no-exporter` | FAIL: A |  | FAIL: A |  |
| `one-second-timeouts` |  | FAIL: A | FAIL: A |  |
| `operator` | FAIL: A |  | FAIL: A (0.5 s) |  |
| `pauses` |  | FAIL: A; FAIL: A | FAIL: A (0.5 s) |  |
| `policy` | FAIL: rule times, A | FAIL: A | FAIL: A (0.5 s) |  |
| `power-cut` | FAIL: A |  | FAIL: A (0.3 s) |  |
| `protocols` | FAIL: A |  | FAIL: A |  |
| `replica-faults` | FAIL: A |  | FAIL: A (0.2 s) |  |
| `saved-minutes` | FAIL: A |  | FAIL: A (0.3 s) |  |
| `shard-outage` | FAIL: A |  | FAIL: A |  |
| `skewed-bursts` | FAIL: A |  | FAIL: A | pass |
| `socket-drops` | FAIL: A, open past 4 s (1.9 s) | FAIL: counts, A, not partial, open past 4 s, unsettled (34.6 s) | FAIL: counts, A, not partial, void, open past 4 s, unsettled (20.4 s) | FAIL: not partial, void, open past 4 s, unsettled (11.0 s) |
| `stalled-exporter` | FAIL: A |  | FAIL: A (0.3 s) |  |
| `thousand-floods` | FAIL: A |  | FAIL: void, late block, 503, open past 4 s, unsettled (8.4 s) |  |
| `thresholds` | FAIL: A, false block; FAIL: A |  | FAIL: A (0.5 s) |  |
| `tiny-load` | FAIL: A |  | FAIL: A | pass |
| `unruly-routers` |  | FAIL: A | FAIL: A (0.5 s) |  |
| `withdrawal` | FAIL: A |  | FAIL: A, 503 (0.4 s) |  |

Before these, four ran on an earlier build: `nesting` and `tiny-load` passed, `skewed-bursts` failed for A and `api`
for D.

Three kinds of failure came with starved routers, and need a quiet machine to settle:

- `socket-drops` and `hot-victim` outran their routers' one thread in every run. Wrong counts there came with routers 20 s
  or more behind, which floodwall documents that it takes for a clock step.
- In `dual-export` at e6c237f, complete windows had counts out of bound, by 1 to 13 records in the rows printed. The routers were 0.2 to 2.5 s
  late for the first 15 s, so no sFlow datagram may have arrived within 20 ms. That is the likely cause, and is not proved.
- `thousand-floods` blocked all 1,000 in 0.81 s with prompt routers, and in 2.8 s with routers 8.4 s late.

## Earlier soaks

Each had 50,000 everyday records a second and a new flood every second. All five failed.

| commit | seed | seconds | faults | floods blocked, p50 and max | failed for |
| --- | --- | --- | --- | --- | --- |
| 44c2e99 | 1 | 185 | 14 | 90 of 90, 0.56 and 0.73 s | A |
| 56d0214 | 2 | cut short | | | a paused replica was gone |
| 56d0214 | 3 | 335 | 36 | 240 of 240, 0.73 and 0.97 s | A, E |
| 56d0214 | 4 | 335 | 27 | 240 of 240, 0.73 and 1.37 s | A, E; a paused replica was gone |
| 56d0214 | 2 | 335 | 48 | 240 of 240, 0.71 and 0.94 s | A, C, E |

The two lost replicas first looked like a crash on resuming. But they were in separate clusters, both were stopped at
the same moment, and one's connections were reset while it was still stopped. Only SIGKILL does that, and the kernel
counted no out-of-memory kill, so it most likely came from outside the runs. `pauses` was written to chase it, and its 96 pauses
lost none. The checker now prints how a node ended.

## The checker can fail

One build had three of the bugs in `experiments/mutations/` together. `bad-datagrams` passed on it.

| bug | caught by | as |
| --- | --- | --- |
| deduplication | `collector-cut` | 243 counts over their bound, and a false block of a target at 0.85 times its limit |
| partial marking | `collector-cut` | a window that lacked a collector called complete, with 7,418 of over 10,000 records |
| quiet timer | `withdrawal` | a rule gone 43 s after its flood |

The fourth, no sync before a save, was not tried: killing a process loses no unsynced write.

## On 6d198ae

On 6d198ae, with seed 7301 and deadlines on, 43 of 43 scenarios passed. No soak was run on that commit.

The `long-flows` failure was traced: a window that became complete late showed as partial until a sibling's next beat
seconded it. It now stays open for that moment. Nothing was changed for `shard-outage`, which failed on both earlier
seeds, so its pass here does not close it.

## Where the checker was wrong

| check | mistake | now |
| --- | --- | --- |
| `thresholds`: "false block" | Thirty samples over 100 ms, against a limit of ten, do cross in two adjoining spans. | All thirty come in one instant. |
| `policy`: "rule times" | It expected `detected_at` after the end of a pause, and a reload to end a rule only 3 s later. Neither is promised. | No filter may show during the pause, and the rule must be gone 3 s after the reload. |
| `edges`: "late withdrawal" | An ended rule is listed as `withdrawing` again when an edge that still has it returns. | That state counts as not in force, and may last 10 s. Past the 65 s it is allowed only around a fault of an edge. |
| `late-bursts`: "counts" | It held partial windows of a router's first five seconds to exact placement, which is promised only after them. | There, a window that is not complete is bounded by itself and its neighbours, and those windows together by what was sent. |

The last two replacements were at first too lenient. One let any rule linger 10 s more as `withdrawing`, and the other
would have passed a first second that was counted twice. Each now has a test that spoils a record in just that way.
