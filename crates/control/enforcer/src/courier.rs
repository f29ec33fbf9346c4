//! Which way an edge's drops take to the controllers.
//!
//! In a small cluster, or while few filters drop anything, they go with the edge's report. Otherwise they go to a replica that
//! [adds them up](floodwall_wire::sum), in the edge's own site if that has one. The edge moves on to another replica if it
//! loses this one, or if a controller goes on asking for a second that was given to it. With no replica in reach, it reports
//! directly again.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Epoch, Instant, NodeName, Plan, Role};
use floodwall_node::{Disk, Net};
use floodwall_wire::Message;
use floodwall_wire::drops::Drops;
use floodwall_wire::sum::Share;
use rangemap::RangeSet;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::kept::Kept;

/// Reports are added up only among this many edges, and only if all of theirs would take so many bytes, or 2,000 lines.
const LEAST_EDGES: usize = 16;
const LEAST_BYTES: usize = 80_000;
/// The edges send in turn over a time that grows with their bytes, since a replica's alarms share its network and a thread.
const SPREAD_A_MEGABYTE: Duration = Duration::from_millis(4);
const LONGEST_SPREAD: Duration = Duration::from_millis(500);
/// A turn that is sooner than this is not worth waking for.
const LEAST_TURN: Duration = Duration::from_millis(80);
/// How long a replica gets to take a call, and how often the edge looks whether it has.
const CALL_FOR: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A replica that has left this much unread is as good as lost.
const MOST_UNREAD: usize = 4 << 20;
/// After this long with no replica, the edge reports directly until it has one.
const DIRECT_AFTER: Duration = Duration::from_secs(5);
/// After this long with another replica, it calls its first choice again.
const RETURN_AFTER: Duration = Duration::from_secs(60);
/// A second that was sent again is on its way for this long. If it is still asked for after the other, its replica is to blame.
const ON_ITS_WAY: Duration = Duration::from_millis(1500);
const BLAME_AFTER: Duration = Duration::from_secs(3);

/// The replica that the edge uses or calls.
#[derive(Clone, Copy)]
struct Call {
    /// Its place among the edge's choices.
    choice: usize,
    since: Instant,
    was_taken: bool,
    /// When the edge last had any replica, or first wanted one.
    served_at: Instant,
}

/// The first second that a controller lacks, and when that was first and last sent again.
struct Resent {
    epoch: Epoch,
    first_at: Instant,
    last_at: Instant,
}

pub(crate) struct Courier {
    net: Net,
    /// A hash of the enforcer's name.
    lot: u64,
    near: Vec<NodeName>,
    pub(crate) edges: usize,
    /// The replicas, best first.
    choices: Vec<NodeName>,
    /// `None` until a replica is first wanted.
    call: Option<Call>,
    /// The last second, and when to give it to the replica.
    waiting: Option<(Instant, Share)>,
    resent: BTreeMap<NodeName, Resent>,
    kept: Kept,
}

impl Courier {
    /// `near` are the replicas in the edge's site.
    pub(crate) fn new(me: &str, near: Vec<NodeName>, net: Net, disk: Disk) -> Self {
        let (edges, choices, call, waiting, resent) = Default::default();
        Self {
            net,
            lot: xxh3_64(me.as_bytes()),
            near,
            edges,
            choices,
            call,
            waiting,
            resent,
            kept: Kept::new(disk),
        }
    }

    /// Each edge ranks the replicas in an order of its own, so those of one that is lost spread over the others.
    pub(crate) fn handle_plan(&mut self, plan: &Plan) {
        self.edges = plan.with_role(Role::Enforcer).count();
        let mut choices = Vec::from_iter(plan.with_role(Role::Aggregator).map(|it| it.name.clone()));
        choices.sort_by_key(|name| (!self.near.contains(name), xxh3_64_with_seed(name.as_bytes(), self.lot)));
        if choices != self.choices {
            (self.choices, self.call) = (choices, None);
        }
    }

    fn is_worth_adding(&self, bytes: usize) -> bool {
        self.edges >= LEAST_EDGES && bytes * self.edges >= LEAST_BYTES && !self.choices.is_empty()
    }

    /// Takes a second that has ended. Returns whether it goes through a replica, and otherwise the report must carry it.
    pub(crate) fn handle_second(&mut self, drops: &Drops, now: Instant) -> bool {
        let bytes =
            Bytes::from(postcard::to_stdvec(drops).expect("a report is plain data").into_boxed_slice());
        self.kept.push(drops.epoch, bytes.clone());
        if drops.filters.len() + drops.uncounted.len() == 0 || !self.is_worth_adding(bytes.len()) {
            return false;
        }
        if self.call.is_some() && self.replica(now).is_none() && self.has_given_up(now) {
            return false;
        }
        let spread = match self.call {
            Some(_) => LONGEST_SPREAD.min(SPREAD_A_MEGABYTE.mul_f64((bytes.len() * self.edges) as f64 / 1e6)),
            // Handshakes take turns too.
            None => LONGEST_SPREAD,
        };
        let turn =
            if spread < LEAST_TURN { Duration::ZERO } else { spread * (self.lot % 1024) as u32 / 1024 };
        self.waiting = Some((now + turn, Share { epoch: drops.epoch, to: None, drops: bytes }));
        true
    }

    /// Sends what is due, and returns when to look again.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<Instant> {
        if let Some((_, share)) = self.waiting.take_if(|(due, _)| *due <= now) {
            match self.replica(now) {
                Some(replica) => _ = self.net.send(&replica, &Message::Share(share)),
                None => self.waiting = (!self.has_given_up(now)).then(|| (now + LOOK_EVERY, share)),
            }
        }
        self.waiting.as_ref().map(|(due, _)| *due)
    }

    /// A controller lacks these seconds.
    pub(crate) fn handle_want(&mut self, controller: NodeName, seconds: &RangeSet<Epoch>, now: Instant) {
        let Some((epoch, bytes)) = self.kept.first(seconds) else { return };
        let (mut replica, net) = (None, self.net.clone());
        if self.is_worth_adding(bytes) {
            let before = self.resent.get(&controller).filter(|it| it.epoch == epoch);
            if before.is_some_and(|it| now - it.last_at < ON_ITS_WAY) {
                return;
            }
            let first_at = before.map_or(now, |it| it.first_at);
            replica = self.replica(now);
            if replica.is_none() && !self.has_given_up(now) {
                return;
            }
            if now - first_at >= BLAME_AFTER
                && replica.take().is_some()
                && let Some(call) = self.call.filter(|it| it.since <= first_at)
            {
                self.call_on(call.choice + 1, call.served_at, now);
            }
            self.resent.insert(controller.clone(), Resent { epoch, first_at, last_at: now });
        }
        self.kept.resend(seconds, move |epoch, drops| match &replica {
            Some(replica) => {
                _ = net.send(replica, &Message::Share(Share { epoch, to: Some(controller.clone()), drops }))
            }
            None => _ = postcard::from_bytes(&drops).map(|it| net.send(&controller, &Message::Drops(it))),
        });
    }

    fn has_given_up(&self, now: Instant) -> bool {
        self.call.is_some_and(|it| now - it.served_at >= DIRECT_AFTER)
    }

    fn is_up(&self, choice: usize) -> bool {
        self.net.backlog(&self.choices[choice]).is_some_and(|unread| unread < MOST_UNREAD)
    }

    fn call_on(&mut self, choice: usize, served_at: Instant, now: Instant) {
        let choice = choice % self.choices.len();
        self.net.call([self.choices[choice].clone()]);
        self.call = Some(Call { choice, since: now, was_taken: false, served_at });
    }

    /// The replica to send to now. If there is none, one is called.
    fn replica(&mut self, now: Instant) -> Option<NodeName> {
        self.choices.first()?;
        match self.call {
            None => self.call_on(0, now, now),
            Some(call) if call.choice > 0 && now - call.since >= RETURN_AFTER && self.is_up(call.choice) => {
                match self.is_up(0) {
                    true => self.call_on(0, now, now),
                    false => self.net.call([0, call.choice].map(|it| self.choices[it].clone())),
                }
            }
            Some(call) if self.is_up(call.choice) => {}
            Some(call) if call.was_taken => self.call_on(call.choice + 1, now, now),
            Some(call) if now - call.since >= CALL_FOR => self.call_on(call.choice + 1, call.served_at, now),
            Some(_) => {}
        }
        let call = self.call.filter(|it| self.is_up(it.choice))?;
        self.call = Some(Call { was_taken: true, served_at: now, ..call });
        Some(self.choices[call.choice].clone())
    }
}
