# Taking the leader out of the time to block

## The problem

A flood at twice the limit proves itself after 500 ms, and the goal is a block within 1,000 ms even if a node
has just died. An openraft follower campaigns after the lease (`election_timeout_max`) plus a random timeout.
Timeouts that survive a busy machine and 80 ms between sites (500 to 700 ms) therefore make a failover take
1.3 s. Fitting one into the spare 400 ms would need timeouts under 200 ms. An election between sites takes
longer than that by itself, about 700 ms here, so that was not tried.

## The two designs

- **Leader only.** The leader commits a rule, and every controller then hands it out. Followers keep the
  evidence, so a new leader proposes at once. This is commit `289f5af`; `experiments/leader-only.patch` turns
  the present code back into it.
- **Provisional filters** (`3d8026a`). Besides that, every controller that has lately had a leader sends the
  filter to the enforcers the moment that it has the proof. The id is a function of the replicated state, so it
  is final. An enforcer drops the filter unless it is committed within 10 s.

## Measured

Real processes on loopback, both built from `4ccbc3f`: `floodwall bench --formats ipfix --seed N`, with
`--kill leader` or `--pause leader`. 100,000 records a second, seeds 1 and 2. Six clusters ran at once on a
shared 32-core machine with a load average of 55 to 110. All twelve runs had no wrong answer. Times are from
onset, in ms; with a fault they are those of the 43 floods that began within a second of it.

| | leader only, p50 | max | provisional, p50 | max |
| --- | --- | --- | --- | --- |
| healthy (20 floods) | 540, 536 | 564, 575 | 537, 536 | 560, 561 |
| leader killed | 711, 1,057 | 1,806, 1,905 | 546, 537 | 577, 568 |
| leader paused | 629, 1,018 | 1,721, 1,834 | 542, 535 | 570, 569 |

Simulated, from the proof leaving the replicas until the edge has the filter, in ms. Median and worst of 11
seeds, from `cargo test -p floodwall-controller proof_ -- --nocapture`. Disks take no time.

| | leader only | provisional |
| --- | --- | --- |
| one site | 1, 1 | 1, 1 |
| one site, leader killed | 1,273, 1,351 | 1, 1 |
| 80 ms between all nodes | 376, 423 | 84, 87 |
| 80 ms between all nodes, leader killed | 2,392, 2,553 | 85, 88 |

Provisional filters won. In one healthy site they gain only a few milliseconds. Between sites they save 290 ms
on every block, and leader-only would use up the whole 3 s when a leader dies. They also free the commit to be
slow and careful: it can afford the witnesses' round trip and the one below.

The cost is three sends to each enforcer for a new rule, and a filter that may stand for up to 10 s with no
rule behind it when the controllers have just lost their majority.

One run tried that cost, also at `4ccbc3f`: 1,000 floods in one second and 200 more around a killed leader, with
400 enforcer processes, 50 dashboards and 300,000 records a second, at a load average near 35. All were blocked
rightly: p50 609 ms, p99 774 ms, worst 791 ms. The three controllers used 0.75 cores. The generator was up to
121 ms late, so the tail is rough. 300 dashboard requests failed and 1,800 were timed; that fits the dead
controller's share, but was not traced.

## A commit long after its proposal

A leader that has lost its followers still appends. When they return, minutes later, the entry commits: a block
for a flood that is long over, or an operator's change that was answered with 503. Checking for a recent
heartbeat leaves a window of a second. The leader now confirms its majority before each proposal, which leaves
one round trip. `flood_that_ended_while_there_was_no_majority_leaves_no_rule` covers it. A leader that loses its
majority inside that round trip can still commit late, and the rule then ends after its quiet minute.

## The edge that heard the last commit

In a soak the leader lost power just after it committed four withdrawals, which reached one edge and no other controller. That edge
refused the others' provisional filters as out of date until the election, and 15 floods took up to 2.3 s. Versions count a rule's end
like a pause, and with ten ends a second that is the usual last commit.

Counting ends apart in the version would change the versions, and so the ids, that old log entries give. Telling edges of pauses and
suppressions would add to every message and saved set. But an edge sees which rules went. If the count rose by just that many, only
their targets are refused.
