# One step of an IPFIX clock hid a flood of two seconds

**Found by** a model-run tester.

**How it showed.** Of 24 floods of 2.1 times a limit with a step in their first 0.4 s, 17 were missed.

**Cause.** The fence took up to a second of the flood, and the rest had a second of slack.

**Fix.** A prompt router's records are placed by their arrival just after a step. [Pulses and steps](../pulses-and-steps.md) has the design.

**Test.** `one_step_hides_no_flood_of_two_seconds` in `crates/collect/exporters/tests/routers/steps.rs`, and `regressions/routers/ipfix_clock_step_hides_a_flood.py`.
