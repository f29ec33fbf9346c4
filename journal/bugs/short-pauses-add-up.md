# An agent's many short pauses got half of a limit blocked

**Found by** an independent, model-run test of exports.

**How it showed.** An agent was stopped for 300 ms in every 320, and then sent its backlog. Two steady hosts were blocked, and complete windows were low.

**Cause.** The pauses became the agent's rhythm, and the samples that it owed were forgotten.

**Fix.** There is none yet. Adding the pauses up to one stop hid floods behind faultless agents, and [was undone](../hidden-backlogs.md#why-both-were-undone).

**Test.** `known_issue_a_backlog_from_many_short_pauses_blocks_nobody_and_is_in_no_complete_window`, and `exports/starved_agent_blocks_a_steady_host`.
