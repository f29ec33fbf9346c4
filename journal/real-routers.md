# Who is sending, and what is never silently low

Version 0.3.0 was replayed with inputs modelled on public bug reports about other collectors. It took a source address
for a router, capped a flow at 120 s, believed any counters, and learned heavy loss as a router's habit. This entry has
the choices made in mending each kind. The figures are from one-collector clusters on loopback.

## Telling routers apart

Behind NAT, a router that sampled 1 in 100 was scaled by its neighbour's 1 in 4,000 and its customer blocked. Two routers
behind one socket looked like one clock that stepped at every datagram, so nothing of theirs was evidence.

| option | why not |
| --- | --- |
| Key everything by port, and share nothing | A router that NAT moves is blind until its next template, which can be 30 minutes. One socket is not helped. |
| Split a stream only once two sequences have alternated for a while | Meanwhile the newcomer is scaled by the other's rate. A second of that is a false block. |
| Split in the decoder | It has no arrival times, and `decode` is run on spliced captures whose numbers jump. |
| **Choose the stream before decoding, by sequence and boot time** | Chosen. A datagram that fits no stream begins one that knows nothing. |

A new stream inherits templates and rates only when the old one has fallen silent, and the new one either carries on its
numbers and clock or is a restart on the same socket. Its data is held until then, so the doubt costs a second or so and no
record. Only the very next number from another port is followed at once, as before. Simulated routers that start
together have the same numbers and uptimes, which is why a stream must have been heard for 2 s before it can be followed.

A wrong guess: two IPFIX sequences 2,000 apart were expected to look broken and be reported. They did not. The lower one
filled the "hole" that the higher had left, and passed for reordering. A datagram sent 2 s after one with a higher number
now begins a stream. That rule at first split a router with random numbers into many, so it applies only to a stream whose
numbers have been coming in turn. Sequences closer than that stay one stream. If they announce different rates by turns, the
lower applies and the router has a fault.

An sFlow agent is named by its own address only if it has settings or shares its source. Naming every agent so would
rename every router of 0.3.0, and merge routers that all give a default address.

## Sequence numbers

0.3.0 gave up on a stream if half its steps left holes, and then called its windows complete. With three datagrams in
five lost from the start, that is what it did. Now seven ways of counting are tried side by side, and one is adopted only
if it predicts every number. Two steps prove most. From counting datagrams to counting records takes eight, of different
sizes, since losing every other datagram of two records each gives the same numbers. Steps of 1 to 3, which old softflowd
sends, cannot be told from loss, so they are loss until the operator sets `no_sequence`.

## The sFlow pool

Each sample should add one sampling rate's worth of packets to the pool, on average. The test is a CUSUM of the likelihood
ratio for 1.5 times that, with a threshold of 25. By calculation it sees half the samples lost after about 100 samples, nine
tenths after 9, and less than 19% never. Testing for 1.25 would see 10%, but takes three times as long to clear. A sum for
each sample would raise false alarms on agents that update the pool once a second, so samples are gathered until it moves.
The lost samples are not made up from the pool: a wrong pool would then be a false block.

## Impossible records

Counters that no packets can have are left out, because after a lost template they are garbage, and so is the address. A flow
that ends before it starts is counted but is no evidence, because a step back of the clock makes such records of real
traffic, which should still hold a rule. A frame shorter than its packet is corrected only where a third length agrees.
Otherwise a sender could forge a large IP length in small frames and have its victim blocked on bits.

A v5 rate of 20,000 is also mode 1 and 1 in 3,616. The higher reading is probably right, as operators choose round numbers, but
would be a false block if it were not. So the lower applies, windows are partial, and the fault gives both.

## Long flows

The last ends of long flows are in a table of 2 MiB, four to a cache line, where the lightest and oldest makes room. A
map of all of them would hold 2.4 million entries at a collector's share of the flow-cache load. A forgotten flow is
spread too thinly, which is the safe side.

Two requirements pull against each other: a record later than ever before must make its exporter's wait grow, and one odd
record must not make every window wait. A lag up to 10 s over the longest is taken at once. A longer one adds a second,
and is taken whole when a second datagram shows it.

## Silent exporters

Every 200 ms, each of 180 closed windows asked each silent exporter again what it lacked, and each window kept its own copy
of the answer. Now an exporter's windows with the same lack are one run, and only a run's two ends are asked. The list of
exporters to save was also made from their whole health reports, four times a second.

| 4,000 silent routers with two domains each | collector's cores | slowest of six blocks |
| --- | --- | --- |
| 0.3.0 | 1.00 | never |
| runs, and a cheaper list (unoptimised build) | 0.33, 0.39 | 0.39 s |
| exporters quiet for 15 s are skipped at ticks, and reviewed in turns | 0.14 | 0.39 s |
