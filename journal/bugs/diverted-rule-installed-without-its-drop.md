# A diverted rule was installed though no router had its drop

**Found by** an independent, model-run test of the connectors.

**How it showed.** At a full FlowSpec edge an order was rightly `pending`. Once its host was diverted too, the rule was `installed`, and the edge listed the drop.

**Cause.** A filter that had routes for a step was judged by those alone.

**Fix.** Only a blackhole stands for its whole filter. A diverted rule is `pending` while a filtering route is lacking, and the edge lists the matches that it has. A FlowSpec redirect replaces all but the matches whose action an operator chose, so it waits only for those. At first it waited for all, which `neither_the_widening_or_cover_of_a_redirect` caught.

**Cost.** None.

**Tests.** `edges/diverted_rule_is_installed_without_its_drop` and `a_redirected_rule_waits_only_for_the_matches`.
