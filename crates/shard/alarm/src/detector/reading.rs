//! How a target that has a rule fared in one second.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{
    ByClass, Class, ClassLimit, ClassSet, Crossing, Epoch, Level, Portion, Row, Time, Volume,
};
use floodwall_wire::alarm::{SLICE_MS, TOTAL_SLICES};
use floodwall_wire::dual::Source;
use floodwall_wire::reading::Framing;
use ipnet::IpNet;
use itertools::Itertools;

use super::aside::{Aside, inside};
use super::sampled::{Sampled, is_steady};
use super::series::{Age, Amount, Condensed, Piece, Series, Share, Slice, units};
use super::track::Test;
use super::tree::Visited;
use super::{CollectorId, Detector};
use crate::{HORIZON, SECOND};

/// A flood's second is read a few seconds late, so its framing is that of so many slices.
const FRAMED: Slice = 5 * SECOND;

/// A target's own traffic, doubted or not: all that is not trusted, less what narrower rules match or will, and less what
/// goes to never-block ranges inside it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Seen {
    /// In the busiest span that ends in the second, so that a pulse across two seconds shows whole.
    pub classes: Vec<(Class, Volume)>,
    /// In the second itself.
    pub in_second: Vec<(Class, Volume)>,
    /// How far that may be believed.
    pub sampled: Sampled,
    /// Its samples have kept their slack, so that a window would count the same.
    pub is_steady: bool,
    /// The part of it which the finer matches of the target's rule surely hit.
    pub hit: Vec<(Class, Volume)>,
    /// The same for the busiest span.
    pub hit_in_span: Vec<(Class, Volume)>,
    /// The traffic in that second of the hosts and subnets inside it that are nearest to each of their limits. Empty if it is over its
    /// own, as under a carpet, which would take long to sort by host.
    pub busiest: Vec<(Level, Vec<(Class, Volume)>)>,
    /// The highest load of any of its limits, chosen or not, in the spans that end in the second.
    pub load: f64,
}

impl Detector {
    /// How a watched prefix fared in one second. Nothing is seen of one that no row covers.
    pub fn reading(&self, target: IpNet, epoch: Epoch) -> Seen {
        let Some(row) = self.plan.customers.row_around(target) else {
            return Seen { is_steady: true, ..Seen::default() };
        };
        let second = self.slices_of(epoch);
        let (mut shares, aside) = (Condensed::default(), self.tree.aside(target, Test::Chosen));
        self.tree
            .visit(&aside, (target, row, Test::Chosen), reach(&second), |_, it| shares.add((), it.share()));
        let shares = shares.into_vec();
        if shares.is_empty() && !self.has_unruled(target) {
            return Seen { is_steady: true, ..Seen::default() };
        }
        let (load, span) = busiest_span(&shares, target, row, &second);
        let is_fine = self.tree.fine.contains_key(&target);
        let hit = || shares.iter().filter(|it| is_fine && it.tag.is_hit());
        Seen {
            classes: by_class(shares.iter(), &span),
            in_second: by_class(shares.iter(), &second),
            sampled: Sampled::of(shares.iter(), &second),
            is_steady: is_steady(&shares, &second),
            hit: by_class(hit(), &second),
            hit_in_span: by_class(hit(), &span),
            busiest: if load < 1.0 { self.busiest(target, row, &second) } else { Vec::new() },
            load,
        }
    }

    /// [`Seen::classes`] together with what the target's rule matches of the floods inside it that no rule has answered.
    /// A pause or a withdrawal can keep them so for good. Empty if there are none.
    pub fn with_unruled(&self, target: IpNet, epoch: Epoch) -> Vec<(Class, Volume)> {
        let Some(row) = self.plan.customers.row_around(target).filter(|_| self.has_unruled(target)) else {
            return Vec::new();
        };
        let second = self.slices_of(epoch);
        let mut shares = Condensed::default();
        self.with_inner_floods((target, row), reach(&second), |_, it| shares.add((), it.share()));
        let shares = shares.into_vec();
        by_class(shares.iter(), &busiest_span(&shares, target, row, &second).1)
    }

    fn has_unruled(&self, target: IpNet) -> bool {
        self.tree.tracks_inside(target).any(|(_, it)| it.proved[Test::Chosen as usize].is_some())
    }

    /// Visits that traffic in some slices.
    fn with_inner_floods<'a>(
        &'a self,
        (target, row): (IpNet, &Row),
        slices: Range<Slice>,
        mut each: impl FnMut(IpNet, Visited<'a>),
    ) {
        let (case, own) = ((target, row, Test::Chosen), self.tree.aside(target, Test::Chosen));
        let Some(matched) = self.tree.rules.get(&target).filter(|_| self.has_unruled(target)) else {
            return self.tree.visit(&own, case, slices, each);
        };
        let (matched, unruled) = (matched.as_matched(), self.tree.ruled_or_spared(target));
        // Whatever is set aside from that is set aside from its own traffic too.
        let mut is_aside = None;
        self.tree.visit(&unruled, case, slices, |log, it| {
            let tag = it.share().tag;
            is_aside.take_if(|(last, _)| *last != log);
            if tag.needs().without(matched).is_empty()
                || !is_aside.get_or_insert_with(|| (log, own.within(log))).1(it.to(log), tag)
            {
                each(log, it);
            }
        });
    }

    /// How many logs a reading of a target goes through, up to `most`.
    pub fn breadth(&self, target: IpNet, most: usize) -> usize {
        self.tree.count_inside(target, most)
    }

    /// Sets whether a prefix stays watched however quiet it is, so that it can be read.
    pub fn set_reading(&mut self, target: IpNet, is_read: bool) {
        if is_read && self.read.insert(target) {
            self.watchlist.add(target);
            self.watch_target(target);
        } else if !is_read && self.read.remove(&target) {
            self.watchlist.remove(target);
        }
    }

    /// A second's traffic to a target's own row, in the classes that are given for each part of it. Never-block ranges
    /// count only while the flood is on them. `is_cut` says whether a prefix has narrower parts.
    pub fn traffic(
        &self,
        target: IpNet,
        epoch: Epoch,
        classes_at: impl Fn(IpNet) -> ClassSet,
        is_cut: impl Fn(IpNet) -> bool,
    ) -> (ByClass, Sampled) {
        let Some(row) = self.plan.customers.row_around(target) else { return Default::default() };
        let track = self.tree.nodes.get(&target).and_then(|node| node.track.as_ref());
        let is_on_spared = track.is_some_and(|it| it.proved[Test::Spared as usize].is_some())
            && !self.tree.rules.contains_key(&target);
        let aside: Aside = inside(&self.tree.spared, target).filter(|_| !is_on_spared).collect();
        let (second, mut shares, mut throughout) = (self.slices_of(epoch), Condensed::default(), None);
        self.tree.visit(&aside, (target, row, Test::Chosen), second.clone(), |log, it| {
            throughout.take_if(|(last, _)| *last != log);
            let (_, classes) =
                throughout.get_or_insert_with(|| (log, (!is_cut(log)).then(|| classes_at(log))));
            if classes.unwrap_or_else(|| classes_at(it.to(log))).contains(it.share().tag.class()) {
                shares.add((), it.share());
            }
        });
        let shares = shares.into_vec();
        (by_class(shares.iter(), &second).into_iter().collect(), Sampled::of(shares.iter(), &second))
    }

    /// What the latest specimens of a target show of its packets in some classes.
    pub fn framing(&self, target: IpNet, classes: ClassSet) -> Option<Framing> {
        let summary = &self.described.get(&target)?.summary;
        let view = summary.view(self.slice(self.now), |it| classes.contains(it.portion.class));
        let (mut all, mut link_bytes, mut segments) = (0.0, 0.0, Vec::new());
        for (_, Portion { shape, class, amounts: [packets, bytes], .. }) in view.arriving(FRAMED) {
            let Some(length) = shape.headers().length else { continue };
            (all, link_bytes) = (all + packets, link_bytes + bytes - packets * f32::from(length));
            segments.extend((class == Class::Tcp).then_some((length, packets)));
        }
        segments.sort_by_key(|(length, _)| *length);
        let mut half = segments.iter().map(|(_, packets)| packets).sum::<f32>() / 2.0;
        let median = segments.into_iter().find(|(_, packets)| {
            half -= packets;
            half <= 0.0
        });
        let segment_bytes = median.map(|(length, _)| length);
        (all > 0.0).then(|| Framing { link_bytes: (link_bytes / all).round() as u8, segment_bytes })
    }

    /// A second's traffic to some of the rows inside a target, less what narrower rules match and these ranges, as far as
    /// no order reaches into them. With it comes the highest load of any target in those rows.
    pub fn inner_rows(
        &self,
        target: IpNet,
        epoch: Epoch,
        except: &[IpNet],
        is_meant: impl Fn(&Row) -> bool,
    ) -> (ByClass, f32) {
        let reached =
            self.tree.fine.get(&target).and_then(|(it, _)| it.reach()).map_or(&[][..], |it| &it.prefixes);
        let spared = floodwall_policy::less(except, reached).into_iter().map(|range| (range, ClassSet::ALL));
        let aside = self.tree.ruled_or_spared(target).and(spared);
        let (second, mut all, mut highest) = (self.slices_of(epoch), Vec::new(), 0.0_f64);
        for row in self.plan.customers.inside(target).filter(|row| row.prefix != target && is_meant(row)) {
            let (case, mut shares, mut past) = ((row.prefix, row, Test::Chosen), Vec::new(), Vec::new());
            self.tree.all_but(
                &aside,
                case,
                second.clone(),
                |it| shares.push((it.host, &it.share)),
                |to, it| past.push((to.addr(), it)),
            );
            shares.append(&mut past);
            highest = highest.max(highest_load(row, &mut shares, &second));
            all.extend(shares.into_iter().map(|(_, share)| share));
        }
        (by_class(all.into_iter(), &second).into_iter().collect(), highest as f32)
    }

    /// What each collector and source has lately brought of a target's own traffic in some seconds and classes. What came in
    /// totals has no source.
    pub fn sources(
        &self,
        target: IpNet,
        epochs: Range<Epoch>,
        classes: ClassSet,
    ) -> Vec<((CollectorId, Option<Source>), Volume)> {
        let Some(row) = self.plan.customers.row_around(target) else { return Vec::new() };
        let span = self.slices_of(epochs.start).start..self.slices_of(epochs.end).start;
        // Each feed's place in `sums` from one on, and then that of each collector's totals.
        let (copies, mut sums) = (&self.tree.copies, Vec::new());
        let mut places = vec![0_u32; copies.count() + self.collectors.each().count()];
        let recent = |piece @ &Piece { ref share, collector, feed, .. }: &Piece| {
            if !classes.contains(share.tag.class()) {
                return;
            }
            let place = &mut places
                [if piece.is_total() { copies.count() + usize::from(collector) } else { feed.place() }];
            if *place == 0 {
                let source = (!piece.is_total()).then(|| copies.feed(feed).source());
                sums.push(((collector, source), Amount::default()));
                *place = sums.len() as u32;
            }
            sums[*place as usize - 1].1 += share.within(&span);
        };
        self.tree.own((target, row, Test::Chosen), span.clone(), recent, |_, _| {});
        volumes(sums)
    }

    /// A crossing that only holds a rule, if its target is over its limit right now and is not judged here. That is so for a
    /// cover, and for a row that has been removed. Its next reading would come too late to keep the rule from ending.
    pub fn flood_is_back(&self, target: IpNet) -> Option<Crossing> {
        let is_judged = self.tree.nodes.get(&target).is_some_and(|node| node.track.is_some());
        let row = self.plan.customers.row_around(target).filter(|_| !is_judged)?;
        let (present, limit) = (self.slice(self.now), row.chosen_limit(target));
        let (range, mut recent, mut past) = (present - 2 * SECOND..present + 1, Vec::new(), Vec::new());
        self.tree.own(
            (target, row, Test::Chosen),
            range.start..Slice::MAX,
            |it| recent.push(&it.share),
            |_, it| past.push(it),
        );
        let series = Series::new(range, recent.into_iter().chain(past));
        let end = series.ends().rfind(|end| series.span(*end, SECOND).load(units(limit)) >= 1.0)?;
        Some(Crossing {
            target,
            level: Level::Prefix,
            limit: ClassLimit { classes: ClassSet::ALL, limit },
            plan: self.plan.version,
            built_in: false,
            stopped_by: None,
            span_end: self.time(end),
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes: ClassSet::NONE,
            arrived_at: self.now,
            detected_at: self.now,
            fingerprint: None,
        })
    }

    /// Whether a second's readings lack a past that no later proof may rest on: that of a flood which is over, or of other rows.
    pub fn has_forgotten(&self, target: IpNet, epoch: Epoch) -> bool {
        let start = self.slices_of(epoch).start;
        self.tree.nodes.get(&target).is_some_and(|node| node.log.forgot_before > Some(start))
            || self.earlier_plans.have_cleared(target, start)
    }

    /// The first second that is kept in which a target was over a limit.
    pub fn onset(&self, target: IpNet) -> Option<Epoch> {
        let (row, oldest) = (self.plan.customers.row_around(target)?, self.slice(self.now) - HORIZON);
        let (mut shares, mut past) = (Vec::new(), Vec::new());
        self.tree.own(
            (target, row, Test::Chosen),
            oldest..Slice::MAX,
            |it| shares.push(it.share),
            |_, it| past.push(*it),
        );
        shares.append(&mut past);
        let range =
            shares.iter().map(Share::first).min()?.max(oldest)..shares.iter().map(|it| it.last + 1).max()?;
        let each = Test::BuiltIn.limits(row, target).into_iter().filter_map(|limit| {
            let series =
                Series::new(range.clone(), shares.iter().filter(|it| limit.classes.contains(it.tag.class())));
            series.ends().find(|end| series.span(*end, SECOND).load(units(limit.limit)) >= 1.0)
        });
        each.min().map(|end| self.time(end - 1).epoch())
    }

    pub(super) fn slices_of(&self, epoch: Epoch) -> Range<Slice> {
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
            let (mut members, mut totals) = (BTreeMap::<IpNet, Vec<&Share>>::new(), Vec::new());
            self.with_inner_floods((target, row), second.clone(), |log, it| {
                let (to, share) = (it.to(log), it.share());
                if share.first() < second.end && to.prefix_len() >= like.prefix_len() {
                    members.entry(row.target(level, to.addr())).or_default().push(share);
                } else if share.age == Age::Recent {
                    totals.push(share);
                }
            });
            let mut chosen = BTreeSet::new();
            for (limit, unit) in Test::BuiltIn.limits(row, like).into_iter().cartesian_product(0..2) {
                let sums = members.iter().map(|(member, shares)| {
                    let counted = shares.iter().filter(|share| limit.classes.contains(share.tag.class()));
                    (counted.map(|share| share.within(second).0[unit].sum).sum::<f64>() as u64, member)
                });
                chosen.insert(sums.max().map(|(_, member)| *member));
            }
            // A subnet's total names no host, so all of it may be any one's.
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

/// The highest load that some traffic of a row puts on any of its targets in a second.
fn highest_load(row: &Row, shares: &mut [(IpAddr, &Share)], second: &Range<Slice>) -> f64 {
    shares.sort_by_key(|(host, _)| *host);
    let mut highest = 0.0_f64;
    for level in [Level::Host, Level::Subnet, Level::Prefix] {
        for own in shares.chunk_by(|one, next| row.target(level, one.0).contains(&next.0)) {
            let traffic = ByClass::from_iter(by_class(own.iter().map(|(_, share)| *share), second));
            for on in Test::Chosen.limits(row, row.target(level, own[0].0)) {
                highest = highest.max(on.limit.load(traffic.sum(on.classes)));
            }
        }
    }
    highest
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

pub(super) fn by_class<'a>(
    shares: impl Iterator<Item = &'a Share>,
    span: &Range<Slice>,
) -> Vec<(Class, Volume)> {
    let mut amounts = [Amount::default(); Class::ALL.len()];
    shares.for_each(|share| amounts[share.tag.class() as usize] += share.within(span));
    volumes(Class::ALL.into_iter().zip(amounts))
}

fn volumes<K>(amounts: impl IntoIterator<Item = (K, Amount)>) -> Vec<(K, Volume)> {
    let volumes = amounts.into_iter().map(|(key, amount)| (key, amount.volume()));
    volumes.filter(|(_, volume)| *volume != Volume::ZERO).collect()
}
