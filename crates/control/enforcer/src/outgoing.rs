//! The rows that are still in force while newer plans wait for their seconds.
//!
//! A flood's new owner has its limits only from that second. Until then, a committed filter may keep the addresses that a change of
//! rows takes out of it.

use std::collections::VecDeque;
use std::sync::Arc;

use floodwall_model::{Plan, Time};
use floodwall_policy::{self as policy, Guard};
use ipnet::IpNet;

/// Oldest first, each with its end.
#[derive(Debug, Default)]
pub(crate) struct Outgoing(VecDeque<(Time, Arc<Guard>)>);

impl Outgoing {
    /// A plan takes the place of this guard's. Only a change of rows waits.
    pub(crate) fn handle_plan(&mut self, earlier: Arc<Guard>, plan: &Plan, now: Time) {
        let is_alike = earlier.policy == plan.policy;
        match policy::lets_go_at(plan, now).filter(|_| is_alike) {
            Some(end) => self.0.push_back((end, earlier)),
            None => self.0.iter_mut().for_each(|(end, _)| *end = now),
        }
    }

    pub(crate) fn in_force(&self) -> Option<&Guard> {
        self.0.front().map(|(_, guard)| &**guard)
    }

    pub(crate) fn next_end(&self) -> Option<Time> {
        self.0.front().map(|(end, _)| *end)
    }

    /// Lets go of one that has ended, and returns where the next differs. After a step back in time, none is waited for.
    pub(crate) fn poll_change(&mut self, newest: &Guard, now: Time) -> Option<Vec<IpNet>> {
        let (_, ended) = self.0.pop_front_if(|(end, _)| !policy::is_awaited(*end, now))?;
        Some(self.in_force().unwrap_or(newest).differs_in(&ended))
    }
}
