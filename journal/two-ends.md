# Two ends for every figure, and a look that lets nothing through

## The problem

The account had bounds for every second, but its readers each decided when to show the upper one. A record did so only behind a rate limit, or
after three seconds that looked split. `preview` and `suggest` never did. [A test from outside](account-checked.md) found the results: 230 kpps
for 430, a volume of 10.1 M for 8.25 M, and floods that the preview left out.

Now a record always keeps both ends of its peak, volume and duration, and the most that its rule can have hidden. A screen shows one number if the ends are
within 1%. `preview` says `cannot tell` for any limit between them, and `suggest` leaves out a slice in which a rule hid over a tenth of what the row's busiest host showed.

## When were the posted packets dropped?

A post at 10.3 s covers the time since 9.3 s, so a flood that ended at 10.0 s seemed to fill second 10.

| option | outcome |
| --- | --- |
| Spread each post evenly, like a long flow. | It is an estimate. At ten times the limit, the spread still floods second 10. |
| Give each second its strict bounds. | With one post a second, those are zero and twice the rate, even for a steady flood. |
| Have each counter say how much of its rise came with the second's first reading. | Chosen. The rest is surely in that second. Counters that are read often stay nearly exact, and the others give `10 to 11 s`. |

The curve takes a second to lie between the rates of the two readings around its end. That is false for a pause or a pulse that is shorter than both, as one siege showed, and the manual says so.

The volume now sums only flooded seconds. The drops of the second next to them widen both of its ends, since they are either the flood's tail or a measure of the usual traffic in its last reading.

Strict bounds made the commonest set-up look doubtful. Where routers both export and post, the second in which a filter is installed allows a peak of 1.5 times the truth, and
the lagging counter adds a second. So those seconds are read in hindsight: if two seconds beside them showed drops of that rate in the export, theirs are taken to be in it too.
That assumes that a router does not stop exporting its drops for one second.

## A SYN flood that looks like the usual TCP

Under a filter on TCP, one posted counter is the same for the host's usual TCP and for a SYN flood of that size.

| option | the usual TCP is dropped for | the SYN flood |
| --- | --- | --- |
| Take the drops for the usual traffic. | 1 min | loses its rule |
| Lift the filter to look. | 2 or 30 min | passes for a second or two |
| Hold while the counter is over the limit. | ever | stays blocked |
| **Narrow the filter to the doubted class.** | 1 min, and its SYNs for 2 | stays blocked |

It had been listed as impossible to tell. That was true only for a fixed filter: once it matches nothing but SYNs, its counter says whether they are a flood.
A rule is narrowed only after a whole hold in which every other limit was surely kept, with nothing missing. This replaced the comparison with the host's earlier traffic, and its three constants.
A fingerprint of ACKs has no SYNs to narrow to, which the sieges showed by never narrowing one. It hides no SYN flood either, so it is lifted after two minutes, unless some edge has fallen back on whole protocols.
A blackhole cannot be narrowed, and nor can a filter all of whose classes are in doubt. Those are still lifted after 30 minutes.

## A router that falls silent long after the flood

It counted for nothing from ten minutes after the flood, so that a large network, in which some router is always silent, could end its rules. It now stands for the
largest share that any router had, which a flood over many routers can bear. If no node remembers the shares, it stands for the whole flood. Such a rule needs a minute
with no newly silent router, which may be long in coming on a large network. That was not measured.

## What the sieges found

Sieges now also post once a second, mix exporting and posting edges, and judge a lone host's three figures. Eight of the first 60 failed.

| sieges | what was wrong |
| --- | --- |
| 2 | Hindsight called all drops exported if nine tenths were, and so lost the usual traffic of another edge. It now carries the shortfall along. |
| 1 | An enforcer ignored a post that came just after a filter's removal, if it was that filter's first. |
| 1 | The second in which a filter was removed waited for hindsight that never came. |
| 4 | The check did not know that an edge which only exports makes the export and the counters add up. One of these also had the short pause above, and a record that might have had a flood and gave no duration. |

Four of 150 pulsed sieges then had a volume whose upper end was up to 2% too low. A pulse's first second can be over the limit although its drops are counted only in the next, and what was exported in it had been left out.
Adding the export of the seconds on both sides made exact volumes into ranges, so only the one before is added.

Reading the code showed that a post across a change of hands gave up to a second of the earlier owner's flood to the next. It now counts for neither, and both records are marked.
