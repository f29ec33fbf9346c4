//! Ordering every node to change its program at one moment.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use floodwall_wire::upgrade::{Order, Release, Running, Verdict};

use crate::state::Request;
use crate::{Deed, Error, Handle};

/// Long enough to copy and convert a year of attack records.
const VERDICTS_WITHIN: Duration = Duration::from_secs(300);
/// Long enough for the commit, for every node to hear of it, and for the operator's answer to leave.
const NOTICE_SECONDS: i64 = 3;

/// What a controller has found out about one node.
#[derive(Clone, Debug)]
enum Finding {
    Answered(Verdict),
    /// It speaks another protocol, as after a restart with the new program.
    Refused(Release),
    Silent,
    Down,
}

/// Whether the nodes can change to the newest program that any of them has.
#[derive(Debug, PartialEq, Eq)]
pub struct Survey {
    pub release: Release,
    /// How many nodes would change.
    pub changing: usize,
    pub objections: BTreeMap<NodeName, String>,
}

impl Survey {
    fn of(own: Release, findings: &BTreeMap<NodeName, Finding>) -> Self {
        let installed = || {
            findings.values().filter_map(|finding| match finding {
                Finding::Answered(verdict) => verdict.as_ref().ok(),
                _ => None,
            })
        };
        let refused = findings.values().filter_map(|finding| match finding {
            Finding::Refused(release) => Some(release),
            _ => None,
        });
        let release = installed().map(|it| &it.release).chain(refused).fold(&own, Ord::max).clone();
        let new_builds = Vec::from_iter(installed().filter(|it| it.is_new).map(|it| it.build));
        // Machines may each build a release for themselves, so builds are compared only where the release stays.
        let is_left_behind = |build| release == own && !new_builds.is_empty() && !new_builds.contains(&build);
        let objection = |finding: &Finding| match finding {
            Finding::Answered(Err(why)) => Some(why.clone()),
            Finding::Answered(Ok(it)) if it.release < own && it.is_new => {
                Some(format!("its machine has {}, and only a backup leads back from {own}", it.release))
            }
            Finding::Answered(Ok(it)) if it.release != release => {
                Some(format!("its machine has {}, and not {release}", it.release))
            }
            Finding::Answered(Ok(it)) => {
                is_left_behind(it.build).then(|| "its machine lacks the new build that others have".into())
            }
            Finding::Refused(it) => (*it != release).then(|| format!("it runs {it}, and cannot be asked")),
            Finding::Silent => Some("it did not answer".into()),
            Finding::Down => Some("it is down".into()),
        };
        let objections =
            findings.iter().filter_map(|(name, it)| Some((name.clone(), objection(it)?))).collect();
        Self { changing: new_builds.len(), objections, release }
    }
}

impl Handle {
    /// Has each of these nodes give its files to the program that is installed on its machine, for a trial.
    pub async fn survey_programs(&self, nodes: &[NodeName]) -> Survey {
        let _turn = self.0.surveying.lock().await;
        let net = &self.0.net;
        let mut verdicts = net.gather_verdicts(nodes, self.now().0.cast_unsigned(), VERDICTS_WITHIN).await;
        let mut refused = self.other_releases();
        let mut finding = |node: &NodeName| {
            let known =
                verdicts.remove(node).map(Finding::Answered).or(refused.remove(node).map(Finding::Refused));
            known.unwrap_or(if self.is_up(node) { Finding::Silent } else { Finding::Down })
        };
        Survey::of(Release::own(), &nodes.iter().map(|node| (node.clone(), finding(node))).collect())
    }

    /// Commits an upgrade, which takes place a few seconds later.
    pub async fn order_upgrade(&self, deed: Deed, release: Release) -> Result<Order, Error> {
        self.await_true_time().await?;
        let second =
            self.upgrade().map_or(0, |last| last.at.epoch() + 1).max(self.now().epoch() + NOTICE_SECONDS);
        let order = Order { release, at: Time::start_of(second) };
        self.request(deed, Request::Upgrade(order.clone())).await?;
        // A request that is sent again has the first try's moment.
        _ = self.catch_up().await;
        Ok(self.upgrade().filter(|it| it.release == order.release).unwrap_or(order))
    }

    /// The last upgrade that was ordered, as far as this controller knows.
    pub fn upgrade(&self) -> Option<Order> {
        self.0.state.borrow().upgrade.clone().max(self.0.net.upgrades().orders().borrow().clone())
    }

    /// What a node runs, if it is up.
    pub fn running(&self, node: &str) -> Option<Running> {
        self.0.net.running(node)
    }

    /// The members that cannot connect because they speak another protocol.
    pub fn other_releases(&self) -> BTreeMap<NodeName, Release> {
        self.0.net.upgrades().refused()
    }
}

/// Gives this controller's node each committed order, which it follows and passes on.
pub(crate) async fn announce(handle: &Handle) -> Infallible {
    let (mut states, mut told) = (handle.0.consensus.state(), None);
    loop {
        drop(states.wait_for(|state| state.upgrade != told).await);
        told.clone_from(&states.borrow().upgrade);
        told.iter().for_each(|order| handle.0.net.upgrades().handle_order(order.clone()));
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::upgrade::Installed;

    use super::*;

    fn release(version: &str) -> Release {
        Release { version: version.parse().unwrap(), protocol: 6 }
    }

    fn has(version: &str, build: u64, is_new: bool) -> Finding {
        Finding::Answered(Ok(Installed { release: release(version), build, is_new }))
    }

    /// The version, how many change, and the places of the nodes that stand in the way, for a cluster of 0.9.0.
    fn survey(findings: &[Finding]) -> (String, usize, String) {
        let findings = findings.iter().enumerate().map(|(nth, it)| (nth.to_string().into(), it.clone()));
        let Survey { release, changing, objections } = Survey::of(release("0.9.0"), &findings.collect());
        (release.version.to_string(), changing, objections.keys().map(|it| &**it).collect())
    }

    #[test]
    fn every_node_must_have_the_newest_release_or_run_it_already() {
        let (new, early) = (has("0.10.0", 2, true), Finding::Refused(release("0.10.0")));
        assert_eq!(
            survey(&[new.clone(), has("0.10.0", 3, true), early]),
            ("0.10.0".into(), 2, String::new())
        );
        for obstacle in [
            has("0.9.0", 1, false),
            has("0.9.1", 4, true),
            Finding::Answered(Err("it refuses the files".into())),
            Finding::Refused(release("0.8.0")),
            Finding::Silent,
            Finding::Down,
        ] {
            assert_eq!(survey(&[new.clone(), obstacle]).2, "1");
        }
    }

    #[test]
    fn an_older_release_is_refused_though_every_machine_has_it() {
        assert_eq!(survey(&[has("0.8.0", 2, true), has("0.8.0", 2, true)]).2, "01");
    }

    #[test]
    fn a_new_build_of_the_same_release_must_be_everywhere_too() {
        assert_eq!(
            survey(&[has("0.9.0", 1, false), has("0.9.0", 2, false)]),
            ("0.9.0".into(), 0, String::new())
        );
        assert_eq!(survey(&[has("0.9.0", 2, true), has("0.9.0", 2, false), has("0.9.0", 1, false)]).2, "2");
    }
}
