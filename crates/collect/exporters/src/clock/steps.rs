//! Which windows a step has spoiled, and which cannot be called right yet.
//!
//! A late stream has been delayed, or its clock has stepped back. Its windows are in doubt until that is known. If the
//! lateness ends by itself, it was a delay, and they are right. If the offset moves first, all of them are spoiled.

use super::front::{CREDIT, MEMORY};
use super::scale::Offset;
use super::{EXACT, STEADY};
use crate::pace::RecentMax;
use crate::placer::TOLERANCE;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// A step's windows are partial for this long, since it may have taken a delay into the offset.
pub(super) const FOLLOWED_IN: Ms = 4_900;
/// A step ahead can make a delay seem over. If the delay is draining, the offset falls within this time.
pub(super) const AFTERMATH: Ms = 2 * SECOND;
/// After a step that met a delay, windows wait this long for the fall that shows the delay's end.
const ABSORBED: Ms = 8_500;
/// Distances that are this close are remembered as one, and so are all beyond this many.
const ALIKE: Ms = 10;
const MOST_DISTANCES: usize = 512;

pub(super) struct Steps {
    /// The traffic sent from its start on is in doubt. The doubt is over at its end.
    doubt: Span,
    /// The oldest traffic that can have been unsent when the last doubt began.
    pub(super) unsent_from: Ms,
    /// The flows that end up to here had been sent before the latest burst.
    pub(super) sent_through: Ms,
    /// The last unusual pause in arrivals, and the length of all those since the stream was last on time.
    pub(super) pause: Span,
    paused: Ms,
    /// When a datagram last came late, and the most that one has been late since they began to be.
    late_at: Ms,
    pub(super) latest: Ms,
    /// The datagrams that came sooner than all since, oldest first. Each has the most that its distance was, and its arrival.
    soonest: Vec<(Offset, Ms)>,
    /// The longest that stamps have lately stood still while datagrams kept their pace.
    pub(super) stood: RecentMax,
    /// The offset by which the doubted records have been placed, and up to when steps have spoiled windows.
    assumed: Option<Offset>,
    stepped_until: Ms,
    /// The time whose traffic steps may have misplaced, until the stream takes note.
    pub(super) spoiled: Option<Span>,
}

impl Steps {
    pub(super) fn new(now: Ms) -> Self {
        let (never, stood) = (Span::at(LONG_AGO), RecentMax::new(MEMORY, now));
        Self {
            doubt: never,
            unsent_from: LONG_AGO,
            sent_through: now,
            pause: never,
            paused: 0,
            late_at: LONG_AGO,
            latest: 0,
            soonest: Vec::new(),
            stood,
            assumed: None,
            stepped_until: LONG_AGO,
            spoiled: None,
        }
    }

    pub(super) fn doubted_since(&self, now: Ms) -> Option<Ms> {
        (self.doubt.to > now).then_some(self.doubt.from)
    }

    /// Doubts what was sent since `from`, until a while after `now`.
    pub(super) fn doubt(&mut self, from: Ms, now: Ms, length: Ms) {
        let span = Span { from, to: now + length };
        self.doubt = if self.doubt.to >= now { self.doubt.cover(span) } else { span };
    }

    /// A datagram `arrived`, and the traffic that is yet to come is at most `lag` older.
    #[inline]
    pub(super) fn note_sent(&mut self, arrived: Ms, lag: Ms) {
        if self.doubt.to < arrived {
            self.unsent_from = arrived - lag;
        }
    }

    /// Takes how much longer than usual the pause before a datagram was.
    #[inline]
    pub(super) fn note_pause(&mut self, length: Ms, now: Ms) {
        if length > STEADY {
            // A silence clears no doubt.
            self.doubt.to += if self.doubt.to > now - length { length } else { 0 };
            (self.paused, self.pause) = (self.paused + length, Span { from: now - length, to: now });
        }
    }

    /// Whether a datagram has lately been late, or a step has yet to be measured.
    pub(super) fn was_unsteady(&self, now: Ms) -> bool {
        now - self.late_at < ABSORBED || self.is_unmeasured(now)
    }

    /// Whether a step has met the present doubt, so that the offset may have further to go.
    pub(super) fn is_unmeasured(&self, now: Ms) -> bool {
        self.doubted_since(now).is_some_and(|since| since <= self.stepped_until)
    }

    /// Whether a pause may be why datagrams are late.
    pub(super) fn has_paused(&self, now: Ms) -> bool {
        self.paused > 0 && now - self.pause.to < ABSORBED
    }

    /// Whether a step has spoiled the present window, and the datagrams have long had no pause whose backlog could be arriving.
    pub(super) fn is_only_fault(&self, now: Ms) -> bool {
        now <= self.stepped_until && now - self.pause.to >= ABSORBED
    }

    /// A datagram has come on time, so no earlier pause explains a later lateness.
    #[inline]
    pub(super) fn note_on_time(&mut self) {
        (self.paused, self.latest) = (0, 0);
    }

    #[inline]
    pub(super) fn note_distance(&mut self, most: Offset, now: Ms) {
        let kept =
            self.soonest.iter().rposition(|(sooner, _)| most - *sooner > ALIKE).map_or(0, |last| last + 1);
        let kept = kept.min(MOST_DISTANCES);
        let most = self.soonest.get(kept).map_or(most, |(alike, _)| most.min(*alike));
        self.soonest.truncate(kept);
        self.soonest.push((most, now));
    }

    /// A lateness is taken for a step that has raised the offset to `least` or more. It may be a delay, so windows are
    /// spoiled for as long as the earliest such step allows. That came after the last datagram which was too soon for it.
    pub(super) fn followed_by(&self, least: Offset) -> Ms {
        let too_soon = self.soonest.iter().rfind(|(most, _)| least - *most > EXACT);
        too_soon.map_or(LONG_AGO, |(_, arrived)| arrived + EXACT + FOLLOWED_IN)
    }

    /// A datagram is `late`, and a step back since `from` could be the cause.
    pub(super) fn note_late(&mut self, late: Ms, from: Ms, now: Ms) {
        (self.late_at, self.latest) = (now, self.latest.max(late));
        let from = from.min(now - late);
        self.doubt(if self.pause.to == now { from.min(self.pause.from) } else { from }, now, AFTERMATH);
    }

    /// Whether a lateness began as a step does. A delay begins with a pause, or grows by degrees.
    pub(super) fn is_sudden(&self, late: Ms) -> bool {
        let least = ((late - CREDIT) / 2).max(late * 3 / 4 - STEADY);
        !self.is_explained(late) && self.stood.get() >= least
    }

    /// Whether pauses in the arrivals account for a lateness.
    pub(super) fn is_explained(&self, late: Ms) -> bool {
        2 * self.paused >= late
    }

    pub(super) fn spoil(&mut self, span: Span) {
        self.spoiled = Some(self.spoiled.map_or(span, |earlier| earlier.cover(span)));
    }

    /// Spoils what is in doubt, and what was sent in `sent`. Traffic is up to `lag` older. Returns its earliest moment.
    pub(super) fn spoil_doubted(&mut self, sent: Span, lag: Ms, now: Ms) -> Ms {
        let paused = (now - self.pause.to < SECOND).then_some(self.pause.from);
        let from = self.doubted_since(now).into_iter().chain(paused).fold(sent.from, Ms::min) - lag;
        self.spoil(Span { from, to: sent.to });
        self.stepped_until = self.stepped_until.max(sent.to);
        from
    }

    /// A delay that ends leaves the offset where it was. So if that moves while late datagrams are in doubt, their windows
    /// are spoiled, whatever has moved it. Until a step, whole seconds may still lower it by their `blur`.
    /// Returns whether it has moved so.
    #[inline]
    pub(super) fn observe_offset(&mut self, offset: Offset, blur: Ms, lag: Ms, now: Ms) -> bool {
        let Some(assumed) = self.assumed.filter(|_| self.doubt.to > now) else {
            self.assumed = Some(offset);
            return false;
        };
        let has_stepped = self.stepped_until >= self.doubt.from;
        let fall = if has_stepped { TOLERANCE } else { blur.max(EXACT) };
        if (has_stepped || self.late_at >= self.doubt.from) && !(-fall..=EXACT).contains(&(offset - assumed))
        {
            // Once a coarse clock is on time again, its health says how exact it is.
            let to = if blur > 0 && offset < assumed {
                self.late_at.max(self.pause.to).max(self.doubt.from)
            } else {
                now
            };
            self.spoil_doubted(Span::at(to), lag, now);
            self.absorb(now);
            self.assumed = Some(offset);
            return true;
        }
        false
    }

    /// Keeps up a doubt about a delay, since the delay has not yet drained.
    pub(super) fn prolong(&mut self, now: Ms) {
        if self.doubt.to > now + STEADY {
            self.doubt(now, now, AFTERMATH);
        }
    }

    /// The offset has risen by all the lateness, and nothing more is in doubt.
    pub(super) fn settle(&mut self, now: Ms) {
        self.doubt.to = now;
    }

    /// The clock has stepped. Any delay that there was may now be a part of the offset.
    pub(super) fn absorb(&mut self, now: Ms) {
        if now - self.late_at.max(self.pause.to) < AFTERMATH {
            self.doubt(now, now, ABSORBED);
        }
    }
}
