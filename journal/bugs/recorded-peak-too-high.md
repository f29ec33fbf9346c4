# A rule's recorded peak was up to a third too high

An independent, model-run test of the API and the command line saw a peak of 1.31 times the truth behind flows of one second. An even flood of 1 Mpps had 1,308,943 in the third second of its rule's curve, and the sum was right.

**Cause.** What a rule matches goes to the replicas as totals by the half second, and a flow was spread over all of each half second that it touched. So a flow of one second became one of a second and a half.
The first such flow lay on top of the last exact one.

**It could not block.** Totals hold a rule and prove nothing. The exact sums that do prove are kept by the 25 ms, and later by the tenth of a second.

**Fix.** A flow's parts in its first and last half second are added up by themselves.

**Wrong guesses.** The proving second was the first guess, and had 975,610. The flows seemed to lie a third of a second early, which pointed at the router's clock.

**Test.** `lane::flows_of_one_second_are_never_overstated_as_evidence_or_as_totals` failed before. It also holds flows at 0.899 times a limit unblocked at 23 phases. `peak_too_high_with_one_second_flows` is right on real processes.
