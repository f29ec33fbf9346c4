# A quicker CI

**The problem.** `.ci/run` took 31 minutes on 32 cores, and most of that was waiting. Its three long steps ran one after another: the builds, `cargo test`, which runs its 80 binaries one at a time, and 484 scripts that last 40,000 s together but use only 12 CPU-seconds each. Five scripts were also wrong in one run on a busy machine, and right when played again.

**The limit.** The work is about 19,000 CPU-seconds, or ten minutes of 32 cores. The longest scripts wait eleven minutes, for alerts with `for: 10m` and for a day of minutes in fast time. So the release build plus those eleven minutes is the floor, unless those scripts are replaced.

**What changed.**

- The release build has the processor first, and the long scripts start as soon as it ends. Compilers and tests in simulated time run beside them under `nice`. The short scripts follow the tests, two to a core.
- nextest runs all binaries' tests side by side.
- The earlier releases are built once and kept. On a fresh machine the scripts wait for them.
- A script's files are in memory, since the debug build's writes could stall its nodes' syncs.

**Routers that are held up.** A router that wakes late sends a bunch, which is a real flood, or leaves traffic out. There were three ways to notice that.

| option | outcome |
| --- | --- |
| Add a check to each rig. | There are 37 rigs, and about 30 scripts pace their own routers. Not built. |
| Let the script finish, and discard its verdict if a router was late. | That throws wrong answers away, and wastes the rest of the script's time. Not built. |
| Watch every thread that sends datagrams, and end the script before a late one leaves. | Chosen, in `regressions/rigs/pace.py`. No verdict exists yet, so none is discarded. |

The third start of a script is not watched. So a machine that stalls all the time gets the verdicts that it got before, and cannot make a run endless.

**What failed.** The first version started 128 scripts in one moment, and ran them all beside the tests. Its heavy work was over after 15 minutes, but the load reached 420. Routers were held up 125 times, and three scripts were wrong because their nodes or routers were starved. `nice` does not protect a script from 127 others. So scripts now start 0.3 s apart, and the short ones wait.

**Measured.** With three short scripts to a core, one cold run had its tests done after 13.5 minutes, and its long scripts after 14. The short ones took over five more, and a third of the processor time was stolen by the host meanwhile. One script with a margin of 40 ms was then wrong, so there are now two to a core. The goal of 15 minutes is missed: the tests in simulated time fill the machine for nine minutes, and the short scripts cannot run beside them.

**What the watch misses.** It sees a router that wakes late, and not one that is slow while it runs, unless the script gives `rig.ticks` a tolerance. An independent check also noted that a script which is ended may already have met a rare fault that it had not yet reported.

**Not done.** The ten-minute scripts could run their clusters in fast time and give the recorded metrics to `promtool`. They would then no longer meet a real Prometheus, so they were kept.
