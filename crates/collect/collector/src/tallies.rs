//! Sums each ruled target's seconds by exporter, and makes attributions of what the replicas do not know yet.
//!
//! The replicas need to know which exporters bring a flood, and roughly how much of it a collector had while its alarms
//! were lost. So a second has an attribution only if it has a new exporter, or is larger than the last that had one.

use std::collections::{HashMap, HashSet};
use std::net::IpAddr;

use floodwall_model::{ClassSet, Epoch, Plan, ShardId, Volume};
use floodwall_wire::delta::{ATTRIBUTION_STANDS, Attribution};
use foldhash::fast::FixedState;
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::page::Page;
use crate::ruled::{Hit, Ruled};

/// Past so many sums, all are sent early.
const MOST_SUMS: usize = 1 << 16;
/// Past so many exporters of targets, those that have been named are forgotten, and so named again.
const MOST_NAMED: usize = 1 << 18;
/// Both are at least so many for each rule, or a storm's floods would each be attributed several times a second.
const MOST_A_RULE: usize = 32;
/// A second that is so many times the last attribution has one of its own: as a rule, and in a storm of rules.
const RISE: [f64; 2] = [1.1, 2.0];

/// A target's number, and an exporter's.
type TallyKey = (u32, u32);

#[derive(Default)]
pub(crate) struct Tallies {
    ruled: Ruled,
    /// Numbered in the order in which they were first heard.
    pub(crate) exporters: IndexSet<IpAddr, FixedState>,
    /// Packets and bytes, as floats because converting each record's would cost more than adding it.
    sums: HashMap<(TallyKey, Epoch), [f64; 2], FixedState>,
    named: HashSet<TallyKey, FixedState>,
    /// The second of each target's last attribution, and its sum.
    told: HashMap<u32, (Epoch, Volume), FixedState>,
    sent_through: Epoch,
}

impl Tallies {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = (IpNet, ClassSet)>, plan: &Plan) {
        self.ruled.set(targets, plan);
        if self.ruled.is_empty() {
            (self.sums, self.named, self.told) = Default::default();
        }
    }

    pub(crate) fn sent_through(&self) -> Epoch {
        self.sent_through
    }

    pub(crate) fn add(&mut self, page: &Page) {
        self.ruled.find(page, |Hit { target, exporter, epoch, amounts }| {
            let sum = self.sums.entry(((target.number, exporter), epoch)).or_default();
            *sum = [0, 1].map(|unit| sum[unit] + f64::from(amounts[unit]));
        });
    }

    /// Gives out the seconds up to `through`.
    pub(crate) fn poll(&mut self, through: Epoch, mut send: impl FnMut(ShardId, Attribution)) {
        let room = MOST_A_RULE * self.ruled.len();
        let is_full = self.sums.len() > MOST_SUMS.max(room);
        if through == std::mem::replace(&mut self.sent_through, through) && !is_full {
            return;
        }
        if self.named.len() > MOST_NAMED.max(room) {
            (self.named, self.told) = Default::default();
        }
        let is_due = |epoch: Epoch| epoch <= through || is_full;
        let due = self.sums.extract_if(|(_, epoch), _| is_due(*epoch));
        let mut news: Vec<_> = due
            .map(|(((number, exporter), epoch), sum)| {
                let [packets, bytes] = sum.map(|amount| (amount + 0.5) as u64);
                ((number, epoch), exporter, Volume { packets, bytes })
            })
            .collect();
        news.sort_unstable_by_key(|(second, exporter, _)| (*second, *exporter));
        let rise = RISE[usize::from(self.ruled.is_storm())];
        for shares in news.chunk_by(|one, other| one.0 == other.0) {
            let ((number, epoch), ..) = shares[0];
            let Some((target, shard)) = self.ruled.get(number) else { continue };
            let sum: Volume = shares.iter().map(|(.., volume)| *volume).sum();
            let new = shares.iter().filter(|(_, exporter, _)| self.named.insert((number, *exporter))).count();
            let stands = |(at, told): &(Epoch, Volume)| {
                (1..ATTRIBUTION_STANDS).contains(&(epoch - at)) && sum.within(told.times(rise))
            };
            if new == 0 && self.told.get(&number).is_some_and(stands) {
                continue;
            }
            self.told.insert(number, (epoch, sum));
            let exporters = shares
                .iter()
                .map(|(_, exporter, volume)| (self.exporters[*exporter as usize], *volume))
                .collect();
            send(shard, Attribution { target, epoch, exporters });
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, Class, Limits, Policy, Row};

    use super::*;
    use crate::page::{ExporterRun, Rest};

    #[test]
    fn every_rise_is_sent_exactly_and_a_steady_flood_every_eighth_second() {
        let row = Row {
            customer: "acme".into(),
            prefix: "10.0.0.0/16".parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let (customers, policy) = (vec![row].into(), Policy::default());
        let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy };
        let (mut tallies, mut sent) = (Tallies::default(), Vec::new());
        tallies.set_targets([("10.0.0.1/32".parse().unwrap(), ClassSet::ALL)].into_iter(), &plan);
        tallies.exporters.extend([1, 2].map(|last| IpAddr::from([192, 0, 2, last])));
        let rising = |epoch: Epoch| 1 + 30 * (epoch - 20).max(0).pow(2) as u64;
        for epoch in 1..=36 {
            let mut page = Page { epoch, ..Page::default() };
            for (exporter, records) in [(0, 100), (1, rising(epoch))] {
                page.runs.push(ExporterRun { exporter, starts: [page.v4.rests.len() as u32, 0] });
                let rest = Rest { epoch_offset: 0, class: Class::Dns, packets: 1.0, bytes: 9.0 };
                (0..records).for_each(|_| page.v4.push(0x0a00_0001, rest));
            }
            tallies.add(&page);
            tallies.poll(epoch, |_, attribution| sent.push(attribution));
        }
        assert!(sent.iter().map(|it| it.epoch).eq([1, 9, 17].into_iter().chain(21..=36)));
        let whole = Volume { packets: 100, bytes: 900 };
        for Attribution { epoch, exporters, .. } in &sent {
            let volume = Volume { packets: rising(*epoch), bytes: rising(*epoch) * 9 };
            assert_eq!(*exporters, [([192, 0, 2, 1].into(), whole), ([192, 0, 2, 2].into(), volume)]);
        }
    }
}
