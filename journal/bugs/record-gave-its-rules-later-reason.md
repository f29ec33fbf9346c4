# A record gave the reason for which its rule ended later

**Found by** an independent, model-run check of clients' records under faults.

**How it showed.** In six runs, controllers differed on `ended_because` of a record that a change of hands had ended.

**Cause.** The story is told from the rule as it is then, and the rule may have ended for its next owner.

**Fix.** The [first story now stands](ended-record-lost-its-sources.md), and five runs showed no difference. But even that one can be told late, so a record that does not end with its rule no longer gives the rule's reason or suppression.

**Test.** `a_record_that_a_change_of_hands_ended_never_has_its_rules_later_reason` in `crates/front/api`.
