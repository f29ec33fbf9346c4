//! The event loop of a collector, an aggregator or an enforcer.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Epoch, NodeName, Plans, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PLAN_IN_FORCE, ToController, Undated};
use floodwall_wire::rules::RuleUpdate;

use crate::plans::{AwaitedPlans, Fetcher, Membership, Relay};
use crate::reporter::Reporter;
use crate::time::NodeTime;
use crate::{Env, Event, Peer, RuleChanges, RuleFeed, RuleSet};

/// How long a starting node waits for the controllers before it goes by its cached plans.
const PATIENCE: Duration = Duration::from_millis(2000);
/// A node whose time is corrected by more than this is not steady.
const DRIFT_US: u64 = 1000;
/// The most inputs that are kept for a role that has not yet started.
const EARLY_INPUTS: usize = 4096;

/// What a role's core is fed with.
#[derive(Debug)]
pub enum Input {
    Up(Peer),
    Down(Peer),
    Message(Peer, Message),
    /// The plans have changed since [`Uplink::start`] or the last such input.
    Plans(Plans),
    /// The committed rule set has changed, and if that is known, how. An enforcer gets each
    /// [`Message::Rules`] instead, since it acts on what has changed.
    Rules(Arc<RuleSet>, Option<RuleChanges>),
}

/// Keeps a node's true time, plans and rule set up to date and reports its health, and passes everything
/// else on. It works only while it is polled, so a driver is a loop over [`Self::next`] and its own timers:
///
/// ```no_run
/// # async fn run(env: floodwall_node::Env, mut handle: impl FnMut(floodwall_node::Input), tick: fn()) {
/// let mut uplink = floodwall_node::Uplink::start(env).await;
/// let mut ticker = uplink.env.clock.ticker(std::time::Duration::from_millis(25));
/// loop {
///     tokio::select! {
///         biased;
///         _ = ticker.tick() => tick(),
///         input = uplink.next() => handle(input),
///     }
/// }
/// # }
/// ```
pub struct Uplink {
    pub env: Env,
    reporter: Reporter,
    true_time: NodeTime,
    fetcher: Fetcher,
    /// Only a replica gives it plans.
    relay: Relay,
    awaited: AwaitedPlans,
    membership: Membership,
    rules: Option<Arc<RuleSet>>,
    feed: RuleFeed,
    /// `None` only within [`Self::start`].
    plans: Option<Plans>,
    ready: VecDeque<Input>,
}

impl Uplink {
    /// Returns once the node has plans and true time. If no controller offers plans, cached ones will do.
    ///
    /// Only a collector waits for true time however long that takes: on a wrong clock, it would call windows
    /// complete that hold another second's records. The others have filters or saved minutes to serve.
    pub async fn start(env: Env) -> Self {
        Self::start_with(Fetcher::open(&env, false).await, env).await
    }

    /// The same for an edge, which gets only the newest plan, and only the outline of its rows.
    pub async fn start_edge(env: Env) -> Self {
        Self::start_with(Fetcher::open(&env, true).await, env).await
    }

    async fn start_with(fetcher: Fetcher, env: Env) -> Self {
        let reporter = Reporter::new(&env);
        let mut uplink = Self {
            fetcher,
            true_time: NodeTime::new(reporter.longest_round),
            reporter,
            relay: Relay::default(),
            awaited: AwaitedPlans::default(),
            membership: Membership::default(),
            rules: None,
            feed: RuleFeed::default(),
            plans: None,
            ready: VecDeque::new(),
            env,
        };
        uplink.report();
        // The time that a slow disk took over the cache was not spent listening to the controllers.
        // After an upgrade the cache is current, and the controllers have none to offer until they have synced their disks.
        let patience = if uplink.env.net.upgrades().has_just_changed() { PATIENCE / 2 } else { PATIENCE };
        let (give_up, mut warned) = (uplink.env.clock.instant() + patience, false);
        while uplink.plans.is_none() || !uplink.env.clock.is_synced() {
            if uplink.env.clock.instant() >= give_up {
                if let Some(cached) = uplink.fetcher.cached().filter(|_| uplink.plans.is_none()) {
                    uplink.set_plans(cached);
                }
                let synced = uplink.env.clock.is_synced();
                if !std::mem::replace(&mut warned, true) && !synced {
                    tracing::warn!("no controller has given the time yet");
                }
                if uplink.plans.is_some() && (synced || uplink.env.me.role != Role::Collector) {
                    break;
                }
            }
            uplink.step().await;
            // An enforcer hears only from controllers, which send their plans first, and it needs every change.
            if uplink.ready.len() > EARLY_INPUTS && uplink.env.me.role != Role::Enforcer {
                uplink.drop_early_messages();
            }
        }
        uplink.ready.retain(|input| !matches!(input, Input::Plans(_)));
        uplink
    }

    pub fn plans(&self) -> &Plans {
        self.plans.as_ref().expect("start returns only with plans")
    }

    /// The plans that a replica has promised to wait for. Each new one also comes as a message, and so does each offer.
    pub fn awaited(&self) -> &AwaitedPlans {
        &self.awaited
    }

    /// The newest rule set, or `None` if no controller has sent one since this process started.
    pub fn rules(&self) -> Option<&Arc<RuleSet>> {
        self.rules.as_ref()
    }

    /// For an enforcer, which keeps its own copy of the rule set: what its [`RuleFeed::floor`] is now.
    pub fn set_rules_floor(&mut self, floor: u64) {
        self.reporter.seen.rules = floor;
    }

    /// For a replica: has the controllers keep the plans from this second on.
    pub fn set_counts_from(&mut self, epoch: Epoch) {
        self.reporter.counts_from = Some(epoch);
    }

    /// Sends a change in the node's health now, and not with the next pings.
    pub fn report_health(&mut self) {
        self.reporter.report_health(Some(self.plans().newest().version));
    }

    /// The next input. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Input {
        loop {
            if let Some(input) = self.ready.pop_front() {
                return input;
            }
            self.step().await;
        }
    }

    /// The next input, if one is waiting.
    pub fn try_next(&mut self) -> Option<Input> {
        while self.ready.is_empty() {
            if self.reporter.is_due() {
                self.report();
            } else if let Some(decoded) = self.fetcher.try_decoded() {
                self.fetcher.handle_decoded(decoded);
                self.poll_plans();
            } else {
                let event = self.env.inbox.try_recv()?;
                self.handle_event(event);
            }
        }
        self.ready.pop_front()
    }

    async fn step(&mut self) {
        tokio::select! {
            biased;
            () = self.reporter.due() => self.report(),
            decoded = self.fetcher.decoded() => {
                self.fetcher.handle_decoded(decoded);
                self.poll_plans();
            }
            () = self.relay.changed() => self.poll_plans(),
            event = self.env.inbox.recv() => self.handle_event(event),
        }
    }

    fn report(&mut self) {
        self.poll_plans();
        self.reporter.report(self.plans.as_ref().map(|plans| plans.newest().version));
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Up(peer) => {
                if peer.role == Role::Controller {
                    self.reporter.handle_up(&peer.name);
                } else if peer.role == Role::Collector {
                    self.relay.handle_up(&self.env.net, &peer.name);
                    self.fetcher.vouchers.messages().for_each(|it| _ = self.env.net.send(&peer.name, &it));
                } else {
                    self.awaited.iter().for_each(|it| _ = self.env.net.send(&peer.name, &undated(it)));
                }
                self.ready.push_back(Input::Up(peer));
            }
            Event::Down(peer) => {
                self.reporter.handle_down(&peer.name);
                self.true_time.handle_down(&peer.name);
                self.fetcher.handle_down(&peer.name);
                self.feed.handle_down(&peer.name);
                self.ready.push_back(Input::Down(peer));
                self.poll_plans();
            }
            Event::Message(peer, Message::FromController(message)) => self.handle_link(&peer, message),
            Event::Message(peer, Message::Rules(update)) if self.env.me.role != Role::Enforcer => {
                self.handle_rules(&peer.name, update);
            }
            Event::Message(peer, Message::ToController(ToController::WantPlans(held, until))) => {
                self.relay.handle_want(&self.env.net, &peer.name, held, until);
            }
            Event::Message(peer, Message::ToController(ToController::WantPlanAfter(version, held))) => {
                self.relay.handle_want_after(&self.env.net, &peer.name, version, held);
            }
            Event::Message(peer, Message::WantVetoes(after)) => {
                if let Some(rules) = self.rules.as_ref().filter(|rules| rules.version > after) {
                    self.env.net.send(&peer.name, &Message::Vetoes(rules.version, rules.vetoes.after(after)));
                }
            }
            Event::Message(peer, message) => self.ready.push_back(Input::Message(peer, message)),
        }
    }

    fn handle_rules(&mut self, from: &NodeName, update: RuleUpdate) {
        let held = self.rules.as_ref().map(|rules| rules.version);
        let update = self.feed.handle_update(from, update, held);
        self.set_rules_floor(self.feed.floor(held));
        let Some(update) = update else { return };
        let before = self.rules.clone().filter(|rules| rules.version == update.version);
        let rules = self.rules.get_or_insert_default();
        let changes = rules.changes(&update);
        Arc::make_mut(rules).apply(update);
        if before.as_ref() != Some(rules) {
            self.ready.push_back(Input::Rules(rules.clone(), changes));
        }
    }

    fn handle_link(&mut self, from: &Peer, message: FromController) {
        match message {
            FromController::Pong(pong) => {
                let (clock, now) = (&self.env.clock, self.env.clock.instant());
                if self.true_time.handle_pong(&from.name, &pong, now) {
                    self.reporter.hurry(&from.name);
                }
                if let Some(offset) = self.true_time.offset(clock.offset_us(), now) {
                    self.reporter.has_drifted |= offset.abs_diff(clock.offset_us()) > DRIFT_US;
                    clock.correct(offset);
                    clock.set_doubtful(self.true_time.is_doubtful(now));
                    self.reporter.has_had_true_time = self.true_time.has_had_true_time();
                }
            }
            FromController::Offer(offer, closed) => {
                self.fetcher.handle_offer(from, offer.clone());
                self.awaited.handle_closed(closed);
                if self.env.me.role == Role::Aggregator {
                    let offer = Message::FromController(FromController::Offer(offer, closed));
                    self.ready.push_back(Input::Message(from.clone(), offer));
                }
                self.poll_plans();
            }
            FromController::Voucher(voucher) => {
                let passed = Message::FromController(FromController::Voucher(voucher.clone()));
                self.env.net.broadcast_role(Role::Collector, &passed);
                self.fetcher.vouchers.handle_voucher(from, voucher);
                self.poll_plans();
            }
            FromController::Plan(bytes) => self.fetcher.handle_plan(from, bytes),
            FromController::Undated(plan) => self.await_plan(from, plan),
            FromController::Changes(changes) => self.fetcher.cache.note_changes(changes),
            FromController::Tokens(tokens) => {
                self.env.tokens.learn(&tokens);
                self.reporter.report_revoked();
            }
            FromController::Farewell(plan) => {
                // A controller with an older plan has yet to learn that this node was added, and so it may have been
                // since the farewell was sent, if another controller has admitted it.
                let held = self.plans.clone().or_else(|| self.fetcher.cached());
                let is_overtaken =
                    plan == PLAN_IN_FORCE && !self.env.net.connected(Role::Controller).is_empty();
                if held.is_some_and(|it| it.newest().version < plan) && !is_overtaken {
                    self.ready.push_back(Input::Message(
                        from.clone(),
                        Message::FromController(FromController::Farewell(plan)),
                    ));
                }
            }
        }
    }

    /// The siblings hear of it too, so that the promise outlives this process.
    fn await_plan(&mut self, from: &Peer, plan: Undated) {
        let held = self.plans.as_ref().map(|plans| plans.newest().version);
        if !self.awaited.insert(plan) {
            return;
        }
        self.env.net.broadcast_role(Role::Aggregator, &undated(plan));
        self.ready.push_back(Input::Message(from.clone(), undated(plan)));
        if self.reporter.awaits.is_none_or(|it| it.version < plan.version) {
            // It may have completed any window that has ended.
            let next = self.env.clock.is_synced().then(|| self.env.clock.now().epoch() + 1);
            self.reporter.awaits =
                Some(Undated { from: next.map_or(plan.from, |it| it.max(plan.from)), ..plan });
            self.reporter.report_health(held);
        }
    }

    fn poll_plans(&mut self) {
        if let Some(plans) = self.fetcher.poll_plans() {
            tracing::info!(version = plans.newest().version, from = plans.newest().from, "plans received");
            self.membership = Membership::default();
            self.ready.push_back(Input::Plans(plans.clone()));
            self.set_plans(plans);
            // There may be more to ask for.
            return self.poll_plans();
        }
        self.relay.update(&self.env.net, |plans| self.fetcher.is_offered(plans));
        self.reporter.seen.first_plan = self.fetcher.first_version;
        (self.reporter.seen.plan, self.reporter.seen.changes) =
            (self.fetcher.seen(), self.fetcher.cache.changes);
        if let Some(plans) = &self.plans {
            self.membership.update(&self.env.net, plans, self.env.clock.now());
        }
    }

    fn set_plans(&mut self, plans: Plans) {
        if self.env.me.role == Role::Aggregator {
            self.relay.set_plans(&self.env.disk, plans.clone());
        }
        self.awaited.handle_plans(&plans);
        self.plans = Some(plans);
    }

    /// Boils the early inputs down to who is connected and the newest rules and kinships. To the role it is as if its
    /// connections had just been made; collectors resend what is not acknowledged.
    fn drop_early_messages(&mut self) {
        let (mut connected, mut kinships) = (BTreeSet::new(), None);
        for input in self.ready.drain(..) {
            match input {
                Input::Up(peer) => drop(connected.insert(peer)),
                Input::Down(peer) => drop(connected.remove(&peer)),
                Input::Message(_, Message::Kinships(_)) => kinships = Some(input),
                _ => {}
            }
        }
        self.ready.extend(connected.into_iter().map(Input::Up).chain(kinships));
        self.ready.extend(self.rules.clone().map(|rules| Input::Rules(rules, None)));
    }
}

pub(crate) fn undated(plan: Undated) -> Message {
    Message::FromController(FromController::Undated(plan))
}
