# A complete window behind pmacct's sFlow can still be far off

**Found by** a developer who ran `routers/sfprobe_blocks_a_floods_neighbour` many times on an overloaded machine. It is still open.

**How it showed.** A host with 750 packets a second was never blocked, but in 4 of 25 runs it had complete windows with 2 to 1,476 packets. One of the twelve runs before [the fix for counters](counters-between-turns-blocked-a-steady-host.md) failed, and three of the thirteen with drafts of it.

**Cause.** It was not found. The worst run's datagrams gave the same verdicts with and without the draft in a replay, which did not show the fault. No fix was tried, and no test shows it every time.
