# A restore is declared

## The problem

A restore was a procedure: put one controller's backup back, empty the others, and start. Counters and lists of revocations
went back with it, and five mechanisms each guessed at one consequence.

| mechanism | what it guessed from | what it missed |
| --- | --- | --- |
| floors, and outranking them | the plan and rule versions that nodes held | plans that changed only notes, which no node gets; all of it once no node had a folder |
| eras of Raft terms | the median of the controllers' clocks | it needed that clock to be later than before |
| sealed revocations on every node | a key in the ledger, and a second in the bundles | older bundles; tokens that were made, and never revoked, since the backup |
| enforcers naming vanished rules | most controllers starting empty | bans when no enforcer had a folder; every other kind of hook |
| numbering alerts from the time | | rules, whose ids came again |

Each had come from a regression script, and six known issues were still open. They share a cause: what happened after the
backup is exactly what a restore has lost, so no scheme that must remember it can work.

## The design

`floodwall restore` makes a new authority, keys and tokens, and draws a random lineage. Nothing needs remembering, since nothing
from before can connect.

- **The declaration stands in the authority's file,** above the certificate. A file of its own was the first idea. But copying a
  bundle deletes nothing and can stop half way, which could pair one lineage's authority with another's name.
- **A log counts only in its own lineage.** A controller with another's is empty to its peers. While nobody has an entry, one
  heir stamps its log anew. That makes a later backup of the abandoned history an ordinary empty disk, with no clock involved.
- **The first entry** ends every token, renumbers the plan, and changes the seed of rule ids.
- **Numbers that leave the cluster go on from the time in milliseconds.** Programs send `based_on` as a plain number, so the
  lineage cannot ride beside it. Blocks of numbers drawn from the lineage need no clock, but have no order, and readers of
  `sequence` expect one. The cost is a plan number of 13 digits.
- **The restored plan's first second is the restore's.** It used to keep the backup's, and then looked like a plan that
  every minute since had missed.
- **The folder's tokens are listed in the log.** A bundle's take their place only if its folder renewed the listed ones.

## What was considered and left

| option | why not |
| --- | --- |
| The command reads the backup and writes a founding snapshot into the bundles. | The backup would have to be on the operator's machine, bundles would hold state, and the attack records would still have to go back by hand. |
| The heir proposes its whole state as the first entry of an empty log. | It needs no change to rejoining, but one entry would have the size of a snapshot. |
| Refusing whenever most controllers are empty. | If the witnesses' marks show that the third log has all that the two had, nothing is lost, and no operator is needed. |
| Refusing whenever most members' witnessed marks are past every log. | A mark includes a floor taken from others, which can name an entry that its only holder then lost. One wiped disk could have halted the cluster. |
| Halting on any one node's word that it is ahead. | One breached edge could stop the API, and with it its own retirement. Two replicas are needed. |

Two guesses were wrong. Plan and rule versions are not enough to show a rollback: three backups that lack only a revoked token, or
only some rules, passed for a restart once the replicas had restarted too. So replicas also keep a count of audit entries and events on disk.
And the newest of several logs was first taken to be the one whose disk had been through most restores, which a refilled disk has not.
Members now pass the list of earlier lineages on, and where that does not order two logs, the operator must choose.

A run of the manual found a third. Controllers that asked for the command still showed attack records to a folder's token that had
been renewed since the backup, because reading those needs no leader. They now answer only for health, which `status` needs to name the
command. In the seconds before they find out, or alone, they cannot be told from controllers that are restarting, and go by their files.

## What cannot be known

A script's bans cannot be read back. Take two clusters with the same backup, where one banned a host afterwards and the other did
not, and let both lose every data folder. Their restores have the same inputs, and only one needs an `unban`. So the procedure has the
operator clear the bans, and every restored rule is banned again. The same holds for PagerDuty's incidents.
Something was given up here. Where enforcers had kept their folders, 0.5.0 had them name the rules that a restore lost, and lifted those bans. That could be known,
but only for some restores, so operators could not rely on it. They now clear the bans every time.
For the same reason as the bans, a rollback of every disk at once cannot be told from a restart.

Nothing here was measured, since none of it is on a hot path.
