//! What proposed files would have blocked in the saved period.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodwall_attacks::{Record, Unwatched};
use floodwall_model::{
    BySubject, Class, ClassSet, Customers, Epoch, Level, Limit, Lookout, Row, RowId, Volume,
};
use ipnet::IpNet;

use super::super::{Peaks, Period, Reader};
use super::{Finding, MAY_BE_EXEMPT, MAY_BE_NEIGHBOURS, Trial};
use crate::Error;
use crate::routes::attacks::story_of;
use crate::routes::rule::Rule;

const MAY_BE_NARROWER: &str = "it may be the traffic of narrower targets that are blocked";
const MAY_BE_APART: &str = "its rows may have had their peaks in different seconds";
const OF_ALL_PROTOCOLS: &str = "only the peak of all protocols together was saved";

/// A row, a level, whether it is only an alert, and whether it is in doubt.
type Kind = (RowId, Level, bool, bool);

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
}

impl Replay {
    pub(super) fn new(trial: Arc<Trial>, unwatched: Unwatched) -> Self {
        let (total, rows, standing_for, found) = Default::default();
        Self { trial, unwatched, total, rows, standing_for, found }
    }

    /// A doubt adds nothing to the same finding that is sure.
    pub(super) fn into_findings(self) -> Vec<Finding> {
        let kinds = BTreeSet::from_iter(self.found.keys().copied());
        let telling = self.found.into_iter().filter(|&((row, level, is_alert, is_doubted), _)| {
            !is_doubted || !kinds.contains(&(row, level, is_alert, false))
        });
        telling.map(|(_, (finding, slices))| Finding { slices: slices.len(), ..finding }).collect()
    }

    pub(super) fn handle_attack(&mut self, record: &Record, period: &Period) -> Result<(), Error> {
        let (Record { head, details, .. }, Rule { level, crossed, .. }) = (record, story_of(record)?.rule);
        let flood = head.totals.flood.filter(|_| level.and_then(Lookout::of).is_none());
        let Some(((first, last), details)) = flood.zip(details.as_ref()) else { return Ok(()) };
        let total = crossed.filter(|_| level == Some(Level::Customer));
        let total =
            total.map(|it| Limit { pps: it.pps.unwrap_or(u64::MAX), bps: it.bps.unwrap_or(u64::MAX) });
        for slice in period.slices().filter(|slice| slice.start <= last && first < slice.end) {
            self.handle_flood(head.target, head.totals.peak, &details.vectors, slice.start);
            total.into_iter().for_each(|total| self.handle_crossed_total(head.target, total, slice.start));
        }
        Ok(())
    }

    /// A record has only its own target's part of a total. The whole was over the limit of that time, in one unit at least.
    fn handle_crossed_total(&mut self, target: IpNet, crossed: Limit, at: Epoch) {
        let is_no_higher =
            |id: &RowId| self.customers().row(*id).limits.total().is_some_and(|it| it.tighter(crossed) == it);
        if let Some(id) = self.customers().covering(target).filter(is_no_higher) {
            let [packets, bits] =
                [crossed.pps.checked_add(1), crossed.bps.checked_add(8)].map(Option::unwrap_or_default);
            self.add_total(id, Volume { packets, bytes: bits / 8 }, at, None);
        }
    }

    /// A flood gets the narrowest target that may be blocked.
    fn handle_flood(&mut self, target: IpNet, peak: Volume, vectors: &BTreeMap<Class, Volume>, at: Epoch) {
        let Some(id) = self.trial.plan.customers.covering(target) else { return };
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
        if let Some(finding) = over.min_by_key(|it| (it.alert.is_some() != is_spared, it.level)) {
            self.add(id, finding, None);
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
        let policy = Policy { trusted: vec!["192.0.2.9/32".parse().unwrap()], ..Policy::default() };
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
}
