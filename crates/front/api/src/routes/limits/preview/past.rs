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
use super::{ANY_AMOUNT, Finding, MAY_BE_EXEMPT, MAY_BE_HIDDEN, MAY_BE_NEIGHBOURS, Trial};
use crate::Error;
use crate::routes::attacks::story_of;
use crate::routes::rule::{Rule, Source};

const MAY_BE_NARROWER: &str = "it may be the traffic of narrower targets that are blocked";
const MAY_BE_APART: &str = "its rows may have had their peaks in different seconds";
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

/// Takes the records of attacks first, and then the saved peaks.
pub(super) struct Replay {
    trial: Arc<Trial>,
    unwatched: Unwatched,
    /// That of the slice which is being read.
    total: Volume,
    /// The peaks of that slice's rows that have totals, by customer.
    rows: BTreeMap<String, Vec<(RowId, Peaks)>>,
    /// The row that stands for each customer's total.
    standing_for: BTreeMap<String, RowId>,
    /// Each with the starts of its slices.
    found: BTreeMap<Kind, (Finding, BTreeSet<Epoch>)>,
    /// By row and slice, with the saved peaks to which it adds.
    hidden: BTreeMap<(RowId, Epoch), (AllHidden, Peaks)>,
}

impl Replay {
    pub(super) fn new(trial: Arc<Trial>, unwatched: Unwatched) -> Self {
        let (total, rows, standing_for, found, hidden) = Default::default();
        Self { trial, unwatched, total, rows, standing_for, found, hidden }
    }

    /// A doubt adds nothing to the same finding that is sure.
    pub(super) fn into_findings(mut self) -> Vec<Finding> {
        for ((id, at), (hidden, saved)) in std::mem::take(&mut self.hidden) {
            self.doubt_hidden(id, at, &hidden, saved);
        }
        let kinds = BTreeSet::from_iter(self.found.keys().copied());
        let telling = self.found.into_iter().filter(|&((row, level, is_alert, is_doubted), _)| {
            !is_doubted || !kinds.contains(&(row, level, is_alert, false))
        });
        telling.map(|(_, (finding, slices))| Finding { slices: slices.len(), ..finding }).collect()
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
            is_settled |= self.handle_flood(head.target, totals.peak, &details.vectors, slice.start);
            total
                .into_iter()
                .for_each(|total| self.handle_crossed_total(head.target, totals.peak, total, slice.start));
        }
        for slice in slices.iter().filter(|_| !is_settled) {
            self.hidden.entry((id, slice.start)).or_default().0.push(hidden.clone());
        }
    }

    /// A record has only its own target's part of a total. The whole was over the limit of that time, in one unit at least.
    fn handle_crossed_total(&mut self, target: IpNet, part: Volume, crossed: Limit, at: Epoch) {
        let is_no_higher =
            |id: &RowId| self.customers().row(*id).limits.total().is_some_and(|it| it.tighter(crossed) == it);
        if let Some(id) = self.customers().covering(target).filter(is_no_higher) {
            let [packets, bits] =
                [crossed.pps.checked_add(1), crossed.bps.checked_add(8)].map(Option::unwrap_or_default);
            self.add_total(id, Volume { packets, bytes: bits / 8 }.larger(part), at, None);
        }
    }

    /// A flood gets the narrowest target that may be blocked. Returns whether that settles what becomes of it.
    fn handle_flood(
        &mut self,
        target: IpNet,
        peak: Volume,
        vectors: &BTreeMap<Class, Volume>,
        at: Epoch,
    ) -> bool {
        let Some(id) = self.trial.plan.customers.covering(target) else { return true };
        let row = self.trial.plan.customers.row(id);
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
        let is_spared = self.trial.plan.policy.never_block.iter().any(|range| range.contains(&target));
        let finding = over.min_by_key(|it| (it.alert.is_some() != is_spared, it.level));
        let is_settled = is_spared || finding.as_ref().is_some_and(|it| it.alert.is_none());
        finding.into_iter().for_each(|finding| self.add(id, finding, None));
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
            self.add(id, Finding { peak, ..finding }, Some(MAY_BE_HIDDEN));
        }
    }

    fn add(&mut self, id: RowId, new: Finding, doubt: Option<&str>) {
        let (kind, peak, at) = ((id, new.level, new.alert.is_some(), doubt.is_some()), new.peak, new.first);
        let new = Finding { target: self.customers().row(id).prefix, doubt: doubt.map(String::from), ..new };
        let (held, slices) = self.found.entry(kind).or_insert((new, BTreeSet::new()));
        (held.peak, held.first, held.last) = (held.peak.larger(peak), held.first.min(at), held.last.max(at));
        slices.insert(at);
    }

    fn was_watched(&self, slice: &Range<Epoch>) -> bool {
        let in_force = &self.trial.in_force;
        (in_force.version == 1 || in_force.from <= slice.start) && !self.unwatched.touches(slice)
    }

    fn add_total(&mut self, id: RowId, peak: Volume, at: Epoch, doubt: Option<&str>) {
        if let Some(finding) = Finding::judge_total(self.customers().row(id), peak, at) {
            let id = *self.standing_for.entry(finding.customer.clone()).or_insert(id);
            self.add(id, finding, doubt);
        }
    }

    /// Adds what saved peaks show. If that is in doubt, the attacks' records settle it wherever it would have had one.
    fn add_saved(&mut self, id: RowId, slice: &Range<Epoch>, mut new: Finding, doubt: Option<&'static str>) {
        let (trial, row) = (&self.trial, self.trial.plan.customers.row(id));
        new.target = row.prefix;
        let is_spared = trial.plan.policy.never_block.iter().any(|net| net.contains(&row.prefix));
        if is_spared || new.level == Level::Prefix {
            new = new.under_policy(&trial.plan);
        }
        let doubt = doubt.or(trial.with_exempt.contains(&id).then_some(MAY_BE_EXEMPT));
        let doubt = doubt.or(new.rests_on_doubt(self.total).then_some(MAY_BE_NEIGHBOURS));
        if doubt.is_none() || !(trial.is_no_stricter(row) && self.was_watched(slice)) {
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
        let row = self.trial.plan.customers.row(id);
        if row.limits.total().is_some() {
            self.rows.entry(row.customer.clone()).or_default().push((id, peaks));
        }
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
        let trial = self.trial.clone();
        for rows in std::mem::take(&mut self.rows).into_values() {
            let (row, peaks) = (|id: &RowId| trial.plan.customers.row(*id), rows.iter().map(|(_, it)| it[2]));
            let is_blocked =
                |(id, peaks): &(RowId, Peaks)| over_limits(row(id), *peaks, 0).any(|it| it.alert.is_none());
            let is_plain = |it: &&(RowId, Peaks)| !is_blocked(it) && !trial.with_exempt.contains(&it.0);
            let least = rows.iter().filter(is_plain).map(|(_, it)| it[2]).fold(Volume::ZERO, Volume::larger);
            self.add_total(rows[0].0, least, slice.start, None);
            let hiding = rows.iter().filter_map(|(id, _)| self.hidden.get(&(*id, slice.start)));
            let hidden: Volume = hiding.flat_map(|(rules, _)| rules).map(|it| it.most).sum();
            let most = hidden + peaks.clone().sum();
            if hidden != Volume::ZERO
                && let Some(finding) = Finding::judge_total(row(&rows[0].0), most, slice.start)
            {
                let id = *self.standing_for.entry(finding.customer.clone()).or_insert(rows[0].0);
                self.add(id, Finding { peak: least, ..finding }, Some(MAY_BE_HIDDEN));
            }
            if !(self.was_watched(slice) && rows.iter().all(|(id, _)| trial.is_total_no_stricter(row(id)))) {
                let doubt = match rows.iter().find(|it| !is_plain(it)) {
                    Some(it) if is_blocked(it) => MAY_BE_NARROWER,
                    Some(_) => MAY_BE_EXEMPT,
                    None => MAY_BE_APART,
                };
                self.add_total(rows[0].0, peaks.sum(), slice.start, Some(doubt));
            }
        }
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
                "customer,prefix,host_pps,subnet_pps,udp_pps,customer_pps\nacme,10.0.0.0/22,{limits}"
            );
            let file = SourceFile { path: "customers.csv".into(), text };
            let (customers, policy) =
                (parse_customers(&file, &LimitTable::default()).unwrap(), policy.clone());
            Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy }
        });
        Replay::new(Trial::new(plan, in_force.into()).into(), Unwatched::default())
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
            replay.handle_flood("10.0.1.7/32".parse().unwrap(), packets(200_000), &BTreeMap::new(), 0);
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
