//! When a router booted by its own time of day, which turns its uptimes into the times that another format would give.
//!
//! One header in whole seconds leaves a second of doubt. The headers on both sides of a second's edge leave only the time between them.

use floodwall_flow::Header;

/// A router reads its two clocks at slightly different moments, and either may move in steps.
const JITTER_MS: i32 = 25;

/// The earliest and the latest that it can be, after `origin`.
type Span = [i32; 2];

#[derive(Default)]
pub(crate) struct Boot {
    /// In Unix milliseconds that wrap.
    origin: u32,
    /// What the headers of `second` show, and those of the second before. Older ones would not follow a drift.
    spans: Option<[Span; 2]>,
    second: i64,
}

fn overlap(one: Span, other: Span) -> Span {
    [one[0].max(other[0]), one[1].min(other[1])]
}

impl Boot {
    /// The earliest that it can be in Unix milliseconds that wrap, and how much later, if the header has both clocks.
    pub(crate) fn observe(&mut self, header: &Header) -> Option<(u32, u16)> {
        let (boot, unix_ms) = (header.boot()?, header.unix_ms?);
        if unix_ms % 1000 != 0 {
            return Some((boot, 0));
        }
        let after = boot.wrapping_sub(self.origin).cast_signed();
        let own = [after.saturating_sub(JITTER_MS), after.saturating_add(999 + JITTER_MS)];
        let is_same_second = std::mem::replace(&mut self.second, unix_ms / 1000) == unix_ms / 1000;
        let spans = self
            .spans
            .map(|[newer, older]| if is_same_second { [overlap(newer, own), older] } else { [own, newer] });
        let fitting = spans.filter(|[newer, older]| overlap(*newer, *older).is_sorted());
        let [newer, older] = *self.spans.insert(fitting.unwrap_or_else(|| {
            self.origin = boot;
            [[-JITTER_MS, 999 + JITTER_MS]; 2]
        }));
        let [earliest, latest] = overlap(newer, older);
        Some((self.origin.wrapping_add_signed(earliest), (latest - earliest) as u16))
    }
}
