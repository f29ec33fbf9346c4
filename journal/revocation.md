# Revoking a machine's keys

A replaced machine's nodes keep their names, because the controllers' and witnesses' names are fixed. So the old
machine's certificates stayed valid. In a test that left it running, it was still connected after `replace` and
`reload`.

| option | why not |
| --- | --- |
| certificates that expire | A node must connect with a clock that is wrong by any amount. |
| a revocation list | One more file to bring to every host, and the old certificate has to be at hand to be listed. |
| the plan pins each key's digest | A node whose file and plan disagree cannot tell which is newer, and that is the normal state in the middle of a replacement. |
| **a generation in the certificate, and the least allowed in the plan** | Chosen. The larger number wins wherever it comes from, and a new key works before the reload. |

Released certificates state no generation, and count as the first. Released plans are in Raft logs, snapshots and
caches, in a positional format. A member ended in `Option<ShardId>`, whose tag has spare values, so a third value
carries the generation and every old plan is read unchanged, with the same digest.

The plan alone left a hole: a starting node goes by its own file, and an old file names the old controller as a
place to get the plan from. Nodes now keep their peers' generations in `peers.json`.

A restore [replaces the authority](restore.md), so no revocation has to outlive one.
