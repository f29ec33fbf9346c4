# Doubt about true time made the neighbouring windows partial

**Found by** the project's own simulator, in seeds 33021048, 33021235, 44000338 and 1005002138. It is open.

**How it showed.** A window that nothing had disturbed was partial, because "true time is uncertain".

| seed | window | the collector's doubt | its reason |
| --- | --- | --- | --- |
| 33021048 | 89 | until 88.44 | It had started in congestion, and a lost packet spoilt its first calm pings to one controller. |
| 33021235 | 92 | from 94.59 | A controller died in congestion, and one of the other two was no longer measured well. |
| 44000338 | 126 | until 125.23 | It had restarted in reach of one controller only, which had restarted too. |
| 1005002138 | 112 | until 111.48 | The same. |

**Cause.** The doubt was right each time. But `handle_doubtful_time` marks every window that is still open, and the one after the present second.

**Why it is open.** No fix was tried. A collector that doubts its time does not know how far off it is, so its records may belong to a window on either side. A narrower mark needs a bound on that error. Without one it risks a wrong count in a complete window, to save a few partial ones.

**Test.** `known_issue_a_moments_doubt_...` in `crates/collect/exporters/tests/routers/lag.rs`.
