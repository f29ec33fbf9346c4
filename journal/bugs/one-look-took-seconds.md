# Behind odd routers, one look took seconds

**Found by** an independent model-run test of strain. With forty odd routers at a time, a sound router's floods were no longer blocked.

**Cause.** One proof makes running sums for every pair of a sampling rate and a band of slack, over up to 160 s. A wide target or a customer's total does that again for each narrower target that has crossed. [Sharing the time](../shares-of-time.md) between looks does not shorten one.

**First fix.** A judgement has an allowance of about a tenth of a second. Past it, it makes fewer tests, and takes every crossing of a narrower target for that target's own flood. Both can only put a block off.

| one run each, with the whole cluster on four shared cores | the sound router's floods | filters | largest replica seen |
| --- | --- | --- | --- |
| shares of time alone, 150 s | The first took 4.1 s, and none of the other 19 was blocked in 6 s. | 966 | 659 MiB |
| with the allowance, 100 s | One took 3.1 s, and the rest were in time until about 75 s. The last four were not blocked in 6 s. | 6,364 | 535 MiB |
| the same, beside a test suite | Eleven were late, from the twelfth second on. | 4,658 | 510 MiB |

**Second fix.** Judging the customer's total still took 0.7 to 1.2 s of processor time in one step, since it reads all of the customer's traffic. That now runs [on another thread](../dossiers.md). A profile then showed steps of up to 0.4 s in readings of the odd rows, each of which goes through thousands of logs. A late attribution to so broad a target is no longer weighed, and its routers count as carriers, which can only hold a rule longer. Repeated readings are paced by the logs that they go through.

| one run each, on eight idle cores | the sound router's floods | largest replica seen |
| --- | --- | --- |
| before | Nine were late from 93 s on, and seven of those were not blocked in 6 s. | 553 MiB |
| after | None was late. Every tenth was printed, and took 0.4 to 1.1 s. | 735 MiB |

Memory rose throughout both runs, which are shorter than the 160 s for which logs keep traffic. No longer run was made.

**Test.** `regressions/stress/odd_routers_stall_a_shard.py`, the tests in `crates/shard/alarm/tests/detection/dossiers.rs`, and `no_mix_of_rates_and_slack_makes_one_look_take_long` in `turns.rs` beside it. Only the script covers the readings.
