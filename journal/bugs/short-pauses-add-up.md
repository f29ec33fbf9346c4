# An agent's many short pauses got half of a limit blocked

**Found by** an independent, model-run test of exports.

**How it showed.** An agent was stopped for 300 ms in every 320, and then sent its backlog. Two steady hosts were blocked, and complete windows were low.

**Cause.** The pauses became the agent's rhythm, and the samples that it owed were forgotten.

**Fix.** What such an agent [owes](../arrears.md) is no evidence when it comes, and its windows are partial. That leaves hosts which grow during the pauses, slower drains, and the long drain of an agent's only host unprotected. A first fix hid floods behind pulsing traffic, and was undone.

**Cost.** A short flood that comes straight out of its own host's pulses [can be missed](../arrears.md#cost), and a lasting one [waits for 2 s or more](pulses-hid-a-lasting-flood.md), unless the agent sends counters between two pulses.

**Tests.** `a_backlog_from_many_short_pauses_blocks_nobody` and `exports/starved_agent_blocks_a_steady_host`. `traffic_that_has_come_in_pulses_hides_no_later_flood` guards against the opposite fault.
