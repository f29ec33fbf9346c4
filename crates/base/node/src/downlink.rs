//! The event loop of a controller: the other end of every node's [`Uplink`](crate::Uplink).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_keys::signing::Signer;
use floodwall_model::{Epoch, Instant, Member, NodeName, Plan, Plans, Role, Time};
use floodwall_wire::Message;
use floodwall_wire::link::{FolderTokens, FromController, Health, Ping, Pong, Seen, ToController, Undated};
use floodwall_wire::rules::RuleUpdate;

use crate::plans::{Membership, Missed, Publisher};
use crate::reporter::Reporter;
use crate::time::{ControllerTime, SavedErrors};
use crate::uplink::undated;
use crate::{Env, Event, Frame, Net, Peer, RuleSet};

/// Enforcers come first: they are the ones that a block waits for.
const NODES: [Role; 3] = [Role::Enforcer, Role::Aggregator, Role::Collector];
const EVENTS_EVERY: Duration = Duration::from_secs(2);

/// What a controller knows of a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeHealth {
    /// It is connected to this controller, or is this controller.
    pub up: bool,
    /// When it last came up or went down.
    pub since: Time,
    /// This controller has never seen it down, so it is up since its own start.
    is_first_contact: bool,
    /// It is up, and its `/healthz` says that it serves.
    pub ready: bool,
    /// The version of the newest plan that it holds.
    pub plan: Option<u64>,
    /// As in [`Health`].
    pub awaits: Option<Undated>,
    /// As in [`Health`].
    pub counts_from: Option<Epoch>,
    seen: Seen,
    /// How far its wall clock is ahead of true time, give or take the network's delay.
    pub clock_error_ms: i64,
    /// The JSON that its role last gave to [`Monitor::set_detail`](crate::Monitor::set_detail).
    pub detail: Arc<str>,
}

/// The nodes that a controller has heard from since it started, itself included.
#[derive(Clone, Default)]
pub struct Roster {
    nodes: Arc<Mutex<BTreeMap<NodeName, NodeHealth>>>,
    /// Each replica and other controller that has reported, with the digests of the tokens that it knows to be revoked.
    witnesses: Arc<Mutex<BTreeMap<NodeName, BTreeSet<String>>>>,
}

impl Roster {
    pub fn nodes(&self) -> BTreeMap<NodeName, NodeHealth> {
        self.nodes.lock().unwrap().clone()
    }

    pub fn get(&self, name: &str) -> Option<NodeHealth> {
        self.nodes.lock().unwrap().get(name).cloned()
    }

    /// Whether any replica or other controller has said what it knows of the folder's tokens.
    pub fn has_witness(&self) -> bool {
        !self.witnesses.lock().unwrap().is_empty()
    }

    pub fn is_said_to_be_revoked(&self, digest: &str) -> bool {
        self.witnesses.lock().unwrap().values().any(|revoked| revoked.contains(digest))
    }

    /// The connected nodes that have seen what the controllers lack.
    pub fn beyond(&self, is_lacking: impl Fn(Seen) -> bool) -> Vec<(NodeName, Seen)> {
        let nodes = self.nodes.lock().unwrap();
        let ahead = nodes.iter().filter(|(_, node)| node.up && is_lacking(node.seen));
        ahead.map(|(name, node)| (name.clone(), node.seen)).collect()
    }

    /// The connected replicas that have a later plan than this version.
    pub(crate) fn replicas_ahead(&self, net: &Net, version: u64) -> Vec<NodeName> {
        let mut replicas = net.connected(Role::Aggregator);
        replicas.retain(|name| self.get(name).is_some_and(|node| node.plan > Some(version)));
        replicas
    }

    fn handle_up(&self, name: &NodeName, since: Time) {
        let mut nodes = self.nodes.lock().unwrap();
        let node = NodeHealth {
            up: true,
            since,
            is_first_contact: !nodes.contains_key(name),
            ready: false,
            plan: None,
            awaits: None,
            counts_from: None,
            seen: Seen::default(),
            clock_error_ms: 0,
            detail: "{}".into(),
        };
        nodes.insert(name.clone(), node);
    }

    fn handle_health(&self, name: &str, health: Health) {
        self.change(name, |node| {
            node.counts_from = health.counts_from;
            (node.ready, node.plan, node.seen, node.awaits, node.detail) =
                (health.ready, health.plan, health.seen, health.awaits, health.detail);
        });
    }

    fn change(&self, name: &str, change: impl FnOnce(&mut NodeHealth)) {
        self.nodes.lock().unwrap().get_mut(name).map(change);
    }
}

/// Keeps a controller's true time, hands out time, plans and rules, gathers the nodes' health, and passes
/// everything else on. It works only while [`Self::next`] is polled.
pub struct Downlink {
    pub env: Env,
    reporter: Reporter,
    true_time: ControllerTime,
    saved_errors: SavedErrors,
    publisher: Publisher,
    signer: Signer,
    missed: Missed,
    membership: Membership,
    roster: Roster,
    plans: Option<Plans>,
    undated: Vec<Undated>,
    /// The version of the newest plan that takes in no more amendments.
    closed: u64,
    rules: Option<RuleSet>,
    /// The whole rule set, encoded for the first node that needed it.
    whole_rules: Option<Frame>,
    changes: u64,
    entries_sent: (u64, Instant),
    tokens: Option<FolderTokens>,
}

impl Downlink {
    pub fn new(env: Env) -> Self {
        let mut true_time = ControllerTime::new(env.me.name.clone(), env.clock.instant());
        true_time.set_controllers(env.controllers.iter().map(|member| member.name.clone()));
        let roster = Roster::default();
        roster.handle_up(&env.me.name, env.clock.now());
        Self {
            reporter: Reporter::new(&env),
            true_time,
            saved_errors: SavedErrors::open(env.disk.clone()),
            publisher: Publisher::default(),
            signer: Signer::new(env.secret),
            missed: Missed::default(),
            membership: Membership::default(),
            roster,
            plans: None,
            undated: Vec::new(),
            closed: 0,
            rules: None,
            whole_rules: None,
            changes: 0,
            entries_sent: Default::default(),
            tokens: None,
            env,
        }
    }

    pub fn roster(&self) -> Roster {
        self.roster.clone()
    }

    /// Hands these committed plans to every node, and takes the cluster's members from them.
    pub fn publish_plans(&mut self, plans: Plans) {
        self.publish_open_plans(plans.newest().version, plans);
    }

    /// The same, where one after the version `closed` may yet give way to another with its date.
    pub fn publish_open_plans(&mut self, closed: u64, plans: Plans) {
        self.closed = closed;
        let controllers = plans.newest().with_role(Role::Controller);
        self.true_time.set_controllers(controllers.map(|member| member.name.clone()));
        self.membership.update(&self.env.net, &plans, self.env.clock.now());
        self.publisher.publish(&self.env.disk, plans.clone());
        self.plans = Some(plans);
    }

    /// Tells the replicas of the committed plans that have no date yet.
    pub fn publish_undated(&mut self, plans: Vec<Undated>) {
        let new = plans.iter().filter(|it| !self.undated.contains(it));
        new.for_each(|it| self.tell(&[Role::Aggregator], &undated(*it)));
        self.undated = plans;
    }

    /// Until plans are next published, takes the members of one that this controller has from its disk or the replicas,
    /// since its files may be older. That plan is not known to be in force, so no enforcer is told that it has been retired.
    pub fn admit(&self, members: &[Member]) {
        self.env.net.set_members(members, 0);
    }

    /// Asks the replicas for the plan that follows one, and returns it once two have sent the same. Or asks them for that
    /// plan itself, which one replica can confirm.
    pub fn poll_missed_plan(&mut self, held: &Arc<Plan>, confirms: bool) -> Option<Arc<Plan>> {
        self.missed.poll(held, confirms, &self.env, &self.roster)
    }

    /// Whether an enforcer waits for its first plan, while this controller has none to hand out.
    pub fn has_planless_edge(&self) -> bool {
        let has_none = |name: &NodeName| self.roster.get(name).is_some_and(|node| node.plan.is_none());
        self.plans.is_none() && self.env.net.connected(Role::Enforcer).iter().any(has_none)
    }

    /// Until plans are published, offers the enforcers a plan that the replicas have given, if it is their newest.
    pub fn lend_plan(&mut self, plan: Arc<Plan>) {
        if self.plans.is_none() && self.roster.replicas_ahead(&self.env.net, plan.version).len() < 2 {
            self.publisher.publish(&self.env.disk, Plans::new(plan));
        }
    }

    /// Sends every node the committed rule set or a change to it, unless its version is no higher than the last.
    pub fn publish_rules(&mut self, update: impl Into<RuleUpdate>) {
        let update = update.into();
        if RuleSet::is_advanced_by(self.rules.as_ref(), &update) {
            self.publish_rules_to(&NODES, update);
        }
    }

    /// Sends the nodes of some roles the committed rule set, or a change from the version that they were last sent.
    pub fn publish_rules_to(&mut self, roles: &[Role], update: RuleUpdate) {
        self.tell(roles, &Message::Rules(update.clone()));
        if RuleSet::is_advanced_by(self.rules.as_ref(), &update) {
            self.rules.get_or_insert_default().apply(update);
            self.whole_rules = None;
        }
    }

    /// Tells the replicas how many audit entries and events are committed. Each costs them a write, so events can wait.
    pub fn publish_changes(&mut self, entries: u64, events: u64) {
        let (now, (known, at)) = (self.env.clock.instant(), self.entries_sent);
        if entries + events > self.changes && (entries > known || now - at >= EVENTS_EVERY) {
            (self.changes, self.entries_sent) = (entries + events, (entries, now));
            self.tell(&[Role::Aggregator], &Message::FromController(FromController::Changes(self.changes)));
        }
    }

    /// Tells every node the folder's committed tokens, and which of their forerunners are revoked.
    pub fn publish_tokens(&mut self, digests: &[String], is_revoked: impl Fn(&String) -> bool) {
        let replaces = self.env.tokens.all().into_iter().filter(is_revoked).collect();
        let tokens = FolderTokens { digests: digests.into(), replaces };
        if !digests.is_empty() && self.tokens.as_ref() != Some(&tokens) {
            self.env.tokens.learn(&tokens);
            self.reporter.report_revoked();
            self.tell(&NODES, &Message::FromController(FromController::Tokens(tokens.clone())));
            self.tokens = Some(tokens);
        }
    }

    /// The next event that is the controller's own business. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Event {
        loop {
            tokio::select! {
                biased;
                () = self.reporter.due() => self.report(),
                () = self.publisher.changed() => {
                    NODES.into_iter().for_each(|role| self.offer_plans(role, &self.env.net.connected(role)));
                }
                event = self.env.inbox.recv() => {
                    if let Some(event) = self.handle_event(event) {
                        return event;
                    }
                }
            }
        }
    }

    fn offer_plans(&self, role: Role, nodes: &[NodeName]) {
        let is_edge = role == Role::Enforcer;
        let Some(offer) = self.publisher.offer(self.closed).filter(|_| is_edge || self.plans.is_some())
        else {
            return;
        };
        self.env.net.broadcast(nodes, &offer);
        if !is_edge {
            self.env.net.broadcast(nodes, &self.publisher.voucher(&self.signer));
        }
    }

    fn tell(&self, roles: &[Role], message: &Message) {
        self.env.net.broadcast_roles(roles, message);
    }

    fn report(&mut self) {
        self.count_votes();
        self.note_clocks();
        self.reporter.report(self.plans.as_ref().map(|plans| plans.newest().version));
        self.roster.handle_health(&self.env.me.name, self.reporter.health().clone());
        self.note_wall_clock(&self.env.me.name, self.env.clock.wall_us());
        if let Some(plans) = &self.plans {
            self.membership.update(&self.env.net, plans, self.env.clock.now());
        }
    }

    fn handle_event(&mut self, event: Event) -> Option<Event> {
        match event {
            Event::Up(ref peer) => self.handle_up(peer),
            Event::Down(ref peer) => {
                self.reporter.handle_down(&peer.name);
                self.true_time.handle_down(&peer.name);
                let now = self.env.clock.now();
                self.roster
                    .change(&peer.name, |node| (node.up, node.ready, node.since) = (false, false, now));
            }
            Event::Message(peer, Message::ToController(message)) => return self.handle_link(peer, message),
            Event::Message(peer, Message::FromController(FromController::Pong(pong))) => {
                if self.true_time.handle_pong(&peer.name, &pong, self.env.clock.instant()) {
                    self.reporter.hurry(&peer.name);
                }
                self.count_votes();
                return None;
            }
            Event::Message(peer, Message::FromController(FromController::Plan(bytes))) => {
                self.missed.handle_plan(&peer.name, bytes, &self.env);
                return None;
            }
            Event::Message(..) => {}
        }
        Some(event)
    }

    fn handle_up(&mut self, peer: &Peer) {
        self.roster.handle_up(&peer.name, self.env.clock.now());
        if peer.role == Role::Controller {
            return self.reporter.handle_up(&peer.name);
        }
        if peer.role == Role::Aggregator {
            self.undated.iter().for_each(|it| _ = self.env.net.send(&peer.name, &undated(*it)));
        }
        self.offer_plans(peer.role, std::slice::from_ref(&peer.name));
        if let Some(rules) = &self.rules {
            let whole = || Frame::new(&Message::Rules(rules.clone().into()));
            self.env.net.send_frame(&peer.name, self.whole_rules.get_or_insert_with(whole));
        }
        if let Some(tokens) = self.tokens.clone() {
            self.env.net.send(&peer.name, &Message::FromController(FromController::Tokens(tokens)));
        }
        if self.changes > 0 && peer.role == Role::Aggregator {
            self.env.net.send(&peer.name, &Message::FromController(FromController::Changes(self.changes)));
        }
    }

    fn handle_link(&mut self, from: Peer, message: ToController) -> Option<Event> {
        match message {
            ToController::Ping(ping) => self.handle_ping(&from, &ping),
            ToController::Health(health) => {
                self.roster.handle_health(&from.name, health);
                if matches!(from.role, Role::Aggregator | Role::Controller) {
                    self.roster.witnesses.lock().unwrap().entry(from.name).or_default();
                }
            }
            ToController::Revoked(digests) => {
                drop(self.roster.witnesses.lock().unwrap().insert(from.name, digests))
            }
            ToController::WantPlanAfter(..) => {}
            ToController::WantPlans(held, _) => {
                if let Some(frame) = self.publisher.frame(held) {
                    self.env.net.send_bulk(&from.name, &frame);
                }
            }
        }
        None
    }

    fn handle_ping(&mut self, from: &Peer, ping: &Ping) {
        let clock = &self.env.clock;
        if !clock.is_synced() {
            self.count_votes();
        }
        let (now, wall) = (clock.instant(), clock.wall_us());
        let true_time = clock.is_synced().then(|| now.0.saturating_add(clock.offset_us()));
        let is_guess = clock.is_guess();
        let mut pong = Pong { ping_sent: ping.sent, wall, true_time, is_guess, hearsay: Vec::new() };
        if from.role == Role::Controller {
            pong.hearsay = self.true_time.hearsay(wall - now.0, now);
        } else {
            self.true_time.handle_ping(&from.name, ping, now);
        }
        self.env.net.send(&from.name, &Message::FromController(FromController::Pong(pong)));
        self.note_wall_clock(&from.name, ping.wall);
        let started_at = self.env.clock.now().plus_ms(-(ping.running / 1000));
        self.roster.change(&from.name, |node| {
            if node.is_first_contact && node.since.ms_since(started_at).unsigned_abs() > 1000 {
                node.since = started_at;
            }
        });
    }

    fn note_wall_clock(&self, name: &str, wall_us: i64) {
        let error_ms = Time(wall_us.div_euclid(1000)).ms_since(self.env.clock.now());
        self.roster.change(name, |node| node.clock_error_ms = error_ms);
    }

    fn note_clocks(&mut self) {
        self.true_time.past_errors.clone_from(&self.saved_errors.errors());
        let clock = &self.env.clock;
        if clock.is_synced() && !clock.is_guess() {
            for (name, vote) in self.true_time.votes(clock.wall_offset_us()) {
                self.saved_errors.note(name, vote.saturating_sub(clock.offset_us()));
            }
        }
    }

    fn count_votes(&self) {
        let (clock, now) = (&self.env.clock, self.env.clock.instant());
        let wall_offset = clock.wall_offset_us();
        if let Some(offset) = self.true_time.offset(wall_offset, now) {
            clock.correct(offset);
            clock.set_doubtful(!self.true_time.is_settled(wall_offset));
        }
    }
}
