//! What is given once for a customer: its row whose prefix is `*`, and its total.

use std::collections::{BTreeSet, HashMap};

use floodwall_model::{Action, Communities, Customers, Limit, Row, Unit};
use ipnet::IpNet;

use super::escalation::{self, StepCells};
use super::header::Header;
use super::{RowKey, parse_line};
use crate::{LimitTable, SourceFile, rate};

/// What a row's cells set.
#[derive(Clone, Default)]
pub(super) struct Settings {
    pub(super) limits: LimitTable,
    pub(super) action: Action,
    pub(super) alert_only: bool,
    pub(super) by_protocol: bool,
    pub(super) divert: StepCells,
    pub(super) blackhole: StepCells,
    pub(super) communities: Communities,
}

impl Settings {
    pub(super) fn row(self, customer: String, prefix: IpNet) -> Result<Row, String> {
        let Self { limits, action, alert_only, by_protocol, divert, blackhole, communities } = self;
        let mut limits = limits.limits();
        limits.change_extras(|extras| extras.communities = communities);
        let escalation = escalation::read(divert, blackhole)?;
        Ok(Row { customer, prefix, limits, action, alert_only, by_protocol, escalation })
    }
}

/// The settings in each customer's `*` row, which may stand anywhere in the file. A faulty one is left to the
/// reading of the rows, which reports it in its turn.
pub(super) fn by_customer(source: &SourceFile, general: Settings) -> HashMap<String, Settings> {
    let Some(Ok((header, records))) = source.text.contains('*').then(|| Header::find(source)) else {
        return HashMap::new();
    };
    (records.map_while(Result::ok))
        .filter(|(_, record)| matches!(RowKey::of(record, &header), Some(RowKey::Defaults(_))))
        .filter_map(|(_, record)| parse_line(&record, &header, general.clone()).ok())
        .map(|line| (line.customer, line.settings))
        .collect()
}

/// The customers that have a `*` row and no other, in order.
pub fn idle_defaults(source: &SourceFile, customers: &Customers) -> BTreeSet<String> {
    let mut names = BTreeSet::from_iter(by_customer(source, Settings::default()).into_keys());
    names.retain(|name| !customers.has_customer(name));
    names
}

/// Each customer's total in each unit, with the offset of the first row that gives it.
#[derive(Default)]
pub(super) struct Totals(HashMap<String, [Option<(u64, usize)>; 2]>);

impl Totals {
    /// Any of a customer's rows may give its total, and those that do must agree.
    pub(super) fn note(
        &mut self,
        source: &SourceFile,
        offset: usize,
        customer: &str,
        total: [Option<u64>; 2],
    ) -> Result<(), String> {
        for (unit, rate) in Unit::ALL.into_iter().filter_map(|unit| Some((unit, total[unit as usize]?))) {
            let given = &mut self.0.entry(customer.into()).or_default()[unit as usize];
            let (first, at) = *given.get_or_insert((rate, offset));
            if first != rate {
                let (unit, first, line) = (unit.name(), rate::format(first), source.line(at));
                return Err(format!(
                    "customer_{unit} is for all of {customer}'s rows together, and line {line} gives it as {first}"
                ));
            }
        }
        Ok(())
    }

    /// Gives every row its customer's total.
    pub(super) fn spread(&self, rows: &mut [Row]) {
        for row in rows {
            let Some(given) = self.0.get(&row.customer) else { continue };
            let mut total = row.limits.total().unwrap_or(Limit::NONE);
            for (unit, given) in Unit::ALL.into_iter().zip(given) {
                if let Some((rate, _)) = given {
                    *total.rate_mut(unit) = *rate;
                }
            }
            row.limits.change_extras(|extras| extras.total = total.if_set());
        }
    }
}
