//! Decides whether a wide target's flood is its own, or that of narrower targets.
//!
//! Floods that start together on many hosts lift their subnet over its limit long before any has crossed its own. So a
//! host's newest traffic is *suspect* as far back as it may have come at a rate that gets a rule in time, and then a
//! subnet's. The wide target gets a rule as soon as its flood stands without all that is suspect. That goes by arrival,
//! so it is the same behind a slow router as behind a prompt one.

use floodwall_model::{ClassLimit, Customers, chance};
use foldhash::HashSet;
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use ipnet::IpNet;
use itertools::Itertools;

use super::sight::View;
use super::{DEADLINE, Flood, GRACE, PATIENCE, Traffic};
use crate::detector::proof::{Proof, evidence, flooded_until, is_left, prove, seconds};
use crate::detector::series::{Amount, Condensed, Piece, Series, Share, Slice, extent, units};
use crate::detector::track::Test;
use crate::{SECOND, bits_of};

/// A flood has a deadline if it keeps to this load for so many slices, and from either end never falls further behind than this
/// much of a second at the limit. Behind flows of one second, no more of two seconds has arrived in time.
const TWICE: (f64, Slice, f64) = (2.0, 3 * SECOND / 2, 0.12);

/// The targets of one width inside a wide one.
pub(crate) struct Level {
    /// Any one of them.
    pub(crate) like: IpNet,
    pub(crate) limits: Vec<ClassLimit>,
}

/// What narrower targets leave of a wide one's traffic, and the proof that it is a flood.
pub(crate) struct Rest<'a> {
    pub(crate) traffic: Traffic<'a>,
    pub(crate) shares: Vec<Share>,
    pub(crate) proof: Proof,
}

impl Rest<'_> {
    /// The slice by which a second at the limit of its flood had arrived. No earlier proof can have been of this flood.
    pub(crate) fn crossed_by(&self) -> Option<Slice> {
        let (Proof { flood, limit, .. }, mut load) = (&self.proof, 0.0);
        let pieces = self.traffic.pieces.iter().filter(|piece| piece.share.last >= flood.start);
        let crossing = pieces.sorted_unstable_by_key(|piece| piece.arrived()).find(|piece| {
            load += piece.share.within(flood).load(units(limit.limit));
            load > 1.0
        });
        crossing.map(|piece| piece.arrived())
    }
}

impl<'a> Flood<'a> {
    /// The flood that narrower targets leave, unless they may yet explain the `whole`.
    pub(crate) fn flooded_rest(&self, whole: &Proof) -> Option<Rest<'a>> {
        let (sure, in_doubt) = self.part(&self.sight.expected(&self.traffic.pieces, whole));
        let sure = self.prove(sure);
        if sure.as_ref().is_some_and(|rest| self.is_mostly(rest)) {
            return sure;
        }
        if self.waited < GRACE {
            return None;
        }
        let (mut traffic, suspect) = self.part(&self.sight.arrived());
        let overdue = self.overdue_until(whole, &traffic, [&suspect, &in_doubt]);
        traffic.pieces.extend(suspect.into_iter().filter(|piece| Some(piece.share.first()) < overdue));
        self.prove(traffic).filter(|rest| {
            // A flood that stands only with what is in doubt must have been heard for that long, however prompt the traffic beside it.
            let age = match sure {
                Some(_) => self.sight.age_of(&rest.traffic.pieces, &rest.proof.flood),
                None => self.sight.heard_age_of(&in_doubt, &rest.proof.flood),
            };
            overdue.is_some() || age >= PATIENCE
        })
    }

    /// The same for a flood that has had its wait.
    pub(crate) fn arrived_rest(&self) -> Option<Rest<'a>> {
        self.prove(self.without_arrived_suspects())
    }

    pub(crate) fn without_arrived_suspects(&self) -> Traffic<'a> {
        self.part(&self.sight.arrived()).0
    }

    pub(super) fn without_suspects(&self, whole: &Proof) -> Traffic<'a> {
        match self.is_narrowest() {
            true => self.traffic.clone(),
            false => self.part(&self.sight.expected(&self.traffic.pieces, whole)).0,
        }
    }

    fn prove(&self, traffic: Traffic<'a>) -> Option<Rest<'a>> {
        let mut condensed = Condensed::default();
        traffic.shares().for_each(|share| condensed.add((), share));
        let shares = condensed.into_vec();
        let proof = prove(&shares, self.floor, &self.limits, self.matched).proof?;
        Some(Rest { traffic, shares, proof })
    }

    /// Whether a rest is most of all traffic in the time of its flood. Less may be only the unluckiest narrower floods.
    fn is_mostly(&self, Rest { shares, proof, .. }: &Rest<'_>) -> bool {
        let add = |sum: Amount, share: &Share| match is_left(share, &proof.limit, self.matched) {
            true => sum + share.within(&proof.flood),
            false => sum,
        };
        let [part, whole] =
            [shares.iter().fold(Amount::default(), add), self.traffic.shares().fold(Amount::default(), add)];
        2.0 * part.load(units(proof.limit.limit)) >= whole.load(units(proof.limit.limit))
    }

    /// The slice up to which nothing can be suspect any longer, because a flood at twice the limit has run out of time.
    fn overdue_until(
        &self,
        whole: &Proof,
        rest: &Traffic<'_>,
        [suspect, in_doubt]: [&[&Piece]; 2],
    ) -> Option<Slice> {
        // Rules that have only just come must not put the deadline off. But one that came with time to spare shows that the
        // other floods are only unlucky.
        let proved = self.proved_inside.iter().filter(|(age, _)| *age <= DEADLINE);
        let are_slow = proved.clone().all(|(age, _)| *age <= 1.0);
        let slow = proved.filter(|_| are_slow).flat_map(|(_, pieces)| pieces);
        // Its time runs from the first record of a host that is suspect, in doubt or has just been proved, but not from before
        // the flood's start could have arrived.
        let hosts: HashSet<_> = suspect.iter().chain(in_doubt).map(|piece| piece.host).collect();
        let of_suspects = rest.pieces.iter().chain(suspect).filter(|it| hosts.contains(&it.host));
        let pieces = of_suspects.chain(slow.clone()).copied().collect_vec();
        let overdue = pieces.iter().filter(|piece| self.sight.waited(piece) >= DEADLINE);
        let sure_age = self.sight.sure_age_of(&pieces, &whole.flood);
        // Slack also makes a flood seem to rise slowly, so once its time is up its onset may be that much later.
        let age = if sure_age < DEADLINE { sure_age } else { self.sight.age_of(&pieces, &whole.flood) };
        let spare = ((age - DEADLINE) / seconds(1)) as Slice;
        let latest =
            overdue.map(|piece| piece.share.first()).max()?.min(whole.flood.start.saturating_add(spare));
        let shares = rest.pieces.iter().chain(suspect).chain(slow).map(|piece| piece.share);
        let shares = shares.filter(|share| is_left(share, &self.limits[0], self.matched)).collect_vec();
        let (series, (load, length, behind)) =
            (Series::new(extent(&shares, self.floor), shares.iter()), TWICE);
        let keeps_up = |onset: Slice, slices: Slice| {
            series.span(onset + slices, slices).load(units(self.limits[0].limit))
                >= load * seconds(slices) - behind
        };
        let mut onsets = series.range.start..=latest.min(series.range.end - length);
        onsets
            .rfind(|onset| {
                (1..=length)
                    .all(|slices| keeps_up(*onset, slices) && keeps_up(onset + length - slices, slices))
            })
            .map(|onset| onset + length)
    }

    /// What the narrower targets that are flooded or suspect leave, and the suspect pieces.
    fn part(&self, view: &View<'_>) -> (Traffic<'a>, Vec<&'a Piece>) {
        let (mut rest, mut suspect) = (self.traffic.clone(), Vec::new());
        // Doubted traffic proves nothing, but it may be the rest of a narrower flood.
        let doubted =
            rest.pieces.extract_if(.., |it| it.share.tag.is_doubted() && !view.awaits()).collect_vec();
        self.inner.iter().for_each(|level| rest.remove_narrower(level, view, &mut suspect));
        self.rows.inspect(|rows| rest.remove_narrower_by_row(rows, view, &mut suspect));
        rest.pieces.extend(doubted);
        (rest, suspect)
    }
}

impl<'a> Traffic<'a> {
    fn shares(&self) -> impl Iterator<Item = &Share> {
        self.past.iter().map(|(_, share)| *share).chain(self.pieces.iter().map(|piece| &piece.share))
    }

    /// Removes what goes to the flooded targets of a level, and moves what is suspect of the others.
    fn remove_narrower(
        &mut self,
        Level { like, limits }: &Level,
        view: &View<'_>,
        suspect: &mut Vec<&'a Piece>,
    ) {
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
        // A piece is suspect only if all of its target's traffic would be over the limit in the time seen since. That
        // spares most pieces of a carpet the sorting. A target that may have crossed is looked at whole.
        let load = |sum: Amount| limits.iter().map(|limit| sum.load(units(limit.limit))).fold(0.0, f64::max);
        let reach =
            |sum: &Amount| if load(*sum) > 1.0 { f64::INFINITY } else { load(sum.plus_deviations(1.0)) };
        let reaches = sums.values().map(reach).collect_vec();
        let mut targets = IndexMap::<usize, Self, FixedState>::default();
        let (mut places, mut past_places) = (places.into_iter(), past_places.into_iter());
        self.pieces.retain(|piece| {
            let place = places.next().filter(|place| view.times(piece)[1] < reaches[*place]);
            place.inspect(|place| targets.entry(*place).or_default().pieces.push(piece)).is_none()
        });
        self.past.retain(|part| {
            let place = past_places.next().flatten().filter(|place| reaches[*place].is_infinite());
            place.inspect(|place| targets.entry(*place).or_default().past.push(*part)).is_none()
        });
        for (place, mut own) in targets {
            if reaches[place].is_infinite() {
                own.remove_flood(limits);
            }
            let mut timed = own.pieces.iter().map(|piece| (*piece, view.times(piece))).collect_vec();
            timed.sort_by(|(_, [one, _]), (_, [other, _])| one.total_cmp(other));
            let (newest, older) = timed.split_at(count_suspect(&timed, limits, view.is_early()));
            suspect.extend(newest.iter().map(|(piece, _)| piece));
            self.pieces.extend(older.iter().map(|(piece, _)| piece));
            self.past.append(&mut own.past);
        }
    }

    /// The same for every level of each row that the traffic goes to.
    fn remove_narrower_by_row(&mut self, rows: &Customers, view: &View<'_>, suspect: &mut Vec<&'a Piece>) {
        let mut by_row = IndexMap::<_, Self, FixedState>::default();
        self.pieces.drain(..).for_each(|it| by_row.entry(rows.owner(it.host)).or_default().pieces.push(it));
        self.past.drain(..).for_each(|it| by_row.entry(rows.covering(it.0)).or_default().past.push(it));
        for (row, mut own) in by_row.into_iter().filter_map(|(id, own)| Some((rows.row(id?), own))) {
            let levels = floodwall_model::Level::ALL.map(|level| row.target(level, row.prefix.addr()));
            for like in levels.into_iter().dedup() {
                own.remove_narrower(&Level { like, limits: Test::Chosen.limits(row, like) }, view, suspect);
            }
            self.pieces.append(&mut own.pieces);
            self.past.append(&mut own.past);
        }
    }

    /// Removes one narrower target's traffic up to the end of its last flood. That target may be another shard's to
    /// judge, or its whole flood may have come in a backlog.
    fn remove_flood(&mut self, limits: &[ClassLimit]) {
        if let Some(until) = flooded_until(&self.shares().copied().collect_vec(), limits) {
            self.pieces.retain(|piece| piece.share.first() >= until + SECOND);
            self.past.retain(|(_, share)| share.first() >= until + SECOND);
        }
    }
}

/// How many of one target's pieces are suspect. The newest come first, each with its [`View::times`].
fn count_suspect(pieces: &[(&Piece, [f64; 2])], limits: &[ClassLimit], is_early: bool) -> usize {
    let grades = pieces.iter().map(|(piece, _)| piece.share.grade).sorted_unstable().dedup();
    let mut count = 0;
    for (grade, limit) in grades.cartesian_product(limits) {
        let mut sum = Amount::default();
        for (nth, (Piece { share, .. }, times)) in (1..).zip(pieces) {
            if share.grade <= grade && limit.classes.contains(share.tag.class()) {
                sum += share.amount();
                if nth > count && is_on_course(sum, *times, units(limit.limit), is_early) {
                    count = nth;
                }
            }
        }
    }
    count
}

/// Whether traffic that has `lasted` some seconds, and had `sum` in those that were `seen`, may get a rule in time. That
/// is by the deadline, or within a second.
fn is_on_course(sum: Amount, [lasted, seen]: [f64; 2], units: [f64; 2], is_early: bool) -> bool {
    // A flood's first samples can be few by chance. One that has crossed the limit is owed more benefit of that doubt.
    let deviations = if sum.load(units) > lasted.max(1.0) { 3.0 } else { 1.0 };
    let [rate, most] = [sum, sum.plus_deviations(deviations)].map(|amount| amount * seen.recip());
    if most.load(units) <= 1.0 {
        return false;
    }
    let time = DEADLINE.max(lasted + 1.0);
    let by_then = rate * lasted + most * (time - lasted);
    // What is at its limit already needs only a cache's first records to be twice that.
    let load = by_then.load(units) / time;
    let more = if is_early { (2.0 / load).max(1.0) } else { 1.0 };
    // While the deadline is over a second away, a cache may yet add to it, and the least test will do.
    let least = |unit: usize| (by_then * more).0[unit].yearly_ratio(units[unit], time);
    let evidence =
        if time > DEADLINE { evidence(by_then * more, units, time) } else { least(0).max(least(1)) };
    load * more > 1.0 && evidence >= chance::THRESHOLD
}
