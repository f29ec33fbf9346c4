//! An edge's own check of every filter.
//!
//! There are thousands of enforcers, and each checks filters against every row. A [`Guard`] shares the plan's outline,
//! which is all that an enforcer has of the rows.

use std::sync::Arc;

use floodwall_model::{
    Community, Filter, Manual, Mitigation, Outline, Outlined, Plan, Policy, Reach, Threshold,
};
use ipnet::IpNet;

use crate::{Forbidden, Terms, check_width, grounds, less, outermost, remainder, spared_ranges};

#[derive(Debug)]
pub struct Guard {
    pub policy: Policy,
    rows: Outline,
    grounds: u32,
}

fn terms(row: Outlined<'_>) -> Terms {
    Terms::of(row.without_limits())
}

impl Guard {
    pub fn new(plan: &Plan) -> Self {
        Self {
            policy: plan.policy.clone(),
            rows: plan.customers.outline(),
            grounds: grounds::of_policy(plan),
        }
    }

    /// The widest prefixes that hold all that another guard judges otherwise.
    pub fn differs_in(&self, other: &Self) -> Vec<IpNet> {
        let rows = self.rows.differing(&other.rows);
        if self.policy == other.policy {
            floodwall_model::regions(rows)
        } else {
            floodwall_model::EVERYWHERE.into()
        }
    }

    /// The same as [`grounds`](crate::grounds()) gives for the plan.
    pub fn grounds(&self, target: IpNet) -> u32 {
        let (row, inside) = self.rows_at(target);
        let of_row = row.map(|row| grounds::of_row(self.grounds, &row.to_cells()));
        of_row.map_or(0, |row| grounds::of_target(row, inside.map(|row| row.prefix)))
    }

    /// The filter as the plan allows it, if that differs: sparing all that the plan spares, at a step that its row accepts.
    pub fn correct(&self, filter: &Filter) -> Result<Option<Filter>, Forbidden> {
        let target = filter.target.trunc();
        let (row, inside) = self.rows_at(target);
        let row = row.ok_or(Forbidden::OutsideCustomers)?;
        let others = inside.map(|it| {
            (it.prefix, it.customer() != row.customer() || terms(it).accepts_less_than(terms(row)))
        });
        check_width(&self.policy, target)?;
        let spared = spared_ranges(&self.policy, target, others).ok_or(Forbidden::Spared)?;
        let except = outermost(spared.into_iter().chain(filter.except.iter().copied()));
        let is_forced = filter.manual.as_ref().is_some_and(|manual| manual.step == filter.mitigation);
        let is_accepted = (is_forced
            || terms(row).escalation.threshold(filter.mitigation) != Threshold::Never)
            && !(filter.mitigation == Mitigation::Divert
                && !is_forced
                && self.consenting(target, &except).is_empty());
        let mitigation = if is_accepted { filter.mitigation } else { Mitigation::Filter };
        let manual = self.correct_reach(filter, row).or_else(|| filter.manual.clone());
        let is_changed =
            except != filter.except || mitigation != filter.mitigation || manual != filter.manual;
        Ok(is_changed.then(|| Filter { except, mitigation, manual, ..filter.clone() }))
    }

    /// A filter's orders, if they reach into spared ranges, kept out of other customers' and never-block ones.
    fn correct_reach(&self, filter: &Filter, row: Outlined<'_>) -> Option<Arc<Manual>> {
        let Reach { prefixes, matches } = filter.reach()?;
        let others = self.rows_at(filter.target).1.map(|it| (it.prefix, it.customer() != row.customer()));
        let spared =
            spared_ranges(&self.policy, filter.target, others).unwrap_or_else(|| vec![filter.target]);
        let reach = Some(Reach { prefixes: less(prefixes, &spared), matches: matches.clone() });
        let reach = reach.filter(|it| !it.prefixes.is_empty());
        Some(Manual { reach, ..Manual::clone(filter.manual.as_ref()?) }.into())
    }

    /// The pieces of a target that its diversion takes. Unless an admin has forced that, the rows inside that have not opted in
    /// are only filtered.
    pub(crate) fn diverted(&self, filter: &Filter) -> Vec<IpNet> {
        match &filter.manual {
            Some(forced) if forced.step == Mitigation::Divert => remainder(filter.target, &filter.except),
            _ => self.consenting(filter.target, &filter.except),
        }
    }

    fn consenting(&self, target: IpNet, spared: &[IpNet]) -> Vec<IpNet> {
        let rows = self.rows_at(target).1.filter(|row| !terms(*row).is_diverted());
        remainder(target, &outermost(rows.map(|row| row.prefix).chain(spared.iter().copied())))
    }

    /// Those of the narrowest row that holds a target.
    pub fn communities(&self, target: IpNet) -> &[Community] {
        self.rows
            .around(target)
            .and_then(|row| row.without_limits().limits.communities())
            .map_or(&[], |all| all)
    }

    /// The prefixes of the rows that are narrower than a target and inside it.
    pub fn rows_inside(&self, target: IpNet) -> impl Iterator<Item = IpNet> {
        self.rows_at(target).1.map(|row| row.prefix)
    }

    /// Whether a route may divert a whole prefix: it holds no never-block address, and none whose row has not opted in.
    pub fn may_divert(&self, prefix: IpNet) -> bool {
        let has_opted_in = |row: Outlined<'_>| {
            let terms = terms(row);
            terms.is_diverted() && !terms.alert_only
        };
        let (around, inside) = self.rows_at(prefix);
        let inside: Vec<_> = inside.collect();
        let owns_none = |row: Outlined<'_>| {
            let is_narrower = |inner: &IpNet| *inner != row.prefix && row.prefix.contains(inner);
            let narrower: Vec<_> = inside.iter().map(|inner| inner.prefix).filter(is_narrower).collect();
            remainder(if prefix.contains(&row.prefix) { row.prefix } else { prefix }, &narrower).is_empty()
        };
        around.iter().chain(&inside).all(|row| has_opted_in(*row) || owns_none(*row))
            && self.policy.never_block.touching(prefix).is_empty()
    }

    /// The narrowest row that holds a target, and the narrower ones inside it.
    fn rows_at(&self, target: IpNet) -> (Option<Outlined<'_>>, impl Iterator<Item = Outlined<'_>>) {
        let is_host = target.prefix_len() == target.max_prefix_len();
        let inside = (!is_host).then(|| self.rows.inside(target)).into_iter().flatten();
        (
            self.rows.around(target),
            inside.filter(move |inner| inner.prefix.prefix_len() > target.prefix_len()),
        )
    }
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Abilities, Action, ClassSet, Escalation, Limits};
    use proptest::prelude::*;

    use super::*;

    fn prefix() -> impl Strategy<Value = IpNet> {
        (any::<u8>(), 23..=32u8)
            .prop_map(|(last, length)| IpNet::new_assert([10, 0, 0, last].into(), length).trunc())
    }

    /// One customer's rows, and when each is diverted.
    fn diverting(rows: &[(&str, Threshold)]) -> Plan {
        let row = |&(prefix, divert): &(&str, Threshold)| floodwall_model::Row {
            customer: "acme".into(),
            prefix: prefix.parse().unwrap(),
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Escalation { divert, ..Escalation::NONE },
        };
        let customers = rows.iter().map(row).collect::<Vec<_>>().into();
        Plan {
            version: 1,
            from: 0,
            customers,
            shards: 1,
            members: Default::default(),
            policy: Policy::default(),
        }
    }

    /// What an edge changes in a filter on a row with `divert`, around other rows.
    fn corrected_around(inner: &[(&str, Threshold)], mitigation: Mitigation) -> Option<Filter> {
        let plan = diverting(&[&[("10.0.0.0/24", Threshold::Always)], inner].concat());
        let filter = Filter { mitigation, ..Filter::dropping("wide".into(), "10.0.0.0/24".parse().unwrap()) };
        Guard::new(&plan).correct(&filter).unwrap()
    }

    #[test]
    fn a_filter_protects_its_customers_inner_row_that_is_never_diverted() {
        assert_eq!(corrected_around(&[("10.0.0.0/28", Threshold::Never)], Mitigation::Filter), None);
    }

    #[test]
    fn a_target_that_undiverted_rows_fill_is_only_filtered() {
        let step = |second| {
            let inner = [("10.0.0.0/25", Threshold::Never), (second, Threshold::Never)];
            corrected_around(&inner, Mitigation::Divert).map(|filter| filter.mitigation)
        };
        assert_eq!(["10.0.0.128/25", "10.0.0.128/26"].map(step), [Some(Mitigation::Filter), None]);
    }

    #[test]
    fn only_a_row_that_owns_some_of_a_prefix_keeps_it_from_being_diverted() {
        let may_divert = |second| {
            let rows = [
                ("10.0.0.0/16", Threshold::Never),
                ("10.0.0.0/25", Threshold::Always),
                (second, Threshold::Always),
            ];
            Guard::new(&diverting(&rows)).may_divert("10.0.0.0/24".parse().unwrap())
        };
        assert_eq!(["10.0.0.128/25", "10.0.0.128/26"].map(may_divert), [true, false]);
    }

    proptest! {
        #[test]
        fn an_edge_allows_and_spares_exactly_what_a_controller_does(
            rows in prop::collection::btree_map(prefix(), any::<[bool; 3]>(), 0..30),
            never_block in prop::collection::vec(prefix(), 0..2),
            target in prefix(),
        ) {
            let rows = rows.into_iter().map(|(prefix, [is_acme, alert_only, is_blackholed])| floodwall_model::Row {
                customer: if is_acme { "acme" } else { "bolt" }.into(),
                prefix,
                limits: Limits::NONE,
                action: Action::Drop,
                alert_only,
                by_protocol: false,
                escalation: if is_blackholed { Escalation::BLACKHOLE } else { Escalation::NONE },
            });
            let policy = Policy { never_block: never_block.into(), widest_v4: 24, ..Policy::default() };
            let customers = rows.collect::<Vec<_>>().into();
            let plan = Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy };
            let (classes, action, mitigation) = (ClassSet::ALL, Action::Drop, Mitigation::Blackhole);
            let asked = Filter { rule_id: "r".into(), target, classes, except: Vec::new(), action, mitigation, seniority: Default::default(), fingerprint: None, manual: None };
            let allowed = crate::permit(&plan, target).map(|it| it.filter("r".into(), classes.into(), Abilities::ALL));
            if let (Ok(permit), Ok(filter)) = (crate::permit(&plan, target), &allowed) {
                let matches = Vec::from_iter(filter.matches());
                let with = |reach| Filter { manual: Some(Manual { reach, ..Manual::default() }.into()), ..filter.clone() };
                let everywhere = with(Some(Reach { prefixes: filter.except.clone(), matches: matches.clone() }));
                let ordered = with(permit.reach(matches));
                prop_assert_eq!(Guard::new(&plan).correct(&everywhere).unwrap().unwrap_or(everywhere), ordered.clone());
                for host in target.subnets(32).unwrap() {
                    let is_own = plan.customers.row_around(host).is_some_and(|it| it.customer == permit.row.customer);
                    let is_due = is_own && plan.policy.never_block.touching(host).is_empty();
                    prop_assert_eq!(!crate::matches_at(&ordered, host, Abilities::ALL.kinds).is_empty(), is_due);
                    prop_assert_eq!(crate::is_spared(&crate::untouched(&ordered), host), !is_due);
                }
            }
            prop_assert_eq!(Guard::new(&plan).correct(&asked).map(|it| it.unwrap_or(asked)), allowed);
        }
    }
}
