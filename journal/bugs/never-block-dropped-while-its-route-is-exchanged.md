# At a full edge, a never-block address is dropped between two BGP updates

**Found by** an independent, model-run test of the edges.

**How it showed.** A reload added a never-block address beside another, so that one /31 route replaced a /32. With no route free, the router dropped the first address for 0.2 ms.

**Cause.** The new route needs a place, so `changes::between` withdraws the old one first, while the block stands.

**Fix.** None. This is a known issue, and no fix was built. Announcing first would pass the budget, which can cost the session and every block. Withdrawing the block first would let the flood through, and would have to take every route that the old one hides. Giving each range a route of its own, as 0.4.0 did, takes more routes, and still has the gap when a range is widened.

**Test.** `regressions/edges/never_block_dropped_while_its_route_is_exchanged.py`, which is expected to be wrong.
