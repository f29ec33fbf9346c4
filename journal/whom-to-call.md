# Whom to call: describing a flood from its specimens

## The problem

A rule named its routers, and the four heaviest ports and /24s that each collector had seen. An engineer who wants a neighbour to stop a flood
needs the interface and the AS. Alerts had no description at all, though a flood that is not blocked is the one to call about. Behind an edge that
does not export its drops, a rule with a fingerprint had none either.

## Which mechanism

Two already carried parts of it.

| | attributions | specimens |
| --- | --- | --- |
| a record's cost | Every record waited in a queue for a second, in 22 bytes. Interface, length and flags would have made that about 30. | Most records are never drawn. |
| alerts | Collectors do not know of them. | Any watched target has them. |
| ASes | Four /24s say nothing of a flood from thousands. | Each has its source. |
| dual export | Ports and sources were scaled by the copies' share of all packets, which is wrong if two routers carry different sources. | A copy's specimens are left out. |
| precision | Routers' shares were exact. | A few hundred samples give 5 to 8 points. |

Specimens were chosen, and the attributions' descriptions deleted. A record now waits in 15 bytes. The loss of precision does not change whom to call, and each description states its margin.

## Who asks

| option | outcome |
| --- | --- |
| The proof carries the description. | The first hook would have it. But that adds work and bytes to the path of a block, and a flood that is proved in 50 ms shows only its quickest router. Not built. |
| Replicas send it with their readings, as before. | Three replicas would each send three controllers the same thing, and need state of their own to know whether it had been committed. Not built. |
| **The leader asks one replica, 1.7 s after the detection.** | Chosen. The ledger says what is lacking, so a failover needs no state, and one place sets the pace. |

The first question is answered from the specimens that chose the matches, so collectors send nothing for it. Asking them anew for every flood was simpler,
but doubles their descriptions, and replaces the samples under a fitting that is still settling. They are asked only about a flood that was missed or has doubled, one
at a time and so under ten a second in the whole cluster. A replica that is short of time declines.

The leader looks the sources up before it commits, so the log holds up to eight entries a list in place of hundreds of addresses. Every controller then gives
hooks the same bytes, and a record keeps the names of its time.

At first the description was one more `.change` for JSON hooks. That is half as many events again, and the checker holds that a steady flood gives a start and an end and no more.
So it makes no event. Messages for people wait for it, as they already did for the edges. A JSON hook waits only if it asks to, since it may be what blocks the flood.

## What is the flood

The samples that the rule's matches hit. Subtracting the usual traffic was the other way, but the difference of two small samples is mostly noise. A router that does not report
a matched field would vanish from the list by the strict test, so an unknown field counts as a hit.

Among 400 samples of random ports some come twice, and would head the list. A part is named only with four samples and 2% of the packets, or with a fifth of them.

## A check on real processes

One router had a quarter of a flood at 1 in 100, and exported to two collectors. Another had the rest at 1 in 600. The first was given 23.4% for a rule, from 310 samples, and 25.3% for an alert,
from 217. In another run, floods of 200 and 70 kpps through two routers were shown as 200 and 70.9.

## What was not done

A flow cache that exports after the onset is missing until the flood doubles in the export, and the description says that it is incomplete. A flood that moves to another interface at the
same size keeps its first description. The processor time was not measured.
