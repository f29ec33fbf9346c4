//! Plans that reach a controller through the replicas, while no leader can bring it up to date.
//!
//! Replicas prove floods under the newest plan that any controller has given them, and a controller cannot judge that
//! proof without the plan. As for a collector, two replicas must send the same bytes. One is enough to show that a plan in
//! the controller's own log was committed.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, NodeName, Plan};
use floodwall_wire::Message;
use floodwall_wire::link::ToController;

use super::relay::Copies;
use super::steps::{Steps, id_of};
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
    /// The controller's newest plan, and whether it wants that confirmed.
    held: Option<(Arc<Plan>, bool)>,
    decoding: Option<Offloaded<Option<Arc<Plan>>>>,
}

impl Missed {
    /// Asks for the plan that follows one, or for that plan itself, if replicas have it. Returns it once it has come.
    pub(crate) fn poll(
        &mut self,
        own: &Arc<Plan>,
        confirms: bool,
        env: &Env,
        roster: &Roster,
    ) -> Option<Arc<Plan>> {
        let held = own.version.saturating_sub(confirms.into());
        self.held = Some((own.clone(), confirms));
        if let Some(decoding) = &mut self.decoding {
            let plan = decoding.try_take()?;
            self.decoding = None;
            return plan.filter(|plan| plan.version > held);
        }
        let now = env.clock.instant();
        if self.asked.is_none_or(|(after, at)| after != held || now - at >= RETRY) {
            let ahead = roster.replicas_ahead(&env.net, held);
            if ahead.len() + usize::from(confirms) > 1 {
                let asked = ahead.iter().cycle().skip(self.turn % ahead.len()).take(ASKED.min(ahead.len()));
                env.net.broadcast(
                    asked,
                    &Message::ToController(ToController::WantPlanAfter(held, own.digest())),
                );
                (self.asked, self.turn) = (Some((held, now)), self.turn + ASKED);
            }
        }
        None
    }

    pub(crate) fn handle_plan(&mut self, from: &NodeName, bytes: Bytes, env: &Env) {
        let Some((steps, (own, confirms))) = Steps::decode(&bytes).zip(self.held.clone()) else { return };
        if confirms && steps.until == id_of(&own) {
            self.decoding = Some(env.disk.compute(|| Some(own)));
        } else if self.copies.confirm(from, bytes).is_some() {
            self.decoding = Some(env.disk.compute(move || steps.follow(vec![own], false)?.pop()));
        }
    }
}
