//! For how long rows have been missing from BGP.
//!
//! Time counts only between two looks at which the very same sessions were up, and no neighbour lacked one. So a lost session
//! removes nothing, whether or not any look saw the loss, and neither does one that has just returned and is still incomplete.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_enforcer::Peers;
use floodwall_model::Time;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Absences {
    /// The time of the last look, if every session was up then.
    whole_at: Option<Time>,
    /// The neighbours that have had a session, and when the last began. A dynamic one stays here once GoBGP has forgotten it.
    sessions: BTreeMap<String, i64>,
    /// Each missing row's customer, and the time that has counted.
    missing_ms: BTreeMap<IpNet, (String, i64)>,
    /// Whether the time before the last look counted.
    #[serde(skip)]
    is_steady: bool,
}

impl Absences {
    /// Returns the neighbours whose sessions are down.
    pub(super) fn handle_look<'a>(
        &mut self,
        missing: impl Iterator<Item = (&'a IpNet, &'a String)>,
        peers: &Peers,
        now: Time,
    ) -> BTreeSet<String> {
        let is_dynamic = |name: &str| {
            let address = name.split('%').next().and_then(|it| it.parse::<IpAddr>().ok());
            address.is_some_and(|address| peers.dynamic.iter().any(|range| range.contains(&address)))
        };
        let mut sessions = self.sessions.clone();
        sessions.retain(|name, _| is_dynamic(name));
        sessions.extend(peers.up_since.iter().filter_map(|(name, since)| Some((name.clone(), (*since)?))));
        let is_down = |name: &&String| peers.up_since.get(*name).is_none_or(Option::is_none);
        let down = BTreeSet::from_iter(sessions.keys().chain(peers.up_since.keys()).filter(is_down).cloned());

        let since = self.whole_at.filter(|_| down.is_empty() && sessions == self.sessions);
        let counted = since.map_or(0, |last| now.ms_since(last).max(0));
        let aged = missing.map(|(prefix, customer)| {
            let before = self.missing_ms.get(prefix).filter(|(owner, _)| owner == customer);
            (*prefix, (customer.clone(), before.map_or(0, |(_, ms)| ms + counted)))
        });
        let whole_at = down.is_empty().then_some(now);
        *self = Self { missing_ms: aged.collect(), whole_at, sessions, is_steady: since.is_some() };
        down
    }

    /// The rows that have been missing for longer than this. There are none while a session is down or new.
    pub(super) fn overdue(&self, keep_ms: i64) -> BTreeSet<IpNet> {
        let overdue = self.missing_ms.iter().filter(|(_, (_, ms))| self.is_steady && *ms > keep_ms);
        overdue.map(|(prefix, _)| *prefix).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How GoBGP lists one router. Another's session is always up.
    #[derive(Clone, Copy)]
    enum Router {
        UpSince(i64),
        Down,
        Unlisted,
    }
    use Router::*;

    const UP: Router = UpSince(0);

    /// Each look has its second, the router, and whether the row was missing. A row is kept for 100 s.
    fn is_overdue_with(dynamic: &[&str], looks: &[(i64, Router, bool)]) -> bool {
        let (mut absences, row) = (Absences::default(), ("10.0.0.0/24".parse().unwrap(), "a".to_owned()));
        for &(second, router, is_missing) in looks {
            let dynamic = dynamic.iter().map(|it| it.parse().unwrap()).collect();
            let mut peers = Peers { up_since: [("192.0.2.1".into(), Some(0))].into(), dynamic };
            match router {
                UpSince(second) => _ = peers.up_since.insert("192.0.2.2".into(), Some(second)),
                Down => _ = peers.up_since.insert("192.0.2.2".into(), None),
                Unlisted => {}
            }
            absences = serde_json::from_str(&serde_json::to_string(&absences).unwrap()).unwrap();
            absences.handle_look(
                is_missing.then_some((&row.0, &row.1)).into_iter(),
                &peers,
                Time::start_of(second),
            );
        }
        !absences.overdue(100_000).is_empty()
    }

    fn is_overdue(looks: &[(i64, Router, bool)]) -> bool {
        is_overdue_with(&[], looks)
    }

    #[test]
    fn a_row_goes_only_once_it_has_been_missing_throughout() {
        assert!(is_overdue(&[(0, UP, true), (60, UP, true), (101, UP, true)]));
        assert!(!is_overdue(&[(0, UP, false), (500, UP, true)]));
        assert!(!is_overdue(&[(0, UP, true), (90, UP, false), (95, UP, true), (190, UP, true)]));
    }

    #[test]
    fn time_around_a_lost_session_does_not_count_even_if_no_look_saw_the_loss() {
        for outage in [&[(70, Down, true), (900, Down, true)][..], &[]] {
            let lost = [&[(0, UP, true), (60, UP, true)], outage, &[(1000, UpSince(990), true)]].concat();
            assert!(!is_overdue(&lost));
            assert!(is_overdue(&[&lost[..], &[(1041, UpSince(990), true)]].concat()));
        }
    }

    #[test]
    fn a_neighbour_that_is_no_longer_listed_is_down_if_it_is_dynamic() {
        let looks = [(0, UP, false), (10, Unlisted, true), (20, Unlisted, true), (900, Unlisted, true)];
        assert!(!is_overdue_with(&["192.0.2.0/24"], &looks));
        assert!(is_overdue_with(&["192.0.2.0/31"], &looks));
    }
}
