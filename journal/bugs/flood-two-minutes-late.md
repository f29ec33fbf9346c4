# A flood that was exported over two minutes late was never blocked

Found by an independent, model-run test of detection. With 125 s of export lag, ten times the limit got no rule and no alert, although windows counted it.

**Cause.** The alarm lane looked back 120 s, and a sign had nine bits for its quarter second. Windows wait for 150 s.

**Fix.** It looks back 160 s, and a sign has ten bits.

**Cost.** A sign that is old, heavy, or weighs on a subnet or row takes one byte more.

**Test.** `routers::a_flood_is_blocked_behind_the_slowest_router_that_a_window_waits_for` failed before. On real processes `flood_two_minutes_late_never_blocked` blocks in 0.15 s.
