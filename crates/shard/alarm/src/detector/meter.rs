//! Counts what the sums over spans and the tests of chance cost, in the time that reading one share takes.
//!
//! That grows with the product of a target's spans, sampling rates and bands of slack, and can be hundreds of times what its
//! shares take to read. A judgement runs on one thread, so its count does not depend on the machine or on any other's.

use std::cell::Cell;

/// So many additions of running sums take as long as one share, and so does one test of chance.
pub(super) const TEST: usize = 8;

thread_local! {
    static ADDITIONS: Cell<usize> = const { Cell::new(0) };
}

#[inline]
pub(super) fn count(additions: usize) {
    ADDITIONS.set(ADDITIONS.get().wrapping_add(additions));
}

/// Does some work, and returns its cost.
pub(super) fn measure(work: impl FnOnce()) -> usize {
    let before = ADDITIONS.get();
    work();
    ADDITIONS.get().wrapping_sub(before) / TEST
}
