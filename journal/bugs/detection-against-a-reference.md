# Holding detection to a plain reference

The faults of width and protocol that an independent, model-run test of detection found were each shown by one script. `crates/shard/alarm/tests/detection/reference.rs` draws networks of the same kinds: one to three shards,
rates from 1 in 500 to 1 in 16,384, lags up to 8 s, ordinary traffic, an operator's rule or a never-block range with its own flood, and a paused collector. The reference sums every sample in true time, with no lane and no logs.

| property | wrong of 150 seeds, on the detector of 0.4.0 | of 500, after the fixes |
| --- | --- | --- |
| A flood that one router shows is stopped in time, whatever is added | 3 | 0 |
| Floods on single addresses get those, in their own protocol | 43 | 0 |
| A carpet gets one rule, in its own protocol | 38 | 0 |

The second property was at first too strict. If a part of ten host floods arrives seconds before the rest, is under the hosts' limit and over their subnet's, it is a carpet for all that anyone can know by the deadline.
The reference now allows a wide rule just then. That excused five of the six seeds that first failed. The sixth was [a real fault](host-floods-blocked-their-subnet.md).
