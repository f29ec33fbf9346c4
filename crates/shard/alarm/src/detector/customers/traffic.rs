//! Reads a customer's traffic from the logs of all its rows.

use floodwall_model::{ClassSet, Row};
use ipnet::IpNet;
use itertools::Itertools;

use super::Customer;
use crate::detector::Detector;
use crate::detector::aside::Aside;
use crate::detector::choice::Traffic;
use crate::detector::series::{Condensed, Piece, Share, Slice};
use crate::detector::track::Test;

/// Which traffic is meant. None has what goes to never-block ranges.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Part {
    /// What no rule matches, or will once the proofs so far are answered.
    Unproved,
    /// That, and the traffic of the total's own unanswered picks.
    WithPicks,
    /// What no rule matches.
    Unruled,
    /// That, and what the total's own rules match.
    WithOwnRules,
}

/// The later parts of the flows that span their rows' floors. A total's rows may each have another floor, so no span can cut them.
#[derive(Default)]
pub(super) struct Tails {
    pieces: Vec<Piece>,
    past: Vec<(IpNet, Share)>,
}

impl Tails {
    pub(super) fn add_to<'a>(&'a self, traffic: &mut Traffic<'a>, from: Slice) {
        traffic.pieces.extend(self.pieces.iter().filter(|piece| piece.share.last >= from));
        traffic.past.extend(self.past.iter().filter(|(_, it)| it.last >= from).map(|(to, it)| (*to, it)));
    }
}

pub(super) fn shares_of(traffic: &Traffic<'_>) -> Vec<Share> {
    let mut condensed = Condensed::default();
    traffic.past.iter().for_each(|(_, share)| condensed.add((), share));
    traffic.pieces.iter().for_each(|piece| condensed.add((), &piece.share));
    condensed.into_vec()
}

impl Detector {
    fn logged_rows<'a>(&'a self, customer: &Customer) -> impl Iterator<Item = &'a Row> {
        let rows = customer.rows.iter().map(|id| self.plan.customers.row(*id));
        rows.filter(|row| self.tree.inside(row.prefix).next().is_some())
    }

    /// The first slice of any traffic that has lately arrived.
    pub(super) fn first_recent(&self, customer: &Customer) -> Option<Slice> {
        let nodes = self.logged_rows(customer).flat_map(|row| self.tree.inside(row.prefix));
        nodes.flat_map(|node| node.log.recent()).map(|piece| piece.share.first()).min()
    }

    /// The logged rows whose traffic counts, each with its floor if that is later than the whole customer's.
    fn counted_rows<'a>(&'a self, customer: &Customer) -> impl Iterator<Item = (&'a Row, Option<Slice>)> {
        let spared: Aside = self.tree.spared.iter().map(|(range, all)| (*range, *all)).collect();
        let common = self.floor_of(customer);
        let rows = self.logged_rows(customer).filter(move |row| spared.around(row.prefix).next().is_none());
        rows.map(move |row| (row, self.customers.floors.get(&row.prefix).copied().filter(|it| *it > common)))
    }

    /// As evidence, it lacks its [`Tails`].
    pub(super) fn customer_traffic(&self, customer: &Customer, part: Part, from: Slice) -> Traffic<'_> {
        let (mut traffic, is_evidence) =
            (Traffic::default(), matches!(part, Part::Unproved | Part::WithPicks));
        for (row, floor) in self.counted_rows(customer) {
            let counts = |share: &Share| !is_evidence || floor.is_none_or(|floor| share.first() >= floor);
            self.tree.all_but(
                &self.aside_in(row, customer, part),
                (row.prefix, row, Test::Chosen),
                from..Slice::MAX,
                |piece| traffic.pieces.extend(counts(&piece.share).then_some(piece)),
                |to, share| traffic.past.extend(counts(share).then_some((to, share))),
            );
        }
        traffic
    }

    pub(super) fn tails(&self, customer: &Customer, part: Part) -> Tails {
        let mut tails = Tails::default();
        let rows = (!self.customers.floors.is_empty()).then(|| self.counted_rows(customer));
        for (row, floor) in rows.into_iter().flatten().filter_map(|(row, floor)| Some((row, floor?))) {
            self.tree.all_but(
                &self.aside_in(row, customer, part),
                (row.prefix, row, Test::Chosen),
                floor..Slice::MAX,
                |piece| tails.pieces.extend(piece.share.cut_at(floor).map(|share| Piece { share, ..*piece })),
                |to, share| tails.past.extend(share.cut_at(floor).map(|share| (to, share))),
            );
        }
        tails
    }

    fn aside_in(&self, row: &Row, customer: &Customer, part: Part) -> Aside {
        let (tree, over) = (&self.tree, self.targets_over(row, customer));
        let mut aside = match part {
            Part::Unproved | Part::WithPicks => {
                let own = tree.nodes.get(&row.prefix).and_then(|node| node.track.as_ref());
                tree.aside(row.prefix, Test::Chosen)
                    .and(own.map(|it| (row.prefix, it.unanswered(Test::Chosen))))
            }
            Part::Unruled | Part::WithOwnRules => tree.ruled_or_spared(row.prefix),
        };
        for target in over.iter().copied() {
            aside = match tree.fine.get(&target) {
                Some((it, _)) => aside.and([(target, it.whole)]).and_unless_passing([(target, it.touched)]),
                None => aside.and([(target, tree.rules.get(&target).copied().unwrap_or(ClassSet::NONE))]),
            };
        }
        match part {
            Part::Unproved => {
                let inside =
                    customer.picks.range(row.prefix..).take_while(|(it, _)| row.prefix.contains(*it));
                let picks = inside.chain(over.iter().filter_map(|it| customer.picks.get_key_value(it)));
                aside.and(picks.map(|(target, pick)| (*target, pick.classes)))
            }
            Part::WithOwnRules => aside.without(|target| customer.ruled.contains_key(&target)),
            Part::WithPicks | Part::Unruled => aside,
        }
    }

    /// The ruled or picked targets whose filters hit the whole of a row.
    fn targets_over(&self, row: &Row, customer: &Customer) -> Vec<IpNet> {
        let around = std::iter::successors(Some(row.prefix), IpNet::supernet);
        let hits = |target: &IpNet| {
            let permit = || floodwall_policy::permit(&self.plan, *target);
            *target == row.prefix
                || permit().is_ok_and(|it| !floodwall_policy::is_spared(&it.except, row.prefix))
        };
        (around.take_while(|target| self.plan.customers.covering(*target).is_some()))
            .filter(|target| self.tree.rules.contains_key(target) || customer.picks.contains_key(target))
            .filter(hits)
            .collect_vec()
    }
}
