# One long FlowSpec route took every filter off the router

An independent, model-run test with real routing daemons found this.

An operator dropped lists of UDP source ports on three nested targets, and limited the innermost's other UDP. BIRD ended the session, or GoBGP refused every change, another customer's block included.

The lists were repeated for the host and merged into one route of over 239 bytes, whose length was written in one byte. GoBGP refuses a whole request for one bad route.

A route now has at most 64 ports. A refused request is sent again in halves, so only the refused route waits, and `status` gives GoBGP's reason.

The tests are `every_route_for_random_nested_orders_reaches_the_router` and `a_route_that_gobgp_refuses_holds_up_no_other`.
