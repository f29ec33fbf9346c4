//! Finds the customers whose minute is far over their baseline.

use std::collections::HashMap;

use floodwall_model::{Plan, Time, Times, Unit, Volume, WarnTerms};
use floodwall_query::CustomersMinute;
use floodwall_rules::{Concern, Finding, Warning};
use ipnet::IpNet;

use crate::baseline::Baselines;

#[derive(Clone, Copy)]
struct Terms {
    times: Times,
    floor_bps: u64,
    /// Its first row that has them.
    row: IpNet,
}

/// The terms of each customer that has any. If its rows differ, the lowest of each counts.
#[derive(Default)]
pub(crate) struct Unusual(HashMap<String, Terms>);

impl Unusual {
    pub(crate) fn new(plan: &Plan) -> Self {
        let mut all = HashMap::<&str, Terms>::new();
        for row in plan.customers.rows() {
            let WarnTerms { unusual: Some(times), unusual_floor_bps, .. } = row.limits.warn() else {
                continue;
            };
            let floor_bps = unusual_floor_bps.unwrap_or(WarnTerms::USUAL_FLOOR_BPS);
            let terms = all.entry(&row.customer).or_insert(Terms { times, floor_bps, row: row.prefix });
            (terms.times, terms.floor_bps) = (terms.times.min(times), terms.floor_bps.min(floor_bps));
        }
        Self(all.into_iter().map(|(name, terms)| (name.into(), terms)).collect())
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn row_of(&self, customer: &str) -> Option<IpNet> {
        Some(self.0.get(customer)?.row)
    }

    pub(crate) fn watches(&self, customer: &str) -> bool {
        self.0.contains_key(customer)
    }

    /// The baselines must have been prepared for the minute.
    pub(crate) fn findings(&self, minute: &CustomersMinute, baselines: &Baselines) -> Vec<Finding> {
        let mut sums = HashMap::<&str, Volume>::new();
        minute.customers.iter().for_each(|(name, volume)| *sums.entry(name).or_default() += *volume);
        let each = sums.into_iter().filter_map(|(name, sum)| {
            let (terms, traffic) = (self.0.get(name)?, sum.times(1.0 / 60.0));
            let [measured, reference] = [traffic.bytes, baselines.of(name)?].map(|it| it.saturating_mul(8));
            (measured > terms.floor_bps && measured >= terms.times.of(reference)).then(|| {
                let (concern, at) = (Concern::Unusual(name.into()), Time::start_of(minute.start));
                let warning = Warning {
                    concern,
                    name: name.into(),
                    since: at,
                    at,
                    traffic,
                    unit: Unit::Bits,
                    measured,
                    reference,
                };
                Finding { warning, target: terms.row, customer: name.into(), description: None }
            })
        });
        each.collect()
    }
}

#[cfg(test)]
mod tests;
