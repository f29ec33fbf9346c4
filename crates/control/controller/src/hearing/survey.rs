//! What the collectors and the replicas now say of each export, held against the record.
//!
//! A proof needs every shard to have compared two exports while it heard both. It then stands until something refutes it, so
//! it outlasts the silence of either collector.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;

use floodwall_model::routers::ExportKind;
use floodwall_model::{ExporterState, NodeName, Plan, Reception};
use floodwall_wire::dual::{Comparison, Export, Kinships};

use super::{Hearing, News, StandIns};

/// A collector that starts on an empty disk has been given its routers back by then.
const RECOLLECTED_MS: i64 = 5_000;
/// One that has not named a router for as long as a silent one is awaited has lost it for good.
const GONE_MS: i64 = 600_000;

/// A collector's last report.
#[derive(Clone)]
pub(super) struct Report {
    /// For how long it has been connected and serving, if it is.
    pub(super) up_for_ms: Option<i64>,
    pub(super) routers: BTreeMap<IpAddr, Reception>,
}

/// Whether one collector gets all that another does of a router. The best that any of its addresses gets holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Refuted,
    Unknown,
    Proved,
}

pub(super) struct Survey {
    plan: Arc<Plan>,
    reports: BTreeMap<NodeName, Report>,
    /// What the replicas say. Most say the same, and that is here once.
    comparisons: Vec<Arc<Comparison>>,
    /// The place there of each shard's connected replicas.
    shards: Vec<Vec<usize>>,
    /// The collectors that report each address.
    receivers: BTreeMap<IpAddr, Vec<NodeName>>,
    /// For each address of a declared router, those whose export can stand for its own.
    declared: BTreeMap<IpAddr, Vec<IpAddr>>,
}

impl Survey {
    pub(super) fn new(
        plan: Arc<Plan>,
        reports: BTreeMap<NodeName, Report>,
        comparisons: &BTreeMap<NodeName, Arc<Comparison>>,
    ) -> Self {
        let mut distinct = Vec::<Arc<Comparison>>::new();
        let mut place = |own: &Arc<Comparison>| {
            distinct.iter().position(|it| it == own).unwrap_or_else(|| {
                distinct.push(own.clone());
                distinct.len() - 1
            })
        };
        let of_shard =
            |shard| plan.replicas(shard).filter_map(|it| comparisons.get(&it.name)).map(&mut place).collect();
        let shards = (0..plan.shards).map(of_shard).collect();
        let mut receivers = BTreeMap::<_, Vec<_>>::new();
        for (name, report) in &reports {
            report.routers.keys().for_each(|router| receivers.entry(*router).or_default().push(name.clone()));
        }
        let declared = plan.policy.exporters.routers.iter().filter_map(|it| Some((it, it.exports?)));
        let declared = declared.flat_map(|(router, kind)| {
            let copies = Vec::from_iter(router.addresses().filter(|_| kind == ExportKind::Copies));
            router.addresses().map(move |address| (address, copies.clone()))
        });
        Self { comparisons: distinct, shards, declared: declared.collect(), receivers, reports, plan }
    }

    /// What the leader should commit.
    pub(super) fn news(&self, record: &Hearing) -> News {
        let mut news = News { based_on: record.version, ..News::default() };
        for (name, report) in &self.reports {
            let known = record.collectors.get(name);
            if known.is_none() && report.up_for_ms < Some(RECOLLECTED_MS) {
                continue;
            }
            let recorded = known.into_iter().flat_map(|it| it.keys());
            let routers = BTreeSet::from_iter(recorded.chain(report.routers.keys()).copied());
            let changes = BTreeMap::from_iter(routers.into_iter().filter_map(|router| {
                let old = known.and_then(|it| it.get(&router));
                let new = (!self.has_left(report, router, old.is_some()))
                    .then(|| self.stand_ins(name, router, old));
                (new.as_ref() != old).then_some((router, new))
            }));
            if known.is_none() || !changes.is_empty() {
                news.collectors.insert(name.clone(), changes);
            }
        }
        News { kinships: self.findings(record), ..news }
    }

    /// The record with only the stand-ins that can be relied on at this moment, and with the routers that it has yet to get.
    pub(super) fn doubt(&self, record: &Hearing) -> Hearing {
        let mut doubted = record.clone();
        for (name, routers) in &mut doubted.collectors {
            let routers = Arc::make_mut(routers);
            let reported = self.reports.get(name).into_iter().flat_map(|it| &it.routers);
            for (router, _) in reported.filter(|(_, it)| it.state != ExporterState::Gone) {
                routers.entry(*router).or_default();
            }
            for (router, stand_ins) in routers {
                stand_ins.retain(|other| self.is_reliable(name, *router, other));
            }
        }
        doubted
    }

    /// Whether waiting a few seconds could change what is recorded of a collector's router.
    pub(super) fn may_change(
        &self,
        name: &NodeName,
        router: IpAddr,
        stays: impl Fn(&NodeName) -> bool,
    ) -> bool {
        let mut others =
            self.others(name, router).into_iter().filter(|other| stays(other) && self.serves(other));
        others.any(|other| self.verdict(name, router, &other) != Verdict::Refuted)
            || self.reports.get(name).is_some_and(|it| self.has_left(it, router, true))
    }

    fn has_left(&self, report: &Report, router: IpAddr, is_recorded: bool) -> bool {
        match report.routers.get(&router) {
            Some(it) => it.state == ExporterState::Gone && (report.up_for_ms.is_some() || !is_recorded),
            None => report.up_for_ms >= Some(GONE_MS) || self.plan.policy.exporters.admit(router).is_none(),
        }
    }

    fn stand_ins(&self, name: &NodeName, router: IpAddr, old: Option<&StandIns>) -> StandIns {
        let was = |other: &NodeName| old.is_some_and(|it| it.contains(other));
        let mut all = self.others(name, router);
        all.extend(old.into_iter().flatten().cloned());
        all.retain(|other| match self.verdict(name, router, other) {
            Verdict::Unknown => was(other),
            verdict => verdict == Verdict::Proved,
        });
        all
    }

    /// The addresses whose export can stand for a router's.
    fn addresses(&self, router: IpAddr) -> Vec<IpAddr> {
        self.declared.get(&router).cloned().unwrap_or_else(|| vec![router])
    }

    fn others(&self, name: &NodeName, router: IpAddr) -> StandIns {
        let receivers = self.addresses(router).into_iter().filter_map(|it| self.receivers.get(&it));
        receivers.flatten().filter(|other| *other != name).cloned().collect()
    }

    /// What a running collector says of an export.
    fn reception(&self, name: &NodeName, router: IpAddr) -> Option<&Reception> {
        self.reports.get(name).filter(|it| it.up_for_ms.is_some())?.routers.get(&router)
    }

    fn verdict(&self, name: &NodeName, router: IpAddr, other: &NodeName) -> Verdict {
        let own = self.reception(name, router).filter(|it| it.state == ExporterState::Live);
        let by_address = |address| {
            let (ours, theirs) = ((router, name.clone()), (address, other.clone()));
            let mut all = self.comparisons.iter();
            if all.any(|it| it.lesser.contains(&theirs) && it.compared.contains(&theirs)) {
                return Verdict::Refuted;
            }
            let is_compared = |it: &Comparison| it.compared.contains(&ours) && it.compared.contains(&theirs);
            match (own, self.reception(other, address)) {
                (_, Some(it)) if it.state == ExporterState::Gone => Verdict::Refuted,
                (None, _) | (_, None) => Verdict::Unknown,
                (_, Some(it)) if it.state == ExporterState::WarmingUp => Verdict::Unknown,
                (_, Some(it)) if it.state == ExporterState::Silent || !it.is_readable => Verdict::Refuted,
                (Some(own), Some(it)) if own.records_per_second > 1 && it.records_per_second == 0 => {
                    Verdict::Refuted
                }
                // The replicas know nothing of an export that has only counters or templates.
                (Some(own), _) if own.is_readable && !own.has_had_records => Verdict::Proved,
                _ if self.do_most_of_each_shard(is_compared) => Verdict::Proved,
                _ => Verdict::Unknown,
            }
        };
        self.addresses(router).into_iter().map(by_address).max().unwrap_or(Verdict::Refuted)
    }

    /// Whether a recorded stand-in gets the export now. While the first collector is busy with it, the proof must be fresh.
    fn is_reliable(&self, name: &NodeName, router: IpAddr, other: &NodeName) -> bool {
        let is_whole = |address| {
            self.reception(other, address).is_some_and(|it| it.state == ExporterState::Live && it.is_readable)
                && self.comparisons.iter().all(|it| !it.lesser.contains(&(address, other.clone())))
        };
        let is_busy = self.reception(name, router).is_some_and(|it| it.records_per_second > 0);
        self.serves(other)
            && self.addresses(router).into_iter().any(is_whole)
            && self.verdict(name, router, other) >= if is_busy { Verdict::Proved } else { Verdict::Unknown }
    }

    /// Whether a collector runs and has had routers, but cannot hand its counts to some shard.
    pub(super) fn is_stranded(&self, collector: &NodeName) -> bool {
        self.reports.get(collector).is_some_and(|it| it.up_for_ms.is_some() && !it.routers.is_empty())
            && !self.serves(collector)
    }

    fn serves(&self, collector: &NodeName) -> bool {
        self.reports.get(collector).is_some_and(|it| it.up_for_ms.is_some())
            && self.do_most_of_each_shard(|it| !it.unheard.contains(collector))
    }

    fn do_most_of_each_shard(&self, holds: impl Fn(&Comparison) -> bool) -> bool {
        let holds = Vec::from_iter(self.comparisons.iter().map(|it| holds(it)));
        self.shards
            .iter()
            .all(|replicas| 2 * replicas.iter().filter(|it| holds[**it]).count() > replicas.len())
    }

    /// The latest finding on each pair of recorded exports, where that overturns the record's.
    fn findings(&self, record: &Hearing) -> Kinships {
        let is_recorded = |it: &Export| {
            record.collectors.get(&it.collector).is_some_and(|all| all.contains_key(&it.exporter))
        };
        let mut all = Vec::from_iter(self.comparisons.iter().flat_map(|it| &it.findings));
        all.retain(|(pair, fact)| pair.iter().all(is_recorded) && fact.overturns(record.kinships.get(*pair)));
        all.sort_by_key(|(_, fact)| fact.since);
        all.into_iter().map(|(pair, fact)| (pair.clone(), *fact)).collect()
    }
}

#[cfg(test)]
mod tests {
    use floodwall_fakes::member;
    use floodwall_model::{Policy, Role};

    use super::*;
    use crate::hearing::Departures;

    const BUSY: Reception = Reception {
        state: ExporterState::Live,
        is_readable: true,
        records_per_second: 900,
        has_had_records: true,
    };

    fn router(nth: u32) -> IpAddr {
        std::net::Ipv4Addr::from_bits(0x7f00_0000 + nth).into()
    }

    fn collector(nth: u32) -> NodeName {
        format!("collector-{}", nth % 200).into()
    }

    /// Each of 2,000 routers exports to two of 200 collectors, and 16 shards have compared them all.
    struct Tier1 {
        plan: Arc<Plan>,
        reports: BTreeMap<NodeName, Report>,
        comparisons: BTreeMap<NodeName, Arc<Comparison>>,
        record: Hearing,
    }

    impl Tier1 {
        fn new() -> Self {
            let replicas = Vec::from_iter(
                (0..48).map(|it| member(&format!("replica-{it}"), Role::Aggregator, Some(it / 3))),
            );
            let mut members =
                Vec::from_iter((0..200).map(|it| member(&collector(it), Role::Collector, None)));
            members.extend(replicas.clone());
            let (customers, policy) = (Vec::new().into(), Policy::default());
            let plan = Arc::new(Plan {
                version: 1,
                from: 0,
                customers,
                shards: 16,
                members: members.into(),
                policy,
            });
            let compared = BTreeSet::from_iter(
                (0..2000).flat_map(|it| [it, it + 1].map(|at| (router(it), collector(at)))),
            );
            let mut reports = BTreeMap::new();
            for (router, collector) in compared.clone() {
                let report = Report { up_for_ms: Some(60_000), routers: BTreeMap::new() };
                reports.entry(collector).or_insert(report).routers.insert(router, BUSY);
            }
            let comparison = Comparison { compared, ..Comparison::default() };
            let comparisons = replicas.into_iter().map(|it| (it.name, comparison.clone().into())).collect();
            Self { plan, reports, comparisons, record: Hearing::default() }
        }

        /// Commits a survey's news, and returns how many exports those name.
        fn survey(&mut self) -> usize {
            let news =
                Survey::new(self.plan.clone(), self.reports.clone(), &self.comparisons).news(&self.record);
            let exports = news.collectors.values().map(BTreeMap::len).sum();
            self.record.apply(news);
            exports
        }

        fn can_spare(&self, nth: u32) -> bool {
            self.record
                .unheard(&Departures::of_nodes(&self.plan, &[collector(nth)].into()), |_| false)
                .is_empty()
        }

        fn report(&mut self, nth: u32) -> &mut Report {
            self.reports.get_mut(&collector(nth)).unwrap()
        }
    }

    #[test]
    fn only_changes_are_committed_and_no_silence_or_restart_is_one() {
        let mut cluster = Tier1::new();
        assert!(!cluster.can_spare(0));
        assert_eq!([cluster.survey(), cluster.survey()], [4000, 0]);
        cluster.comparisons.clear();
        cluster.reports.remove(&collector(0));
        cluster.report(5).routers.clear();
        cluster.report(9).up_for_ms = None;
        for nth in [20, 21] {
            cluster.report(nth).routers.get_mut(&router(20)).unwrap().state = ExporterState::Silent;
        }
        assert_eq!((cluster.survey(), cluster.can_spare(0)), (0, true));
        cluster.report(31).routers.insert(router(30), Reception::MOVED);
        assert_eq!((cluster.survey(), cluster.can_spare(30), cluster.can_spare(31)), (2, false, true));
    }

    #[test]
    fn a_proof_needs_most_running_replicas_of_every_shard_and_one_replica_can_refute_it() {
        let mut cluster = Tier1::new();
        let whole = cluster.comparisons.insert("replica-0".into(), Arc::default()).unwrap();
        cluster.comparisons.remove("replica-1");
        cluster.survey();
        assert!(!cluster.can_spare(0));
        cluster.comparisons.insert("replica-1".into(), whole.clone());
        cluster.survey();
        assert!(cluster.can_spare(0));
        let lesser = [(router(0), collector(1))].into();
        cluster
            .comparisons
            .insert("replica-47".into(), Comparison { lesser, ..Comparison::clone(&whole) }.into());
        assert_eq!((cluster.survey(), cluster.can_spare(0), cluster.can_spare(1)), (1, false, true));
    }

    #[test]
    fn a_proved_stand_in_that_is_down_or_cut_off_is_not_relied_on() {
        let mut cluster = Tier1::new();
        cluster.survey();
        cluster.report(1).up_for_ms = None;
        cluster.report(20).up_for_ms = None;
        for replica in ["replica-3", "replica-4"] {
            Arc::make_mut(cluster.comparisons.get_mut(replica).unwrap()).unheard.push(collector(11));
        }
        cluster.record = Survey::new(cluster.plan.clone(), cluster.reports.clone(), &cluster.comparisons)
            .doubt(&cluster.record);
        assert_eq!([0, 10, 20].map(|it| cluster.can_spare(it)), [false, false, true]);
    }

    #[test]
    fn a_stand_in_that_the_same_plan_replaces_is_not_relied_on() {
        let mut cluster = Tier1::new();
        cluster.survey();
        let can_retire_beside = |replaced| {
            let mut members =
                Vec::from_iter(cluster.plan.members.iter().filter(|it| it.name != collector(10)).cloned());
            members
                .iter_mut()
                .filter(|it| it.name == collector(replaced))
                .for_each(|it| it.key_generation += 1);
            let plan = Plan { members: members.into(), ..Plan::clone(&cluster.plan) };
            cluster.record.unheard(&Departures::between(&cluster.plan, &plan), |_| false).is_empty()
        };
        assert_eq!([11, 50].map(can_retire_beside), [false, true]);
    }

    #[test]
    fn a_running_collector_is_stranded_while_a_shard_is_down() {
        let mut cluster = Tier1::new();
        cluster.report(1).up_for_ms = None;
        for (replica, is_stranded) in [("replica-3", false), ("replica-4", false), ("replica-5", true)] {
            cluster.comparisons.remove(replica);
            let survey = Survey::new(cluster.plan.clone(), cluster.reports.clone(), &cluster.comparisons);
            assert_eq!([0, 1].map(|it| survey.is_stranded(&collector(it))), [is_stranded, false]);
        }
    }

    #[test]
    fn news_that_was_held_up_changes_nothing() {
        let mut cluster = Tier1::new();
        let old = Survey::new(cluster.plan.clone(), cluster.reports.clone(), &cluster.comparisons)
            .news(&cluster.record);
        cluster.report(1).routers.get_mut(&router(0)).unwrap().is_readable = false;
        cluster.survey();
        cluster.record.apply(old);
        assert!(!cluster.can_spare(0));
    }
}
