//! The life of each window and minute: when it settles, as what, and that it stays so.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Kind, Report, lateness};
use crate::plan::Plan;
use crate::record::{Answer, Breakdown, Harm, Period, Record, Status, overlap};

/// Windows may be partial for five seconds after a router's first datagram.
const WARM_UP: f64 = 6.0;
/// A collector that fails has not closed the windows of the last four seconds.
const SETTLING: f64 = 4.0;

pub(super) fn check(plan: &Plan, record: &Record, report: &mut Report) {
    let mut periods: BTreeMap<Period, Vec<&Answer>> = BTreeMap::new();
    for answer in &record.answers {
        periods.entry(answer.period).or_default().push(answer);
        envelope(record, answer, report);
    }
    let (mut complete, mut asked, mut saved) = (0, 0, 0);
    for (period, answers) in &periods {
        match *period {
            Period::Latest => {}
            Period::Window(second) => {
                asked += 1;
                complete += usize::from(window(plan, record, second as f64, answers, report));
            }
            Period::Minute(second) => {
                saved += usize::from(minute(plan, record, second as f64, answers, report))
            }
        }
    }
    if complete < 3 {
        report.add(Kind::Vacuous, "some windows are complete", format!("{complete} of {asked} were"));
    }
    report.figure(format!("{complete}/{asked} windows complete, {saved} minutes saved"));
}

fn place(answer: &Answer) -> String {
    let what = match &answer.body {
        Ok(body) => format!("{:?} {:?}", body.status, body.missing),
        Err(text) => format!("{} {text}", answer.code),
    };
    format!("{:?} from {} at {:.2}: {what}", answer.period, answer.node, answer.during.start)
}

/// Whether the node that was asked, or the cluster, had an excuse to give no answer or an old one.
pub(crate) fn troubled(record: &Record, node: &str, during: &Range<f64>) -> bool {
    let lately = during.start - 10.0..during.end;
    record.outages.iter().any(|outage| overlap(outage, &lately))
        || record.faults.iter().any(|fault| fault.node == node && overlap(&fault.during, &lately))
}

/// Windows are held in memory. Once all of a shard's replicas have been down together, older ones cannot be answered.
fn is_forgotten(record: &Record, answer: &Answer) -> bool {
    let Period::Window(second) = answer.period else { return false };
    let deaths = || record.faults.iter().filter(|f| f.harm == Harm::Down && f.node.starts_with("aggregator"));
    deaths().filter(|death| overlap(&death.during, &(second as f64..answer.during.end))).any(|death| {
        let shard = death.node.trim_end_matches(char::is_numeric);
        let beside = deaths().filter(|other| other.node.starts_with(shard));
        beside.filter(|other| other.during.contains(&death.during.start)).count() == 3
    })
}

fn envelope(record: &Record, answer: &Answer, report: &mut Report) {
    let Ok(body) = &answer.body else {
        if answer.code != 404 && !answer.is_unavailable() {
            report.add(Kind::Wrong, "an answer is a breakdown, a 404 or a 503", place(answer));
        } else if answer.is_unavailable()
            && answer.during.start > WARM_UP
            && !troubled(record, &answer.node, &answer.during)
            && !(answer.code == 503 && is_forgotten(record, answer))
        {
            report.add(
                Kind::Late,
                "a healthy controller answers while every shard has a majority",
                place(answer),
            );
        }
        return;
    };
    let start = body.epoch - record.origin;
    if body.status == Status::Partial && body.missing.is_empty()
        || body.status == Status::Complete && !body.missing.is_empty()
    {
        report.add(
            Kind::Wrong,
            "a partial period, and no complete one, names what is missing",
            place(answer),
        );
    }
    if matches!(answer.period, Period::Window(second) | Period::Minute(second) if second != start) {
        report.add(Kind::Wrong, "an answer is for the epoch asked", place(answer));
    }
    if answer.period == Period::Latest {
        let (end, age) = (start as f64 + 1.0, body.age_ms as f64 / 1000.0);
        let evidence = || format!("{}: window {start}, age {age}, stale {}", place(answer), body.stale);
        let ages = answer.during.start - end - 0.05..answer.during.end - end + 0.05;
        if !ages.contains(&age) || ages.end < 0.0 || body.stale != (age > 5.0) {
            report.add(
                Kind::Wrong,
                "P4: the latest window has ended, and its age and staleness are true",
                evidence(),
            );
        } else if body.stale && !troubled(record, &answer.node, &answer.during) {
            report.add(Kind::Late, "P4: a healthy cluster is not stale", evidence());
        }
    }
}

fn disturbed(record: &Record, seconds: &Range<f64>) -> bool {
    let collectors =
        record.faults.iter().filter(|f| f.node.starts_with("collector") && f.harm != Harm::FullDisk);
    let faults = collectors.map(|fault| &fault.during).chain(&record.outages);
    seconds.start < WARM_UP
        || faults.into_iter().any(|fault| overlap(&(fault.start - SETTLING..fault.end + WARM_UP), seconds))
        || record.disturbed.iter().any(|time| overlap(time, seconds))
        || record.sent.lost.iter().any(|&at| overlap(&(at - 2.0..at + 1.0), seconds))
}

fn bodies<'a>(answers: &[&'a Answer]) -> impl DoubleEndedIterator<Item = (&'a Answer, &'a Breakdown)> {
    answers.iter().filter_map(|answer| Some((*answer, answer.body.as_ref().ok()?)))
}

/// Returns whether the window was ever complete.
fn window(plan: &Plan, record: &Record, start: f64, answers: &[&Answer], report: &mut Report) -> bool {
    let end = start + 1.0;
    let late = lateness(record, start - 1.0, end + SETTLING);
    let mut say = |kind, promise, answer: Option<&Answer>| {
        if let Some(answer) = answer {
            report.add(kind, promise, format!("{} (routers {:.0} ms late)", place(answer), late * 1000.0));
        }
    };
    let find = |test: &dyn Fn(&Answer, &Breakdown) -> bool| {
        bodies(answers).find(|(answer, body)| test(answer, body)).map(|(answer, _)| answer)
    };
    let first_complete = find(&|_, body| body.status == Status::Complete);
    if let Some(first) = first_complete {
        let undone =
            |after: f64| find(&|answer, body| answer.during.start > after && body.status != Status::Complete);
        say(Kind::Wrong, "complete is final", undone(first.during.end + 1.0));
        say(Kind::Wrong, "complete is final, on every controller at once", undone(first.during.end));
        let total = first.body.as_ref().ok().map(|body| body.total);
        let other =
            find(&|_, body| body.status == Status::Complete && !body.revised && Some(body.total) != total);
        say(Kind::Wrong, "a complete window has one total, unless it says that it was revised", other);
    }
    let too_precise = |body: &Breakdown| body.precision_ms.unwrap_or(0) < plan.slack_ms * 9 / 10;
    let boast = find(&|_, body| body.status == Status::Complete && too_precise(body));
    say(Kind::Wrong, "a window gives its exporters' greatest slack", boast);
    if !plan.slow_exporters {
        let open = find(&|answer, body| body.status == Status::Open && answer.during.start > end + SETTLING);
        say(Kind::Late, "a window settles within 4 s", open);
        let kind = if late > 0.5 { Kind::Late } else { Kind::Wrong };
        say(kind, "only a late record revises a window", find(&|_, body| body.revised));
    }
    if first_complete.is_none() && !disturbed(record, &(start..end)) && end < plan.seconds - 6.0 {
        let last = bodies(answers).next_back().map(|(answer, _)| answer).or(answers.last().copied());
        let waiting = plan.slow_exporters && find(&|_, body| body.status == Status::Partial).is_none();
        say(Kind::Late, "an undisturbed window is complete", last.filter(|_| !waiting));
    }
    let gone =
        answers.iter().find(|a| a.code == 404 && (end + SETTLING..end + 120.0).contains(&a.during.end));
    let is_lost = |answer: &&Answer| {
        record.outages.iter().any(|time| overlap(time, &(start - WARM_UP..answer.during.end)))
    };
    say(Kind::Wrong, "a window stays for two minutes", gone.copied().filter(|answer| !is_lost(answer)));
    first_complete.is_some()
}

/// Returns whether the minute was ever saved.
fn minute(plan: &Plan, record: &Record, start: f64, answers: &[&Answer], report: &mut Report) -> bool {
    let due = start + 60.0 + SETTLING + 15.0;
    let saving = start..due;
    let full =
        record.faults.iter().filter(|fault| fault.harm == Harm::FullDisk && overlap(&fault.during, &saving));
    let excused =
        plan.slow_exporters || full.count() > 1 || record.outages.iter().any(|time| overlap(time, &saving));
    if !excused
        && let Some((answer, _)) = bodies(answers).find(|(a, body)| !body.saved && a.during.start > due)
    {
        report.add(Kind::Late, "a minute is saved within 15 s of settling", place(answer));
    }
    let Some((first, saved)) = bodies(answers).find(|(_, body)| body.saved) else { return false };
    if saved.status != Status::Complete && !disturbed(record, &(start..start + 60.0)) {
        report.add(Kind::Late, "an undisturbed minute is complete", place(first));
    }
    let mut digests = BTreeMap::new();
    for answer in
        answers.iter().filter(|answer| answer.during.start > first.during.end && !answer.is_unavailable())
    {
        match &answer.body {
            Ok(body) if body.saved => {
                let same =
                    (body.status, &body.missing, body.total) == (saved.status, &saved.missing, saved.total);
                let digest = body.digest_of_rows();
                if !same || *digests.entry(answer.query).or_insert(digest) != digest {
                    let evidence =
                        format!("{} {:?}; was {} {:?}", place(answer), body.total, place(first), saved.total);
                    report.add(Kind::Wrong, "P4: a saved minute never changes", evidence);
                }
            }
            _ if answer.during.start < first.during.end + 1.0 => {
                report.add(Kind::Wrong, "P4: a minute is saved on every controller at once", place(answer));
            }
            _ => report.add(Kind::Wrong, "P4: a saved minute is never lost", place(answer)),
        }
    }
    true
}
