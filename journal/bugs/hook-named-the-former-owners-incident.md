# A hook's event named the former owner's incident

An independent, model-run test of edges, hooks and alerts found this.

After a flooded host changed hands, the last JSON event had the new customer in the former one's incident.

The rule moves to its new incident when the plan takes effect, and that made no event.

The move now has an event of its own. The one that the reload makes, some seconds earlier, still has the former incident.

The test is `hooks_hear_of_the_incident_that_a_change_of_hands_brings`.
