//! A model of the detector: a limit is crossed in some span of a second or more, and the samples of some span beat chance.
//! A span counts only the packets that surely lie inside it.

use std::collections::BTreeMap;

use floodwall_model::Slack;
use floodwall_model::chance::{Samples, THRESHOLD, close_spans_ms, spans_ms};
use floodwall_wire::alarm::SLICE_MS as SLICE;

use crate::rig::{Counted, Rig};

const SLICES: i64 = 1_000 / SLICE;
/// The slices reach this far before a run.
const ROOM: i64 = 5_000;

/// A sample's traffic passed from `start` to `end`, give or take its slack, and the detector has it from `at`.
#[derive(Clone, Copy)]
pub(crate) struct Evidence {
    pub(crate) start: i64,
    pub(crate) end: i64,
    pub(crate) slack: Slack,
    pub(crate) at: i64,
    pub(crate) packets: u64,
}

impl Evidence {
    pub(crate) fn exact(start: i64, end: i64, at: i64, packets: u64) -> Self {
        Self { start, end, slack: Slack::NONE, at, packets }
    }
}

pub(crate) fn evidence(rig: &Rig) -> Vec<Evidence> {
    rig.counted.iter().filter(|flow| flow.is_for_victim && flow.is_evidence).map(Counted::evidence).collect()
}

/// When a limit that is worth so many samples a second is first crossed.
pub(crate) fn crossed_at(evidence: Vec<Evidence>, worth: f64) -> Option<i64> {
    first_proof(evidence, |spans, _, end| spans.is_crossed(end, worth))
}

/// The same, with more samples than chance gives in a span that ends with the crossing, or sooner by its caution.
pub(crate) fn blocked_at(evidence: Vec<Evidence>, worth: f64) -> Option<i64> {
    let caution = evidence.iter().map(|it| it.slack.caution_ms[1].div_ceil(SLICE as u16)).max().unwrap_or(0);
    first_proof(evidence, |spans, bold, end| {
        let beats_chance = |end: i64| {
            let samples = |length| Samples::of_packets(bold.inside(end, length), 1.0);
            bold.lengths.iter().any(|&length| {
                samples(length).evidence_after(0.0, worth, seconds(length), || bold.mean_slack(end, length))
                    >= THRESHOLD
            })
        };
        spans.is_crossed(end, worth) && (end - i64::from(caution)..=end).any(beats_chance)
    })
}

/// The most samples a second that a span of a second or more holds, and when it ends.
pub(crate) fn fullest(evidence: Vec<Evidence>) -> (f64, i64) {
    let mut spans = Spans::new(&evidence);
    let (first, last) = spans.add(&evidence, Slack::cautious);
    let each = (first..=last + SLICES).map(|end| (spans.fullest(end), end * SLICE - ROOM));
    each.max_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or_default()
}

/// `is_proof` is given the spans with caution and without, and each slice before which a span that holds new evidence may end.
fn first_proof(mut evidence: Vec<Evidence>, is_proof: impl Fn(&Spans, &Spans, i64) -> bool) -> Option<i64> {
    evidence.sort_by_key(|sample| sample.at);
    let (mut spans, mut bold, mut newest) = (Spans::new(&evidence), Spans::new(&evidence), 0);
    let proof = evidence.chunk_by(|a, b| (a.at + 19) / 20 == (b.at + 19) / 20).find(|samples| {
        let (first, last) = spans.add(samples, Slack::cautious);
        bold.add(samples, |slack| slack);
        newest = newest.max(last + 1);
        (first + 1..=newest.min(last + SLICES)).any(|end| is_proof(&spans, &bold, end))
    });
    proof.map(|samples| samples[samples.len() - 1].at)
}

fn seconds(slices: i64) -> f64 {
    slices as f64 / SLICES as f64
}

/// The packets of each slice, and those before it.
#[derive(Default)]
struct Sums {
    each: Vec<f64>,
    before: Vec<f64>,
}

impl Sums {
    fn add(&mut self, sample: &Evidence, shift: i64) -> (i64, i64) {
        let (start, end) = (sample.start + shift + ROOM, sample.end + shift + ROOM);
        let (first, last) = (start.max(0) / SLICE, end.max(0) / SLICE);
        self.each.resize(self.each.len().max(last as usize + 1), 0.0);
        for slice in first..=last {
            let from = if slice == 0 { start } else { start.max(slice * SLICE) };
            let inside = end.min(slice * SLICE + SLICE - 1) - from + 1;
            self.each[slice as usize] += sample.packets as f64 * inside as f64 / (end - start + 1) as f64;
        }
        self.before.truncate(first as usize + 1);
        (first, last)
    }

    fn settle(&mut self) {
        for slice in self.before.len()..=self.each.len() {
            self.before.push(slice.checked_sub(1).map_or(0.0, |last| self.before[last] + self.each[last]));
        }
    }

    /// The first slice holds all that is too old for any span.
    fn before(&self, slice: i64) -> f64 {
        self.before[(slice.max(1) as usize).min(self.each.len())]
    }
}

struct Spans {
    /// The packets by their earliest and by their latest times. They are kept apart for each doubling of slack, so that
    /// wide intervals take nothing from narrow ones.
    grades: BTreeMap<u32, [Sums; 2]>,
    /// The most milliseconds of slack in each of those.
    slacks: BTreeMap<u32, i64>,
    /// In slices. Slack needs more of them.
    lengths: Vec<i64>,
    has_slack: bool,
}

impl Spans {
    fn new(evidence: &[Evidence]) -> Self {
        let has_slack = evidence.iter().any(|sample| sample.slack != Slack::NONE);
        let lengths = if has_slack { Vec::from_iter(close_spans_ms()) } else { spans_ms().collect() };
        Self {
            grades: BTreeMap::new(),
            slacks: BTreeMap::new(),
            lengths: lengths.iter().map(|ms| ms / SLICE).collect(),
            has_slack,
        }
    }

    /// Returns the first and the last slice in which their packets' intervals end.
    fn add(&mut self, samples: &[Evidence], read: fn(Slack) -> Slack) -> (i64, i64) {
        let (mut first, mut last) = (i64::MAX, 0);
        for sample in samples {
            let slack = read(sample.slack);
            let grade = ((slack.ms() + SLICE - 1) / SLICE * 2 + 1).ilog2();
            self.slacks.insert(grade, slack.ms().max(self.slacks.get(&grade).copied().unwrap_or(0)));
            let [opened, closed] = self.grades.entry(grade).or_default();
            opened.add(sample, -i64::from(slack.early_ms));
            let (from, to) = closed.add(sample, slack.late_ms.into());
            (first, last) = (first.min(from), last.max(to));
        }
        self.grades.values_mut().flatten().for_each(Sums::settle);
        (first, last)
    }

    fn by_grade(&self, end: i64, length: i64) -> impl Iterator<Item = f64> {
        self.grades
            .values()
            .map(move |[opened, closed]| (closed.before(end) - opened.before(end - length)).max(0.0))
    }

    fn inside(&self, end: i64, length: i64) -> f64 {
        self.by_grade(end, length).sum()
    }

    /// In seconds, of the packets inside a span.
    fn mean_slack(&self, end: i64, length: i64) -> f64 {
        let each =
            self.by_grade(end, length).zip(self.slacks.values()).map(|(packets, ms)| packets * *ms as f64);
        each.sum::<f64>() / self.inside(end, length) / 1_000.0
    }

    fn crossing_lengths(&self) -> impl DoubleEndedIterator<Item = i64> {
        self.lengths
            .iter()
            .copied()
            .filter(|length| *length == SLICES || (self.has_slack && *length > SLICES))
    }

    fn fullest(&self, end: i64) -> f64 {
        self.crossing_lengths().map(|length| self.inside(end, length) / seconds(length)).fold(0.0, f64::max)
    }

    fn is_crossed(&self, end: i64, worth: f64) -> bool {
        // A span holds no more than a longer one, so most lengths need no look.
        let mut most = f64::MAX;
        self.crossing_lengths().rev().any(|length| {
            let limit = worth * seconds(length) + 1e-6;
            most = if most > limit { self.inside(end, length) } else { most };
            most > limit
        })
    }
}
