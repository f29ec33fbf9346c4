# A rule's recorded peak is up to a third too high

An independent, model-run test of the API and the command line saw a peak of 1.31 times the truth behind flows of one second. **It is not fixed.**

**How it shows.** An even flood of 1 Mpps for 6 s has windows of 1,000,000 packets each. Its rule's curve has 24,390, 1,000,000, 1,308,943, three more of 1,000,000, and 666,667. The sum is right. An alert's record of the same flood, which is read from the windows, has a peak of 1,001,005.

**Cause, as far as it is known.** The proving second was the first guess, and is not it: that had 975,610. A rule's curve comes from the detector's readings, in which the later flows seem to lie a third of a second early. Why they do was not found. Figures merge by taking the larger, so a window that is read later cannot correct one.

**Test.** regressions/api/peak_too_high_with_one_second_flows.py is wrong, and right with `--control`.
