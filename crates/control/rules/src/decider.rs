//! One controller's judgement of what should happen next.
//!
//! Every controller runs a decider and feeds it everything, leader or not, so a new leader has the waiting
//! crossings and the quiet counts at hand. A restarted controller starts its counts again, which can only hold a
//! rule longer. How large each flood has been, and at which edges, is replicated, since forgetting that could end a rule early.

use std::collections::BTreeMap;
use std::collections::btree_map::IterMut;
use std::iter::Peekable;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{
    ClassSet, Crossing, Epoch, Instant, Mitigation, NodeName, Plan, Plans, RuleId, ShardId, Time, Volume,
};
use floodwall_wire::delta::Detail;
use floodwall_wire::edge::{Counting, EdgeReport};
use floodwall_wire::evidence::{Evidence, Reading};
use floodwall_wire::rules::Provisional;
use ipnet::IpNet;

use crate::account::{Openings, Terms};
use crate::edges::Edges;
use crate::escalation::{self, Sizes};
use crate::exposure::Exposure;
use crate::flood::{self, Flood};
use crate::ledger::HOLD_SECONDS;
use crate::orphans::Hearing;
use crate::pending::Pending;
use crate::quiet::{REVISABLE_SECONDS, ReadingSource, Tally, last_split_flood};
use crate::silence::Listener;
use crate::{Ledger, Origin, Rule, Shares, Unblocked, budget, is_fresh, survey};

/// How often quiet seconds are counted.
const RECOUNT: Duration = Duration::from_millis(400);
/// A replica speaks every second, and after this long is taken to be away.
const REPLICA_SILENCE: Duration = Duration::from_secs(3);
/// How often a flood that found no place looks for a cover again.
const RETRY_COVER: Duration = Duration::from_secs(4);
/// A filter that is still provisional is sent again this often, with a new warrant.
const RENEW_WARRANTS: Duration = Duration::from_secs(4);
/// Time enough to prove a flood at twice its limit.
const KEEP_FILTERS_FOR: Duration = Duration::from_secs(3);
/// True time has stepped if it gains or loses this much on the monotonic clock within `STEP_WITHIN`.
const STEP_MS: i64 = 500;
const STEP_WITHIN: Duration = Duration::from_secs(60);

/// What a decider is asked against.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    pub ledger: &'a Ledger,
    /// The newest plan.
    pub plan: &'a Plan,
    /// Those under which evidence may have been proved.
    pub plans: &'a Plans,
    /// The ledger is what this controller's disk holds, and no leader has confirmed it since the start.
    pub is_tentative: bool,
    pub now: Time,
    pub instant: Instant,
}

/// Feed it with `handle_evidence` and `handle_edge`, and call `handle_tick` at least ten times a second and
/// `handle_commit` whenever the ledger changes.
/// After any of them, the leader proposes what `poll_commands` gives. A controller that is in touch with a majority sends
/// what `poll_provisional` gives to the enforcers.
#[derive(Debug, Default)]
pub struct Decider {
    pub(crate) pending: Pending,
    pub(crate) watches: BTreeMap<IpNet, RuleTracker>,
    pub(crate) alerts: BTreeMap<IpNet, AlertWatch>,
    /// When each replica last said which floods may be going on unseen.
    replicas_heard: BTreeMap<NodeName, Instant>,
    pub(crate) edges: Edges,
    openings: Openings,
    pub(crate) hearings: BTreeMap<IpNet, Hearing>,
    /// The first second that this decider listened to, or the first since true time stepped.
    pub(crate) since: Epoch,
    anchor: Option<(Instant, Time)>,
    followed_version: u64,
    keep_filters_until: Option<Instant>,
    next_recount: Instant,
    pub(crate) recounted: bool,
    /// As the leader, it does not settle the edges' provisional filters before this.
    pub(crate) settle_at: Instant,
}

#[derive(Debug)]
pub(crate) struct RuleTracker {
    id: RuleId,
    /// When this controller learned of the rule, or true time last stepped.
    pub(crate) known_since: Time,
    /// The controllers that have been out of touch since they may have learned of the rule, and since when.
    lost_touch: BTreeMap<NodeName, Epoch>,
    /// Its step, as of the last count.
    step: Mitigation,
    pub(crate) tally: Tally,
    exposure: Exposure,
    sizes: Sizes,
    /// The step that the rule should change to, and the size of its flood.
    pub(crate) due_step: Option<(Mitigation, Volume)>,
    /// What the ledger should keep of its shares, and the version of the rule that they were judged for.
    pub(crate) due_shares: Option<(u64, Shares)>,
    /// That of the heaviest second so far.
    pub(crate) detail: Detail,
    /// The latest crossing that the rule answers. It matters if the rule's end is already on its way.
    last_crossing: Option<Crossing>,
}

impl RuleTracker {
    pub(crate) fn is_inherited(&self, listening_since: Epoch) -> bool {
        self.known_since.epoch() <= listening_since + 1
    }
}

#[derive(Debug)]
pub(crate) struct AlertWatch {
    pub(crate) crossed: Instant,
    pub(crate) rate: Volume,
    retry_at: Instant,
}

impl Decider {
    pub fn handle_evidence(&mut self, replica: &NodeName, evidence: Evidence, context: Context<'_>) {
        match evidence {
            Evidence::Crossings { rules_version, crossings } => {
                crossings
                    .into_iter()
                    .for_each(|crossing| self.handle_crossing(crossing, rules_version, context));
            }
            Evidence::Readings { epoch, missing, readings } if epoch <= context.now.epoch() => {
                let source = ReadingSource { replica, epoch, missing: missing.into() };
                readings.into_iter().for_each(|reading| self.handle_reading(&source, reading, context));
            }
            Evidence::Readings { .. } => {}
            Evidence::Unseen(targets) => {
                self.replicas_heard.insert(replica.clone(), context.instant);
                for target in targets {
                    self.alerts.entry(target).and_modify(|watch| watch.crossed = context.instant);
                    self.hearings.entry(target).and_modify(|hearing| hearing.is_unseen = true);
                }
            }
        }
    }

    pub fn handle_edge(&mut self, enforcer: &NodeName, report: &EdgeReport, context: Context<'_>) {
        self.handle_report(enforcer, report, context);
        self.handle_orphans(&report.orphans, report.drops.as_ref(), context);
    }

    fn handle_report(&mut self, enforcer: &NodeName, report: &EdgeReport, context: Context<'_>) {
        self.edges.follow(context.plan);
        let Some(edge) = self.edges.by_name.get_mut(enforcer) else { return };
        let drops = report.drops.as_ref().filter(|drops| !edge.has_reported(drops.epoch));
        edge.handle_report(report, context);
        edge.handle_contact(context.now.epoch());
        let index = edge.index;
        let Some(drops) = drops.filter(|drops| drops.epoch <= context.now.epoch()) else { return };
        self.openings.handle_report(drops.epoch, enforcer, edge.version().unwrap_or(0), report);
        edge.dropped_ahead.clear();
        let mut watches = self.watches.iter_mut().peekable();
        for dropped in &drops.filters {
            match seek(&mut watches, dropped.target) {
                Some(watch) => {
                    let is_exported =
                        report.counting == Counting::Exported && watch.step != Mitigation::Divert;
                    watch.tally.handle_drops(index, drops.epoch, dropped, is_exported);
                }
                None => {
                    edge.dropped_ahead.insert(dropped.target, dropped.rate);
                    if let Some(flood) = self.pending.flood_mut(dropped.target) {
                        flood.handle_drops(drops.epoch, dropped.rate, context.instant);
                    }
                }
            }
        }
        let mut watches = self.watches.iter_mut().peekable();
        for target in &drops.uncounted {
            match seek(&mut watches, *target) {
                Some(watch) => watch.tally.handle_uncounted(index, enforcer, drops.epoch),
                None => self
                    .pending
                    .flood_mut(*target)
                    .into_iter()
                    .for_each(|flood| flood.seen_at = context.instant),
            }
        }
    }

    /// The connection to another controller has ended.
    pub fn handle_lost_controller(&mut self, controller: &NodeName, context: Context<'_>) {
        for watch in self.watches.values_mut() {
            watch.lost_touch.entry(controller.clone()).or_insert(context.now.epoch());
        }
    }

    /// A controller, this one or another, was last in touch with these enforcers so long ago. It has named all others.
    pub fn handle_edges_met(&mut self, by: &NodeName, met: &[(NodeName, Duration)], context: Context<'_>) {
        self.edges.follow(context.plan);
        for (enforcer, ago) in met {
            if let Some(edge) = self.edges.by_name.get_mut(enforcer) {
                edge.handle_contact(context.now.epoch().saturating_sub_unsigned(ago.as_secs()));
            }
        }
        self.watches.values_mut().for_each(|watch| _ = watch.lost_touch.remove(by));
    }

    /// This controller has been out of touch with a majority for too long to know what became of its filters.
    pub fn handle_out_of_touch(&mut self) {
        self.pending.disown();
    }

    /// A majority has assented to this controller's filters, and was asked at this moment.
    pub fn handle_assent(&mut self, asked_at: Instant) {
        self.pending.handle_assent(asked_at);
    }

    /// Filters wait for an assent that is asked for at this moment or later.
    pub fn wants_assent_from(&self) -> Option<Instant> {
        self.pending.wants_assent_from()
    }

    /// An enforcer has connected, and may have lost its provisional filters.
    pub fn handle_new_edge(&mut self, context: Context<'_>) {
        self.pending.resend(Duration::ZERO, context.instant);
    }

    /// As `handle_commit`, unless it has already seen this version of the rule set.
    pub fn follow_ledger(&mut self, context: Context<'_>) {
        if self.followed_version != context.ledger.version() {
            self.handle_commit(context);
        }
    }

    pub fn handle_commit(&mut self, context: Context<'_>) {
        self.followed_version = context.ledger.version();
        let mut watches = self.watches.iter_mut().peekable();
        let is_new =
            |rule: &&Arc<Rule>| seek(&mut watches, rule.target()).is_none_or(|watch| watch.id != *rule.id());
        for rule in context.ledger.rules().filter(is_new).collect::<Vec<_>>() {
            self.watch(rule, context);
        }
        self.pending.sweep(context);
        if self.watches.len() > context.ledger.rules().len() {
            let ended = self.watches.extract_if(.., |target, _| context.ledger.rule(*target).is_none());
            for crossing in ended.filter_map(|(_, watch)| watch.last_crossing).collect::<Vec<_>>() {
                let ended_on_quiet =
                    context.ledger.past(crossing.target).is_some_and(|past| past.quiet_after.is_some());
                let is_back =
                    ended_on_quiet && holds_only(&crossing) && is_fresh(crossing.arrived_at, context.now);
                if is_back
                    && self.keep_filters_until.is_none_or(|until| context.instant >= until + KEEP_FILTERS_FOR)
                {
                    self.keep_filters_until = Some(context.instant + KEEP_FILTERS_FOR);
                }
                self.handle_crossing(crossing, context.ledger.version(), context);
            }
        }
    }

    /// Until then the edges should not hear of commits, because one has ended a rule whose flood seems to be back. The
    /// replicas can meanwhile prove that flood, and its next filter then takes over with no gap.
    pub fn keep_filters_until(&self) -> Option<Instant> {
        self.keep_filters_until
    }

    pub fn handle_tick(&mut self, context: Context<'_>) {
        self.follow_time(context);
        if context.instant >= self.next_recount {
            self.next_recount = context.instant + RECOUNT;
            self.alerts.retain(|target, _| context.ledger.alert(*target).is_some());
            for alert in context.ledger.alerts() {
                self.alert_watch(alert, context.instant);
            }
            self.hold_unheard_alerts(context);
            self.hearings.retain(|_, hearing| hearing.is_open(context.instant));
            self.recount(context);
            self.pending.resend(RENEW_WARRANTS, context.instant);
        }
    }

    /// Whether, since the last `poll_provisional`, a commit has answered a flood whose filter this controller had not sent.
    pub fn has_unannounced_rule(&self) -> bool {
        self.pending.has_unannounced()
    }

    /// The leader has sent the edges provisional filters that match this much.
    pub fn handle_sent_by_leader(&mut self, filters: Vec<(IpNet, ClassSet)>, now: Instant) {
        self.pending.handle_sent_by_leader(filters, now);
    }

    /// Since when `poll_provisional` may have had something. A filter that the leader has sent counts only once its
    /// commit has taken longer than `patience`.
    pub fn unsent_since(&self, patience: Duration, now: Instant) -> Option<Instant> {
        self.pending.unsent_since(patience, now)
    }

    /// The filters that are to be committed as things stand, and that the edges may lack. Those beyond `most` wait.
    pub fn poll_provisional(&mut self, most: usize, context: Context<'_>) -> Option<Provisional> {
        self.pending.poll_provisional(most, context)
    }

    fn handle_crossing(&mut self, mut crossing: Crossing, rules_version: u64, context: Context<'_>) {
        let (ledger, target) = (context.ledger, crossing.target);
        if !is_fresh(crossing.arrived_at, context.now) {
            return;
        }
        if crossing.classes.is_empty() {
            if let Some(rule) = ledger.rule(target) {
                self.watch(rule, context)
                    .tally
                    .handle_proof(crossing.span_end.plus_ms(-1).min(context.now).epoch());
            }
            return;
        }
        let alert = ledger.alert(target);
        // Aggregators date a flood from its first proof, and a rule that had to wait has times of its own.
        if alert.is_some() || ledger.past(target).is_some_and(|past| past.ended_at > crossing.detected_at) {
            crossing.detected_at = crossing.detected_at.max(crossing.arrived_at);
        }
        let rule = ledger.answering(target);
        let holds_only = holds_only(&crossing);
        if holds_only && rule.is_none() {
            return;
        }
        if alert.is_some_and(|alert| !self.renew_alert(alert, &crossing, context)) && rule.is_none() {
            return;
        }
        if let Some(rule) = rule.filter(|_| !crossing.built_in) {
            if context.is_tentative && !rule.is_lifted() {
                self.pending.confirm(rule.target(), context.instant);
            }
            if rules_version > ledger.version() && crossing.matched.is_empty() {
                self.pending
                    .doubt(Flood::new(crossing.clone(), rules_version, context.instant), context.instant);
            }
            let watch = self.watch(rule, context);
            watch.tally.handle_proof(crossing.span_end.plus_ms(-1).min(context.now).epoch());
            if holds_only || crossing.classes.without(rule.matched()).is_empty() {
                watch.last_crossing = Some(crossing);
                return;
            }
        }
        let matched = rule.map(|rule| rule.matched()).unwrap_or_default();
        self.pending.handle_flood(Flood::new(crossing, rules_version, context.instant), matched, context);
    }

    /// Notes that an alert's flood goes on, and says whether to judge it again. In a storm, tens of thousands may wait
    /// for a place, and only a pass over all rules could find them a cover.
    fn renew_alert(&mut self, alert: &Rule, crossing: &Crossing, context: Context<'_>) -> bool {
        let watch = self.alert_watch(alert, context.instant);
        let age = Duration::from_millis(context.now.ms_since(crossing.arrived_at).max(0) as u64);
        if context.instant - watch.crossed > age {
            watch.crossed = Instant(context.instant.0 - age.as_micros() as i64);
            watch.rate = crossing.traffic.iter().map(|(_, volume)| *volume).sum();
        }
        let has_room =
            context.ledger.rules().len() < budget::places(&context.plan.policy, flood::is_large(crossing));
        let is_due =
            has_room || alert.origin != Origin::Alert(Unblocked::Budget) || context.instant >= watch.retry_at;
        if is_due {
            watch.retry_at = context.instant + RETRY_COVER;
        }
        is_due
    }

    fn handle_reading(&mut self, source: &ReadingSource<'_>, mut reading: Reading, context: Context<'_>) {
        let Some(rule) = context.ledger.rule(reading.target) else { return };
        let notes = context.ledger.notes(reading.target);
        let terms = Terms::new(rule, notes.own, context.plan, self.edges.by_name.len());
        let watch = self.watch(rule, context);
        watch.exposure.handle_reading(source.epoch, &reading, rule);
        watch.sizes.handle_reading(source.epoch, &reading, rule);
        // A cover is held by the proofs of the floods inside it.
        if rule.origin != Origin::Cover && !reading.with_unruled.is_empty() {
            reading.seen = std::mem::take(&mut reading.with_unruled);
        }
        watch.tally.handle_reading(
            source,
            &reading,
            &terms,
            notes.peak(rule),
            context.ledger.rule_around(rule),
        );
        let packets =
            |detail: &Detail| detail.source_ports.iter().map(|(_, volume)| *volume).sum::<Volume>().packets;
        if watch.detail == Detail::default() || packets(&reading.detail) > packets(&watch.detail) {
            watch.detail = reading.detail;
        }
    }

    fn watch(&mut self, rule: &Rule, context: Context<'_>) -> &mut RuleTracker {
        let new = || {
            let mut tally = Tally::default();
            tally.start_over(context.now.epoch());
            RuleTracker {
                id: rule.id().clone(),
                known_since: context.now,
                lost_touch: BTreeMap::new(),
                step: rule.filter.step(),
                tally,
                exposure: Exposure::default(),
                sizes: Sizes::default(),
                due_step: None,
                due_shares: None,
                detail: Detail::default(),
                last_crossing: None,
            }
        };
        let watch = self.watches.entry(rule.target()).or_insert_with(new);
        if watch.id != *rule.id() {
            *watch = new();
        }
        watch
    }

    pub(crate) fn watch_of(&self, rule: &Rule) -> Option<&RuleTracker> {
        self.watches.get(&rule.target()).filter(|watch| watch.id == *rule.id())
    }

    fn alert_watch(&mut self, alert: &Rule, now: Instant) -> &mut AlertWatch {
        let new = || AlertWatch { crossed: now, rate: alert.measured(), retry_at: now + RETRY_COVER };
        self.alerts.entry(alert.target()).or_insert_with(new)
    }

    /// Nothing is known of the floods on a shard whose replicas are all silent.
    fn hold_unheard_alerts(&mut self, Context { plan, instant, .. }: Context<'_>) {
        self.replicas_heard.retain(|_, at| instant - *at < REPLICA_SILENCE);
        let is_unheard = |shard: &ShardId| {
            let heard = plan.replicas(*shard).map(|replica| self.replicas_heard.contains_key(&replica.name));
            heard.max() == Some(false)
        };
        let unheard: Vec<_> = (0..plan.shards).filter(is_unheard).collect();
        for (target, watch) in self.alerts.iter_mut().filter(|_| !unheard.is_empty()) {
            if plan.shard_for(*target).is_some_and(|shard| unheard.contains(&shard)) {
                watch.crossed = instant;
            }
        }
    }

    /// Starts every count again if true time has stepped: the seconds that it skipped were never quiet.
    fn follow_time(&mut self, context: Context<'_>) {
        let steady = self.anchor.filter(|(instant, time)| {
            (context.now.ms_since(*time) - (context.instant - *instant).as_millis() as i64).abs() < STEP_MS
        });
        if steady.is_none() {
            self.since = context.now.epoch();
            self.edges.forget_seconds();
            self.openings = Openings::default();
            for watch in self.watches.values_mut() {
                (watch.known_since, watch.exposure) = (context.now, Exposure::default());
                watch.tally.start_over(self.since);
                watch.sizes = Sizes::default();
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
        let edges = self.edges.silences_from(now);
        for (watch, rule) in self.watches.values_mut().zip(context.ledger.rules()) {
            let notes = context.ledger.notes(rule.target());
            let listener = Listener {
                rule,
                notes,
                hold: rule.hold_seconds.or(notes.own.map(|_| HOLD_SECONDS)),
                known_since: watch.known_since.epoch(),
                is_inherited: watch.is_inherited(self.since),
                since: self.since,
                lost_touch: watch.lost_touch.values().copied().min(),
                edges: edges.len(),
                openings: &self.openings,
                exposed_in: watch.exposure.exposed_in(),
                now,
                silences: &silences,
            };
            watch.step = rule.filter.step();
            watch.tally.recount(
                &listener,
                &Terms::new(rule, notes.own, context.plan, edges.len()),
                context.plan,
            );
            watch.due_shares =
                survey::due(&listener, &watch.tally, &edges).map(|shares| (rule.version, shares));
            let customers = &context.plan.customers;
            watch.due_step =
                customers.covering(rule.target()).filter(|_| !rule.is_lifted()).and_then(|row| {
                    let steps =
                        escalation::steps(customers.row(row), &rule.origin, context.ledger.abilities());
                    watch.sizes.due_step(steps, &listener, &watch.tally)
                });
        }
        self.hold_split_floods(context.ledger);
    }

    fn hold_split_floods(&mut self, ledger: &Ledger) {
        let split = ledger.rules().filter_map(|rule| {
            let around = ledger.rule_around(rule)?;
            let both = [(&**rule, &self.watch_of(rule)?.tally), (around, &self.watch_of(around)?.tally)];
            let cover = (around.origin == Origin::Cover).then(|| around.target());
            Some(([Some(rule.target()), cover], last_split_flood(both, &self.openings)?))
        });
        for (targets, epoch) in split.collect::<Vec<_>>() {
            for target in targets.into_iter().flatten() {
                self.watches.entry(target).and_modify(|watch| watch.tally.restart_after(epoch));
            }
        }
    }
}

/// Moves on to a target's watch. Reports are sorted by target, so one pass finds all of theirs.
fn seek<'a>(
    watches: &mut Peekable<IterMut<'a, IpNet, RuleTracker>>,
    target: IpNet,
) -> Option<&'a mut RuleTracker> {
    while watches.next_if(|(other, _)| **other < target).is_some() {}
    watches.next_if(|(other, _)| **other == target).map(|(_, watch)| watch)
}

/// Whether a crossing only says that traffic which a rule matches is over the limit again. That has passed no test of
/// chance, so it may hold a rule and never start one.
fn holds_only(crossing: &Crossing) -> bool {
    crossing.classes.without(crossing.matched.as_matched()).is_empty()
}
