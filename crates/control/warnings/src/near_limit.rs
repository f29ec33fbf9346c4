//! Finds the rows whose busiest second has passed their share of a limit in five minutes of ten.

use std::collections::BTreeMap;

use floodwall_config::named_limits;
use floodwall_model::{ClassLimit, Epoch, Plan, Time, Unit, Volume};
use floodwall_rules::{Concern, Finding, Warning};
use floodwall_wire::query::{Peak, Peaks};
use ipnet::IpNet;

/// So many minutes, of the second number.
pub(crate) const MINUTES: [usize; 2] = [5, 10];

/// By row and its customer's name, the recent minutes in which it passed its share.
#[derive(Default)]
pub(crate) struct NearLimits(BTreeMap<(IpNet, String), Vec<Epoch>>);

/// The limit that a row came nearest to, if it passed its share of that.
fn nearest(peak: &Peak, peaks: &Peaks, plan: &Plan, at: Time) -> Option<Warning> {
    let row = plan
        .customers
        .row_around(peak.row)
        .filter(|it| it.prefix == peak.row && it.customer == peak.customer)?;
    let (share, limits) = (row.limits.warn().warn_at?, &row.limits);
    let of_class = |it: &ClassLimit| peaks.by_subject.rows.get(&peak.row)?.of(it.classes);
    // In the order of the names. What an address sends is not counted.
    let seconds = (peak.levels().into_iter().map(Some))
        .chain(limits.by_class.iter().map(of_class))
        .chain(limits.total().map(|_| Some(peak.prefix)));
    let each =
        named_limits(limits).zip(seconds).filter_map(|((name, limit), second)| Some((name, limit, second?)));
    let each = each.flat_map(|(name, limit, second @ Volume { packets, bytes })| {
        [(Unit::Packets, packets, limit.pps), (Unit::Bits, bytes.saturating_mul(8), limit.bps)]
            .map(|it| (name, second, it))
    });
    let load = |(.., (_, measured, limit)): &(_, _, (_, u64, u64))| *measured as f64 / *limit as f64;
    let (name, traffic, (unit, measured, reference)) =
        each.max_by(|one, other| load(one).total_cmp(&load(other)))?;
    (measured > share.of(reference)).then(|| {
        let (concern, name) = (Concern::NearLimit(row.prefix), format!("{name}_{}", unit.name()));
        Warning { concern, name, since: at, at, traffic, unit, measured, reference }
    })
}

impl NearLimits {
    pub(crate) fn findings(&mut self, minute: Epoch, peaks: &Peaks, plan: &Plan) -> Vec<Finding> {
        self.0.retain(|_, passed| {
            passed.retain(|start| (1..60 * MINUTES[1] as Epoch).contains(&(minute - start)));
            !passed.is_empty()
        });
        let each = peaks.rows.iter().filter_map(|peak| {
            let warning = nearest(peak, peaks, plan, Time::start_of(minute))?;
            let passed = self.0.entry((peak.row, peak.customer.clone())).or_default();
            passed.push(minute);
            let (target, customer) = (peak.row, peak.customer.clone());
            (passed.len() >= MINUTES[0]).then_some(Finding { warning, target, customer, description: None })
        });
        each.collect()
    }

    /// Whether a row passed its share in a minute, even if too few others have.
    pub(crate) fn has_passed(&self, row: IpNet, minute: Epoch) -> bool {
        let mut own = self.0.range((row, String::new())..).take_while(|((prefix, _), _)| *prefix == row);
        own.any(|(_, passed)| passed.contains(&minute))
    }
}
