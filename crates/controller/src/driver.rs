//! The controller's event loop.
//!
//! Every controller feeds its decider with all evidence and hands out all that is committed, leader or
//! not. Leading adds one thing: proposing the decider's commands. Nothing reaches an edge's committed set
//! but from the log, so a deposed leader can send nothing that a follower could not.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_consensus::{Leadership, Standing, Stopped, Unavailable};
use floodwall_model::{Instant, NodeName, Plans, Role};
use floodwall_node::{Downlink, Event, RuleSet};
use floodwall_rules::{Command, Decider};
use floodwall_wire::Message;
use floodwall_wire::edge::EdgeReport;
use futures_util::FutureExt;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::metrics::{Detail, Metrics};
use crate::pace::Pace;
use crate::state::{Change, Proposal, State};
use crate::{Base, Handle, PackedTexts, files};

const TICK: Duration = Duration::from_millis(100);
/// A plan that is due later than this dates from before a step in true time, and is not waited for.
const IMMINENT_SECONDS: i64 = 10;
/// How long after losing the leader a controller still sends provisional filters: one failover between
/// distant sites. After that it is probably cut off, and its ledger may be out of date.
const CURRENT_FOR: Duration = Duration::from_secs(3);
/// The most events that are taken in before the controller acts on them.
const BATCH: usize = 256;
/// The most edges' reports that wait while evidence goes first.
const WAITING_REPORTS: usize = 4096;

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
    let mut report = std::pin::pin!(files::report(&handle, base, texts).fuse());
    loop {
        let may_act = tokio::select! {
            biased;
            Some(stopped) = tasks.join_next() => {
                return stopped.unwrap_or_else(|panic| Stopped::Raft(panic.to_string()));
            }
            has_new_files = &mut report => driver.handle_started(has_new_files),
            Ok(()) = driver.state.changed() => driver.handle_state(),
            Ok(()) = driver.standing.changed() => driver.handle_standing(),
            Some(Ok(result)) = driver.committing.join_next() => driver.handle_commit(result),
            () = clock.sleep_until(driver.write_at.unwrap_or_default()), if driver.write_at.is_some() => true,
            _ = ticker.tick() => driver.handle_tick(),
            event = driver.downlink.next() => driver.handle_events(event),
            () = tokio::task::coop::consume_budget(), if !driver.reports.is_empty() => driver.handle_report(),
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
    standing: watch::Receiver<Standing>,
    leadership: Option<Leadership>,
    /// The one batch of commands on its way through Raft. What comes up meanwhile makes the next.
    committing: JoinSet<Result<Duration, Unavailable>>,
    /// The state has been current since this controller started.
    caught_up: bool,
    /// It started with files that had been edited.
    has_new_files: bool,
    /// The version of the rule set that was last handed out.
    published: Option<u64>,
    pace: Pace,
    /// Set while there may be news for the edges that waits for this controller's turn.
    write_at: Option<Instant>,
    /// Every edge reports as a second ends, with a line for each flood. Evidence must not wait behind that.
    reports: VecDeque<(NodeName, EdgeReport)>,
    /// The highest version of the rule set that an edge has reported.
    edge_version: u64,
    /// The highest version of the plan that a node has reported.
    node_plan: u64,
    /// When this controller was last in touch with a leader and a majority.
    leader_seen: Option<Instant>,
}

impl Driver {
    fn new(handle: Handle, downlink: Downlink) -> Self {
        Self {
            metrics: Metrics::new(&downlink.env.monitor),
            state: handle.0.consensus.state(),
            standing: handle.0.consensus.standing(),
            leadership: None,
            committing: JoinSet::new(),
            caught_up: false,
            has_new_files: false,
            published: None,
            pace: Pace::default(),
            write_at: None,
            reports: VecDeque::new(),
            edge_version: 0,
            node_plan: 0,
            leader_seen: None,
            handle,
            downlink,
        }
    }

    fn handle_started(&mut self, has_new_files: bool) -> bool {
        tracing::info!("caught up");
        (self.caught_up, self.has_new_files) = (true, has_new_files);
        self.handle_state();
        self.handle_tick()
    }

    fn handle_state(&mut self) -> bool {
        let state = self.state.borrow_and_update();
        let Some(plans) = state.plans().filter(|_| self.caught_up) else { return false };
        let newest = plans.newest();
        if self.handle.0.plans.borrow().as_ref().is_none_or(|old| old.newest().version != newest.version) {
            tracing::info!(version = newest.version, from = newest.from, "plan committed");
            self.pace.handle_plan(newest, self.handle.name());
            self.metrics.plan_version.set(newest.version as i64);
            self.handle.0.plans.send_replace(Some(plans.clone()));
            self.downlink.publish_plans(plans.clone());
        }
        self.metrics.observe(&state.ledger, newest);
        drop(state);
        self.handle.decide(Decider::handle_commit);
        true
    }

    fn handle_standing(&mut self) -> bool {
        let leadership = self.standing.borrow_and_update().leadership;
        if std::mem::replace(&mut self.leadership, leadership) != leadership {
            self.committing.abort_all();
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
        let (env, leader) = (&self.downlink.env, self.handle.leader());
        self.leader_seen =
            self.handle.0.consensus.is_current().then(|| env.clock.instant()).or(self.leader_seen);
        self.node_plan = self.handle.0.roster.newest_plan();
        self.metrics.log_bytes.set(self.handle.0.consensus.log_bytes() as i64);
        self.metrics.has_leader.set(leader.is_some().into());
        env.monitor.set_detail(&Detail { leader, caught_up: self.caught_up });
        // Edited files have taken effect by the time that a restarted cluster says it is ready.
        let now = env.clock.now().epoch();
        let is_imminent = |plans: &Plans| (1..=IMMINENT_SECONDS).contains(&(plans.newest().from - now));
        if self
            .handle
            .0
            .plans
            .borrow()
            .as_ref()
            .is_some_and(|plans| !(self.has_new_files && is_imminent(plans)))
        {
            env.monitor.set_ready(true);
        }
        self.caught_up && self.handle.decide(|decider, context| decider.handle_tick(context)).is_some()
    }

    fn handle_events(&mut self, first: Event) -> bool {
        let mut evidence = self.handle_event(first);
        for _ in 1..BATCH {
            let Some(event) = self.downlink.next().now_or_never() else { break };
            evidence |= self.handle_event(event);
        }
        evidence
    }

    fn handle_event(&mut self, event: Event) -> bool {
        let handle = &self.handle;
        handle.0.consensus.handle_event(&event);
        handle.0.listener.handle_event(&event);
        match event {
            Event::Down(peer) if peer.role == Role::Controller => {
                handle.decide(Decider::handle_lost_controller);
            }
            Event::Down(peer) => handle.0.queries.handle_down(&peer.name),
            Event::Message(peer, Message::Answer(answer)) => {
                handle.0.queries.handle_answer(&peer.name, answer.id, answer.reply);
            }
            _ if !self.caught_up => {}
            Event::Message(peer, Message::Evidence(evidence)) => {
                handle.decide(|decider, context| decider.handle_evidence(&peer.name, evidence, context));
                return true;
            }
            Event::Message(peer, Message::Edge(report)) => {
                self.edge_version =
                    self.edge_version.max(report.installed.last().map_or(0, |(version, _)| *version));
                let net = &self.downlink.env.net;
                for other in report.pass_to.iter().filter(|other| net.backlog(other).is_some()) {
                    net.send(other, &Message::PassedEdge(peer.name.clone(), report.clone()));
                }
                self.queue_report(peer.name, report);
            }
            Event::Message(_, Message::PassedEdge(enforcer, report)) => self.queue_report(enforcer, report),
            Event::Up(_) | Event::Message(..) => {}
        }
        false
    }

    fn queue_report(&mut self, enforcer: NodeName, report: EdgeReport) {
        self.reports.push_back((enforcer, report));
        if self.reports.len() > WAITING_REPORTS {
            self.handle_report();
        }
    }

    fn handle_report(&mut self) -> bool {
        if let Some((enforcer, report)) = self.reports.pop_front() {
            self.handle.decide(|decider, context| decider.handle_edge(&enforcer, &report, context));
        }
        false
    }

    fn act(&mut self) {
        if !self.caught_up {
            return;
        }
        self.write_to_edges();
        if let Some(leadership) = self.leadership
            && self.committing.is_empty()
            && let Some(change) = self.poll_change()
        {
            let handle = self.handle.clone();
            self.committing.spawn(async move {
                let began = handle.0.clock.instant();
                handle.0.consensus.propose_as(leadership, || Proposal { at: handle.now(), change }).await?;
                Ok(handle.0.clock.instant() - began)
            });
        }
    }

    fn write_to_edges(&mut self) {
        let (instant, now) = (self.handle.0.clock.instant(), self.handle.now());
        if *self.write_at.get_or_insert_with(|| self.pace.due(instant, now)) <= instant {
            self.write_at = None;
            if self.publish_rules() | self.push_provisional() {
                self.pace.handle_write(instant);
            }
        }
    }

    /// Hands out the committed rule set, if it has changed.
    fn publish_rules(&mut self) -> bool {
        let state = self.state.borrow();
        let version = state.ledger.version();
        let is_new = state.plans().is_some() && self.published.replace(version) != Some(version);
        if is_new {
            let filters = state.ledger.filters().map(|filter| (filter.rule_id.clone(), filter));
            self.downlink.publish_rules(RuleSet { version, filters: filters.collect() });
        }
        is_new
    }

    /// Sends edges the filters that are about to be committed, if any, so that no block waits for an election.
    fn push_provisional(&self) -> bool {
        let env = &self.downlink.env;
        let is_current = self.leader_seen.is_some_and(|seen| env.clock.instant() - seen < CURRENT_FOR);
        let Some(provisional) =
            is_current.then(|| self.handle.decide(Decider::poll_provisional)).flatten().flatten()
        else {
            return false;
        };
        self.metrics.provisional_filters.inc_by(provisional.filters.len() as u64);
        env.net.broadcast_role(Role::Enforcer, &Message::Provisional(provisional));
        true
    }

    fn poll_change(&self) -> Option<Change> {
        self.handle.decide(|decider, context| {
            // Nodes are ahead of the leader only if every controller has lost its disk.
            if self.node_plan > context.plan.version {
                return Some(Change::OutrankPlan(self.node_plan));
            }
            let mut commands = decider.poll_commands(context);
            if self.edge_version > context.ledger.version() {
                commands.insert(0, Command::Outrank(self.edge_version));
            }
            (!commands.is_empty()).then_some(Change::Rules(commands))
        })?
    }
}
