# What a minute is owed

## The problem

A collector keeps each delta until its minute is saved, and a saved minute never changes. So the moment of saving decides what is lost. Replicas waited only for the seconds before their own start, through which no sibling had run. A tester found three other ways to miss deltas: [a cut](bugs/cut-off-shard-saved-empty-minutes.md), [a pause](bugs/paused-replica-stopped-the-replay.md) and [a collector's earlier life](bugs/earlier-lifes-counts-came-too-late.md). Overload is a fourth.

## The options

None but the last was built, so the others have no numbers.

| option | why not |
| --- | --- |
| Treat a cut or a long pause as a restart. | It is one more cause in a list, and misses earlier lives and overload. |
| Let any replica that lacks deltas refuse the vote. | One slow replica would hold back every partial minute of a healthy majority. |
| Wait for every collector that a controller hears. | A collector that is cut off from one shard would stop its minutes for an hour, and they are promised within 15 s. |
| Mend a saved minute. | Saved minutes never change. |
| **Propose a partial minute only when nothing more is due.** | Chosen. |

## The rule

A replica's candidate is *ripe* when no collector in reach keeps deltas that the minute lacks, and the draft has all that came. Only a replica whose candidate is ripe or complete proposes. The proposer takes the best candidate among the promises, so the saved minute has at least as much as a ripe one. No refusal is needed, and a slow replica holds nobody back. The windows stay until then.

Three things had to be added to know what is due.

- **Silence.** A replica believes that a collector is dead only after six seconds in touch with a sibling and with some collector or controller.
- **A sibling's resends.** Beats name the collectors that are mending a replica's minutes. A sibling that lacks the same collector waits for that.
- **Earlier lives.** A delta says that its collector owes some replica an earlier life's, but not which, and its form is stored on disk. Waiting on that alone would stop minutes for five minutes beside a dead replica. So a collector tells each other replica that it is `PaidUp`.

Whether a sibling has run through a second now decides only how soon a replica asks: at once, or after ten seconds in which a copy could have come.

## What it costs

- After a majority returns, a partial minute is proposed no sooner than six seconds later. Complete minutes do not wait.
- While no collector and no controller runs, partial minutes wait for one of them. Nobody can ask for a minute meanwhile.
- A replica that is cut off keeps up to an hour of windows, which are nearly empty. One that hears only some collectors and no sibling keeps as many full ones.
- If all three replicas are overloaded, minutes wait for their deltas for up to an hour, where they were saved short.
- The protocol has one more message and one more field. Nothing stored has changed.

## What is left

A collector that is cut off from a shard which still hears other nodes cannot be told from a dead one. Its minutes are saved partial, name it, and are marked superseded when it returns.
