//! The recent windows of one shard, and how long they stay.

mod copies;
mod translation;

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds, RangeInclusive};
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Epoch, Instant, Plan, Plans, ShardId, Time, UNSAVED_FOR};
use floodwall_sketch::Snapshot;
use floodwall_wire::delta::Close;
use floodwall_wire::query::Status;
use floodwall_wire::replica::Contribution;
use floodwall_wire::routing::Routing;
use rangemap::RangeSet;

pub(crate) use self::translation::Fit;
use self::translation::Translator;
use crate::counts::{Batches, Counts, Delivered, Translated};
use crate::streams::StreamId;
use crate::window::Window;
use crate::{Now, minute_of};

/// How long a window stays after its end.
const KEEP: Duration = Duration::from_secs(125);
/// A replica that has just started takes counts that are this old, and older ones if a collector says that it keeps some.
const RESENT_WITHIN: Duration = Duration::from_secs(305);
/// How long it stays after its last change, which is how a slow exporter's windows outlive `KEEP`.
const KEEP_AFTER_CHANGE: Duration = Duration::from_secs(60);
/// The longest that a window stays, even if it is still open. Cisco's default active timeout is 30 minutes.
const KEEP_AT_MOST: Duration = Duration::from_secs(35 * 60);
/// A step ahead is believed once it has stood for this long.
const STEP_STANDS_AFTER: Duration = Duration::from_secs(60);
/// How far ahead of this replica's time a sketch may be.
pub(crate) const AHEAD_SECONDS: Epoch = 10;
/// A window's sketches are added up once no more have come for this long. While it is open, they must also take more
/// memory than their sum will.
const LULL: Duration = Duration::from_millis(300);
const WORTH_ADDING_BYTES: usize = 256 << 10;
/// With prompt exporters, its last ones have come by then.
const SETTLES_BY: Duration = Duration::from_secs(3);
/// Or else when they take this much.
const MOST_WAITING_BYTES: usize = 2 << 20;

pub(crate) struct Windows {
    translator: Translator,
    batches: Batches,
    pub(crate) ledgers: BTreeMap<Epoch, Window>,
    /// Windows before this minute are gone, and are not made again.
    horizon: Epoch,
    /// Once it has, the horizon cannot be moved back.
    has_forgotten: bool,
    /// The minutes that a step of true time has skipped whole. They never existed, whatever the collectors close.
    skipped: RangeSet<Epoch>,
    /// The seconds that the last step ahead went over, and when it came.
    step: Option<(Range<Epoch>, Instant)>,
}

/// Whether a window that nothing holds open is gone by now.
pub(crate) fn is_past_keeping(epoch: Epoch, now: Now) -> bool {
    epoch < now.time.epoch() - KEEP.as_secs() as Epoch
}

/// The horizon of a replica that starts now.
pub(crate) fn first_horizon(now: Now) -> Epoch {
    minute_of(now.time.epoch() - RESENT_WITHIN.as_secs() as Epoch)
}

/// The first minute of which any collector can have counts.
pub(crate) fn oldest_kept(now: Now) -> Epoch {
    minute_of(now.time.epoch() - UNSAVED_FOR.as_secs() as Epoch)
}

impl Windows {
    pub(crate) fn new(plans: &Plans, shard: ShardId, now: Now) -> Self {
        Self {
            translator: Translator::new(plans, shard),
            batches: Batches::default(),
            ledgers: BTreeMap::new(),
            horizon: first_horizon(now),
            has_forgotten: false,
            skipped: RangeSet::new(),
            step: None,
        }
    }

    pub(crate) fn set_plans(&mut self, plans: &Plans, now: Instant) {
        self.translator.set_plans(plans);
        Vec::from_iter(self.ledgers.keys().copied()).into_iter().for_each(|epoch| self.conform(epoch, now));
    }

    /// Translates what a window holds under other plans than its own. A complete one is final.
    fn conform(&mut self, epoch: Epoch, now: Instant) {
        let Some(window) = self.ledgers.get_mut(&epoch).filter(|it| it.status != Status::Complete) else {
            return;
        };
        let (held, mut fits) = (window.named_by(), Vec::new());
        let mut find = |(lowest, highest)| self.translator.find(epoch, lowest..=highest, held);
        let of_sum = window.plans().and_then(&mut find);
        for (stream, contribution) in window.contributions.iter_mut() {
            if let Some((_, close)) = &mut contribution.close
                && let Some(translation) = find((close.plan, close.plan))
                && let Some(version) = translation.version()
            {
                close.plan = version;
                fits.push((*stream, translation.fit));
            }
        }
        if let Some(translation) = of_sum {
            let before =
                window.counts.snapshot(plan_of(&self.translator.plans, epoch, window), &self.batches);
            let (sum, fit) = translation.apply(before.sum(), epoch);
            (window.total, window.counts) = (sum.total, Counts::copied(sum));
            for (stream, contribution) in window.contributions.iter_mut() {
                let is_foreign = |plans| Some(plans) != translation.version().map(|it| (it, it));
                if contribution.plans.is_some_and(is_foreign) {
                    contribution.plans = translation.version().map(|it| (it, it));
                    fits.push((*stream, fit));
                }
            }
        }
        for (stream, fit) in fits {
            // A sibling may have shown it as complete under the other plan.
            window.note_fit(stream, if window.was_taken_back { Fit::Short } else { fit });
            window.touch(now);
        }
    }

    pub(crate) fn is_stray(&self, epoch: Epoch, plan: u64) -> bool {
        self.translator.routes.is_stray(epoch, plan)
    }

    /// Whether any of these windows has counts under a plan that is not in this lineage's history.
    pub(crate) fn was_undone(&self, epochs: Range<Epoch>) -> bool {
        let mut plans = self.ledgers.range(epochs).filter_map(|(_, window)| window.plans());
        plans.any(|(lowest, highest)| {
            self.translator.routes.is_undone(lowest) || self.translator.routes.is_undone(highest)
        })
    }

    /// If every collector had missed the same plans, its counts are among those that the older ones route here. So they can be
    /// added to those of a shard which had missed them too.
    pub(crate) fn routing(&self, epoch: Epoch) -> Routing {
        let (routes, Some(window)) = (&self.translator.routes, self.ledgers.get(&epoch)) else {
            return Routing::default();
        };
        let Some(mut versions) = window.plans().map(|it| routes.versions(it)) else {
            return Routing::default();
        };
        let sent = window.sent_under().map(|it| routes.versions(it)).filter(|it| it.oldest <= it.newest);
        versions.oldest = sent.map_or(versions.oldest, |it| it.oldest.min(versions.oldest));
        Routing::of_window(epoch, versions)
    }

    /// How many shards share a window. After a restore, it may have been counted on more than the plan of its second has.
    pub(crate) fn shards(&self, epoch: Epoch, window: &Window) -> ShardId {
        window
            .plans()
            .map_or(0, |plans| self.translator.routes.shards(epoch, plans))
            .max(self.translator.plans.at(epoch).shards)
    }

    pub(crate) fn horizon(&self) -> Epoch {
        self.horizon
    }

    /// The oldest window that it holds or may yet make.
    pub(crate) fn oldest_possible(&self, now: Now) -> Epoch {
        if self.has_forgotten { self.horizon } else { self.horizon.min(oldest_kept(now)) }
    }

    /// Makes room for the older windows that a sibling still holds open. Only for a replica that has not
    /// forgotten any yet.
    pub(crate) fn reach_back_to(&mut self, epoch: Epoch) {
        self.horizon = self.horizon.min(minute_of(epoch));
    }

    /// Makes room for the windows of the deltas that a collector keeps, unless it has begun to forget.
    pub(crate) fn expect_from(&mut self, epoch: Epoch, now: Now) {
        if !self.has_forgotten {
            self.reach_back_to(epoch.max(oldest_kept(now)));
        }
    }

    pub(crate) fn skipped(&self) -> &RangeSet<Epoch> {
        &self.skipped
    }

    /// Notes the seconds, if any, that true time has stepped over since the last call.
    pub(crate) fn skip(&mut self, seconds: Range<Epoch>, now: Now) {
        let minutes = minute_of(seconds.start) + 60..minute_of(seconds.end);
        if !minutes.is_empty() {
            self.ledgers.retain(|epoch, _| !minutes.contains(epoch));
            self.skipped.insert(minutes);
        }
        // A much smaller step only trims the one before it.
        let size = |seconds: &Range<Epoch>| seconds.end - seconds.start;
        let recent = self.step.as_ref().filter(|(_, at)| now.instant - *at < STEP_STANDS_AFTER);
        if size(&seconds) > recent.map_or(0, |(before, _)| size(before) / 2) {
            self.step = Some((seconds, now.instant));
        }
        self.skipped.remove(minute_of(now.time.epoch())..Epoch::MAX);
        self.skipped.remove(Epoch::MIN..self.horizon);
    }

    /// Whether only a recent step has brought a minute's end. If that is taken back, some of the minute is still to come.
    pub(crate) fn may_be_ahead(&self, start: Epoch, now: Instant) -> bool {
        self.step.as_ref().is_some_and(|(seconds, at)| {
            let left = Duration::from_secs((start + 60 - seconds.start).max(0).unsigned_abs());
            now - *at < left.min(STEP_STANDS_AFTER)
        })
    }

    /// Drops the windows that a step back has made the future again.
    pub(crate) fn step_back(&mut self, now: Now) {
        self.ledgers.split_off(&now.time.epoch());
        (self.horizon, self.step) = (self.horizon.min(first_horizon(now)), None);
    }

    /// The windows that may be made now.
    pub(crate) fn room(&self, now: Now) -> RangeInclusive<Epoch> {
        self.horizon.max(oldest_kept(now))..=now.time.epoch() + AHEAD_SECONDS
    }

    /// Whether this replica holds the window or could.
    pub(crate) fn has_room_for(&self, epoch: Epoch, now: Now) -> bool {
        (self.room(now).contains(&epoch) && !self.skipped.contains(&epoch))
            || self.ledgers.contains_key(&epoch)
    }

    /// Those of `epochs` that this replica may hold.
    pub(crate) fn clip(&self, epochs: &Range<Epoch>, now: Now) -> Range<Epoch> {
        let (oldest, newest) = self.room(now).into_inner();
        let oldest = self.ledgers.keys().next().map_or(oldest, |held| oldest.min(*held));
        epochs.start.max(oldest)..epochs.end.min(newest + 1)
    }

    /// The window, which is made if there is room for it.
    pub(crate) fn open(&mut self, epoch: Epoch, now: Now) -> Option<&mut Window> {
        self.has_room_for(epoch, now).then(|| {
            let ends_at = now.instant_of(Time::start_of(epoch + 1));
            self.ledgers.entry(epoch).or_insert_with(|| Window::new(ends_at, now.instant))
        })
    }

    /// Adds a sketch to those of its windows that there is room for. Returns how many it is the first to revise.
    pub(crate) fn add(&mut self, delivered: &Arc<Delivered>, now: Now) -> u64 {
        let mut revised = 0;
        for epoch in self.clip(&delivered.sketch.epochs, now) {
            if self.open(epoch, now).is_none() {
                continue;
            }
            let (window, version) =
                (self.ledgers.get_mut(&epoch).expect("it is open"), delivered.sketch.plan);
            window.note_sent_under(version);
            let translation = self.translator.find(epoch, version..=version, window.named_by());
            let translated = translation.filter(|_| !window.is_complete_under(version)).map(|it| {
                let (sketch, fit) = it.apply(&delivered.sketch, epoch);
                let (left_out, plan) =
                    (delivered.sketch.carried().zip(sketch.carried(), u64::saturating_sub), it.version());
                let sources = delivered.sources.clone();
                Arc::new(Delivered {
                    sketch,
                    sources,
                    translated: Some(Translated { plan, left_out, fit }),
                    ..**delivered
                })
            });
            let was_revised = window.revised;
            window.add(translated.as_ref().unwrap_or(delivered), now.instant);
            revised += u64::from(window.revised && !was_revised);
        }
        revised
    }

    pub(crate) fn add_close(&mut self, stream: StreamId, sequence: u64, mut close: Close, now: Now) {
        let (epoch, version) = (close.epoch, close.plan);
        if self.open(epoch, now).is_none() {
            return;
        }
        let window = self.ledgers.get_mut(&epoch).expect("it is open");
        window.note_sent_under(version);
        let translation = self.translator.find(epoch, version..=version, window.named_by());
        if let Some(it) = translation.filter(|_| !window.is_complete_under(version)) {
            close.plan = it.version().unwrap_or(version);
            window.note_fit(stream, it.fit);
        }
        window.add_close(stream, sequence, close, now.instant);
    }

    /// The ledger's entry for a stream, to note what became of a parcel. `None` for a copied window.
    pub(crate) fn contribution(
        &mut self,
        stream: StreamId,
        epoch: Epoch,
        now: Now,
    ) -> Option<&mut Contribution> {
        let window = self.open(epoch, now).filter(|window| window.copied.is_none())?;
        window.touch(now.instant);
        Some(window.contributions.open(stream))
    }

    pub(crate) fn snapshot(&mut self, epoch: Epoch) -> Snapshot {
        let snapshot = |window: &mut Window| {
            window.counts.snapshot(plan_of(&self.translator.plans, epoch, window), &self.batches)
        };
        self.ledgers.get_mut(&epoch).map(snapshot).unwrap_or_default()
    }

    /// The memory that sketches take until they are added up.
    pub(crate) fn waiting_bytes(&self, epochs: impl RangeBounds<Epoch>) -> usize {
        self.ledgers.range(epochs).map(|(_, window)| window.counts.waiting_bytes()).sum()
    }

    /// The windows whose sketches are due to be added up, oldest first.
    pub(crate) fn due(&self, now: Instant) -> impl Iterator<Item = Epoch> {
        let is_due = move |(_, window): &(_, &Window)| {
            let bytes = window.counts.waiting_bytes();
            let least = if window.is_pending() { WORTH_ADDING_BYTES } else { 1 };
            let is_at_rest = now - window.changed_at.max(window.ends_at + SETTLES_BY) >= LULL;
            window.counts.is_unmade() || bytes >= MOST_WAITING_BYTES || (bytes >= least && is_at_rest)
        };
        self.ledgers.iter().filter(is_due).map(|(epoch, _)| *epoch)
    }

    /// Forgets the oldest minutes. They go whole, so that a minute is never rendered from a part of itself. Those from
    /// `needed_from` on stay. Returns the minutes that went.
    pub(crate) fn forget_old(&mut self, needed_from: Epoch, now: Now) -> Vec<Epoch> {
        let mut forgotten = Vec::new();
        let expired = |window: &Window| {
            let age = now.instant - window.ends_at;
            let at_rest = !window.is_pending() && now.instant - window.changed_at >= KEEP_AFTER_CHANGE;
            age >= KEEP_AT_MOST || (age >= KEEP && at_rest)
        };
        while let Some((&oldest, _)) = self.ledgers.first_key_value() {
            let next_minute = minute_of(oldest) + 60;
            if next_minute > needed_from
                || !self.ledgers.range(..next_minute).all(|(_, window)| expired(window))
            {
                break;
            }
            (self.horizon, self.has_forgotten) = (next_minute, true);
            self.ledgers = self.ledgers.split_off(&next_minute);
            forgotten.push(minute_of(oldest));
        }
        forgotten
    }
}

/// The plan that names a window's rows: the one under which all of it was counted, or else that of its second.
/// A window can outlive that plan here, and then keeps it.
fn plan_of(plans: &Plans, epoch: Epoch, window: &Window) -> Arc<Plan> {
    let counted_under = window.plans();
    let is_only_one = |plan: &&Arc<Plan>| counted_under == Some((plan.version, plan.version));
    window.counts.plan().into_iter().chain(plans.iter()).find(is_only_one).unwrap_or(plans.at(epoch)).clone()
}
