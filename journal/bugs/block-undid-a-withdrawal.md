# A block undid a withdrawal, or lost an order

**Found by** independent, model-run tests of the dashboard and of clients' records.

**How it showed.** A narrow match that was added after a withdrawal ended its hour of suppression, and the withdrawn drop was back in 8 ms. A block with the `revision` of a withdrawn rule was taken. Of two rate limits in one request, one was dropped without a word.

**Cause.** A block ended its target's suppression on purpose. A revision was checked only if there was a rule, and a request was refused only if all of its matches were in vain.

**Fix.** A suppression outlasts an operator's rule and its end. A withdrawal that states no time does not shorten it. A revision whose rule has ended is refused, and a review gives one even for an automatic rule. A request is refused if a stricter order holds any of its matches.

**Test.** `a_suppression_outlasts`, `a_block_is_refused_if_the_rule` and `a_request_is_refused_whole` in `crates/control/rules`.
