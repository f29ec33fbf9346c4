# More failures from new seeds and overload

The known issues were written from one batch of seeds each. Further batches showed that several were too narrow.

## The simulator

Seeds from offset 520,000 in eight ranges ran on the behaviour of 0901a986. Most failures were of [known kinds](final-seeds-0.6.0.md). These were not:

| seed | what fails |
| --- | --- |
| 1000520296 | A window that is 20 s old is said not to exist. |
| 2000520070 | An open window does not list a silent router. |
| 1000521055 | An undisturbed window is not complete within 4 s. |
| 4010520682 | A router that joins in a flood's last second counts as its carrier, and holds the rule. The check may be at fault. |

The mends to [records' seconds](whole-seconds.md) shifted seeds 500085 and 500870, which now pass although their faults remain. Seed 5000500904 shows the second fault. No other seed is known for the first, so it has no test.

## Flow records' clocks

Six checks ran 6,000 seeds each from 140,000,000, on 0901a986. The three that are not in the table had no failure.

| check | seeds, less 140,000,000 | what is new |
| --- | --- | --- |
| `cancels:close` | 344 | The router behind this false block sends every 100 to 340 ms. |
| `windows:ipfix` | 5544 | It has no clock step, only a queue, a delay's end and a slower path. |
| `cache_burst` | 145, 1511, 2569, 3442, 4285 | 1511 and 3442 have even scans. |

## Overload

These were single runs of `--preset crowd` on trial builds, whose routers fell behind. 0901a986 was not run beside them.
On 16 and 10 cores the slowest victims took 30 to 34 s, and up to 3,600 were missed. With 0.35 of a core for each replica, 10,471 victims and 60 of 150 other floods were missed.

## One balance for copies

`experiments/one-balance.patch` replaces three memories of a fixed order with one balance for each pair of exports, and makes `staged-fleet` pass with seed 60602.
A trial build with it had [low complete windows](surges.md#a-wrong-answer) in three of three held surges, against two of eight without it. That build had other changes too, so the cause is not proved. A wrong count is worse than a late end, so the patch is not applied.
