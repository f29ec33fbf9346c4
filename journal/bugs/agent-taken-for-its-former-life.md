# After its collector restarted, an agent was taken for a copy of its former life

**Found by** an independent model-run test with real exporters.

**How it showed.** pmacct was restarted three times, and then its collector. Windows held nothing for about 30 s, and a flood was blocked after 17.5 s.

**Cause.** The new collector gave the agent the name of its first life. That feed then seemed to have sent beside the later lives, so their different uptimes passed for a path's delay.

**Fix.** A feed that is new again, with another clock, has met none of the feeds that ended before.

**Test.** `an_agent_that_gets_its_first_lifes_name_is_no_late_copy_of_its_second` in `crates/collect/collector/tests/streams/returns.rs`.
