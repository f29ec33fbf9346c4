# Behind odd routers, one look took seconds

**Found by** an independent model-run test of strain. With forty odd routers at a time, a sound router's floods were no longer blocked.

**Cause.** One proof makes running sums for every pair of a sampling rate and a band of slack, over up to 160 s. A wide target or a customer's total does that again for each narrower target that has crossed. [Sharing the time](../shares-of-time.md) between looks does not shorten one.

**Fix, in part.** A judgement has an allowance of about a tenth of a second. Past it, it makes fewer tests, and takes every crossing of a narrower target for that target's own flood. Both can only put a block off.

| one run each, with the whole cluster on four shared cores | the sound router's floods | filters | largest replica seen |
| --- | --- | --- | --- |
| shares of time alone, 150 s | The first took 4.1 s, and none of the other 19 was blocked in 6 s. | 966 | 659 MiB |
| with the allowance, 100 s | One took 3.1 s, and the rest were in time until about 75 s. The last four were not blocked in 6 s. | 6,364 | 535 MiB |
| the same, beside a test suite | Eleven were late, from the twelfth second on. | 4,658 | 510 MiB |

**Still open.** A profile of the last run had 67% in judging the customer's total. That reads and sorts all of the customer's traffic in one step, and its rest is counted from the step's start. It has to be made in several steps, or on another thread, as a rationed replica's carpet has.

**Test.** `regressions/stress/odd_routers_stall_a_shard.py`, which is expected to fail, and `no_mix_of_rates_and_slack_makes_one_look_take_long` in `crates/shard/alarm/tests/detection/turns.rs`.
