# A faultless agent's pulses hid floods

**Found by** a model-run tester.

**How it showed.** With pulses of a second and counters in every gap, four of eight floods were missed and four took 5 to 7 s. Of a pulse wave behind an idle agent, only the first two pulses were blocked.

**Cause.** Each gap lengthened one stall, so every sample could be as old as the first gap.

**Fix.** [Pulses and steps](../pulses-and-steps.md) has the design and its cost.

**Test.** `crates/collect/exporters/tests/routers/pulses.rs`, and `pulses_hide_floods_despite_counters` and `pulse_wave_behind_an_idle_agent_passes` in `regressions/routers`.
