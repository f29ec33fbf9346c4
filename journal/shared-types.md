# The types that the redesigns share

## The problem

0.5.0 ended with 105 known issues. Three passes of row-by-row fixes had left 70, 68 and 105, since a third of the new
finds came from the fixes. So their causes are redesigned: restores, edges, provisional filters, hooks, minutes, the
time of a sample, the choice of a rule, the account of its traffic, and overload. Most of those change the same log and
the same messages, and so do matches and a tier-1's plans after them. The shapes below were fixed first, so that each
format changes once. They come from reading the code, and nothing was measured for them.

## The decisions

| type | shape | why |
| --- | --- | --- |
| `Lineage` | A random number in every bundle's authority file, and a stamp on the stores that hold versions. It is zero until the first restore. | A restore also makes a new authority, so two lineages never connect. Versions in messages can then stay plain numbers. Only what outlives a restore carries the lineage: stores, minutes, and the ids and plan names that leave the cluster. |
| `Selector`, `Match` | A selector has the packet fields of a match, and a match adds its action. `Filter::matches` is all that an edge compiles. | Finer matches then change who makes a filter, and not who installs or counts it. |
| `Bounds` | The least and the most of a `Volume`, where the most may be unknown. Disjoint amounts add, and two views of one amount narrow. | It has no default, so unknown cannot become zero. Narrowing ignores order and repeats, so replicas and controllers can swap what they know freely. |
| cell | A prefix, less the cells inside it. One pure function makes the cells from the filters and the rows, and each has one owner and one innermost rule. | A packet is in one cell, so it counts for one attack. A cell is named by its prefix, so nodes need not agree on a numbering. |
| an edge's count | Cumulative, by the enforcer's life, the cell and the selector. A counter that covers more than that, such as one posted for a whole target, says so. | A report that is lost, late or repeated changes no total. What a controller takes in is a sum over a stated set of edges, so that a relay can make that sum later. |
| attack | A small replicated head: id, target, owner, start, end, and the periods of each answer. It keeps the id of the rule or alert that began it. | Curves stay out of the log. Ids that programs have stored go on working. An incident can later be one more field. |
| veto | Part of the committed set: the pause, suppressions, and recent ends and dismissals by target. | The rule set's version becomes a plain counter, and nothing is worked out from its bits. |
| slack | A sample has its best guess for counting, and an interval that surely holds it for proving. | Windows never move a record, and a span counts only what lies wholly inside it. |

## Rules that go with them

- **Running code knows one format.** A converter, run before a node opens its folder, has frozen copies of what each
  release stored. Types are free to change shape, and a change of a stored type changes the converter's last step with it.
- **A plan is known by its lineage and version.** Plans will travel as differences, so no new code may need the bytes
  of a whole plan, or walk every row or rule when a plan changes.
- **The account is read, and never waited for.** Nothing between a proof and its first filter takes a lock that
  counting holds.

## What was considered and left

- **A lineage inside every version,** as a pair. It touches every comparison in every role, and guards only against
  messages that the new authority already keeps out.
- **Storing a filter's matches at once.** The detector and the ledger reason in classes until collectors summarize ports
  and lengths, so the list would have been a copy of the classes.
