# Black-box checks

[`checker/`](../checker/README.md) was written from the promises and the user docs, without reading floodwall's
code. Runs on separate machines say so. All others were on one 32-vCPU virtual machine that other work kept busy,
at a load average of 30 to 220. The newest runs come first.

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
| 3, the final one | 15e1536, 8301 | 1,895 | 2 from outside, 272 seeded | **Failed**: Q, and as `Late` N, R and S. No flood was missed or late, no block was false, no rule was lost or late to go, and no complete or saved count was wrong. |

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
| 4fa174b, 8501, the final one | quiet | 59 of 60 | O |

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
| The tests of clock steps allow 1.25 times for bursts and for whole-second flow times. | Looser than the promise, which needs 1.11. The second is back at that. The first is listed under [known gaps](../docs/guarantees.md#known-gaps). |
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
