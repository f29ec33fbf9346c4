# Counting quiet seconds

A rule may go only after 60 quiet seconds, and must go by 65. A block hides its own flood, because many edges
do not export what they drop, and so does every failure between the edge and the controller. Taking silence
for quiet drops blocks mid-attack. Taking it for a flood never withdraws anything.

## Where the count lives

Putting each second in the log would make a failover exact, at one entry a second for ever. Instead every
controller hears every reading and every edge, and counts for itself; the log holds only the ending. With the
leader killed 30 s into the quiet, rules went 62.4 to 63.3 s after their floods, against 62.2 to 63.4 s with no
fault. A controller that restarts counts from zero, which is the safe direction.

## Three replicas that disagree

| option | why not |
| --- | --- |
| all three must call the second quiet | One dead replica holds every rule of its shard. |
| a majority must | A replica that is merely ignorant outvotes the one that knows. |
| **any one may, and any one may call it loud** | Chosen. |

Each reading is an upper bound that allows for what that replica lacks, so the least is still a bound. Traffic
that was really seen is a fact, whoever saw it. A reading is reduced to the room that it leaves for drops, so
readings and edge reports can come in any order, and a blind second turns quiet if its records arrive.

## Silent edges

A silent edge is taken at its peak drops for that rule. Three cases needed more:

- An edge that was silent before the rule began never got the filter, so its traffic is exported. It counts
  for nothing.
- An edge that went silent as the rule began, or that a restarted controller has never heard, has no known
  share. It counts as the whole flood for ten minutes. Replicating shares would be exact, at up to 400 entries
  for each rule; but an enforcer that is down keeps its filter anyway, so little is at stake.
- The first case is false for an edge that is cut off from the leader alone. The followers give it the filter,
  and the leader sees the flood vanish with no drops. Enforcers now name the controllers that they cannot
  reach, and the others pass their reports on. With that taken out, the test of this case loses its rule within
  100 s of a running flood.

## From drop reports to a rate

Summing reports by the second in which they arrive is wrong both ways. Against a limit of 1,000:

| reports | summed by second | spread, over a sliding second |
| --- | --- | --- |
| 600 a second, two landing in one second | 1,200: holds the rule | 612 |
| a burst of 1,500 across a boundary | 750: looks quiet | 1,500 |

The first version spread a report that broke a silence over a whole second, and a test showed it losing part
of such a burst. Its span is now taken from the gap to the next report. A plain sliding sum also makes the
second after a flood loud, which would use one of the two seconds of slack, so a span counts for no more than
its last report's own pace.

Reports rarer than one a second are ambiguous: 1,200 after two silent seconds is a pulse over the limit, or a
steady 600. They are read as the pulse.

## Steps in time

Readings are named by true time, so a step forward could bring a minute of empty seconds at once. The decider
compares true time with its monotonic clock, and starts every count again after a step of half a second. A
step back had a trap of its own: "evidence from before the withdrawal" would have refused every flood on that
target until time caught up. That check now lapses when the withdrawal lies in the future.

## Measured

`experiments/rule_lifetimes.py`: real processes, 16 routers, 20,000 records a second, 20 floods of 70 s at twice
the limit, on a shared 32-core AMD EPYC. A flood's end is worked out from its detection.

| case | withdrawn, seconds after the flood |
| --- | --- |
| drops not exported | 62.2 to 63.4 |
| drops exported | 62.7 to 63.4 |
| 0.1% of datagrams lost, not exported / exported | 62.2 to 63.1 / 62.9 to 63.6 |
| an enforcer that dropped nothing is dead | 62.2 to 63.2 |
| a collector that carried none of the flood is dead | 63.1 to 63.9 |
| the collector that carried it is dead | all 20 still held 160 s later, naming it |
| flow records of 35 s | 70.7 to 71.7 |
| a Linux router with nftables and pmacct (its own test) | 63.2 |

The slow exporter misses the 65 s: a second cannot be called quiet while a record of the flood may still come
for it. The first run of that case, with 30 s records, read 24 s. That was the script's error: it dated the flood
from a detection that had waited for the first record, and the routers export only whole flows.

## Cost

`cargo run --release -p floodwall-rules --example costs`, with 400 edges that all report every rule. Decoding
is not included. The first version is commit 25cd43b.

| rules | first version | now |
| --- | --- | --- |
| 1,000 under attack | 118 ms a second, longest call 17 ms | 37 ms, 5.7 ms |
| 1,000 quiet | 53 ms, 22 ms | 9 ms, 2.6 ms |
| 3,000 under attack | 692 ms, 63 ms | 188 ms, 12 ms |

The longest call delays evidence, so it goes straight into the time to block. The first version kept shares in
maps by name and copied them on each recount; they are now arrays, and seconds are a ring.

## Long flow records held a rule past 65 s

With 35 s records a rule went about 71 s after its flood. An open second is allowed the most that came late in the
last five settled seconds, so seconds read up to about 41 s after the flood carried the whole flood as allowance.
They were read again only as they settled, 36 s later. Now they are read again when that estimate halves. This
assumes nothing new: every second read after that moment already got the lower estimate.

`acknowledged_at` stays the leader's stamp on the proposal. The time of the commit differs on each controller and
is not in the log, so showing one agreed value would take a second log entry for every rule.
