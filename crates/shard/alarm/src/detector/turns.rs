//! Finds the time that the samples of an agent stand for, if it sends them in turns.
//!
//! All samples of a turn have its time. In a span that is shorter than the pause before it, steady traffic then looks like
//! a sudden rise. A rate is true only if they are spread over that pause.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_wire::dual::Source;
use itertools::Itertools;

use super::CollectorId;
use super::proof::LENGTHS;
use super::series::{Piece, Slice};
use crate::SECOND;

/// The datagrams of one turn lie within so many slices.
const BURST: Slice = SECOND / 10;
/// Chance seldom puts so many of a prompt router's samples into one burst, with a pause on either side.
const HEAP: f64 = 6.0;

/// For each agent that sends in turns, the slices that each turn stands for, in order.
pub(super) struct Turns(BTreeMap<(CollectorId, Source), Vec<Range<Slice>>>);

impl Turns {
    pub(super) fn of(pieces: &[&Piece]) -> Self {
        let mut samples = BTreeMap::<_, BTreeMap<Slice, f64>>::new();
        for piece in pieces.iter().filter(|piece| piece.share.length == 0) {
            let (slices, packets) =
                (samples.entry((piece.collector, piece.source)).or_default(), piece.share.amount().0[0]);
            *slices.entry(piece.share.last).or_default() += packets.sum.powi(2) / packets.squares.max(1.0);
        }
        Self(samples.into_iter().filter_map(|(agent, slices)| Some((agent, turns(slices)?))).collect())
    }

    /// The slices in which a piece's samples were taken, if it came in a turn.
    pub(super) fn around(&self, piece: &Piece) -> Option<Range<Slice>> {
        let turns = self.0.get(&(piece.collector, piece.source)).filter(|_| piece.share.length == 0)?;
        turns.get(turns.partition_point(|turn| turn.end <= piece.share.last)).cloned()
    }
}

/// Takes an agent's samples by slice. Its newest burst is no sign of turns, since any heavy flood begins with one.
fn turns(slices: BTreeMap<Slice, f64>) -> Option<Vec<Range<Slice>>> {
    let mut bursts = Vec::<(Range<Slice>, f64)>::new();
    for (slice, samples) in slices {
        match bursts.last_mut().filter(|(burst, _)| slice < burst.start + BURST) {
            Some((burst, sum)) => (burst.end, *sum) = (slice + 1, *sum + samples),
            None => bursts.push((slice..slice + 1, samples)),
        }
    }
    let (mut turns, mut last_end) = (Vec::new(), Slice::MIN);
    for (burst, _) in &bursts {
        turns.push(last_end.max(burst.start + 1 - SECOND)..burst.end);
        last_end = burst.end;
    }
    let has_heap = bursts.iter().tuple_windows().zip(&turns).any(|(((burst, samples), (next, _)), turn)| {
        *samples >= HEAP && (burst.start - turn.start).min(next.start - burst.end) >= LENGTHS[0]
    });
    has_heap.then_some(turns)
}
