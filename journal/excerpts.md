# Proving a storm's victims from excerpts

## The problem

[Admission by credit](admission.md) left the last of `--preset crowd`'s 20,000 victims waiting 18 to 34 s, and one run missed 2,732. A watch brought all that had arrived since its target became warm,
so each victim cost more the later it was taken. The goals are 3 s for the victims and 1 s for other customers. [The manual](performance-0.6.0.md#overload) has the last figures.

## The roofline

A proof needs about 170 sums, so the crowd needs 3.4 M. Its totals are then 640,000 a second. Timers on one replica's main thread gave these costs, on 32 cores that also ran everything else.

| work | at first | in all |
| --- | --- | --- |
| filing a sum or a total | 270 to 400 ns, with twelve threads | over 1 s, and a fifth of every second after |
| admitting and judging a victim, taking its rule and starting its readings | about 60 µs | 1.2 s |
| the specimens of the first 1,500 victims | up to 230 ms a second | |
| signs, and fitting matches | about 100 ms a second each | |
| attributions, from the third second on | 120 to 560 ms a second | |

With filing at 100 ns and the other work out of the way, that gives about 2.5 s. So no one change could be enough.

## The options

| option | why not |
| --- | --- |
| a backfill that stops, and leaves a hole | A flood that begins inside the hole is lost, and every replica must be told. Not built. |
| totals for all that follows the first second | They prove nothing, so a host that was only warm loses its evidence. Not built. |
| the first second and the latest | The hole looks like a quiet past, so usual traffic would seem to have risen. Not built. |
| **an excerpt, and then the rest: as totals if it proved a flood, and otherwise as sums** | Kept. |

An excerpt ends 600 ms after its host became warm. In a storm, a row's third and later hosts wait for that, so that they are judged about once. No class is guessed from an excerpt.
Siblings take up each other's excerpts, and are taken to agree to the totals until they watch the host themselves. Otherwise the slowest replica would keep every proved flood's sums coming.

## The steps

These are single runs, in seconds. Those with no excerpts were cut to 25 s. Several changes went into most steps.

| step | other customers, median / longest | victims, longest |
| --- | --- | --- |
| more credit, readings wait, and a storm's floods are attributed once a second; no excerpts | 1.3 / 4.2 | 5.2 |
| the same with excerpts | 0.67 / 3.8 | 5.0 |
| one thread finds the nodes, judging goes before admitting, and totals need no agreement | 0.59 / 1.9 | 3.3 |
| the same with one thread filing, cut to 25 s | 0.61 / 1.3 | 2.7 |
| sorted batches, a tenth of the specimens, and collectors that spread their attributions; on a busy host | 0.93 / 4.1 and 4.5 | 9.1 and 8.6 |
| the same with no excerpts, on that host | | many still unblocked when the run ended, 13 s after the storm began |
| attributions wait at the replica instead; three runs | 0.57 / 1.6, 1.2 and 0.9 | 2.8, 2.2 and 2.1 |

So excerpts gain little while a replica nearly keeps up, and are what stops the collapse when it does not.

Sorting was timed by itself, with the `crowd_costs` example of the alarm crate on one core of a busy machine. Filing its 5.5 M pieces took 1,318 ms unsorted, 1,087 ms in sorted batches of 32,768, and 657 ms in batches of 330,000.
Those hold all collectors' pieces for a node, which is then fetched once.

Two changes for the controllers were not timed. A victim's proof is first repeated after a second. And an orphan that twenty edges present alike is heard once, since edges' reports took over half of the decider's time in a profile of a starved controller.

## Wrong guesses

- That the growing backfill was the whole fault. The first two rows show otherwise.
- That more threads file faster. Twelve took their work from one lock, a microsecond's worth at a time, and on a full machine the main thread waited for the slowest.
- That fetching nodes ahead would hide the misses. A total still cost over 400 ns on one thread.
- That collectors should spread their attributions over the second. Each small batch woke the helpers, and they took up to half of the replica's time.
- That `--seconds` only shortens a preset. It also spreads the floods' starts over the run, so the first trial passed on a far milder storm. With 100,000 victims over ten seconds, the slowest took 2.8 s.

## What is left

Other customers miss their second in two runs of three. Their signs and sums share one queue with the storm's, and a flood passes through it twice.

With 50,000 victims the replicas have proved all within three seconds of the storm's start, and the controllers' deciding thread is nearly full. One run with 100,000 within a second, on the second row's build,
took up to 16.8 s for a victim and 2.7 s for another customer, and a controller had 1,562 MiB. It also called twelve early floods' filters lapsed. Those were probably listed only after they had ended, and the benchmark now lists sooner.
