//! Every number in every answer, against the truth.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use ipnet::IpNet;

use super::{Kind, Report};
use crate::customers::parse_net;
use crate::plan::{Plan, TICKS};
use crate::record::{Answer, Breakdown, By, Fault, Harm, Period, Query, Record, Status, overlap};
use crate::truth::{Bounds, Key, Truth, total, truth};
use crate::watch::SUMMARY;

const THREADS: usize = 8;
const OVER: &str = "P2: no count is over its bound";

type Finding = (&'static str, String);

pub(super) fn check(plan: &Plan, record: &Record, report: &mut Report) {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    let mut revised = BTreeSet::new();
    for answer in &record.answers {
        let Ok(body) = &answer.body else { continue };
        let start = body.epoch - record.origin;
        let length = length(answer.period);
        if body.revised && length == 1 {
            revised.insert(start);
        }
        if body.spilled && !is_warming(plan, &record.faults, start..start + length) {
            let text = format!("total {:?}, or a row, is over it", body.total.units());
            let (promise, evidence) = placed(answer, body, (OVER, text));
            report.add(Kind::Wrong, promise, evidence);
        }
        let misplaced = || body.status != Status::Complete && times_are_wrong(plan, start..start + length);
        if body.audited.is_none() && !misplaced() {
            groups.entry((start, start + length, answer.query)).or_default().push((answer, body));
        }
    }
    let groups: Vec<_> = groups.into_iter().collect();
    let judge = |part: usize| {
        let mut found = Vec::new();
        for ((start, end, query), answers) in groups.iter().skip(part).step_by(THREADS) {
            let truth = truth(plan, *start..*end, *query, &record.targets);
            let warming = is_warming(plan, &record.faults, *start..*end)
                .then(|| self::truth(plan, start - 1..end + 1, *query, &record.targets));
            // A revised window was low until its last record came, and a superseded minute stays so.
            let settled_from = revised.range(start..end).next().map_or(0.0, |_| plan.seconds - 1.0);
            for (answer, body) in answers {
                let whole = body.status == Status::Complete
                    && answer.during.start >= settled_from
                    && !body.superseded;
                let truth = warming.as_ref().filter(|_| body.status != Status::Complete).unwrap_or(&truth);
                let findings =
                    numbers(truth, body, *query, whole).or_else(|| order(&record.targets, body, *query));
                found.extend(findings.map(|finding| placed(answer, body, finding)));
            }
        }
        found
    };
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..THREADS).map(|part| scope.spawn(move || judge(part))).collect();
        for (promise, evidence) in threads.into_iter().flat_map(|thread| thread.join().expect("judging ends"))
        {
            report.add(Kind::Wrong, promise, evidence);
        }
    });
    exactly_once(plan, record, report);
    once_while_warming(plan, record, report);
    once_while_partial(plan, record, report);
}

/// A truth that the first auditor to need it works out.
type Shared<'a> = Arc<OnceLock<Arc<Truth<'a>>>>;

/// Judges answers as they come, for a run whose rows are too many to keep.
pub(crate) struct Auditor<'a> {
    plan: &'a Plan,
    origin: i64,
    targets: &'a [IpNet],
    /// Summaries are asked for over and over, and their truth is six rows a period.
    summaries: Mutex<BTreeMap<(i64, i64), Shared<'a>>>,
}

impl<'a> Auditor<'a> {
    pub(crate) fn new(plan: &'a Plan, origin: i64, targets: &'a [IpNet]) -> Self {
        Self { plan, origin, targets, summaries: Mutex::default() }
    }

    /// Holds every number against the truth, and then replaces the rows with their digest.
    pub(crate) fn audit(&self, answer: &mut Answer) -> Option<Finding> {
        let body = answer.body.as_ref().ok()?;
        let (start, whole) = (body.epoch - self.origin, body.status == Status::Complete);
        let (end, query) = (start + length(answer.period), answer.query);
        let mut finding = numbers(&self.truth(start..end, query), body, query, whole);
        // Only the whole record tells whether a collector had just started, so the judge decides on these.
        let spilled = finding.is_some() && !whole && end == start + 1;
        if spilled {
            finding = numbers(&self.truth(start - 1..end + 1, query), body, query, whole);
        }
        let finding =
            finding.or_else(|| order(self.targets, body, query)).map(|finding| placed(answer, body, finding));
        let body = answer.body.as_mut().ok()?;
        body.spilled = spilled;
        body.audited = Some(body.digest_of_rows());
        body.rows = Vec::new();
        finding
    }

    fn truth(&self, seconds: Range<i64>, query: Query) -> Arc<Truth<'a>> {
        let key = (seconds.start, seconds.end);
        let work_out = || Arc::new(truth(self.plan, seconds, query, self.targets));
        if query != SUMMARY {
            return work_out();
        }
        let once = self.summaries.lock().expect("no auditor panics").entry(key).or_default().clone();
        once.get_or_init(work_out).clone()
    }
}

fn length(period: Period) -> i64 {
    if matches!(period, Period::Minute(_)) { 60 } else { 1 }
}

/// For five seconds after a collector first hears a router, its records may land next door, in windows that are not
/// complete.
fn is_warming(plan: &Plan, faults: &[Fault], seconds: Range<i64>) -> bool {
    let restarts = faults.iter().filter(|f| f.node.starts_with("collector") && f.harm == Harm::Down);
    let mut first_seconds = restarts.map(|fault| fault.during.end - 1.0..fault.during.end + 5.0);
    seconds.end - seconds.start == 1
        && (seconds.start < plan.warm || first_seconds.any(|time| time.contains(&(seconds.start as f64))))
}

fn placed(answer: &Answer, body: &Breakdown, (promise, text): Finding) -> Finding {
    let Answer { period, query, node, during, .. } = answer;
    (promise, format!("{period:?} {query:?} from {node} at {:.2}, {:?}: {text}", during.start, body.status))
}

/// Whether a router's clock stepped just then, or it restamped a backlog. Its records may land in other windows, which
/// must not be complete. A step has five seconds to be followed, as a first datagram has.
fn times_are_wrong(plan: &Plan, seconds: Range<i64>) -> bool {
    let seconds = seconds.start as f64..seconds.end as f64;
    let held = plan.streams.iter().map(|stream| stream.held).max().unwrap_or(0) as f64 / TICKS as f64;
    plan.routers.iter().any(|router| {
        // A backlog is stamped at the router's first turn after its stall.
        let stall = router.stall.start..router.stall.end + (router.every - 1) as f64 / TICKS as f64;
        router.clock_step.is_some_and(|(at, _)| overlap(&seconds, &(at - held - 1.0..at + 5.0)))
            || router.restamps && overlap(&seconds, &stall)
    })
}

fn within(count: [u64; 3], bounds: &Bounds, slack: [u64; 3], whole: bool) -> Result<(), &'static str> {
    if (0..3).any(|unit| count[unit] > bounds.most[unit] + slack[unit]) {
        Err(OVER)
    } else if whole && (0..3).any(|unit| count[unit] < bounds.least[unit]) {
        Err("P2: no complete count is low")
    } else {
        Ok(())
    }
}

fn numbers(truth: &Truth, body: &Breakdown, query: Query, whole: bool) -> Option<Finding> {
    if let Err(promise) = within(body.total.units(), &truth.total, [0; 3], whole) {
        return Some((promise, format!("total {:?}, truth {:?}", body.total.units(), truth.total)));
    }
    let slack = if whole { body.total.units() } else { truth.total.most }.map(|total| total / 1000);
    for row in &body.rows {
        let bounds = truth.rows.get(&Key::parse(&row.key)).copied().unwrap_or_default();
        if let Err(promise) = within(row.count.units(), &bounds, slack, whole) {
            return Some((promise, format!("{} has {:?}, truth {bounds:?}", row.key, row.count.units())));
        }
    }
    if !whole {
        return None;
    }
    let listed: HashSet<Key> = body.rows.iter().map(|row| Key::parse(&row.key)).collect();
    let light = if query.by == By::Host { slack[1] } else { 0 };
    let absent = truth.rows.iter().find(|(key, bounds)| bounds.least[1] > light && !listed.contains(key));
    absent.map(|(key, bounds)| {
        ("every row and heavy hitter is listed", format!("{key:?} is absent, truth {bounds:?}"))
    })
}

fn order(targets: &[IpNet], body: &Breakdown, query: Query) -> Option<Finding> {
    if query.by == By::Targets {
        let asked = body.rows.iter().map(|row| parse_net(&row.key)).eq(targets.iter().copied().map(Some));
        return (!asked)
            .then(|| ("counts has a row for each target, in order", format!("{} rows", body.rows.len())));
    }
    let keys: HashSet<&str> = body.rows.iter().map(|row| row.key.as_str()).collect();
    let sorted = body.rows.is_sorted_by(|a, b| a.count.packets >= b.count.packets);
    let cidr = matches!(query.by, By::Prefix | By::Subnet);
    let well_formed = keys.len() == body.rows.len() && keys.iter().all(|key| key.contains('/') == cidr);
    (!sorted || !well_formed)
        .then(|| ("rows are distinct, well named and sorted", format!("{:?}", body.rows)))
}

/// A record near a boundary lands in exactly one window: over a stretch of complete ones, only the two outer
/// boundaries leave any doubt.
fn exactly_once(plan: &Plan, record: &Record, report: &mut Report) {
    let mut totals = BTreeMap::new();
    for answer in &record.answers {
        if let (Period::Window(second), Ok(body)) = (answer.period, &answer.body)
            && body.status == Status::Complete
        {
            totals.insert(second, body.total.units());
        }
    }
    let totals: Vec<_> = totals.into_iter().collect();
    for stretch in totals.chunk_by(|a, b| a.0 + 1 == b.0) {
        let seconds = stretch[0].0..stretch[0].0 + stretch.len() as i64;
        let sum = std::array::from_fn(|unit| stretch.iter().map(|(_, total)| total[unit]).sum());
        let bounds = total(plan, seconds.clone());
        if within(sum, &bounds, [0; 3], true).is_err() {
            let evidence = format!("windows {seconds:?} add up to {sum:?}, truth {bounds:?}");
            report.add(Kind::Wrong, "a record lands in exactly one window", evidence);
        }
    }
}

/// A record that may land next door still lands only once: the first windows together hold no more than was sent.
fn once_while_warming(plan: &Plan, record: &Record, report: &mut Report) {
    let mut most = BTreeMap::<i64, [u64; 3]>::new();
    for answer in &record.answers {
        let (Period::Window(_) | Period::Latest, Ok(body)) = (answer.period, &answer.body) else { continue };
        let (second, total) = (body.epoch - record.origin, body.total.units());
        if second <= plan.warm && !times_are_wrong(plan, second..second + 1) {
            let most = most.entry(second).or_default();
            *most = std::array::from_fn(|unit| most[unit].max(total[unit]));
        }
    }
    let sum = std::array::from_fn(|unit| most.values().map(|total| total[unit]).sum());
    let bounds = total(plan, -1..plan.warm + 1);
    if within(sum, &bounds, [0; 3], false).is_err() {
        let evidence = format!("the windows through {} add up to {sum:?}, truth {bounds:?}", plan.warm);
        report.add(Kind::Wrong, "a record lands in exactly one window", evidence);
    }
}

/// Nothing counts twice in a disturbance either: the windows between two complete ones hold no more than was sent.
fn once_while_partial(plan: &Plan, record: &Record, report: &mut Report) {
    let (mut last, mut complete) = (BTreeMap::new(), BTreeSet::new());
    for answer in &record.answers {
        if let (Period::Window(second), Ok(body)) = (answer.period, &answer.body) {
            last.insert(second, body.total.units());
            complete.extend(Some(second).filter(|_| body.status == Status::Complete));
        }
    }
    for (before, after) in complete.iter().zip(complete.iter().skip(1)).filter(|(a, b)| *a + 1 < **b) {
        let seconds = before + 1..*after;
        let sum = std::array::from_fn(|unit| last.range(seconds.clone()).map(|(_, it)| it[unit]).sum());
        let bounds = total(plan, seconds.clone());
        if within(sum, &bounds, [0; 3], false).is_err() {
            let evidence = format!("windows {seconds:?} add up to {sum:?}, truth {bounds:?}");
            report.add(Kind::Wrong, "nothing counts twice over a stretch of partial windows", evidence);
        }
    }
}
