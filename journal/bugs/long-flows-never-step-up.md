# A flood in long flows never steps up

This bug is open.

**Found by** an independent, model-run test of [proved steps](doubt-raised-a-step.md).

**How it shows.** Ten flows expire in turn, at 1.5 times a blackhole's size under an active timeout of 10 s, or at 4 times under 30 s. Their host is filtered, and is not blackholed in 100 s. A timeout of 5 s steps up. It was the same before steps needed a proof.

**Cause.** It was not traced. A step looks at the latest ten seconds, of which only a part has been exported by then.

**Test.** `edges/flood_in_long_flows_never_steps_up` is expected to fail.
