# A controller that comes back

## The problem

Raft assumes that a member never forgets. With three members, one on a wiped or rolled-back disk can do harm
in two ways. It can vote for a candidate that lacks an entry which it once acknowledged. Or, having forgotten
a vote, it can acknowledge a deposed leader. An old copy of a disk is a valid disk, so the member cannot tell
it from a plain restart. Yet a plain restart beside one dead controller should not have to wait.

## Options

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| openraft's `allow_log_reversion` | It lets the leader resend, and adds no safety. |
| A new id for each start: join as a learner, then swap voters | The swap needs a majority without the returning member. Every restart beside a dead controller would wait, and a restart of all three would never end. |
| Always wait for every other controller | Safe, and kept as the usual path. Alone, it turns one dead machine and one restart into an outage. |
| Use the version of the rule set that enforcers hold as the proof | A rule is acknowledged before any enforcer has it, and a version says nothing of votes. |
| A counter of writes, held by witnesses | After a rollback the counter forks. A copy from the abandoned branch can then show a higher count than the live one and pass. |
| **Witness each member's (ballot, end of log) before Raft is told that a write is durable** | Chosen. It restores Raft's own assumption, so the library is used unchanged. |

Choices within it:

- **The write quorum is a majority of any one shard.** A majority of all aggregators would stop commits in
  cases where a prefix's own replicas are fine. The price is on the rarer side: vouching takes a majority of
  every shard.
- **Every other controller is a second write quorum.** Without it, controllers could not elect a leader before
  the aggregators start.
- **Replicas hold marks in memory.** A mark on disk can be rolled back too. The price: after a power cut
  everywhere, two controllers wait for the third, or for an empty one under its name.
- **Witnesses are fixed at the first start.** If they followed the plan, a member on an old disk would ask an
  old list, and miss the shard that holds its latest mark.
- **Marks are joined by component.** Ordered as pairs, the ballot of a failed campaign would hide every later
  entry.

"Catch up from a serving leader" looked obviously safe, and with three members it is. With five it is not. A
candidate can hold its own vote and the forgotten one, while the leader confirms itself with the other three;
the returning member then helps both. Candidates now count votes for one second, and a starting member asks a
leader only after two. This was found by argument, and no test reaches it.

The witnesses cost a round trip for each write. With 80 ms between all nodes (simulated), a commit takes
305 ms. That is three round trips with their jitter: one confirms the majority, one replicates, and one
is the witnesses'.

## How it was checked

`crates/control/consensus/tests/group` runs the real members on simulated time. Random runs of 300 steps mix kills,
cuts, slow disks, wipes and old copies, with three and five members. Each read must hold every earlier
acknowledged write. Seeds 1000 to 1199, 2000 to 2199 and so on to 6199 passed: 1,200 runs, with about 130
writes committed in each. So did 400 more, from 7000 and 8000, after the last change.

Then each safeguard was removed in turn:

| removed | caught by |
| --- | --- |
| comparing the disk with the witnesses' marks | three scripted tests, and the random runs |
| refusing candidates below the floor | the random runs only |
| the marks held by other controllers | one scripted test |
| raising the ballot to the floor's | **nothing**, at first |

The last needs the only holder of the higher ballot to answer and then die before it sends a heartbeat. A
scripted test now does that, and fails without the safeguard.

## Surprises

- One seed gave two histories, although openraft's timeouts were seeded and every `select!` was biased. tokio's
  `watch` channel wakes its receivers in a random order. Seeding that needs `--cfg tokio_unstable`, which
  `.cargo/config.toml` now sets.
- openraft's `enable_leader_restore` lets a restarted leader carry on in its old term. From an old copy it would
  write new entries under ids that it had already used, so it is off.
- A floor can name an entry that its only holder has not synced, and then loses. Nobody could then be elected,
  so a member keeps asking until it has reached its floor, and takes the lowest that it has been given.

## Files against reloads

A restart must apply edited files, and stale files must not undo a reload. Comparing a controller's files with
those it last started with fails both ways: it misses a reload that is undone by hand while the cluster is
stopped, and it takes a replacement machine's old bundle for an edit. Files now count if they changed after the
present plan was given and *every* controller has started with them. A stopped cluster needs every controller
to start again anyway.

## Read against openraft's contracts

The store, the state machine, the network and each option were compared with the documentation and source of 0.10.2.

| contract | found |
| --- | --- |
| `backoff` | **A mismatch.** `"50ms"` is not a constant: it doubles up to a second. A member that had been away for 10 s waited 870 ms for its first entries, and so would every commit that needed it. The cap is now 200 ms. |
| A purge must not outrun the snapshot that covers it | Held. The library waits for `install_snapshot`, which waits for the sync, and all writes share one queue. |
| Without `save_committed`, a restarted state machine may be older than what was read before | Held. Nothing is read or handed out before a barrier. |
| A heartbeat that never returns stops all heartbeats to its target | Held. Every call has a timeout, and ends with its connection. |
| A pre-vote that cannot be delivered must be an error, not a grant | Held. |
| `enable_leader_restore` campaigns even with elections off | Held. It is off. |

No random run had ever reached the 500 entries that bring on a snapshot, so crashes had never met a purge or an
installation. Every fourth run of `random_faults.rs` now writes in bursts, and 1,000 new seeds passed.
