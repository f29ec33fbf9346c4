# A pulse during a cut was forgotten when the site returned

**Found by** an independent, model-run test of the core.

**How it showed.** A collector that had no share of a flood saw a pulse while it was cut off, and returned 20 s before the rule was due to end. The rule ended 38 s after the pulse, whose windows were by then complete.

**Cause.** Readings come from alarms, which are not resent. The seconds of the cut were valued at the collector's share, which stayed zero.

**Fix, in part.** Attributions are resent. A running collector's seconds without alarms are now worth at least its largest attribution, and are read again if that rises. So the count starts again at the end of the cut, which is later than the pulse. A first version counted only alarms that were known to be lost, and missed the seconds that were mended before the first new alarm. A dead collector's share is unchanged, since attributions also hold the copies that another collector counts.

**Still open.** An enforcer sends each second's drops once, whether or not a controller hears them. A pulse that only its counters show is still forgotten. Sending them again was not tried.

**Test.** `a_pulse_that_a_collector_reports_after_a_cut_is_allowed_for` in `crates/shard/aggregator/tests/shard/evidence.rs`. `regressions/history/pulse_in_a_cut.py` is right, with `--both` too. `hidden_pulse_in_a_cut.py` beside it is a known issue.
