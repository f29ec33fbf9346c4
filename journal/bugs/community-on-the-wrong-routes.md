# An order's community was on no route, or on another's

**Found by** a model-run tester.

**How it showed.** A host that was blocked whole had no route with its admin's community. A responder who repeated an admin's match removed its community, and a responder's port went out under the admin's. Two nested rules with 256 communities each made a route that GoBGP did not send, and the rule was `installed`.

**Cause.** A route for all traffic swallowed the other matches, and single ports shared a route. An equal order always took the earlier one's place.

**Fix.** A match with communities keeps a route of its own, at the cost of one place in the budget. An order that names none takes none away, so only `--replace` or a withdrawal clears them. A route takes at most 280, and its rule then says so and stays `pending`.

**Test.** `an_orders_communities_are_on_a_route_that_does_just_what_it_orders`, `an_order_keeps_its_communities`, `edges/ordered_community_is_on_no_route` and `edges/responder_strips_an_admins_community`.
