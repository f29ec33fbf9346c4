# Every kind of token is checked in one way

## The problem

Named tokens were confirmed with the leader, checked by the log, and checked again on a stream. The folder's two got one look at the controller's own state, because they must read saved minutes and health with no leader. Three scripts showed a renewed token making an admin, reading later secrets and keeping a stream.

## The options

| option | outcome |
| --- | --- |
| Confirm the folder's tokens with the leader too. | Saved minutes are promised with no leader, and every dashboard would stall through an election. Not built. |
| Refuse whenever a replica has counted more changes than the controller. | Any rule raises that count, so a controller that is cut off would serve no minute. Not built. |
| Put the tokens in the plan. | A renewal would use up a plan's number, and make every folder stale. Not built. |
| Tell every node, and have replicas and controllers say what they know to be revoked. | Chosen. Whoever supplies an answer has given its word first, on the same connection. Enforcers and `/metrics` need the same news. |

One node's word only makes the controller ask the leader, so a breached replica cannot lock operators out while there is one.

A read is checked after it has its answer. Handing each handler a snapshot would have left any new handler unchecked. The price is a second look at local state for each request, and one for each event. That was not measured.

One try failed. Controllers that ask for `floodwall restore` first gave the old token a 503 for `/status`, since the replicas knew of its renewal. But after a rollback that token may be the only one, and `status` must name the command. So those controllers still answer it about health.

## What cannot be known

Each pair below gives the nodes the same bytes, and the second of each must work.

- Every disk and bundle is put back to before a revocation. Or the cluster was stopped at that time, and starts again. `floodwall restore` ends all tokens and keys for this reason.
- A node starts with old files and an old or empty disk, and meets a peer whose key has since been replaced. Or no key was replaced, and that peer is its only source of plans. The first plan tells the two apart.
- Older files name a node that 0.3.0 retired, of which that version kept no record. Or they add a node whose key was made then and never used.
- A node is cut off from all that know of a renewal. Or there was none, and it must serve its filters, metrics or saved minutes.
- A proxy on the node's machine speaks HTTP/1.1 and sets no header. Or a scraper there asks for `/metrics`.
