# One short gap a minute kept every rule

**Found by** model-run load tests on ten machines.

**How it showed.** None of about 2,900 due rules ended in ten minutes, and with faults the budget filled in 220 s. On one machine, a rule was still in force 128 s after its flood, while a collector, a router and an edge took turns to be missing for a few seconds.

**Cause.** Whatever had carried any of a flood stood for all of it in each second that it missed, even after it had returned.

**Fix.** A carrier that is back from a short gap [stands for its own peak share](../short-gaps.md). That rule now ends after 64 s, and one whose whole flood came through the missing collector stays.

**Test.** `a_carrier_that_is_back_after_a_short_gap_stands_for_its_own_peak_share`, `an_edge_that_is_back_after_a_short_gap_stands_for_its_peak_share`, and `rules/short_gaps_keep_every_rule`.
