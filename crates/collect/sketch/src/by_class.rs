//! Sums by class.

use floodwall_model::{Class, Count};

/// A sum for each class, which costs nothing for the classes that do not occur.
#[derive(Default)]
#[repr(C)]
pub(crate) struct ByClass {
    present: u16,
    counts: [Count; Class::ALL.len()],
}

impl ByClass {
    #[inline(always)]
    pub(crate) fn add(&mut self, class: usize, count: Count) {
        self.counts[class % Class::ALL.len()] += count;
        self.present |= 1 << class;
    }

    /// Takes back something that was added.
    pub(crate) fn remove(&mut self, class: usize, count: Count) {
        self.counts[class] = self.counts[class].zip(count, u64::saturating_sub);
        if self.counts[class] == Count::ZERO {
            self.present &= !(1 << class);
        }
    }

    /// Takes out the sums in order of class. The iterator must be run to its end.
    #[inline(always)]
    pub(crate) fn drain(&mut self) -> impl ExactSizeIterator<Item = (Class, Count)> {
        (0..self.present.count_ones()).map(move |_| {
            let class = self.present.trailing_zeros() as usize % Class::ALL.len();
            self.present &= self.present - 1;
            (Class::ALL[class], std::mem::take(&mut self.counts[class]))
        })
    }
}
