//! What proposed files would have blocked in the saved period.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use floodwall_attacks::{Record, Unwatched};
use floodwall_model::{BySubject, Class, ClassSet, Customers, Epoch, Level, RowId, Volume};
use ipnet::IpNet;

use super::super::{Peaks, Period, Reader};
use super::{Finding, MAY_BE_EXEMPT, MAY_BE_NEIGHBOURS, Trial};

const MAY_BE_NARROWER: &str = "it may be the traffic of narrower targets that are blocked";
const OF_ALL_PROTOCOLS: &str = "only the peak of all protocols together was saved";

/// A row, a level, whether it is only an alert, and whether it is in doubt.
type Kind = (RowId, Level, bool, bool);

/// Takes the records of attacks first, and then the saved peaks.
pub(super) struct Replay {
    trial: Arc<Trial>,
    unwatched: Unwatched,
    /// That of the slice which is being read.
    total: Volume,
    /// Each with the starts of its slices.
    found: BTreeMap<Kind, (Finding, BTreeSet<Epoch>)>,
}

impl Replay {
    pub(super) fn new(trial: Arc<Trial>, unwatched: Unwatched) -> Self {
        Self { trial, unwatched, total: Volume::ZERO, found: BTreeMap::new() }
    }

    /// A doubt adds nothing to the same finding that is sure.
    pub(super) fn into_findings(self) -> Vec<Finding> {
        let kinds = BTreeSet::from_iter(self.found.keys().copied());
        let telling = self.found.into_iter().filter(|&((row, level, is_alert, is_doubted), _)| {
            !is_doubted || !kinds.contains(&(row, level, is_alert, false))
        });
        telling.map(|(_, (finding, slices))| Finding { slices: slices.len(), ..finding }).collect()
    }

    pub(super) fn handle_attack(&mut self, Record { head, details, .. }: &Record, period: &Period) {
        if let (Some((first, last)), Some(details)) = (head.totals.flood, details) {
            for slice in period.slices().filter(|slice| slice.start <= last && first < slice.end) {
                self.handle_flood(head.target, head.totals.peak, &details.vectors, slice.start);
            }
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
        let was_watched = || {
            (trial.in_force.version == 1 || trial.in_force.from <= slice.start)
                && !self.unwatched.touches(slice)
        };
        if doubt.is_none() || !(trial.is_no_stricter(row) && was_watched()) {
            self.add(id, new, doubt);
        }
    }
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
        let over = Level::ALL.into_iter().zip(peaks).filter_map(|(level, peak)| {
            Finding::judge(row, level, row.target(level, row.prefix.addr()), peak, slice.start)
        });
        let mut over = Vec::from_iter(over);
        over.sort_by_key(|finding| finding.alert.is_some());
        over.dedup_by_key(|finding| finding.target);
        for (place, finding) in over.into_iter().enumerate() {
            if place == 0 || finding.alert.is_none() {
                self.add_saved(id, slice, finding, (place > 0).then_some(MAY_BE_NARROWER));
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
            let text = format!("customer,prefix,host_pps,subnet_pps,udp_pps\nacme,10.0.0.0/22,{limits}");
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
    fn a_blocked_host_hides_no_subnet_that_a_lower_limit_may_block() {
        let mut replay = replay("100k,300k,", "100k,9M,", &Policy::default());
        replay.handle_peaks(0, &(0..60), [500_000, 800_000, 1_300_000].map(packets));
        assert_eq!(blocks(replay), [(Level::Host, true), (Level::Subnet, false)]);
    }
}
