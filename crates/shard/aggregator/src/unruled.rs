//! The floods that have been proved and have no rule. Their shares wait here for one.
//!
//! They are not read second by second, since a storm can bring a hundred thousand. Their alerts and uncommitted filters
//! still must not go for want of proofs that cannot come, so the controllers hear which of them may be going on unseen.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::{Epoch, Instant};
use floodwall_wire::evidence::Evidence;
use ipnet::IpNet;

use crate::absence::BENEFIT_OF_DOUBT;
use crate::readings::Sources;
use crate::streams::CollectorId;
use crate::watch::RuledFlood;

/// How long a flood is kept after its last proof, which starts no rule after ten seconds, or after it was last unseen.
const KEPT_FOR: Duration = Duration::from_secs(15);
/// The most targets in one message.
const AT_ONCE: usize = 5000;

#[derive(Default)]
pub(crate) struct Unruled {
    /// Each with the moment until which it is kept.
    floods: BTreeMap<IpNet, (RuledFlood, Instant)>,
    polled_in: Epoch,
}

impl Unruled {
    pub(crate) fn renew(&mut self, target: IpNet, now: Instant) -> &mut RuledFlood {
        let (flood, until) = self.floods.entry(target).or_insert_with(|| (RuledFlood::new(true), now));
        *until = now + KEPT_FOR;
        flood
    }

    pub(crate) fn get(&self, target: IpNet) -> Option<&RuledFlood> {
        self.floods.get(&target).map(|(flood, _)| flood)
    }

    pub(crate) fn inside(&self, range: IpNet) -> impl Iterator<Item = &RuledFlood> {
        let inside = self.floods.range(range..).take_while(move |(target, _)| range.contains(*target));
        inside.map(|(_, (flood, _))| flood)
    }

    /// Once a second, names the floods that may be going on unseen, and forgets those that are over.
    pub(crate) fn poll_unseen(
        &mut self,
        ruled: &BTreeMap<IpNet, RuledFlood>,
        sources: &Sources,
    ) -> Vec<Evidence> {
        let &Sources { now, epoch, .. } = sources;
        if std::mem::replace(&mut self.polled_in, epoch) == epoch {
            return Vec::new();
        }
        let gaps: BTreeMap<_, _> =
            sources.collectors.iter().map(|id| (*id, Gaps::of(*id, sources))).collect();
        let mut unseen = Vec::new();
        self.floods.retain(|target, (flood, until)| {
            let age = flood.late.flooded_through.map_or(0, |last| epoch - last);
            if !ruled.contains_key(target)
                && flood.depends_on(|id, exporter| gaps.get(&id).is_some_and(|gaps| age < gaps.at(exporter)))
            {
                *until = now + KEPT_FOR;
                unseen.push(*target);
            }
            now < *until
        });
        let parts = unseen.chunks(AT_ONCE).map(<[_]>::to_vec).chain(unseen.is_empty().then(Vec::new));
        parts.map(Evidence::Unseen).collect()
    }
}

/// For how many seconds after a record one collector's exporters may bring no other.
struct Gaps {
    /// `None` stands for those that are not named.
    each: BTreeMap<Option<IpAddr>, Epoch>,
    longest: Epoch,
}

impl Gaps {
    fn of(id: CollectorId, &Sources { streams, siblings, now, .. }: &Sources) -> Self {
        let each: BTreeMap<_, _> = match streams.is_silent(id, now) {
            true if streams.heard_at(id).is_none_or(|at| now - at >= BENEFIT_OF_DOUBT) => BTreeMap::new(),
            true if siblings.confirm_silence(streams.name(id), now) => [(None, Epoch::MAX)].into(),
            _ => streams.awaited(id).iter().map(|it| (it.exporter, it.lag)).collect(),
        };
        Self { longest: each.values().copied().max().unwrap_or(0), each }
    }

    /// That of one exporter, or else of any.
    fn at(&self, exporter: Option<IpAddr>) -> Epoch {
        match exporter {
            Some(_) => self.each.get(&exporter).or(self.each.get(&None)).copied().unwrap_or(0),
            None => self.longest,
        }
    }
}
