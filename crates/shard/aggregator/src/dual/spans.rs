//! A set of times, which nearly always grows at its end.

use std::ops::Range;

use smallvec::SmallVec;

/// In order, and with a gap between any two. A general set of ranges takes ten times as long to extend its last.
#[derive(Default)]
pub(super) struct Spans(SmallVec<[Range<i64>; 1]>);

impl Spans {
    pub(super) fn insert(&mut self, new: Range<i64>) {
        let end = self.0.iter().rposition(|it| it.start <= new.end).map_or(0, |last| last + 1);
        let start = self.0[..end].iter().rposition(|it| it.end < new.start).map_or(0, |last| last + 1);
        if start == end {
            return self.0.insert(start, new);
        }
        self.0[start] = self.0[start].start.min(new.start)..self.0[end - 1].end.max(new.end);
        self.0.drain(start + 1..end);
    }

    pub(super) fn overlaps(&self, range: &Range<i64>) -> bool {
        self.0.get(self.0.partition_point(|it| it.end <= range.start)).is_some_and(|it| it.start < range.end)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn forget_before(&mut self, time: i64) {
        self.0.drain(..self.0.partition_point(|it| it.end <= time));
        self.0.iter_mut().take(1).for_each(|first| first.start = first.start.max(time));
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rangemap::RangeSet;

    use super::*;

    proptest! {
        #[test]
        fn they_hold_what_a_set_of_ranges_does(steps in prop::collection::vec((0..200i64, 1..20i64, 0..10), 0..40)) {
            let (mut spans, mut set) = (Spans::default(), RangeSet::new());
            for (start, length, kind) in steps {
                let range = start..start + length;
                prop_assert_eq!(spans.overlaps(&range), set.overlaps(&range));
                if kind == 0 {
                    spans.forget_before(start);
                    set.remove(i64::MIN..start);
                } else {
                    spans.insert(range.clone());
                    set.insert(range);
                }
                prop_assert!(spans.0.iter().eq(set.iter()));
            }
        }
    }
}
