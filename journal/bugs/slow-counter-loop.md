# Counters posted every 1.3 s blackholed a flood under the size

**Found by:** An independent, model-run test of the edges.

**How it showed:** A true 1.6 Mpps was measured as 2.08, and passed `blackhole_pps = 2M`.

**Cause:** The meter squeezed each report into one second, and escalation took that rate as proof, backlog included.

**Fix:** A report is spread back to the one before it. Between slow reports the last pace stands, or two edges that report in turn would never add up. Only the part that surely belongs to a second proves a size.

**Test:** `reports_that_are_over_a_second_apart_give_the_true_rate_in_every_second` in `crates/control/enforcer/src/meter.rs`, `drops_that_may_belong_to_earlier_seconds_prove_no_size` in `crates/control/rules/tests/lifecycle/account.rs`, and `regressions/edges/slow_counter_loop_blackholes_a_smaller_flood.py`.

A report after two silent seconds or more is still as loud as a pulse, since a simulated edge that reports nothing dropped nothing.
