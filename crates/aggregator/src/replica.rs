//! The aggregator's core.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use floodwall_archive::Draft;
use floodwall_model::{ClassSet, Epoch, Instant, NodeName, Plan, Plans, Role, ShardId, Time};
use floodwall_sketch::Block;
use floodwall_wire::delta::{Ack, Delta};
use floodwall_wire::dual::Exports;
use floodwall_wire::evidence::Evidence;
use floodwall_wire::query::Status;
use floodwall_wire::replica::{Beat, Exchange, WindowCopy};
use ipnet::IpNet;

use crate::backlog::{Backlog, is_stale};
use crate::crossings::Unanswered;
use crate::dual::{Arbiter, Delivery, Ruling};
use crate::readings::{Readings, Sources};
use crate::siblings::Siblings;
use crate::streams::{CollectorId, SILENCE, Streams};
use crate::window::Circumstances;
use crate::windows::{Merged, Windows, may_be_misrouted, may_hold_misrouted};
use crate::{Metrics, Now, minute_of};

/// The least time between acknowledgements, and between beats.
const BEAT: Duration = Duration::from_millis(200);
/// A window that has not changed for this long should be the same on every replica.
const STEADY: Duration = Duration::from_secs(1);
/// A longer time between two ticks means that this replica was paused.
const PAUSE: Duration = Duration::from_secs(1);
/// After a step back of more seconds than this, the windows held belong to another timeline and are dropped.
const FAR_BACK: Epoch = 60;
/// How long a replica that is catching up keeps the deltas that its sibling may not have had yet.
const REPLAY: Duration = Duration::from_secs(3);
/// The least time between two requests for the siblings' flood shares.
const SHARES_INTERVAL: Duration = Duration::from_secs(3);
const SHARES_PER_MESSAGE: usize = 64;

/// What a replica wants done.
#[derive(Debug)]
pub enum Output {
    /// For every controller.
    Evidence(Evidence),
    Ack(NodeName, Ack),
    Sibling(NodeName, Exchange),
    /// For the archive: a minute whose windows have settled, or have changed since.
    Minute(Draft),
    /// For the archive: records came for a minute whose windows are gone. `resent` if they are not new, so
    /// that the other replicas may have had them in time.
    Late {
        minute: Epoch,
        collector: NodeName,
        resent: bool,
    },
}

/// One replica of one shard.
///
/// Call the `handle_*` methods as things arrive, [`Self::detect`] after each batch of deltas and every 25 ms,
/// and [`Self::handle_tick`] every 100 ms. Drain [`Self::poll_output`] after any of them. Call
/// [`Self::merge_stale`] when nothing else waits.
pub struct Replica {
    me: NodeName,
    pub(crate) shard: ShardId,
    pub(crate) plans: Plans,
    /// The collectors of each plan, by version.
    collectors: BTreeMap<u64, Vec<CollectorId>>,
    rules: BTreeMap<IpNet, ClassSet>,
    /// The plan of the seconds that are being read now.
    reading_plan: Arc<Plan>,
    pub(crate) streams: Streams,
    pub(crate) windows: Windows,
    pub(crate) siblings: Siblings,
    readings: Readings,
    unanswered: Unanswered,
    arbiter: Arbiter,
    backlog: Backlog,
    replay: VecDeque<(Instant, CollectorId, Delta)>,
    /// The newest second in which a collector is known to have been reading.
    pub(crate) heard_epoch: Option<Epoch>,
    /// For each minute, the sum of its windows' versions when it last went to the archive, and when that was.
    pub(crate) drafted: BTreeMap<Epoch, (u64, Instant)>,
    late: BTreeSet<(Epoch, CollectorId, bool)>,
    pub(crate) started: Now,
    ticked: Now,
    attentive_from: Instant,
    next_beat: Instant,
    next_shares: Instant,
    pub(crate) outputs: VecDeque<Output>,
    metrics: Metrics,
}

impl Replica {
    pub fn new(me: NodeName, shard: ShardId, plans: Plans, metrics: Metrics, now: Now) -> Self {
        let mut replica = Self {
            me,
            shard,
            plans: plans.clone(),
            collectors: BTreeMap::new(),
            rules: BTreeMap::new(),
            reading_plan: plans.at(now.time.epoch()).clone(),
            streams: Streams::default(),
            windows: Windows::new(&plans, now),
            siblings: Siblings::new(now.instant),
            readings: Readings::new(now.instant),
            unanswered: Unanswered::default(),
            arbiter: Arbiter::default(),
            backlog: Backlog::default(),
            replay: VecDeque::new(),
            heard_epoch: None,
            drafted: BTreeMap::new(),
            late: BTreeSet::new(),
            started: now,
            ticked: now,
            attentive_from: now.instant + SILENCE,
            next_beat: now.instant,
            next_shares: now.instant,
            outputs: VecDeque::new(),
            metrics,
        };
        replica.index_members();
        replica
    }

    /// Whether it holds what its siblings held when it started. It detects before that, but answers nothing.
    pub fn is_caught_up(&self) -> bool {
        self.siblings.is_caught_up()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn handle_plans(&mut self, plans: Plans) {
        self.windows.set_plans(&plans);
        // A replica that was cut off with a collector has counted its parcels under the same old plan.
        if !self.arbiter.shared().is_empty() {
            self.windows.empty_misrouted(&plans, self.ticked.instant);
        }
        self.plans = plans;
        self.index_members();
    }

    fn index_members(&mut self) {
        self.collectors.clear();
        for plan in self.plans.iter() {
            let ids = plan.with_role(Role::Collector).map(|member| self.streams.id(&member.name));
            self.collectors.insert(plan.version, ids.collect());
        }
        let replicas = self.plans.newest().replicas(self.shard).map(|member| member.name.clone());
        self.siblings.set_members(replicas.filter(|name| *name != self.me));
        self.windows.live.set_replica(self.siblings.names().filter(|name| **name < self.me).count());
    }

    /// Takes the whole committed rule set: each target, and what its rule matches.
    pub fn handle_rules(&mut self, rules: BTreeMap<IpNet, ClassSet>) {
        self.windows.live.set_rules(rules.iter().map(|(target, classes)| (*target, *classes)));
        let before = std::mem::replace(&mut self.rules, rules);
        let mine = self.rules.keys().copied().filter(|target| {
            if before.contains_key(target) { self.readings.watches(target) } else { self.reads(*target) }
        });
        self.readings.set_targets(mine.collect(), |target| self.unanswered.has_any_inside(target));
        self.unanswered.handle_rules(&self.rules);
    }

    /// Whether this shard reads a ruled target. The first shard reads one whose row has been removed, so
    /// that its rule can still go quiet.
    fn reads(&self, target: IpNet) -> bool {
        let plan = &self.reading_plan;
        self.shard == plan.customers.covering(target).map_or(0, |id| plan.shard_of(plan.customers.row(id)))
    }

    /// Merges a fresh delta. A stale one waits for [`Self::merge_stale`].
    pub fn handle_delta(&mut self, from: &NodeName, delta: Delta, now: Now) {
        if is_stale(&delta, now) {
            self.backlog.push(from.clone(), delta, now);
        } else {
            self.merge(from, delta, now);
        }
        self.metrics.shed_deltas.inc_by(self.backlog.shed(now.instant));
    }

    pub fn has_stale(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// Merges the stale delta that has waited longest.
    pub fn merge_stale(&mut self, now: Now) {
        if let Some((from, delta)) = self.backlog.pop() {
            self.merge(&from, delta, now);
        }
    }

    /// Whether it gets less processor time than its deltas need.
    pub fn is_behind(&self, now: Now) -> bool {
        self.backlog.is_behind(now.instant)
    }

    fn merge(&mut self, from: &NodeName, mut delta: Delta, now: Now) {
        let collector = self.streams.id(from);
        if !self.streams.admit(collector, &delta, now) {
            self.metrics.duplicate_deltas.inc();
            return;
        }
        self.metrics.deltas.inc();
        self.heard_epoch = self.heard_epoch.max(Some(delta.read_at.min(now.time).epoch()));
        let Exports { folded, parcels } = std::mem::take(&mut delta.exports);
        if folded.is_some_and(|folded| !self.arbiter.handle_folded(collector, from, &folded, now.instant)) {
            self.metrics.blocks_refused.inc_by(delta.blocks.len() as u64);
            delta.blocks.clear();
        }
        for block in &delta.blocks {
            let merged = self.windows.merge(collector, &delta, block, now);
            self.note_merged(merged, collector, delta.read_at, block, now);
        }
        for parcel in parcels {
            let delivery =
                Delivery { stream: (collector, delta.incarnation), read_at: delta.read_at, parcel };
            if delivery
                .parcel
                .blocks
                .iter()
                .any(|block| may_be_misrouted(&self.plans, block.epoch, block.plan))
            {
                self.arbiter.handle_misrouted(from, delivery, now.instant);
            } else {
                self.arbiter.handle_parcel(from, delivery, now.instant);
            }
        }
        if self.streams.has_all_up_to((collector, delta.incarnation), delta.sequence, now.instant) {
            self.arbiter.handle_progress(collector, delta.read_at);
        }
        self.apply_rulings(now);
        for close in std::mem::take(&mut delta.closes) {
            self.windows.close((collector, delta.incarnation), delta.sequence, close, now);
        }
        for sighting in std::mem::take(&mut delta.sightings) {
            let is_copy = |exporter| self.arbiter.leaves_out(collector, exporter);
            self.readings.handle_sighting(collector, sighting, is_copy);
        }
        if !self.is_caught_up() {
            self.replay.push_back((now.instant, collector, delta));
        }
    }

    fn note_merged(
        &mut self,
        merged: Merged,
        collector: CollectorId,
        read_at: Time,
        block: &Block,
        now: Now,
    ) {
        match merged {
            Merged::Counted { entries, revises } => {
                self.metrics.entries.inc_by(entries as u64);
                self.metrics.windows_revised.inc_by(revises.into());
                self.metrics.delta_bytes.inc_by(block.entries.len() as u64);
                self.metrics.records.inc_by(block.total.records);
            }
            Merged::TooOld => {
                self.metrics.blocks_too_old.inc();
                let resent = now.instant - now.instant_of(read_at) > SILENCE;
                self.late.insert((minute_of(block.epoch), collector, resent));
            }
            Merged::Refused => {
                self.metrics.blocks_refused.inc();
            }
        }
    }

    fn apply_rulings(&mut self, now: Now) {
        while let Some(ruling) = self.arbiter.poll_ruling() {
            match ruling {
                Ruling::Count(Delivery { stream, read_at, parcel }) => {
                    for block in &parcel.blocks {
                        let merged = self.windows.merge_parcel(stream, read_at, block, now);
                        self.note_merged(merged, stream.0, read_at, block, now);
                    }
                }
                Ruling::LeaveOut(Delivery { stream, parcel, .. }) => {
                    for block in &parcel.blocks {
                        self.metrics.copied_records.inc_by(block.total.records);
                        if let Some(contribution) = self.windows.contribution(stream, block.epoch, now) {
                            contribution.left_out += block.total;
                        }
                    }
                }
                Ruling::Doubt { stream, exporter, epoch } => {
                    if let Some(contribution) = self.windows.contribution(stream, epoch, now) {
                        contribution.doubted.insert(exporter);
                    }
                }
            }
        }
    }

    /// Looks for crossings in what has been merged.
    pub fn detect(&mut self, now: Now) {
        self.arbiter.handle_time(now.instant);
        self.apply_rulings(now);
        if let Some(time) = self.streams.take_step_back() {
            self.windows.set_aside_from(time);
        }
        let collectors = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let heard = collectors.iter().filter_map(|id| self.streams.seen_through(*id, now.instant));
        let mut crossings = self.windows.live.poll_crossings(now.time, heard.min().unwrap_or(now.time));
        if !crossings.is_empty() {
            self.metrics.crossings.inc_by(crossings.len() as u64);
            self.unanswered.handle_found(&mut crossings, now.instant);
            self.outputs.push_front(Output::Evidence(Evidence::Crossings(crossings)));
        }
    }

    pub fn handle_sibling(&mut self, from: &NodeName, exchange: Exchange, now: Now) {
        if !self.siblings.is_member(from) {
            return;
        }
        match exchange {
            Exchange::Beat(beat) => self.siblings.handle_beat(from, beat, &mut self.windows, now),
            Exchange::FetchWindow(epoch) => {
                let copy = self.windows.export(epoch, &self.streams);
                self.outputs.push_back(Output::Sibling(from.clone(), Exchange::Window(epoch, copy)));
            }
            Exchange::Window(epoch, copy) => {
                if self.siblings.handle_copy(from, epoch)
                    && let Some(copy) = copy
                {
                    self.adopt(epoch, copy, now);
                }
            }
            Exchange::FetchShares(targets) => {
                for shares in self.readings.export_shares(&targets, &self.streams).chunks(SHARES_PER_MESSAGE)
                {
                    self.outputs.push_back(Output::Sibling(from.clone(), Exchange::Shares(shares.to_vec())));
                }
            }
            Exchange::Shares(shares) => self.readings.handle_shares(shares, &mut self.streams),
        }
        self.fetch(now);
    }

    pub fn handle_down(&mut self, peer: &NodeName) {
        self.siblings.handle_down(peer);
    }

    fn adopt(&mut self, epoch: Epoch, copy: WindowCopy, now: Now) {
        let contributions = copy.streams.iter().map(|stream| &stream.contribution);
        if may_hold_misrouted(&self.plans, epoch, contributions) && !self.arbiter.shared().is_empty() {
            return;
        }
        let recent = self.replay.iter().map(|(_, collector, delta)| (*collector, delta));
        if self.windows.adopt(epoch, copy, recent, &mut self.streams, now) {
            self.metrics.windows_copied.inc();
            // A replica that missed deltas may have missed a flood's peak with them.
            self.readings.doubt_shares();
        }
    }

    fn fetch(&mut self, now: Now) {
        // Each overloaded replica lacks other deltas. A copy of one's window would take the place of deltas that
        // this one has acknowledged, and then no resend could complete it.
        if self.is_caught_up() && (self.is_behind(now) || self.backlog.expects_resends(now.instant)) {
            return;
        }
        for (source, epoch) in self.siblings.poll_fetches(&self.windows, now) {
            self.outputs.push_back(Output::Sibling(source, Exchange::FetchWindow(epoch)));
        }
        if now.instant >= self.next_shares && self.siblings.count_live(now.instant) > 0 {
            let targets = self.readings.take_share_requests();
            if !targets.is_empty() {
                self.next_shares = now.instant + SHARES_INTERVAL;
                self.tell_siblings(&Exchange::FetchShares(targets));
            }
        }
    }

    fn tell_siblings(&mut self, exchange: &Exchange) {
        self.outputs
            .extend(self.siblings.names().map(|name| Output::Sibling(name.clone(), exchange.clone())));
    }

    pub fn handle_tick(&mut self, now: Now) {
        self.follow_time(now);
        self.windows.live.flush();
        self.judge(Epoch::MIN..=Epoch::MAX, now);
        let repeats = self.unanswered.poll_repeats(now);
        if !repeats.is_empty() {
            self.outputs.push_back(Output::Evidence(Evidence::Crossings(repeats)));
        }
        if now.instant >= self.next_beat {
            self.next_beat = now.instant + BEAT;
            self.beat(now);
        }
        self.fetch(now);
        let caught_up = self.is_caught_up();
        self.replay.retain(|(at, ..)| !caught_up && now.instant - *at < REPLAY);
        if now.instant >= self.attentive_from {
            let sources = Sources {
                shard: self.shard,
                streams: &self.streams,
                siblings: &self.siblings,
                now: now.instant,
            };
            self.outputs
                .extend(self.readings.poll(&self.windows, &sources).into_iter().map(Output::Evidence));
            self.draft_minutes(now);
        }
        self.windows.compact(now.time);
        if now.time.epoch() != self.ticked.time.epoch() {
            self.tidy(now);
        }
        self.ticked = now;
    }

    /// Opens a window for each second that has passed, so that one from which no collector is heard is partial
    /// and not absent. The seconds that a step of true time skips never existed.
    fn follow_time(&mut self, now: Now) {
        let elapsed = now.instant - self.ticked.instant;
        if elapsed > PAUSE {
            self.attentive_from = now.instant + PAUSE;
        }
        if now.time.epoch() < self.ticked.time.epoch() - FAR_BACK {
            self.windows = Windows::new(&self.plans, now);
            self.windows.live.set_rules(self.rules.iter().map(|(target, classes)| (*target, *classes)));
            self.drafted.clear();
            self.index_members();
        }
        self.heard_epoch = self.heard_epoch.min(Some(now.time.epoch()));
        let since: Time = now.time.plus_ms(-(elapsed.as_millis() as i64));
        for epoch in since.epoch()..=now.time.epoch() {
            if self.shard < self.plans.at(epoch).shards {
                self.windows.open(epoch, now);
            }
        }
    }

    /// Brings the status of some windows up to date.
    pub(crate) fn judge(&mut self, epochs: std::ops::RangeInclusive<Epoch>, now: Now) {
        let mut settled = Vec::new();
        for (epoch, window) in self.windows.ledgers.range_mut(epochs) {
            let plan = self.plans.at(*epoch).version;
            let around = Circumstances {
                now: now.instant,
                plan,
                collectors: &self.collectors[&plan],
                streams: &self.streams,
                sibling_heard_at: self.siblings.heard_at(),
                attentive: now.instant >= self.attentive_from && now.instant - self.ticked.instant <= PAUSE,
            };
            let before = window.status;
            window.judge(*epoch, &around);
            if window.status != before {
                let complete = window.status == Status::Complete;
                if complete { &self.metrics.windows_complete } else { &self.metrics.windows_partial }.inc();
                settled.push(*epoch);
            }
        }
        for epoch in settled {
            self.windows.settle(epoch);
        }
    }

    fn beat(&mut self, now: Now) {
        let behind = self.is_behind(now);
        let acks = self.streams.take_acks(self.arbiter.shared(), behind);
        self.outputs.extend(acks.map(|(collector, ack)| Output::Ack(collector, ack)));
        let collectors = &self.collectors[&self.plans.at(now.time.epoch()).version];
        let silent = collectors.iter().filter(|id| self.streams.is_silent(**id, now.instant));
        let silent: Vec<_> = silent.map(|id| self.streams.name(*id).clone()).collect();
        self.metrics.silent_collectors.set(silent.len() as i64);
        self.metrics.siblings.set(self.siblings.count_live(now.instant) as i64);
        self.metrics.windows_held.set(self.windows.ledgers.len() as i64);
        let windows = self.windows.ledgers.iter().map(|(epoch, window)| {
            let steady = now.instant - window.changed_at.max(window.ends_at) >= STEADY;
            (*epoch, steady.then(|| window.standing()))
        });
        let complete = self.windows.ledgers.iter().filter(|(_, window)| window.status == Status::Complete);
        let complete = complete.map(|(epoch, _)| *epoch..epoch + 1).collect();
        let beat = Beat { caught_up: self.is_caught_up(), silent, windows: windows.collect(), complete };
        self.tell_siblings(&Exchange::Beat(beat));
    }

    fn tidy(&mut self, now: Now) {
        let plan = self.plans.at(now.time.epoch() - 2);
        if plan.version != self.reading_plan.version {
            self.reading_plan = plan.clone();
            // A target that moves here with its row has had the start of its flood watched elsewhere.
            let mine = self.rules.keys().copied().filter(|target| self.reads(*target)).collect();
            self.readings.set_targets(mine, |_| false);
        }
        self.windows.forget_old(now);
        self.arbiter.tidy(now.time, now.instant);
        self.streams.forget_before(self.windows.horizon(), now.instant);
        self.readings.forget_gone(&self.windows);
        self.drafted = self.drafted.split_off(&self.windows.horizon());
        for (minute, collector, resent) in std::mem::take(&mut self.late) {
            let collector = self.streams.name(collector).clone();
            self.outputs.push_back(Output::Late { minute, collector, resent });
        }
    }
}
