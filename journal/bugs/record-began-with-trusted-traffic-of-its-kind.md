# A rule's record began with trusted traffic of the flood's own kind

**Found by** a reading of an earlier fix.

**How it showed.** A trusted transfer that began up to two minutes before a flood of the same kind would be recorded as that flood's start.

**Cause.** The seconds before a detection come from windows, which hold trusted traffic. The earlier fix told the two apart by kind.

**Fix.** That guess by kind is gone. If the plan has trusted sources, or never-block addresses in the target, a second that is over the limit counts only as far as the aggregators' reading of it shows, since readings leave both out. An alert has no readings, so its record still holds trusted traffic, which is a known issue.

**Test.** `a_rules_record_does_not_begin_with_a_trusted_transfer_of_any_kind` replaces the test of another kind. It keeps that case's figures, now feeds readings too, and failed without the fix.
