//! Holds the rest of a soak's record against the promises.

mod accounts;
mod clients;
mod devices;
mod orders;
mod services;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::Range;

use ipnet::IpNet;

use super::{Kind, Report};
use crate::dealings::Dealings;
use crate::matches::Match;
use crate::plan::Plan;
use crate::record::{Listings, Record, Sighting};

pub(super) fn check(plan: &Plan, record: &Record, report: &mut Report) {
    let Some(dealings) = &record.dealings else { return };
    let nodes = record.rules.iter().chain(&record.filters);
    let nodes = nodes.map(|of| (of.node.as_str(), Listed { of, targets: of.by_target() })).collect();
    let soak = Soak { plan, record, dealings, nodes };
    devices::check(&soak, report);
    services::check(&soak, report);
    orders::check(&soak, report);
    accounts::check(&soak, report);
    clients::check(&soak, report);
}

struct Soak<'a> {
    plan: &'a Plan,
    record: &'a Record,
    dealings: &'a Dealings,
    nodes: BTreeMap<&'a str, Listed<'a>>,
}

/// One node's listings, by target.
struct Listed<'a> {
    of: &'a Listings,
    targets: BTreeMap<IpNet, Vec<&'a Sighting>>,
}

fn matches_of(sighting: &Sighting) -> &[Match] {
    sighting.rule.matches.as_deref().unwrap_or_default()
}

impl Listed<'_> {
    fn sightings(&self, target: IpNet) -> &[&Sighting] {
        self.targets.get(&target).map_or(&[], Vec::as_slice)
    }

    /// A target's matches in one listing, of which there are none if it has no rule.
    fn matches(&self, target: IpNet, poll: usize) -> &[Match] {
        self.sightings(target).iter().find(|it| it.polls.contains(&poll)).map_or(&[], |it| matches_of(it))
    }

    /// A target's matches, if they are the same from the last listing before `time` to the first after it.
    fn steady(&self, target: IpNet, time: &Range<f64>) -> Option<&[Match]> {
        let polls = &self.of.polls;
        let first = polls.partition_point(|poll| poll.end < time.start).checked_sub(1)?;
        let last = polls.partition_point(|poll| poll.start < time.end);
        let matches = self.matches(target, first);
        (last < polls.len() && (first..=last).all(|poll| self.matches(target, poll) == matches))
            .then_some(matches)
    }
}

/// Reports how many things a check could judge. With none, it has shown nothing.
fn judged(report: &mut Report, count: usize, what: &str) {
    report.line(format!("{count} {what}"));
    if count == 0 {
        report.add(Kind::Vacuous, "each check has something to judge", format!("no {what}"));
    }
}
