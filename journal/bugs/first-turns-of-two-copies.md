# The first turns of two copies were added up

**Found by** new seeds of dual export.

**How it showed.** Two copies from two addresses, each sent once a second, got 0.75 times a limit blocked within two seconds of their start (seeds 4135, 100325 and 200662).

**Cause.** Records with no times linked only feeds that had been heard at the same time, and two first turns have not. A turn that had waited for its router's clock also got six single records in its clues, where its second was due 62.

**Fix.** Varied records link the feeds that sent them within one turn. Clues are sized by the time of sending too.

**Cost.** None is known.

**Tests.** `the_first_turns_of_two_copies` and `slow_copies_are_linked` in `crates/collect/collector/tests/streams/seeded.rs`.
