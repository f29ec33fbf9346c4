# Bad pages on two controllers could lose every attack record

**Found by** an independent, model-run test of earlier fixes, from reading the code.

**How it showed.** A seeded test gave one controller a new disk, and zeroed a few pages of the other two's files. All 1,000 records were gone, and all three controllers were ready.

**Cause.** A damaged page sets the whole file aside, and nothing read that file again.

**Fix.** A new database first takes over every value of the old file that passes its checksum, with the reader of pages that saved minutes use. It answers no peer until then. Each record that it finds counts as a part, so it is copied from both peers too, and it is complete only for the seconds whose curve was found. Values that 0.3.0 or 0.4.0 wrote have no checksum, so only the peers can restore those.

**Test.** `records_outlive_bad_pages_on_two_controllers_while_the_third_is_refilled` and `a_record_that_lost_a_part_of_its_curve_everywhere_is_no_longer_complete` in crates/control/attacks, which both failed before.

**What failed on the way.** At first one controller's part was no news to another whose totals were the same, so a record whose details only one of them had found stayed without them.

**What is still open** is shown by `known_issue_a_record_that_an_earlier_release_...`.
