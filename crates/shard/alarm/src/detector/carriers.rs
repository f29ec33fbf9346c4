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
use crate::bits_of;

/// A flood's own traffic shows who carries its target as much as this part of a second at the limit does.
pub(super) const FLOODS_SAY: f64 = 0.1;
const KEPT_MS: i64 = 10_000;
const STRETCH_MS: i64 = 1000;
/// Signs are thinned to at least this weight, which leaves forty for a second at a limit.
const LEAST_WEIGHT: u32 = 16;

/// The signs that came in one stretch of time.
struct Stretch {
    start: Time,
    collectors: BTreeSet<CollectorId>,
    /// By a hash of the target and the collector.
    weights: HashMap<u32, u32>,
}

#[derive(Default)]
pub(super) struct Carriers {
    stretches: VecDeque<Stretch>,
    /// The weight that has been passed over, for subnets and for rows.
    carried: [u32; 2],
}

fn key(target: IpNet, collector: CollectorId) -> u32 {
    FixedState::default().hash_one((bits_of(target.addr()), target.prefix_len(), collector)) as u32
}

impl Carriers {
    pub(super) fn count<const N: usize>(&mut self, collector: CollectorId, signs: &Signs<N>, now: Time)
    where
        IpAddr: From<[u8; N]>,
    {
        while self.stretches.pop_front_if(|oldest| now.ms_since(oldest.start) > KEPT_MS).is_some() {}
        if self.stretches.back().is_none_or(|newest| now.ms_since(newest.start) >= STRETCH_MS) {
            self.stretches.push_back(Stretch {
                start: now,
                collectors: BTreeSet::new(),
                weights: HashMap::default(),
            });
        }
        let Some(stretch) = self.stretches.back_mut() else { return };
        stretch.collectors.insert(collector);
        signs.for_each_wide(|Sign { host, weights: [_, of_subnet, of_row], row_length, .. }| {
            let lengths = [subnet_of(host.into()).prefix_len(), row_length];
            for ((carried, weight), length) in self.carried.iter_mut().zip([of_subnet, of_row]).zip(lengths) {
                *carried += u32::from(weight);
                if *carried >= LEAST_WEIGHT
                    && let Ok(target) = IpNet::new(host.into(), length)
                {
                    let sum = stretch.weights.entry(key(target.trunc(), collector)).or_default();
                    *sum = sum.saturating_add(*carried - *carried % LEAST_WEIGHT);
                }
                *carried %= LEAST_WEIGHT;
            }
        });
    }

    /// What is known of one target.
    pub(super) fn of(&self, target: IpNet) -> Self {
        let stretches = self.stretches.iter().map(|Stretch { start, collectors, weights }| {
            let keys = collectors.iter().map(|collector| key(target, *collector));
            let weights = keys.filter_map(|key| Some((key, *weights.get(&key)?))).collect();
            Stretch { start: *start, collectors: collectors.clone(), weights }
        });
        Self { stretches: stretches.collect(), carried: self.carried }
    }

    /// A collector's part of a target's traffic up to some time. If it `may_have_any`, it has an even part of a target
    /// that had next to no traffic.
    pub(super) fn part(&self, target: IpNet, collector: CollectorId, until: Time, may_have_any: bool) -> f64 {
        let stretches = self.stretches.iter().filter(|it| it.start.plus_ms(STRETCH_MS) <= until);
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
