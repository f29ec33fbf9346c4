# Under frequent faults, few records had upper ends

**Found by** a model-run soak with a fault every 6 s.

**How it showed.** Only 37 of 3,063 records had upper ends. The others' figures were true, and marked as lower bounds.

**Cause.** A record spans at least a minute, and has upper ends only if every router and edge accounts for each of its seconds. In a new soak with no staged faults, 54 of 105 automatic rules' records had them. Every incomplete second there was one of four, in which the load's own sFlow senders had stalled and the windows were partial too. The rest ended in mid-flood, or within seconds. Outbound and unlisted alerts never have them, as the manual says.

**Why no fix is possible where a second is lost.** Take two runs that differ only in a second whose export or counters are lost. In one the target gets nothing then, and in the other a pulse of any size. The cluster receives the same bytes, and the true peak, volume and duration differ without bound. A duration's only upper end is the record's own length, which it gives.

Ignoring gaps after a flood's last known second would give most records upper ends, and make them false for pulsing floods. So a record keeps its lower ends and says `≥`.

**Test.** `a_second_that_nobody_reported_leaves_only_lower_ends` plays both runs, and the one with the gap.

## What remains

An independent, model-run test of recent fixes found a case in which nothing is lost. One restart of an nftables enforcer, 20 s after the flood, removes every upper end (3 of 3 runs). The kernel kept its counters, and a pulse would have raised them, so the argument does not cover it. No fix has been tried. `edges/enforcers_restart_takes_the_upper_ends` is expected to fail. On an overloaded machine its control had no upper ends either in one run, which counted 3,176 of 3,200 packets. That was not traced.
