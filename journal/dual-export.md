# Counting a router once when it exports to two collectors

## The problem

Carriers send each router's export to two collectors. Sketches add up, so the router would count twice, and
traffic at half a limit would be blocked. After merging, nothing can take a copy out again.

## Options

| option | for | against |
| --- | --- | --- |
| Name a primary for each router | simple | The default would be wrong. Not built. |
| A lease from the controllers | one copy on the wire | A cut-off collector must stop counting, so a router with one destination loses its backlog. Failover waits for a leader. Not built. |
| Always sketch each router apart | no states | 4.5 bytes a record for each copy (8.9 for two), against 2.5 folded |
| Apart while new or shared, else folded (kept) | costs a router with one destination only its name in each delta | needs a rule for a folded backlog |

The bytes are from `floodwall bench` at 400,000 records a second over 14 routers, with and without
`dual_export`. A shared router is always apart, so that run also prices the third option.

Each replica decides alone, by one rule: two collectors' copies never count for sending times within 200 ms of
each other. It needs no timing to be safe. If a folded backlog breaks it, the sums are refused whole and their
windows stay partial.

The first idea was that a replica should keep whichever copy it heard first. But two collectors place a record
near a boundary in different seconds, so replicas would disagree about totals and revise each other's complete
windows. They now all prefer the collector that has had the router longest.

With 8 routers and 50 floods, killing the preferred collector gave a time to block of 1,015 ms at the median
and 1,238 ms at worst. Killing the other gave 513 and 522 ms. None of 53,000 counts was out of bound in either.

## Telling copies from different records

One address can send different records to two collectors, and then both must count. Hashes of datagrams would
miss a router that packs and numbers each destination by itself, so records are hashed, and each tick carries
its 32 least hashes.

The first version called two streams different once a few ticks of each were missing from the other. All eight
scripted tests passed. A property test over start and end times, clock errors, cuts and folding then found six
ways to count a record twice, the first within 14 cases:

1. Where one collector's share ends and the other's begins, copies are missing on both sides too.
2. Fingerprints that had been forgotten looked like records never seen.
3. Misses in one direction only show that one stream is a part of the other.
4. Two short, partly overlapping runs had more misses than matches.
5. Misses at the start of a run reached the threshold before the one match was tried.
6. A collector that was merely cut off looked as if it lacked the records.

All are the same mistake: taking absence for evidence without showing that the other side would have had the
record. A miss now counts only where the other's fingerprints surround it, or both began together and the
other is known to have read past it. 40,000 cases pass. The price is that two different streams wait up to
350 ms when they first meet, or up to a second if one is a hundred times the other.

## What remains

This is sampling. A copy that has lost nearly everything can pass for a different stream, and its few records
then count twice. A lone datagram beside a very busy stream cannot be judged, and is left out of a partial
window.

Later work on other kinds of copy is in [own numbers](bugs/copies-with-their-own-numbers.md), [one collector](bugs/two-copies-at-one-collector.md),
[a slow path](bugs/delayed-copy.md) and [another address](bugs/copies-from-another-address.md).

## A copy that has lost most of its records

The double count above came from one rule: sixteen misses in one direction meant different streams. But a
copy that has lost nearly everything misses just so. The rule is gone, and such a pair stays in doubt, so only
one of the two counts. That exposed a worse fault: the preferred copy was counted however much it had lost.
Now the fuller copy is preferred. In the scripted test it takes over within 1.2 s at 99% loss, and 6.4 s at 90%.

## A gap in the copy that is left out

At first it made the window partial, so a second destination doubled the loss that operators saw. The difficulty is
that gaps are reported by exporter and copies are matched by stream. An excuse could hide loss in a stream that only
that collector receives, and such a stream was folded, so the replica did not know whose it was.

Naming the stream in each gap is exact, but changes what spools hold. Instead a collector now folds an exporter's streams
together or not at all. A replica excuses a sequence gap if every stream of that exporter is a proven copy, none has been
counted from that collector since the window began, and the other's was counted on both sides of it. Other reasons are
never excused: a stream with an unknown template has shown no record, so no replica knows of it. The one case left
is a stream that goes to that collector alone, has had no record for six minutes, and then loses all that it has.

## Rows that move while a node is cut off

Each shard chooses between copies by itself. That is sound only while both collectors divide the addresses alike.
Seed 100117 cut one off while a shard was added, and an open window held 1,436 records of at most 960.

The first fix left out parcels made under another number of shards, and emptied windows if the replica knew of a
shared source. Each condition was a hole. Prefixes move rows too. A source is forgotten as shared after six
minutes. And a replica that is cut off with the collector knows nothing at all. It also hid that collector's parcels
from detection, though detection never adds shards up and cannot double this way.

| option | why not |
| --- | --- |
| Keep only the entries that the shard owns now | Light hosts are folded into their subnets, which a new row can split. Not built. |
| Answer nothing without a recent word from the controllers | Minutes must be saved with every controller down. Not built. |
| Leave out everything counted under any other plan | A changed limit would cost a cut-off collector's whole share. Not built. |
| Never add up counts from both sides of a move (kept) | It also leaves out routers with one destination, in those partial windows. |

The rule does not ask whether anything is shared, so it has no case to forget. A replica applies it to blocks, and
keeps the strays for detection only. Every answer and saved minute says which plans its counts suit, second by second,
and the controller applies the same rule to shards. That covers the replica that cannot know. One trap: such a replica
has *more* packets than its siblings, so its version of a minute would have won the vote. Routing now comes first.

## Held traffic slipped past a refusal

Seed 1000002100 had a partial window with 559 records of at most 538, just after all three replicas restarted. A trace of
every ruling showed no two copies counted for the same time. But it showed both collectors folding shared routers, and one's
deltas being refused. Those deltas were not all of that traffic: the common sketch holds light hosts back until their
window ends, and the delta that released them named only what its own tick had folded. Each delta now names everything
folded in the windows that are still held.

They should not have folded at all. The 1.5 s without a claim had been measured across the outage, so the first
acknowledgement, from a replica that had yet to hear the other collector, was enough. Silence no longer counts.

## A copied window took the other copy

Seed 1000003339 had a *complete* window with exactly twice its records. Every ruling was right. A partition had left one
replica counting one collector's folded deltas, and the other two the other's parcels. The first then copied their window
and added its own deltas to it, since the copy did not list them. Parcels were already kept out of copied windows for this
reason. Folded deltas had been thought safe, as if a folded source could have no second copy.

Keeping those out too would leave every restart with short windows. So a copy now says whose copy of each source may be in
it, and takes a folded delta only if none of its sources came from another collector. The same seed also had the fault of
held traffic above, and passes on its own commit with the two fixes.

## A long record inside the guard

Seed 703317 had a block come a whole active timeout late. The counted collector lost power 170 ms before a flood's first
record, so the guard left that record out. The black-box checker then showed it from outside: of 20 floods that were one
10 s record each, sent around a collector's death, 12 were never blocked.

| option | why not |
| --- | --- |
| Hand over by sequence number or fingerprint | A parcel is a sum, and one always straddles the cut. That shrinks the hole to a tick and does not close it. Not built. |
| Judge the left-out parcels by themselves | It misses a flood that needs other routers' records to cross. Not built. |
| The greater copy, slice by slice | Collectors place a short record in different slices, and it is then seen twice. Letting short records take part blocked 0.9 times the limit in a test. |
| Count the difference too | At a flow's first and last second the copies differ by their clocks, so a count could pass the truth. Not built. |
| The greater copy, for flows that last a whole second, and for detection only (kept) | A flow of under 2 s may cover no whole second. Its next record is then at most 2 s away. |

A replica keeps the last 2 s of a shared source's parcels. After a handover it takes the counted ones from the left-out
ones, host by host and second by second, and detection gets what is over. Windows already had a way to hold less than detection
sees, but it copies the window, and one long record would have copied sixty while a collector was failing. So
such entries are marked by a bit, and no summary takes them. They go when the window is compacted.

The first collector may only have been cut off. If it then sends the same record, that is left out, and its windows stay partial.
The property test now makes every tenth record a long flow, and fails if detection sees one twice. It does so without this rule,
without the subtraction, and if salvage goes ahead where the counted parcels are no longer kept.
