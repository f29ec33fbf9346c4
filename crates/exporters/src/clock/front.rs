//! Notices that a whole-second clock has stepped, before its header can show it.
//!
//! A step of under a second shows in the header only at the next tick, and flows placed until then would
//! overlap others. Waiting for every tick would add up to a second to every block.
//!
//! Flow caches export in no order, so one flow that ended earlier than the last means nothing. But the latest
//! end so far, the *front*, keeps its distance from the time of arrival as long as the clock runs evenly. So
//! records pass at once while the front is within [`LEEWAY`] of its usual distance, which bounds what any
//! step can misplace. Otherwise they wait until it is back, or for the tick.
//!
//! Delay and growing export lag also leave the front behind, but records then come fewer by as much. After a
//! step back they keep coming, and that *surplus* is what would pile up.

use std::collections::VecDeque;

use crate::span::{LONG_AGO, Ms, SECOND, Span};
use crate::step::Lags;

const LEEWAY: Ms = 80;
/// Datagrams that are further apart are not of one burst.
pub(super) const BURST: Ms = 10;
/// The usual distance and rate are those of this many seconds.
const RECENT: usize = 3;
/// The range of lags is that of this many.
const REMEMBERED: usize = 8;
/// A surplus is beyond chance at this many standard deviations.
const SIGNIFICANT: f32 = 1.5;
/// So is being this many times as far behind as it has lately been.
const PLAIN: Ms = 3;
/// Flows' mean age is that of about this long. A rise of `AGED` is beyond chance, at 200 records a second in no order.
const AGE_MEMORY: f64 = 300.0;
const AGED: f64 = 70.0;

/// The flow times of one datagram, by the router's clock.
#[derive(Clone, Copy)]
pub(crate) struct Stamps {
    pub(crate) latest_end: i64,
    pub(crate) mean_end: i64,
    /// The earliest start and the earliest end.
    pub(crate) oldest: Span,
    /// The most by which a flow ended before one that is ahead of it in the datagram.
    pub(crate) disorder: Ms,
    pub(crate) records: usize,
}

/// What came between two ticks. Its lags are arrivals less flow times, so they include the clock's offset.
#[derive(Clone, Copy)]
struct Second {
    lags: Lags,
    records: usize,
    /// The front's [`Front::mean_age`] at its end.
    mean_age: f64,
    /// Where the front stood before it.
    from: i64,
    /// The furthest that it was behind at the end of a burst.
    most_behind: Ms,
}

/// The front when it was last in its usual place.
#[derive(Clone, Copy)]
struct Sure {
    end: i64,
    arrived: Ms,
    behind: Ms,
    records_since: usize,
}

pub(super) struct Front {
    end: i64,
    moved_at: Ms,
    arrived: Ms,
    /// Some flow end was not a whole second. Otherwise the front moves a second at a time.
    is_fine: bool,
    /// By how much it is further from the time of arrival than usual.
    behind: Ms,
    /// Only a tick can tell a clock that is ahead from flows that have become prompter.
    was_ahead: bool,
    sure: Option<Sure>,
    second: Option<Second>,
    /// Those that a tick has vouched for.
    seconds: VecDeque<Second>,
    usual_distance: Option<Ms>,
    records_per_ms: f32,
    /// Of arrivals less flow ends, over about `AGE_MEMORY`, and how many records that stands for.
    mean_age: f64,
    weight: f64,
    heard: Ms,
}

impl Front {
    pub(super) fn new() -> Self {
        Self {
            end: LONG_AGO,
            moved_at: LONG_AGO,
            arrived: LONG_AGO,
            is_fine: false,
            behind: 0,
            was_ahead: false,
            sure: None,
            second: None,
            seconds: VecDeque::new(),
            usual_distance: None,
            records_per_ms: 0.0,
            mean_age: 0.0,
            weight: 0.0,
            heard: LONG_AGO,
        }
    }

    pub(super) fn observe(&mut self, stamps: Stamps, arrived: Ms) {
        let lags = Lags {
            end: Span::between(arrived - stamps.latest_end, arrived - stamps.oldest.to),
            longest_start: arrived - stamps.oldest.from,
        };
        let from = if self.end == LONG_AGO { stamps.oldest.to } else { self.end };
        let fading = AGE_MEMORY / (AGE_MEMORY + (arrived - self.heard).max(0) as f64);
        (self.weight, self.heard) = (self.weight * fading + stamps.records as f64, arrived);
        self.mean_age +=
            ((arrived - stamps.mean_end) as f64 - self.mean_age) * stamps.records as f64 / self.weight;
        let second =
            self.second.get_or_insert(Second { lags, records: 0, mean_age: 0.0, from, most_behind: 0 });
        second.mean_age = self.mean_age;
        (second.lags, second.records) = (second.lags.cover(lags), second.records + stamps.records);
        if arrived - self.arrived > BURST {
            second.most_behind = second.most_behind.max(self.behind);
        }
        if stamps.latest_end > self.end {
            (self.end, self.moved_at) = (stamps.latest_end, arrived);
        }
        self.is_fine |= stamps.latest_end % SECOND != 0;

        let Some(usual) = self.usual_distance else { return };
        let grain = if self.is_fine { 0 } else { SECOND };
        self.behind = self.moved_at.max(arrived - grain) - self.end - usual;
        self.arrived = arrived;
        self.was_ahead |= self.behind < -LEEWAY;
        if !self.is_out_of_place() {
            self.sure = Some(Sure { end: self.end, arrived, behind: self.behind, records_since: 0 });
        } else if let Some(sure) = &mut self.sure {
            sure.records_since += stamps.records;
        }
    }

    pub(super) fn is_out_of_place(&self) -> bool {
        self.was_ahead || self.is_behind()
    }

    pub(super) fn is_behind(&self) -> bool {
        self.behind > LEEWAY
    }

    /// Whether it is behind by far more than it has lately been by chance.
    pub(super) fn is_plainly_behind(&self) -> bool {
        let usual = self.seconds.iter().map(|second| second.most_behind).max();
        self.seconds.len() > RECENT && usual.is_some_and(|usual| self.behind > PLAIN * usual)
    }

    /// Whether it has yet to learn its usual place.
    pub(super) fn is_new(&self) -> bool {
        self.sure.is_none()
    }

    /// How much later than usual the last datagram with flows may have come.
    pub(super) fn delay(&self) -> Ms {
        self.behind.max(0)
    }

    /// Whether it has leapt past the time of arrival, as it does just after a step ahead.
    pub(super) fn is_in_the_future(&self, offset: Ms) -> bool {
        self.behind < -LEEWAY && self.end + offset > self.arrived + LEEWAY / 2
    }

    /// A tick has shown no step.
    pub(super) fn vouch(&mut self) {
        self.was_ahead = false;
        self.seconds.extend(self.second.take());
        if self.seconds.len() > REMEMBERED {
            self.seconds.pop_front();
        }
        let recent = || self.seconds.iter().rev().take(RECENT);
        self.usual_distance = recent().map(|second| second.lags.end.from).min();
        let length = recent().map(|second| self.end - second.from).max().unwrap_or(0);
        self.records_per_ms =
            recent().map(|second| second.records as f32).sum::<f32>() / length.max(1) as f32;
    }

    /// Whether a step back of at most `step` explains it better than delay or lag. Unless a late tick bears
    /// that out, traffic must have been steady and the surplus plain. `longest` is the most that flows have receded.
    pub(super) fn shows_step_back(
        &self,
        step: Ms,
        tick_is_late: bool,
        was_held_up: bool,
        longest: Ms,
    ) -> bool {
        let Some(sure) = self.sure.filter(|_| self.records_per_ms > 0.0) else { return false };
        let records = sure.records_since as f32;
        let moved = (self.arrived - sure.arrived) - (self.behind - sure.behind);
        let surplus = records / self.records_per_ms - moved as f32;
        // A flood that comes with a delay leaves more than a step can.
        if was_held_up && surplus > (self.behind * 3 / 2).min(longest) as f32 {
            return false;
        }
        if tick_is_late {
            // The part of the step that the leeway hid is not in the surplus.
            return surplus >= (step.min(self.behind) - sure.behind.max(0)).max(LEEWAY / 2) as f32 / 3.0;
        }
        let chance = SIGNIFICANT * (records.sqrt() / self.records_per_ms).min(self.unevenness());
        // The last flows of a lone burst also straggle out behind the front.
        (0.5..=1.5).contains(&(surplus / (self.behind - sure.behind.max(0)) as f32))
            && self.seconds.len() > RECENT
            && surplus > chance
            && (self.has_aged() || self.is_plainly_behind())
            && self.behind <= step + LEEWAY
    }

    /// Whether flows as a whole are older than they were. The front is one flow, and can be behind by chance.
    fn has_aged(&self) -> bool {
        let usual =
            self.seconds.iter().map(|second| second.mean_age).sum::<f64>() / self.seconds.len() as f64;
        self.mean_age - usual > AGED
    }

    /// The most by which a recent second's records were not those of its length, in milliseconds of traffic.
    fn unevenness(&self) -> f32 {
        let pairs = self.seconds.iter().zip(self.seconds.iter().skip(1));
        let surplus = |(second, next): (&Second, &Second)| {
            (second.records as f32 / self.records_per_ms - (next.from - second.from) as f32).abs()
        };
        pairs.map(surplus).reduce(f32::max).unwrap_or(f32::INFINITY)
    }

    /// Up to when the clock is known to have run with this offset.
    pub(super) fn sure_until(&self, offset: Ms) -> Option<Ms> {
        self.sure.map(|sure| (sure.end + offset).min(sure.arrived) - LEEWAY)
    }

    /// When a step back stopped it, given the latest that this can have been.
    pub(super) fn stopped(&self, offset: Ms, latest: Ms) -> Span {
        let from = self.sure_until(offset).unwrap_or(latest - SECOND);
        Span::between(from, if self.is_fine { latest.min(self.end + offset + 2 * LEEWAY) } else { latest })
    }

    pub(super) fn lags(&self, offset: Ms) -> Option<Lags> {
        self.seconds.iter().map(|second| second.lags).reduce(Lags::cover).map(|lags| lags.less(offset))
    }
}
