//! Finds the rows whose busiest second has passed their share of a limit in five minutes of ten.

use std::collections::{BTreeMap, HashMap};

use floodwall_config::named_limits;
use floodwall_model::{ClassLimit, Epoch, Limits, Plan, Time, Unit, Volume};
use floodwall_query::CustomersMinute;
use floodwall_rules::{Concern, Finding, Warning};
use floodwall_wire::query::{Peak, Peaks};
use ipnet::IpNet;

/// So many minutes, of the second number.
pub(crate) const MINUTES: [usize; 2] = [5, 10];

/// By row and its customer's name, the recent minutes in which it passed its share.
#[derive(Default)]
pub(crate) struct NearLimits {
    passed: BTreeMap<(IpNet, String), Vec<Epoch>>,
    /// For each customer with a total, its first row that has `warn_at`. That one warns for them all.
    totalled: HashMap<String, IpNet>,
}

/// The limit that a row came nearest to, if it passed its share of that. `total` is set if it warns for its customer's.
fn nearest(peak: &Peak, total: Option<Volume>, peaks: &Peaks, plan: &Plan, at: Time) -> Option<Warning> {
    let row = plan
        .customers
        .row_around(peak.row)
        .filter(|it| it.prefix == peak.row && it.customer == peak.customer)?;
    let (share, limits) = (row.limits.warn().warn_at?, &row.limits);
    let of_class = |it: &ClassLimit| peaks.by_subject.rows.get(&peak.row)?.of(it.classes);
    // In the order of the names. What an address sends is not counted.
    let seconds = (peak.levels().into_iter().map(Some))
        .chain(limits.by_class.iter().map(of_class))
        .chain(limits.total().map(|_| total));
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
    pub(crate) fn set_plan(&mut self, plan: &Plan) {
        self.totalled.clear();
        let is_watched = |limits: &Limits| limits.total().is_some() && limits.warn().warn_at.is_some();
        for row in plan
            .customers
            .rows()
            .entries()
            .filter(|row| is_watched(&row.cells().limits))
            .map(|row| row.to_row())
        {
            self.totalled.entry(row.customer).or_insert(row.prefix);
        }
    }

    /// What some second has surely brought each of those customers: as much as its busiest row's, and as its mean.
    fn totals<'a>(&self, minute: &'a CustomersMinute, peaks: &'a Peaks) -> HashMap<&'a str, Volume> {
        let mut totals = HashMap::<&str, Volume>::new();
        for (name, volume) in minute.customers.iter().filter(|(name, _)| self.totalled.contains_key(name)) {
            *totals.entry(name).or_default() += volume.times(1.0 / 60.0);
        }
        for peak in &peaks.rows {
            totals.entry(&peak.customer).and_modify(|it| *it = it.larger(peak.prefix));
        }
        totals
    }

    pub(crate) fn findings(&mut self, saved: &CustomersMinute, peaks: &Peaks, plan: &Plan) -> Vec<Finding> {
        let (minute, mut totals) = (saved.start, self.totals(saved, peaks));
        let warns = |peak: &Peak| self.totalled.get(&peak.customer) == Some(&peak.row);
        let busy = Vec::from_iter(
            peaks.rows.iter().map(|it| (it, warns(it).then(|| totals.remove(&*it.customer)).flatten())),
        );
        let idle = Vec::from_iter(totals.into_iter().map(|(name, total)| {
            let [host, subnet, prefix] = [Volume::ZERO; 3];
            (Peak { customer: name.into(), row: self.totalled[name], host, subnet, prefix }, Some(total))
        }));
        self.passed.retain(|_, passed| {
            passed.retain(|start| (1..60 * MINUTES[1] as Epoch).contains(&(minute - start)));
            !passed.is_empty()
        });
        let each = busy.into_iter().chain(idle.iter().map(|(peak, total)| (peak, *total))).filter_map(
            |(peak, total)| {
                let warning = nearest(peak, total, peaks, plan, Time::start_of(minute))?;
                let passed = self.passed.entry((peak.row, peak.customer.clone())).or_default();
                passed.push(minute);
                let (target, customer) = (peak.row, peak.customer.clone());
                (passed.len() >= MINUTES[0]).then_some(Finding {
                    warning,
                    target,
                    customer,
                    description: None,
                })
            },
        );
        each.collect()
    }

    /// Whether a row passed its share in a minute, even if too few others have.
    pub(crate) fn has_passed(&self, row: IpNet, minute: Epoch) -> bool {
        let mut own = self.passed.range((row, String::new())..).take_while(|((prefix, _), _)| *prefix == row);
        own.any(|(_, passed)| passed.contains(&minute))
    }
}
