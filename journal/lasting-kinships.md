# Copies or parts, as a lasting fact

## The problem

Each replica guessed from the last few seconds whether two exports were copies, and guessed again after every restart. An independent, model-run test found two wrong answers in that.

- Two halves of an sFlow agent's export had complete windows at half once their traffic became one flow (19 of 19 windows, in 3 of 3 runs). Each half numbered its own datagrams, so each soon had a number that the other had just had, with the same records. That was taken for a replicator's copy.
- Copies from two addresses had been recognised, and then carried one sender. After a restart of every node, 0.7 times a limit was blocked (5 of 6 runs). The link lived in the replicas' memory and for a minute in the collectors'.

Both have one cause. One flow looks the same in two halves as in two copies, and yet it was allowed to decide.

## Options

| option | against |
| --- | --- |
| Collectors save their groups. | Not built. It would not cover parts, and a collector on an empty disk would forget. |
| Only the log keeps the facts. | Not built. A replica needs only the time from a controller, so after a restart it judges alarms before any controller has caught up. |
| Put the facts in the plan. | Not built. Every router that is added would make a plan, and a plan takes effect seconds later. |
| **The log keeps them, and each replica's disk has a copy.** | Chosen. Either is enough after a restart. |

## The rules

- A replica reports a finding that has held for 1.5 s, and the leader commits it in the [record of who hears each router](who-hears-each-router.md). Of two findings on one pair the later holds, so they may arrive in any order. A replica reports only what the log lacks.
- Only records with ten or more senders among 16 can show copies. Any records of one address can show a difference, since copies cannot differ.
- Known copies from two addresses that became two routers with three senders had complete windows at half, which an independent check found. Only their order differs, and a filter changes that too. So they stay linked, and a window is complete only if they have had 16 records in one order since.
- Known parts stay parts until such records match. Known copies are linked as soon as both are heard.
- A number that two exports use at different times of their headers' clock shows that each counts for itself, and their numbers then prove nothing. This alone makes halves that never had many senders partial, in place of complete at half.
- A collector that restarts may number two routers behind one address in another order. So parts are believed only where neither collector has a third such stream.
- A fact goes when its router leaves either collector.

## What it costs

Known parts that are set up as copies while they carry only a few senders count twice until more show. They send the same bytes as before, so nothing could tell.

## Tests

`crates/collect/collector/tests/streams/facts.rs` has both faults in four formats, with the replicas' disks kept and lost. `the_log_keeps_which_exports_are_copies_and_gets_no_entry_while_nothing_changes` has real controllers.
