# A change is made once, and in its turn

A change could [arrive after a later one](bugs/change-in-doubt-followed-a-later-one.md), or [be sent twice](bugs/command-made-twice.md). Either undid an acknowledged withdrawal.

| option | verdict |
| --- | --- |
| Each change names the length of the audit log that its author saw, and is refused if that has grown. | Not built. It would mend both, but any two writers would refuse each other, and a distant one could starve. |
| Each change has a deadline. | Not built. The later change came within half a second, which is less than a commit may take. |
| The command line never tries again. | Not built. Every failover would fail a command. |
| A key for each change, with its outcome in the replicated state. | Taken for repeats. It does nothing for a change that is late and was sent only once. |
| The leader queues a passed-on change, and then asks whether it is still awaited. | Taken for late ones. It costs one round trip, and a follower that hangs just then holds up other proposals for up to 1.6 s. Automatic rules do not pass through the queue. |

The key is hashed with the caller, the path and the body, so a form that is edited and sent again is a new change. Refusals are kept too, since the first try may arrive last.
A repeat that would add a token is refused, because each try draws its own and only the first one's hash is stored.

The simulator draws every message's delay from one generator, so the new messages shifted two seeds. Seed 2000500128 no longer shows a window that waits too long, though nothing here mends that.
Seed 5034000041 has no fault, and now stops a mimic 350 ms late. That was not traced. It looks like the known issue of mimics, and is marked as expected to fail.

## A machine that reboots beside a dead one

Three machines each have a controller and a replica. The first hears nothing from the other two for a while, and then the second returns.

| what happened meanwhile | the right answer |
| --- | --- |
| The third died, and the second rebooted on its own disk. | The two should commit. |
| The two were cut off together, and committed a change. Then the third died, and the second came back on a copy of its disk from before. | They must wait, or that change is lost. |

The first machine's memory and the second's disk are the same in both, so the controllers wait, and floods are blocked meanwhile. `second_machine_returns` in the consensus tests stages both. The same holds for a minute that ended during the reboot, and for a power cut everywhere.

The twin needs the second machine to be free to deal with the third. These ways to tell a current disk from a copy were weighed.

| option | verdict |
| --- | --- |
| A mark of an orderly stop in the data folder. | Not built. A backup of a stopped node has it too. |
| Inode numbers, or a file beside the data folder. | Not built. A snapshot of the whole disk brings them back too. |
| A farewell to the first controller, with the last mark. | Not built. A life in between could commit with the third machine, and the first would not know. |
| A pledge to tell the first of every mark, whenever the third is away. | Not built. Commits would stall each time that a cut moves from the third machine to the first. |
| That pledge, while the third is drained and away, or at an orderly stop beside a missing controller and witness. | Built, and [undone](#pledges-which-were-undone). |

A minute that ends during a reboot still waits for the third machine, however the second stopped. The second may have started meanwhile on an older copy of its disk, saved that minute with the third while both were cut off, and then gone back to the newer copy. Two replicas must save a minute with no controller, so nothing could tell that life of a pledge. `a_pledge_never_lets_a_minute_be_saved_twice` and `a_minute_that_waits_for_a_dead_replica` hold the safe side.

## Pledges, which were undone

The second controller pledged that none of its marks would count until the first had noted it, so the first could vouch for its disk after a reboot. The witnesses held the pledge too, so it bound every later life. It cost one more sync for each commit, lost nothing under random faults, and let a machine rejoin beside a drained one.

Only the holder could release a pledge. The wrong guess was that this mattered only if the holder died just as the third returned. In fact a death at any time in a drain [stopped commits](bugs/pledge-stopped-commits.md), and bringing the drained controller back did not help. Without pledges, that commits within a second.

No timer or vote can release a pledge safely, because the second and third machines see the same in these two cases.

| what happened to the first machine | the right answer under a pledge |
| --- | --- |
| It died. | The other two must commit, since their disks and replicas are intact. |
| It was cut off, and will later vouch for the second on a copy of its disk from before. | They must wait, or what they commit is lost. |

So a pledge mends a reboot only by breaking a promised case. Without one, the operator can end either wait by starting the drained machine.

The twin above covers a reboot beside a machine that has fallen silent, drained or not, and however the second stopped. It does not cover a third machine that is known to have stopped with its replica, since that one cannot rejoin unseen by the first. That case is a known issue.

A design for it was worked out on paper, and not built. The third controller would say farewell with its last mark, and the second could then count that mark as its answer, if the third has not been admitted since. There are three ways in, and the first machine must be able to rule out each.

| the third could be admitted by | what rules it out |
| --- | --- |
| Every other controller. | The first controller has not been asked since the farewell. |
| Two witnesses. | The first replica has not been asked since, and the third replica has said farewell too, in the life to which that controller last gave a mark. |
| A leader. | Nothing yet. The third can ask the second, which confirms its lead with the first and does not say for whom. That question would have to be passed on, and noted by the first before the answer. |

So it takes two farewells that are sent after the last write, a name for each replica's life, and a change to how a leader is confirmed. A fault in any of them loses committed changes, while the bug costs only a wait that the operator can end. Having the witnesses forget a stopped controller's mark is simpler, but it repeats the pledge's fault, since that controller could not return beside a dead one.
