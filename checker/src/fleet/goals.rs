//! The table of goals for a run across sites.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::Setup;
use super::workload::{CATCHING_UP, FLOOD_LOAD};
use crate::check::{Blocked, Kind, Report, percentiles, troubled};
use crate::record::{Answer, By, Harm, Period, Record, overlap};

/// The longest time to block through a failure, in seconds.
const LONGEST: f64 = 2.0;

/// A node's CPU seconds in a stretch of time, and its resident MiB at the end.
pub(super) struct Usage {
    pub during: Range<f64>,
    pub cpu: f64,
    pub mib: f64,
}

/// Whether a flood that began at `at` went through a fault: it began just before, or while nodes caught up.
pub(super) fn hits(fault: &Range<f64>, at: f64) -> bool {
    overlap(&(at - CATCHING_UP..at + LONGEST), fault)
}

pub(super) struct Goals<'a> {
    pub setup: &'a Setup,
    pub record: &'a Record,
    pub blocked: &'a [Blocked],
    /// The failures from outside, and the stages.
    pub failures: &'a [(String, Range<f64>)],
    /// The times of all faults, seeded ones too.
    pub faults: Vec<Range<f64>>,
    pub complete: &'a BTreeSet<i64>,
    pub usage: &'a BTreeMap<String, Vec<Usage>>,
    /// From a node's start or return until it served.
    pub returns: &'a [Range<f64>],
}

/// Prints a row, and reports a figure that is over what it must be.
fn row(report: &mut Report, measure: &str, figure: Option<f64>, (must, aim): (f64, f64)) {
    let Some(figure) = figure else {
        return report.line(format!("| {measure} | not seen | {must} | {aim} | |"));
    };
    let verdict = [(aim, "aim met"), (must, "met")].into_iter().find(|(goal, _)| figure <= *goal);
    if verdict.is_none() {
        report.add(
            Kind::Late,
            "the goals across sites are met",
            format!("{measure}: {figure:.2}, over {must}"),
        );
    }
    let (verdict, digits) = (verdict.map_or("MISSED", |(_, word)| word), if must < 100.0 { 2 } else { 0 });
    report.line(format!("| {measure} | {figure:.digits$} | {must} | {aim} | {verdict} |"));
}

impl Goals<'_> {
    /// `carrier_ns` is the CPU time of a record in a run of the carrier on like machines.
    pub(super) fn report(&self, carrier_ns: Option<f64>, report: &mut Report) {
        let (shards, ns) = (self.shards(|during| self.is_healthy(during)), self.cpu_ns());
        report.line(format!("with no fault, collectors and aggregators took {ns:.0} ns a record"));
        report.line(format!("with no fault, shards used {shards:.2?} cores"));
        let breakdowns = self.breakdowns(report);
        report.line("| measure | figure | must | aim | |".into());
        let healthy = self.blocked.iter().filter(|flood| self.is_healthy(&(flood.onset..flood.onset)));
        let p99 = percentiles(healthy.map(|flood| flood.stated * 1000.0)).map(|times| times[1]);
        row(report, "floods stopped with no fault, p99 in ms", p99, (900.0, 750.0));
        for (name, during) in self.failures {
            self.failure(name, during, report);
        }
        let ratio = carrier_ns.map(|carrier| ns / carrier);
        row(report, "CPU a record, against the carrier's", ratio, (1.25, 1.1));
        let busiest = self.setup.stages.wide_row.then(|| busiest(&shards));
        row(report, "the busiest shard against the mean, with a wide row", busiest, (1.3, 1.15));
        let latest = self.healthy_answers().filter(|answer| answer.period == Period::Latest);
        let ages = latest.filter_map(|answer| Some(answer.body.as_ref().ok()?.age_ms as f64 / 1000.0));
        row(report, "dashboards' data with no fault, oldest in s", ages.reduce(f64::max), (2.5, 1.5));
        row(report, "a whole breakdown from the nearest controller, p99 in ms", breakdowns, (250.0, 100.0));
    }

    fn failure(&self, name: &str, during: &Range<f64>, report: &mut Report) {
        let all = || self.blocked.iter().filter(|flood| hits(during, flood.onset));
        // Where a failure hides a part of every flood, only the longest time has a goal.
        let whole: Vec<f64> =
            all().filter(|flood| self.is_seen_twice(flood)).map(|flood| flood.stated).collect();
        let is_hit = |flood: &&Blocked| during.contains(&flood.onset);
        let hides_all =
            all().any(|flood| is_hit(&flood)) && !all().filter(is_hit).any(|flood| self.is_seen_twice(flood));
        let times = if hides_all { all().map(|flood| flood.stated).collect() } else { whole };
        let (count, times) = (times.len(), percentiles(times.into_iter().map(|time| time * 1000.0)));
        let p99 = times.filter(|_| !hides_all).map(|times| times[1]);
        row(report, &format!("{name}: {count} floods stopped, p99 in ms"), p99, (1200.0, 900.0));
        row(
            report,
            &format!("{name}: the longest in ms"),
            times.map(|times| times[2]),
            (LONGEST * 1000.0, 900.0),
        );
        let complete = self.complete.range(during.end as i64..).next();
        let again = complete.map(|&second| (second as f64 - during.end).max(0.0));
        row(report, &format!("{name}: windows complete again, in s"), again, (CATCHING_UP, 5.0));
        let returns =
            self.returns.iter().filter(|time| (during.start..during.end + 2.0).contains(&time.start));
        if let Some(slowest) = returns.map(|time| time.end - time.start).reduce(f64::max) {
            row(report, &format!("{name}: restarted nodes serving, in s"), Some(slowest), (CATCHING_UP, 5.0));
        }
        let ages = self.record.answers.iter().filter(|answer| {
            answer.period == Period::Latest
                && hits(during, answer.during.start)
                && !troubled(self.record, &answer.node, &answer.during)
        });
        let oldest = ages.filter_map(|answer| Some(answer.body.as_ref().ok()?.age_ms as f64 / 1000.0));
        row(report, &format!("{name}: dashboards' data, oldest in s"), oldest.reduce(f64::max), (2.5, 1.5));
    }

    /// Whether the collectors in reach saw twice the limit of a flood.
    fn is_seen_twice(&self, flood: &Blocked) -> bool {
        let faults = self.record.faults.iter().filter(|fault| fault.harm != Harm::FullDisk);
        let lately = flood.onset - 1.0..flood.onset + LONGEST;
        let away: BTreeSet<_> = faults.filter(|f| overlap(&f.during, &lately)).map(|f| &f.node).collect();
        let carriers =
            || self.setup.role("collector").filter(|node| !(flood.avoids_site && self.setup.is_spared(node)));
        let in_reach = carriers().filter(|node| !away.contains(&node.name)).count();
        FLOOD_LOAD * in_reach as f64 >= 2.0 * carriers().count() as f64
    }

    /// Whether the routers had warmed up and floods were on, with no fault near.
    fn is_healthy(&self, during: &Range<f64>) -> bool {
        let near = during.start - CATCHING_UP..during.end + LONGEST;
        (6.0..self.setup.last_flood()).contains(&during.start)
            && !self.faults.iter().any(|fault| overlap(fault, &near))
    }

    fn healthy_answers(&self) -> impl Iterator<Item = &Answer> {
        self.record.answers.iter().filter(|answer| self.is_healthy(&answer.during))
    }

    /// Prints each controller's times for whole breakdowns, and returns the 99th percentile of the nearest.
    fn breakdowns(&self, report: &mut Report) -> Option<f64> {
        let of_controller = |name: &String| {
            let answers = || self.healthy_answers().filter(|answer| answer.node == *name);
            let took = |answer: &Answer| (answer.during.end - answer.during.start) * 1000.0;
            let is_whole = |answer: &&Answer| {
                matches!(answer.period, Period::Window(_))
                    && !matches!(answer.query.by, By::Protocol | By::Targets)
            };
            let times = percentiles(answers().filter(is_whole).map(took))?;
            let count = answers().filter(is_whole).count();
            report.line(format!("{name} gave {count} whole breakdowns in {times:.0?} ms"));
            Some((answers().map(took).reduce(f64::min)?, times[1]))
        };
        let all = self.setup.role("controller").map(|node| &node.name).filter_map(of_controller);
        all.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, p99)| p99)
    }

    /// The cores that a node used, over the stretches that are `wanted`.
    fn cores(&self, name: &str, wanted: impl Fn(&Range<f64>) -> bool) -> f64 {
        let used = || self.usage.get(name).into_iter().flatten().filter(|usage| wanted(&usage.during));
        let seconds: f64 = used().map(|usage| usage.during.end - usage.during.start).sum();
        used().map(|usage| usage.cpu).sum::<f64>() / seconds.max(1.0)
    }

    /// The cores that each shard's replicas used together.
    pub(super) fn shards(&self, wanted: impl Fn(&Range<f64>) -> bool) -> Vec<f64> {
        let mut shards = vec![0.0; self.setup.load.shards.into()];
        for node in self.setup.role("aggregator") {
            shards[node.shard.unwrap_or_default()] += self.cores(&node.name, &wanted);
        }
        shards
    }

    fn cpu_ns(&self) -> f64 {
        let nodes = self.setup.role("collector").chain(self.setup.role("aggregator"));
        let cores: f64 = nodes.map(|node| self.cores(&node.name, |during| self.is_healthy(during))).sum();
        let stretches =
            self.usage.values().next().into_iter().flatten().filter(|usage| self.is_healthy(&usage.during));
        let seconds = stretches
            .flat_map(|usage| usage.during.start.round() as usize..usage.during.end.round() as usize);
        let records: Vec<u64> =
            seconds.filter_map(|second| self.record.sent.each_second.get(second).copied()).collect();
        cores * 1e9 * records.len() as f64 / records.iter().sum::<u64>() as f64
    }
}

/// The largest against the mean.
pub(super) fn busiest(shards: &[f64]) -> f64 {
    shards.iter().copied().fold(0.0, f64::max) * shards.len() as f64 / shards.iter().sum::<f64>()
}
