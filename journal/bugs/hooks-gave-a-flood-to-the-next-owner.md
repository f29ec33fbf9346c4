# Hooks gave a flood to its target's next owner

An independent model-run test of customers' tokens suspected this, and a test of the ledger showed it.

A new rule or alert takes its customer from the newest plan, which is committed some seconds before it takes effect. A flood that was proved in between, or exported late, reached the hooks with the next owner's name beside its size and sources. Slack and PagerDuty also kept the earlier owner's peak after any change of hands.

The entry that settles whose attack a flood is now marks its rule and that rule's events as reassigned. Hooks leave out such a rule's peak and evidence, and a ban script's details name no customer. A first try cleared the rule's peak, but a test of that fix saw the edges' drops put it back.

The test is `hooks_do_not_give_a_flood_that_is_proved_as_its_target_changes_hands_to_the_next_owner`, and the script `edges/hooks_give_the_old_peak_to_the_next_owner`.
