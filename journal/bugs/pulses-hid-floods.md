# Pulsing traffic hid an sFlow agent's next floods

**Found by** an independent, model-run test of fixes to detection. No release had it.

**How it showed.** After 8 s of traffic in pulses, 9 of 24 short floods were missed behind faultless agents. After 30 s, lasting floods took up to 27 s.

**Cause.** The rule that added up an agent's short pauses took the pulses for a backlog, and the flood for its repayment.

**Fix.** That rule [was undone](../hidden-backlogs.md#why-both-were-undone).

**Test.** `routers/pulses_hide_an_agents_next_flood`.
