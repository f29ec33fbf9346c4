//! For how long rows have been missing from BGP.
//!
//! Time counts only between two looks in a row at which every session was up. So a lost session removes nothing, and neither
//! does one that has just returned and is still incomplete. Losing this record only makes rows stay longer.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::Time;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Absences {
    /// The time of the last look, if every session was up then.
    whole_at: Option<Time>,
    /// Each missing row's customer, and the time that has counted.
    missing_ms: BTreeMap<IpNet, (String, i64)>,
}

impl Absences {
    pub(super) fn handle_look<'a>(
        &mut self,
        missing: impl Iterator<Item = (&'a IpNet, &'a String)>,
        is_whole: bool,
        now: Time,
    ) {
        let counted = self.whole_at.filter(|_| is_whole).map_or(0, |last| now.ms_since(last).max(0));
        let aged = missing.map(|(prefix, customer)| {
            let before = self.missing_ms.get(prefix).filter(|(owner, _)| owner == customer);
            (*prefix, (customer.clone(), before.map_or(0, |(_, ms)| ms + counted)))
        });
        *self = Self { missing_ms: aged.collect(), whole_at: is_whole.then_some(now) };
    }

    /// The rows that have been missing for longer than this. There are none while a session is down.
    pub(super) fn overdue(&self, keep_ms: i64) -> BTreeSet<IpNet> {
        let overdue = self.missing_ms.iter().filter(|(_, (_, ms))| self.whole_at.is_some() && *ms > keep_ms);
        overdue.map(|(prefix, _)| *prefix).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each look has its second, whether every session was up, and whether the row was missing. A row is kept for 100 s.
    fn is_overdue(looks: &[(i64, bool, bool)]) -> bool {
        let (mut absences, row) = (Absences::default(), ("10.0.0.0/24".parse().unwrap(), "a".to_owned()));
        for &(second, is_whole, is_missing) in looks {
            absences.handle_look(
                is_missing.then_some((&row.0, &row.1)).into_iter(),
                is_whole,
                Time::start_of(second),
            );
        }
        !absences.overdue(100_000).is_empty()
    }

    #[test]
    fn a_row_goes_only_once_it_has_been_missing_throughout() {
        assert!(is_overdue(&[(0, true, true), (60, true, true), (101, true, true)]));
        assert!(!is_overdue(&[(0, true, false), (500, true, true)]));
        assert!(!is_overdue(&[(0, true, true), (90, true, false), (95, true, true), (190, true, true)]));
    }

    #[test]
    fn time_around_a_lost_session_does_not_count() {
        let lost =
            [(0, true, true), (60, true, true), (70, false, true), (900, false, true), (1000, true, true)];
        assert!(!is_overdue(&lost));
        assert!(is_overdue(&[&lost[..], &[(1041, true, true)]].concat()));
    }
}
