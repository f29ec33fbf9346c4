//! Plans that reach a controller through the replicas, while no leader can bring it up to date.
//!
//! Replicas prove floods under the newest plan that any controller has given them, and a controller cannot judge that
//! proof without the plan. As for a collector, two replicas must send the same bytes. One is enough to show that a plan in
//! the controller's own log was committed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, NodeName, Plan};
use floodwall_wire::Message;
use floodwall_wire::link::ToController;

use super::relay::Copies;
use crate::{Env, Offloaded, Roster};

/// How long replicas have to send a plan before others are asked.
const RETRY: Duration = Duration::from_secs(2);
/// One more than must agree.
const ASKED: usize = 3;

#[derive(Default)]
pub(crate) struct Missed {
    /// The version whose successor it has asked for, and when.
    asked: Option<(u64, Instant)>,
    /// How many replicas it has asked so far, so that they take turns.
    turn: usize,
    copies: Copies,
    /// What the controller expects to be sent.
    pub(crate) expected: Option<Arc<Plan>>,
    decoding: Option<Offloaded<io::Result<Arc<Plan>>>>,
}

impl Missed {
    /// Asks for the plan that follows version `held`, if replicas have one, and returns it once it has come.
    pub(crate) fn poll(&mut self, held: u64, env: &Env, roster: &Roster) -> Option<Arc<Plan>> {
        if let Some(decoding) = &mut self.decoding {
            let plan = decoding.try_take()?;
            self.decoding = None;
            return plan.ok().filter(|plan| plan.version > held);
        }
        let now = env.clock.instant();
        if self.asked.is_none_or(|(after, at)| after != held || now - at >= RETRY) {
            let ahead = roster.replicas_ahead(&env.net, held);
            if ahead.len() + usize::from(self.expected.is_some()) > 1 {
                let asked = ahead.iter().cycle().skip(self.turn % ahead.len()).take(ASKED.min(ahead.len()));
                env.net.broadcast(asked, &Message::ToController(ToController::WantPlanAfter(held)));
                (self.asked, self.turn) = (Some((held, now)), self.turn + ASKED);
            }
        }
        None
    }

    pub(crate) fn handle_plan(&mut self, from: &NodeName, bytes: Bytes, env: &Env) {
        if let Some(bytes) = self.copies.confirm(from, bytes.clone()) {
            self.decoding = Some(env.disk.compute(move || super::decode(&bytes)));
        } else if let Some(plan) = self.expected.clone().filter(|_| self.decoding.is_none()) {
            let compare = move || {
                (super::encode(&plan) == bytes).then_some(plan).ok_or(io::ErrorKind::InvalidData.into())
            };
            self.decoding = Some(env.disk.compute(compare));
        }
    }
}
