# Listed as bugs, but limits of what export shows

**Found by** the project's own checks and by reading. They had no tests. Each was read against the interface, and moved to
`docs/flow-export.md`, `docs/routers.md` or `docs/dual-export.md`. Nothing was changed in the code for them.

- **Minutes are complete from a router's eleventh silent minute.** The interface says that a silent exporter makes windows partial for ten minutes, and then shows in health.
- **An sFlow agent's loss of under 19% of its samples.** The bound is on the samples that are exported, and this loss leaves no number or counter behind.
- **A wiped collector's silent routers, if no replica has its roster.** The interface says that a collector with no exporter closes its windows empty.
- **A window waits for the larger of a timeout and a lag.** The interface asks for the timeout, else the lag, and says what a later record does.
- **A v5 rate of 20,000.** The format gives those bits to the mode, so the same header is also a true 1 in 3,616. The windows are partial, and the higher reading could be a false block.
- **An open window 0.2% too high after a collector's start.** It was seen once, settled as partial, and the window before it was lower by more than that. The interface lets a router's first seconds hold records that belong next door. It was not reproduced.
- **Two independent samplers on one interface.** They share no record, like the halves behind a balancer, which must add up.

A rate that has become denser is such a limit too. Four times the records at the old rate are the same bytes as a flood, and the
interface says that announced rates are believed. See [declared routers](../declared-routers.md#a-denser-sampling-rate).
