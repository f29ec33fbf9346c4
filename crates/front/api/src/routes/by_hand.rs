//! A flood that an operator blocks has two records, its alert's and the rule's. They are one attack.

use std::collections::BTreeMap;

use floodwall_attacks::Head;
use floodwall_model::{Epoch, Time};
use ipnet::IpNet;

use super::summary::Brief;

/// A flood that pauses for less than this keeps its alert.
const LULL_SECONDS: Epoch = 60;

/// Records come in no order, so it holds those that may be half of a pair. Each is under its target, and the time at which
/// the rule replaced the alert.
#[derive(Default)]
pub(super) struct BlockedByHand {
    /// With the last second of each one's flood.
    alerts: BTreeMap<(IpNet, Time), (Brief, Epoch)>,
    rules: Vec<(Time, Brief)>,
}

impl BlockedByHand {
    /// Returns an attack that it does not hold.
    pub(super) fn sift(&mut self, head: Head) -> Option<Brief> {
        let ends =
            head.ended_at.zip(head.totals.flood).filter(|_| head.gist.is_alert && !head.gist.is_outbound);
        match ends {
            Some((at, (_, last))) if at.epoch() - last < LULL_SECONDS => {
                self.alerts.insert((head.target, at), (Brief::new(head), last)).map(|(other, _)| other)
            }
            _ if !head.gist.was_proved => {
                self.rules.push((head.began_at, Brief::new(head)));
                None
            }
            _ => Some(Brief::new(head)),
        }
    }

    pub(super) fn finish(mut self) -> impl Iterator<Item = Brief> {
        for (at, rule) in &mut self.rules {
            let key = (rule.target, *at);
            if self.alerts.get(&key).is_some_and(|(_, last)| rule.began_at.epoch() - last <= LULL_SECONDS) {
                self.alerts.remove(&key).into_iter().for_each(|(alert, _)| rule.prepend(alert));
            }
        }
        self.rules.into_iter().map(|(_, rule)| rule).chain(self.alerts.into_values().map(|(alert, _)| alert))
    }
}
