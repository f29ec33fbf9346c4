//! Puts the machines' records and the timeline of outside harm together, and checks them as one run.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::events::{self, Event};
use super::goals::{Goals, Usage, busiest, hits};
use super::workload::Planned;
use super::{Setup, workload};
use crate::check::{self, Kind, Report, percentiles};
use crate::record::{Answer, Clock, Fault, Harm, Listings, Period, Record, Status};
use crate::scenarios::soak::Trouble;

/// Windows of the routers' first and the run's last seconds are left out of the shares.
const EDGE_OF_RUN: i64 = 6;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Timeline {
    failure: Vec<Failure>,
}

/// Harm from outside, to every node of some hosts or sites. Times are Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Failure {
    name: String,
    on: Vec<String>,
    /// None for harm that excuses nothing, such as a slow disk.
    harm: Option<Harm>,
    /// Whether it leaves no majority, as a power cut everywhere does.
    #[serde(default)]
    outage: bool,
    from: f64,
    until: f64,
}

#[derive(Default)]
struct Gathered {
    record: Record,
    report: Report,
    origin: Option<i64>,
    listings: BTreeMap<String, Listings>,
    usage: BTreeMap<String, Vec<Usage>>,
    returns: Vec<Range<f64>>,
    finished: BTreeSet<Option<String>>,
}

pub(crate) fn judge(
    dir: &Path,
    records: &[PathBuf],
    timeline: Option<&Path>,
    carrier_ns: Option<f64>,
) -> Result<Report> {
    let (setup, mut gathered) = (Setup::read(dir)?, Gathered::default());
    for node in setup.role("controller").chain(setup.edges()) {
        gathered.listings.insert(node.name.clone(), Listings::of(&node.name));
    }
    for path in records {
        events::read(path, |event| gathered.take(&setup, event))?;
    }
    let Gathered { mut record, mut report, origin, listings, usage, returns, finished } = gathered;
    record.origin = origin.context("the records are empty")?;
    (record.filters, record.rules) = listings.into_values().partition(|of| of.node.starts_with("enforcer"));
    record.answers.sort_by(|a, b| a.during.start.total_cmp(&b.during.start));
    let timeline = match timeline {
        Some(path) => toml::from_str(&fs::read_to_string(path)?).context("in the timeline")?,
        None => Timeline::default(),
    };
    let mut failures = add_failures(&setup, timeline, &mut record)?;
    failures.extend(setup.stages.events());

    let mut plan = setup.plan();
    let hosts: BTreeSet<_> = setup.nodes.iter().map(|node| Some(node.place.host.clone())).collect();
    for host in hosts.iter().chain([&None]).filter(|host| !finished.contains(host)) {
        let evidence = format!("that of {} is cut short", host.as_deref().unwrap_or("the observer"));
        report.add(Kind::Vacuous, "every record reaches the end of the run", evidence);
    }
    if !finished.contains(&None) {
        plan.seconds = record.answers.last().map_or(0.0, |answer| answer.during.start);
        plan.blocks
            .iter_mut()
            .filter(|block| block.during.start + 5.0 > plan.seconds)
            .for_each(|b| b.due = None);
    }
    let blocked = check::all(&plan, &record, &mut report);
    let seeded = workload::faults(&setup);
    report.figure(format!("{} seeded faults, {} from outside or staged", seeded.len(), failures.len()));
    let is_complete =
        |answer: &Answer| answer.body.as_ref().is_ok_and(|body| body.status == Status::Complete);
    let complete =
        record.answers.iter().filter(|answer| is_complete(answer)).filter_map(|answer| match answer.period {
            Period::Window(second) => Some(second),
            _ => None,
        });
    let (complete, blocked) = (&complete.collect(), &blocked);
    let faults = failures.iter().map(|(_, during)| during).chain(seeded.iter().map(|fault| &fault.during));
    let (faults, failures) = (faults.cloned().collect(), &failures);
    let goals = Goals {
        setup: &setup,
        record: &record,
        blocked,
        failures,
        faults,
        complete,
        usage: &usage,
        returns: &returns,
    };
    let phases = Phases { goals: &goals, seconds: plan.seconds as i64 };
    let healthy = phases.report(&seeded, &mut report);
    if let Some(during) = workload::hot_minute(setup.load) {
        let beside = phases.phase("beside the hot victim", |at| during.contains(&at), &mut report);
        let shards = goals.shards(|stretch| during.contains(&stretch.start.midpoint(stretch.end)));
        report_hot_victim(&shards, beside.zip(healthy), &mut report);
    }
    report_usage(&setup, &usage, plan.seconds, &mut report);
    goals.report(carrier_ns, &mut report);
    Ok(report)
}

impl Gathered {
    fn take(&mut self, setup: &Setup, event: Event) -> Result<()> {
        match event {
            Event::Playing { host, origin, at } => {
                self.agree_on(origin)?;
                // A fault that its host's power cut left open ended when the host came back.
                for node in setup.nodes.iter().filter(|node| node.place.host == host) {
                    self.mend(&node.name, at);
                }
            }
            Event::Observing { origin } => self.agree_on(origin)?,
            Event::Finished { host } => _ = self.finished.insert(host),
            Event::Played(played) => self.record.sent.add(played),
            Event::Harmed { node, harm, at, .. } => {
                self.record.faults.push(Fault { node, harm, during: at..f64::INFINITY });
            }
            Event::Mended { node, at } => self.mend(&node, at),
            Event::Usage { node, during, cpu, mib } => {
                self.usage.entry(node).or_default().push(Usage { during, cpu, mib });
            }
            Event::Returned(during) => self.returns.push(during),
            Event::Answer(answer) => self.record.answers.push(answer),
            Event::Listing { node, change } => {
                self.listings.get_mut(&node).with_context(|| format!("{node} is not watched"))?.apply(change);
            }
            Event::Finding { kind, promise, evidence } => self.report.add(kind, &promise, evidence),
        }
        Ok(())
    }

    fn agree_on(&mut self, origin: i64) -> Result<()> {
        ensure!(*self.origin.get_or_insert(origin) == origin, "the records have different starts");
        Ok(())
    }

    fn mend(&mut self, node: &str, at: f64) {
        for fault in self.record.faults.iter_mut().filter(|f| f.node == node && f.during.end.is_infinite()) {
            fault.during.end = at;
        }
    }
}

/// Adds the timeline's faults to the record, and returns each failure's name and time.
fn add_failures(setup: &Setup, timeline: Timeline, record: &mut Record) -> Result<Vec<(String, Range<f64>)>> {
    let (clock, mut failures) = (Clock { origin: record.origin }, Vec::new());
    for Failure { name, on, harm, outage, from, until } in timeline.failure {
        let during = clock.at_unix_ms(from * 1000.0)..clock.at_unix_ms(until * 1000.0);
        for place in &on {
            let hit = setup.nodes.iter().filter(|node| [&node.place.host, &node.place.site].contains(&place));
            ensure!(hit.clone().next().is_some(), "the timeline names {place}, which is no host and no site");
            let faults =
                hit.filter_map(|n| Some(Fault { node: n.name.clone(), harm: harm?, during: during.clone() }));
            record.faults.extend(faults);
        }
        record.outages.extend(outage.then(|| during.clone()));
        failures.push((name, during));
    }
    Ok(failures)
}

/// Time to block and the share of complete windows, for each stretch of the run.
struct Phases<'a> {
    goals: &'a Goals<'a>,
    seconds: i64,
}

impl Phases<'_> {
    /// Returns the times with no fault.
    fn report(&self, seeded: &[Planned], report: &mut Report) -> Option<[f64; 3]> {
        self.phase("the whole run", |_| true, report);
        let healthy =
            self.phase("no fault", |at| !self.goals.faults.iter().any(|fault| hits(fault, at)), report);
        for (name, during) in self.goals.failures {
            self.phase(name, |at| hits(during, at), report);
        }
        self.phase("seeded faults", |at| seeded.iter().any(|fault| hits(&fault.during, at)), report);
        for role in ["collector", "aggregator", "controller"] {
            let cuts =
                seeded.iter().filter(|f| f.node.role == role && matches!(f.trouble, Trouble::Cut { .. }));
            let name = format!("of those, {role}s cut off");
            self.phase(&name, |at| cuts.clone().any(|fault| hits(&fault.during, at)), report);
        }
        healthy
    }

    fn phase(&self, name: &str, covers: impl Fn(f64) -> bool, report: &mut Report) -> Option<[f64; 3]> {
        let Goals { complete, blocked, .. } = self.goals;
        let windows = || (EDGE_OF_RUN..self.seconds - EDGE_OF_RUN).filter(|&second| covers(second as f64));
        let floods = || blocked.iter().filter(|flood| covers(flood.onset));
        let times = percentiles(floods().map(|flood| flood.stated))?;
        let [median, p99, longest] = times.map(|time| time * 1000.0);
        report.line(format!(
            "{name}: {} floods blocked in {median:.0}/{p99:.0}/{longest:.0} ms, {}/{} windows complete",
            floods().count(),
            windows().filter(|second| complete.contains(second)).count(),
            windows().count(),
        ));
        Some(times)
    }
}

/// F3. `times` are those to block beside the victim, and with no fault.
fn report_hot_victim(shards: &[f64], times: Option<([f64; 3], [f64; 3])>, report: &mut Report) {
    let ratio = busiest(shards);
    let text = format!(
        "beside the hot victim, shards used {shards:.2?} cores: the busiest {ratio:.2} times the mean"
    );
    if ratio > 1.5 {
        report.add(Kind::Late, "F3: no shard uses over 1.5 times the mean CPU", text.clone());
    }
    report.line(text);
    if let Some((beside, healthy)) = times.filter(|(beside, healthy)| beside[0] > healthy[0] + 0.05) {
        let evidence = format!("{:.3} s at the median, against {:.3} s", beside[0], healthy[0]);
        report.add(Kind::Late, "F3: other floods are blocked as fast as ever", evidence);
    }
}

fn report_usage(setup: &Setup, usage: &BTreeMap<String, Vec<Usage>>, seconds: f64, report: &mut Report) {
    let cores = |usage: &Vec<Usage>| {
        usage.iter().map(|it| it.cpu).sum::<f64>()
            / usage.iter().map(|it| it.during.end - it.during.start).sum::<f64>()
    };
    for role in ["collector", "aggregator", "controller", "enforcer"] {
        let used = || setup.role(role).filter_map(|node| usage.get(&node.name));
        let largest = |sixth: f64| {
            let within = used().flatten().filter(|usage| (usage.during.end * 6.0 / seconds).floor() == sixth);
            within.map(|usage| usage.mib).fold(0.0, f64::max)
        };
        report.line(format!(
            "{role}s: {:.1} cores, the busiest {:.2}; the largest in each sixth of the run {:.0?} MiB",
            used().map(cores).sum::<f64>(),
            used().map(cores).fold(0.0, f64::max),
            [0.0, 1.0, 2.0, 3.0, 4.0, 5.0].map(largest),
        ));
    }
}
