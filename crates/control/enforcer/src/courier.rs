//! Which way an edge's drops take to the controllers.
//!
//! In a small cluster, or while few filters drop anything, they go with the edge's report. Otherwise they go to a replica that
//! [adds them up](floodwall_wire::sum), in the edge's own site if that has one. The edge moves on to another replica if it
//! loses this one, or if a controller goes on asking for a second that was given to it. With no replica in reach, it reports
//! directly again.
//!
//! A storm is no time for thousands of handshakes, so the connection is made beforehand. And a slow cluster must not be taken for
//! a broken one, since reports that come directly would slow it further. So the edge is the more patient the more there is to report.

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
const LEAST_BYTES: usize = 2000 * BYTES_A_LINE;
const BYTES_A_LINE: usize = 40;
/// The edges send in turn over a time that grows with their bytes, since a replica's alarms share its network and a thread.
const SPREAD_A_MEGABYTE: Duration = Duration::from_millis(4);
const LONGEST_SPREAD: Duration = Duration::from_millis(500);
/// A turn that is sooner than this is not worth waking for.
const LEAST_TURN: Duration = Duration::from_millis(80);
/// How long a replica gets to take a call. That doubles with each that has not, up to the longest.
const CALL_FOR: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(64)];
/// A replica that has left this much unread is as good as lost.
const MOST_UNREAD: usize = 4 << 20;
/// After this long with no replica, the edge reports directly until it has one. After this long of being asked for a second that it
/// has sent again, it blames the replica. Both grow with all edges' bytes, up to the longest.
const PATIENCE: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(30)];
const PATIENCE_A_MEGABYTE: Duration = Duration::from_millis(250);
/// It returns to its first choice whenever that answers, but not for this long after blaming it.
const SHUN_FOR: Duration = Duration::from_secs(60);

/// The replica that the edge uses or calls.
#[derive(Clone, Copy)]
struct Call {
    /// Its place among the edge's choices.
    choice: usize,
    since: Instant,
    /// When the edge goes on to the next, unless this one answers.
    wait: Duration,
    /// When the edge last had any replica, or first called one.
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
    /// `None` in a cluster that has no use for one.
    call: Option<Call>,
    /// The choices that the network has been told to connect to.
    called: Option<[usize; 2]>,
    shunned_until: Instant,
    /// The last second, and when to give it to the replica.
    waiting: Option<(Instant, Share)>,
    resent: BTreeMap<NodeName, Resent>,
    kept: Kept,
}

impl Courier {
    /// `near` are the replicas in the edge's site.
    pub(crate) fn new(me: &str, near: Vec<NodeName>, net: Net, disk: Disk) -> Self {
        let (edges, choices, call, called, shunned_until, waiting, resent) = Default::default();
        let (lot, kept) = (xxh3_64(me.as_bytes()), Kept::new(disk));
        Self { net, lot, near, edges, choices, call, called, shunned_until, waiting, resent, kept }
    }

    /// Each edge ranks the replicas in an order of its own, so those of one that is lost spread over the others.
    pub(crate) fn handle_plan(&mut self, plan: &Plan, now: Instant) {
        self.edges = plan.with_role(Role::Enforcer).count();
        let mut choices = Vec::from_iter(plan.with_role(Role::Aggregator).map(|it| it.name.clone()));
        choices.sort_by_key(|name| (!self.near.contains(name), xxh3_64_with_seed(name.as_bytes(), self.lot)));
        choices.retain(|_| self.edges >= LEAST_EDGES);
        if choices != self.choices {
            let call = Call { choice: 0, since: now, wait: CALL_FOR[0], served_at: now };
            (self.call, self.called) = (choices.first().map(|_| call), None);
            self.net.call(choices.first().cloned());
            self.choices = choices;
        }
    }

    fn is_worth_adding(&self, bytes: usize) -> bool {
        self.call.is_some() && bytes * self.edges >= LEAST_BYTES
    }

    /// So long for each megabyte that all edges have, if each has so many bytes.
    fn by_size(&self, bytes: usize, each: Duration) -> Duration {
        each.mul_f64((bytes * self.edges) as f64 / 1e6)
    }

    fn patience(&self, bytes: usize) -> Duration {
        PATIENCE[1].min(PATIENCE[0] + self.by_size(bytes, PATIENCE_A_MEGABYTE))
    }

    fn has_given_up(&self, bytes: usize, now: Instant) -> bool {
        self.call.is_none_or(|it| now - it.served_at >= self.patience(bytes))
    }

    /// Takes a second that has ended. Returns whether it goes through a replica, and otherwise the report must carry it.
    pub(crate) fn handle_second(&mut self, drops: &Drops, now: Instant) -> bool {
        let room = Vec::with_capacity(64 + BYTES_A_LINE * drops.filters.len());
        let bytes =
            Bytes::from(postcard::to_extend(drops, room).expect("a report is plain data").into_boxed_slice());
        let (length, has_lines) = (bytes.len(), drops.filters.len() + drops.uncounted.len() > 0);
        self.kept.push(drops.epoch, bytes.clone());
        self.replica(now);
        if !has_lines || !self.is_worth_adding(length) || self.has_given_up(length, now) {
            return false;
        }
        let spread = LONGEST_SPREAD.min(self.by_size(length, SPREAD_A_MEGABYTE));
        let turn =
            if spread < LEAST_TURN { Duration::ZERO } else { spread * (self.lot % 1024) as u32 / 1024 };
        self.waiting = Some((now + turn, Share { epoch: drops.epoch, to: None, drops: bytes }));
        true
    }

    /// Sends what is due, and returns when to look again. What finds no replica will be asked for.
    pub(crate) fn poll(&mut self, now: Instant) -> Option<Instant> {
        if let Some((_, share)) = self.waiting.take_if(|(due, _)| *due <= now)
            && let Some(replica) = self.replica(now)
        {
            self.net.send(&replica, &Message::Share(share));
        }
        self.waiting.as_ref().map(|(due, _)| *due)
    }

    /// A controller lacks these seconds.
    pub(crate) fn handle_want(&mut self, controller: NodeName, seconds: &RangeSet<Epoch>, now: Instant) {
        let Some((epoch, bytes)) = self.kept.first(seconds) else { return };
        let (mut replica, net) = (None, self.net.clone());
        if self.is_worth_adding(bytes) {
            let (before, patience) =
                (self.resent.get(&controller).filter(|it| it.epoch == epoch), self.patience(bytes));
            let (mut first_at, is_on_its_way) =
                before.map_or((now, false), |it| (it.first_at, now - it.last_at < patience / 2));
            replica = self.replica(now);
            if is_on_its_way || (replica.is_none() && !self.has_given_up(bytes, now)) {
                return;
            }
            if now - first_at >= patience && replica.take().is_some() {
                if let Some(call) = self.call.as_mut().filter(|it| it.since <= first_at) {
                    self.shunned_until =
                        self.shunned_until.max(if call.choice == 0 { now + SHUN_FOR } else { now });
                    *call = Call { choice: (call.choice + 1) % self.choices.len(), since: now, ..*call };
                    self.replica(now);
                }
                first_at = now;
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

    fn is_up(&self, choice: usize) -> bool {
        self.net.backlog(&self.choices[choice]).is_some_and(|unread| unread < MOST_UNREAD)
    }

    /// The replica to send to now. If there is none, another is called in time.
    fn replica(&mut self, now: Instant) -> Option<NodeName> {
        let (mut call, may_return) = (self.call?, now >= self.shunned_until);
        if call.choice > 0 && may_return && self.is_up(0) {
            (call.choice, call.since) = (0, now);
        }
        let is_up = self.is_up(call.choice);
        if is_up {
            (call.served_at, call.wait) = (now, CALL_FOR[0] / 2);
        } else if now - call.since >= call.wait {
            let (choice, wait) = ((call.choice + 1) % self.choices.len(), CALL_FOR[1].min(2 * call.wait));
            call = Call { choice, since: now, wait, ..call };
        }
        let called = [call.choice, if may_return { 0 } else { call.choice }];
        if self.called.replace(called) != Some(called) {
            self.net.call(called.map(|it| self.choices[it].clone()));
        }
        self.call = Some(call);
        is_up.then(|| self.choices[call.choice].clone())
    }
}
