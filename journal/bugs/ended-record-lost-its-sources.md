# An ended attack record lost its sources

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A customer was renamed in mid-flood, which ended a record. The flood then tripled, and that record's routers, networks and ports were empty.

**Cause.** The rule went on for the new owner, and the recorder told the ended attack's story again from it. The newest story always stood, so a restart or an upgrade did the same.

**Fix.** Of the copies with one end, the story that was told first stands. Only in an attack's first ten seconds does a later one replace it, since its rule may still be installed and described then. An ended attack never takes a description of later traffic. Keeping a copy of the rule in the log was considered, but a converted log would have none.

**Test.** `a_record_that_a_change_of_hands_has_ended` in `crates/control/attacks`.
