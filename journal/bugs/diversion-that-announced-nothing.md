# An admin's diversion announced nothing

An independent, model-run test of edges, hooks and alerts found this.

An admin diverted a /23 whose two /24s had rows of their own. The rule was `installed`, and the router had no route.

Inner rows that had not opted in were left out even for an admin, and an edge that was asked for nothing lacked nothing.

An admin's diversion now takes the whole target. Any other order for a step that comes to nothing leaves its rule `pending` at a real edge, with the reason.

The test is `rows_that_have_not_opted_in_are_diverted_by_an_admin_and_leave_anothers_order_pending`.
