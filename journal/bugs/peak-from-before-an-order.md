# An operator's rule had a peak from before it

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** A rule's record had a peak of 200 kpps, though that traffic had ended before its curve began. Its volume was the same figure. One of five further runs showed it again.

**Cause.** A record takes the seconds that the account still has from before its start, to find the flood's onset. All of them counted towards the peak, and a volume was never less than the peak.

**Fix.** An earlier second counts towards the peak only if it may have been flooded. With no flood, the volume is only what was dropped.

**Test.** `an_operators_rule_has_no_peak_from_calm_seconds_before_it` in `crates/control/attacks`.
