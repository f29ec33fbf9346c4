# One converter for what earlier releases stored

## The problem

0.4.0 and 0.5.0 each hid their additions in the layout of the release before: a flag in a spare bit, or a variant after an `Option`'s two tags.
The ledger kept 0.3.0's way of judging evidence, only to replay its logs. The next release changes the ledger, the filters, the
plans and the deltas at once, and could not have done it that way.

## Databases

The `convert` crate has frozen copies of the released types, and steps that build today's from them. A step runs inside the
transaction that gives a database its new stamp, so a crash leaves the database wholly old or wholly new.

A pass over the folder before the node starts was the first plan. But an enforcer with a full disk would then have started without its filters.
Converting as a database is opened lets it be read through a copy in memory, and converted whenever the disk next takes a write.

Saved minutes are not converted. Their bytes are agreed among the replicas and never change, and a month of them is up to 120 GB.

## The Raft log

A controller's disk has a snapshot and up to 500 later entries, and does not say which of those are committed. Three controllers convert
apart, may have different tails, and must come to one state that has everything which was acknowledged.

| option | why not |
| --- | --- |
| Translate each entry into today's commands. | An entry's effect depends on the code that applies it. One controller replays what another has in a snapshot, so today's ledger could never change what it does. |
| Fold the whole log into a snapshot. | That commits each controller's own tail. One with a lesser log must then drop it before it has the best, which leaves a single copy for a moment. It also needs a new rule in [rejoining](rejoining.md). |
| Replace each entry by the state after it. | It is exact, but converts and encodes a state of megabytes 500 times, while nothing is blocked. |
| Leave the entries in place, marked as inherited. | Chosen. |

None but the last was built. Raft replicates, truncates and commits inherited entries like any others, so its proof is untouched. The state machine
hands the converter the snapshot and the commands that have been committed, and gets today's state back. Until a command of this release
follows them, a snapshot holds those bytes and not the state, since more of them may come.

The price is about 3,000 lines of frozen code. They replaced about 900 in the running crates, and much of them repeats what the ledger did
on the day that they were copied. They must not be merged with it.

## The log of 0.6.0

Mending the ledger after 0.6.0 changes what some commands do, so that release's state machine had to be frozen too.

| option | why not |
| --- | --- |
| Replay its entries with today's code, and have the first leader commit its whole state. | Today's code refuses some commands that 0.6.0 acknowledged, such as a stale replacement. |
| Keep its behaviour in the ledger, behind a flag that the first new command clears. | Every later fix would need a branch that keeps the bug. |
| Copy what `State::apply` could reach at e772e861 into `v060`. | Chosen. It is about 6,000 lines, after the compiler's list of dead code was removed. |

A log of 0.6.0 can begin with entries that it inherited. So the older steps now end at 0.6.0's types, and are frozen as `to_v060`. The step from
there carries values over by their names, through CBOR, since JSON has no maps with structured keys. The compressed pages of events and of the audit
log are unpacked and packed again. An inherited command is 0.6.0's whole stored command with its flag, so the consensus crate needed no change.

## The log of 0.7.0

`v070` is what `State::apply` could reach at 26be1ee6. It takes from `v060` every type that had not changed, which is the whole plan with its places and eras, the policy's permits, the
vetoes and the files. What it copies is the ledger and the registry, whose types hold a changed filter. Attack records and spooled deltas are frozen there too.

The older steps now end at those types, as `to_v070`. They had built today's attack records and deltas directly, so any change to one of those broke the step from 0.4.0.
Each stored type now has one short step from 0.7.0, which goes by names. A new field with a blank default needs nothing, and `set` amends any other.

Each release wraps the commands that it inherits once more, so a log of 0.5.0 has three flags on each. One function unwraps a layer, and is given the release's state machine.

The frozen modules use no other crate of the workspace. Three live ones remain on the way to 0.7.0's types: the sketch writer for 0.3.0's blocks, the attack records' checksums, and the configuration's
parser, which finds the edges that plans before 0.6.0 lack.

## The log of 0.8.0

The fixes after 0.8.0 change what a plan's date and a restore do, and no stored type. Replayed by the new code, its log gave other counts of changes than the nodes had seen, and the controllers refused to serve.

| option | why not |
| --- | --- |
| Replay it with today's code, and have the first leader commit its state. | The controllers would agree, but on something other than what was acknowledged. |
| Copy everything that it can reach, as for 0.6.0. | The model and the customer file's parser would double the copy, and are unchanged but for one function. |
| Copy the ledger, the registry and the policy into `v080`, over today's model. | Chosen. It is about 5,700 lines. |

A script copied those crates, and deleted whatever the compiler called broken or dead until nothing was. The state passes to today's code as bytes. So `v080` is not self-contained as the others are, and only its hundred histories guard it against a change in the model.

## How it is checked

- Each release applied 100 random logs of every kind of command, and the frozen code must come to that release's snapshots, field by field.
  `experiments/histories-of-VERSION.patch` makes them. 3,000 logs each of 0.5.0, 0.6.0 and 0.7.0 passed once too. From 0.6.0 on the bytes are compared.
- That comparison found one thing that the earlier test, which listed chosen facts, had missed. 0.5.0 forgot the edges' confirmed version at
  each new plan, and the releases before it did not. The converter now always forgets it.
- What 0.3.0's and 0.4.0's snapshots lacked can still differ between controllers, as it did under 0.5.0: the notes beside a rule, and how far
  back the customer file's changes are known. No decision that is committed depends on another controller's copy of those.
- The simulator opens folders that each release wrote, also on full disks.
- Most steps are struct literals, so a changed type breaks the build. Types with private fields are built by position, and a debug build
  compares the names.

A plan's meaning is the digest of its bytes, so the converter works it out again. A revision keeps its old digest, which operators' folders name.
