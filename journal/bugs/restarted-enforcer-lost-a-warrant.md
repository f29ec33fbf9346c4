# An enforcer's restart lost the proof of an uncommitted filter

**Found by** a model-run tester.

**How it showed.** While commits waited, the controllers and the enforcer were restarted. The first leader's set then took the filter off a hidden flood.

**Cause.** Only an upgrade handed provisional filters over. After any other restart they passed for committed ones, which no edge presents for adoption.

**Fix.** They are saved with their warrants when the enforcer stops, and once their commit is a second overdue. That is a new table in its database. They may be from an old disk, so they carry no more authority than the saved set. A kill within 2 s of the filter, together with every controller, still loses it.

**Test.** `a_provisional_filter_keeps_its_warrant_through_a_stop_and_once_it_is_overdue_through_a_kill` and `edges/restarted_enforcer_drops_an_uncommitted_filter`.
