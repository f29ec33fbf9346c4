# One account of each attack, and doubt without estimates

A rule's end, its steps, its record and the live load each added traffic up in their own way. Whatever was missing was
estimated from a share that some earlier second had shown. Most wrong ends had one of three causes: two of those sums
disagreed, a share did not hold for the next pulse, or a counter for a whole target was read as one flood's.

Now each controller keeps one account, with bounds for every attack, class and second, and everything else reads it.
[When a rule ends](../docs/rule-ends.md) and [its note on internals](../docs/internals/accounts.md) have the rules.

## The test came first

A *siege* is a simulator seed that knows every packet at every edge. It has nested rules and rows, four kinds of edge, and
up to two faults. It fails a rule that ends within 60 s of true traffic over a limit, or that outlasts 65 s which can be
shown to be quiet.

| first 48 sieges | failed | mean end after the flood, without faults | under faults |
| --- | --- | --- | --- |
| shares | 29 | 72.5 s (61 ends) | 67.3 s (235) |
| the account, first try | 12 | | |
| the account | 0 | 67.6 s (63) | 70.0 s (258) |

So rules last about 3 s longer under faults of 3 to 25 s. The worst case is a lost carrier, which now holds a rule for up
to ten minutes whatever its share. The means leave out rules that were still on at 175 s, and include those held by a
counter that covers too much. Edges that count by cell did not exist for the first row, so the draws differ a little.

The sieges caught seven of the scripts' bugs in the old code. They did not clearly catch a pulse spread over routers, or
inner traffic that restarts a subnet's count, so those two scripts remain.

## What 600 more sieges found

Twenty-one failed, and none by an early end. Fourteen were the check's own faults.

| sieges | what was wrong | remedy |
| --- | --- | --- |
| 3 | A replica that got a subnet's rule before it had proved the flood took the rule for a cover, and gave it the carriers of a host's flood inside. Their faults then held it. | A flood that keeps its own rule passes no carriers on. |
| 3 | An inner row's exported traffic explained the drops of a rule around it only if one shard had both. Otherwise the rule stayed for 30 minutes. | Every shard reports its own rows' traffic inside each wide rule, and the account adds the shards up. |
| 1 | A router whose usual traffic began in the second after a flood became a carrier, since that second had yet to be read. | What is attributed to that second waits for its reading. |
| 12 | The check judged a subnet's rule by the rows from before a reload. | It takes each second's plan. |
| 2 | The check bounded a rate by two whole seconds, and a span across them can hold more. | It measures the spans. |

Reading that code showed two more faults. A rule that became a cover with no change of its classes did not take the carriers of the rules that
it replaced, which could end it early. And a record called a second flooded on a posted counter that held only an inner row's usual traffic.

Half of the sieges now also have a row that changes hands before, during or after its flood. Each owner must have one record, with only its own
seconds and drops. Every record's first and last flooded second must have been over a limit. That found two more. A controller
that had just started placed a counter before it knew the rule, and so took an inner row's drops for a flood. And a record that ended with a
change of hands up to 6 s after its flood was marked as a lower bound, though it had every second.

An ordinary seed, 33020392, held a rule 84 s for a datagram that a flow cache lost 10 s after a flood. That stood for the whole flood, though its
router carried a third. It now stands for the largest share that any router has had.

An earlier soak had once seen a rule end 3 s late. Two rough soaks of 240 s, with 143 floods and 84 faults, did not show that again. The estimate
that was [its likely cause](quiet-counting.md) no longer exists.

## Where the export's figures come from

| option | why not |
| --- | --- |
| exact totals for each ruled cell, in the counting lane | It has no sliding second and no busiest host, nothing for alerts or the seconds before a rule, and needs its own answer to dual export. |
| **the alarms, mended from windows and attributions** | Chosen. It judges the end by the same figures as the start. |

A collector gives each packet to the narrowest rule that matches it. The other way was to subtract inner attacks in the
controller, but the difference of two bounds is as wide as both together. Neither losing option was built.

## Edges

An edge reports each second once, with a running total for each filter. The account takes a second of an edge only once,
asks for those that it lacks, and keeps only their sum over the edges. A property test loses, delays and repeats reports,
and no total changes. Another shows that reports which are summed on the way give the same account, but no relay does that
yet.

## Doubt

Whoever carried a flood stands for all of it while silent. Replicas learn the carriers, as marks of 16 bits, and the
controllers keep them for replicas that restart. Putting them in the log would cost an entry for each new carrier. Two marks
that collide only hold a rule longer.

Three things keep a large network from holding every rule for ever:

- A router that brought no more than 1.25 times its usual traffic is no carrier, if that traffic was under 0.75 of the limit.
- Lost datagrams stand for their part of the peak. This is the one estimate left, since some are lost in every second.
- A missing node counts for ten minutes.

## What cannot be told apart

In each row, the two situations give the same export and the same counters. floodwall takes the second, which is the safe one.

| the edge | the rule should end | the rule must stay | test |
| --- | --- | --- | --- |
| posts one counter for a subnet | The drops are the usual traffic of a server with its own row inside. | That server is idle, and a carpet of the same rate is on. | `an_inner_rows_drops_hold_a_rule_only_if…` |
| posts one counter for a host's TCP | The drops are usual TCP, over the SYN limit in number. | They are SYNs of the same rate and size. | `a_hidden_syn_flood_that_mimics…` |
| posts one counter for a wider rule | Its drops went to the host's neighbours. | They went to the host, and with its own are over its limit. | `a_wider_rules_drops_hold_a_hosts_rule_only_if…` |
| neither exports nor counts its drops | The flood has ended. | It goes on. | `a_lasting_flood_behind_an_edge_that_hides_its_drops…` |

The second row has a price. Taking the drops for the usual traffic ended that rule at 60 s, and let a hidden SYN flood
through. Now the filter is lifted to look after two minutes, and the rule ends after three. At first that held for any drops, which let through floods that were plainly
unlike the usual traffic. Those, and any after a rise of SYNs, hold the filter for 30 minutes. The first row could be avoided
by sparing a customer's own inner rows, but that costs routes, and would let a carpet through to them.

## Cost

`cargo run --release -p floodwall-rules --example rule_costs`, in which every edge drops something for every rule in every
second. The machine was heavily loaded, and each figure is from one run.

| rules | edges | processor time each second | of that, in the decider | memory |
| --- | --- | --- | --- | --- |
| 1,000 | 400 | 90 ms | 0.4 ms | 35 MB |
| 3,000 | 400 | 413 ms | 1.1 ms | 95 MB |
| 3,000 | 2,000 | 2.2 s | 1.1 ms | 328 MB |

Shares took 37 and 188 ms for the first two on a quiet machine, all of it under the lock that a new block needs. The account
has its own task. It cannot keep up with the third row, which needs reports to be summed on the way. It then sheds reports,
and rules are held.

The second row took 2.1 s at first, of which nine tenths were cache misses in a binary search for each edge's total. The
search now starts where evenly spread edges would put it.

## Wrong guesses

- Shedding whole messages under overload cost every rule a second of each minute, so none ended and the overload stayed.
  Readings are now shed by target, always the same ones.
- A filter was lifted to look while its quiet count was running, which restarted the count.
- The last counters of a removed filter were credited to the wider rule.
- An alert lost its carriers when all of a shard's replicas restarted.
- A controller that was cut off vouched that silent edges had never had the filter.
- Seconds whose proof the detector had forgotten were called whole, and were short.
- With a trusted source in the plan, such a second's window gives only an upper bound, so an exact record stayed a lower bound behind a
  slow cache. Replicas now keep what they first read of a flooded second.
