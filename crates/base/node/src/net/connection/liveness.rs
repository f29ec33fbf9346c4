//! When a connection needs a keepalive, and when its peer has been silent for too long.
//!
//! Time is counted in ticks that all of a node's connections share, so that it wakes once for them. A connection sleeps
//! until the first tick at which something could be due. A peer is first suspected, and given up only a tick later, so
//! a node that was itself paused reads what its peers sent meanwhile before it judges them.

use std::pin::Pin;
use std::task::Context;
use std::time::Duration;

use floodwall_model::Role;
use tokio::time::{Instant, Sleep};

const TICK_MS: u64 = 300;
/// A peer is suspected this many ticks after its keepalive was due. Most are then given up after 1.8 to 2.1 s of silence.
const SUSPECT_AFTER: u64 = 3;

/// After how many ticks of sending nothing a node sends a keepalive. Pings and heartbeats come sooner, and so does an
/// enforcer's report each second, so only the connections between replicas and to enforcers usually need one.
/// No block waits for the connection between an enforcer and a replica.
fn keepalive_ticks(from: Role, to: Role) -> u64 {
    match (from, to) {
        (Role::Aggregator, Role::Enforcer) | (Role::Enforcer, Role::Aggregator) => 10,
        (Role::Enforcer, _) => 5,
        _ => 3,
    }
}

pub(super) struct Liveness {
    origin: Instant,
    timer: Pin<Box<Sleep>>,
    me: Role,
    peer: Role,
    /// The ticks of the last write and the last read.
    wrote_in: u64,
    read_in: u64,
    is_suspect: bool,
    pub(super) needs_keepalive: bool,
}

impl Liveness {
    /// Ticks are counted from `origin`.
    pub(super) fn new(me: Role, peer: Role, origin: Instant) -> Self {
        let (timer, now) = (Box::pin(tokio::time::sleep_until(origin)), tick(origin));
        Self {
            origin,
            timer,
            me,
            peer,
            wrote_in: now,
            read_in: now,
            is_suspect: false,
            needs_keepalive: false,
        }
    }

    pub(super) fn handle_write(&mut self) {
        (self.wrote_in, self.needs_keepalive) = (tick(self.origin), false);
    }

    pub(super) fn handle_read(&mut self) {
        (self.read_in, self.is_suspect) = (tick(self.origin), false);
    }

    /// Whether the peer has been silent for too long. If not, the task is woken when anything may be due.
    pub(super) fn poll_silent(&mut self, context: &mut Context<'_>) -> bool {
        while self.timer.as_mut().poll(context).is_ready() {
            let now = tick(self.origin);
            let suspect_in = self.suspect_in();
            // A verdict that is itself late follows a pause of this node.
            if self.is_suspect && self.timer.deadline().elapsed() < Duration::from_millis(TICK_MS) {
                return true;
            }
            self.is_suspect = now >= suspect_in;
            if now >= self.wrote_in + keepalive_ticks(self.me, self.peer) {
                (self.wrote_in, self.needs_keepalive) = (now, true);
            }
            let next = suspect_in.min(self.wrote_in + keepalive_ticks(self.me, self.peer));
            let next = if now > suspect_in { now + 2 } else { next.max(now + 1) };
            let due = self.start_of(next);
            self.timer.as_mut().reset(due);
        }
        false
    }

    /// For a connection that is about to sleep. An enforcer has nothing else to wake for, so its timer is moved past the ticks
    /// at which nothing is due any more. It must be made anew, since one that is only reset still wakes the runtime.
    pub(super) fn postpone(&mut self, context: &mut Context<'_>) {
        if self.me == Role::Enforcer && !self.is_suspect {
            let due =
                self.start_of(self.suspect_in().min(self.wrote_in + keepalive_ticks(self.me, self.peer)));
            if due > self.timer.deadline() {
                self.timer.set(tokio::time::sleep_until(due));
                if self.timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
        }
    }

    fn suspect_in(&self) -> u64 {
        self.read_in + keepalive_ticks(self.peer, self.me) + SUSPECT_AFTER
    }

    fn start_of(&self, tick: u64) -> Instant {
        self.origin + Duration::from_millis(tick * TICK_MS)
    }
}

fn tick(origin: Instant) -> u64 {
    origin.elapsed().as_millis() as u64 / TICK_MS
}
