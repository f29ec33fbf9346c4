//! Counts what the sums over spans and the tests of chance cost, in the time that reading one share takes.
//!
//! That grows with the product of a target's spans, sampling rates and bands of slack, and can be hundreds of times what its
//! shares take to read. A judgement runs on one thread, so its count does not depend on the machine or on any other's.

use std::cell::Cell;

/// So many additions of running sums take as long as one share, and so does one test of chance.
pub(super) const TEST: usize = 8;
/// A judgement that has cost this much, about a tenth of a second, makes only the fewest tests from then on.
pub(super) const ALLOWANCE: usize = 4_000_000;

thread_local! {
    static ADDITIONS: Cell<usize> = const { Cell::new(0) };
    /// The count at which the judgement in hand has had its allowance.
    static SPENT_AT: Cell<usize> = const { Cell::new(usize::MAX) };
}

#[inline]
pub(super) fn count(additions: usize) {
    ADDITIONS.set(ADDITIONS.get() + additions);
}

/// Whoever leaves tests out for this must prove nothing that they would not.
#[inline]
pub(super) fn is_spent() -> bool {
    ADDITIONS.get() >= SPENT_AT.get()
}

/// Makes a judgement, and returns its cost.
pub(super) fn measure(work: impl FnOnce()) -> usize {
    let before = ADDITIONS.get();
    SPENT_AT.set(before + ALLOWANCE * TEST);
    work();
    SPENT_AT.set(usize::MAX);
    (ADDITIONS.get() - before) / TEST
}
