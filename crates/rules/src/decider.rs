//! One controller's judgement of what should happen next.
//!
//! Every controller runs a decider and feeds it everything, leader or not, so a new leader has the waiting
//! crossings and the quiet counts at hand. A restarted controller starts its counts again, which can only hold a
//! rule longer. How large each flood has been is replicated, since forgetting that could end a rule early.

use std::collections::BTreeMap;
use std::collections::btree_map::IterMut;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Crossing, Epoch, Filter, Instant, NodeName, Plan, RuleId, Time, Volume};
use floodwall_wire::delta::Detail;
use floodwall_wire::edge::EdgeReport;
use floodwall_wire::evidence::{Evidence, Reading};
use floodwall_wire::rules::Provisional;
use ipnet::IpNet;

use crate::budget::{self, Span};
use crate::edges::Edges;
use crate::exposure::Exposure;
use crate::quiet::{Look, REVISABLE_SECONDS, Source, Tally};
use crate::silence::Listener;
use crate::verdict::Verdict;
use crate::{Command, Ledger, Rule, is_fresh};

/// A command that has had no effect after this long is given again.
const RETRY: Duration = Duration::from_millis(400);
/// How often quiet seconds are counted.
const RECOUNT: Duration = Duration::from_millis(400);
/// How often the crossings of a flood that has its alert are judged again.
const REJUDGE: Duration = Duration::from_millis(500);
/// The most crossings that wait for an answer. Aggregators repeat the others.
const WAITING: usize = 50_000;
/// The most crossings in one command.
const ANSWERS: usize = 1000;
/// True time has stepped if it gains or loses this much on the monotonic clock within `STEP_WITHIN`.
const STEP_MS: i64 = 500;
const STEP_WITHIN: Duration = Duration::from_secs(60);
/// From this long after a provisional filter was first sent, each new proof sends it again: edges are about to
/// remove it, and take it back only on evidence from after that.
const RESEND_AFTER: Duration = Duration::from_secs(8);
/// A rule is dated from its proposal, unless its commit came more than this much later.
const PROMPT_COMMIT_MS: i64 = 100;
/// For how long after it learns of a rule a controller may correct that date.
const REDATE_FOR_MS: i64 = 10_000;

/// What a decider is asked against.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    pub ledger: &'a Ledger,
    /// The newest plan.
    pub plan: &'a Plan,
    pub now: Time,
    pub instant: Instant,
}

/// Feed it with `handle_evidence` and `handle_edge`, and call `handle_tick` at least ten times a second and
/// `handle_commit` whenever the ledger changes.
/// After any of them, the leader proposes what `poll_commands` gives, and a controller whose ledger is
/// current sends what `poll_provisional` gives to the enforcers.
#[derive(Debug, Default)]
pub struct Decider {
    waiting: BTreeMap<IpNet, Waiting>,
    pub(crate) watches: BTreeMap<IpNet, Watch>,
    pub(crate) alerts: BTreeMap<IpNet, AlertWatch>,
    pub(crate) edges: Edges,
    /// The first second that this decider listened to, or the first since true time stepped.
    since: Epoch,
    anchor: Option<(Instant, Time)>,
    next_recount: Instant,
    recounted: bool,
}

#[derive(Debug)]
struct Waiting {
    crossing: Crossing,
    propose_at: Instant,
    /// The version against which its provisional filter was last sent.
    pushed: Option<u64>,
    first_pushed_at: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct Watch {
    id: RuleId,
    /// When this controller learned of the rule, or true time last stepped.
    known_since: Time,
    lost_touch: Option<Epoch>,
    pub(crate) tally: Tally,
    exposure: Exposure,
    /// That of the heaviest second so far.
    pub(crate) detail: Detail,
}

impl Watch {
    fn is_inherited(&self, listening_since: Epoch) -> bool {
        self.known_since.epoch() <= listening_since + 1
    }
}

#[derive(Debug)]
pub(crate) struct AlertWatch {
    pub(crate) crossed: Instant,
    pub(crate) rate: Volume,
    judge_at: Instant,
}

impl Decider {
    pub fn handle_evidence(&mut self, replica: &NodeName, evidence: Evidence, context: Context<'_>) {
        match evidence {
            Evidence::Crossings(crossings) => {
                crossings.into_iter().for_each(|crossing| self.handle_crossing(crossing, context));
            }
            Evidence::Readings { epoch, missing, readings } if epoch <= context.now.epoch() => {
                let source = Source { replica, epoch, missing: missing.into() };
                readings.into_iter().for_each(|reading| self.handle_reading(&source, reading, context));
            }
            Evidence::Readings { .. } => {}
        }
    }

    pub fn handle_edge(&mut self, enforcer: &NodeName, report: &EdgeReport, context: Context<'_>) {
        self.edges.follow(context.plan);
        let Some(edge) = self.edges.by_name.get_mut(enforcer) else { return };
        let drops = report.drops.as_ref().filter(|drops| !edge.has_reported(drops.epoch));
        edge.handle_report(report, context.instant);
        let index = edge.index;
        let Some(drops) = drops.filter(|drops| drops.epoch <= context.now.epoch()) else { return };
        edge.dropped_ahead.clear();
        let mut watches = self.watches.iter_mut().peekable();
        for dropped in &drops.filters {
            match seek(&mut watches, dropped.target) {
                Some(watch) => watch.tally.handle_drops(index, drops.epoch, dropped),
                None => drop(edge.dropped_ahead.insert(dropped.target)),
            }
        }
        let mut watches = self.watches.iter_mut().peekable();
        for target in &drops.uncounted {
            if let Some(watch) = seek(&mut watches, *target) {
                watch.tally.handle_uncounted(index, enforcer, drops.epoch);
            }
        }
    }

    /// The connection to another controller has ended.
    pub fn handle_lost_controller(&mut self, context: Context<'_>) {
        self.watches.values_mut().for_each(|watch| _ = watch.lost_touch.get_or_insert(context.now.epoch()));
    }

    pub fn handle_commit(&mut self, context: Context<'_>) {
        let mut watches = self.watches.iter_mut().peekable();
        let is_new =
            |rule: &&Arc<Rule>| seek(&mut watches, rule.target()).is_none_or(|watch| watch.id != *rule.id());
        for rule in context.ledger.rules().filter(is_new).collect::<Vec<_>>() {
            self.watch(rule, context);
            self.waiting.remove(&rule.target());
        }
        if self.watches.len() > context.ledger.rules().len() {
            self.watches.retain(|target, _| context.ledger.rule(*target).is_some());
        }
    }

    pub fn handle_tick(&mut self, context: Context<'_>) {
        self.follow_time(context);
        if context.instant >= self.next_recount {
            self.next_recount = context.instant + RECOUNT;
            self.waiting.retain(|_, waiting| !matches!(judge(&waiting.crossing, context), Verdict::Nothing));
            self.alerts.retain(|target, _| context.ledger.alert(*target).is_some());
            for alert in context.ledger.alerts() {
                self.alert_watch(alert, context.instant);
            }
            self.recount(context);
        }
    }

    /// What the leader should propose now.
    pub fn poll_commands(&mut self, context: Context<'_>) -> Vec<Command> {
        let mut commands = Vec::from_iter(self.answers(context));
        if std::mem::take(&mut self.recounted) {
            commands.extend(
                [
                    self.datings(context),
                    self.installations(context),
                    self.descriptions(context),
                    self.peaks(context),
                    self.fit(context),
                ]
                .into_iter()
                .flatten(),
            );
            commands.extend(self.endings(context));
        }
        commands
    }

    /// The filters that are sure to be committed as things stand, and that have not been sent yet.
    pub fn poll_provisional(&mut self, context: Context<'_>) -> Option<Provisional> {
        let version = context.ledger.version();
        let is_sent = |waiting: &Waiting| {
            waiting.pushed.is_some_and(|at| !crate::version::restricted_since(at, version))
        };
        // Near the budget, which floods get a rule of their own depends on the order of the log.
        let has_room =
            context.ledger.rules().len() + self.waiting.len() <= context.plan.policy.budget as usize;
        let (mut filters, mut widened, mut arrived_at) = (Vec::new(), Vec::new(), context.now);
        for waiting in self.waiting.values_mut().filter(|waiting| !is_sent(waiting)) {
            let crossing = &waiting.crossing;
            match judge(crossing, context) {
                Verdict::Start(_) if !has_room => continue,
                Verdict::Start(permit) => {
                    filters.push(permit.filter(
                        context.ledger.next_id(permit.target),
                        crossing.classes,
                        None,
                    ));
                }
                Verdict::Widen(target) => widened.extend(context.ledger.rule(target).map(|rule| Filter {
                    classes: rule.filter.classes | crossing.classes.as_matched(),
                    ..rule.filter.clone()
                })),
                Verdict::Nothing | Verdict::Crowded | Verdict::Alert(_) => {
                    waiting.pushed = Some(version);
                    continue;
                }
            }
            arrived_at = arrived_at.min(crossing.arrived_at);
            waiting.pushed = Some(version);
            waiting.first_pushed_at.get_or_insert(context.instant);
        }
        (filters.len() + widened.len() > 0).then_some(Provisional { version, arrived_at, filters, widened })
    }

    fn handle_crossing(&mut self, crossing: Crossing, context: Context<'_>) {
        if !is_fresh(crossing.arrived_at, context.now) {
            return;
        }
        let target = crossing.target;
        if let Some(rule) = context.ledger.answering(target) {
            let loud = crossing.span_end.plus_ms(-1).min(context.now).epoch();
            self.watch(rule, context).tally.handle_proof(loud);
        }
        if let Some(alert) = context.ledger.alert(target) {
            let watch = self.alert_watch(alert, context.instant);
            let age = Duration::from_millis(context.now.ms_since(crossing.arrived_at).max(0) as u64);
            if context.instant - watch.crossed > age {
                watch.crossed = Instant(context.instant.0 - age.as_micros() as i64);
                watch.rate = crossing.traffic.iter().map(|(_, volume)| *volume).sum();
            }
            if context.instant < watch.judge_at {
                return;
            }
            watch.judge_at = context.instant + REJUDGE;
        }
        let is_open = |crossing: &Crossing| !matches!(judge(crossing, context), Verdict::Nothing);
        let has_room = self.waiting.len() < WAITING;
        match self.waiting.get_mut(&target).filter(|waiting| is_open(&waiting.crossing)) {
            // The first proof stands while its filter does, so that `detected_at` is the earliest.
            Some(waiting) => {
                let is_overdue =
                    waiting.first_pushed_at.is_some_and(|at| context.instant - at >= RESEND_AFTER);
                if is_overdue && crossing.arrived_at > waiting.crossing.arrived_at && is_open(&crossing) {
                    waiting.crossing = Crossing { detected_at: waiting.crossing.detected_at, ..crossing };
                    waiting.pushed = None;
                }
            }
            None if has_room && is_open(&crossing) => {
                let waiting =
                    Waiting { crossing, propose_at: context.instant, pushed: None, first_pushed_at: None };
                self.waiting.insert(target, waiting);
            }
            None => {}
        }
    }

    fn handle_reading(&mut self, source: &Source<'_>, reading: Reading, context: Context<'_>) {
        let Some(rule) = context.ledger.rule(reading.target) else { return };
        let watch = self.watch(rule, context);
        watch.tally.handle_reading(source, &reading, rule, context.plan);
        watch.exposure.handle_reading(source.epoch, &reading, rule);
        let packets =
            |detail: &Detail| detail.source_ports.iter().map(|(_, volume)| *volume).sum::<Volume>().packets;
        if watch.detail == Detail::default() || packets(&reading.detail) > packets(&watch.detail) {
            watch.detail = reading.detail;
        }
    }

    fn watch(&mut self, rule: &Rule, context: Context<'_>) -> &mut Watch {
        let new = || {
            let mut tally = Tally::default();
            tally.start_over(context.now.epoch());
            Watch {
                id: rule.id().clone(),
                known_since: context.now,
                lost_touch: None,
                tally,
                exposure: Exposure::default(),
                detail: Detail::default(),
            }
        };
        let watch = self.watches.entry(rule.target()).or_insert_with(new);
        if watch.id != *rule.id() {
            *watch = new();
        }
        watch
    }

    pub(crate) fn watch_of(&self, rule: &Rule) -> Option<&Watch> {
        self.watches.get(&rule.target()).filter(|watch| watch.id == *rule.id())
    }

    fn alert_watch(&mut self, alert: &Rule, now: Instant) -> &mut AlertWatch {
        let new = || AlertWatch { crossed: now, rate: alert.measured(), judge_at: now };
        self.alerts.entry(alert.target()).or_insert_with(new)
    }

    /// Starts every count again if true time has stepped: the seconds that it skipped were never quiet.
    fn follow_time(&mut self, context: Context<'_>) {
        let steady = self.anchor.filter(|(instant, time)| {
            (context.now.ms_since(*time) - (context.instant - *instant).as_millis() as i64).abs() < STEP_MS
        });
        if steady.is_none() {
            self.since = context.now.epoch();
            self.edges.forget_seconds();
            for watch in self.watches.values_mut() {
                (watch.known_since, watch.exposure) = (context.now, Exposure::default());
                watch.tally.start_over(self.since);
            }
        }
        if steady.is_none_or(|(instant, _)| context.instant - instant > STEP_WITHIN) {
            self.anchor = Some((context.instant, context.now));
        }
    }

    fn recount(&mut self, context: Context<'_>) {
        self.recounted = true;
        self.edges.follow(context.plan);
        self.handle_commit(context);
        if self.watches.is_empty() {
            return;
        }
        let now = context.now.epoch();
        let silences = self.edges.silences(self.since.max(now - 2 * REVISABLE_SECONDS)..now);
        for (watch, rule) in self.watches.values_mut().zip(context.ledger.rules()) {
            let is_inherited = watch.is_inherited(self.since);
            let (known_since, lost_touch) = (watch.known_since.epoch(), watch.lost_touch);
            let listener = Listener {
                rule,
                known_since,
                is_inherited,
                lost_touch,
                exposed_in: watch.exposure.exposed_in(),
                now,
                silences: &silences,
            };
            watch.tally.recount(&listener, context.plan);
        }
    }

    fn answers(&mut self, context: Context<'_>) -> Option<Command> {
        let mut crossings = Vec::new();
        self.waiting.retain(|_, waiting| {
            if context.instant < waiting.propose_at || crossings.len() == ANSWERS {
                return true;
            }
            waiting.propose_at = context.instant + RETRY;
            let is_open = !matches!(judge(&waiting.crossing, context), Verdict::Nothing);
            crossings.extend(is_open.then(|| waiting.crossing.clone()));
            is_open
        });
        (!crossings.is_empty()).then_some(Command::Answer(crossings))
    }

    /// When a new rule was committed, if that was well after its proposal. This controller's own news may have
    /// been slow to come, so an edge that had the rule earlier knows better, and one that was cut off knows nothing.
    pub(crate) fn late_commit(&self, rule: &Rule, now: Time) -> Option<Time> {
        let is_late = |at: &Time| at.ms_since(rule.acknowledged_at) > PROMPT_COMMIT_MS;
        let watch = self.watch_of(rule).filter(|watch| !watch.is_inherited(self.since))?;
        let is_new = rule.installed_at.is_none() && now.ms_since(watch.known_since) < REDATE_FOR_MS;
        let known = Some(watch.known_since).filter(|at| is_new && is_late(at))?;
        if !self.edges.were_heard_throughout(rule.acknowledged_at.epoch() - 1..known.epoch() - 1) {
            return None;
        }
        Some(self.edges.first_installed_at(rule.first_version).map_or(known, |at| at.min(known)))
            .filter(is_late)
    }

    fn datings(&self, context: Context<'_>) -> Option<Command> {
        let late: Vec<_> = (context.ledger.rules())
            .filter_map(|rule| Some((rule.target(), rule.id().clone(), self.late_commit(rule, context.now)?)))
            .collect();
        (!late.is_empty()).then_some(Command::Acknowledged(late))
    }

    fn installations(&self, context: Context<'_>) -> Option<Command> {
        let ledger = context.ledger;
        let version = self.edges.common_version().min(ledger.version());
        let is_news = |rule: &Rule| (ledger.installed_version() + 1..=version).contains(&rule.version);
        let rules: Vec<_> = ledger
            .rules()
            .filter(|rule| rule.installed_at.is_none() && rule.first_version <= version)
            .filter_map(|rule| Some((rule.target(), self.edges.installed_at(rule.first_version)?)))
            .collect();
        (!rules.is_empty() || ledger.rules().any(|rule| is_news(rule)))
            .then_some(Command::Installed { version, rules })
    }

    /// The first seconds that are read of a rule may be from before its flood, so those of the flood are waited for.
    fn descriptions(&self, context: Context<'_>) -> Option<Command> {
        let details: Vec<_> = (context.ledger.rules().filter(|rule| rule.detail == Detail::default()))
            .filter_map(|rule| {
                let watch =
                    self.watch_of(rule).filter(|watch| watch.tally.seen.0 > rule.detected_at.epoch())?;
                Some((rule.target(), &watch.detail))
            })
            .filter(|(_, detail)| **detail != Detail::default())
            .map(|(target, detail)| (target, detail.clone()))
            .collect();
        (!details.is_empty()).then_some(Command::Describe(details))
    }

    fn peaks(&self, context: Context<'_>) -> Option<Command> {
        let risen: Vec<_> = (context.ledger.rules())
            .filter_map(|rule| Some((rule, self.watch_of(rule)?.tally.peak_drops)))
            .filter(|(rule, dropped)| rule.peak().zip(*dropped, u64::max) != rule.peak())
            .map(|(rule, dropped)| (rule.target(), rule.id().clone(), dropped))
            .collect();
        (!risen.is_empty()).then_some(Command::Peaked(risen))
    }

    fn fit(&self, Context { ledger, plan, now, instant }: Context<'_>) -> Option<Command> {
        let rules = self.edges.room_for(instant).filter(|_| !ledger.is_paused())?;
        budget::cover_to_fit(ledger, plan, rules, now).map(|_| Command::Fit(rules))
    }

    fn endings(&self, context: Context<'_>) -> impl Iterator<Item = Command> {
        let (mut quiet, mut lift, mut restore) = (Vec::new(), Vec::new(), Vec::new());
        for rule in context.ledger.rules().chain(context.ledger.alerts()) {
            let named = || (rule.target(), rule.id().clone(), rule.version);
            if rule.hold_seconds.is_some_and(|hold| self.quiet_seconds(rule, context.instant) >= hold) {
                quiet.push(named());
                continue;
            }
            match self.watch_of(rule).and_then(|watch| watch.tally.look) {
                // During a pause, a lifted filter could not come back.
                Some(Look::Due) if !rule.is_lifted() && !context.ledger.is_paused() => lift.push(named()),
                Some(Look::Blind) if rule.is_lifted() => restore.push(named()),
                _ => {}
            }
        }
        [(quiet, Command::Quiet as fn(_) -> _), (lift, Command::Lift), (restore, Command::Restore)]
            .into_iter()
            .filter(|(named, _)| !named.is_empty())
            .map(|(named, command)| command(named))
    }

    /// An alert drops nothing, so it is quiet whenever no crossing comes.
    pub(crate) fn quiet_seconds(&self, rule: &Rule, now: Instant) -> u32 {
        if rule.is_alert() {
            self.alerts.get(&rule.target()).map_or(0, |watch| (now - watch.crossed).as_secs() as u32)
        } else {
            self.watch_of(rule).map_or(0, |watch| watch.tally.quiet_seconds)
        }
    }
}

/// Moves on to a target's watch. Reports are sorted by target, so one pass finds all of theirs.
fn seek<'a>(watches: &mut Peekable<IterMut<'a, IpNet, Watch>>, target: IpNet) -> Option<&'a mut Watch> {
    while watches.next_if(|(other, _)| **other < target).is_some() {}
    watches.next_if(|(other, _)| **other == target).map(|(_, watch)| watch)
}

fn judge<'a>(crossing: &Crossing, context: Context<'a>) -> Verdict<'a> {
    context.ledger.judge(crossing, context.plan, Span::Row, context.now)
}
