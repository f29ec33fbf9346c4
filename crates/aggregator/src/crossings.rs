//! Repeats each crossing until a rule answers it, since a controller may be down or between leaders.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{ClassSet, Crossing, Instant};
use ipnet::IpNet;

use crate::Now;

const REPEAT: Duration = Duration::from_millis(250);
/// Evidence that arrived longer ago than this starts no rule. It also bounds the table: one entry for each
/// target that has crossed a limit in that time.
const FRESH_MS: i64 = 10_000;

#[derive(Default)]
pub(crate) struct Unanswered {
    /// Each with the time at which it was last sent.
    crossings: BTreeMap<IpNet, (Crossing, Instant)>,
}

impl Unanswered {
    /// Notes crossings that are about to be sent. One that only renews an unanswered one keeps the time at
    /// which that was first proved.
    pub(crate) fn handle_found(&mut self, crossings: &mut [Crossing], now: Instant) {
        for crossing in crossings {
            if let Some((earlier, _)) = self.crossings.get(&crossing.target) {
                crossing.detected_at = crossing.detected_at.min(earlier.detected_at);
            }
            self.crossings.insert(crossing.target, (crossing.clone(), now));
        }
    }

    /// Whether this replica has itself proved a flood on `target`, or on a part of it.
    pub(crate) fn has_any_inside(&self, target: IpNet) -> bool {
        self.crossings.range(target..).next().is_some_and(|(first, _)| target.contains(first))
    }

    /// A crossing is answered, or out of date, once its target's rule is not the one that it was judged under.
    pub(crate) fn handle_rules(&mut self, rules: &BTreeMap<IpNet, ClassSet>) {
        self.crossings.retain(|target, (crossing, _)| {
            rules.get(target).copied().unwrap_or_default() == crossing.matched
        });
    }

    pub(crate) fn poll_repeats(&mut self, now: Now) -> Vec<Crossing> {
        self.crossings.retain(|_, (crossing, _)| now.time.ms_since(crossing.arrived_at).abs() <= FRESH_MS);
        let due = self.crossings.values_mut().filter(|(_, sent_at)| now.instant - *sent_at >= REPEAT);
        due.map(|(crossing, sent_at)| {
            *sent_at = now.instant;
            crossing.clone()
        })
        .collect()
    }
}
