# `status` did not name a host that its script could not ban

An independent, model-run test of edges, hooks and alerts found this.

A FastNetMon script was all that blocked. A flood that an operator's fine match hit got no ban, and `status` did not say so.

Only rules wider than a host were looked at.

Hosts' rules are now named too. A ban would undo the operator's choice, so there is still none.

The test is `a_host_whose_only_order_a_ban_would_undo_is_named_too`.
