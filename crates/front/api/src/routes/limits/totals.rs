//! Learns customers' totals.
//!
//! Only each row's peaks are saved. A customer's are taken to be their sum, which is an upper end, so no total that is learned
//! blocks the traffic that it was learned from.

use std::collections::BTreeMap;

use floodwall_config::{RowEdits, RowKey, rate};
use floodwall_model::{Epoch, Level, Limit, Plan, Row, RowId, Unit, Volume};
use itertools::Itertools;

use super::learning::{Flood, History, Terms};
use super::rows_with_exempt_traffic;
use super::suggest::Proposal;

#[derive(Default)]
pub(super) struct Totals {
    /// A customer that has several rows and no total is to get one.
    pub(super) adds: bool,
    /// By customer, the present slice's peaks and what was held of them.
    sums: BTreeMap<String, ([Volume; 2], Option<Flood>)>,
    histories: BTreeMap<String, History>,
}

impl Totals {
    pub(super) fn handle_peak(&mut self, row: &Row, [peak, held]: [Volume; 2], flood: Option<Flood>) {
        if self.adds || row.limits.total().is_some() {
            let (sum, worst) = self.sums.entry(row.customer.clone()).or_default();
            (*sum, *worst) = ([sum[0] + peak, sum[1] + held], flood.max(*worst));
        }
    }

    pub(super) fn end_slice(&mut self, start: Epoch) {
        for (customer, (sum, flood)) in std::mem::take(&mut self.sums) {
            self.histories.entry(customer).or_default().add(start, sum.map(|it| [it; 3]), flood);
        }
    }

    /// Writes each total that changes into its customer's `*` row, and takes it out of the others. `is_own` says of a row
    /// whether its recurring alerts are its own traffic, and `is_seen` whether enough of the period shows it.
    pub(super) fn propose(
        &self,
        plan: &Plan,
        (terms, slices): (Terms, usize),
        (is_own, is_seen): (impl Fn(&Row) -> bool, impl Fn(&Row, RowId) -> bool),
        edits: &mut RowEdits,
    ) -> Vec<Proposal> {
        let rows =
            plan.customers.rows().with_ids().filter(|(row, _)| self.histories.contains_key(&row.customer));
        let (rows, with_exempt) =
            (rows.into_group_map_by(|(row, _)| &row.customer), rows_with_exempt_traffic(plan));
        let mut proposals = Vec::new();
        for (customer, history) in &self.histories {
            let (rows, (first, _)) = (&rows[customer], rows[customer][0]);
            if !rows.iter().all(|(row, id)| is_seen(row, *id)) {
                continue;
            }
            let is_undecided =
                history.has_recurring_alerts(slices) && !rows.iter().all(|(row, _)| is_own(row));
            let Some([.., sustained]) = history.sustained(slices).filter(|_| !is_undecided) else { continue };
            let (mut limit, mut proposed) = match first.limits.total() {
                Some(limit) => {
                    (limit, terms.propose(&first.limits, Level::Customer, sustained, history.pulses()[2]))
                }
                None if rows.len() > 1 => (Limit::NONE, terms.learn(sustained)),
                None => continue,
            };
            if rows.iter().any(|(_, id)| with_exempt.contains(id)) {
                proposed = proposed.tighter(limit);
            }
            for unit in Unit::ALL {
                let (heading, new) = (format!("customer_{}", unit.name()), *proposed.rate_mut(unit));
                let others = rows.iter().map(|(row, _)| (row.prefix.into(), String::new()));
                let cells = others.chain([(RowKey::Defaults(customer.clone()), rate::format(new))]);
                for (key, cell) in cells.take_while(|_| new != *limit.rate_mut(unit)) {
                    edits.entry(key).or_default().get_or_insert_default().insert(heading.clone(), cell);
                }
            }
            let (customer, prefix, level, peak) =
                (customer.clone(), first.prefix, Level::Customer, history.peaks()[2]);
            proposals.extend((proposed != limit).then_some(Proposal {
                customer,
                prefix,
                level,
                peak,
                sustained,
                limit,
                proposed,
            }));
        }
        proposals
    }
}
