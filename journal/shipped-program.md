# The shipped program

The cluster's processor profile is flat, so better code from the compiler helps every role at once. A profile-guided (PGO) build needs a training run, which `cargo install` cannot make. `packaging/build-program` makes one, and the package and the image hold its program.

## How it trains

It trains at build time, on `scenarios/training.toml`, with a killed leader, dual export, long flows and a small storm. A committed profile would save five minutes, but it is tied to the compiler and goes stale with the code. Nothing is measured on that scenario.

- A process writes its counts as it exits, and the benchmark kills its nodes. `bench --stop-in-order` sends SIGTERM instead, and gives no result unless every node exits with success. Only the leader that is killed on purpose loses its counts.
- The script asks for a result and ignores its verdict, so a slow machine's late blocks do not stop it.
- The counting build uses the same Cargo profile, because symbols' names depend on it, but links its last crate with thin LTO. With `-pgo-warn-missing-function`, the last crate had no function without counts. The other crates were not checked in that way.

## What each setting gains

The load was `bench --preset carrier --scale 0.5 --kill leader --seed 311 --seconds 30`, on 32 idle cores, with 2051291e's nodes. The builds took turns, and one plain build played the routers for all. `experiments/build-variants` builds them, and `experiments/time_builds.py` plays them.

| build | M records a CPU-second | p99 of time to block | longest | MB |
| --- | --- | --- | --- | --- |
| plain release, with thin LTO | 0.569, 0.576, 0.587 | 644, 650, 646 | 782, 695, 2,114 | 103 |
| fat LTO | 0.626, 0.608, 0.623 | 649, 649, 645 | 3,211 (late), 2,689, 753 | 78 |
| PGO | 0.662, 0.644, 0.662 | 638, 643, 648 | 676, 705, 1,244 | 97 |
| PGO and one codegen unit | 0.664, 0.651, 0.662 | 644, 647, 651 | 1,206, 2,474, 5,686 (late) | 69 |

PGO with fat LTO had not linked in time, so it ran on another machine, whose host was busier.

| build | M records a CPU-second | p99 | longest | MB |
| --- | --- | --- | --- | --- |
| 0.7.0, one run | 0.497 | 676 | 1,200 | |
| plain release, one run | 0.575 | 683 | 2,959 | 103 |
| PGO | 0.629, 0.649, 0.639 | 649, 649, 836 | 1,134, 6,840 (late), 1,192 | 97 |
| PGO and fat LTO, as shipped | 0.636, 0.651, 0.631 | 684, 677, 661 | 1,269, 2,128, 4,579 (late) | 75 |

- **PGO alone gains 15%** on the first machine, and about 11% on the second.
- **Fat LTO alone gains 8%, and nothing that we could measure on top of PGO.** It makes the file 22% smaller, and a node's memory is no greater. We ship it for that, since a package is built once. It takes the last crate from about 2 minutes to 15, on one core. `CARGO_PROFILE_SHIPPED_LTO=thin` leaves it out.
- **One codegen unit gains nothing** under PGO with thin LTO, and takes the counting build from 288 s to 602 s. It is left out. We have no figure for it with fat LTO.
- The plain release profile stays as it is, since fat LTO would take its build from 4 minutes to about 19.

Each of the four late runs had one late flood, and in three it was 10.1.136.1. They came with and without PGO.

One run had the shipped program play the routers too. It gave 0.599, with a p99 of 1,695 ms and 12 of 21 windows complete. The host withheld 89 s of processor time during that step, so the run cannot say whether the player matters. Compare builds with one player.

Code that the training never reaches may be optimised for size. `check` on 520,000 rows took 1.9, 2.9 and 1.8 s as shipped, and 2.0, 2.4 and 2.3 s plain. No other command was timed.

## How long it takes

From a fresh checkout on 32 cores, the counting build took 189 s, the training 125 s and the final build 988 s. An earlier script had not ended after 30 minutes, and one link with fat LTO takes half of that. CI packs a plain release build, and only lints this script.
