//! The controller's event loop.
//!
//! Every controller feeds its decider with all evidence and hands out all that is committed, leader or
//! not. Leading adds one thing: proposing the decider's commands. Nothing reaches an edge's committed set
//! but from the log, so a deposed leader can send nothing that a follower could not.
//!
//! A controller that has not caught up hands out nothing committed. If it is the best informed of a majority, it still
//! judges evidence against what its disk holds, and sends provisional filters.

use std::sync::Arc;
use std::time::Duration;

use floodwall_consensus::{Leadership, MemberStanding, Stopped, Unavailable};
use floodwall_model::{Instant, NodeName, Plans, Role};
use floodwall_node::{Downlink, Event};
use floodwall_rules::{Command, Context, Decider, PROPOSE_WITHIN, SealKey};
use floodwall_wire::Message;
use floodwall_wire::dual::Kinships;
use floodwall_wire::edge::{EdgeReport, Lacks};
use floodwall_wire::evidence::Evidence;
use floodwall_wire::rules::Advice;
use futures_util::FutureExt;
use rand::Rng;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::accounting::{Accountant, Input};
use crate::authority::Standing;
use crate::backlog::{Backlog, Work};
use crate::metrics::{Detail, Metrics};
use crate::missed::Missed;
use crate::publisher::{Publisher, Writes};
use crate::relay::Relay;
use crate::state::{Change, Proposal, State};
use crate::{
    Base, Handle, PackedTexts, dating, drains, hearing, keeping, restore, startup, strangers, upgrades,
};

const TICK: Duration = Duration::from_millis(100);
/// A plan that is due later than this dates from before a step in true time, and is not waited for.
const IMMINENT_SECONDS: i64 = 10;
/// A commit costs three syncs, and a round of messages between each controller and every aggregator. Provisional filters
/// do not wait for it, so the leader leaves this long between proposals for each aggregator, up to the longest gap.
const PROPOSAL_GAP: Duration = Duration::from_millis(8);
const LONGEST_PROPOSAL_GAP: Duration = Duration::from_millis(100);
/// The most events that are taken in, and the most slices of crossings that are judged, before the controller acts.
const BATCH: usize = 256;
const SLICES: usize = 8;
/// For how long after it last shed something a controller says so.
const OVERLOADED_FOR: Duration = Duration::from_secs(10);
const OVERLOADED: &str =
    "it is overloaded and sheds evidence, so rules may start and end late; give it more cores";

pub(crate) async fn run(
    handle: Handle,
    downlink: Downlink,
    member: impl Future<Output = Stopped> + Send + 'static,
    base: Base,
    texts: Option<PackedTexts>,
) -> Stopped {
    // In a task of its own, so that heartbeats take turns with evidence. It ends when the set is dropped.
    let mut tasks = JoinSet::new();
    tasks.spawn(member);
    let mut driver = Driver::new(handle.clone(), downlink);
    let clock = &handle.0.clock;
    let mut ticker = clock.ticker(TICK);
    let mut report = std::pin::pin!(startup::report(&handle, base, texts).fuse());
    let mut nodes_ahead = std::pin::pin!(restore::watch_for_nodes_ahead(&handle));
    let mut dating = Box::pin(dating::date_plans(&handle));
    let mut forgetting = Box::pin(keeping::forget_plans(&handle));
    let mut confirming = Box::pin(restore::confirm_upgrade(&handle));
    let mut handovers = Box::pin(drains::keep_lead_away(&handle));
    let mut surveys = Box::pin(hearing::keep_recorded(&handle));
    let mut orders = Box::pin(upgrades::announce(&handle));
    let mut dismissals = std::pin::pin!(strangers::dismiss(&handle).fuse());
    loop {
        let may_act = tokio::select! {
            biased;
            Some(stopped) = tasks.join_next() => {
                return stopped.unwrap_or_else(|panic| Stopped::Raft(panic.to_string()));
            }
            has_new_files = &mut report => driver.handle_started(has_new_files),
            never = &mut nodes_ahead => match never {},
            never = &mut dating => match never {},
            never = &mut forgetting => match never {},
            never = &mut confirming => match never {},
            never = &mut handovers => match never {},
            never = &mut surveys => match never {},
            never = &mut orders => match never {},
            () = &mut dismissals => false,
            Ok(()) = driver.state.changed() => driver.handle_state(),
            Ok(()) = driver.standing.changed() => driver.handle_standing(),
            Some(Ok(result)) = driver.committing.join_next() => driver.handle_commit(result),
            () = clock.sleep_until(driver.act_at.unwrap_or_default()), if driver.act_at.is_some() => true,
            _ = ticker.tick() => driver.handle_tick(),
            Some(Ok(state)) = driver.replaying.join_next() => driver.handle_replayed(state),
            event = driver.downlink.next() => driver.handle_events(event),
            () = tokio::task::coop::consume_budget(), if !driver.backlog.is_empty() => driver.work(),
        };
        if may_act {
            driver.act();
        }
    }
}

/// Each `handle_*` method says whether there may now be something to decide.
struct Driver {
    handle: Handle,
    downlink: Downlink,
    metrics: Metrics,
    state: watch::Receiver<State>,
    standing: watch::Receiver<MemberStanding>,
    leadership: Option<Leadership>,
    /// The one batch of commands on its way through Raft. What comes up meanwhile makes the next.
    committing: JoinSet<Result<Duration, Unavailable>>,
    /// The state has been current since this controller started.
    caught_up: bool,
    /// Until then, what its disk holds, once it has been found to be the best informed.
    tentative: Option<State>,
    replaying: JoinSet<Option<State>>,
    missed: Missed,
    /// It started with files that had been edited.
    has_new_files: bool,
    has_served: bool,
    has_new_assent: bool,
    publisher: Publisher,
    /// The versions of the newest plan that the nodes have been offered, of the newest closed one, and of the oldest.
    published: Option<(u64, u64, u64)>,
    /// The leader as of the last tick, if that is another controller.
    followed: Option<NodeName>,
    /// Set while there is news for other nodes, or a proposal, that is not due yet.
    act_at: Option<Instant>,
    proposal_gap: Duration,
    propose_at: Instant,
    backlog: Backlog,
    shed_at: Option<Instant>,
    accountant: Accountant,
    relay: Relay,
    /// As the replicas were last sent them.
    kinships: Option<Arc<Kinships>>,
    /// What it proposes as the leader if the ledger has no key yet.
    seal_key: SealKey,
}

impl Driver {
    fn new(handle: Handle, mut downlink: Downlink) -> Self {
        Self {
            metrics: Metrics::new(&downlink.env.monitor),
            state: handle.0.consensus.state(),
            standing: handle.0.consensus.standing(),
            leadership: None,
            committing: JoinSet::new(),
            caught_up: false,
            tentative: None,
            replaying: JoinSet::new(),
            missed: Missed::default(),
            has_new_files: false,
            has_served: false,
            has_new_assent: false,
            publisher: Publisher::default(),
            published: None,
            followed: None,
            act_at: None,
            proposal_gap: Duration::ZERO,
            propose_at: Instant::default(),
            backlog: Backlog::default(),
            shed_at: None,
            accountant: Accountant::start(handle.clone()),
            relay: Relay::default(),
            kinships: None,
            seal_key: SealKey(downlink.env.rng.random()),
            handle,
            downlink,
        }
    }

    fn handle_started(&mut self, has_new_files: bool) -> bool {
        tracing::info!("caught up");
        (self.caught_up, self.has_new_files, self.tentative) = (true, has_new_files, None);
        self.replaying.abort_all();
        self.handle_state();
        self.decide(|decider, context| decider.handle_lead(self.leadership.is_some(), context));
        self.handle_tick()
    }

    fn handle_replayed(&mut self, state: Option<State>) -> bool {
        let state = state.filter(|state| state.lineage == self.handle.0.lineage);
        let Some(plans) = state.as_ref().and_then(State::plans).filter(|_| !self.caught_up) else {
            self.tentative = (!self.caught_up).then(State::default);
            return false;
        };
        tracing::warn!("not voting yet, but in touch with a majority: blocking floods ahead of their commit");
        self.publisher.handle_plan(plans.newest());
        self.downlink.admit(&plans.newest().members);
        self.missed.forget_plans();
        self.tentative = state;
        self.handle_tick()
    }

    fn handle_state(&mut self) -> bool {
        let state = self.state.borrow_and_update();
        self.downlink.publish_undated(state.registry.waiting.iter().map(|it| it.undated()).collect());
        let Some(plans) = state.plans().filter(|_| self.caught_up) else { return false };
        self.metrics.observe(&state.ledger, plans.newest());
        self.publisher.handle_deeds(state.access.log.count());
        drop(state);
        self.publish_plans();
        self.publish_changes();
        self.handle.decide(Decider::handle_commit);
        true
    }

    fn publish_plans(&mut self) {
        let state = self.handle.0.state.borrow();
        let plans = state.decided_plans(self.handle.now()).filter(|_| self.caught_up);
        let Some((plans, closed)) = plans.zip(state.registry.dated()) else { return };
        let newest = plans.newest();
        let versions = (newest.version, closed.version, plans.oldest().version);
        if self.published < Some(versions) {
            if self.published.replace(versions).is_none_or(|(old, ..)| old != newest.version) {
                tracing::info!(version = newest.version, from = newest.from, "plan committed");
            }
            self.publisher.handle_plan(newest);
            self.proposal_gap =
                LONGEST_PROPOSAL_GAP.min(PROPOSAL_GAP * newest.with_role(Role::Aggregator).count() as u32);
            self.metrics.plan_version.set(newest.version as i64);
            self.handle.0.plans.send_replace(Some(plans.clone()));
            self.downlink.publish_open_plans(closed.version, plans.clone());
        }
    }

    fn handle_standing(&mut self) -> bool {
        let leadership = self.standing.borrow_and_update().leadership;
        if std::mem::replace(&mut self.leadership, leadership) != leadership {
            self.committing.abort_all();
            self.decide(|decider, context| decider.handle_lead(leadership.is_some(), context));
            self.metrics.leads.set(leadership.is_some().into());
            if let Some(leadership) = leadership {
                self.metrics.elections_won.inc();
                tracing::info!(term = leadership.term(), "leading the controllers");
            }
        }
        true
    }

    fn handle_commit(&mut self, result: Result<Duration, Unavailable>) -> bool {
        match result {
            Ok(took) => self.metrics.commit_seconds.observe(took.as_secs_f64()),
            Err(_) => drop(self.metrics.failed_commits.inc()),
        }
        true
    }

    fn handle_tick(&mut self) -> bool {
        self.follow_touch();
        self.follow_missed();
        self.follow_shedding();
        self.publish_plans();
        self.publish_kinships();
        self.publish_changes();
        let (env, consensus, leader) = (&self.downlink.env, &self.handle.0.consensus, self.handle.leader());
        self.followed = leader.clone().filter(|leader| leader != self.handle.name());
        self.metrics.log_bytes.set(consensus.log_bytes() as i64);
        self.metrics.has_leader.set(leader.is_some().into());
        let backup_age = self.handle.backed_up_at().map(|at| env.clock.now().ms_since(at) as f64 / 1000.0);
        self.metrics.backup_age.set(backup_age.unwrap_or(f64::INFINITY));
        let drains = self.handle.drains();
        // Edited files have taken effect by the time that a restarted cluster says it is ready.
        let now = env.clock.now().epoch();
        let started = self.handle.started_version();
        let is_imminent = |plans: &Plans| {
            let own = plans.iter().find(|it| Some(it.version) >= started).unwrap_or(plans.newest());
            (1..=IMMINENT_SECONDS).contains(&(own.from - now))
        };
        let plans = self.handle.0.plans.borrow();
        // With no leader, it could not hear that a drain has been ended.
        let current = plans.as_ref().filter(|_| leader.is_some()).map(|plans| &**plans.newest());
        self.metrics.observe_drains(&drains, current, env.clock.now());
        self.has_served |= plans.as_ref().is_some_and(|plans| !(self.has_new_files && is_imminent(plans)));
        let trouble = self.handle.trouble().map(|trouble| trouble.to_string());
        env.monitor.set_ready(self.has_served && trouble.is_none());
        let trouble =
            trouble.or(env.monitor.trouble().or(self.shed_at.map(|_| OVERLOADED)).map(String::from));
        env.monitor.set_detail(&Detail { leader, caught_up: self.caught_up, trouble });
        plans.iter().for_each(|plans| self.relay.handle_tick(plans.newest(), &env.net));
        drop(plans);
        let installations = self.decide(|decider, context| {
            decider.handle_tick(context);
            if self.followed.is_some() && self.caught_up {
                decider.handle_other_leader(context);
            }
            let stalled = decider.stalled_edges(context.now);
            let undrained = stalled.filter(|edge| drains.until(edge, context.now).is_none());
            self.metrics.stalled_edges.set(undrained.count() as i64);
            let lacking =
                decider.lacking_rules(context).filter(|(edge, _)| drains.until(edge, context.now).is_none());
            self.metrics.lacking_rules.set(lacking.map(|(_, count)| count).max().unwrap_or(0) as i64);
            self.metrics.unstopped_floods.set(decider.unstopped(context).len() as i64);
            decider.poll_installations()
        });
        installations.map(|it| self.metrics.observe_installations(it)).is_some()
    }

    fn follow_shedding(&mut self) {
        let floods = self.decide(|decider, _| decider.take_shed()).unwrap_or(0);
        let lines = floods + self.backlog.take_shed() + self.accountant.take_shed();
        let now = self.handle.0.clock.instant();
        self.metrics.shed_lines.inc_by(lines as u64);
        self.shed_at.take_if(|at| now - *at >= OVERLOADED_FOR);
        if lines > 0 && self.shed_at.replace(now).is_none() {
            tracing::warn!("{OVERLOADED}");
        }
    }

    fn follow_touch(&mut self) {
        let (consensus, clock) = (&self.handle.0.consensus, &self.handle.0.clock);
        self.handle.ask_for_assent(clock.instant());
        if self.assented().is_none() {
            self.decide(|decider, _| decider.handle_out_of_touch());
            self.tentative.take_if(|_| !consensus.is_best_informed());
        }
        let lacks_state = !self.caught_up && self.tentative.is_none() && self.replaying.is_empty();
        if lacks_state && consensus.is_best_informed() && clock.is_synced() {
            let consensus = consensus.clone();
            self.replaying.spawn(async move { consensus.tentative_state().await });
        }
    }

    /// When the assent was asked for on which this controller may send provisional filters, if it may.
    fn assented(&self) -> Option<Instant> {
        let consensus = &self.handle.0.consensus;
        let is_best_informed =
            consensus.is_best_informed() || (self.leadership.is_some() && consensus.is_current());
        let (reached, others_needed) =
            self.own(|state| Some((state.reached(self.handle.now()), state.others_needed()?)))??;
        let standing = Standing { reached, others_needed, is_best_informed };
        self.handle.authority().assented(standing, self.handle.0.clock.instant())
    }

    fn publish_changes(&mut self) {
        let state = self.handle.0.state.borrow();
        if self.caught_up {
            self.downlink.publish_changes(state.access.log.count(), state.ledger.last_event());
            self.downlink.publish_tokens(&state.access.folder, |digest| state.access.is_revoked(digest));
        }
    }

    /// A controller that may block before it has caught up sends what its disk holds.
    fn publish_kinships(&mut self) {
        let Some(kinships) = self.own(|state| state.hearing.kinships.clone()) else { return };
        if self.kinships.replace(kinships.clone()).is_none_or(|sent| sent != kinships) {
            self.downlink
                .env
                .net
                .broadcast_role(Role::Aggregator, &Message::Kinships(Kinships::clone(&kinships)));
        }
    }

    fn follow_missed(&mut self) {
        let consensus = &self.handle.0.consensus;
        if self.caught_up && consensus.is_current() {
            self.missed = Missed::default();
            return;
        }
        let version = self.own(|state| state.ledger.version()).unwrap_or(0);
        self.missed.ask_for_vetoes(version, &self.downlink.env.net);
        if consensus.is_best_informed()
            && let Some(own) = self.own(|state| state.plans().cloned()).flatten()
        {
            self.missed.poll_plans(&own, &mut self.downlink);
            let decided = self.own(|state| Some(state.decided_plans(self.handle.now())?.newest().clone()));
            decided.flatten().into_iter().for_each(|plan| self.missed.follow_with(plan));
        }
    }

    /// Looks at the state that this controller judges by, if it has one.
    fn own<T>(&self, look: impl FnOnce(&State) -> T) -> Option<T> {
        match &self.tentative {
            Some(state) => Some(look(state)),
            None => self.caught_up.then(|| look(&self.handle.0.state.borrow())),
        }
    }

    /// Runs `step` on the decider, if this controller has a state to judge by.
    fn decide<T>(&self, step: impl FnOnce(&mut Decider, Context<'_>) -> T) -> Option<T> {
        self.own(|state| self.handle.decide_on(state, &self.missed, self.tentative.is_some(), step))?
    }

    fn handle_events(&mut self, first: Event) -> bool {
        self.handle_event(first);
        for _ in 1..BATCH {
            let Some(event) = self.downlink.next().now_or_never() else { break };
            self.handle_event(event);
        }
        self.work() | std::mem::take(&mut self.has_new_assent)
    }

    fn handle_event(&mut self, event: Event) {
        let (handle, net, now) = (&self.handle, &self.downlink.env.net, self.handle.0.clock.instant());
        handle.0.consensus.handle_event(&event);
        handle.0.listener.handle_event(&event);
        match event {
            Event::Up(peer) if peer.role == Role::Enforcer => {
                let met = self.relay.handle_new_edge(&peer.name, net, now);
                self.accountant.send_met(handle.name(), met, now);
                self.decide(Decider::handle_new_edge);
            }
            Event::Up(peer) if peer.role == Role::Controller => {
                self.relay.handle_new_controller(&peer.name, net, now);
            }
            Event::Down(peer) if peer.role == Role::Controller => {
                self.followed.take_if(|leader| *leader == peer.name);
                self.accountant.send(Input::LostController(peer.name));
            }
            Event::Up(peer) if peer.role == Role::Aggregator => {
                self.kinships
                    .iter()
                    .for_each(|all| _ = net.send(&peer.name, &Message::Kinships(Kinships::clone(all))));
            }
            Event::Down(peer) => {
                handle.0.queries.handle_down(&peer.name);
                handle.0.comparisons.remove(&peer.name);
            }
            Event::Message(peer, Message::Comparison(it)) => handle.0.comparisons.insert(peer.name, it),
            Event::Message(peer, Message::Evidence(evidence)) => {
                self.relay.handle_evidence(&peer.name, &evidence, net);
                self.take_evidence(peer.name, evidence)
            }
            Event::Message(_, Message::PassedEvidence(replica, evidence)) => {
                self.take_evidence(replica, evidence)
            }
            Event::Message(peer, Message::Assent(message)) => {
                if self.followed.as_ref() == Some(&peer.name) {
                    self.publisher.handle_leader_heard(now);
                }
                let own = self.caught_up.then(|| handle.0.state.borrow().reached(handle.now()));
                match handle.authority().handle_message(peer.name.clone(), message, own, now) {
                    Some(answer) => _ = net.send(&peer.name, &Message::Assent(answer)),
                    None => self.has_new_assent = true,
                }
            }
            Event::Message(peer, Message::Vetoes(version, vetoes)) => {
                self.missed.handle_vetoes(peer.name, (version, vetoes));
            }
            Event::Message(peer, Message::Unheard(replicas)) => {
                self.relay.handle_unheard(peer.name, replicas)
            }
            Event::Message(peer, Message::EdgesMet(met)) => {
                self.accountant.send_met(&peer.name, met, now);
            }
            Event::Message(peer, Message::Edge(report)) => {
                if self.stands_in_for(&report) {
                    self.publisher.stand_in(now);
                }
                self.relay.handle_report(&peer.name, now);
                net.set_carries_all(&peer.name, matches!(&report.lacks, Lacks::Only(it) if it.is_empty()));
                for other in report.pass_to.iter().filter(|other| net.backlog(other).is_some()) {
                    net.send(other, &Message::PassedEdge(peer.name.clone(), report.clone()));
                }
                self.take_report(peer.name, *report);
            }
            Event::Message(peer, Message::FiltersSent(filters))
                if self.followed.as_ref() == Some(&peer.name) =>
            {
                self.publisher.handle_leader_sent(now);
                self.decide(|decider, context| decider.handle_sent_by_leader(filters, context.instant));
            }
            Event::Message(_, Message::PassedEdge(enforcer, report)) => self.take_report(enforcer, *report),
            Event::Message(peer, Message::Drops(drops)) => {
                self.accountant.send(Input::Drops(peer.name, Some(drops)))
            }
            Event::Message(_, Message::Sum(mut sum)) => {
                let others = std::mem::take(&mut sum.pass_to);
                if !others.is_empty() {
                    net.broadcast(others, &Message::Sum(sum.clone()));
                }
                self.decide(|decider, context| decider.handle_sum(&sum, context));
                self.accountant.send(Input::Sum(sum));
            }
            Event::Up(_) | Event::Message(..) => {}
        }
    }

    fn take_evidence(&mut self, replica: NodeName, evidence: Evidence) {
        match evidence {
            Evidence::Readings(readings) => self.accountant.send(Input::Readings(replica, readings)),
            crossings => self.backlog.push(Work::Evidence(crossings), self.handle.0.clock.instant()),
        }
    }

    fn take_report(&mut self, enforcer: NodeName, mut report: EdgeReport) {
        if let Some(drops) = report.drops.as_ref().filter(|_| report.are_drops_shared) {
            self.accountant.send(Input::Shared(enforcer.clone(), drops.epoch));
        } else if let Some(drops) = report.drops.take() {
            report.drops = Some(drops.provisional());
            self.accountant.send(Input::Drops(enforcer.clone(), Some(Box::new(drops))));
        }
        self.backlog.push(Work::Report(enforcer, report), self.handle.0.clock.instant());
    }

    /// Whether another controller leads, and the report's edge cannot reach it.
    fn stands_in_for(&self, report: &EdgeReport) -> bool {
        self.followed.as_ref().is_some_and(|leader| report.pass_to.contains(leader))
    }

    /// Works off a little of the backlog.
    fn work(&mut self) -> bool {
        let has_crossings = self.backlog.has_crossings();
        for _ in 0..SLICES {
            let Some(work) = self.backlog.pop(self.handle.0.clock.instant()) else { break };
            self.decide(|decider, context| match work {
                Work::Evidence(evidence) => decider.handle_evidence(evidence, context),
                Work::Report(enforcer, report) => {
                    let wants_orphans = decider.handle_edge(&enforcer, &report, context);
                    let speaks = self.leadership.is_some() || self.stands_in_for(&report);
                    let (net, is_current) = (&self.downlink.env.net, || self.handle.0.consensus.is_current());
                    if speaks && wants_orphans {
                        net.send(&enforcer, &Message::WantOrphans);
                    }
                    if speaks && report.wants_advice && !context.is_tentative && is_current() {
                        net.send(&enforcer, &Message::Advice(Advice { version: context.ledger.version() }));
                    }
                }
            });
            if !self.backlog.has_crossings() {
                break;
            }
        }
        has_crossings
    }

    fn act(&mut self) {
        self.write_to_nodes();
        let Some(leadership) = self
            .leadership
            .filter(|_| self.caught_up && self.committing.is_empty() && self.handle.may_commit().is_ok())
        else {
            return;
        };
        let now = self.handle.0.clock.instant();
        if now < self.propose_at {
            self.act_at = self.act_at.into_iter().chain([self.propose_at]).min();
            return;
        }
        let Some(change) = self.poll_change() else { return };
        self.propose_at = now + self.proposal_gap;
        let handle = self.handle.clone();
        self.committing.spawn(async move {
            let (consensus, began) = (&handle.0.consensus, handle.0.clock.instant());
            // It is made once a majority has been confirmed, and a decision that waited for that may be too old.
            let proposal = || {
                let is_prompt = handle.0.clock.instant() - began <= PROPOSE_WITHIN;
                Proposal {
                    at: handle.now(),
                    change: if is_prompt { change } else { Change::Rules(Vec::new()) },
                }
            };
            consensus.propose_as(leadership, proposal).await?;
            Ok(handle.0.clock.instant() - began)
        });
    }

    fn write_to_nodes(&mut self) {
        let assented = self.assented();
        let follows = self.followed.is_some() && self.leadership.is_none();
        let mut publisher = std::mem::take(&mut self.publisher);
        let writes = self.decide(|decider, context| {
            assented.inspect(|asked_at| decider.handle_assent(*asked_at));
            decider.wants_assent_from().inspect(|from| self.handle.ask_for_assent(*from));
            publisher.poll(decider, context, assented.is_some(), follows)
        });
        let Writes { provisional, updates, next_at } = writes.unwrap_or_default();
        (self.publisher, self.act_at) = (publisher, next_at);
        if let Some(mut provisional) = provisional {
            self.missed.apply_vetoes(&mut provisional);
            let net = &self.downlink.env.net;
            let sent: Vec<_> =
                provisional.filters.iter().map(|it| (it.filter.target, it.filter.answer())).collect();
            self.metrics.provisional_filters.inc_by(sent.len() as u64);
            net.broadcast_role(Role::Enforcer, &Message::Provisional(provisional));
            if self.leadership.is_some() {
                net.broadcast_role(Role::Controller, &Message::FiltersSent(sent));
            }
        }
        updates.into_iter().for_each(|(roles, update)| self.downlink.publish_rules_to(roles, update));
    }

    fn poll_change(&self) -> Option<Change> {
        self.handle.decide(|decider, context| {
            let mut commands = decider.poll_commands(context);
            if context.ledger.seal_key().is_none() {
                commands.push(Command::SealWith(self.seal_key));
            }
            (!commands.is_empty()).then_some(Change::Rules(commands))
        })?
    }
}
