# A target's next owner got the earlier owner's drops in its record

**Found by** the project's own soak with rough faults, on seed 3304.

**How it showed.** Two hosts changed hands a minute or two after their floods, while their rules stood. The next owner's records had all of the first owner's drops, which were so counted twice.

**Cause.** A controller that learns of a change of hands from a peer's record takes over that record's head, but kept its own running sums of drops. That was found by reading, and a unit test shows it. The soak was not traced to it.

**Fix.** Those sums are cleared with the head, and then raised to the peer's.

**Test.** `a_controller_that_takes_up_the_next_owners_record_leaves_the_earlier_owners_drops_behind`, which failed before.
