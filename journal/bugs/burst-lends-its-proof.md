# A burst lends its proof to a later doubt

**Found by** an independent, model-run test of [proved steps](doubt-raised-a-step.md).

**How it shows.** Randomly sampled floods at 0.9 times a blackhole's size rose to 5 times it for half a second. Nine of 200 were blackholed 3 to 29 s later, and none without the burst. An sFlow agent's stall or impossible records after a burst do the same. Before steps needed a proof, they did so with no burst.

**Cause, by the code.** Any span of up to 30 s may prove the size. The burst lifts such a span's mean, and the doubt then supplies three seconds in a row.

**Fix.** A span is judged [without its two fullest seconds](../what-is-sure.md).

**Tests.** `a_burst_lends_no_proof`, `chance_steps_no_flood_up` and `edges/burst_and_chance_blackhole_a_host`.
