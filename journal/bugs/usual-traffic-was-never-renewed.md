# A second vector took a service that the usual traffic lacked

**Found by** an independent model-run test of matches and totals.

**How it showed.** A game that had passed for 30 s of an attack got a match when another vector began, on 8 of 8 hosts. So did HTTPS that an order had just been dropping, if a replica had restarted under that order.

**Cause.** The usual traffic was taken once, and all that it lacked was a vector that cost nothing.

**Fix.** At a later vector, what the rule was letting through becomes usual if it has grown. Shapes show no vector in a class that an order has lately touched, and a replaced order's matches are remembered too.

**Cost.** A vector that has long passed under the limit looks like a service. Renewal alone then cost the whole protocol for 1.8 s, so the first usual traffic is kept and searched against too. That search's matches are taken if they spare all of the first traffic, unless the others do so too and hit at most half as much of the renewed. No refinement may hit more of the first. After such a vector, `collateral` is often null, where it was 0.

**Tests.** `a_second_vector_spares_a_service_that_began_during_the_attack`, `what_an_order_has_just_stopped_is_no_vector_of_the_next_flood`, and for the opposite fault `a_vector_that_has_long_passed_under_the_limit_is_stopped_when_it_grows`.

**Later.** For ten seconds after a choice, a new service was still taken for a leak, until there was [a fixed number of looks](../looks-after-a-choice.md). A replica that restarts under an order now learns from [the profile](../usual-traffic.md) what that hid.
