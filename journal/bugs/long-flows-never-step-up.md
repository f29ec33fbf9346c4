# A flood in long flows never steps up

**Found by** an independent, model-run test of [proved steps](doubt-raised-a-step.md).

**How it shows.** Ten flows expire in turn, at 1.5 times a blackhole's size under an active timeout of 10 s, or at 4 times under 30 s. Their host is filtered, and is not blackholed in 100 s. A timeout of 5 s steps up. It was the same before steps needed a proof.

**Cause.** A step looked at the latest ten seconds, of which only a part had been exported by then.

**Fix.** The three seconds may lie as far back as the export has lagged, but [not before the last step down](../what-is-sure.md).

**Tests.** `export_that_comes_a_minute_late`, `late_export_does_not_bring_back` and `edges/flood_in_long_flows_never_steps_up`.
