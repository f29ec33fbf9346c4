# A collector could be retired where its drain was refused

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The other collector lacked a quarter of the export, or was drained. Or the reload was refused, and the controllers were then restarted on the edited folder. Each time the collector was retired, and a flood passed.

**Cause.** A reload had a weaker check of its own, and a start had none.

**Fix.** A reload asks what a drain asks, and counts on no drained collector. A controller that starts cannot know who hears which router, so it takes no files that retire a collector. The ten minutes after a restore are excepted, since a restore's steps include such retirements.

**Cost.** A reload just after a router has moved waits until that has warmed up.

**Tests.** `only_a_reload_retires_a_collector`, and `regressions/ops/retire_trusts_what_a_drain_does_not.py`, which also takes `drained` and `restart`.
