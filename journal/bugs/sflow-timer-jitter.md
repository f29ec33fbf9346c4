# An sFlow timer's jitter got 0.7 times a limit blocked

**Found by** an independent, model-run test of routers and their export, with an agent that sends once a second, within 8 ms.

**Cause.** Two turns that left 990 ms apart fell into one span of the detector, which then held two seconds of traffic. The guard against that asked for stamps a whole second apart, skipped agents whose uptime has whole seconds, and knew a turn only by the exact stamp of its first datagram.

**Fix.** A span is crowded when the turns in it were sampled over more than 1.11 s. The last turn is then placed in the next span, if that is under 50 ms away, and is otherwise no evidence. Agents with no fine clock are judged by their arrivals.

Leaving out every crowded turn would have been simpler, but behind a one-second timer that is half of a two-second flood.

**Test.** `a_timers_jitter_does_not_get_even_traffic_blocked` in `crates/collect/exporters/tests/routers/agents.rs` failed in 68 of 100 seeds. Its neighbour checks that floods are still blocked.

**What failed.** At first an overtaken datagram made the next one seem to end a long turn, and moved it.
