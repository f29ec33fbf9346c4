# A restarted controller waits long for attack records

**Found by** both thirty-minute soaks, in [the final check](../final-check-0.7.0.md#long-runs).

**How it shows.** Controllers on empty, old and current disks took over 30 s to be ready seven times, and once two minutes. The machine was overloaded each time. 0.6.0 took up to 30 s on an empty disk.

**Cause.** They were waiting to copy attack records. Why that took so long has not been traced.

**Fix.** None was tried.

**Test.** The checker's `soak --seed 60601 --seconds 1800` shows it.
