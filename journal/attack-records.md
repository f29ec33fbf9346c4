# A lasting record of each attack

## The problem

A rule kept the one second that proved its flood. Proof comes as soon as the limit is crossed, so a 5 Gbit/s flood over a 2 Gbit/s
limit went into the history as "2.00 Gbps". Its drops were in memory and went with the rule, and its windows went after two minutes.

## Where to keep it

| place | why not, or why |
| --- | --- |
| the Raft log | A thousand rules would add a thousand points a second to the log that blocks go through, and to every snapshot. |
| the aggregators' archive | It agrees on each minute's bytes, but aggregators never hear the edges' drops, and a blocked flood shows only in those. |
| a file on each controller | Every controller already hears every reading and every drop report. This was chosen, and the others were not built. |

The three files need no agreement. Each figure is merged by taking the larger, so one operation saves new seconds, joins the
controllers' answers and refills a lost disk. The only running sum is each edge's total. It is therefore copied from a peer only once
the attack has ended, or the copy and the next report would count the same drops twice.

The controller's part is one call that offers a copy of a message to a bounded queue. The recorder has its own thread. A lost copy makes its
second incomplete and costs nothing else. The pages' present rates now come from the recorder too, which knows who has not reported.

Aggregators send no readings of alerts. Sending them would have put the alerts into the rule set, so the recorder asks each window for
those targets instead.

## Under load and faults

`experiments/attack_records.py` with 200,000 rows and 200 floods of 600,000 packets a second for 40 s, sampled at random. In mid-flood the
leader was killed and wiped, and later another controller was paused for 4 s. It ran once, on a development build and a busy machine.

| | three controllers | the wiped one, alone |
| --- | --- | --- |
| attacks on record, and with one edge's drops exact | 200 and 200 | 200 and 200 |
| seconds unknown | 0 | 0 |
| volume, against the flood's | 0.97 to 1.02 | the same |
| duration | 0.97 to 1.00 | the same |
| peak | 1.06 to 1.17 | the same |
| a search for all 200 | 19 ms | 2,011 ms, waiting for two peers that had just been killed |
| one record | 4.5 ms | 2.8 ms |

The peak is high because it is the busiest of all one-second spans, each of about 600 samples.

## What it costs

With 1,000 rules and 400 edges that each report on all of them, a second's reports took 78 to 118 ms while edges were looked up by name, and
54 to 61 ms by number (optimised, on a machine at a load of 36). What is left is probably a cache miss for each line. Saving all 1,000 with
their edges took 160 to 240 ms and 641 kB. With 20,000 alerts, of which 5,000 are followed, the recorder's thread used 2% of a core.

## Wrong guesses

- I took a reading that names nothing missing for a complete second. With all routers silent, the rules then showed an exact "0 pps": a
  reading names only what could hide that flood, and may be made before a router is missed. A second is now complete only once its window agrees.
- I took readings and drops for aligned seconds. Each is the busiest span that ended in its second, so a 25 s flood was recorded as 26 s.
  A rule's duration and seen volume now leave one second out. A flood that pulses still gains a second of seen volume for each further pulse.

## A rule's curve showed spans, and not seconds

The black-box scenario `attack-records` found complete points of 938,000 and 868,000 packets where the truth was 890,000 and none. A reading gives the busiest one-second
span that ends in its second, which quiet counting needs, and the curve took that for the second. The totals had made up for it by taking one second off.
Readings now also carry the second itself, so rules and alerts are counted alike. Taking rules' curves from the windows was the other way, but at the carrier's load a window knows a host at
twice its limit only to within its subnet's traffic. Seconds from before the detection are no longer marked complete, since the target was not yet watched.
