# Replacing owners, and keeping limits

## The problem

A carrier's prefixes come from an address database or a routing registry, and change daily. Its limits and notes are in the customer file. A reload
replaced both, so each carrier would have had to write the merge. The options below were compared by reasoning, and the losing ones were not built.

## What a list replaces

| option | against |
| --- | --- |
| The rows become the list's, and cells are kept where the prefix is the same. | A registry lists more specific routes, and each would become a row without its /16's limits. An operator's /32 for a busy resolver is in no registry, so it would go and the resolver be blocked. |
| Two files, one of owners and one of settings. | Every reader, download and pull would have to know both, and settings for a prefix that is split still need a rule. |
| **Each address gets the list's owner, and rows change no further than that needs.** | Chosen. A test plays 1,400 lists of nested prefixes and checks every address, and that a second sync changes no byte. |

A route object that is missing for a night should not cost a row its limits. Earlier plans keep them only for a while, and refusing the sync would stop all others' changes. So the row stays as a marked comment, and comes back.

A row that changes hands is either a transfer or a new name, and a list does not say which. Its own limits stay in both cases, since emptying them could leave it unprotected. An opt-in to blackholes does not.
Where a `*` row would be left behind, the sync asks.

## A list that is cut short

A reload's test, of over 100 rows or most of the plan, misses a small cut. A cut can also leave a valid line: `198.18.0.0` is an address, and `bo` a name.
Refusing every file with no last line end would refuse what some editors save, so such a file is refused only if somebody would lose a prefix by it.

bgpq4 can print CSV with `-F`. The recipe uses its JSON, which shows a cut and also an empty answer. Version 1.9 exits with 0 when the registry knows no route, so CSV would have dropped that customer silently.
The test runs the manual's own script, with the real bgpq4 and a stand-in registry. NetBox's columns are from its source, and the bullets before nested prefixes from a report on its version 3.2.2. No NetBox was run.

## Other writers

The controller merges, on the plan in force, and starts again if its commit is refused as stale. Merging in the command would have sent the whole file both ways for each try, and left the dashboard and the API without it.

With 200,000 prefixes, a sync that changed nothing took 1.0 s, and a dry run of ten changes 1.4 s. Those are single runs of a development build on a busy machine.

## Following BGP

`sync --from-gobgp` polls each neighbour's inbound table, since GoBGP's stream of events shows no withdrawals when a session ends. It runs in the command and not in a node, so a feed of any size cannot take a controller's time while nothing changes. It refuses a GoBGP that serves an edge, where a large table slows every block.

| question | chosen | against the other |
| --- | --- | --- |
| What is sent? | Only the new prefixes and the rows that are gone. The controller merges them into the plan in force. | A whole list would undo any row that another writer added since the plan was read. With `based_on` it would never be accepted at ten changes a second. |
| When is a row missing for long enough? | Time counts only between two looks in a row with every session up. | Going by the last sighting would remove rows in the first look after a long outage, when the session is up and its table still incomplete. |
| Where is that time kept? | In a file in the operator's folder. Losing it only keeps rows longer. | In the log, each flap of a route would be a commit. |
| Are `community` and `origin_as` settings? | They are notes that the sync reads and checks. | Files of earlier releases may have notes under those headings, and no node needs them. |

`regressions/ops/prefixes_follow_bgp.py` plays it with GoBGP 3 and two BIRDs.
