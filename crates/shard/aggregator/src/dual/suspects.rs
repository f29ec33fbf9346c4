//! The pairs of feeds that an operator should look at, since their records leave doubt or belie a declaration.

use std::collections::BTreeSet;
use std::net::IpAddr;

use floodwall_alarm::Feed;
use floodwall_model::routers::ExportKind;
use floodwall_model::{Ground, Instant, Suspicion};
use floodwall_wire::dual::Machine;

use super::likeness::Likeness;
use super::receiver::{LONGEST_LAG_MS, PRESENCE};
use super::receivers::Receivers;

/// The most that a replica reports.
const MOST: usize = 256;

impl Receivers {
    /// Each pair once.
    pub(super) fn suspicions(&self, now: Instant) -> Vec<Suspicion> {
        let mut all = BTreeSet::new();
        let mut add = |one: IpAddr, other: IpAddr, ground| {
            all.insert(Suspicion { exporter: one.min(other), other: one.max(other), ground });
        };
        let peers = self.all.feeds().flat_map(|feed| self.peers(feed).map(move |(other, _)| (feed, other)));
        let doubted = peers.filter(|(one, other)| one < other).map(|pair| (pair, self.doubt_of_peers(pair)));
        let alike = self.links.alike().map(|pair| (pair, doubt_of_like(pair)));
        let far = self.out_of_reach(now).into_iter().map(|pair| (pair, Some(Ground::FarApart)));
        for ((one, other), ground) in doubted.chain(alike).chain(far) {
            if let (Some(one), Some(other), Some(ground)) =
                (self.sender(one, now), self.sender(other, now), ground)
            {
                add(one, other, ground);
            }
        }
        let exporters = |is_sflow| -> BTreeSet<_> {
            let feeds = self.all.iter().filter(|(feed, it)| {
                !feed.is_declared()
                    && (it.machine == Machine::Agent) == is_sflow
                    && self.peers(*feed).all(|(_, peer)| (peer.machine == Machine::Agent) == is_sflow)
            });
            feeds.filter_map(|(feed, _)| self.sender(feed, now)).collect()
        };
        exporters(true).intersection(&exporters(false)).for_each(|it| add(*it, *it, Ground::TwoSamplers));
        all.into_iter().take(MOST).collect()
    }

    /// The undeclared feeds whose clocks are so far from another's that, if it is a copy, their landmarks may be gone. Each is the
    /// odder of its pair, so one wrong clock makes one pair.
    fn out_of_reach(&self, now: Instant) -> Vec<(Feed, Feed)> {
        let sending =
            self.all.iter().filter(|(feed, _)| !feed.is_declared() && self.sender(*feed, now).is_some());
        let mut clocks: Vec<_> = sending.filter_map(|(feed, it)| Some((it.shared_clock()?, feed))).collect();
        clocks.sort_unstable();
        let apart = |one: u32, other: u32| i64::from(one.wrapping_sub(other).cast_signed()).abs();
        let mut pairs = Vec::new();
        for alike in clocks.chunk_by(|(one, _), (other, _)| one.0 == other.0) {
            let ((agent, first), _) = alike[0];
            let oddness = |offset: u32| apart(offset, agent.map_or(0, |_| first));
            for &((_, own), feed) in
                alike.iter().filter(|((_, it), _)| oddness(*it) > LONGEST_LAG_MS / 2).take(MOST)
            {
                let mut far = alike.iter().filter(|((_, it), _)| apart(own, *it) > LONGEST_LAG_MS);
                let may_be_copy = |((_, offset), other): &&((_, u32), Feed)| {
                    oddness(*offset) <= oddness(own)
                        && !feed.is_presumed_copy_of(*other)
                        && self.all[feed].is_one_machine_with(&self.all[*other]) != Some(false)
                };
                if !far.clone().any(|(_, other)| self.links.are_linked(feed, *other)) {
                    pairs.extend(far.find(may_be_copy).map(|(_, other)| (feed, *other)));
                }
            }
        }
        pairs
    }

    /// The exporter of a feed that is sending, and has been for long enough to be judged.
    pub(super) fn sender(&self, feed: Feed, now: Instant) -> Option<IpAddr> {
        let receiver = self.all.get(feed)?;
        let [first, last] = receiver.clued_at?;
        receiver.exporter.filter(|_| last - first >= PRESENCE && now - last < PRESENCE)
    }

    fn doubt_of_peers(&self, (one, other): (Feed, Feed)) -> Option<Ground> {
        let (own, peer) = (&self.all[one], &self.all[other]);
        match self.likeness(one, other) {
            Likeness::Copies => self.belie_declaration(one, other).then_some(Ground::CopiesDiffer),
            Likeness::Unknown => (own.stands_by || peer.stands_by).then_some(Ground::Undecided),
            Likeness::Different | Likeness::SeemDifferent => {
                (own.is_one_machine_with(peer).is_none() && own.is_far_from(peer)).then_some(Ground::FarApart)
            }
        }
    }
}

fn doubt_of_like((one, other): (Feed, Feed)) -> Option<Ground> {
    match one.declared_with(other) {
        Some(ExportKind::Parts) => Some(Ground::PartsMatch),
        _ if one.is_presumed_copy_of(other) || (one.is_declared() && other.is_declared()) => None,
        _ => Some(Ground::Alike),
    }
}
