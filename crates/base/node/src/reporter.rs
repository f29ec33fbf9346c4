//! What every node, controllers included, sends to each controller unasked: pings and health.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, NodeName, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{Health, Ping, Seen, ToController, Undated};
use tokio::time::Sleep;

use crate::{Clock, Env, Monitor, Net, Tokens};

/// All controllers are pinged in one round, which wakes the node four times.
const ROUND: Duration = Duration::from_millis(500);
/// Enforcers are by far the most numerous nodes, and place no record in time. They ping less while their time is steady.
const ENFORCERS_ROUND: Duration = Duration::from_secs(2);
/// The gap between pings while a clock's offset is not yet known well.
const HURRIED: Duration = Duration::from_millis(40);
/// Hurried pings that one call for them brings.
const BURST: u8 = 4;

pub(crate) struct Reporter {
    /// The time between rounds while the node's time is steady.
    pub(crate) longest_round: Duration,
    /// The node's time has needed correcting since the last round.
    pub(crate) has_drifted: bool,
    net: Net,
    clock: Clock,
    monitor: Monitor,
    /// Only replicas and controllers say which are revoked, since answers come from them.
    tokens: Option<Tokens>,
    /// The connected controllers, and how many hurried pings each is still due.
    controllers: BTreeMap<NodeName, u8>,
    started: Instant,
    next_round: Instant,
    timer: Pin<Box<Sleep>>,
    health: Health,
    /// Pings say so, and a controller that has too few votes believes only those that do.
    pub(crate) has_had_true_time: bool,
    pub(crate) seen: Seen,
    pub(crate) awaits: Option<Undated>,
    pub(crate) counts_from: Option<Epoch>,
}

impl Reporter {
    pub(crate) fn new(env: &Env) -> Self {
        Self {
            longest_round: if env.me.role == Role::Enforcer { ENFORCERS_ROUND } else { ROUND },
            has_drifted: false,
            net: env.net.clone(),
            clock: env.clock.clone(),
            monitor: env.monitor.clone(),
            tokens: matches!(env.me.role, Role::Aggregator | Role::Controller).then(|| env.tokens.clone()),
            controllers: BTreeMap::new(),
            started: env.clock.instant(),
            next_round: env.clock.instant(),
            timer: Box::pin(tokio::time::sleep(Duration::ZERO)),
            health: Health { detail: env.monitor.detail(), ..Health::default() },
            has_had_true_time: false,
            seen: Seen::default(),
            awaits: None,
            counts_from: None,
        }
    }

    pub(crate) fn handle_up(&mut self, controller: &NodeName) {
        self.controllers.insert(controller.clone(), 0);
        self.net.send(controller, &self.ping());
        self.revoked().inspect(|revoked| _ = self.net.send(controller, revoked));
        self.net.send(controller, &Message::ToController(ToController::Health(self.health.clone())));
        self.hurry(controller);
    }

    pub(crate) fn handle_down(&mut self, controller: &NodeName) {
        self.controllers.remove(controller);
    }

    /// Pings a controller a few times in quick succession, unless that is already under way.
    pub(crate) fn hurry(&mut self, controller: &NodeName) {
        if let Some(due @ 0) = self.controllers.get_mut(controller) {
            *due = BURST;
            let soon = (tokio::time::Instant::now() + HURRIED).min(self.timer.deadline());
            self.timer.as_mut().reset(soon);
        }
    }

    /// Waits until [`Self::report`] is due. Dropping the future loses nothing.
    pub(crate) async fn due(&mut self) {
        self.timer.as_mut().await;
    }

    pub(crate) fn is_due(&self) -> bool {
        self.timer.deadline() <= tokio::time::Instant::now()
    }

    /// Sends the pings that are due, and the node's health if it has changed.
    pub(crate) fn report(&mut self, plan: Option<u64>) {
        let now = self.clock.instant();
        let round = now >= self.next_round;
        if round {
            self.next_round =
                now + if std::mem::take(&mut self.has_drifted) { ROUND } else { self.longest_round };
        }
        let ping = self.ping();
        for (name, due) in &mut self.controllers {
            if round || *due > 0 {
                *due = due.saturating_sub(1);
                self.net.send(name, &ping);
            }
        }
        self.report_health(plan);
        let hurried = self.controllers.values().any(|due| *due > 0);
        let wait = (self.next_round - now).min(if hurried { HURRIED } else { self.longest_round });
        self.timer.as_mut().reset(tokio::time::Instant::now() + wait.max(Duration::from_millis(1)));
    }

    /// Sends the node's health if it has changed.
    pub(crate) fn report_health(&mut self, plan: Option<u64>) {
        let health = Health {
            ready: self.monitor.is_ready(),
            plan,
            seen: self.seen,
            awaits: self.awaits,
            counts_from: self.counts_from,
            detail: self.monitor.detail(),
        };
        if health != self.health {
            self.health = health.clone();
            self.net.broadcast(self.controllers.keys(), &Message::ToController(ToController::Health(health)));
        }
    }

    pub(crate) fn report_revoked(&self) {
        self.revoked().inspect(|revoked| self.net.broadcast(self.controllers.keys(), revoked));
    }

    fn revoked(&self) -> Option<Message> {
        let revoked = self.tokens.as_ref()?.revoked();
        (!revoked.is_empty()).then_some(Message::ToController(ToController::Revoked(revoked)))
    }

    /// The health that was last reported.
    pub(crate) fn health(&self) -> &Health {
        &self.health
    }

    fn ping(&self) -> Message {
        let sent = self.clock.instant().0;
        let believed = sent.saturating_add(self.clock.offset_us());
        let ping = Ping {
            sent,
            wall: self.clock.wall_us(),
            believed,
            synced: self.has_had_true_time,
            running: sent - self.started.0,
        };
        Message::ToController(ToController::Ping(ping))
    }
}
