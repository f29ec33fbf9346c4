# A late end kept its request's date for hooks, and when no edge was heard

**Found by** reading the [first fix](late-withdrawal-cuts-the-record.md), which left both cases out.

**How it showed.** A filter stood for as long as its withdrawal waited, but `rule.end` gave the time of the request. So did the record if the enforcer was down at the commit.

**Cause.** Only the edges that were heard at the commit could show that nobody had committed it earlier. The event was sent at once, and was never corrected.

**Fix.** The doubt is kept. An edge that returns repeats when it had each version, which settles it. A leader whose term spans the commit needs no edge, since nobody else can have committed it. The new date also goes into the undelivered event, whose `id` stays the same.

The opposite fault is to move an end that was prompt. So an edge that no longer remembers the version before counts as having heard, and a leader that loses its term loses its claim.

**What cannot be told apart.** A new leader finds an end in its log, and hears from no edge. The former leader may have committed it at once and told the edges, or may have died first. The log is the same in both cases. The request's date then stands, and the record's figures are lower bounds. Hooks do not wait for the edges beyond 4 s, since later events queue behind that one.

**Cost.** After a late commit or a restart, a hook's events can wait up to 4 s. Any other end can wait one more look, which is 50 ms.

**Tests.** `regressions/edges/late_end_with_no_edge_keeps_its_date.py`, `a_late_end_is_dated_by_what_the_edges_say`, `a_leader_that_hears_no_edge_dates_only_its_own` and `an_end_that_is_held_back`.
