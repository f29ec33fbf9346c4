//! Keeps a one-second span from holding one turn too many of an agent that sends on a timer.
//!
//! Its samples all have their datagram's time. With four turns a second, a correction or a jitter of a millisecond can
//! move a fifth into the same span, which is a quarter more traffic. That turn is placed a little later, in the next span.
//! If that is too far to move it, it is counted where it is, but is no evidence. To leave a large turn behind it may move
//! further, within its window.
//!
//! A timer that quickens, or turns at uneven times, can put nearly two seconds of traffic into a span. Only so much of a
//! turn is evidence as its span has room for.
//!
//! A turn stands for all the time since the agent was last known to have nothing left. A lone datagram where a large
//! turn was due does not show that. A stream's first turn stands for a second, until the next has shown the rate.

use std::collections::VecDeque;

use floodwall_model::Time;
use floodwall_wire::alarm::SLICE_MS;

use crate::clock::{EXACT, STEADY, Stamp};
use crate::holdover::THIN;
use crate::span::{Ms, SECOND};
use crate::stall::LEAST;

/// One more turn of this length cannot lift 0.9 times a limit over it.
pub(crate) const SHORT: Ms = 100;
/// No agent that keeps to the standard waits longer before it sends a sample.
pub(crate) const LONGEST_TURN: Ms = SECOND;
/// A span with more of the agent's time than this can lift 0.9 times a limit over it.
const FULL: Ms = SECOND + SHORT + SHORT / 10;
/// How much of it may be evidence in a span with a large turn. Datagrams with no pause between them get more, since a
/// flood that begins sends them too.
const ROOM: Ms = SECOND + EXACT;
const ROOM_WITH_NO_PAUSE: Ms = SECOND + SECOND / 4;
/// A turn is moved by less than this to leave a large one behind.
const FURTHEST: Ms = SECOND / 4;
/// The datagrams of one turn leave within this time.
pub(crate) const BURST: Ms = 20;
/// Fewer samples than this are what was left over in one datagram.
pub(crate) const LEFTOVER: usize = 10;
/// The slices in one of the detector's spans.
const SLICES: i64 = SECOND / SLICE_MS;

struct Turn {
    stamp: Stamp,
    /// The time since the datagram before, and the time before that in which its samples may also have been taken.
    length: Ms,
    held: Ms,
    /// The samples that it would have at the rate of its agent's last large turn, if that was lately.
    expected: f32,
    /// Where its last datagram was placed.
    placed: Time,
    /// [`Turns::proved`] before it.
    proved_before: Ms,
    /// The part of it that is evidence, and the samples by which its datagrams have fallen short of that.
    part: f32,
    due: f32,
    samples: usize,
    /// The samples that have come just after it, unless its agent is known to send large turns.
    following: Option<usize>,
}

/// The turns of the last span.
#[derive(Default)]
pub(crate) struct Turns {
    recent: VecDeque<Turn>,
    newest: Option<(Stamp, Time)>,
    /// Keeps the stamps running on when they jump, or begin to come from another clock.
    skew: Ms,
    /// How much of the agent's time has been evidence.
    proved: Ms,
    /// The last large turn, and its samples in a millisecond.
    last_large: Option<(Stamp, f32)>,
}

fn slice(time: Time) -> i64 {
    time.0.div_euclid(SLICE_MS)
}

impl Turn {
    /// Whether its samples, on top of a second's innocent traffic, can beat chance.
    fn is_large(&self) -> bool {
        // If they keep coming as fast, they were a flood's first, and had not piled up.
        let has_piled_up = self.following.is_none_or(|following| following < 2 * self.samples);
        has_piled_up && self.samples as f32 >= LEAST && (2 * SHORT..2 * LONGEST_TURN).contains(&self.span())
    }

    /// The time that it stands for. A longer pause than an agent's timer allows had no samples, or is a stall.
    fn span(&self) -> Ms {
        if self.held > 0 { (self.length + self.held).min(LONGEST_TURN) } else { self.length }
    }

    /// The time whose samples it may have left for the next turn.
    fn left(&self) -> Ms {
        let is_leftover = self.samples < LEFTOVER && self.expected >= LEAST;
        if is_leftover { self.held + self.length.min(LONGEST_TURN) } else { 0 }
    }

    /// Whether a datagram with this stamp, after such a pause, is a part of it. A large turn can take a while to leave.
    fn goes_on(&self, stamp: Stamp, pause: Ms) -> bool {
        let is_unfinished = pause <= BURST || (self.samples as f32) < THIN * self.expected;
        let is_slow = self.expected >= LEAST && self.span() >= 2 * SHORT && is_unfinished;
        (0..if is_slow { SHORT } else { BURST }).contains(&(stamp - self.stamp))
    }

    /// Whether a span that begins with this turn has no place for one with this stamp.
    fn has_one_too_many(&self, stamp: Stamp) -> bool {
        let early = if self.is_large() { FURTHEST } else { STEADY };
        stamp - self.stamp >= SECOND - early && stamp - self.stamp + self.span() > FULL
    }

    /// Whether the next of its samples are evidence, so that its `part` of all of them are.
    fn admit(&mut self, samples: usize) -> bool {
        self.due += self.part * samples as f32;
        let is_evidence = self.part + self.due > 0.0 && self.due >= samples as f32;
        self.due -= if is_evidence { samples as f32 } else { 0.0 };
        is_evidence
    }
}

impl Turns {
    /// Takes a datagram's stamp and place, and its samples unless they are a prompt agent's backlog. If they are evidence,
    /// returns how much later they must be placed. A span that `is_shared` began before this process and may be full, so
    /// a first turn in it is evidence only for its first few samples.
    pub(crate) fn admit(
        &mut self,
        stamp: Stamp,
        placed: Time,
        samples: Option<usize>,
        is_shared: bool,
        may_be_late: bool,
    ) -> Option<Ms> {
        let (is_backlog, samples) = (samples.is_none(), samples.unwrap_or(0));
        let Some((newest, newest_placed)) = self.newest else {
            self.newest = Some((stamp, placed));
            self.recent.push_back(Turn {
                stamp,
                length: LONGEST_TURN,
                held: 0,
                expected: 0.0,
                placed,
                proved_before: -LONGEST_TURN,
                part: f32::from(!is_shared),
                due: LEFTOVER as f32,
                samples,
                following: Some(0),
            });
            return Some(0);
        };
        let jump = (stamp + self.skew - newest) - (placed.0 - newest_placed.0);
        self.skew -= if jump.abs() > SECOND { jump } else { 0 };
        let stamp = stamp + self.skew;
        let length = stamp - newest;
        if (1 - SECOND..0).contains(&length) {
            // It was overtaken.
            return Some(0);
        }
        self.newest = Some((stamp, placed));
        for turn in self.recent.iter_mut().filter(|turn| (BURST..2 * SHORT).contains(&(stamp - turn.stamp))) {
            turn.following = turn.following.map(|following| following + samples);
        }
        if let Some(turn) = self.recent.back_mut().filter(|turn| turn.goes_on(stamp, length)) {
            (turn.placed, turn.samples) = (turn.placed.max(placed), turn.samples + samples);
            self.proved += if stamp - turn.stamp < BURST { 0 } else { length };
            return turn.admit(samples).then_some((turn.placed.0 - placed.0).min(FURTHEST));
        }
        if length <= BURST {
            let room = ROOM_WITH_NO_PAUSE - self.taken(placed);
            self.proved += length.min(room).max(0);
            return (length < room).then_some(0);
        }
        self.measure_first();
        if length >= 2 * SHORT {
            let large = self.recent.iter().rfind(|turn| turn.is_large());
            let rate = |turn: &Turn| turn.samples as f32 / (turn.length + turn.held) as f32;
            self.last_large = large.map(|turn| (turn.stamp, rate(turn))).or(self.last_large);
        }
        let rate =
            self.last_large.filter(|(last, _)| stamp - *last <= 3 * LONGEST_TURN).map(|(_, rate)| rate);
        let following = rate.is_none().then_some(0);
        let expected = rate.filter(|_| !is_backlog).map_or(0.0, |rate| rate * length as f32);
        // If the turn before a thin one was thin too, the traffic has ended.
        let follows_large = |turn: &Turn| {
            self.last_large.is_some_and(|(last, _)| turn.stamp - last - turn.length < 2 * SHORT)
        };
        let before = self.recent.back().filter(|turn| newest - turn.stamp < SHORT && follows_large(turn));
        let held = before.map_or(0, Turn::left);
        // The last turn may have been moved to after this one.
        self.recent
            .retain(|turn| (-FURTHEST / SLICE_MS..SLICES).contains(&(slice(placed) - slice(turn.placed))));
        if self.recent.len() as i64 == SECOND / BURST {
            self.recent.pop_front();
        }
        let crowded =
            self.recent.iter().find(|turn| turn.length >= SHORT && length >= SHORT).filter(|first| {
                first.has_one_too_many(stamp) && self.recent.iter().all(|turn| turn.part > 0.0)
            });
        let later = crowded.map_or(0, |first| (slice(first.placed) + SLICES) * SLICE_MS - placed.0);
        // Only a sample at the very end of a second may count in the next. One that may be late stays, since the next
        // window may be complete.
        let slack = if may_be_late { 0 } else { EXACT - 1 };
        let keeps_window = placed.plus_ms(later).epoch() == placed.plus_ms(slack).epoch();
        // A large turn that cannot be left behind takes its room.
        let far = if later < FURTHEST && keeps_window { later } else { 0 };
        let later = if later < EXACT && (!may_be_late || keeps_window) {
            Some(later)
        } else {
            crowded.is_some_and(Turn::is_large).then_some(far)
        };
        let (placed, counted) = (placed.plus_ms(later.unwrap_or(0)), length.min(LONGEST_TURN) + held);
        let proved = later.map_or(0, |_| (ROOM - self.taken(placed)).clamp(0, counted));
        let part = proved as f32 / counted as f32;
        let mut turn = Turn {
            stamp,
            length,
            held,
            expected,
            placed,
            proved_before: self.proved,
            part,
            due: 0.0,
            samples,
            following,
        };
        let is_evidence = turn.admit(samples);
        self.recent.push_back(turn);
        self.proved += proved;
        later.filter(|_| is_evidence)
    }

    /// Once a stream's second turn has ended, its first stands for as long as its samples took at that one's rate.
    fn measure_first(&mut self) {
        if let [first, second] = self.recent.make_contiguous()
            && first.proved_before == -LONGEST_TURN
            && first.part > 0.0
        {
            let length = second.length * first.samples as Ms / second.samples.max(1) as Ms;
            first.length = length.max(second.length).min(LONGEST_TURN);
            first.proved_before = -first.length;
        }
    }

    /// How much of the agent's time is evidence in the fullest span that has a large turn in it, and reaches `placed`.
    fn taken(&self, placed: Time) -> Ms {
        let first =
            self.recent.iter().find(|turn| turn.is_large() && slice(placed) - slice(turn.placed) < SLICES);
        first.map_or(0, |first| self.proved - first.proved_before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_that_a_short_pause_splits_takes_its_room() {
        let mut turns = Turns::default();
        for (at, samples) in [(0, 740), (1_000, 740), (2_000, 6), (2_025, 734)] {
            turns.admit(Stamp(at), Time(at), Some(samples), false, false);
        }
        assert_eq!(
            turns.admit(Stamp(2_800), Time(2_800), Some(1_200), false, false),
            None,
            "a split turn left room"
        );
    }

    #[test]
    fn a_turn_that_may_be_late_is_not_moved_into_the_next_window() {
        let later = |may_be_late| {
            let mut turns = Turns::default();
            [0, 1_100, 1_980].map(|at| turns.admit(Stamp(at), Time(at), Some(740), false, may_be_late))[2]
        };
        assert_eq!([later(false), later(true)], [Some(120), None]);
    }

    #[test]
    fn no_span_of_the_detector_gets_a_fifth_turn_after_a_correction_at_any_phase() {
        for phase in 0..100 {
            let mut turns = Turns::default();
            let evidence = (0..16).map(|turn| turn * 250).filter_map(|stamp| {
                let placed = stamp + phase - i64::from(stamp >= 2_000);
                turns
                    .admit(Stamp(stamp), Time(placed), Some(1), false, false)
                    .map(|later| (placed + later) / SLICE_MS)
            });
            let slices: Vec<_> = evidence.collect();
            assert!(slices.len() >= 15, "phase {phase}: {slices:?}");
            assert!(slices.windows(5).all(|five| five[4] - five[0] >= SLICES), "phase {phase}");
        }
    }
}
