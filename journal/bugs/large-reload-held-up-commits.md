# A large reload held up commits, and failed although it took effect

**How it showed.** Over links of 10 Mbit/s, a reload of 400,000 rows held up commits for about 20 s, and `reload` failed although the plan took effect.

**Cause.** The files and their plan were one entry of the log, and entries are committed in order. A leader gives its own proposal 5 s, whatever its size.

**Fix.** A change of over a megabyte is compressed, and committed in pieces of a megabyte, one after another. Other entries pass between them. A last, short entry makes the change take effect, and is judged as the whole one was. So a failure before it is certain to have changed nothing. Pieces that nobody completes are dropped after a minute. The pieces are decoded before the state is locked, because the blocking of floods reads that state.

**Measured** in simulated time, with 8 MB that do not compress, links of 10 Mbit/s and round trips of 400 ms. A commit takes 1.3 s there by itself.

| | one entry | pieces |
| --- | --- | --- |
| a reload at the leader | failed after 5 s, and took effect | succeeded after 27 s |
| a reload at a follower | succeeded after 18 s | succeeded after 42 s |
| the slowest other commit | failed after 5.7 s | succeeded after 3.5 s |

The reload itself is slower, since each piece waits for three round trips or more. A real plan was not compressed in the log before, so it now has fewer bytes to send.

**Not chosen.** A timeout that grows with the entry is two lines, and would have passed the old test. But every rule and alert would still wait for the whole transfer.

**A wrong guess.** The test first allowed another commit 3 s, for one piece on top of its own time. Beside a follower's reload it takes 3.5 s, and the test allows 4 s.

**Tests.** The two that begin with `a_large_reload` in the controller's tests.
