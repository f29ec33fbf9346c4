# An sFlow stream that thinned, or paused by habit, passed for stalled

**Found by** an independent, model-run test of routers and their export. After one flood ended, or the rate went from 1,000 to 8,000, twice the limit for two seconds was not blocked and windows stayed partial. An agent with a pause of 169 ms in every second had complete windows revised upward when its traffic rose.

**Cause.** The samples that a thinner stream no longer sent were booked as a debt, and a stream in debt was not allowed to learn its new pauses. So the stall fed itself. Seconds later it grew long, and spread samples back to its first pause, whose window had closed.

**Fix.** A stall needs a backlog. If its pauses recur, or the stream stays thin, and no backlog has come, the stall is dropped and what it saw becomes the stream's habit. A sparser sampling rate scales the usual pace at once. Samples are spread over a silence only if windows have waited for it. A pause counts only the samples that were due beyond the usual pause.

**Tests.** `crates/collect/exporters/tests/routers/agents.rs`. Before the fix 46 of 100, 43 of 60 and 50 of 60 seeds failed in the three tests.

**What failed.** Calling a stream thin after 400 ms blocked 0.75 times a limit, where other traffic pauses for 300 ms during a real drain. It is 800 ms. Measuring that time by where samples are placed let a step ahead pass for a thin stream. It goes by the agent's own time.

**Left.** In 3,000 new seeds of each of the first two tests, three floods were missed and eight runs had a partial window. They were not traced.

**Two inputs with the same bytes.** An agent that is starved to a trickle for a second, with no long silence, and then sends all that it owes, looks like traffic that dips and then floods. It has not fallen silent, so it is believed.

**In a whole cluster.** The simulator's seed 33000603 has an undisturbed agent called stalled, with its faults left out too. A flood through it is blocked in second 90, another begins in second 92, and the windows between are partial. That fits a thin stream followed by what looks like its backlog, but was not traced further. It is open, as `known_issue_windows_after_a_stream_thins_are_complete_in_a_whole_cluster`.
