//! Which targets a replica reads: those that have a rule, and the floods that it has proved without one.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_account::cells::{Cells, around, inside};
use floodwall_alarm::Detector;
use floodwall_model::{ClassSet, Crossing, Epoch, Plan, subnet_of};
use floodwall_wire::reading::Carriers;
use ipnet::IpNet;

use super::flood::Flood;
use crate::windows::Windows;

/// The most floods without a rule that are read. A storm can bring a hundred thousand.
const MOST_UNRULED: usize = 2000;
/// Such a flood is read until it has had this many quiet seconds in a row, by when its alert has ended.
const UNRULED_SECONDS: Epoch = 72;
/// Collectors send at least this many earlier seconds of a target that comes to be watched.
const BACKFILLED_SECONDS: Epoch = 3;
/// A flood is read from this many seconds before it was first over a limit.
const LEAD_SECONDS: Epoch = 3;
/// A target is kept for this long after its last second's window has settled.
const LINGER_SECONDS: Epoch = 10;

/// No rule ends sooner than this after its flood.
const NEARLY_A_HOLD: Epoch = 50;
/// The most proofs that wait for the next poll.
const MOST_PROOFS: usize = 1 << 17;

/// A target, the second in which it was over a limit, the classes of its flood, and the wider rule that stops some.
type Proof = (IpNet, Epoch, ClassSet, Option<(IpNet, ClassSet)>);

#[derive(Default)]
pub(crate) struct Floods {
    pub(super) by_target: BTreeMap<IpNet, Flood>,
    /// What each rule of the whole cluster matches.
    rules: BTreeMap<IpNet, ClassSet>,
    /// Those that are on neither a host nor a subnet.
    wide_rules: BTreeSet<IpNet>,
    /// Every target that is read or ruled, and is no host. Most floods lie in none, and these are quickly searched.
    networks: BTreeMap<IpNet, ()>,
    /// The targets that are read and have no rule.
    unruled: BTreeSet<IpNet>,
    proofs: Vec<Proof>,
    /// The targets to read in seconds that have had their turn.
    pub(super) looks: BTreeSet<(Epoch, IpNet)>,
}

fn is_host(target: IpNet) -> bool {
    target.prefix_len() == target.max_prefix_len()
}

impl Floods {
    pub(crate) fn rules(&self) -> &BTreeMap<IpNet, ClassSet> {
        &self.rules
    }

    fn begin(&mut self, target: IpNet, detector: &mut Detector, now: Epoch) -> &mut Flood {
        let flood = self.by_target.entry(target).or_insert_with(|| {
            detector.set_reading(target, true);
            self.networks.extend((!is_host(target)).then_some((target, ())));
            let mut flood = Flood::new(now - BACKFILLED_SECONDS);
            (flood.watch, flood.onset) = (detector.watch_number(), detector.onset(target));
            flood.from = flood.onset.map_or(flood.from, |onset| flood.from.min(onset - LEAD_SECONDS));
            flood.until = Some(flood.from - 1);
            flood
        });
        if let Some(until) = flood.until.take() {
            // The attacks around it have taken these seconds' traffic for their own.
            for other in around(&self.by_target, target).map(|(wider, _)| wider).chain([target]) {
                self.looks.extend((until + 1..now - 1).map(|epoch| (epoch, other)));
            }
        }
        self.by_target.get_mut(&target).expect("it was just entered")
    }

    /// A target's flood. One that has no rule comes to be read, if there is room.
    fn flood(&mut self, target: IpNet, detector: &mut Detector, now: Epoch) -> Option<&mut Flood> {
        if !self.rules.contains_key(&target)
            && self.unruled.len() < MOST_UNRULED
            && self.unruled.insert(target)
        {
            self.begin(target, detector, now).matched = ClassSet::NONE;
        }
        self.by_target.get_mut(&target)
    }

    pub(crate) fn handle_carriers(
        &mut self,
        target: IpNet,
        theirs: Carriers,
        detector: &mut Detector,
        now: Epoch,
    ) {
        match self.flood(target, detector, now).map(|flood| &mut flood.carriers) {
            Some(Some(known)) => known.join(theirs),
            Some(unknown) => *unknown = Some(theirs),
            None => {}
        }
    }

    /// It only takes note, since the proof is on its way to a filter.
    pub(crate) fn handle_proof(&mut self, crossing: &Crossing) {
        if self.proofs.len() < MOST_PROOFS {
            let stopped_by = crossing.stopped_by.as_deref().map(|(rule, selectors)| {
                (*rule, selectors.iter().fold(ClassSet::NONE, |all, it| all | it.classes()))
            });
            self.proofs.push((
                crossing.target,
                crossing.span_end.plus_ms(-1).epoch(),
                crossing.classes,
                stopped_by,
            ));
        }
    }

    pub(crate) fn take_in_proofs(&mut self, detector: &mut Detector, now: Epoch) {
        std::mem::take(&mut self.proofs).into_iter().for_each(|proof| self.take_in(proof, detector, now));
    }

    fn take_in(&mut self, (target, epoch, classes, stopped_by): Proof, detector: &mut Detector, now: Epoch) {
        let Some(flood) = self.flood(target, detector, now) else { return };
        flood.stopped_by = stopped_by;
        flood.has_widened |= !classes.without(flood.classes).is_empty();
        flood.classes = flood.classes | classes.as_matched();
        flood.onset = flood.onset.or(Some(epoch));
        if flood.proved_in.replace(epoch) != Some(epoch) && epoch < now - 1 {
            self.looks.insert((epoch, target));
        }
    }

    /// Takes the rules that have begun, changed or ended. `is_here` says which targets are this shard's.
    pub(crate) fn handle_rules(
        &mut self,
        changes: &[(IpNet, Option<ClassSet>)],
        (plan, is_here): (&Plan, impl Fn(IpNet) -> bool),
        detector: &mut Detector,
        now: Epoch,
    ) {
        self.take_in_proofs(detector, now);
        let put = changes.iter().filter_map(|(target, matched)| Some((*target, (*matched)?.as_matched())));
        let ended = changes.iter().filter(|(_, matched)| matched.is_none()).map(|(target, _)| target);
        ended.clone().for_each(|target| _ = self.rules.remove(target));
        self.rules.extend(put.clone());
        for (target, matched) in put {
            self.networks.extend((!is_host(target)).then_some((target, ())));
            let is_wide = !is_host(target) && target != subnet_of(target.addr());
            self.wide_rules.extend(is_wide.then_some(target));
            self.unruled.remove(&target);
            if !is_here(target) {
                continue;
            }
            // A cover stands for the floods of the rules that it replaces, which the edges may have hidden for long. Other
            // shards know those on their own pieces of it, and nobody knows those that were too many to read. A flood that
            // keeps its rule is no part of it.
            let is_cover = !self.by_target.contains_key(&target)
                && !plan.is_spread(target)
                && self.unruled.len() < MOST_UNRULED;
            let inner = inside(&self.by_target, target)
                .take_while(|_| is_cover)
                .filter(|(inner, flood)| flood.until.is_none() && !self.rules.contains_key(inner));
            // One that has only just been proved passes its carriers on when it is read.
            let carriers =
                |flood: &Flood| flood.carriers.clone().or(flood.proved_in.map(|_| Default::default()));
            let mut inherited = inner.map(|(_, flood)| carriers(flood)).collect::<Vec<_>>().into_iter();
            let flood = self.begin(target, detector, now);
            (flood.classes, flood.matched) = (flood.classes | matched, matched);
            if let Some(first) = inherited.next() {
                flood.carriers = first;
                inherited.for_each(|theirs| flood.inherit(theirs));
            }
        }
        for target in ended {
            self.wide_rules.remove(target);
            self.by_target.entry(*target).and_modify(|flood| _ = flood.until.get_or_insert(now + 1));
        }
    }

    /// From `epoch` on, a new plan says which targets are this shard's.
    pub(crate) fn handle_move(
        &mut self,
        epoch: Epoch,
        is_here: impl Fn(IpNet) -> bool,
        detector: &mut Detector,
        now: Epoch,
    ) {
        for (target, flood) in self.by_target.iter_mut().filter(|(target, _)| !is_here(**target)) {
            flood.until.get_or_insert(epoch - 1);
            self.unruled.remove(target);
        }
        for (target, matched) in
            Vec::from_iter(self.rules.iter().filter(|(it, _)| is_here(**it)).map(|(a, b)| (*a, *b)))
        {
            let flood = self.begin(target, detector, now);
            (flood.classes, flood.matched) = (flood.classes | matched, matched);
        }
    }

    /// Lets go of the floods that are over. Call it once a second.
    pub(crate) fn tidy(&mut self, windows: &Windows, detector: &mut Detector, now: Epoch) {
        let is_over = |target: &IpNet| {
            let flood = &self.by_target[target];
            let since = flood
                .known()
                .1
                .max(flood.proved_in.unwrap_or(flood.whole_from))
                .max(windows.horizon() - UNRULED_SECONDS);
            since < now && flood.doubted.gaps(&(since..now)).any(|run| run.end - run.start >= UNRULED_SECONDS)
        };
        for target in Vec::from_iter(self.unruled.extract_if(.., is_over)) {
            self.by_target.entry(target).and_modify(|flood| flood.until = Some(now));
        }
        let settled_before =
            windows.ledgers.iter().find(|(_, it)| it.is_pending()).map_or(now, |(epoch, _)| *epoch);
        self.by_target.retain(|target, flood| {
            flood.forget_before(windows.horizon() - UNRULED_SECONDS);
            let is_read =
                flood.until.is_none_or(|until| (settled_before - LINGER_SECONDS..=now + 1).contains(&until));
            if !is_read {
                detector.set_reading(*target, false);
            }
            is_read
        });
        self.networks.retain(|it, ()| self.by_target.contains_key(it) || self.rules.contains_key(it));
    }

    /// The floods that have just come back under rules which may be about to end, and which the detector does not judge.
    pub(crate) fn returned(&self, detector: &Detector, now: Epoch) -> Vec<Crossing> {
        let is_due = |target: &&IpNet| {
            self.by_target.get(target).is_some_and(|it| now - it.known().1 >= NEARLY_A_HOLD)
        };
        self.wide_rules.iter().filter(is_due).filter_map(|target| detector.flood_is_back(*target)).collect()
    }

    /// The targets of the whole cluster whose filters may have hit a narrower row lately.
    pub(super) fn over_rows(&self, plan: &Plan) -> impl Iterator<Item = IpNet> {
        let has_row = |target: &IpNet| plan.customers.rows().inside(*target).any(|row| row.prefix != *target);
        self.networks.keys().copied().filter(|target| !self.unruled.contains(target)).filter(has_row)
    }

    /// Tells the cover around a flood without a rule of its own who has carried that.
    pub(super) fn pass_to_cover(&mut self, target: IpNet) {
        if !self.rules.contains_key(&target)
            && let Some(carriers) = self.by_target.get(&target).and_then(|flood| flood.carriers.as_ref())
            && let Some((cover, _)) = around(&self.rules, target).next()
        {
            let carriers = carriers.clone();
            self.by_target.entry(cover).and_modify(|cover| cover.inherit(Some(carriers)));
        }
    }

    /// The cells of a target in a second, among the attacks that had not ended by then.
    pub(super) fn cells(&self, target: IpNet, epoch: Epoch, plan: &Plan) -> Cells {
        let matched = self.by_target.get(&target).map_or(ClassSet::NONE, |flood| flood.matched);
        if is_host(target) && around(&self.networks, target).next().is_none() {
            return Cells::of((target, matched), []);
        }
        let row_of = |prefix| plan.customers.row_around(prefix).map(|row| row.prefix);
        let row = row_of(target);
        let is_in_row = |wider: &IpNet| row.is_some_and(|row| row.contains(wider));
        let floods = around(&self.by_target, target)
            .take_while(|(it, _)| is_in_row(it))
            .chain(inside(&self.by_target, target));
        let floods = floods.filter(|(_, flood)| flood.until.is_none_or(|until| epoch <= until));
        let rules = around(&self.rules, target)
            .take_while(|(it, _)| is_in_row(it))
            .chain(inside(&self.rules, target));
        let others =
            floods.map(|(other, flood)| (other, flood.matched)).chain(rules.map(|(other, it)| (other, *it)));
        let others: BTreeMap<_, _> = others.filter(|(other, _)| row_of(*other) == row).collect();
        let mut cells = Cells::of((target, matched), others);
        let alerts = self
            .by_target
            .get(&target)
            .map(|it| (target, it))
            .into_iter()
            .chain(inside(&self.by_target, target));
        for (alert, by) in alerts.filter_map(|(alert, flood)| Some((alert, flood.stopped_by?))) {
            if self.rules.contains_key(&by.0) && !self.rules.contains_key(&alert) {
                cells.hand_over(alert, by);
            }
        }
        cells
    }
}
