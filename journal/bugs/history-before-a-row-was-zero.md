# The time before a row existed was a complete zero

An independent, model-run test of the screens found it, in Chromium against routers with known totals.

**How it showed.** An address that nobody owned read "0 pps, complete". A prefix that was a day old had a month's 95th percentile of 0. A customer that was never renamed was told to look under its old name whenever its first minute was idle.

**Cause.** A saved minute holds nothing of an idle row, and nothing of a row that did not exist. The history took both for zero, and guessed at a rename.

**Fix.** An empty minute is a zero only if the plan of its time held the customer or network. Otherwise it is a gap, which is left out of the summary, and a note says why. Traffic under a plan shows that it did. For other plans the kept files are read, by bisection, and a plan whose files are gone gives a gap. The live view has no figure for a network that no row overlaps.

Bisection takes plans between two that agree to agree too. So an idle row that was removed and put back between two such plans read as zero, until the fix in edits-turn-zeros-into-gaps.md.

**Tests.** "the time before a prefix was added" in `crates/front/dashboard/tests/history.test.js`, "an address that nobody owns" in `dialogs.test.js`, and those in `crates/front/api/src/routes/plans/owned.rs`.
