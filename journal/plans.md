# One source of configuration

## The problem

Version 0.3.0 had two ways to change the plan, a reload and a restart of every controller, and chose between files and plan
by the files' change time. A time says nothing about what a file was edited from. Adding a hook to a controller's old copy made
that copy the newest, and the restart removed a customer and a never-block entry that a reload had added. A reload from a
folder likewise deleted what had been posted to the API.

Two more faults had the same root, that a plan was not one thing:

- The reload that ends an onboarding raises limits and turns blocking on. Aggregators went on under the old limits for six
  seconds, while the controllers applied the new policy at once, so the customer was blocked under neither plan.
- Nothing recorded whether a limit had been chosen. A built-in 2 Gbit/s blocked a 5 Gbit/s cache on the first day.

## Which files may replace the plan

| option | why not |
| --- | --- |
| ignore files at a restart | Stopping a cluster, editing and starting it is documented, and is how a small site works. |
| a `based_on` key inside `floodwall.toml` | A reload would rewrite a file that people keep in git or generate, and the next generated copy would be refused. |
| let the cluster remember each controller's files | It says nothing about the folder that a fleet is managed from. |
| merge both sides line by line | A merged customer file is one that nobody has read. |
| **a `based-on` file beside the two** | chosen |

The file holds the digest of the plan that the folder last matched. A digest, unlike a version, still means the same after the
controllers have lost every disk and renumbered. A folder with no such file is based on plan 1. The check runs as the log is
applied, so of two reloads from one base exactly one wins. Files that equal the plan in force always succeed, which makes a retry safe.

**Two requirements pull apart here.** A 0.3.0 script posts two texts and names no base, and should keep working. But stale files
must never replace the plan, and the same bytes could be either. Such a post is taken if the plan in force is the first or came
from a post like it, or if it only adds rows and is not an earlier plan. Otherwise it is refused with 409, which is the safe side.
Two scripts that both name no base can still undo each other.

A first draft of `plan pull` wrote the stored `floodwall.toml` into the folder whole. That would have let an API token plant a
hook, and so run a program at the controller's next start. A pull now keeps the folder's own hooks.

## A plan takes effect whole

A crossing carries the version of the plan whose limit it crossed, and blocks only if both that plan and the newest allow it.
Dropping crossings of an older plan would be simpler, but that plan stays in force for 6 s after the commit, and 16 s with 200,000
rows, and a flood in that time would wait. What the new plan forbids still ends at the commit, a few seconds early, which only ever unblocks.

## Stored formats

Postcard has no field names, so the new facts went where 0.3.0's bytes leave room. A row's last byte was a flag, and its upper bits
now say which limits are built in. Zero means chosen, so stored plans keep blocking and keep their digests. A crossing's level and
the snapshot's leading `Option` each became an enum whose first variants have the old bytes. Entries that 0.3.0 logged are applied
by its own rule and leave no record of the plan, since one controller may replay an entry that another has only in a snapshot.

A cluster that 0.3.0 had set up and reloaded was stopped and started on this version. It kept plan 2, blocked a flood under the
stated defaults, and took the next reload.

## Tokens and the audit log

Both live in the replicated state. An operator's request is one log entry, which checks the token, makes the change and writes the
audit line, so no change lacks its line and none follows its token's revocation. A file on each controller would have needed a
restart to revoke, and three logs to merge. The cost is a bound: 50,000 entries, since they are in every snapshot.

## Times with 200,000 rows

One run of a development build, with all eight nodes on a busy 32-core machine.

| command | seconds |
| --- | --- |
| `check` | 0.3 |
| `plan diff` with every row changed; `plan diff 5` | 1.6; 1.3 |
| `plan show`; `plan pull`; `customer show` | 0.5; 0.8; 0.1 |
| `reload`; `customer set`; `plan go-live` | 17.4; 17.2; 19.0, of which 15 to 16 are the wait for the plan's first second |
| `token add`; `token revoke`; `audit` | 0.04; 0.06; 0.02 |

Changing one customer makes a whole new plan. Sending only the difference would shorten the wait and lift the limit on changes in
five minutes. It is not built.
