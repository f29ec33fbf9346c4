//! Which targets are permitted had not changed since 0.6.0.

pub(crate) mod seniority;

use ipnet::IpNet;

pub(crate) use crate::v060::policy::{FRESH_MS, Forbidden, Permit, permit, remainder};
use crate::v070::model::{Abilities, Filter, Matching, Plan, Row, RuleId, Volume};

impl Permit<'_> {
    /// The filter that a new rule starts with.
    pub(crate) fn first_filter(&self, rule_id: RuleId, matching: Matching, abilities: Abilities) -> Filter {
        let Row { action, escalation, by_protocol, .. } = *self.row;
        let fingerprint = matching.fingerprint.filter(|_| !by_protocol);
        let steps = escalation.for_action(action).for_flood(fingerprint.as_deref()).within(abilities);
        Filter {
            classes: matching.classes.as_matched(),
            fingerprint,
            except: self.except.clone(),
            action,
            mitigation: steps.step_for(Volume::ZERO),
            ..Filter::dropping(rule_id, self.target)
        }
    }
}

/// The narrower rows whose traffic a rule on `target` would hit.
pub(crate) fn filtered_rows(target: IpNet, plan: &Plan) -> impl Iterator<Item = &Row> {
    let spared = permit(plan, target).map_or_else(|_| [target].into(), |permit| permit.except);
    plan.customers.inside(target).filter(move |row| {
        let before = &spared[..spared.partition_point(|range| *range <= row.prefix)];
        row.prefix != target && before.last().is_none_or(|range| !range.contains(&row.prefix))
    })
}

/// The one range that holds a target, or else those inside it. The ranges must be sorted, with none inside another.
pub(crate) fn touching(ranges: &[IpNet], target: IpNet) -> &[IpNet] {
    let later = &ranges[ranges.partition_point(|range| range.broadcast() < target.network())..];
    &later[..later.partition_point(|range| range.network() <= target.broadcast())]
}

/// Whether one of such ranges holds a target.
pub(crate) fn is_spared(except: &[IpNet], target: IpNet) -> bool {
    touching(except, target).first().is_some_and(|range| range.contains(&target))
}
