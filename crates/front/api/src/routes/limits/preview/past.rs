//! What proposed files would have blocked in the saved period.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodwall_attacks::{Record, Unwatched};
use floodwall_model::{
    Bounds, BySubject, Class, ClassSet, Customers, Epoch, Level, Limit, Lookout, Row, RowId, Volume,
    subnet_of,
};
use ipnet::IpNet;

use super::super::{Peaks, Period, Reader};
use super::total::{Part, Total};
use super::{ANY_AMOUNT, Finding, MAY_BE_EXEMPT, MAY_BE_HIDDEN, MAY_BE_NARROWER, MAY_BE_NEIGHBOURS, Trial};
use crate::Error;
use crate::routes::attacks::story_of;
use crate::routes::rule::{Rule, Source};

const OF_ALL_PROTOCOLS: &str = "only the peak of all protocols together was saved";

/// A row, a level, whether it is only an alert, and whether it is in doubt.
type Kind = (RowId, Level, bool, bool);

/// What a rule that the proposed limits would not surely make may have kept out of the export, in its busiest second.
struct Hidden {
    target: IpNet,
    most: Volume,
    /// What its record shows of all its traffic.
    peak: Bounds,
    /// The classes that it can have been.
    classes: ClassSet,
}

type AllHidden = Vec<Arc<Hidden>>;

/// What one slice shows of a row whose customer has a total.
#[derive(Default)]
struct Tally {
    /// The row's saved peak, and the most that its rules kept out of that.
    saved: Volume,
    hidden: Volume,
    /// The largest of its floods' peaks, and their sum.
    largest: Volume,
    recorded: Volume,
    /// The sum of the peaks of the floods that would get no rule of their own.
    unblocked: Volume,
    /// Some target in it may be over a limit of its own.
    has_narrower: bool,
    picked_for: Option<Limit>,
}

/// Takes the records of attacks first, and then the saved peaks.
pub(super) struct Replay {
    trial: Arc<Trial>,
    unwatched: Unwatched,
    /// That of the slice which is being read.
    total: Volume,
    /// By the start and the end of each slice that has yet to be judged.
    tallies: BTreeMap<(Epoch, Epoch), BTreeMap<RowId, Tally>>,
    /// The row that stands for each customer's total.
    standing_for: BTreeMap<String, RowId>,
    /// Each with the starts of its slices.
    found: BTreeMap<Kind, (Finding, BTreeSet<Epoch>)>,
    /// By row and slice, with the saved peaks to which it adds.
    hidden: BTreeMap<(RowId, Epoch), (AllHidden, Peaks)>,
}

impl Replay {
    pub(super) fn new(trial: Arc<Trial>, unwatched: Unwatched) -> Self {
        let (total, tallies, standing_for, found, hidden) = Default::default();
        Self { trial, unwatched, total, tallies, standing_for, found, hidden }
    }

    /// A doubt stands beside a sure finding of its kind, since that may be of a flood and the doubt of the usual traffic.
    pub(super) fn into_findings(mut self) -> Vec<Finding> {
        for (start, end) in Vec::from_iter(self.tallies.keys().copied()) {
            self.judge_totals(&(start..end), false);
        }
        for ((id, at), (hidden, saved)) in std::mem::take(&mut self.hidden) {
            self.doubt_hidden(id, at, &hidden, saved);
        }
        self.found
            .into_values()
            .map(|(finding, slices)| Finding { slices: slices.len(), ..finding })
            .collect()
    }

    pub(super) fn handle_attack(&mut self, record: &Record, period: &Period) -> Result<(), Error> {
        let Rule { level, crossed, origin, .. } = story_of(record)?.rule;
        let total = crossed.filter(|_| level == Some(Level::Customer));
        let total =
            total.map(|it| Limit { pps: it.pps.unwrap_or(u64::MAX), bps: it.bps.unwrap_or(u64::MAX) });
        if level.and_then(Lookout::of).is_none() {
            self.handle_record(record, origin == Source::Alert, total, period);
        }
        Ok(())
    }

    /// `total` is the limit on its customer's total, if that was the one crossed.
    fn handle_record(&mut self, record: &Record, is_alert: bool, total: Option<Limit>, period: &Period) {
        let (head, totals) = (&record.head, &record.head.totals);
        let Some((id, details)) = self.customers().covering(head.target).zip(record.details.as_ref()) else {
            return;
        };
        let is_counted = head.has_its_seconds();
        let named = details.vectors.keys().fold(totals.counted_together, |all, it| all | (*it).into());
        let hidden = Arc::new(Hidden {
            target: head.target,
            most: if is_counted { totals.hidden } else { ANY_AMOUNT },
            peak: Bounds { least: totals.peak, most: is_counted.then_some(totals.peak_at_most) },
            // Vectors are kept only of a flood's seconds.
            classes: if is_counted && totals.flood.is_some() { named } else { ClassSet::ALL },
        });
        let (first, last) = totals.flood.unwrap_or((Epoch::MAX, Epoch::MIN));
        let life = head.first_second()..head.ended_at.map_or(Epoch::MAX, |at| at.epoch() + 1);
        let slices = Vec::from_iter(period.slices().filter(|it| it.start < life.end && life.start < it.end));
        let mut is_settled = is_alert || hidden.most == Volume::ZERO;
        for slice in slices.iter().filter(|slice| slice.start <= last && first < slice.end) {
            is_settled |= self.handle_flood(head.target, hidden.peak, &details.vectors, slice);
            self.tally(id, slice, |it| it.picked_for = it.picked_for.or(total));
        }
        for slice in slices.iter().filter(|_| !is_alert) {
            self.tally(id, slice, |it| it.hidden += hidden.most);
        }
        for slice in slices.iter().filter(|_| !is_settled) {
            self.hidden.entry((id, slice.start)).or_default().0.push(hidden.clone());
        }
    }

    fn tally(&mut self, id: RowId, slice: &Range<Epoch>, change: impl FnOnce(&mut Tally)) {
        let row = self.trial.plan.customers.row(id);
        if row.limits.total().is_some() && !self.trial.is_spared(row.prefix) {
            change(self.tallies.entry((slice.start, slice.end)).or_default().entry(id).or_default());
        }
    }

    /// A flood gets the narrowest target that may be blocked. Returns whether that settles what becomes of it.
    fn handle_flood(
        &mut self,
        target: IpNet,
        Bounds { least: peak, most }: Bounds,
        vectors: &BTreeMap<Class, Volume>,
        slice: &Range<Epoch>,
    ) -> bool {
        let Some(id) = self.trial.plan.customers.covering(target) else { return true };
        let (row, at) = (self.trial.plan.customers.row(id), slice.start);
        let holds = |level: &Level| row.target(*level, target.addr()).contains(&target);
        // The vectors may have peaked in different seconds, so they are not added.
        let of = |classes: ClassSet| {
            let (own, others): (Vec<_>, Vec<_>) =
                vectors.iter().partition(|(class, _)| classes.contains(**class));
            let rest = peak.less(others.into_iter().map(|(_, volume)| *volume).sum());
            let is_all_named = vectors.values().copied().sum::<Volume>().packets >= peak.packets;
            let least = if is_all_named { rest } else { Volume::ZERO };
            own.into_iter().map(|(_, volume)| *volume).fold(least, Volume::larger)
        };
        let by_class = Finding::judge_classes(row, target, of, at).filter(|it| holds(&it.level));
        let by_level = Level::ALL.into_iter().filter(holds);
        let by_level =
            by_level.filter_map(|it| Finding::judge(row, it, row.target(it, target.addr()), peak, at));
        let over = by_level.chain(by_class).map(|finding| finding.under_policy(&self.trial.plan));
        // What goes to a never-block address counts towards no wider target.
        let is_spared = self.trial.is_spared(target);
        let finding = over.min_by_key(|it| (it.alert.is_some() != is_spared, it.level));
        let is_settled = is_spared || finding.as_ref().is_some_and(|it| it.alert.is_none());
        self.tally(id, slice, |it| {
            (it.largest, it.recorded) = (it.largest.larger(peak), it.recorded + peak);
            it.unblocked += if is_settled { Volume::ZERO } else { peak };
            it.has_narrower |= is_spared || finding.as_ref().is_some_and(Finding::is_over_chosen_limit);
        });
        let peak_at_most = most.map(|most| most.larger(peak));
        finding.into_iter().for_each(|finding| self.add(id, Finding { peak_at_most, ..finding }, None));
        is_settled
    }

    /// Adds the narrowest level at which a row was over a limit if all that its rules may have hidden came at once.
    fn doubt_hidden(&mut self, id: RowId, at: Epoch, hidden: &[Arc<Hidden>], saved: Peaks) {
        let (trial, mut by_subnet) = (self.trial.clone(), BTreeMap::<_, Volume>::new());
        let row = trial.plan.customers.row(id);
        for it in hidden {
            let subnet = Some(subnet_of(it.target.addr())).filter(|subnet| subnet.contains(&it.target));
            *by_subnet.entry(subnet).or_default() += it.most;
        }
        let (in_row, anywhere) =
            (by_subnet.values().copied().sum(), by_subnet.remove(&None).unwrap_or_default());
        let in_subnet = anywhere + by_subnet.into_values().fold(Volume::ZERO, Volume::larger);
        let at_host = |classes: ClassSet| {
            let each = hidden.iter().filter(|it| !(it.classes & classes).is_empty()).map(|it| {
                let is_host = it.target.prefix_len() == it.target.max_prefix_len();
                it.peak.most.filter(|_| is_host).unwrap_or(saved[0] + it.most)
            });
            each.fold(Volume::ZERO, Volume::larger)
        };
        let most = [at_host(ClassSet::ALL), saved[1] + in_subnet, saved[2] + in_row];
        let by_level = Level::ALL.into_iter().zip(most).filter_map(|(level, most)| {
            Finding::judge(row, level, row.target(level, hidden[0].target.addr()), most, at)
        });
        let over = by_level.chain(Finding::judge_classes(row, hidden[0].target.addr().into(), at_host, at));
        let over = over.map(|finding| finding.under_policy(&trial.plan));
        if let Some(finding) = over.min_by_key(|it| (it.alert.is_some(), it.level)) {
            let inside = hidden.iter().filter(|it| it.target.prefix_len() >= finding.target.prefix_len());
            let peak = inside.map(|it| it.peak.least).fold(saved[finding.level as usize], Volume::larger);
            self.add(id, Finding { peak, peak_at_most: None, ..finding }, Some(MAY_BE_HIDDEN));
        }
    }

    fn add(&mut self, id: RowId, new: Finding, doubt: Option<&str>) {
        let (kind, peak, at) = ((id, new.level, new.alert.is_some(), doubt.is_some()), new.peak, new.first);
        let new = Finding { target: self.customers().row(id).prefix, doubt: doubt.map(String::from), ..new };
        let most = new.peak_at_most;
        let (held, slices) = self.found.entry(kind).or_insert((new, BTreeSet::new()));
        held.peak_at_most = held.peak_at_most.zip(most).map(|(held, new)| held.larger(new));
        (held.peak, held.first, held.last) = (held.peak.larger(peak), held.first.min(at), held.last.max(at));
        slices.insert(at);
    }

    fn was_watched(&self, slice: &Range<Epoch>) -> bool {
        let in_force = &self.trial.in_force;
        (in_force.version == 1 || in_force.from <= slice.start) && !self.unwatched.touches(slice)
    }

    fn judge_totals(&mut self, slice: &Range<Epoch>, is_saved: bool) {
        let (trial, mut by_customer) = (self.trial.clone(), BTreeMap::<_, Vec<_>>::new());
        for (id, tally) in self.tallies.remove(&(slice.start, slice.end)).unwrap_or_default() {
            let row = trial.plan.customers.row(id);
            by_customer.entry(&row.customer).or_default().push((id, row, tally));
        }
        for (customer, rows) in by_customer {
            let tallies = || rows.iter().map(|(.., tally)| tally);
            let least = tallies().map(|it| it.saved.larger(it.largest)).fold(Volume::ZERO, Volume::larger);
            let most = tallies().map(|it| (it.saved + it.hidden).larger(it.recorded)).sum();
            let keeps_its_part = |(id, row, tally): &(RowId, &Row, Tally)| {
                !(tally.has_narrower || trial.with_exempt.contains(id)) || trial.is_no_stricter(row)
            };
            let total = Total {
                parts: rows.iter().map(|(id, row, tally)| self.part(*id, row, tally, slice.start)).collect(),
                is_one_second: false,
                counts_no_less: rows.iter().all(keeps_its_part) && !trial.shrunk.contains(customer),
                peak: Bounds { least, most: is_saved.then_some(most) },
            };
            // Detection found it under a total that was no higher, and no flood that it left out would count now.
            let was_under = rows.iter().all(|(_, row, tally)| {
                let had_no_attack = tally.recorded + tally.hidden == Volume::ZERO;
                tally.picked_for.is_none()
                    && trial.is_total_no_stricter(row)
                    && (had_no_attack || trial.all_limits(row, |new, old| new == old))
            });
            let is_hiding = rows.iter().any(|(id, ..)| self.hidden.contains_key(&(*id, slice.start)));
            let is_settled = was_under && !is_hiding && self.was_watched(slice);
            if let Some(mut finding) = total.judge(slice.start).filter(|it| !is_settled || it.doubt.is_none())
            {
                let id = *self.standing_for.entry(customer.clone()).or_insert(rows[0].0);
                let doubt = finding.doubt.take();
                self.add(id, finding, doubt.as_deref());
            }
        }
    }

    fn part<'a>(&self, id: RowId, row: &'a Row, tally: &Tally, at: Epoch) -> Part<'a> {
        let hiding = self.hidden.get(&(id, at)).into_iter().flat_map(|(rules, _)| rules);
        let hidden: Volume = hiding.map(|it| it.most).sum();
        let (least, doubt) = if tally.has_narrower {
            (Volume::ZERO, Some(MAY_BE_NARROWER))
        } else if self.trial.with_exempt.contains(&id) {
            (tally.largest, Some(MAY_BE_EXEMPT))
        } else {
            (tally.saved.larger(tally.largest), (hidden != Volume::ZERO).then_some(MAY_BE_HIDDEN))
        };
        let most = (tally.saved + hidden).larger(tally.unblocked);
        Part { row, least, most, doubt, picked_for: tally.picked_for }
    }

    /// Adds what saved peaks show. If that is in doubt, the attacks' records settle it wherever it would have had one.
    fn add_saved(&mut self, id: RowId, slice: &Range<Epoch>, mut new: Finding, doubt: Option<&'static str>) {
        self.tally(id, slice, |it| it.has_narrower |= new.is_over_chosen_limit());
        let (trial, row) = (&self.trial, self.trial.plan.customers.row(id));
        new.target = row.prefix;
        if trial.is_spared(row.prefix) || new.level == Level::Prefix {
            new = new.under_policy(&trial.plan);
        }
        let doubt = doubt.or(trial.with_exempt.contains(&id).then_some(MAY_BE_EXEMPT));
        let doubt = doubt.or(new.rests_on_doubt(self.total).then_some(MAY_BE_NEIGHBOURS));
        if doubt.is_none() || !(trial.is_no_stricter_at(row, new.level) && self.was_watched(slice)) {
            self.add(id, new, doubt);
        }
    }
}

fn over_limits(row: &Row, peaks: Peaks, at: Epoch) -> impl Iterator<Item = Finding> {
    let levels = Level::ALL.into_iter().zip(peaks);
    levels.filter_map(move |(level, peak)| {
        Finding::judge(row, level, row.target(level, row.prefix.addr()), peak, at)
    })
}

impl Reader for Replay {
    fn customers(&self) -> &Customers {
        &self.trial.plan.customers
    }

    fn handle_total(&mut self, total: Volume) {
        self.total = total;
    }

    fn handle_peaks(&mut self, id: RowId, slice: &Range<Epoch>, peaks: Peaks) {
        self.hidden.entry((id, slice.start)).and_modify(|(_, saved)| *saved = peaks);
        self.tally(id, slice, |it| it.saved = peaks[2]);
        let row = self.trial.plan.customers.row(id);
        let mut over = Vec::from_iter(over_limits(row, peaks, slice.start));
        over.sort_by_key(|finding| finding.alert.is_some());
        over.dedup_by_key(|finding| finding.target);
        for (place, finding) in over.into_iter().enumerate() {
            if place == 0 || finding.alert.is_none() {
                self.add_saved(id, slice, finding, (place > 0).then_some(MAY_BE_NARROWER));
            }
        }
    }

    fn end_slice(&mut self, slice: &Range<Epoch>) {
        self.judge_totals(slice, true);
    }

    fn handle_subjects(&mut self, id: RowId, slice: &Range<Epoch>, peaks: Result<&BySubject, Volume>) {
        let row = self.trial.plan.customers.row(id);
        let of = |classes| peaks.map_or_else(|of_all| of_all, |it| it.of(classes).unwrap_or_default());
        if let Some(finding) = Finding::judge_classes(row, row.prefix, of, slice.start) {
            self.add_saved(id, slice, finding, peaks.is_err().then_some(OF_ALL_PROTOCOLS));
        }
    }
}

#[cfg(test)]
mod tests {
    use floodwall_config::{LimitTable, SourceFile, parse_customers};
    use floodwall_model::{Plan, Policy};

    use super::*;

    fn packets(packets: u64) -> Volume {
        Volume { packets, bytes: 0 }
    }

    /// Each plan gives a /22 its `host_pps`, `subnet_pps` and `udp_pps`.
    fn replay(proposed: &str, in_force: &str, policy: &Policy) -> Replay {
        let [plan, in_force] = [proposed, in_force].map(|limits| {
            let text = format!(
                "customer,prefix,host_pps,subnet_pps,udp_pps,customer_pps,customer_bps\nacme,10.0.0.0/22,{limits}"
            );
            let file = SourceFile { path: "customers.csv".into(), text };
            let (customers, policy) =
                (parse_customers(&file, &LimitTable::default()).unwrap(), policy.clone());
            Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy }
        });
        Replay::new(Trial::new(plan, in_force.into()).into(), Unwatched::default())
    }

    /// A host's flood, and the total for which it was picked.
    fn flood(replay: &mut Replay, pps: u64, total: Option<Limit>) {
        let (host, peak) = ("10.0.1.7/32".parse().unwrap(), Bounds::exactly(packets(pps)));
        replay.handle_flood(host, peak, &[(Class::Udp, peak.least)].into(), &(0..60));
        replay.tally(0, &(0..60), |it| it.picked_for = total);
    }

    /// The level of each block, and whether it is sure.
    fn blocks(replay: Replay) -> Vec<(Level, bool)> {
        let blocks = replay.into_findings().into_iter().filter(|it| it.alert.is_none());
        blocks.map(|it| (it.level, it.doubt.is_none())).collect()
    }

    #[test]
    fn saved_udp_traffic_is_tried_against_a_limit_on_udp() {
        for (class, expected) in [
            (Some(Class::Udp), &[(Level::Host, true)][..]),
            (Some(Class::Tcp), &[]),
            (None, &[(Level::Host, false)]),
        ] {
            let (mut replay, mut saved) =
                (replay("1M,9M,100k", "1M,9M,", &Policy::default()), BySubject::default());
            let saved = class.map(|class| saved.add(class, packets(150_000))).map(|()| saved);
            replay.handle_peaks(0, &(0..60), [packets(150_000); 3]);
            replay.handle_subjects(0, &(0..60), saved.as_ref().ok_or(packets(150_000)));
            assert_eq!(blocks(replay), expected);
        }
    }

    #[test]
    fn a_flood_that_the_edges_hid_is_tried_at_its_recorded_size() {
        for (limits, expected) in [
            ("100k,9M,", &[(Level::Host, true)][..]),
            ("300k,9M,", &[]),
            ("1M,150k,", &[(Level::Subnet, true)]),
        ] {
            let mut replay = replay(limits, "50k,9M,", &Policy::default());
            flood(&mut replay, 200_000, None);
            replay.handle_peaks(0, &(0..60), [packets(70_000); 3]);
            assert_eq!(blocks(replay), expected);
        }
    }

    #[test]
    fn traffic_that_may_be_trusted_is_never_a_sure_block_and_none_if_it_raised_no_attack_under_the_same_limit()
     {
        let policy = Policy { trusted: vec!["192.0.2.9/32".parse().unwrap()].into(), ..Policy::default() };
        for (in_force, expected) in [("100k,9M,", &[][..]), ("900k,9M,", &[(Level::Host, false)])] {
            let mut replay = replay("100k,9M,", in_force, &policy);
            replay.handle_peaks(0, &(0..60), [packets(500_000); 3]);
            assert_eq!(blocks(replay), expected);
        }
    }

    #[test]
    fn beside_a_trusted_source_a_raised_host_limit_leaves_its_subnet_open() {
        let policy = Policy { trusted: vec!["192.0.2.9/32".parse().unwrap()].into(), ..Policy::default() };
        let mut replay = replay("1M,1200k,", "200k,1200k,", &policy);
        replay.handle_peaks(0, &(0..60), [500_000, 2_000_000, 2_000_000].map(packets));
        assert_eq!(blocks(replay), [(Level::Subnet, false)]);
    }

    #[test]
    fn a_recorded_flood_is_no_sure_block_once_another_source_is_trusted() {
        for (source, is_sure) in [("192.0.2.9/32", false), ("2001:db8::/32", true)] {
            let mut replay = replay("100k,9M,", "100k,9M,", &Policy::default());
            let (mut plan, in_force) = (replay.trial.plan.clone(), replay.trial.in_force.clone());
            plan.policy.trusted = vec![source.parse().unwrap()].into();
            flood(&mut replay, 200_000, None);
            let found = Trial::new(plan, in_force).doubt_newly_trusted(replay.into_findings());
            assert_eq!(found[0].doubt.is_none(), is_sure);
        }
    }

    #[test]
    fn the_sum_of_a_subnets_light_hosts_is_no_hosts_block() {
        for (in_force, total, expected) in [
            ("900k,9M,", 1_000_000, &[(Level::Host, true)][..]),
            ("900k,9M,", 9_000_000_000, &[(Level::Host, false)]),
            ("100k,9M,", 9_000_000_000, &[]),
        ] {
            let mut replay = replay("100k,9M,", in_force, &Policy::default());
            replay.handle_total(packets(total));
            replay.handle_peaks(0, &(0..60), [packets(500_000); 3]);
            assert_eq!(blocks(replay), expected);
        }
    }

    #[test]
    fn a_total_is_surely_crossed_by_one_rows_peak_and_perhaps_by_the_sum_of_several() {
        for (peak, expected) in
            [(60_000, &[][..]), (90_000, &[(Level::Customer, false)]), (160_000, &[(Level::Customer, true)])]
        {
            let mut replay = replay("1M,9M,,150k\nacme,10.1.0.0/22", "1M,9M,", &Policy::default());
            (0..2).for_each(|row| replay.handle_peaks(row, &(0..60), [packets(peak); 3]));
            replay.end_slice(&(0..60));
            assert_eq!(blocks(replay), expected);
        }
    }

    #[test]
    fn a_total_that_was_crossed_is_tried_in_the_unit_that_was_over_and_a_raised_one_is_left_open() {
        for (total, expected) in [("400k", Some(true)), ("450k", Some(false)), ("600k", None)] {
            let [proposed, in_force] = [total, "400k"].map(|it| format!("1M,9M,,{it}\nacme,10.1.0.0/22"));
            let mut replay = replay(&proposed, &in_force, &Policy::default());
            flood(&mut replay, 262_500, Some(Limit { pps: 400_000, bps: 100_000_000_000 }));
            (0..2).for_each(|row| replay.handle_peaks(row, &(0..60), [packets(262_500); 3]));
            replay.end_slice(&(0..60));
            let found = replay.into_findings().into_iter().find(|it| it.level == Level::Customer);
            let found = found.map(|it| (it.doubt.is_none(), it.peak, it.peak_at_most));
            assert_eq!(found, expected.map(|is_sure| (is_sure, packets(400_001), Some(packets(525_000)))));
        }
    }

    #[test]
    fn a_recorded_flood_counts_towards_a_total_unless_a_limit_of_its_own_takes_it() {
        for (limits, level) in [("1M,9M,,400k", Level::Customer), ("1M,9M,200k,400k", Level::Host)] {
            let mut replay = replay(limits, "200k,9M,", &Policy::default());
            flood(&mut replay, 600_000, None);
            replay.handle_peaks(0, &(0..60), [packets(236_000); 3]);
            replay.end_slice(&(0..60));
            let found =
                Vec::from_iter(replay.into_findings().into_iter().map(|it| (it.level, it.peak, it.doubt)));
            assert_eq!(found, [(level, packets(600_000), None)]);
        }
    }

    #[test]
    fn a_known_flood_hides_no_doubt_about_the_usual_traffic() {
        let mut replay =
            replay("1M,9M,,400k\nacme,10.1.0.0/22\nacme,10.2.0.0/22", "1M,9M,", &Policy::default());
        flood(&mut replay, 900_000, None);
        for slice in [0..60, 60..120] {
            (0..3).for_each(|row| replay.handle_peaks(row, &slice, [packets(150_000); 3]));
            replay.end_slice(&slice);
        }
        assert_eq!(blocks(replay), [(Level::Customer, true), (Level::Customer, false)]);
    }

    #[test]
    fn a_total_that_is_blocked_beside_a_peak_under_its_limit_says_why() {
        let limits = "1M,9M,,680k,1G\nacme,10.1.0.0/22";
        let mut replay = replay(limits, limits, &Policy::default());
        flood(&mut replay, 303_000, Some(Limit { pps: 680_000, bps: 1_000_000_000 }));
        let found = super::super::Findings::new(replay.into_findings(), 9).findings;
        assert!(found[0].peak == packets(303_000) && found[0].note.is_some(), "{found:?}");
    }

    #[test]
    fn a_blocked_host_hides_no_subnet_that_a_lower_limit_may_block() {
        let mut replay = replay("100k,300k,", "100k,9M,", &Policy::default());
        replay.handle_peaks(0, &(0..60), [500_000, 800_000, 1_300_000].map(packets));
        assert_eq!(blocks(replay), [(Level::Host, true), (Level::Subnet, false)]);
    }

    /// A host's rule, whose edge exported the flood's first 70 kpps. Its neighbours get 200 kpps.
    fn blocks_behind(
        limits: &str,
        totals: impl FnOnce(&mut floodwall_attacks::Totals),
    ) -> Vec<(Level, bool)> {
        let head = serde_json::json!({
            "id": "r", "target": "10.0.1.7/32", "customer": "acme", "began_at": 1000, "ended_at": 5000, "counts_from": 0,
            "updated_at": 5000, "totals": floodwall_attacks::Totals::default(), "is_abandoned": false, "gist": floodwall_attacks::Gist::default(),
        });
        let (head, details) = (serde_json::from_value(head).unwrap(), Some(Default::default()));
        let mut record = Record { head, details, curve: Default::default() };
        (record.head.totals.flood, record.head.totals.peak) = (Some((1, 3)), packets(70_000));
        totals(&mut record.head.totals);
        let mut replay = replay(limits, "50k,9M,", &Policy::default());
        replay.handle_record(&record, false, None, &Period { epochs: 0..60, slice_seconds: 60 });
        replay.handle_peaks(0, &(0..60), [70_000, 270_000, 270_000].map(packets));
        blocks(replay)
    }

    #[test]
    fn a_flood_that_no_edge_counted_may_be_over_any_limit() {
        assert_eq!(blocks_behind("5M,9M,", |totals| totals.was_uncounted = true), [(Level::Host, false)]);
        assert_eq!(blocks_behind("60k,9M,", |totals| totals.was_uncounted = true), [(Level::Host, true)]);
        assert_eq!(blocks_behind("5M,9M,", |_| {}), []);
    }

    #[test]
    fn posted_drops_leave_open_every_limit_between_their_two_ends() {
        for (limits, expected) in [
            ("300k,9M,", &[(Level::Host, false)][..]),
            ("450k,9M,", &[]),
            ("450k,9M,100k", &[(Level::Host, false)]),
            ("450k,400k,", &[(Level::Subnet, false)]),
            ("450k,600k,450k", &[]),
        ] {
            let found = blocks_behind(limits, |totals| {
                [totals.peak, totals.peak_at_most, totals.hidden] = [230_000, 430_000, 230_000].map(packets);
                totals.counted_together = ClassSet::ALL;
            });
            assert_eq!(found, expected, "{limits}");
        }
    }
}
