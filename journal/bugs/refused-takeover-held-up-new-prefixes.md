# One refused change of owner held up every new prefix

**Found by** a model-run tester.

**How it showed.** A customer announced addresses that were under another's rule. Every round was refused, and a third customer's new prefix got no row.

**Cause.** The second try left out only the rows that were gone.

**Fix.** A list that needs `--allow-removal` is cut into parts that stand alone, and sent again in halves. [The decision](../what-a-bgp-sync-may-conclude.md) has the options.

**Test.** `a_part_has_only_the_prefixes_that_would_go_along_with_its_widest`, and `regressions/ops/refused_takeover_holds_up_new_prefixes.py`.
