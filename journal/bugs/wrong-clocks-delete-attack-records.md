# Wrong clocks deleted every attack record

**Found by** an independent, model-run stress test.

**How it showed.** All clocks ran 31 days ahead for 45 s. Afterwards no controller had any record.

**Cause.** Records expired by the clock alone. Saved minutes had a second test, and records did not.

**Fix.** A controller notes each minute in which it runs, and gives those to the archive's own `expiry`. A record goes only when the clock says so and the controller has run for a whole retention since. After an upgrade or on a new disk, old records therefore stay for up to one retention longer.

**Test.** `records_age_only_as_the_controller_runs_whatever_the_clock_says` in crates/control/attacks tests the new rule, and so could not be run on the old code. `regressions/stress/wrong_clocks_delete_attack_records.py` shows the bug itself.
