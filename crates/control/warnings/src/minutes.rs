//! Judges the saved minutes in turn, for unusual traffic and for rows that are near a limit.

use std::ops::Range;

use floodwall_model::{Epoch, Plan};
use floodwall_query::{CustomersMinute, Error};
use floodwall_rules::{Concern, WarningNews, Warnings};
use floodwall_wire::query::Peaks;

use crate::baseline::{Baselines, History, Tenure};
use crate::episodes::Episodes;
use crate::near_limit::NearLimits;
use crate::unusual::Unusual;

/// Call `set_plan` whenever that changes, `prepare` and `judge` for each minute, and then ask for the `news`.
#[derive(Default)]
pub(crate) struct Judge {
    unusual: Unusual,
    baselines: Baselines,
    near_limits: NearLimits,
    episodes: Episodes,
    /// Some row has a `warn_at`.
    pub(crate) needs_peaks: bool,
}

/// A history with the troubles that a judge has found, and which the ledger may not have yet.
struct WithOwn<'a, H>(&'a H, Vec<(String, Range<Epoch>)>);

impl<H: History> History for WithOwn<'_, H> {
    async fn minutes(&self, seconds: Range<Epoch>) -> Result<Vec<CustomersMinute>, Error> {
        self.0.minutes(seconds).await
    }

    async fn troubles(&self, seconds: Range<Epoch>) -> Result<Vec<(String, Range<Epoch>)>, Error> {
        Ok([self.0.troubles(seconds).await?, self.1.clone()].concat())
    }
}

impl Judge {
    pub(crate) fn set_plan(&mut self, plan: &Plan, tenure: impl Fn(&str) -> Tenure) {
        self.unusual = Unusual::new(plan);
        self.near_limits.set_plan(plan);
        self.needs_peaks =
            plan.customers.rows().entries().any(|row| row.cells().limits.warn().warn_at.is_some());
        if self.unusual.is_empty() {
            self.baselines = Baselines::default();
        } else {
            let names = plan.customers.names().into_iter();
            self.baselines.set_customers(names.map(|name| (name, tenure(name), self.unusual.watches(name))));
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.unusual.is_empty() && !self.needs_peaks
    }

    pub(crate) async fn prepare(&mut self, minute: Epoch, history: &impl History) -> Result<(), Error> {
        if self.unusual.is_empty() {
            return Ok(());
        }
        self.baselines.prepare(minute, &WithOwn(history, self.episodes.unusual_seconds())).await
    }

    pub(crate) fn judge(
        &mut self,
        minute: &CustomersMinute,
        peaks: &Peaks,
        plan: &Plan,
        warnings: &Warnings,
    ) {
        let mut findings = self.unusual.findings(minute, &self.baselines);
        findings.extend(self.near_limits.findings(minute, peaks, plan));
        let is_restless = |it: &Concern| matches!(it, Concern::NearLimit(row) if self.near_limits.has_passed(*row, minute.start));
        self.episodes.handle_minute((findings, minute.is_complete), is_restless, warnings);
    }

    pub(crate) fn news(&self, plan: &Plan, warnings: &Warnings) -> Vec<WarningNews> {
        let target = |concern: &Concern, customer: &str| match concern {
            Concern::NearLimit(prefix) => (plan.customers.row_around(*prefix))
                .filter(|row| {
                    row.prefix == *prefix && row.customer == customer && row.limits.warn().warn_at.is_some()
                })
                .map(|row| row.prefix),
            _ => self.unusual.row_of(customer),
        };
        self.episodes.news(target, warnings)
    }
}
