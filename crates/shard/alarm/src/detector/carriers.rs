//! Which collectors have carried each subnet's and row's last ten seconds, going by their signs.
//!
//! A collector that falls silent before a target is watched has sent no sums of it, so nothing else tells how much of
//! that target is missing.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;

use floodwall_model::{Time, subnet_of};
use floodwall_wire::alarm::WHOLE_LOAD;
use ipnet::IpNet;

use super::CollectorId;
use super::marks::{BATCH, Mark, hash_of_target};

/// A flood's own traffic shows who carries its target as much as this part of a second at the limit does.
pub(super) const FLOODS_SAY: f64 = 0.1;
const KEPT_MS: i64 = 10_000;
const STRETCH_MS: i64 = 1000;
/// Signs are thinned to at least this weight, which leaves forty for a second at a limit.
const LEAST_WEIGHT: u32 = 16;
/// A question reads one of so many lists.
const LISTS: usize = 64;

/// Some weight that one collector has brought to a target.
#[derive(Clone, Copy, Default)]
struct Entry {
    /// A part of the target's hash.
    key: u32,
    collector: CollectorId,
    weight: u16,
}

fn key_of(hash: u64) -> u32 {
    (hash >> 32) as u32
}

/// The signs that came in one stretch of time. Few are ever asked about, so they are only listed, and not added up.
struct Stretch {
    start: Time,
    collectors: BTreeSet<CollectorId>,
    /// By their keys.
    lists: Vec<Vec<Entry>>,
}

impl Stretch {
    fn new(start: Time, collectors: BTreeSet<CollectorId>) -> Self {
        Self { start, collectors, lists: vec![Vec::new(); LISTS] }
    }

    #[inline]
    fn push(&mut self, entry: Entry) {
        self.lists[entry.key as usize % LISTS].push(entry);
    }

    fn of(&self, key: u32) -> impl Iterator<Item = &Entry> {
        self.lists[key as usize % LISTS].iter().filter(move |it| it.key == key)
    }
}

#[derive(Default)]
pub(super) struct Carriers {
    stretches: VecDeque<Stretch>,
    /// The weight that has been passed over, for subnets and for rows.
    carried: [u32; 2],
}

impl Carriers {
    #[inline]
    pub(super) fn count<const N: usize>(&mut self, collector: CollectorId, marks: &[Mark<N>], now: Time)
    where
        IpAddr: From<[u8; N]>,
    {
        while self.stretches.pop_front_if(|oldest| now.ms_since(oldest.start) > KEPT_MS).is_some() {}
        if self.stretches.back().is_none_or(|newest| now.ms_since(newest.start) >= STRETCH_MS) {
            self.stretches.push_back(Stretch::new(now, BTreeSet::new()));
        }
        let Some(stretch) = self.stretches.back_mut() else { return };
        stretch.collectors.insert(collector);
        let (mut entries, mut count, [mut of_subnets, mut of_rows]) =
            ([Entry::default(); BATCH], 0, self.carried);
        let subnet_length = subnet_of([0; N].into()).prefix_len();
        for mark in marks {
            let is_subnets = mark.length == subnet_length;
            of_subnets += u32::from(mark.weight) * u32::from(is_subnets);
            of_rows += u32::from(mark.weight) * u32::from(!is_subnets & !mark.is_of_host());
            let weight = (of_subnets / LEAST_WEIGHT + of_rows / LEAST_WEIGHT) * LEAST_WEIGHT;
            entries[count % BATCH] = Entry { key: key_of(mark.hash), collector, weight: weight as u16 };
            count += usize::from(weight > 0);
            (of_subnets, of_rows) = (of_subnets % LEAST_WEIGHT, of_rows % LEAST_WEIGHT);
        }
        self.carried = [of_subnets, of_rows];
        entries[..count].iter().for_each(|entry| stretch.push(*entry));
    }

    /// What is known of one target.
    pub(super) fn of(&self, target: IpNet) -> Self {
        let key = key_of(hash_of_target(target));
        let stretches = self.stretches.iter().map(|all| {
            let mut own = Stretch::new(all.start, all.collectors.clone());
            all.of(key).for_each(|entry| own.push(*entry));
            own
        });
        Self { stretches: stretches.collect(), carried: self.carried }
    }

    /// The weights that each collector has brought to one target.
    pub(super) fn brought(&self, target: IpNet) -> Brought<'_> {
        let key = key_of(hash_of_target(target));
        let each = self.stretches.iter().map(|stretch| {
            let mut weights = vec![0.0; stretch.collectors.last().map_or(0, |last| usize::from(*last) + 1)];
            stretch.of(key).for_each(|it| weights[usize::from(it.collector)] += f64::from(it.weight));
            (stretch, weights.iter().sum(), weights)
        });
        Brought(each.collect())
    }
}

/// Each stretch with a target's whole weight in it, and that by collector.
pub(super) struct Brought<'a>(Vec<(&'a Stretch, f64, Vec<f64>)>);

impl Brought<'_> {
    /// A collector's part of the target's traffic up to some time. If it `may_have_any`, it has an even part of a target
    /// that had next to no traffic.
    pub(super) fn part(&self, collector: CollectorId, until: Time, may_have_any: bool) -> f64 {
        let (mut own, mut all, mut collectors) = (0.0, 0.0, 0);
        for (stretch, whole, weights) in &self.0 {
            if stretch.start.plus_ms(STRETCH_MS) <= until && stretch.collectors.contains(&collector) {
                (own, all) = (own + weights[usize::from(collector)], all + whole);
                collectors = collectors.max(stretch.collectors.len());
            }
        }
        let unknown = FLOODS_SAY * f64::from(WHOLE_LOAD);
        let even = if may_have_any && collectors > 0 { unknown / collectors as f64 } else { 0.0 };
        (own + even) / (all + unknown)
    }
}
