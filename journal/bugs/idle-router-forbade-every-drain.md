# An idle router forbade every drain

**Found by** an independent, model-run test of recent fixes.

**How it showed.** A standby sFlow agent sent only counters, to both collectors, and neither could be drained.

**Cause.** A router with no known sampling rate counted as unreadable.

**Fix.** An sFlow agent needs none, since each of its samples carries one.

**Test.** `regressions/ops/idle_router_forbids_every_drain.py`.
