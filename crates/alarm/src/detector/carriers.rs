//! Which collectors have carried each subnet's and row's last ten seconds, going by their signs.
//!
//! A collector that falls silent before a target is watched has sent no sums of it, so nothing else tells how much of
//! that target is missing.

use std::collections::{BTreeSet, VecDeque};
use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::{Time, subnet_of};
use floodwall_wire::alarm::{Sign, Signs, WHOLE_LOAD};
use foldhash::HashMap;
use foldhash::quality::FixedState;
use ipnet::IpNet;

use super::CollectorId;
use super::visible::FLOODS_SAY;

const KEPT_MS: i64 = 10_000;
const STRETCH_MS: i64 = 1000;

/// The signs that came in one stretch of time.
struct Stretch {
    start: Time,
    collectors: BTreeSet<CollectorId>,
    /// By a hash of the target and the collector.
    weights: HashMap<u32, u32>,
}

#[derive(Default)]
pub(super) struct Carriers(VecDeque<Stretch>);

fn key(target: IpNet, collector: CollectorId) -> u32 {
    FixedState::default().hash_one((target, collector)) as u32
}

impl Carriers {
    pub(super) fn count<const N: usize>(&mut self, collector: CollectorId, signs: &Signs<N>, now: Time)
    where
        IpAddr: From<[u8; N]>,
    {
        while self.0.pop_front_if(|oldest| now.ms_since(oldest.start) > KEPT_MS).is_some() {}
        if self.0.back().is_none_or(|newest| now.ms_since(newest.start) >= STRETCH_MS) {
            self.0.push_back(Stretch {
                start: now,
                collectors: BTreeSet::new(),
                weights: HashMap::default(),
            });
        }
        let Some(stretch) = self.0.back_mut() else { return };
        stretch.collectors.insert(collector);
        signs.for_each_wide(|Sign { host, weights: [_, of_subnet, of_row], row_length, .. }| {
            let row = IpNet::new(host.into(), row_length).ok().map(|row| row.trunc());
            for (target, weight) in [(Some(subnet_of(host.into())), of_subnet), (row, of_row)] {
                if let Some(target) = target.filter(|_| weight > 0) {
                    let sum = stretch.weights.entry(key(target, collector)).or_default();
                    *sum = sum.saturating_add(weight.into());
                }
            }
        });
    }

    /// A collector's part of a target's traffic up to some time. If it `may_have_any`, it has an even part of a target
    /// that had next to no traffic.
    pub(super) fn part(&self, target: IpNet, collector: CollectorId, until: Time, may_have_any: bool) -> f64 {
        let stretches = self.0.iter().filter(|it| it.start.plus_ms(STRETCH_MS) <= until);
        let (mut own, mut all, mut collectors) = (0.0, 0.0, 0);
        for stretch in stretches.filter(|stretch| stretch.collectors.contains(&collector)) {
            let weight =
                |id: &CollectorId| stretch.weights.get(&key(target, *id)).map_or(0.0, |it| f64::from(*it));
            (own, all) = (own + weight(&collector), all + stretch.collectors.iter().map(weight).sum::<f64>());
            collectors = collectors.max(stretch.collectors.len());
        }
        let unknown = FLOODS_SAY * f64::from(WHOLE_LOAD);
        let even = if may_have_any && collectors > 0 { unknown / collectors as f64 } else { 0.0 };
        (own + even) / (all + unknown)
    }
}
