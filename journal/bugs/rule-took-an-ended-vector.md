# A new rule took a vector that had ended

Found by an independent, model-run test of detection. During a pause a TCP flood gave way to NTP. On `resume`, 40 s later, the rule matched both.

**Cause.** An unanswered crossing was renewed with its old classes for as long as any of them was a flood.

**Fix.** A crossing keeps each class's peak. Once the choice is eight seconds old, a renewal drops the classes that are plainly under three quarters of their peaks, provided that what is then left
proves no flood. Choosing afresh would not do, since the time before the flood has by then left the four seconds that a choice compares with.

**Test.** `routers::a_rule_that_had_to_wait_leaves_out_a_vector_that_has_ended` failed before. On real processes `new_rule_takes_ended_vector` gives `udp(ntp)`.
