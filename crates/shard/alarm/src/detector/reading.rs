//! How a target that has a rule fared in one second.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{Class, Epoch, Level, Row, Time, Volume};
use floodwall_wire::alarm::{SLICE_MS, TOTAL_SLICES};
use floodwall_wire::dual::Source;
use ipnet::IpNet;
use itertools::Itertools;

use super::aside::Aside;
use super::series::{Amount, Piece, Series, Share, Slice, units};
use super::track::Test;
use super::{CollectorId, Detector};
use crate::SECOND;

/// A target's own traffic, doubted or not: all that is not trusted, less what narrower rules match or will, and less what
/// goes to never-block ranges inside it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// In the busiest span that ends in the second, so that a pulse across two seconds shows whole.
    pub classes: Vec<(Class, Volume)>,
    /// In the second itself.
    pub in_second: Vec<(Class, Volume)>,
    /// The same for the hosts and subnets inside it that are nearest to each of their limits. Empty if it is over its
    /// own, as under a carpet, which would take long to sort by host.
    pub busiest: Vec<(Level, Vec<(Class, Volume)>)>,
    /// What each collector has lately brought of the second itself.
    pub collectors: Vec<(CollectorId, Volume)>,
    /// The same by source, without what came in totals.
    pub sources: Vec<((CollectorId, Source), Volume)>,
}

impl Detector {
    /// How a watched prefix fared in one second. Nothing is seen of one that no row covers.
    pub fn reading(&self, target: IpNet, epoch: Epoch) -> Seen {
        let Some(row) = self.plan.customers.row_around(target) else {
            return Seen::default();
        };
        let second = self.slices_of(epoch);
        let range = reach(&second);
        let (mut shares, mut past, mut collectors) = (Vec::new(), Vec::new(), Vec::<Amount>::new());
        let mut sources = BTreeMap::<_, Amount>::new();
        let recent = |piece: &Piece| {
            if piece.share.first() < range.end {
                shares.push(piece.share);
                collectors.resize(collectors.len().max(usize::from(piece.collector) + 1), Amount::default());
                let amount = piece.share.within(&second);
                collectors[usize::from(piece.collector)] += amount;
                if piece.source != Piece::TOTAL && piece.share.last >= second.start {
                    *sources.entry((piece.collector, piece.source)).or_default() += amount;
                }
            }
        };
        self.tree.own((target, row, Test::Chosen), range.start, recent, |_, share| past.push(*share));
        shares.append(&mut past);

        let (load, span) = busiest_span(&shares, target, row, &second);
        Seen {
            classes: by_class(shares.iter(), &span),
            in_second: by_class(shares.iter(), &second),
            busiest: if load < 1.0 { self.busiest(target, row, &second) } else { Vec::new() },
            collectors: volumes((0..).zip(collectors)),
            sources: volumes(sources),
        }
    }

    /// [`Seen::classes`] together with what the target's rule matches of the floods inside it that no rule has answered.
    /// A pause or a withdrawal can keep them so for good. Empty if there are none.
    pub fn with_unruled(&self, target: IpNet, epoch: Epoch) -> Vec<(Class, Volume)> {
        let has_any =
            self.tree.tracks_inside(target).any(|(_, it)| it.proved[Test::Chosen as usize].is_some());
        let Some(row) = self.plan.customers.row_around(target).filter(|_| has_any) else {
            return Vec::new();
        };
        let matched = self.tree.rules.get(&target).copied().unwrap_or_default().as_matched();
        let (case, second) = ((target, row, Test::Chosen), self.slices_of(epoch));
        let part = |aside: Aside, is_matched: bool| {
            let (mut recent, mut past, from) = (Vec::new(), Vec::new(), reach(&second).start);
            self.tree.all_but(&aside, case, from, |it| recent.push(it.share), |_, it| past.push(*it));
            recent
                .into_iter()
                .chain(past)
                .filter(move |it| it.tag.needs().without(matched).is_empty() == is_matched)
        };
        let others = part(self.tree.aside(target, Test::Chosen), false);
        let shares = part(self.tree.ruled_or_spared(target).collect(), true).chain(others).collect_vec();
        by_class(shares.iter(), &busiest_span(&shares, target, row, &second).1)
    }

    fn slices_of(&self, epoch: Epoch) -> Range<Slice> {
        let start = self.slice(Time::start_of(epoch));
        start..start + SECOND
    }

    /// Hosts and subnets that were too light to keep a past of their own are left out of older seconds.
    fn busiest(&self, target: IpNet, row: &Row, second: &Range<Slice>) -> Vec<(Level, Vec<(Class, Volume)>)> {
        let mut busiest = Vec::new();
        for level in [Level::Host, Level::Subnet] {
            let like = row.target(level, target.addr());
            if like.prefix_len() <= target.prefix_len() {
                continue;
            }
            let (mut recent, mut past, mut totals) = (Vec::new(), Vec::new(), Vec::new());
            self.tree.own(
                (target, row, Test::Chosen),
                second.start,
                |piece| match piece.source {
                    Piece::TOTAL => totals.push(&piece.share),
                    _ => recent.push((piece.host, &piece.share)),
                },
                |to, share| past.extend((to.prefix_len() >= like.prefix_len()).then_some((to.addr(), share))),
            );
            let mut members = BTreeMap::<IpNet, Vec<&Share>>::new();
            for (host, share) in recent.into_iter().chain(past).filter(|(_, it)| it.first() < second.end) {
                members.entry(row.target(level, host)).or_default().push(share);
            }
            let mut chosen = BTreeSet::new();
            for (limit, unit) in Test::BuiltIn.limits(row, like).into_iter().cartesian_product(0..2) {
                let sums = members.iter().map(|(member, shares)| {
                    let counted = shares.iter().filter(|share| limit.classes.contains(share.tag.class()));
                    (counted.map(|share| share.within(second).0[unit].sum).sum::<f64>() as u64, member)
                });
                chosen.insert(sums.max().map(|(_, member)| *member));
            }
            // A total names no host, so all of it may be any one's.
            busiest.extend(chosen.into_iter().map(|member| {
                let own = member.into_iter().flat_map(|member| &members[&member]);
                (level, by_class(own.chain(&totals).copied(), second))
            }));
        }
        busiest
    }

    /// Whether every alarm has come in which a collector can have had prompt records of a second. `None` if they may yet.
    pub fn has_heard(&self, collector: CollectorId, epoch: Epoch) -> Option<bool> {
        self.collectors.has_all(
            collector,
            Time::start_of(epoch)..Time::start_of(epoch + 1).plus_ms(TOTAL_SLICES * SLICE_MS),
        )
    }
}

/// The highest load of the spans that end in a second, and that span.
fn busiest_span(shares: &[Share], target: IpNet, row: &Row, second: &Range<Slice>) -> (f64, Range<Slice>) {
    let mut busiest = (0.0, second.end);
    for limit in Test::BuiltIn.limits(row, target) {
        let counted = shares.iter().filter(|share| limit.classes.contains(share.tag.class()));
        let series = Series::new(reach(second), counted);
        let loads = (second.start + 1..=second.end)
            .map(|end| (series.span(end, SECOND).load(units(limit.limit)), end));
        busiest = loads.fold(busiest, |busiest, next| if next.0 > busiest.0 { next } else { busiest });
    }
    (busiest.0, busiest.1 - SECOND..busiest.1)
}

/// The slices of all the spans that end in a second.
fn reach(second: &Range<Slice>) -> Range<Slice> {
    second.start - SECOND + 1..second.end
}

fn by_class<'a>(shares: impl Iterator<Item = &'a Share>, span: &Range<Slice>) -> Vec<(Class, Volume)> {
    let mut amounts = [Amount::default(); Class::ALL.len()];
    shares.for_each(|share| amounts[share.tag.class() as usize] += share.within(span));
    volumes(Class::ALL.into_iter().zip(amounts))
}

fn volumes<K>(amounts: impl IntoIterator<Item = (K, Amount)>) -> Vec<(K, Volume)> {
    let volumes = amounts.into_iter().map(|(key, amount)| (key, amount.volume()));
    volumes.filter(|(_, volume)| *volume != Volume::ZERO).collect()
}
