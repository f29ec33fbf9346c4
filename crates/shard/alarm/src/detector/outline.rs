//! What is known of a log's recent pieces without going through them.
//!
//! A carpet has hundreds of thousands, which are read several times a second on the thread that finds new floods. With an
//! outline, a reading takes only those of its own time, and the copies of an export are weighed once.

use std::collections::VecDeque;

use super::series::{Piece, Slice};
use super::weighing::{LeftOut, Weights};

/// A reading starts at a multiple of this many pieces.
pub(super) const STRIDE: usize = 64;

#[derive(Default)]
pub(super) struct Outline {
    /// How many pieces have been timed, and the latest slice of any.
    timed: (usize, Option<Slice>),
    /// The same at the end of each stride.
    strides: Vec<(usize, Option<Slice>)>,
    weighed: usize,
    weights: Weights,
    /// As last found, with the number of pieces and the [version](super::copies::Copies::version) that it holds for.
    pub(super) left_out: Option<((usize, u64), LeftOut)>,
}

/// Between calls, pieces may only have been added at the end.
impl Outline {
    /// A place before which no piece reaches a slice.
    pub(super) fn start(&mut self, pieces: &VecDeque<Piece>, from: Slice) -> usize {
        for piece in pieces.range(self.timed.0..) {
            self.timed = (self.timed.0 + 1, self.timed.1.max(Some(piece.share.last)));
            self.strides.extend(self.timed.0.is_multiple_of(STRIDE).then_some(self.timed));
        }
        let earlier = self.strides.partition_point(|(_, latest)| *latest < Some(from));
        self.strides[..earlier].last().map_or(0, |(count, _)| *count)
    }

    pub(super) fn weights(&mut self, pieces: &VecDeque<Piece>) -> &Weights {
        self.weights.add(pieces.range(std::mem::replace(&mut self.weighed, pieces.len())..));
        &self.weights
    }

    /// The first `count` pieces are about to go.
    pub(super) fn forget(&mut self, pieces: &VecDeque<Piece>, count: usize) {
        self.left_out = None;
        self.weights.remove(pieces.range(..count.min(self.weighed)));
        self.strides.retain(|(end, _)| *end > count);
        let ends = self.strides.iter_mut().map(|(end, _)| end);
        ends.chain([&mut self.timed.0, &mut self.weighed]).for_each(|end| *end = end.saturating_sub(count));
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::alarm::Tag;

    use super::super::feeds::FeedId;
    use super::super::series::{Age, Share};
    use super::*;

    #[test]
    fn it_follows_a_log_that_grows_and_is_folded_and_skips_only_earlier_pieces() {
        let (mut outline, mut pieces) = (Outline::default(), VecDeque::new());
        let (mut random, mut skipped) = (fastrand::Rng::with_seed(1), 0);
        for slice in 0..2000 {
            for _ in 0..random.u8(..20) {
                let (first, kind) = (slice - random.i32(0..10), (Tag(0), Default::default()));
                let share = Share::new(first..first + 1, kind, Age::Recent, Default::default());
                let (share, host) = (Share { sums: [random.u16(..).into(); 2], ..share }, [0; 4].into());
                let (collector, feed) = (0, FeedId(random.u32(..800)));
                pieces.push_back(Piece {
                    share,
                    host,
                    collector,
                    feed,
                    lag: 0,
                    delay: 0,
                    print: Default::default(),
                });
            }
            if random.u8(..10) == 0 {
                let from = slice - random.i32(0..50);
                let start = outline.start(&pieces, from);
                assert!(pieces.range(..start).all(|piece| piece.share.last < from));
                let each = |it: &Weights| Vec::from_iter((0..800).map(|id| it.of(FeedId(id))));
                assert_eq!(each(outline.weights(&pieces)), each(Outline::default().weights(&pieces)));
                skipped += start;
            }
            if slice % 80 == 0 {
                let count = random.usize(..=pieces.len());
                outline.forget(&pieces, count);
                pieces.drain(..count);
            }
        }
        assert!(skipped > 50_000, "{skipped}");
    }
}
