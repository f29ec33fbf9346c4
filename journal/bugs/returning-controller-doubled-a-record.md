# A returning controller made a second record of a new owner's attack

**Found by** an independent, model-run test of earlier fixes to attack records.

**How it showed.** After five minutes down, across a change of hands and two more reloads, the attack was listed twice for its new owner.

**Cause.** With that plan forgotten, the controller guessed the time of the change, which is part of the record's id. It took a peer's record only if that began later.

**Fix.** While its owners are in doubt, it takes up any peer's record of the same owner.

**Test.** `a_controller_that_was_down_across_a_forgotten_change_of_hands_takes_up_the_others_record`, seen to fail first, and `regressions/counts/returning_controller_doubles_an_owners_record.py`.
