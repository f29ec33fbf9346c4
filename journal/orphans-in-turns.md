# Orphans in turns

**Problem.** In [the tier-1's fourth run](tier-1.md#the-fourth-run), no rule was committed from the first storm on. The 2,000 edges sent 681 MB a second, against 41 in the run before. Each controller spent two cores on reading and hearing orphans, which are provisional filters that no commit has followed. Every edge had the same hundreds, and listed them all with their warrants each second. That starved the commits which would have settled them, so the state lasted until the run ended.

| option | against |
| --- | --- |
| List each orphan less and less often. | The first listing alone is a gigabyte. |
| Leave the warrants out until a controller asks. | It is still millions of lines a second, and takes a new message. |
| List a rotating few each second. | An orphan that one edge has among 3,000 would be heard every six minutes, and its hearing would never end. |
| Have the replicas merge orphans, as they [add up drops](adding-up-reports.md). | It is the exact answer, but adoption after a loss of all controllers would then need the replicas too. |
| **Each edge lists a small share each second, and all of its orphans in its own turn.** | Chosen. 32 edges have their turn in each second, and all shares come to 16,384 orphans. |

An orphan that many edges have is still heard in its first second. The danger is to dismiss one before the only edge that drops its flood has spoken. An edge that keeps any back lists its whole share, so a controller can tell, and then waits for a whole round before it dismisses anything. With up to 32 edges, or with a few orphans, nothing changes.

The price is that after a storm a needless provisional filter can stay for a round, which is 13 s with 400 edges and 63 s with 2,000. A later review found that it can take three, and that an edge which misses its turn goes unheard. That breaks the promise that stray filters go within 10 s, so 0.8.0 had it as a known issue. It was kept, since without turns 2,000 edges stop every commit.

## Asking in place of turns

The round was waited for because any one edge might know better. But its drops already come in the replicas' sums, and the only other thing that it can add is that its filter once dropped something. So merging orphans at the replicas is not needed, and adoption does not come to depend on them.

An edge now lists a new random sample each second, with those that have dropped something first. If a sample has an orphan that no whole list has lately had, the leader asks that edge for all, and asks at most 16 edges in a second. Most have the same orphans, so the first few lists stand for all. While any edge lists only a sample, a hearing takes 3 s in place of 1.5.

In a test of the decider with 2,000 edges, 300 shared orphans and 200 more at one edge are all settled within 8 s, with under 30,000 lines a second. The 100 that had dropped something at only that edge are adopted. It cost one new message. An edge with a few orphans of its own among hundreds of shared ones may be asked only once those are gone, which can take a second hearing.
