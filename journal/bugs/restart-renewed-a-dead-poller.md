# A restart renewed a dead poller's ten minutes

**Found by** an independent, model-run test of recent fixes.

**How it showed.** An enforcer restarted 300 s after a poller had stopped, and still held a rule for it at 695 s. No release had this.

**Cause.** The enforcer saved who its pollers were, but not how long they had been missing.

**Fix.** It saves that too, which costs a write every 5 s while one is missing. The time for which the enforcer is down does not count, since nobody can post then.

**Test.** `restarts_neither_renew_nor_shorten_a_dead_pollers_ten_minutes`.
