//! Takes out of a wide target's traffic that of the narrower targets which are on course to get a rule.
//!
//! Many host floods that start together lift their subnet over its limit long before any of them has crossed its own.
//! So each host's newest traffic is set aside as far back as it has come at a rate that would soon be proved a flood, and
//! then each subnet's. Rates are taken over the time that can have been seen: a late exporter shortens that time by as
//! much as it carries of this target, and one that carries none of it changes nothing.

use std::cmp::Reverse;

use floodwall_model::{ClassLimit, ClassSet, chance};
use floodwall_wire::alarm::SLICE_MS;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::collectors::Collectors;
use super::log::HORIZON;
use super::proof::{evidence, prove, seconds};
use super::series::{Amount, Piece, Share, Slice, units};
use crate::{SECOND, bits_of};

/// A target is on course if its rate would beat chance within this many seconds more.
const LOOK_AHEAD: f64 = 3.0;

/// For each slice, the seconds since its start that can have been seen of a target, on average over its traffic.
pub(super) struct Visible {
    start: Slice,
    seconds: Vec<f64>,
}

impl Visible {
    pub(super) fn of(pieces: &[&Piece], collectors: &Collectors) -> Self {
        // Traffic like this piece's has been seen up to here.
        let front = |piece: &Piece| {
            let lag =
                f64::from(piece.lag.max(0)) + f64::from(Slice::from(piece.share.length).min(SECOND)) / 2.0;
            collectors.read_ms(piece.collector) as f64 / SLICE_MS as f64 - lag
        };
        let start = pieces.iter().map(|piece| piece.share.first()).min().unwrap_or(0);
        let newest =
            pieces.iter().map(|piece| front(piece) as Slice - start).fold(0, Slice::max).min(2 * HORIZON);
        // By slice: the packets whose front lies in it, and the same times the front.
        let (mut fronts, mut packets) = (vec![(0.0, 0.0); newest as usize + 1], 0.0);
        for piece in pieces {
            let (front, weight) = (front(piece) - f64::from(start), f64::from(piece.share.sums[0]));
            packets += weight;
            if front > 0.0 {
                let sums = &mut fronts[(front as usize).min(newest as usize)];
                *sums = (sums.0 + weight, sums.1 + weight * front);
            }
        }
        let (mut all, mut later) = (vec![0.0; fronts.len()], (0.0, 0.0));
        for (slice, sums) in fronts.into_iter().enumerate().rev() {
            later = (later.0 + sums.0, later.1 + sums.1);
            all[slice] = (later.1 - later.0 * slice as f64) / packets * seconds(1);
        }
        Self { start, seconds: all }
    }

    fn since(&self, slice: Slice) -> f64 {
        self.seconds.get((slice - self.start) as usize).copied().unwrap_or(0.0).max(0.001)
    }
}

/// Removes the pieces of the targets that are flooded or on course, of those that are as wide as `like`.
pub(super) fn remove_on_course(
    pieces: &mut Vec<&Piece>,
    like: IpNet,
    limits: &[ClassLimit],
    visible: &Visible,
) {
    let target_of = |piece: &Piece| bits_of(piece.host) >> (like.max_prefix_len() - like.prefix_len());
    let mut sums = IndexMap::<u128, Amount, FixedState>::default();
    let add = |piece: &&Piece| {
        let entry = sums.entry(target_of(piece));
        let place = entry.index();
        *entry.or_default() += piece.share.amount();
        place
    };
    let places: Vec<usize> = pieces.iter().map(add).collect();
    // A piece is on course only if all of its target's traffic would be over the limit in the time since. That spares
    // most pieces of a carpet the sorting. A target that may have crossed is looked at whole.
    let load = |sum: Amount| limits.iter().map(|limit| sum.load(units(limit.limit))).fold(0.0, f64::max);
    let reach = |sum: &Amount| if load(*sum) > 1.0 { f64::INFINITY } else { load(sum.plus_deviations(1.0)) };
    let reaches: Vec<f64> = sums.values().map(reach).collect();
    let (mut suspects, mut places) = (vec![Vec::new(); sums.len()], places.into_iter());
    pieces.retain(|piece| {
        let place = places.next().filter(|place| visible.since(piece.share.first()) < reaches[*place]);
        place.inspect(|place| suspects[*place].push(*piece)).is_none()
    });
    for (mut suspects, reach) in suspects.into_iter().zip(reaches) {
        suspects.sort_by_cached_key(|piece| Reverse(piece.share.first()));
        let shares = || suspects.iter().map(|piece| &piece.share);
        // A backlog can hold the whole of a flood that is over, before the target itself has been judged.
        let is_proved = reach.is_infinite()
            && prove(&shares().copied().collect::<Vec<_>>(), Slice::MIN, limits, ClassSet::NONE)
                .proof
                .is_some();
        if !is_proved {
            let count = limits.iter().map(|limit| on_course(shares(), limit, visible)).max().unwrap_or(0);
            pieces.extend(&suspects[count..]);
        }
    }
}

/// How many of a target's shares, newest first, have come at a rate that may be a flood.
fn on_course<'a>(shares: impl Iterator<Item = &'a Share>, limit: &ClassLimit, visible: &Visible) -> usize {
    let (units, mut sum, mut count) = (units(limit.limit), Amount::default(), 0);
    for (place, share) in shares.enumerate().filter(|(_, share)| limit.classes.contains(share.tag.class())) {
        let seen = visible.since(share.first());
        sum += share.amount();
        // One standard deviation more, since a flood's first samples may be few by chance.
        let at_most = sum.plus_deviations(1.0);
        let whole = seen + LOOK_AHEAD;
        if at_most.load(units) > seen
            && evidence(at_most * (whole / seen), [0.0; 2], units, whole) >= chance::THRESHOLD
        {
            count = place + 1;
        }
    }
    count
}
