//! A replica's half of the lane: alarms in, watches and crossings out.

mod admission;
mod agenda;
mod aside;
mod blur;
mod bucket;
mod carriers;
mod choice;
mod collectors;
mod copies;
mod customers;
mod dossier;
mod excerpts;
mod feeds;
mod filing;
mod folding;
mod gather;
mod glimpse;
mod hearing;
mod holes;
mod judge;
mod log;
mod marks;
mod matches;
mod merge;
mod meter;
mod outline;
mod overlap;
mod plans;
mod postponed;
mod proof;
mod ration;
mod reading;
mod repeat;
mod rising;
mod sampled;
mod series;
mod shapes;
mod shortfall;
mod spares;
mod summary;
mod sure;
mod thin;
mod totals;
mod track;
mod tree;
mod unfiled;
mod usual;
mod warmth;
mod watchlist;
mod weighing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use floodwall_model::{ClassSet, Crossing, Level, Plan, Plans, Row, RowId, ShardId, Time};
use floodwall_wire::alarm::{SLICE_MS, Watch};
use ipnet::IpNet;
use itertools::Itertools;

use self::agenda::Agenda;
use self::carriers::Carriers;
use self::collectors::Collectors;
pub use self::dossier::{Dossier, Outcome};
pub use self::feeds::{Feed, Relation, Relations};
pub use self::reading::Seen;
pub use self::sampled::Sampled;
use self::series::Slice;
pub use self::shapes::Shapes;
use self::spares::Spares;
use self::track::{Test, Track};
use self::tree::Tree;
use self::warmth::Warmth;
use self::watchlist::Watchlist;
use crate::scale::Scale;
use crate::sieves::Sieves;

/// A collector's number at one replica.
pub type CollectorId = u16;

/// The time between two ageings of the signs and of what is known of dual export.
const AGE_MS: i64 = 1500;
/// A new feed is held apart from older ones for less than this.
const HELD_MS: i64 = 7000;
/// One poll reads about this many shares at most, which takes a few milliseconds. The rest wait for the next.
const WORK_PER_POLL: usize = 200_000;
/// After a longer step back of true time, seconds would be lived twice, and the detector starts afresh.
const STEP_BACK_MS: i64 = 100;
/// It does so too when its slices' numbers have grown this far, after 77 days.
const LAST_SLICE: Slice = 1 << 28;

/// Finds the floods of one shard.
///
/// Call [`Self::handle_time`] before anything else that happens at a new moment. After each batch of alarms, and when
/// [`Self::due`] says, call [`Self::poll_judgements`] and then [`Self::poll_watch`].
pub struct Detector {
    plans: Plans,
    /// The plan in force, under which everything is judged.
    plan: Arc<Plan>,
    /// Those before it within the horizon, the oldest first.
    earlier_plans: plans::EarlierPlans,
    /// `None` until it is told.
    shard: Option<ShardId>,
    sieves: Sieves,
    /// When the newest evidence arrived that was sifted under a plan which this replica had too.
    sifted_at: Time,
    /// What came before this was sifted under a plan that both had taken to be in force, and that was not.
    sifted_from: Slice,
    now: Time,
    collectors: Collectors,
    warmth: Warmth,
    rising: rising::Rising,
    carriers: Carriers,
    admission: admission::Admission,
    trials: excerpts::Trials,
    watchlist: Watchlist,
    tree: Tree,
    agenda: Agenda,
    customers: customers::Customers,
    described: indexmap::IndexMap<IpNet, shapes::Described, foldhash::fast::RandomState>,
    reviews: matches::Reviews,
    /// Each node, with the time of its next folding.
    foldings: VecDeque<(Time, IpNet)>,
    /// The ruled prefixes that stay watched however quiet they are.
    read: BTreeSet<IpNet>,
    /// What has yet to be filed.
    pieces: Vec<filing::Arrival>,
    unfiled: unfiled::Unfiled,
    sorter: filing::Sorter,
    /// Kept from one alarm to the next for its memory.
    warm: Vec<warmth::Warm>,
    spares: Spares,
    postponed: postponed::Postponed,
    is_behind: bool,
    ration: ration::Ration,
    /// Since it was last behind, it mutes blocked floods until then.
    mutes_until: Option<Time>,
    /// The alarm in hand is stale, so the floods that are proved already are not logged.
    is_skipping: bool,
    aged_at: Time,
    /// Those that the poll in hand has made.
    dossiers: Vec<Dossier>,
    new_proofs: u64,
    work: usize,
    cost: usize,
}

impl Detector {
    pub fn new(plans: Plans, now: Time) -> Self {
        let (plan, sieves) = (plans.at(now.epoch()), Sieves::new(&plans));
        Self {
            tree: Tree::new(plan),
            customers: customers::Customers::new(plan),
            ..Self::empty(plans, sieves, now)
        }
    }

    fn empty(plans: Plans, sieves: Sieves, now: Time) -> Self {
        let plan = plans.at(now.epoch()).clone();
        Self {
            warmth: Warmth::default(),
            rising: Default::default(),
            carriers: Carriers::default(),
            tree: Tree::default(),
            customers: Default::default(),
            earlier_plans: Default::default(),
            shard: None,
            sieves,
            sifted_at: Time(i64::MIN),
            sifted_from: Slice::MIN,
            plan,
            plans,
            now,
            collectors: Collectors::new(now),
            admission: Default::default(),
            trials: VecDeque::new(),
            watchlist: Watchlist::default(),
            agenda: Agenda::default(),
            described: Default::default(),
            reviews: Default::default(),
            foldings: VecDeque::new(),
            read: BTreeSet::new(),
            pieces: Vec::new(),
            unfiled: Default::default(),
            sorter: Default::default(),
            warm: Vec::new(),
            spares: Spares::default(),
            postponed: Default::default(),
            is_behind: false,
            ration: Default::default(),
            mutes_until: None,
            is_skipping: false,
            aged_at: now,
            dossiers: Vec::new(),
            new_proofs: 0,
            work: 0,
            cost: 0,
        }
    }

    /// Times that are absurdly far off give the first or the last slice, which no log keeps.
    #[inline]
    fn slice(&self, time: Time) -> Slice {
        self.collectors.slice(time)
    }

    fn time(&self, slice: Slice) -> Time {
        self.collectors.origin.plus_ms(i64::from(slice) * SLICE_MS)
    }

    /// Says which shard this is, and which of its replicas, from zero.
    pub fn set_place(&mut self, shard: ShardId, place: usize) {
        (self.shard, self.watchlist.place) = (Some(shard), place);
    }

    /// Says whether the replica gets less processor time than it needs.
    pub fn set_behind(&mut self, is_behind: bool) {
        self.is_behind = is_behind;
        self.review_muting();
    }

    pub fn handle_time(&mut self, now: Time) {
        if self.now.ms_since(now) > STEP_BACK_MS || self.slice(now) > LAST_SLICE {
            self.start_afresh(now);
        }
        self.collectors.handle_leap(now.ms_since(self.now));
        self.now = self.now.max(now);
        if self.plans.at(self.now.epoch()).version != self.plan.version {
            self.follow_plan();
        }
    }

    fn start_afresh(&mut self, now: Time) {
        let old = std::mem::replace(self, Self::new(self.plans.clone(), now));
        (self.shard, self.watchlist) = (old.shard, old.watchlist);
        self.watchlist.clear();
        self.set_rules(&old.tree.rules);
        self.set_read(old.read);
        self.tree.rules_version = old.tree.rules_version;
        for (target, (ruling, _)) in old.tree.fine {
            self.tree.note_ruled(target);
            self.tree.fine.insert(target, (ruling, now));
            self.follow_rule(target);
        }
    }

    /// Takes the whole committed rule set: each target, and what its rule matches.
    pub fn set_rules(&mut self, rules: &BTreeMap<IpNet, ClassSet>) {
        let pairs = self.tree.rules.iter().merge_join_by(rules, |was, is| was.0.cmp(is.0));
        let changed = pairs.map(|pair| pair.left_and_right()).filter(|(was, is)| was != is);
        let changed = changed
            .filter_map(|(was, is)| Some((*was.or(is)?.0, is.map(|(_, classes)| *classes))))
            .collect_vec();
        self.change_rules(&changed);
    }

    /// The same for only the targets whose rules may have begun, changed or ended.
    pub fn change_rules(&mut self, changed: &[(IpNet, Option<ClassSet>)]) {
        let plan = self.plan.clone();
        for (target, classes) in changed.iter().copied() {
            self.tree.note_ruled(target);
            let before = match classes {
                Some(classes) => self.tree.rules.insert(target, classes),
                None => self.tree.rules.remove(&target),
            };
            if before == classes {
                continue;
            }
            let matched = classes.unwrap_or_default().as_matched();
            let is_trusted = self.takes_rule_on_trust(target);
            if let Some(track) = self.tree.track(target).filter(|track| track.matched != matched) {
                // A crossing is answered, or out of date, once the rule is not the one that it was judged under.
                // A rule that answers no proof, as a cover does, finds its target quiet. Totals would hide its hosts.
                let is_unproved =
                    track.matched.is_empty() && track.proved.iter().all(Option::is_none) && !is_trusted;
                (track.matched, track.proved, track.is_quiet) = (matched, Default::default(), is_unproved);
                track.unjudged_from = Slice::MIN / 2;
                self.agenda.add(target, track, self.now);
            }
            self.choose_totals(target);
            let Some(row) = plan.customers.row_around(target) else {
                continue;
            };
            if matched.is_empty() {
                self.tree.forget_past(target, row);
                continue;
            }
            self.customers.handle_rule(&row.customer, target);
            for wider in [Level::Subnet, Level::Prefix].map(|level| row.target(level, target.addr())) {
                let proofs =
                    self.tree.track(wider).into_iter().flat_map(|track| track.proved.iter_mut().flatten());
                proofs.for_each(|proved| proved.is_overtaken |= wider.prefix_len() < target.prefix_len());
            }
        }
    }

    /// Sets the ruled prefixes that [`Self::reading`] will be asked about.
    pub fn set_read(&mut self, targets: BTreeSet<IpNet>) {
        let before = std::mem::take(&mut self.read);
        before.difference(&targets).for_each(|target| self.watchlist.remove(*target));
        for target in targets.difference(&before) {
            self.watchlist.add(*target);
            self.watch_target(*target);
        }
        self.read = targets;
    }

    fn watch_target(&mut self, target: IpNet) {
        if let Some(id) = self.plan.customers.covering(target) {
            self.start_track(target, id, |watchlist| watchlist.add(target));
        }
    }

    /// The hosts that are newly on course to be floods, once there are enough to matter.
    pub fn poll_rising(&mut self) -> Option<Vec<std::net::IpAddr>> {
        self.rising.poll(self.now)
    }

    /// For how long no collector has fallen silent, or come back.
    pub fn calm_ms(&self) -> u32 {
        self.now.ms_since(self.collectors.last_upset(self.now)).clamp(0, u32::MAX.into()) as u32
    }

    /// Says what is known of which sources are copies.
    pub fn set_relations(&mut self, relations: Relations) {
        let mut copies = std::mem::take(&mut self.tree.copies);
        let is_released = copies.set_relations(relations, |time| self.slice(time));
        self.tree.copies = copies;
        if is_released {
            // The seconds of the hold have only been judged in parts.
            let from = self.slice(self.now.plus_ms(-HELD_MS));
            for (target, node) in &mut self.tree.nodes {
                if let Some(track) = &mut node.track {
                    track.unjudged_from = track.unjudged_from.min(from);
                    self.agenda.add(*target, track, self.now);
                }
            }
        }
    }

    /// Starts to track a host, a subnet or a row, unless it is tracked already. `enter` puts it on the watchlist.
    #[cold]
    fn start_track(&mut self, target: IpNet, id: RowId, enter: impl FnOnce(&mut Watchlist)) {
        let row = self.plan.customers.row(id);
        let Some(level) = level_of(row, target) else { return };
        let matched = self.tree.rules.get(&target).copied().unwrap_or_default().as_matched();
        let is_trusted = self.takes_rule_on_trust(target);
        let node = self.tree.promote(target, row);
        if node.track.is_none() {
            enter(&mut self.watchlist);
            let scale = Scale::new(row.limit(target), &[]);
            let mut track = Track::new(level, matched, scale, self.watchlist.number(), self.now);
            track.is_quiet &= !is_trusted;
            self.agenda.add(target, node.track.insert(track), self.now);
            if self.tree.fine.contains_key(&target) {
                self.follow_rule(target);
            }
        }
    }

    /// Whether this replica has itself proved a flood on `target` or on a part of it, which no rule has answered yet.
    pub fn has_proved_inside(&self, target: IpNet) -> bool {
        self.customers.has_picked_inside(target)
            || self.tree.inside(target).any(|node| {
                node.track.as_ref().is_some_and(|track| track.proved[Test::Chosen as usize].is_some())
            })
    }

    /// How many crossings it has sent for the first time since this was last asked.
    pub fn take_new_proofs(&mut self) -> u64 {
        std::mem::take(&mut self.new_proofs)
    }

    /// About how many shares and slices its judgements have read so far, but for those of dossiers.
    pub fn work(&self) -> usize {
        self.work
    }

    /// What they have cost with their tests, in the time that reading one share takes.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// How many prefixes it has asked the collectors to watch.
    pub fn watched(&self) -> usize {
        self.watchlist.len()
    }

    /// A collector's connection has ended, so it can answer no watch, and no flood waits for that.
    pub fn handle_lost(&mut self, collector: CollectorId) {
        self.collectors.handle_lost(collector);
    }

    /// What to tell a collector that has just connected.
    pub fn whole_watch(&self) -> Watch {
        self.watchlist.whole()
    }

    /// What to tell every collector.
    pub fn poll_watch(&mut self) -> Option<Watch> {
        self.watchlist.poll(self.now)
    }

    /// When there is next something to do, even if no alarm comes.
    pub fn due(&self) -> Option<Time> {
        [self.agenda.due(), self.watchlist.due(), self.reviews.due(), self.customers.due()]
            .into_iter()
            .flatten()
            .min()
    }

    /// [`Self::poll_judgements`] for a caller that has only one thread.
    pub fn poll_crossings(&mut self) -> Vec<Crossing> {
        let (mut found, dossiers) = self.poll_judgements();
        dossiers.into_iter().for_each(|dossier| found.append(&mut self.handle_outcome(dossier.judge())));
        found
    }

    /// Judges what may have crossed a limit. A crossing comes again, ever more rarely, until a rule answers it. Each dossier's
    /// outcome must come back, since its subject is not judged meanwhile.
    pub fn poll_judgements(&mut self) -> (Vec<Crossing>, Vec<Dossier>) {
        self.file();
        let mut found = self.judge_due();
        self.fit(&mut found);
        self.judge_customers(&mut found);
        self.add_postponed_signs();
        self.watch_rows_taken_back();
        self.end_trials();
        self.admit_waiting();
        if self.now.ms_since(self.aged_at) >= AGE_MS {
            self.aged_at = self.now;
            self.review_muting();
            self.tree.copies.age();
            self.forget_old_plans();
            self.tidy_shapes();
            self.warmth.forget_old(self.now);
            self.spares.warmth.forget_old(self.now);
        }
        self.fold_logs();
        (found, std::mem::take(&mut self.dossiers))
    }
}

/// The narrowest level at which a prefix is one of a row's targets.
fn level_of(row: &Row, prefix: IpNet) -> Option<Level> {
    Level::ALL.into_iter().find(|level| row.target(*level, prefix.addr()) == prefix)
}
