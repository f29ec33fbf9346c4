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

`cargo run --release -p floodwall-rules --example rule_costs`, with 400 edges that all report every rule. Decoding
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

## Slow edges

A silent edge's share counted as known if it had reported 2 s into the *rule's* life. An edge that took 5 s to
install had by then truthfully reported no drops, and when it went unheard its flood looked quiet: tests lost up to
30 s of the hold. The share is now known only from a report 2 s after *that edge* installed. The exemption for an
edge that was gone before the rule began needed two more conditions: the controller learned of the rule promptly, and
nothing shows that the edge had the filter during the silence. A returning edge repeats its last 64 installation
times so that this can be told. Doubting every returning edge would be simpler, but each restart of an enforcer
would then restart every count.

## Edges that cannot count

A BGP edge reported "nothing dropped" each second. Behind routers that do not export what they discard, its rules
went after a minute, mid-flood. Only traffic that is let through can say whether such a flood is over. The figures
here are worked out, not measured.

| option | a flood of 24 hours gets through | why, or why not |
| --- | --- | --- |
| silence is quiet (before) | about 180 times | Wrong by default. |
| hold for ever | never | Every flood needs a person. |
| lift the filter at one edge | in part, at each probe | One BGP edge usually feeds all routers, and the flood may not enter at the one chosen. |
| probe with a rate limit | for 3 s at each probe | The limit is for each router and in bytes. To show "under the limit" it must pass that much at each, so a flood spread over many routers passes whole, and for longer than a fresh detection takes. Blackholes have no rate. |
| infer that discards are exported, from a flood that stays visible | whenever the guess is wrong | A router whose BGP session is down looks the same, and hides the flood when it returns. |
| **a hold 30 times as long, unless counters are posted or the operator declares the export** | 8 times | Chosen. |

The price is that a ten-second flood keeps its filter for half an hour on an edge that is set up neither way. The
rule says so, with the time left. A script that posts counters and dies falls back to the long hold.

### Looking, in place of ending

The long hold still *ended* the rule, mid-flood and with no quiet second: an end and a start for every hook, a new id,
and a history that said the flood was over. Now only the filter goes. Three ways to lift it were weighed:

| lift it | against |
| --- | --- |
| at the enforcer, on its own timer | Edges look at different moments, so no second shows the whole flood. Aggregators take the traffic for matched, and prove nothing. |
| by taking it out of the rule set | Aggregators read only ruled targets, so the quiet seconds could not be counted. |
| **by having it match nothing** | Chosen. The flood is then one that gets past its rule, and comes back by the path of any widening, ahead of the commit. |

"Lifted" is the last step of the rule's timeline and not a new field, so snapshots keep their format, and any later
change puts the filter back without a word about it. The same look replaced the end of a cover that innocent traffic
holds. Three things came up while writing it:

- A pause refuses widenings, so nothing may be lifted during one.
- A look can be blind. Giving up at the first second that is not quiet would never end a rule behind routers that
  export once a minute, so it gives up when no replica reports, or when late records can no longer explain the wait.
- A wider target leaves out the traffic of ruled ones inside it, and would have missed a carpet under a lifted cover.

A fourth came later, from a test that a flood is proved alike under a lifted rule and under none. A subnet stops waiting for
hosts that are near their limits after 1.6 s, but that timer ran only for targets without a rule.

It was run in real time with GoBGP and BIRD, and a router that stopped exporting whatever BIRD had a route for. Two floods began at
three times the limit, and one ended after ten seconds. Both routes were withdrawn after 1,804 s. That of the flood which went on was
back 0.35 s later, under the same rule; the other rule stayed listed for 63 s more.

## The time of the acknowledgement

`acknowledged_at` was the leader's stamp on the proposal: with disks that take 1 s, 1,001 ms before the commit. The
time of a commit cannot be in its own entry, and a second entry for every rule would change the value under a client
that had already read it. So the stamp stands if the commit follows within 100 ms, and otherwise the leader commits a
correction. The first version let a controller that caught up after a cut date the rule from its own return, which a
test of silent edges caught. It now needs to have heard an edge throughout, and takes the earliest edge's word.

## A block so quick that it hid the flood's size

Simulator seed 200193: a flood at six times the limit was blocked after 200 ms, by edges that do not export what they
drop. The replicas' peak for it was therefore under the limit. Then the only collector died and the flood switched
to a protocol that the rule did not match. No drops, no records and too small an allowance ended the rule 57 s after
the flood. Replicas now also say which *part* of the flood came through the missing collectors, and the controller
applies that to the most that the edges have dropped. The part is taken net of each collector's traffic from before
the flood, or one that carried only the victim's ordinary traffic would hold a large flood's rule. Lost datagrams are
not scaled this way: steady loss must not keep a rule.

## Any collector's death restarted every count

At the carrier's load on separate machines, 500 to 800 rules went together a minute after each death of a collector
that carried a sixtieth of their floods. The first guess, deltas that reached only some replicas, did not reproduce it
in 30 variations. Printing each reading did. A replica trusts a collector's silence only when its siblings confirm it,
and that takes a beat. The last second that the collector had not closed was read in that gap, as "cannot tell", by all
three, and never again. It is now read again once the silence is confirmed.

## Shares from the proof, and the peak in the ledger

Seed 2009865 lost a rule 57 s after its flood. A collector delivered two seconds of a backlog and died, and those lay
five and six seconds before the rule's first reading, where replicas looked back four. A longer look would have passed the seed,
but a compacted window has no collectors in it, and at the carrier load that is any window over about three seconds old. So
shares are now noted at the proof, whether or not a rule follows. Covers had the same hole, found by reading: their floods
may have been hidden for an hour when they are first read.

A restarted controller knew a flood only by its proof, which is little over the limit:

| who remembers the peak | against |
| --- | --- |
| the enforcers | Quiet rules would fill every report, and a restart of both sides forgets it. |
| nobody: any missing share holds an inherited rule | One dead collector of sixty would hold every rule after a restart. |
| **the ledger** | Chosen. One entry for all rules whose drops have set a record, and a step in the timeline, so snapshots keep their format. |

A peak that no leader heard, because there was none, is known only to the controllers that were running.

## Counts that fell back at the carrier load

Polling every rule's count during two soaks showed these causes of late endings.

| seen | cause | now |
| --- | --- | --- |
| 640 counts restarted as a cut between sites healed, and 482 rules went 45 s late. | Seconds that were quiet, with the cut-off collectors at their peaks, were read again once those were back without some deltas. Lost deltas meant "cannot tell". | A second that has had a bound keeps one. |
| With that fixed, counts still read zero for 6 s after the cut healed, and 12 rules went up to 7 s late. | The seconds of the healing lack deltas from their first reading on, until the resends come. | Lost deltas are worth their collector's peak. They stay unknown if the replica lacked deltas as the flood began, since it may then have seen too low a peak. |
| A rule went 104 s after its flood, a minute after a host was replaced. | Its collectors had died before they named their routers' shares, so each router that warmed up was worth its whole collector. | A collector's gaps together are worth no more than the collector. |
| Hundreds of counts read zero for a moment after a collector's death. | The second that awaited the siblings' word was read again only when it had settled, and a second after its first reading. | It is read at once. In the test it is blind for 0.4 s at most, and was for 1.1 s. |
| The same when dead enforcers came back. | An edge reports its installation before its first drops, and was taken to have had the filter all along. | Only if it then stays silent. |

### An edge that dies as a rule begins

Five floods that began within 3.4 s of a host's loss kept their rules until a minute after it was replaced. Its 45 edges had not
shown their shares.

| option | against |
| --- | --- |
| Take an unknown share for nothing | It ends the rule of a flood that the dead edge drops whole. |
| Take it for the largest that another edge has shown | The same. |
| Take it for nothing while what is in sight is over the limit | A flood at twenty times, with nine tenths hidden, passes that. |
| **Bound it by how much the flood fell when the filter came** | Chosen. The bound is at the top of `exposure.rs`. |

The bound takes the flood to be steady as it begins. If it is not, a rule still ends early only if the part in sight, itself
over the limit, stops while the hidden part goes on. A flood that stops before the edge surely had the filter is still held: it
looks exactly like one that the filter has just hidden.

The first version forgot what had stayed in sight whenever the flood's first second was mended. In the next soak one rule of 8,006 went
3 s late, counted from the moment that a dead host was back to resend that second. That is the likely cause, and the seconds are now kept.

### A count that kept a controller behind

Counting cost rules times seconds times silent edges, and to a controller that is behind with the reports every edge is silent.
It now values each silence once. The example `costs`, with 1,000 quiet rules and 400 edges, one run each on a busy machine:

| reports late by up to | before | now |
| --- | --- | --- |
| 10 s | 81 ms a second, longest call 198 ms | 30 ms, 17 ms |
| 40 s | 310 ms, 435 ms | 26 ms, 19 ms |

A count is due every 400 ms and goes before all input, so one of 435 ms leaves no time to catch up.

## Rules that ended late in the half-hour soak

In that run 334 of 17,212 rules went late with no fault of a controller to excuse it. The observer's record has each rule's end, and the three
controllers' reasons for holding had been polled. The late ends came in bursts of 56 to 96, each 63 s after one collector was cut off or one machine lost power.
Just then about a seventh of the quiet rules were held because "deltas are missing", from a collector that carried a sixtieth of their floods.

| kind | cause | now |
| --- | --- | --- |
| A seventh of all counts restart at a collector's fault | A replica that lacked *any* collector's deltas within four seconds of a flood's start could bound *no* later loss, for the rule's life. With a collector's fault every 40 s, that was every seventh rule, at all three replicas. | The doubt is about that collector alone. It ends when that loss has ended and the siblings have sent their shares, since nobody can then know more. |
| One lost datagram holds a rule (seed 5003899) | A stalled edge reported four seconds' drops at once. That became the flood's peak, and so the allowance was four times too large. | The enforcer marks what its earlier pace explains of a report after a silence. The report is as loud as before, and only the peak leaves that part out. |
| One shard's rules are held for 10 to 15 s | All three replicas were behind, so their windows lacked every collector. | Unchanged. Those seconds turn quiet once they are read again, so only the rules that are due meanwhile go late. |

The first fix for the stall was in the controller, from the gap between an edge's seconds with drops. Its test passed and the seed still failed, because
all controllers had restarted during that stall. Only the enforcer has the whole history. Taking the backlog off the rate itself would have needed no new field,
but a pulse over the limit after a minute of silence could then pass for a quiet second.

A cut site still holds about half of the rules. A third of the collectors is then missing, and the sum of their peaks is over the limit of a flood at twice the limit. The contract asks for that allowance.

## Two silences that were valued too low

A run of 10,000 new seeds ended two acknowledged rules early. Both seeds pass with these changes, as do seeds 0 to 199 and 12003400 to 12003799.

| seed | cause | now |
| --- | --- | --- |
| 12003553, 47 s after its flood | A partition had kept an edge's reports from the leader for three seconds. As it healed, the edge got the filter from another controller and died before the leader heard it. The leader took it to have been down before the flood. | A controller that regained touch with another from two seconds before the detection on does not vouch for any edge's silence under that rule. |
| 12002457, 1.5 s early | One edge had been down all along and let 0.4 times the limit through. The other died while dropping 0.8 times. Each part was tested against the limit by itself. | The silent edges' peaks and the matched traffic in sight are added. |

The first change has a price: a rule that begins just as a controller returns is held by an edge that really is down, for up to ten minutes.
It also leaves a gap, found by reading. An edge that returns later in a rule's life, installs the filter and dies before any report is still taken to lack it.

Seed 12000822 still fails, and is the same case as R7001379 in [decisions.md](decisions.md). An uncommitted filter had dropped nothing at an edge that its flood
did not cross, and the edge with the drops was cut off from the new leader, which therefore dismissed the filter. The edge that carried the flood kept its own, so nothing got in,
and the other had the filter back 10 s later, once the cut had healed. Waiting for every edge's word would let one dead edge keep orphans past their 10 s.
