# Upgrades at one moment

## The problem

Nodes refuse a peer with another protocol, so every upgrade meant stopping all of them by hand. New floods passed, uncounted, for as long as that took.

| option | verdict |
| --- | --- |
| Releases run side by side, under one committed level. | Not built. It allows a trial on one node and a way back. But every later change to the state machine would sit behind a test of the level, and rule ids, placement and warrants would all become formats. |
| Every node checks the new program, and then executes it at one committed second. | Taken. No protocol ever spans two releases. |

## What can never change

Four small things are read by a release other than the one that wrote them. All are JSON, to which fields may be added, and tests pin their forms.

| what | why it is as it is |
| --- | --- |
| The question to the new program, and its verdict | The new program reads the node's files itself, and converts [images](backups-while-running.md) of its databases. Only an archive is judged by its stamp alone, since it can be very large. |
| The order, in `upgrade.json` | A node that is killed half way still knows it. |
| The refusal between different protocols | It names the release and carries the order. A newer release alone proves nothing, because any node that restarts after the package is installed runs it. Following that node would start an upgrade that nobody had checked. |
| The letter, on the new program's standard input | The sockets come as rights, so no hook's script inherits one. The letter was a datagram at first, and is now a file, because a storm's filters fit no datagram. |

## What keeping the sockets did not solve

Each of these was found by running upgrades, and none by the design.

- **Commits stopped if a controller was down.** A controller that starts cannot tell whether its disk is an old copy, and waits for both others. The old program now leaves what it has promised, which the new one takes as proof.
- **A busy collector lost 10,069 of 9,085,168 records.** At 180,000 records a second, its backlog overflowed while it waited for replicas to confirm its saved sampling rates. No datagram can pass unseen in an upgrade, so it now believes them, and reads ahead from its first moment. The same run then counted every record, packet and byte.
- **The newest filters lapsed,** in three of six clusters that shared two cores. They were provisional, and the controllers had stopped before committing them. An enforcer now hands them over with their warrants.
- **One to eleven records in 100,000 were missing** in a third of the runs. Rounding and the last deltas were wrong guesses. Giving each sending its own size showed that only the short tails of sendings were lost. The collector took one for a renumbered copy if the same bytes had come one long datagram before. That had nothing to do with upgrades, and is mended.

## Results

`regressions/soak/upgrades.py` upgrades ten nodes to a build with another protocol and other stores, while a flood begins every 200 ms. It was run with a missing program, refused files, a node that had restarted early, and nodes that were down, cut off or killed half way. The builds were debug builds, on a busy machine. No filter lapsed in those runs, and nothing innocent was blocked. The slowest flood was blocked in 1.3 to 2.5 s, and in up to 3.7 s when six clusters shared two cores. Those runs came before the last two mends above.

After them, ten more upgrades went to another file of the same release, with six clusters on two cores. No filter lapsed in any. The first five counted every record, and blocked every flood within 4.5 s. The other five ran at once under a load of about 170. They took up to 5.2 s, and their minutes lacked 9 to 30% of the records. The likely cause is that starved collectors gave up their backlog, as they do in [any overload](overload.md), but that was not shown. Ten more, with five clusters on those cores and a load under 80, counted every record, let no filter lapse and blocked every flood within 4 s.

Under real systemd with the packaged units, every node kept its process id and none restarted. A filter was in nftables in all 150 looks across the change.

## What remains

The seconds around the change are partial, and so is their minute, though its total is right. A few seconds from just before it cannot be read one by one. A collector hands over at most 128 MiB of unsaved counts. There is no way back but a backup.

No upgrade has been measured at a fifth of the carrier. One of 41 nodes finished in about 2 s, but the machine could not carry that load even before it, so its counts and times say nothing.
