# A retired enforcer that restarted kept its routes

An independent, model-run test of edges, hooks and alerts found this.

An enforcer was retired while its GoBGP was paused, and then restarted. The router still blackholed a host 30 s later.

The first farewell saved an empty set. Later ones were ignored as no news, and a set from the disk may remove nothing.

A farewell is now ignored only once this process has had one.

The test is `a_retired_enforcer_that_restarts_before_it_could_clear_its_edge_still_clears_it`.
