# One lull let an agent's later pauses block its hosts

**Found by** a model-run tester, before any release had it.

**How it showed.** An sFlow agent had a lull of two seconds. Sixteen seconds later it was paused again and again, and four of four hosts at half their limit were blocked.

**Cause.** The lull made [pulses](../pulses-and-steps.md) likely, and only the next long silence ended that.

**Fix.** It ends once the traffic has lasted ten seconds. Such pauses within those ten seconds can still block a host.

**Test.** `regressions/routers/old_lull_lets_a_paused_agent_block.py`.
