//! The end of every wait for narrower targets.
//!
//! A wide target that stays at twice its limit must be blocked within three seconds of its first record. So when that
//! time is nearly up, only the narrower targets that are proved are left out of it, whatever course the others are on.

use floodwall_model::{ClassLimit, ClassSet};
use ipnet::IpNet;
use itertools::Itertools;

use super::Detector;
use super::proof::{is_left, seconds};
use super::series::{Piece, Series, Slice, units};
use crate::SECOND;

/// The rest of the three seconds is for the filter to reach the edges.
const DEADLINE: Slice = 26 * SECOND / 10;
/// The least load of such a flood in some spans, each given by its end and its length from the onset. Behind flows of
/// one second no more of it has arrived by the deadline. Slices and whole samples lose a little of twice the limit.
const STEADY: [(Slice, Slice, f64); 6] = [
    (SECOND / 10, SECOND / 10, 1.45),
    (SECOND / 2, SECOND / 2, 1.8),
    (SECOND, SECOND / 2, 1.8),
    (3 * SECOND / 2, SECOND / 2, 1.8),
    (3 * SECOND / 2, 3 * SECOND / 2, 1.95),
    (16 * SECOND / 10, SECOND / 10, 1.45),
];
/// The same for the part of it that has no rule yet.
const STILL_FLOODED: (Slice, Slice, f64) = (3 * SECOND / 2, 3 * SECOND / 2, 1.0);
/// A narrower target that was proved this lately has taken most of the time to the deadline.
const SLOW_MS: i64 = 1000;
/// The part of a flood whose arrival is timed.
const FIRST: Slice = SECOND / 4;

impl Detector {
    /// The traffic of the narrower targets that have only just been proved. It still counts towards the deadline, or each
    /// of their rules would put that off. But if any was proved sooner, the others are only unlucky, and none counts.
    pub(super) fn slowly_proved(&self, target: IpNet) -> Vec<&Piece> {
        let mut slow = Vec::new();
        for (at, pieces) in self.tree.proved_inside(target) {
            if self.now.ms_since(at) <= SLOW_MS {
                slow.extend(pieces);
            } else if self.slice(self.now) - self.slice(at) <= DEADLINE {
                return Vec::new();
            }
        }
        slow
    }
}

/// Whether what a rule for `matched` leaves of some traffic is such a flood, and its time is up. The limits are
/// the wide target's and a host's.
pub(super) fn is_overdue(
    [unproved, slow]: [&[&Piece]; 2],
    [limit, host]: [&ClassLimit; 2],
    matched: ClassSet,
    now: Slice,
) -> bool {
    let counts = |piece: &&Piece| is_left(&piece.share, limit, matched);
    let left = unproved.iter().chain(slow).copied().filter(counts).collect_vec();
    let ends = left.iter().flat_map(|piece| [piece.share.first(), piece.share.last + 1]);
    let Some((start, end)) = ends.minmax().into_option() else { return false };
    let (series, units) =
        (Series::new(start..end, left.iter().map(|piece| &piece.share)), units(limit.limit));
    let rest = Series::new(start..end, unproved.iter().copied().filter(counts).map(|piece| &piece.share));
    let is_steady = |onset: &Slice| {
        let holds = |series: &Series, (after, length, load): (Slice, Slice, f64)| {
            onset + after <= end && series.span(onset + after, length).load(units) >= load * seconds(length)
        };
        STEADY.iter().all(|span| holds(&series, *span)) && holds(&rest, STILL_FLOODED)
    };
    let Some(onset) = (start..end).find(is_steady) else { return false };
    let began = soonest_arrival(&left, onset, units).max(first_record(&left, onset, host));
    began.is_some_and(|began| now - began >= DEADLINE)
}

/// The soonest that a flood can have begun to arrive. Innocent traffic beside it may have come sooner, but is under the limit.
fn soonest_arrival(pieces: &[&Piece], onset: Slice, units: [f64; 2]) -> Option<Slice> {
    let first = onset..onset + FIRST;
    let arrivals = pieces.iter().filter(|piece| piece.share.first() < first.end).map(|piece| {
        // Other flows of a cache can have been cut sooner than this one.
        let sooner = Slice::from(piece.share.length).min(SECOND) + (piece.share.first() - onset).max(0);
        (piece.arrived() - sooner, piece.share.within(&first).load(units))
    });
    let mut rest = seconds(FIRST);
    let mut arrivals = arrivals.sorted_unstable_by_key(|(arrived, _)| *arrived);
    arrivals.find_map(|(arrived, load)| {
        rest -= load;
        (rest < 0.0).then_some(arrived)
    })
}

/// When the first record since an onset arrived, of the hosts that have had more than a second at their limit.
fn first_record(pieces: &[&Piece], onset: Slice, limit: &ClassLimit) -> Option<Slice> {
    let since = pieces.iter().filter(|piece| piece.share.last >= onset - FIRST);
    let hosts =
        since.into_grouping_map_by(|piece| piece.host).fold((0.0, Slice::MAX), |(load, first), _, piece| {
            (load + piece.share.amount().load(units(limit.limit)), first.min(piece.arrived()))
        });
    hosts.into_values().filter(|(load, _)| *load > 1.0).map(|(_, first)| first).min()
}
