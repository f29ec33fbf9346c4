//! Sums each ruled target's seconds by exporter, and makes attributions of what the replicas do not know yet.
//!
//! A replica keeps only each exporter's peak share of a flood. So in most seconds an attribution names just the exporters
//! that have passed their peaks, and there is none if none has. A second that is described has them all, with its ports
//! and sources.

use std::collections::HashMap;
use std::net::IpAddr;

use floodwall_model::{Epoch, Plan, ShardId, Volume};
use floodwall_wire::delta::{Attribution, Detail};
use foldhash::fast::FixedState;
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::description::{Description, Sum};
use crate::page::Page;
use crate::ruled::{Hit, Ruled};

/// Past so many sums or descriptions, all are sent early.
const MOST_SUMS: usize = 1 << 16;
const MOST_DESCRIPTIONS: usize = 1 << 14;
/// Past so many peaks they are forgotten, and so sent again.
const MOST_PEAKS: usize = 1 << 16;

/// A target's number, and an exporter's.
type TallyKey = (u32, u32);

#[derive(Default)]
pub(crate) struct Tallies {
    ruled: Ruled,
    /// Numbered in the order in which they were first heard.
    pub(crate) exporters: IndexSet<IpAddr, FixedState>,
    sums: HashMap<(TallyKey, Epoch), Sum, FixedState>,
    descriptions: HashMap<(u32, Epoch), Description, FixedState>,
    /// The most that has been sent of each share.
    peaks: HashMap<TallyKey, Volume, FixedState>,
    sent_through: Epoch,
}

impl Tallies {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan, now: Epoch) {
        self.ruled.set(targets, plan, now);
        if self.ruled.is_empty() {
            (self.sums, self.descriptions, self.peaks) = Default::default();
        }
    }

    pub(crate) fn sent_through(&self) -> Epoch {
        self.sent_through
    }

    pub(crate) fn add(&mut self, page: &Page) {
        self.ruled.find(page, |Hit { target, exporter, epoch, seen }| {
            self.sums.entry(((target.number, exporter), epoch)).or_default().add(&seen);
            if target.is_described(epoch) {
                self.descriptions.entry((target.number, epoch)).or_default().add(seen);
            }
        });
    }

    /// Gives out the seconds up to `through`.
    pub(crate) fn poll(&mut self, through: Epoch, mut send: impl FnMut(ShardId, Attribution)) {
        let is_full = self.sums.len() > MOST_SUMS || self.descriptions.len() > MOST_DESCRIPTIONS;
        if through == std::mem::replace(&mut self.sent_through, through) && !is_full {
            return;
        }
        if self.peaks.len() > MOST_PEAKS {
            self.peaks.clear();
        }
        let is_due = |epoch: Epoch| epoch <= through || is_full;
        let mut news = Vec::new();
        for ((share @ (number, exporter), epoch), sum) in self.sums.extract_if(|(_, epoch), _| is_due(*epoch))
        {
            let (volume, peak) = (sum.volume(1.0), self.peaks.entry(share).or_default());
            let has_risen = volume.packets > peak.packets || volume.bytes > peak.bytes;
            *peak = peak.zip(volume, u64::max);
            if has_risen || self.descriptions.contains_key(&(number, epoch)) {
                news.push(((number, epoch), exporter, volume));
            }
        }
        news.sort_unstable_by_key(|(second, exporter, _)| (*second, *exporter));
        let mut scratch = Vec::new();
        for shares in news.chunk_by(|one, other| one.0 == other.0) {
            let (second @ (number, epoch), ..) = shares[0];
            let description = self.descriptions.remove(&second);
            let Some((target, shard)) = self.ruled.get(number) else { continue };
            let exporters = shares
                .iter()
                .map(|(_, exporter, volume)| (self.exporters[*exporter as usize], *volume))
                .collect();
            let rest = description.map(|it| it.into_detail(target.addr().is_ipv6(), &mut scratch));
            send(
                shard,
                Attribution { target, epoch, detail: Detail { exporters, ..rest.unwrap_or_default() } },
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Limits, Policy, Row};

    use super::*;
    use crate::page::{ExporterRun, Rest};

    #[test]
    fn every_peak_is_sent_exactly_and_ports_only_in_the_first_seconds_and_every_eighth() {
        let row = Row {
            customer: "acme".into(),
            prefix: "10.0.0.0/16".parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            escalation: Default::default(),
        };
        let (customers, policy) = (vec![row].into(), Policy::default());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy };
        let (mut tallies, mut sent) = (Tallies::default(), Vec::new());
        tallies.set_targets(["10.0.0.1/32".parse().unwrap()].into_iter(), &plan, 0);
        tallies.exporters.extend([1, 2].map(|last| IpAddr::from([192, 0, 2, last])));
        for epoch in 1..=36 {
            let mut page = Page { epoch, ..Page::default() };
            for (exporter, records) in [(0, 100_000), (1, if epoch > 20 { epoch } else { 1 })] {
                page.runs.push(ExporterRun { exporter, starts: [page.v4.rests.len() as u32, 0] });
                let rest = Rest { ports: [53, 80], epoch_offset: 0, packets: 1.0, bytes: 9.0 };
                (0..records).for_each(|_| page.v4.push(0x0a00_0001, &[203, 0, 113, 0, 0, 0], rest));
            }
            tallies.add(&page);
            tallies.poll(epoch, |_, attribution| sent.push(attribution));
        }
        let (described, others): (Vec<_>, Vec<_>) =
            sent.iter().partition(|it| !it.detail.source_networks.is_empty());
        assert_eq!(described.len(), 4 + 32 / 8);
        let whole = Volume { packets: 100_000, bytes: 900_000 };
        assert!(
            described.iter().all(|it| it.detail.exporters.len() == 2 && it.detail.exporters[0].1 == whole)
        );
        assert_eq!(others.len(), 16 - 16 / 8);
        for Attribution { epoch, detail, .. } in others {
            let volume = Volume { packets: *epoch as u64, bytes: *epoch as u64 * 9 };
            assert_eq!(detail.exporters, [([192, 0, 2, 2].into(), volume)]);
        }
    }
}
