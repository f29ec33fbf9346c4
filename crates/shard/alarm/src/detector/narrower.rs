//! Takes out of a wide target's traffic that of the narrower targets which are flooded, or on course to get a rule.
//!
//! Many host floods that start together lift their subnet over its limit long before any of them has crossed its own.
//! So each host's newest traffic is set aside as far back as it has arrived at a rate that would be proved a flood
//! within [`PROOF_MS`] of its start, and then each subnet's. That goes by arrival, so it is the same behind a slow router
//! as behind a prompt one, and a host that stays under its limit hides nothing for over a second. One that has crossed
//! it may have its proof a second later than that, or a second from now. `deadline.rs` bounds the whole wait.
//! In a flood's first second it is enough for a host to be at its limit, since a flow cache may hold the rest.

use floodwall_model::{ClassLimit, chance};
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;
use itertools::Itertools;

use super::proof::{evidence, flooded_until, seconds};
use super::series::{Amount, Piece, Share, Slice, units};
use super::visible::Visible;
use crate::{SECOND, bits_of};

/// How long after its first record a flood on a narrower target may take to be proved. It leaves a wide flood time to
/// be blocked within three seconds.
pub(super) const PROOF_MS: i64 = 2300;
const PROOF_SECONDS: f64 = PROOF_MS as f64 / 1000.0;

/// A target's recent pieces, and the shares of its past with the prefix that each went to.
#[derive(Default)]
pub(super) struct Traffic<'a> {
    pub(super) pieces: Vec<&'a Piece>,
    pub(super) past: Vec<(IpNet, &'a Share)>,
}

impl<'a> Traffic<'a> {
    /// Removes what goes to the targets that are flooded or on course, of those that are as wide as `like`. Unless
    /// something is `visible`, none is on course.
    pub(super) fn remove_narrower(&mut self, like: IpNet, limits: &[ClassLimit], visible: Option<&Visible>) {
        let target_of = |address| bits_of(address) >> (like.max_prefix_len() - like.prefix_len());
        let mut sums = IndexMap::<u128, Amount, FixedState>::default();
        let mut add = |address, share: &Share| {
            let entry = sums.entry(target_of(address));
            let place = entry.index();
            *entry.or_default() += share.amount();
            place
        };
        let places = self.pieces.iter().map(|piece| add(piece.host, &piece.share)).collect_vec();
        let past_places = (self.past.iter())
            .map(|(to, share)| (to.prefix_len() >= like.prefix_len()).then(|| add(to.addr(), share)))
            .collect_vec();
        // A piece is on course only if all of its target's traffic would be over the limit in the time since. That
        // spares most pieces of a carpet the sorting. A target that may have crossed is looked at whole.
        let load = |sum: Amount| limits.iter().map(|limit| sum.load(units(limit.limit))).fold(0.0, f64::max);
        let deviations = visible.map_or(0.0, |it| it.deviations);
        let reach = |sum: &Amount| {
            if load(*sum) > 1.0 { f64::INFINITY } else { load(sum.plus_deviations(deviations)) }
        };
        let reaches = sums.values().map(reach).collect_vec();
        let mut suspects = IndexMap::<usize, Self, FixedState>::default();
        let (mut places, mut past_places) = (places.into_iter(), past_places.into_iter());
        self.pieces.retain(|piece| {
            let least_seen =
                |visible: &Visible| seen(piece, visible.awaits(piece).then_some(piece.share.last), visible);
            let place = places.next().filter(|place| visible.map_or(1.0, least_seen) < reaches[*place]);
            place.inspect(|place| suspects.entry(*place).or_default().pieces.push(piece)).is_none()
        });
        self.past.retain(|part| {
            let place = past_places.next().flatten().filter(|place| reaches[*place].is_infinite());
            place.inspect(|place| suspects.entry(*place).or_default().past.push(*part)).is_none()
        });
        for (place, mut own) in suspects {
            let has_crossed = reaches[place].is_infinite() && own.remove_flood(limits);
            let count = visible.map_or(0, |visible| own.sort_on_course(limits, has_crossed, visible));
            self.pieces.extend(&own.pieces[count..]);
            self.past.append(&mut own.past);
        }
    }

    /// Puts first those of one narrower target's pieces that are on course, and returns their number.
    fn sort_on_course(&mut self, limits: &[ClassLimit], has_crossed: bool, visible: &Visible) -> usize {
        self.pieces.sort_by(|a, b| visible.age(a).total_cmp(&visible.age(b)));
        let grades = self.pieces.iter().map(|piece| piece.share.grade).sorted_unstable().dedup();
        let counts = grades.cartesian_product(limits).map(|(grade, limit)| {
            let counts = |share: &Share| share.grade <= grade && limit.classes.contains(share.tag.class());
            on_course(&self.pieces, counts, units(limit.limit), has_crossed, visible)
        });
        // A flow that is on course takes along what other routers have shown of its time.
        let (on_course, rest) = self.pieces.split_at(counts.max().unwrap_or(0));
        let flows = on_course.iter().filter(|piece| visible.awaits(piece));
        let from = flows.map(|piece| piece.share.first()).min().unwrap_or(Slice::MAX);
        on_course.len() + rest.iter().take_while(|piece| piece.share.first() >= from).count()
    }

    /// Removes one narrower target's traffic up to the end of its last flood. That target may be another shard's to
    /// judge, or its whole flood may have come in a backlog. Returns whether it has been over a limit without that.
    fn remove_flood(&mut self, limits: &[ClassLimit]) -> bool {
        let recent = self.pieces.iter().map(|piece| piece.share);
        let shares = recent.chain(self.past.iter().map(|(_, share)| **share)).collect_vec();
        let (until, has_crossed) = flooded_until(&shares, limits);
        if let Some(until) = until {
            self.pieces.retain(|piece| piece.share.first() >= until + SECOND);
            self.past.retain(|(_, share)| share.first() >= until + SECOND);
        }
        has_crossed
    }
}

/// For how long a flood that began with a piece has been seen, given the end of its flows that await their next records.
fn seen(piece: &Piece, front: Option<Slice>, visible: &Visible) -> f64 {
    visible.seen(piece).min(flowed(piece, front))
}

/// The seconds from the start of a piece to that end, if it is a flow.
fn flowed(piece: &Piece, front: Option<Slice>) -> f64 {
    let front = front.filter(|_| piece.share.length > 1);
    front.map_or(f64::MAX, |last| seconds(last.max(piece.share.last) + 1 - piece.share.first()))
}

/// The load that some samples may stand for. Chance is not allowed for if they are so coarse that twice the limit could not
/// be proved in time, since one or two would then hide any host of any carpet.
fn at_most(sum: Amount, units: [f64; 2], visible: &Visible) -> f64 {
    let twice = sum * (2.0 * PROOF_SECONDS / sum.load(units));
    let is_provable = evidence(twice, [0.0; 2], units, PROOF_SECONDS) >= chance::THRESHOLD;
    sum.plus_deviations(if is_provable { visible.deviations } else { 0.0 }).load(units)
}

/// How many of a target's pieces, the latest to arrive first, have come at a rate that may be a flood.
fn on_course(
    pieces: &[&Piece],
    counts: impl Fn(&Share) -> bool,
    units: [f64; 2],
    has_crossed: bool,
    visible: &Visible,
) -> usize {
    let (mut sum, mut count, mut front) = (Amount::default(), 0, None);
    let lately = pieces.iter().take_while(|piece| has_crossed || visible.age(piece) < PROOF_SECONDS);
    for (place, piece) in lately.enumerate().filter(|(_, piece)| counts(&piece.share)) {
        sum += piece.share.amount() * f64::from(piece.share.part_in_a_second());
        front = front.max(visible.awaits(piece).then_some(piece.share.last));
        let (age, seen) = (visible.age(piece), seen(piece, front, visible));
        // What is yet to come may be more, since a flood's first samples can be few by chance.
        let by = |seconds: f64| {
            (sum * age + sum.plus_deviations(visible.deviations) * (seconds - age)) * seen.recip()
        };
        let crosses = match age < 1.0 {
            true => by(1.0).load(units) > 1.0,
            false => has_crossed || (seen < age && sum.load(units) > seen),
        };
        let seconds = if has_crossed && age >= 1.0 { age.max(PROOF_SECONDS) + 1.0 } else { PROOF_SECONDS };
        // What is at its limit already needs only a cache's first records to be a flood.
        let may_grow = visible.is_early && at_most(sum, units, visible) > age.min(flowed(piece, front));
        if may_grow || (crosses && evidence(by(seconds), [0.0; 2], units, seconds) >= chance::THRESHOLD) {
            count = place + 1;
        }
    }
    count
}
