//! Does every count keep its bound?
//!
//! No count of any window may pass the truth by more than a thousandth of the total, and a total not at
//! all. In a complete window, none may be under the truth either, and no row may be absent.
//!
//! A router's stall moves records into the windows next door, which then are not complete. So in a run with a stall, such
//! windows are judged together: the totals of each stretch of them may not pass its truth, and nor may any row.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::thread;

use floodwall_model::{Count, Epoch, Protocol, subnet_of};
use floodwall_traffic::{Bounds, Truth, WindowTruth, World};
use ipnet::IpNet;

use crate::deadline::joined;
use crate::recording::Observations;
use crate::report::CountScore;
use crate::windows::{AUDIT, Answer, Question, Status, Window, steady_windows};
use crate::wrong::{Kind, Wrong};
use crate::{Outage, Recording};

/// Audits that run at once. Each holds a table of all its window's addresses.
const AUDITS_AT_ONCE: usize = 16;
/// The windows next door that an audit replays at once.
const NEIGHBOURS_AT_ONCE: usize = 2;
/// A record that is sent later than this may count in the next window.
const STALL_MS: u64 = 50;
/// By which a window says that an exporter has stalled.
const STALL_WORDS: [&str; 4] = ["stall", "delay", "silent", "clock"];

#[derive(Default)]
struct Findings {
    checked: u64,
    violations: Vec<String>,
}

impl Findings {
    /// Returns the stretches.
    fn check_stretches(&mut self, totals: &BTreeMap<Epoch, Bounds>, seen: &Observations) -> Vec<Vec<Epoch>> {
        let latest: BTreeMap<_, _> = seen.answers.iter().map(|it| (it.window.epoch, &it.window)).collect();
        let is_complete = |epoch: &Epoch| latest.get(epoch).is_some_and(|it| it.status == Status::Complete);
        let epochs = Vec::from_iter(totals.keys().copied().filter(|epoch| !is_complete(epoch)));
        let stretches = Vec::from_iter(epochs.chunk_by(|epoch, next| epoch + 1 == *next).map(Vec::from));
        for stretch in &stretches {
            let (windows, mut truth) =
                (stretch.iter().filter_map(|epoch| latest.get(epoch)), Bounds::default());
            stretch.iter().for_each(|epoch| truth += totals[epoch]);
            if let Some(first) = windows.clone().next() {
                let key = format!("the total of its stretch of {} windows", stretch.len());
                self.check(first, &key, windows.map(|window| window.total).sum(), truth, Count::ZERO);
            }
        }
        stretches
    }

    fn check(&mut self, window: &Window, key: &str, shown: Count, truth: Bounds, slack: Count) {
        self.checked += 1;
        let is_low = window.status == Status::Complete && !truth.low.within(shown);
        if is_low || !shown.within(truth.high + slack) {
            let units = |count: Count| format!("{}/{}/{}", count.records, count.packets, count.bytes);
            let [shown, low, high] = [shown, truth.low, truth.high].map(units);
            let (epoch, status) = (window.epoch, window.status);
            self.violations
                .push(format!("window {epoch} ({status:?}) shows {key} as {shown}; truth: {low} to {high}"));
        }
    }
}

pub(super) fn judge(
    world: &World,
    Recording { start, truth, pace, .. }: &Recording,
    totals: &BTreeMap<Epoch, Bounds>,
    seen: &Observations,
    outages: &[Outage],
    wrong: &mut Wrong,
) -> CountScore {
    let steady = steady_windows(*start, world.scenario());
    let has_stalled = pace.worst_delay_ms > STALL_MS || !world.scenario().stalls.is_empty();
    let is_disturbed = |window: &Window| {
        has_stalled
            && window.status != Status::Complete
            && window
                .missing
                .iter()
                .any(|it| it.kind == "exporter" && STALL_WORDS.iter().any(|word| it.reason.contains(word)))
    };
    let unanswered = seen.unanswered.iter().map(|(_, error)| error.clone()).collect();
    let mut score = CountScore { unanswered, ..CountScore::default() };
    let mut findings = Findings::default();
    let mut audits = BTreeMap::<Epoch, Vec<&Answer>>::new();
    for answer in &seen.answers {
        let window = &answer.window;
        // While the routers' clocks are being learned, a window that admits it may hold its neighbour's records.
        if (steady.contains(&window.epoch) && !is_disturbed(window)) || window.status == Status::Complete {
            let total = totals.get(&window.epoch).copied().unwrap_or_default();
            // A breakdown of one protocol has the same total as any other.
            findings.check(window, "its total", window.total, total, Count::ZERO);
        }
        if answer.question == Question::Again {
            score.completed_later += u64::from(window.status == Status::Complete);
            continue;
        }
        audits.entry(window.epoch).or_default().push(answer);
        if answer.question == Question::Protocols && steady.contains(&window.epoch) {
            score.complete_windows += u64::from(window.status == Status::Complete);
            if window.status != Status::Complete {
                let lack = window
                    .missing
                    .first()
                    .map(|lack| format!(": {} {}, {}", lack.kind, lack.name, lack.reason));
                let second = window.epoch - start.epoch();
                score.incomplete.push(format!(
                    "second {second} is {:?}{}",
                    window.status,
                    lack.unwrap_or_default()
                ));
            }
        }
    }
    let stretches = if has_stalled { findings.check_stretches(totals, seen) } else { Vec::new() };
    score.windows = steady.count() as u64;
    let whole = || audits.values().filter(|answers| answers.len() > AUDIT.len());
    let is_complete = |answers: &&Vec<&Answer>| answers.iter().all(|it| it.window.status == Status::Complete);
    (score.audited, score.audited_complete) = (whole().count(), whole().filter(is_complete).count());

    let mut jobs = BTreeMap::<_, Vec<&Answer>>::new();
    for (epoch, answers) in audits.into_iter().filter(|(_, answers)| answers.len() > 1) {
        let may_borrow = answers.iter().any(|answer| is_disturbed(&answer.window));
        let stretch = stretches.iter().find(|stretch| may_borrow && stretch.contains(&epoch));
        for answer in answers {
            let protocol = if let Question::Counts(protocol) = answer.question { protocol } else { None };
            jobs.entry((epoch, protocol, stretch.map_or(&[][..], Vec::as_slice))).or_default().push(answer);
        }
    }
    for batch in Vec::from_iter(jobs).chunks(AUDITS_AT_ONCE) {
        for more in side_by_side(batch, |(job, answers)| audit(world, truth, *job, answers)) {
            findings.checked += more.checked;
            findings.violations.extend(more.violations);
        }
    }
    // Silence keeps every bound, so it must not pass.
    if score.windows > 0 && score.complete_windows == 0 && world.scenario().routers.loss_share == 0.0 {
        wrong.add(Kind::NoWindow, "no window was complete".to_owned());
    }
    if score.windows == 0 && world.scenario().longest_flow() > 0 {
        wrong.add(
            Kind::NoWindow,
            "the run is too short for any window to outlast its longest flow".to_owned(),
        );
    }
    if seen.faults.is_empty() {
        let unexcused = seen
            .unanswered
            .iter()
            .filter(|(at, _)| !outages.iter().any(|outage| outage.stops_answers && outage.touches(*at)));
        unexcused.for_each(|(_, error)| wrong.add(Kind::Unanswered, error.clone()));
    }
    (score.checked, score.violations) = (findings.checked, findings.violations.len() as u64);
    findings.violations.into_iter().for_each(|violation| wrong.add(Kind::Count, violation));
    score
}

fn side_by_side<T: Sync, R: Send>(jobs: &[T], work: impl Fn(&T) -> R + Sync) -> Vec<R> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(jobs.iter().map(|job| scope.spawn(|| work(job))));
        threads.into_iter().map(joined).collect()
    })
}

/// Checks the answers about one window, for one protocol or all. It may hold the records of any other in its stretch.
fn audit(
    world: &World,
    truth: &Truth,
    (epoch, protocol, stretch): (Epoch, Option<Protocol>, &[Epoch]),
    answers: &[&Answer],
) -> Findings {
    let truth_in = |epoch: &Epoch| {
        let tally = truth.tally(world, *epoch, protocol);
        Vec::from_iter(answers.iter().map(|answer| expected(world, &tally, answer)))
    };
    let slack_of = |window: &Window| window.total.map(|total| total / 1000);
    let of_key = |rows: &Rows, key: &str| rows.get(key).copied().unwrap_or_default();
    let is_high = |(Answer { window, .. }, truth): (&Answer, &Rows)| {
        window.rows.iter().any(|row| !row.count().within(of_key(truth, &row.key).high + slack_of(window)))
    };
    let mut truths = truth_in(&epoch);
    // Each further window only raises the upper bounds, so none is replayed once all rows keep them.
    let mut others = Vec::from_iter(stretch.iter().copied().filter(|other| *other != epoch));
    others.sort_by_key(|other| other.abs_diff(epoch));
    for nearest in others.chunks(NEIGHBOURS_AT_ONCE) {
        if !answers.iter().copied().zip(&truths).any(is_high) {
            break;
        }
        for neighbour in side_by_side(nearest, truth_in) {
            for ((answer, own), mut theirs) in answers.iter().zip(&mut truths).zip(neighbour) {
                for row in &answer.window.rows {
                    own.entry(row.key.clone()).or_default().high +=
                        theirs.remove(&row.key).unwrap_or_default().high;
                }
            }
        }
    }
    let mut findings = Findings::default();
    for (Answer { window, slice, .. }, mut truth) in answers.iter().zip(truths) {
        let slack = slack_of(window);
        for row in &window.rows {
            findings.check(window, &row.key, row.count(), of_key(&truth, &row.key), slack);
        }
        window.rows.iter().for_each(|row| _ = truth.remove(&row.key));
        for (key, truth) in truth.into_iter().filter(|(key, _)| slice.has(key)) {
            findings.check(window, &format!("{key}, which it does not list,"), Count::ZERO, truth, slack);
        }
    }
    findings
}

/// The truth by the keys of an answer's rows.
type Rows = BTreeMap<String, Bounds>;

/// The rows that an answer has, or should have.
fn expected(world: &World, tally: &WindowTruth, Answer { question, window, .. }: &Answer) -> Rows {
    let row_of = |host| Some(world.customers().row(world.customers().owner(host)?));
    match question {
        Question::Counts(_) => of_targets(tally, window),
        Question::Protocols | Question::Again => {
            tally.protocols.iter().map(|(protocol, truth)| (protocol.to_string(), *truth)).collect()
        }
        Question::Customers => grouped(tally, |host| Some(&row_of(host)?.customer)),
        Question::Prefixes => grouped(tally, |host| Some(row_of(host)?.prefix)),
        Question::Subnets => grouped(tally, |host| Some(subnet_of(host))),
        Question::HeavyHitters => {
            let mut expected = of_targets(tally, window);
            let heavy =
                tally.hosts.iter().filter(|(_, truth)| truth.low.packets > window.total.packets / 1000);
            expected.extend(heavy.map(|(host, truth)| (host.to_string(), *truth)));
            expected
        }
    }
}

fn grouped<K: ToString + Eq + std::hash::Hash>(
    tally: &WindowTruth,
    key: impl Fn(IpAddr) -> Option<K>,
) -> BTreeMap<String, Bounds> {
    let mut groups = HashMap::<K, Bounds>::new();
    for (key, truth) in tally.hosts.iter().filter_map(|(host, truth)| Some((key(*host)?, truth))) {
        *groups.entry(key).or_default() += *truth;
    }
    groups.into_iter().map(|(key, truth)| (key.to_string(), truth)).collect()
}

/// The truth of each address or network that a window has a row for.
fn of_targets(tally: &WindowTruth, window: &Window) -> BTreeMap<String, Bounds> {
    let mut hosts: Vec<(&IpAddr, &Bounds)> = tally.hosts.iter().collect();
    hosts.sort_unstable_by_key(|(host, _)| **host);
    let truth_of = |key: &str| {
        let target = key.parse::<IpNet>().or_else(|_| key.parse::<IpAddr>().map(IpNet::from)).ok()?;
        let first = hosts.partition_point(|(host, _)| **host < target.network());
        let mut sum = Bounds::default();
        hosts[first..]
            .iter()
            .take_while(|(host, _)| target.contains(*host))
            .for_each(|(_, truth)| sum += **truth);
        Some(sum)
    };
    window.rows.iter().filter_map(|row| Some((row.key.clone(), truth_of(&row.key)?))).collect()
}
