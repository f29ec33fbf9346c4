//! The filters that a paced edge has ahead of the version that it reports, since they have passed older changes.

use std::collections::{BTreeMap, VecDeque};

use floodwall_model::Time;
use floodwall_wire::edge::{INSTALLATIONS, Queued};
use ipnet::IpNet;

/// A queue that never empties is dated afresh once so many targets have been through it.
const MOST_PASSED: usize = 32_768;

#[derive(Debug, Default)]
pub(crate) struct Ahead {
    /// The newest versions that the edge has known while changes waited, and when it said so.
    known: VecDeque<(u64, Time)>,
    /// The targets that have waited, and when they were first said not to. That is `None` while they do.
    passed: BTreeMap<IpNet, Option<Time>>,
}

impl Ahead {
    pub(crate) fn handle_report(&mut self, queued: Option<&Queued>, now: Time) {
        let Some(Queued { version, waiting }) = queued else { return *self = Self::default() };
        // An enforcer that has lost its disk starts again from a lower version.
        self.known.retain(|(known, _)| known <= version);
        self.passed.values_mut().for_each(|at| _ = at.get_or_insert(now));
        if self.passed.len() > MOST_PASSED {
            *self = Self::default();
        }
        self.passed.extend(waiting.iter().map(|target| (*target, None)));
        if self.version() != Some(*version) {
            self.known.drain(..self.known.len().saturating_sub(INSTALLATIONS - 1));
            self.known.push_back((*version, now));
        }
    }

    pub(crate) fn version(&self) -> Option<u64> {
        self.known.back().map(|(version, _)| *version)
    }

    /// Since when the edge has had a target's filter as it was in `version` or later.
    pub(crate) fn since(&self, target: IpNet, version: u64) -> Option<Time> {
        let (_, known) = *self.known.get(self.known.partition_point(|(it, _)| *it < version))?;
        self.passed.get(&target).map_or(Some(known), |at| Some(known.max((*at)?)))
    }
}

#[test]
fn a_filter_counts_from_when_it_no_longer_waits_and_not_after_the_edge_has_lost_it() {
    let [flood, order] = ["10.0.0.1/32", "10.0.0.2/32"].map(|it| it.parse().unwrap());
    let mut ahead = Ahead::default();
    let mut report = |queued: Option<(u64, &[IpNet])>, at| {
        let queued = queued.map(|(version, all)| Queued { version, waiting: all.into() });
        ahead.handle_report(queued.as_ref(), Time(at));
        [ahead.since(order, 2), ahead.since(flood, 3)].map(|it| it.map(|at| at.0))
    };
    assert_eq!(report(Some((2, &[order])), 10), [None, None]);
    assert_eq!(report(Some((3, &[order])), 20), [None, Some(20)]);
    assert_eq!(report(Some((3, &[])), 30), [Some(30), Some(20)]);
    assert_eq!(report(None, 40), [None, None]);
}
