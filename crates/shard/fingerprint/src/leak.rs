//! Finds the span in which too much has got past a rule's matches.
//!
//! It applies the matches to the samples itself, so an edge that is slow to install them widens nothing. Samples count where
//! their traffic passed, so neither does a backlog or an agent's turn.

use itertools::Itertools;

use crate::measure::Measure;
use crate::{RISEN, SUPPORT, Timed, surprise, worth};

const BINS_PER_SECOND: usize = 20;
/// The lengths of the spans that are tested, in bins.
const LENGTHS: [usize; 10] = [4, 6, 8, 11, 15, 20, 28, 36, 48, 60];
const BINS: usize = 60 + BINS_PER_SECOND;
/// A few samples may understate the usual traffic. So an urgent leak must be plainly over this part of the limit too.
const DOUBTED_USUAL: f32 = 0.55;
/// New samples are looked at in so many different seconds at most.
const SECONDS: usize = 4;

/// What may get past a rule under one limit, in loads.
#[derive(Clone, Copy)]
pub(crate) struct Allowance {
    pub(crate) measure: Measure,
    /// The most that the usual traffic in the rule's classes is likely to be.
    pub(crate) expected: f32,
    /// From this on, a rise is worth a look.
    pub(crate) hint: f32,
    /// From this on, with the log-likelihood ratio beside it, the rule no longer stops the flood.
    pub(crate) urgent: (f32, f32),
    /// This is the limit, less what other classes usually take of it.
    pub(crate) room: f32,
    /// A span of so many seconds needs less evidence that it is over that.
    pub(crate) lasting: f32,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) struct Leak {
    pub(crate) is_urgent: bool,
    evidence: f32,
    /// How many seconds ago its span began, and ended.
    pub(crate) ago: [f32; 2],
}

/// The plainest leak in the traffic that has passed, among the spans that end with some that is new.
pub(crate) fn find(passed: &[Timed], allowances: &[Allowance]) -> Option<Leak> {
    let new = passed.iter().filter(|it| it.is_new).map(|it| it.ago[1].floor() as i32);
    let counts = new.sorted_unstable().dedup_with_count().sorted_by_key(|(count, _)| usize::MAX - count);
    let each = counts.take(SECONDS).cartesian_product(allowances);
    let found = each.filter_map(|((_, second), allowance)| ending_in(second as f32, passed, allowance));
    found.reduce(|best, next| if next > best { next } else { best })
}

/// The same for the spans that ended from `second` to one more ago.
fn ending_in(second: f32, passed: &[Timed], allowance: &Allowance) -> Option<Leak> {
    let Allowance { measure, expected, hint, urgent, room, lasting } = *allowance;
    let bin = |ago: f32| (ago - second) * BINS_PER_SECOND as f32;
    // Short traffic goes in bins, the newest first: its load and its squares. Longer flows are weighed span by span.
    let (mut bins, mut is_end, mut long) = ([[0.0; 2]; BINS], [false; BINS_PER_SECOND], Vec::new());
    for it in passed.iter().filter(|it| it.ago[0] > second && bin(it.ago[1]) < BINS as f32) {
        let (load, [start, end]) = (measure.load(&it.portion), it.ago.map(bin));
        let samples = f32::from(worth(&it.portion));
        if it.is_new && (0.0..BINS_PER_SECOND as f32).contains(&end) {
            is_end[end as usize] = true;
        }
        if start - end > 1.0 {
            long.push((start, end, load / (start - end), samples));
        } else if let Some([sum, squares]) = bins.get_mut(end as usize) {
            (*sum, *squares) = (*sum + load, *squares + load * load / samples);
        }
    }
    let mut best = None;
    for (end, length) in (0..BINS_PER_SECOND).filter(|end| is_end[*end]).cartesian_product(LENGTHS) {
        let flows = long.iter().map(|(first, last, per_bin, samples)| {
            let load = per_bin * (first.min((end + length) as f32) - last.max(end as f32)).max(0.0);
            [load, load * load / samples]
        });
        let [sum, squares] = bins[end..end + length]
            .iter()
            .copied()
            .chain(flows)
            .fold([0.0; 2], |all, it| [all[0] + it[0], all[1] + it[1]]);
        let seconds = length as f32 / BINS_PER_SECOND as f32;
        let (rate, samples) = (sum / seconds, sum * sum / squares);
        if rate <= hint.min(urgent.0) || samples < 2.0 * SUPPORT as f32 {
            continue;
        }
        let evidence = surprise(samples, rate, expected);
        let plain = surprise(samples, rate, expected.max(DOUBTED_USUAL * room));
        let is_lasting = seconds >= lasting && rate > room && plain >= 0.75 * urgent.1;
        let is_urgent = (rate > urgent.0 && plain >= urgent.1) || is_lasting;
        let ago = [end + length, end].map(|bin| second + bin as f32 / BINS_PER_SECOND as f32);
        let leak =
            (is_urgent || (rate > hint && evidence >= RISEN)).then_some(Leak { is_urgent, evidence, ago });
        best = if leak > best { leak } else { best };
    }
    best
}
