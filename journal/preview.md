# A preview and a suggestion that say only what is known

## The problem

`preview` tried proposed limits on each row's saved peaks. Those are not what detection judges. They hold trusted sources and
never-block addresses, lack what the edges dropped unexported, and add all protocols together. A blocked flood of 200 kpps
previewed as "at most 70 kpps" and no block, while a trusted backup previewed as a block. 0.5.0 answered with warnings.
`suggest` likewise learned any long alert that came on three days, and on a cluster two minutes old it learned a flood of 30 s,
which touched "most slices".

## The options

| option | outcome |
| --- | --- |
| Count trusted traffic in a second sketch, through deltas, windows and minutes. | It is the only exact answer for a limit below the one in force. It was not built, since it changes the counting lane and three stored formats for an occasional question. |
| Read whole minutes for their classes. | A minute has sums and no peaks, and a week is 10,080 of them for each shard. |
| Take floods from their records, and treat detection's silence as evidence. | Chosen. A record is what detection judged, with the drops. If a row's proposed limits are no stricter than those in force, anything over them would have a record. |
| Save each row's busiest host for each protocol and for SYNs. | Chosen, since trying a new `syn_pps` is the usual question. By the encoding it adds about 25 bytes to a row's minute. |

What neither source settles is listed as `cannot tell`, with its reason, and is counted as no block. That is left only for a
stricter limit, or for the time before the plan in force.

On a large network, a subnet's light hosts share one counter, and its sum was tried as one host's peak. So 256 hosts of 2 kpps could preview
as a block at 200 kpps. That doubt is at most a thousandth of all traffic, and a host that is over its limit by less is now `cannot tell` too.

## An attack that recurs, and an evening peak

These two cannot be told apart. In one, a host gets 1 Mpps of plain UDP from a booter for ten minutes on three evenings. In the other, it
gets the same packets from its game's players. The peaks, the alerts and the records are the same. The first must keep its limit and
the second needs three times the peak. Learning lets the flood through, and writing out a lower limit blocks the players.

So neither is done. The row keeps its limits, a built-in one still only alerts, and the operator answers with `--own`. One case is
still learned unasked: a row that has been over its limit in every slice, and still is. Idle slices did not count at first, so a long
flood on an idle row was learned. It has no other
traffic to learn from, and a busy cache looks like that in every first week. An attack that began before the cluster did, and
outlasts the whole period, would be learned too, so those rows are named.
