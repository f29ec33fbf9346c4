# A wide rule's drops were credited to a rule inside it

An independent, model-run test of edges, hooks and alerts found this.

A carpet's rule ended in mid-flood when an operator had a rule on half of its subnet.

Both rules had routes at one destination, and drops that were posted for it went to the narrower alone.

They now also raise the upper bound of each wider rule that has routes there.

The test is `drops_at_a_destination_where_a_wider_rule_has_routes_too_may_be_that_rules`.
