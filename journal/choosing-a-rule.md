# Choosing a rule's width and classes

## The problem

0.5.0 had ten known issues about a rule's width, its protocols or the time at which a carpet was detected. The choice was spread over seven files,
which read the logs and the collectors as they went, and kept five timers in each target. Each fix had added a case to one of them.

- A wide flood counted as detected only once its width was settled, which took up to 2.7 s.
- A host's own TCP was taken if it came in pulses.
- At a worth of 20, mixed floods were stopped late after collectors had restarted, even when they were evenly paced.

## The design

`choose` takes a target's traffic, what is known of its past and its collectors, and the time since its first proof. It answers with classes, or says to wait.
A target stores only the time of that proof, and its last choice. Three constants end all waits: 0.75 s after the proof, and 2.3 and 2.6 s after the flood began to arrive.

**Width.** A host's rate is what has arrived over the time that has been *seen*. Late routers, caches, silent collectors and a flood that pauses all shorten that time.
Its newest traffic is suspect as far back as that rate may get a rule in time. The wide rule comes when the flood stands without the suspects, and is most of the traffic.

**Classes.** Each class gets a Bayes factor of "flood" against "usual". Every set of classes is weighed by those, by a prior on the number of vectors, and by how
innocent the rest looks. A class is taken at log odds of 10.5, at 8 if the flood is not stopped without it, and at 5 once such a flood has lasted 2.2 s.
A class that has not doubled against its busiest window is compared over whole seconds, which is what spares pulses.

**Detection** is the first proof. It is never earlier than the crossing of the traffic that the rule is for, since host floods may have lifted the subnet before a carpet began.

## Old and new

All of these run in simulated time, with the ignored tests in `crates/shard/alarm/tests/detection`. The seeds of the first three tables were not used in the design, except those of the
second. They were run just before one last change, which keeps a rising class under suspicion for the flood's whole first second.

Mixed floods, sampled at random. Each row at a worth of 20 has 7,000 floods, and each at 100 has 6,000.

| collectors restarted, of 6 | worth | an innocent protocol | first filter too narrow | not stopped in 3 s |
| --- | --- | --- | --- | --- |
| 0 | 20 | 2 → 1 | 202 → 246 | 10 → 4 |
| 0 | 100 | 0 → 0 | 0 → 0 | 0 → 0 |
| 2 | 20 | 0 → 2 | 411 → 346 | 25 → 4 |
| 2 | 100 | 0 → 0 | 4 → 0 | 0 → 0 |
| 4 | 20 | 1 → 6 | 1,055 → 664 | 139 → 15 |
| 4 | 100 | 2 → 0 | 250 → 46 | 0 → 0 |
| 6 | 20 | 14 → 28 | 1,089 → 1,728 | 303 → 146 |
| 6 | 100 | 10 → 7 | 275 → 174 | 11 → 5 |

So the new choice is better in every column from a worth of 100. At 20 it trades a third as many late stops for twice as many innocent protocols after restarts.

A server with TCP at 0.65 and four trickles, 5,000 floods for each cell. The figures are rules that took an innocent class.

| worth | one vector | three |
| --- | --- | --- |
| 20 | 42 → 7 | 42 → 17 |
| 100 | 9 → 1 | 16 → 0 |

Nobody had measured that case, and 0.5.0 was over one in 1,000 there at a worth of 100.

Host floods on a subnet at 0.7 times its limit, 2,000 runs for each cell. The figures are runs that blocked the subnet.

| worth | 1 at twice the limit | 3 | 8 | 50 | 8 at 1.8 times |
| --- | --- | --- | --- | --- | --- |
| 20 | 0 → 0 | 0 → 0 | 1 → 0 | 27 → 27 | 81 → 60 |
| 100 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 | 0 → 0 |

Milliseconds to stop a flood of the carrier's mix, as median and 99th percentile. The carpet has only eight runs.

| | host | host, five vectors | /24 | /24, five vectors | /16 |
| --- | --- | --- | --- | --- | --- |
| old | 497, 596 | 500, 635 | 540, 608 | 541, 616 | 683, 766 |
| new | 497, 596 | 500, 636 | 552, 620 | 548, 623 | 718, 752 |

The 10 ms on subnets were not traced. The likely cause is that a short flow now makes its host unseen for eight times its length.

## What failed

- **One deadline for everything.** At 2.6 s it would put off every carpet beside a slow router by 300 ms. At 2.3 s, unlucky host floods would lose that time. It was not built.
- **Keeping the ranking of classes, and adding a fixed prejudice against unusual ones** (`experiments/ranked-classes.patch`). Four variants were tried. The last stopped floods
  sooner, but took an innocent trickle in 12 of 5,000 floods at a worth of 100, and in 103 at 20. A lucky excess in TCP was being held against whichever class came next.
  Weighing sets credits a class only with the excess that it explains.
- **Log odds of 8, 5.5 and 2.5.** They are about calibrated, and so took an innocent protocol in 57 of 8,400 floods at a worth of 20, against 12 with the present ones.
- **A flood's age from its median arrival.** Behind caches that is half a second short, and 30 of 150 carpets were late. It now goes by the median lag.
- **Judging on what has arrived, as if caches held nothing.** One host flood in 150 got its subnet. A flow now counts as unseen for half a second even then.
- **Trusting a past of a quarter second.** The search for the onset picks the quarter in which TCP was unlucky, and TCP then looks new.
- **Timing the deadline by a running total alone.** A flood that a restart had cut short then counted as lasting, and 16 of 600 new networks got too wide a rule. The total must now keep up from both ends, which leaves 4.

It is not shorter: about 1,080 lines replace about 1,050. The hope had been to save 400.

## On real processes

`floodwall bench --preset carrier --scale 0.5 --seconds 30` on 32 quiet AMD EPYC cores, with b8b039b0 and 4afe9485 in turn. The second has the new choice, intervals and the account, and not
the changes in the next section. Every answer was right in all six runs. The goal was to stay within 20 ms at the median and the 99th percentile, and that is met.

| | b8b039b0 | 4afe9485 |
| --- | --- | --- |
| time to block, median (ms) | 515, 516, 515 | 517, 515, 514 |
| 99th percentile | 663, 707, 622 | 630, 628, 627 |
| /24s, median | 547, 546, 547 | 548, 551, 547 |
| the carpet | 932, 942, 714 | 630, 628, 627 |
| M records a CPU-second | 0.76, 0.79, 0.81 | 0.80, 0.81, 0.80 |
| the cluster's memory (MiB) | 4,695, 4,777, 4,704 | 4,892, 4,972, 4,897 |
| the largest collector (MiB) | 105, 104, 105 | 113, 112, 112 |

A carpet at 2.5 times a /16's limit, with its /24s at 0.8 to 0.98 of theirs, is detected within 500 ms in `width.rs`. Three carpets there once had their bound of one second raised to 1.25 and 2 s.
They are held to one second again, for detection. Their rule still takes the longer times.

## The faults that remained

The properties in `reference.rs` were played on 2,400 seeds each, which found 21 wrong networks of four kinds.

**Host rules put off the subnet's deadline (5).** It ran from the first record of the hosts that were still suspect. Behind staggered flows the last hosts to be proved are also the last to have been heard, so each
proof moved the clock. It now runs from the first record of the hosts that have just been proved too. No seed of the 2,400 is late.

**What a first rule leaves was understated (6).** Three things made 1.07 to 1.2 times the limit look like less than one.

| cause | change | late, of 2,400 |
| --- | --- | --- |
| The span ended with the promptest router's newest record, so a late router's last 400 ms counted as nothing. | Weigh its samples up (`experiments/late-routers-weighed-up.patch`). Dropped: traffic that moves from a late router to a prompt one would count twice, and could have its class taken. | 1 |
| The same. | Judge the part that all have reported too. It guesses nothing. | 3 |
| A class that has not doubled is averaged over whole seconds, which reached back before the onset. Its load ran in a sawtooth from 0.97 to 1.07. | Cut that part to whole seconds from the onset, and call a flood lasting after the two seconds that are owed a block, in place of 2.2. | 1 |
| A rise under twofold counted only by its standard deviations, since usual traffic wanders. | That is no excuse for two seconds over the limit, so a plain rise is then taken. | 0 |

The first try at the last change took a server's own TCP at a worth of 20, in the 14th of 1,000 seeds: the server had started two seconds before the flood, which is a rise too. The class must now also be busier than in any window before.

That count allows 1.05 times the limit through, as the test always has. With no allowance, and before that correction, 8 of 12,000 were late: seven left 1.03 or less, and one 1.08. Some such margin cannot be avoided.
A server at 0.89 times a limit worth 200 samples at 1.02 over two seconds about once in 300 times, and the same samples from a flood would need its protocol taken. One flood in 1,000 may have a wrong protocol.
So the innocent side is taken until the rise beats chance. A test holds the bound: from 1.2 times the limit the class is added by the deadline, and under that within a second of passing the test of chance.

**A cache whose first records were a slice long was taken for no cache (2).** Fifty host floods got their /24 within 200 ms. Any record that spans two slices now shows a cache.

**Host floods that lose half to a restart (8)** cannot be mended. See below.

**With no past, the choice was made too soon.** It came as early as 0.45 s after the restart, on odds of 5, most of which were the prejudice against plain UDP. A choice that is not plain now waits until 2.3 s when breaks have left no past at all.
Waiting whenever *most* of the past was lost was tried too. With four of six collectors restarted at a worth of 20, it put the median stop of most mixes at 2.3 s and raised the late ones from 15 to 20 in 7,000, and spared no protocol.

These are the rows of the first table that all of those changes moved. Its seeds were used to trace the faults.

| collectors restarted, of 6 | worth | an innocent protocol | first filter too narrow | not stopped in 3 s |
| --- | --- | --- | --- | --- |
| 2 | 20 | 2 → 3 | 346 → 346 | 4 → 4 |
| 4 | 20 | 6 → 6 | 664 → 659 | 15 → 15 |
| 6 | 20 | 28 → 25 | 1,728 → 535 | 146 → 155 |
| 6 | 100 | 7 → 2 | 174 → 19 | 5 → 5 |

The price is time. With every collector just restarted, a mix of five protocols now takes 2.3 s to stop at any worth.

## Slack of over a second

Behind real pmacct's sFlow, floods on nine hosts got their /24 blocked in 8 of 13 runs, depending on where they began between its turns. An agent that may have a backlog has 1.3 s of slack or more.
A sample was taken to have lasted for all of its slack, but only a second of that was taken off the time that had been seen. So hosts at 2.2 times their limit soon seemed to be under it.
Slack beyond a second now lengthens nothing. Two captures, each replayed twice, blocked a /24 every time before and never since.

## What cannot be told apart

- **Hosts behind an unknown cache.** 24 hosts each get 0.26 of their limit through a prompt router. That is a carpet at twice the subnet's limit, and it is owed a rule
  with no wait for an exporter that has carried none of the subnet. If such an exporter holds 1.54 more for each host, the records are the same until it exports. The carpet's side is taken.
- **Unlucky host floods.** Four hosts whose samples come at 1.6 times a limit worth 20 cannot be proved in 2.6 s, whatever their rate on the wire. With the subnet's own traffic
  they hold it at twice its limit, which is owed a block. The manual gives the rates.
- **Host floods that lose half to a restart.** Ten hosts get just over their limit, worth 20, through each of two routers, and the second one's collector is away for their first two seconds. No host can be proved in three seconds.
  The records are those of a carpet at twice the subnet's limit whose second router joins later. The first router by itself is owed a block for that, and no wait for a collector may break the deadline. So the subnet is blocked at 2.6 s in both.
  With a shorter loss the hosts' proofs can come just after that time, as in the eight seeds above, where the last came at 2.9 to 3.0 s. Waiting for them would spend the 400 ms that are kept for a failover and the edges, and only move the border.

## What is left

Just after all of its collectors restart, a host has no past in the alarm lane, and its classes are told apart by their loads alone. The replica's windows still hold that past, and the choice does not use them.

That is enough for a flood that is over the limit by itself: on new seeds at a worth of 100, 1 of 5,000 took an innocent protocol. It is not enough for a weaker one. UDP at 0.6 on a server of TCP at 0.75 took the TCP
in 30 of 10,000 new seeds, so the 2 in the table were lucky. With the roles swapped the samples are the same, and the innocent UDP is nearly always taken. Only the windows' past can mend that, which it [now does](sparing-the-usual.md).
