//! Asks about each window once it should have settled, and about some of them in every way that we can.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use anyhow::anyhow;
use floodwall_model::{Count, Epoch, Protocol, Time, subnet_of};
use floodwall_traffic::{Scenario, World, wall_clock};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::Api;
use crate::deadline::Deadline;

/// A window settles within this long of its end, beyond its exporters' lag.
const SETTLE_MS: i64 = 4000;
/// The most windows that are audited in one run, however long.
const AUDITS_MAX: usize = 24;
/// Where all audits together would have more of the plan's rows than this, each keeps a slice of them.
const AUDITED_ROWS_MAX: usize = 2_000_000;
/// An incomplete window is asked about again this much later, or at the end of the run if that is sooner.
const AGAIN_AFTER_SECONDS: i64 = 45;
/// Questions that have not been put this long after the last window settled count as unanswered.
const OVERTIME_MS: i64 = 10_000;
const TARGETS_MAX: usize = 10_000;
/// Routers' clocks are learned in their first five seconds, and their windows are partial until then.
pub(crate) const WARM_UP_SECONDS: i64 = 6;

/// What was asked about a window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Question {
    Protocols,
    /// The same again, some time after the window was found incomplete.
    Again,
    Customers,
    Prefixes,
    Subnets,
    HeavyHitters,
    /// Chosen hosts and subnets, of one protocol or all.
    Counts(Option<Protocol>),
}

pub(crate) const AUDIT: [Question; 6] = [
    Question::Customers,
    Question::Prefixes,
    Question::Subnets,
    Question::HeavyHitters,
    Question::Counts(None),
    Question::Counts(Some(Protocol::Udp)),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Status {
    Open,
    Complete,
    Partial,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) key: String,
    pub(crate) records: u64,
    pub(crate) packets: u64,
    pub(crate) bytes: u64,
}

impl Row {
    pub(crate) fn count(&self) -> Count {
        Count { records: self.records, packets: self.packets, bytes: self.bytes }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Lack {
    pub(crate) kind: String,
    pub(crate) name: String,
    pub(crate) reason: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Window {
    pub(crate) epoch: Epoch,
    pub(crate) status: Status,
    pub(crate) missing: Vec<Lack>,
    pub(crate) total: Count,
    pub(crate) rows: Vec<Row>,
}

/// The rows of an answer that are kept. Audits take the slices in turn, so each row is in several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Slice {
    pub(crate) nth: usize,
    pub(crate) of: usize,
}

impl Slice {
    pub(crate) const WHOLE: Self = Self { nth: 0, of: 1 };

    pub(crate) fn has(self, key: &str) -> bool {
        key.bytes().map(usize::from).sum::<usize>() % self.of == self.nth % self.of
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub(crate) question: Question,
    pub(crate) slice: Slice,
    pub(crate) window: Window,
    pub(crate) took_ms: f64,
}

impl Answer {
    /// Only the breakdowns that grow with the plan are cut.
    pub(crate) fn cut_to(mut self, slice: Slice) -> Self {
        if matches!(self.question, Question::Customers | Question::Prefixes | Question::Subnets) {
            self.slice = slice;
            self.window.rows.retain(|row| slice.has(&row.key));
            self.window.rows.shrink_to_fit();
        }
        self
    }
}

/// The windows to audit among some, each with its slice of a plan of so many rows.
fn audits(candidates: &[Epoch], rows: usize) -> BTreeMap<Epoch, Slice> {
    let audited = candidates.iter().step_by(candidates.len() / (AUDITS_MAX + 1) + 1);
    let of = (audited.len() * rows).div_ceil(AUDITED_ROWS_MAX).max(1);
    audited.enumerate().map(|(nth, epoch)| (*epoch, Slice { nth, of })).collect()
}

/// The windows that an undisturbed cluster must complete: after the warm-up, and before the routers stop.
pub(crate) fn steady_windows(start: Time, scenario: &Scenario) -> Range<Epoch> {
    let last = i64::from(scenario.seconds) - i64::from(scenario.longest_flow()) - 2;
    start.epoch() + WARM_UP_SECONDS..start.epoch() + last
}

/// When a window should have settled.
pub(crate) fn settled(epoch: Epoch, scenario: &Scenario) -> Time {
    let lag_ms = scenario.routers.longest_lag_ms() + i64::from(scenario.longest_flow()) * 1000;
    Time::start_of(epoch + 1).plus_ms(SETTLE_MS + lag_ms)
}

/// Returns the answers, and the errors of the questions that got none.
///
/// Each window has a thread of its own, so slow answers about one do not give the next more time to settle.
pub(crate) fn watch(
    api: &Api,
    world: &World,
    start: Time,
    deadline: &Deadline,
) -> (Vec<Answer>, Vec<(Time, String)>) {
    let targets = targets(world);
    let ask = |epoch, question| ask(api, epoch, question, &targets);
    watch_with(&ask, world, start, deadline)
}

fn watch_with(
    ask: &(impl Fn(Epoch, Question) -> anyhow::Result<Answer> + Sync),
    world: &World,
    start: Time,
    deadline: &Deadline,
) -> (Vec<Answer>, Vec<(Time, String)>) {
    let scenario = world.scenario();
    let steady = &steady_windows(start, scenario);
    let settled = |epoch| settled(epoch, scenario);
    let candidates = Vec::from_iter(steady.clone().filter(|epoch| world.is_audited(*epoch)));
    let audited = audits(&candidates, world.customers().rows().len());
    let give_up_at = settled(steady.end).plus_ms(OVERTIME_MS);
    let (results, gathered) = mpsc::channel();
    // Returns whether the window was complete.
    let note = |epoch, question| {
        let result = if wall_clock() < give_up_at {
            ask(epoch, question).map(|answer| answer.cut_to(*audited.get(&epoch).unwrap_or(&Slice::WHOLE)))
        } else {
            Err(anyhow!("earlier answers about window {epoch} left no time to ask for {question:?}"))
        };
        let is_complete = result.as_ref().is_ok_and(|answer| answer.window.status == Status::Complete);
        _ = results.send(result.map_err(|error| (wall_clock(), format!("{error:#}"))));
        is_complete
    };
    let follow = &|epoch: Epoch| {
        let is_complete = note(epoch, Question::Protocols);
        if audited.contains_key(&epoch) {
            AUDIT.into_iter().for_each(|question| _ = note(epoch, question));
        }
        let later = steady.end.min(epoch + AGAIN_AFTER_SECONDS);
        if !is_complete && steady.contains(&epoch) && deadline.sleep_until(settled(later)) {
            note(epoch, Question::Again);
        }
    };
    thread::scope(|scope| {
        for epoch in (start.epoch()..steady.end).take_while(|epoch| deadline.sleep_until(settled(*epoch))) {
            scope.spawn(move || follow(epoch));
        }
    });
    let (mut answers, mut unanswered) = (Vec::new(), Vec::new());
    for result in gathered.try_iter() {
        match result {
            Ok(answer) => answers.push(answer),
            Err(failure) => unanswered.push(failure),
        }
    }
    answers.sort_by_key(|answer| answer.window.epoch);
    (answers, unanswered)
}

/// Every flood's target, and a sample of background hosts, busy and idle, with some of their subnets.
fn targets(world: &World) -> Vec<IpNet> {
    let hosts = world.sample_hosts(3 * TARGETS_MAX as u32 / 2);
    let subnets: BTreeSet<IpNet> = hosts.iter().step_by(10).map(|host| subnet_of(*host)).collect();
    let floods = world.floods().iter().map(|flood| flood.target);
    // IPv6 addresses sort last, and are the fewer.
    floods.chain(subnets).chain(hosts.into_iter().rev().map(IpNet::from)).take(TARGETS_MAX).collect()
}

fn ask(api: &Api, epoch: Epoch, question: Question, targets: &[IpNet]) -> anyhow::Result<Answer> {
    let by = |key: &str| (format!("/api/v1/windows/{epoch}?by={key}&limit=0"), None);
    let (path, body) = match question {
        Question::Protocols | Question::Again => by("protocol"),
        Question::Customers => by("customer"),
        Question::Prefixes => by("prefix"),
        Question::Subnets => by("subnet"),
        Question::HeavyHitters => by("host"),
        Question::Counts(protocol) => {
            let mut body = json!({"targets": targets});
            if let Some(protocol) = protocol {
                body["protocol"] = json!(protocol);
            }
            (format!("/api/v1/windows/{epoch}/counts"), Some(body))
        }
    };
    let began = Instant::now();
    let window: Window = api.ask(&path, body.as_ref())?;
    let took_ms = began.elapsed().as_secs_f64() * 1000.0;
    anyhow::ensure!(window.epoch == epoch, "{path} was answered with window {}", window.epoch);
    anyhow::ensure!(
        body.is_none() || window.rows.len() == targets.len(),
        "{path} lacks a row for each target"
    );
    Ok(Answer { question, slice: Slice::WHOLE, window, took_ms })
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;
    use std::sync::atomic::AtomicBool;
    use std::time::Duration;

    use super::*;

    /// Watches 30 seconds whose last window settled `ago_ms` before now.
    fn watch_past(
        ago_ms: i64,
        ask: impl Fn(Epoch, Question) -> anyhow::Result<Answer> + Sync,
    ) -> Vec<(Time, String)> {
        let world = World::new(Scenario::parse("seconds = 30").unwrap()).unwrap();
        let start = Time::start_of(wall_clock().plus_ms(-ago_ms - SETTLE_MS).epoch() - 28);
        watch_with(&ask, &world, start, &Deadline::new(&AtomicBool::new(false))).1
    }

    #[test]
    fn a_window_is_asked_about_while_earlier_ones_are_still_unanswered() {
        let asked = Mutex::new(BTreeSet::new());
        let give_up_at = Instant::now() + Duration::from_secs(60);
        let unanswered = watch_past(0, |epoch, _| {
            asked.lock().unwrap().insert(epoch);
            while asked.lock().unwrap().len() < 28 {
                anyhow::ensure!(Instant::now() < give_up_at, "held up");
                thread::sleep(Duration::from_millis(10));
            }
            Err(anyhow!("asked together"))
        });
        assert!(unanswered.len() >= 28 && unanswered.iter().all(|(_, why)| why != "held up"));
    }

    #[test]
    fn a_large_plan_has_as_many_audits_as_a_small_one_and_every_row_is_in_some() {
        let candidates = Vec::from_iter(0..720);
        let (small, large) = (audits(&candidates, 1000), audits(&candidates, 520_000));
        assert!(small.len() >= AUDITS_MAX && small.keys().eq(large.keys()));
        for key in (0..=255).map(|n| format!("10.0.{n}.0/24")) {
            assert!(small.values().all(|slice| slice.has(&key)));
            assert!((3..=4).contains(&large.values().filter(|slice| slice.has(&key)).count()));
        }
    }

    #[test]
    fn questions_that_there_was_no_time_for_count_as_unanswered() {
        let unanswered = watch_past(OVERTIME_MS + 2000, |_, _| unreachable!("it is too late to ask"));
        assert!(unanswered.len() >= 28 + 4 * AUDIT.len());
    }
}
