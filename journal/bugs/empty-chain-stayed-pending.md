# A rule that could hit no packet stayed `pending` in nftables

An independent, model-run test of edges, hooks and alerts found this.

Once the source of a rule's only match was trusted, the edge said that the kernel did not have it.

A chain with no rules got no digest, and so never passed for ours.

Every listed chain now has one.

The test is `a_rule_whose_only_source_is_trusted_is_installed_in_nftables`.
