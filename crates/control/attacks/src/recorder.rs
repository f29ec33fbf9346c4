//! Turns readings and drop reports into records. It has no clock, disk or network.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{Class, Epoch, Limit, NodeName, RuleId, Time, Volume};
use floodwall_wire::edge::Drops;
use foldhash::{HashMap, HashSet};
use indexmap::IndexSet;
use ipnet::IpNet;

use crate::curve::{Curve, CurveSecond, Figure};
use crate::limits::TargetLimits;
use crate::open::{Open, Report, at};
use crate::record::{Head, Record, Totals};
use crate::windows::{Counted, LEAD_SECONDS, Lead, Schedule, WindowCounts};

/// The ages of the seconds whose drops are added up. Every edge has had time to report the youngest.
pub(crate) const DROP_AGES: Range<i64> = 2..6;
/// How long a report waits for its rule. That outlasts the adding up, so a second that was lost is a gap.
const UNCLAIMED_SECONDS: i64 = 10;
/// A second older than this no longer describes the present.
const PRESENT_SECONDS: i64 = 6;
/// A second may be read again for as long as its window is kept.
const REVISED_SECONDS: i64 = 140;
/// An ended attack waits this long for the news of its last seconds, and then for its windows.
const LINGER_MS: i64 = 7000;
/// How often a curve is saved, and how often the details, which name every edge.
const SAVE_CURVE_MS: i64 = 10_000;
const SAVE_DETAILS_MS: i64 = 60_000;

/// A rule or an alert, as the ledger has it.
#[derive(Clone, Debug)]
pub struct Attack {
    pub id: RuleId,
    pub target: IpNet,
    /// The customer who got the flood that began it.
    pub owner: Owner,
    /// Those who have had the target since, in order.
    pub later_owners: Vec<Owner>,
    /// False if the plans of its first seconds are forgotten, so that the target may have had other owners.
    pub are_owners_known: bool,
    /// The row that has the target.
    pub row: Option<IpNet>,
    pub began_at: Time,
    pub ended_at: Option<Time>,
    /// False for an alert, of which the aggregators send no readings and the edges drop nothing.
    pub has_filter: bool,
    /// Its windows may hold traffic that detection leaves out: from trusted sources, or to never-block addresses.
    pub has_exempt_traffic: bool,
    /// The limits that tell the flood from ordinary traffic, by the first second of each plan. It is never empty.
    pub limits: BTreeMap<Epoch, TargetLimits>,
    /// The last moment of the span that proved the flood, which behind late export is long before `began_at`.
    pub proved_at: Time,
    /// That span's traffic. An operator's rule has none, and counts as proved when it began.
    pub proof: Option<Vec<(Class, Volume)>>,
    pub story: String,
}

#[derive(Clone, Debug)]
pub struct Owner {
    pub customer: String,
    pub since: Time,
}

/// How an attack fares now. What is unknown has no volume.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Present {
    pub seen: Figure,
    pub dropping: Figure,
    /// The larger of the two as a multiple of the limit.
    pub load: Option<f64>,
    /// The limit that `load` is a multiple of.
    pub limit: Option<Limit>,
}

#[derive(Debug, Default)]
pub(crate) struct Recorder {
    /// A target has two for a moment when one follows the other.
    open: HashMap<IpNet, Vec<Open>>,
    /// The last second of each target's newest ended record, and its row, for as long as its window is kept.
    ended_in: HashMap<IpNet, (Epoch, Option<IpNet>)>,
    edges: IndexSet<NodeName>,
    /// The edges that have reported each recent second.
    reported: BTreeMap<Epoch, BTreeSet<usize>>,
    /// The recent reports on targets with no rule. A filter drops ahead of its rule's commit.
    unclaimed: HashMap<IpNet, Vec<Report>>,
    /// By rule, the records that were unfinished when this controller restarted.
    resumed: HashMap<RuleId, Record>,
    schedule: Schedule,
    /// The newest second that every edge reported, when the drops were last added up.
    all_reported_in: Option<Epoch>,
    /// The second in which they were.
    added_up_in: Epoch,
    /// The running sums of drops lack some reports, which another controller may have heard.
    has_missed_reports: bool,
    /// The newest window that was looked at lacked something, or could not be had.
    pub(crate) is_lacking: bool,
    curves_saved_at: Time,
    needs_peers: bool,
}

impl Recorder {
    /// Takes the saved records of attacks that may still be going on, since their drops are running sums.
    pub(crate) fn resume(&mut self, unfinished: Vec<Record>) {
        // They come newest first, and a rule's newest is to stay.
        let oldest_first = unfinished.into_iter().rev();
        self.resumed = oldest_first.map(|record| (record.head.rule().into(), record)).collect();
    }

    /// Takes another controller's running sums for an attack that began before this one listened.
    pub(crate) fn raise_drops(&mut self, theirs: &Record) {
        let mut on_target = self.open.get_mut(&theirs.head.target).into_iter().flatten();
        if let Some(open) = on_target.rfind(|open| theirs.head.is_of(open.head.rule(), open.detected_in)) {
            // The target changed hands before this controller listened, perhaps at a time that it can only guess.
            let is_guessed =
                open.awaits_peers && theirs.head.is_inherited() && theirs.head.customer == open.head.customer;
            if theirs.head.succeeds(&open.head) || is_guessed {
                let head =
                    Head { totals: Totals::default(), ended_at: open.head.ended_at, ..theirs.head.clone() };
                (open.head, open.lead, open.details_saved_at) = (head, None, None);
                open.edges.clear();
                open.details.vectors.clear();
            } else if open.head.id != theirs.head.id {
                return;
            }
            for (name, theirs) in theirs.details.iter().flat_map(|details| &details.edges) {
                at(&mut open.edges, self.edges.insert_full(name.clone()).0).raise(*theirs);
            }
            open.resume_sums(self.added_up_in);
        }
    }

    /// There is no other controller whose sums it could take.
    pub(crate) fn handle_no_peers(&mut self) {
        self.open.values_mut().flatten().for_each(|open| open.resume_sums(self.added_up_in));
    }

    /// Takes an attack that is new, has changed or has ended.
    pub(crate) fn handle_attack(&mut self, attack: &Attack, now: Time) {
        if self.resumed.get(&attack.id).is_some_and(|it| !it.head.is_of(&attack.id, attack.began_at.epoch()))
        {
            self.resumed.remove(&attack.id);
        }
        let on_target = self.open.get(&attack.target).map_or(&[][..], Vec::as_slice);
        let known = on_target.iter().rposition(|open| *open.head.rule() == *attack.id);
        let mut index = known.unwrap_or(on_target.len());
        let is_first_heard = known.is_none() && !self.resumed.contains_key(&attack.id);
        let new = known.is_none().then(|| self.begin(attack, now));
        let on_target = self.open.entry(attack.target).or_default();
        on_target.extend(new);
        on_target[index].follow(attack);
        // A controller can hear of a change of hands before it hears that the rule had ended by then.
        let is_overtaken = |open: &&mut Open| {
            *open.head.rule() == *attack.id
                && attack.ended_at.is_some()
                && open.head.ended_at > attack.ended_at
        };
        on_target.iter_mut().filter(is_overtaken).for_each(|open| open.follow(attack));
        // The others correct the time of a forgotten change of hands only in a record that is followed.
        let first = Some(&attack.owner).filter(|_| attack.are_owners_known || on_target[index].is_followed);
        // What a customer got stays its own, so the target's next owner has a record of its own.
        for Owner { customer, since } in first.into_iter().chain(&attack.later_owners) {
            let open = &mut on_target[index];
            let from = if open.is_inherited() { open.head.began_at } else { attack.proved_at };
            if *since > from && *customer != open.head.customer {
                let mut next = open.hand_over(customer.clone(), *since, now);
                next.follow(attack);
                self.schedule.want(since.epoch()..=now.epoch());
                index = on_target.len();
                on_target.push(next);
            }
        }
        if is_first_heard && attack.has_filter && attack.ended_at.is_none() {
            for report in self.unclaimed.remove(&attack.target).unwrap_or_default() {
                let mut records = on_target.iter_mut().filter(|open| *open.head.rule() == *attack.id);
                records
                    .rfind(|open| open.covers(report.epoch))
                    .into_iter()
                    .for_each(|it| it.handle_report(report));
            }
        }
        if let Some(epoch) = attack.ended_at.map(Time::epoch) {
            let last = self.ended_in.entry(attack.target).or_insert((epoch, attack.row));
            *last = (epoch, attack.row).max(*last);
        }
    }

    fn begin(&mut self, attack: &Attack, now: Time) -> Open {
        let Attack { target, began_at, ended_at, .. } = *attack;
        let (id, customer, totals) = (attack.id.clone(), attack.owner.customer.clone(), Totals::default());
        let mut head = Head { id, target, customer, began_at, ended_at, updated_at: now, totals };
        let (mut edges, is_resumed) = (Vec::new(), self.resumed.contains_key(&head.id));
        if let Some(earlier) = self.resumed.remove(&head.id) {
            head = Head { ended_at, totals: Totals::default(), ..earlier.head };
            for (name, earlier) in earlier.details.unwrap_or_default().edges {
                *at(&mut edges, self.edges.insert_full(name).0) = earlier;
            }
        }
        let onset = attack.proved_at.epoch() - LEAD_SECONDS;
        for wider in std::iter::successors(target.supernet(), IpNet::supernet) {
            let around = self.open.get_mut(&wider).into_iter().flatten();
            if around.fold(false, |has_any, open| open.take_back_from(onset) | has_any) {
                self.schedule.want(onset..=now.epoch());
            }
        }
        let mut open = Open::new(head, attack.has_filter, began_at.epoch(), edges, now);
        open.summed.take_if(|_| is_resumed);
        open.is_owner_guessed = !(open.is_followed || is_resumed || attack.are_owners_known);
        if open.is_followed {
            open.awaits_peers = !attack.are_owners_known;
            self.needs_peers |= open.awaits_peers;
            let previous = self.ended_in.get(&target);
            open.free_from = previous.map_or(Epoch::MIN, |(last, _)| began_at.epoch().min(*last) + 1);
            let proved_in = attack.proved_at.epoch();
            if attack.proof.is_some() && !open.is_inherited() && open.free_from <= began_at.epoch() {
                let owned_from = attack.owner.since.epoch().min(proved_in).max(open.free_from);
                open.lead = Some(Lead::new(proved_in, began_at.epoch(), owned_from));
            }
            self.schedule.want(proved_in - LEAD_SECONDS..=now.epoch());
            if attack.has_filter && !is_resumed {
                open.listening_from = began_at.epoch();
            }
        }
        open
    }

    /// Whether it has met an attack whose owner only the other controllers can tell, since it was last asked.
    pub(crate) fn take_needs_peers(&mut self) -> bool {
        std::mem::take(&mut self.needs_peers)
    }

    /// Whether it hears every edge again after missing some reports, since it was last asked.
    pub(crate) fn take_missed_reports(&mut self) -> bool {
        std::mem::take(&mut self.has_missed_reports) && !self.open.is_empty()
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.open.is_empty()
    }

    /// The other controllers have told what they know of the attacks that go on.
    pub(crate) fn handle_caught_up(&mut self) {
        self.open.values_mut().flatten().for_each(|open| open.awaits_peers = false);
    }

    /// Takes a second's traffic to a target that has a rule.
    pub(crate) fn handle_reading(
        &mut self,
        target: IpNet,
        epoch: Epoch,
        by_class: &[(Class, Volume)],
        is_complete: bool,
    ) {
        for open in self.open.get_mut(&target).into_iter().flatten().filter(|open| open.has_filter) {
            open.handle_reading(epoch, by_class, is_complete);
        }
    }

    /// A window that is due to be read, and the targets to count in it. With no attack, none is.
    pub(crate) fn poll_window(&mut self, now: Epoch) -> Option<(Epoch, Vec<IpNet>)> {
        self.schedule.advance(now);
        if self.open.is_empty() {
            self.schedule.clear();
            return None;
        }
        let epoch = self.schedule.poll(now)?;
        let wanted = self.open.values().flatten().filter(|open| open.wants_window(epoch));
        let narrower = self.standing_in(epoch);
        let targets = wanted.flat_map(|open| widest_inside(&narrower, open).chain([open.head.target]));
        Some((epoch, Vec::from_iter(targets.collect::<BTreeSet<_>>())))
    }

    /// Takes the window that was due. `None` if it could not be had.
    pub(crate) fn handle_window(&mut self, epoch: Epoch, window: Option<WindowCounts>, now: Epoch) {
        let is_complete = window.as_ref().is_some_and(|window| window.is_complete);
        self.schedule.handle_read(epoch, is_complete, now);
        if epoch == self.schedule.newest {
            self.is_lacking = window.as_ref().is_none_or(|window| window.is_lacking);
        }
        let narrower = self.standing_in(epoch);
        for open in self.open.values_mut().flatten() {
            if open.wants_window(epoch) {
                let seen = window.as_ref().and_then(|window| own_traffic(window, &narrower, open));
                if window.is_some() && seen.is_none() {
                    // An attack began while the window was being read.
                    self.schedule.want(epoch..=epoch);
                    continue;
                }
                open.handle_window(epoch, seen, &mut self.schedule);
            }
        }
    }

    /// The targets of the attacks that had not ended by a second, with their rows.
    fn standing_in(&self, epoch: Epoch) -> Standing {
        let ended = self.ended_in.iter().filter(|(_, (last, _))| epoch <= *last);
        let going_on = self.open.values().flatten().filter(|open| open.head.ended_at.is_none());
        let ended = ended.map(|(target, (_, row))| (*target, *row));
        ended.chain(going_on.map(|open| (open.head.target, open.row))).collect()
    }

    /// A report that comes twice, directly and through another controller, counts once.
    pub(crate) fn handle_drops(&mut self, edge: &NodeName, drops: &Drops) {
        let (edge, _) = self.edges.insert_full(edge.clone());
        if !self.reported.entry(drops.epoch).or_default().insert(edge) {
            return;
        }
        let counted = drops.filters.iter().map(|dropped| (dropped.target, Some(*dropped)));
        for (target, dropped) in counted.chain(drops.uncounted.iter().map(|target| (*target, None))) {
            let report = Report { edge, epoch: drops.epoch, dropped };
            let mut on_target = self.open.get_mut(&target).into_iter().flatten();
            match on_target.rfind(|open| open.has_filter && open.covers(drops.epoch)) {
                Some(open) => open.handle_report(report),
                None => self.unclaimed.entry(target).or_default().push(report),
            }
        }
    }

    /// Adds up the recent seconds' drops. Call it at least once a second.
    pub(crate) fn handle_tick(&mut self, now: Epoch, enforcers: usize) {
        let is_recent = |epoch: &Epoch| (now - REVISED_SECONDS..=now + 1).contains(epoch);
        self.reported.retain(|epoch, _| is_recent(epoch));
        let is_whole = |epoch| self.reported.get(&epoch).map_or(0, BTreeSet::len) >= enforcers;
        let epoch = now - DROP_AGES.start;
        self.added_up_in = now;
        if is_whole(epoch) {
            let since = self.all_reported_in.replace(epoch).unwrap_or(epoch).max(epoch - REVISED_SECONDS);
            self.has_missed_reports |= !(since..epoch).all(is_whole);
        }
        self.unclaimed.retain(|_, reports| {
            reports.retain(|report| (now - UNCLAIMED_SECONDS..=now + 1).contains(&report.epoch));
            !reports.is_empty()
        });
        self.ended_in.retain(|_, (epoch, _)| *epoch >= now - REVISED_SECONDS);
        for open in self.open.values_mut().flatten().filter(|open| open.has_filter) {
            open.drops.retain(|epoch, _| (now - DROP_AGES.end..=now + 1).contains(epoch));
            open.forget_before(now - REVISED_SECONDS);
            open.summed.take_if(|summed| !is_recent(&summed.end));
            if let Some(summed) = &mut open.summed {
                summed.end =
                    (summed.end..=epoch).find(|it| !is_whole(*it)).unwrap_or(summed.end.max(epoch + 1));
            }
            self.has_missed_reports |=
                open.head.ended_at.is_none() && is_whole(epoch) && open.is_short_by(epoch);
            open.dropping = Figure::default();
            for epoch in DROP_AGES.rev().map(|age| now - age) {
                if epoch < open.listening_from || !open.covers(epoch) {
                    continue;
                }
                let (sum, uncounted) = open.drops.get(&epoch).copied().unwrap_or_default();
                let counting = self.reported.get(&epoch).map_or(0, BTreeSet::len).saturating_sub(uncounted);
                let is_complete = counting >= enforcers;
                let dropped = Figure { volume: (is_complete || counting > 0).then_some(sum), is_complete };
                let is_flood = dropped.volume.is_some_and(|sum| open.limits_in(epoch).are_drops_a_flood(sum));
                open.dropping = dropped;
                let is_summed = open.summed.as_ref().is_some_and(|summed| summed.contains(&epoch));
                let dropped = Figure { is_complete: is_complete && is_summed, ..dropped };
                open.add(epoch, CurveSecond { dropped, is_flood, ..CurveSecond::default() });
            }
        }
    }

    pub(crate) fn present(&self, target: IpNet, id: &str, now: Epoch) -> Present {
        let Some(open) = self.open.get(&target).into_iter().flatten().rfind(|open| open.head.rule() == id)
        else {
            return Present::default();
        };
        let (_, seen, load) =
            Some(open.seen).filter(|seen| now - seen.0 <= PRESENT_SECONDS).unwrap_or_default();
        let limit = open.limits_in(now).first();
        let of_drops = limit.zip(open.dropping.volume).map(|(limit, dropped)| limit.load(dropped));
        let load = [load, of_drops].into_iter().flatten().reduce(f64::max);
        Present {
            seen: Figure { is_complete: seen.is_complete && !self.is_lacking, ..seen },
            dropping: open.dropping,
            load,
            limit: load.and(limit),
        }
    }

    /// What is known of some attacks and may not be saved yet.
    pub(crate) fn unsaved(&self, ids: &HashSet<&str>, now: Time) -> HashMap<RuleId, Record> {
        let found =
            self.open.values().flatten().filter(|open| ids.contains(&*open.head.id) && !open.awaits_peers);
        found.map(|open| (open.head.id.clone(), open.record(now, true, &self.edges))).collect()
    }

    /// The parts of records that are due to be saved.
    pub(crate) fn poll_records(&mut self, now: Time) -> Vec<Record> {
        let is_due = |since: Time, period_ms| !(0..period_ms).contains(&now.ms_since(since));
        let are_curves_due = is_due(self.curves_saved_at, SAVE_CURVE_MS);
        if are_curves_due {
            self.curves_saved_at = now;
        }
        let mut records = Vec::new();
        self.open.retain(|_, on_target| {
            on_target.retain_mut(|open| {
                if open.awaits_peers {
                    return true;
                }
                let first =
                    open.lead.as_ref().map_or(open.head.began_at.epoch(), |lead| *lead.epochs.start());
                let is_over = open.head.ended_at.is_some_and(|at| {
                    now.ms_since(at) >= LINGER_MS
                        && !(open.is_followed && self.schedule.awaits(first..=at.epoch()))
                });
                if is_over || are_curves_due || open.details_saved_at.is_none() {
                    let has_details = open.head.ended_at.is_some()
                        || open.details_saved_at.is_none_or(|at| is_due(at, SAVE_DETAILS_MS));
                    records.push(open.record(now, has_details, &self.edges));
                    open.curve = Curve::default();
                    open.details_saved_at = if has_details { Some(now) } else { open.details_saved_at };
                }
                !is_over
            });
            !on_target.is_empty()
        });
        records
    }
}

type Standing = BTreeMap<IpNet, Option<IpNet>>;

/// The widest of its row's other targets that lie inside an attack's.
fn widest_inside<'a>(standing: &'a Standing, open: &Open) -> impl Iterator<Item = IpNet> + use<'a> {
    let (target, row, mut last) = (open.head.target, open.row, None::<IpNet>);
    let inside = standing.range(target..).take_while(move |(inner, _)| target.contains(*inner));
    inside.filter_map(move |(inner, its_row)| {
        let is_widest = *inner != target && *its_row == row && last.is_none_or(|last| !last.contains(inner));
        is_widest.then(|| *last.insert(*inner))
    })
}

/// As in a reading, the floods on narrower targets are not this attack's. `None` if any of them was not counted.
fn own_traffic(window: &WindowCounts, standing: &Standing, open: &Open) -> Option<Counted> {
    let mut seen = window.targets.get(&open.head.target)?.clone();
    let mut is_exact = !window.inexact.contains(&open.head.target);
    for inner in widest_inside(standing, open) {
        is_exact &= !window.inexact.contains(&inner);
        for (class, theirs) in window.targets.get(&inner)? {
            if let Some((_, own)) = seen.iter_mut().find(|(own, _)| own == class) {
                *own = own.zip(*theirs, u64::saturating_sub);
            }
        }
    }
    let is_late = !window.is_complete || window.is_revised;
    Some(Counted { seen, is_complete: window.is_complete, is_exact, is_late })
}
