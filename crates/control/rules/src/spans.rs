//! The spans of seconds that prove a flood to be over a size.
//!
//! Every 30 seconds of a span are judged without their two fullest, so that short bursts lend no proof to a flood that is under
//! the size. A span has no longest length. Slack of u takes u / (x - 1) seconds to outweigh at x times the size, which can be
//! longer than the account keeps them.

use std::ops::Range;

use floodwall_account::{KEPT_SECONDS, Size};
use floodwall_model::chance::Samples;
use floodwall_model::{Epoch, Limit};

/// Spans up to this long may begin at any second. Longer ones are made of whole stretches of this length.
pub(crate) const STRETCH_SECONDS: Epoch = 30;

/// A size in packets and in bytes a second.
pub(crate) fn in_units(size: Limit) -> [f64; 2] {
    [size.pps as f64, size.bps as f64 / 8.0]
}

/// Samples in one unit.
#[derive(Clone, Copy, Debug, Default)]
struct Span {
    samples: Samples,
    seconds: f64,
    slack_seconds: f64,
}

impl Span {
    /// Those that end with the last of these seconds, from the shortest to a whole stretch.
    fn ending(seconds: &[Size], unit: usize) -> impl Iterator<Item = Self> {
        let newest = seconds.iter().rev().take(STRETCH_SECONDS as usize);
        let none = (Self { seconds: -2.0, ..Self::default() }, [Samples::default(); 2]);
        let each = newest.scan(none, move |(span, fullest), second| {
            let mut three = [fullest[0], fullest[1], second.samples[unit]];
            three.sort_by(|one, other| one.sum.total_cmp(&other.sum));
            *fullest = [three[1], three[2]];
            *span = span.and(Self { samples: three[0], seconds: 1.0, slack_seconds: second.slack_seconds });
            Some(*span)
        });
        each.skip(2)
    }

    fn and(self, next: Self) -> Self {
        Self {
            samples: self.samples + next.samples,
            seconds: self.seconds + next.seconds,
            slack_seconds: self.slack_seconds.max(next.slack_seconds),
        }
    }

    fn is_over(self, size: f64) -> bool {
        self.samples.sum > size * self.seconds
    }

    fn proves(self, size: f64) -> bool {
        let seconds = self.seconds + self.slack_seconds;
        Self { seconds, ..self }.is_over(size) && self.samples.beat_chance(size, seconds)
    }
}

/// Whether some span of up to a stretch, which ends with the last of these seconds, proves more than a `size` in one unit.
pub(crate) fn is_proved(seconds: &[Size], unit: usize, size: f64) -> bool {
    Span::ending(seconds, unit).any(|span| span.proves(size))
}

/// One rule's stretches, added up for each size and unit for as long as their mean is over it.
#[derive(Debug, Default)]
pub(crate) struct LongSpans {
    /// Where the next stretch begins.
    next: Epoch,
    last: [Span; 2],
    by_size: Vec<(Limit, [Span; 2])>,
}

impl LongSpans {
    /// Adds the stretches that are `filled` by now. All spans begin again if the next stretch is out of that range's reach.
    pub(crate) fn advance(
        &mut self,
        filled: Range<Epoch>,
        sizes: impl Iterator<Item = Limit>,
        second: impl Fn(Epoch) -> Size,
    ) {
        if !(filled.start..=filled.end + KEPT_SECONDS).contains(&self.next) {
            *self = Self { next: filled.start, ..Self::default() };
        }
        self.by_size = sizes.map(|size| (size, self.spans(size))).collect();
        while self.next + STRETCH_SECONDS <= filled.end {
            let seconds = Vec::from_iter((self.next..self.next + STRETCH_SECONDS).map(&second));
            self.next += STRETCH_SECONDS;
            self.last = [0, 1].map(|unit| Span::ending(&seconds, unit).last().unwrap_or_default());
            for (size, spans) in &mut self.by_size {
                *spans = [0, 1].map(|unit| {
                    let longer = spans[unit].and(self.last[unit]);
                    if longer.is_over(in_units(*size)[unit]) { longer } else { Span::default() }
                });
            }
        }
    }

    fn spans(&self, size: Limit) -> [Span; 2] {
        self.by_size.iter().find(|(it, _)| *it == size).map(|(_, spans)| *spans).unwrap_or_default()
    }

    /// Whether they prove a size in one unit, and the flood was still over it in the last of them.
    pub(crate) fn prove(&self, size: Limit, unit: usize) -> bool {
        let amount = in_units(size)[unit];
        self.last[unit].is_over(amount) && self.spans(size)[unit].proves(amount)
    }
}
