//! Turns each minute's findings into alerts that end after five calm minutes.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::Epoch;
use floodwall_rules::{Concern, EndedBy, Finding, Rule, WarningNews, Warnings};
use ipnet::IpNet;

const CALM_MINUTES: u32 = 5;

/// By concern, its latest finding that this leader knows of, and the whole minutes since then.
#[derive(Default)]
pub(crate) struct Episodes(BTreeMap<Concern, (Option<Finding>, u32)>);

fn of_minutes(warnings: &Warnings) -> impl Iterator<Item = (&Concern, &Rule)> {
    let each = warnings.all().filter_map(|alert| Some((&alert.warning.as_ref()?.concern, &**alert)));
    each.filter(|(concern, _)| !matches!(concern, Concern::Link(_)))
}

impl Episodes {
    /// A minute that lacks something can show trouble, and never calm. It is not calm either for a concern that `is_restless`.
    pub(crate) fn handle_minute(
        &mut self,
        (findings, is_complete): (Vec<Finding>, bool),
        is_restless: impl Fn(&Concern) -> bool,
        warnings: &Warnings,
    ) {
        self.0.retain(|concern, (_, calm)| *calm < CALM_MINUTES || warnings.of(concern).is_some());
        of_minutes(warnings).for_each(|(concern, _)| _ = self.0.entry(concern.clone()).or_default());
        for (concern, (_, calm)) in &mut self.0 {
            *calm = if is_restless(concern) { 0 } else { *calm + u32::from(is_complete) };
        }
        for mut finding in findings {
            let (known, calm) = self.0.entry(finding.warning.concern.clone()).or_default();
            finding.warning.since = known.as_ref().unwrap_or(&finding).warning.since;
            (*known, *calm) = (Some(finding), 0);
        }
    }

    /// Each customer whose traffic has lately been unusual, with the seconds from its first such minute on.
    pub(crate) fn unusual_seconds(&self) -> Vec<(String, Range<Epoch>)> {
        let latest =
            self.0.values().filter(|(_, calm)| *calm < CALM_MINUTES).filter_map(|(it, _)| it.as_ref());
        let unusual = latest.filter(|it| matches!(it.warning.concern, Concern::Unusual(_)));
        unusual.map(|it| (it.customer.clone(), it.warning.since.epoch()..Epoch::MAX)).collect()
    }

    /// What the ledger lacks. `target` gives a concern's row, if the plan still has it watched for a customer of that name.
    pub(crate) fn news(
        &self,
        target: impl Fn(&Concern, &str) -> Option<IpNet>,
        warnings: &Warnings,
    ) -> Vec<WarningNews> {
        let ends = of_minutes(warnings).filter_map(|(concern, alert)| {
            let is_calm = self.0.get(concern).is_some_and(|(_, calm)| *calm >= CALM_MINUTES);
            let by = if target(concern, &alert.customer).is_some() {
                is_calm.then_some(EndedBy::Calm)?
            } else {
                EndedBy::Unwatched
            };
            Some(WarningNews::Ended(alert.id().clone(), by))
        });
        let mut raised = 0;
        let found = self.0.iter().filter_map(|(concern, (finding, calm))| {
            let finding = finding.as_ref().filter(|_| *calm < CALM_MINUTES)?;
            let target = target(concern, &finding.customer)?;
            let told = warnings.of(concern).and_then(|it| it.warning.as_ref());
            // One that has no room would be put in the log again in every round.
            let is_due = told.map_or(raised < warnings.room_for(concern), |it| it.at < finding.warning.at);
            raised += usize::from(is_due && told.is_none());
            let has_moved = warnings.of(concern).is_some_and(|it| it.target() != target);
            (is_due || has_moved).then(|| WarningNews::Found(Finding { target, ..finding.clone() }.into()))
        });
        // An alert for a row's former owner must end before its next owner's can begin.
        ends.chain(found).collect()
    }
}
