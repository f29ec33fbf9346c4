# Stopping what a flow record hides

## The problem

In four cases a flood passed an installed rule, because its records equal those of a flood that the rule stops. Nothing in the export can part such a pair, so the only choice is which side to take. Each now takes the side that stops both.

| the record | what it may hide | what a rule now does | cost |
| --- | --- | --- | --- |
| Several sampled packets whose only flag is SYN | packets with no flag | The signature `syn` is `tcp flags !ack`, and no flag of a union is believed. | A rule for the whole signature drops bare resets. |
| IPv6 from pmacct's `nfprobe` | an authentication header, which an edge takes for the protocol | It takes `other` too. | One more route. |
| NetFlow v5 with no interface and no next hop, as pmacct's is | later fragments under their datagram's ports | A match on ports brings one on fragments. | One more route for each. |
| A mean length inside a host's match | packets on both sides of that range | Once such records are over the limit of the subnet or row, the rules inside it lose their lengths. | Those hosts may lose their service. |

## The options

**NetFlow v5.** The first version doubted all UDP in it. The checker's `signatures` then failed, since every reflection behind any v5 router also got `fragment`. Routers name their interfaces, and a probe does not.

**Flags.** Doubting a union while `syn` stays narrow gives every SYN flood in flows of several packets all of TCP as its coarse form. That [had been tried and undone](bugs/sampled-syn-flood-took-all-tcp.md). Doubting it only in finer matches leaves rows with `filter = protocol` open.
The wider signature has neither fault, and removes a bit from the shape. A flood of single SYNs still gets a finer match that spares bare resets.

The first version widened the match and left the class. An independent check then found that bare resets counted twice, once as exported and once as dropped, which held a rule for good (`edges/resets_count_twice`). Counting them apart at the edge did not help. The class is now what its match hits, so `syn_pps` counts them too.

**Means.** [Two earlier attempts](bugs/mean-lengths-hide-a-carpet.md) counted such records as evidence against the subnet, which blocked the neighbours of floods that were in fact stopped. Widening only the hosts that have rules costs no neighbour anything.
Each wider target has a leaky bucket of them. It overflows after one second at the limit, plus the length of the flows, since a cache sends all of a flow at once.

## What remains

A sum's tag has no bit left to say that a record may be in another protocol, so only specimens say it. A row with `filter = protocol` has none, and gets `other` only when its edges' counters show the miss.
pmacct that is set to give an interface in NetFlow v5 passes for a router.
