//! When a step back could be hiding, and what slack that gives a stream's records.
//!
//! A disturbance begins at any sign of trouble: a late header, an unusual pause, a jump of the offset, or a front that
//! has stood still and not returned. It lasts until the front is on time again, since a backlog may hold the stamps that
//! were used twice.
//!
//! A record that was stamped after a step back passed later than it seems, by the step's length. With that much slack, no
//! span surely holds more than passed in it, whatever other traffic does. The slack can be [`SPARE`] shorter.
//!
//! Near a fault that shows, a second one can cancel every sign of a step but the disorder that it leaves. So three quarters
//! of that disorder become caution, with no further question. A step at most doubles the traffic of its own length, so a
//! span that holds all of that has about 1.15 times its share.

use floodwall_model::Slack;

use super::estimate::Bounds;
use super::front::{Front, LUCK};
use super::scale::Offset;
use super::{HARMLESS, STEADY};
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Three quarters of a limit stay under it if a second is given this much more, and the offset is being slewed too.
const SPARE: Ms = 250;
/// Every flood that is promised a block through a delay is still proved with this much slack.
const FREE: Ms = 275;
/// A backlog drains, and leaves what the front and the rear have learned, within this time.
const TROUBLE_MEMORY: Ms = 8 * SECOND;
/// A poor crystal drifts by less than this in twice that time.
const DRIFT: Ms = 5;

/// How much later than its stamps a record may have passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Doubt {
    /// Its slack without caution, and with it.
    pub(crate) least: Ms,
    pub(crate) most: Ms,
    /// It holds even for so few records that a step could not make them beat chance.
    pub(crate) is_likely: bool,
}

impl Doubt {
    /// That of a cache's flows from before a tick which was late for no plain reason.
    pub(super) const SUSPECTED: Self = Self { least: FREE, most: SECOND + SPARE, is_likely: true };

    /// A step of up to `seen` explains the stream as well as a delay does. With a second fault, one of up to `possible` may.
    pub(super) fn new(stretch: Ms, seen: Ms, possible: Ms) -> Self {
        let least = if stretch > HARMLESS && seen > SPARE { FREE } else { 0 };
        let most = if possible > SPARE { possible * 3 / 4 } else { 0 };
        Self { least, most: most.clamp(least, Slack::MOST_CAUTIOUS_MS), is_likely: false }
    }

    /// The clock has most likely stepped, so no short flood is promised a block. Whole seconds can hide a second step.
    pub(super) fn likely(step: Ms, possible: Ms) -> Self {
        let slack = (step - SPARE).max(SECOND);
        Self { least: slack, most: slack.max(Self::new(0, 0, possible).most), is_likely: true }
    }
}

pub(super) struct Disturbance {
    /// It ends between these two moments, as soon as the front is on time.
    ends: Option<Span>,
    /// Until then the offset has only just jumped, and lateness cannot be measured against it.
    pub(super) shaken_until: Ms,
    /// By how much it has fallen with no fence, which crowds stamps as a step back does.
    pub(super) unfenced: Ms,
    /// Until then records may come whose stamps a step has most likely crowded.
    pub(super) stepped_until: Ms,
    /// How far the front usually is behind the arrivals.
    usual_lag: Ms,
    troubled_at: Ms,
    /// When its datagrams were last unlike those of any steady router.
    unsteady_at: Ms,
    /// The offsets that all its datagrams allow, in this round and the last, and when this one began.
    allowed: Option<([Bounds; 2], Ms)>,
}

impl Disturbance {
    pub(super) const NONE: Self = Self {
        ends: None,
        shaken_until: LONG_AGO,
        unfenced: 0,
        stepped_until: LONG_AGO,
        usual_lag: 0,
        troubled_at: LONG_AGO,
        unsteady_at: LONG_AGO,
        allowed: None,
    };

    pub(super) fn is_on(&self) -> bool {
        self.ends.is_some()
    }

    /// The headers or the arrivals show a fault, which no cache's order explains.
    pub(super) fn note_trouble(&mut self, now: Ms) {
        self.troubled_at = self.troubled_at.max(now);
    }

    pub(super) fn is_troubled(&self, now: Ms) -> bool {
        now - self.troubled_at < TROUBLE_MEMORY
    }

    /// Takes what a datagram says of the offset. A steady router's all allow one and the same.
    #[inline]
    pub(super) fn observe_bounds(&mut self, bounds: Bounds, now: Ms) {
        let ([present, last], began) = self.allowed.get_or_insert(([bounds; 2], now));
        *present = Bounds { low: present.low.max(bounds.low), high: present.high.min(bounds.high) };
        if present.low.max(last.low) - present.high.min(last.high) > STEADY + DRIFT {
            self.note_trouble(now);
            (self.unsteady_at, self.allowed) = (now, Some(([bounds; 2], now)));
        } else if now - *began >= TROUBLE_MEMORY {
            (*last, *present, *began) = (*present, bounds, now);
        }
    }

    pub(super) fn round_began(&self) -> Ms {
        self.allowed.as_ref().map_or(LONG_AGO, |(_, began)| *began)
    }

    /// No steady router sends such datagrams, even by luck.
    pub(super) fn note_unsteady(&mut self, now: Ms) {
        self.unsteady_at = self.unsteady_at.max(now);
    }

    /// Whether records that arrive then may have been stamped during a fault that showed. They leave within `lag`.
    pub(super) fn is_near_a_fault(&self, arrived: Ms, lag: Ms) -> bool {
        arrived - self.unsteady_at < SECOND + lag.min(3 * SECOND)
            || (self.is_on() && self.is_troubled(arrived))
    }

    /// Begins or lengthens it.
    pub(super) fn extend(&mut self, at_least: Ms, at_most: Ms) {
        let ends = self.ends.unwrap_or(Span::at(LONG_AGO));
        self.ends = Some(Span { from: ends.from.max(at_least), to: ends.to.max(at_most) });
    }

    /// The offset has jumped, and flows that were stamped before that may come for as long as `lag`.
    pub(super) fn shake(&mut self, now: Ms, lag: Ms, unfenced: Ms) {
        self.note_trouble(now);
        self.note_unsteady(now);
        self.unfenced = unfenced + if now <= self.shaken_until { self.unfenced } else { 0 };
        self.shaken_until = now + lag.min(2 * SECOND) + SECOND;
        self.extend(self.shaken_until + SECOND, self.shaken_until + 2 * SECOND);
    }

    /// The clock has most likely stepped.
    pub(super) fn note_step(&mut self, until: Ms) {
        self.stepped_until = self.stepped_until.max(until);
        self.extend(until, until);
    }

    /// A step back has been followed, and has left the front later than usual by `rest`.
    pub(super) fn follow(&mut self, rest: Ms) {
        self.usual_lag += rest;
    }

    /// It does not end while records wait for the front, since they have yet to be given their slack.
    pub(super) fn handle_time(
        &mut self,
        now: Ms,
        front: Option<&Front>,
        offset: Offset,
        is_late: bool,
        waits: bool,
    ) {
        let is_on_time = !is_late && front.is_none_or(|front| self.lateness(front, offset) <= STEADY);
        self.ends.take_if(|ends| !waits && now > if is_on_time { ends.from } else { ends.to });
        let Some(front) = front else { return };
        if self.ends.is_none() || now < self.shaken_until {
            self.usual_lag = front.usual_distance() - offset;
        }
        if waits {
            self.ends.iter_mut().for_each(|ends| ends.from = ends.from.max(now + STEADY));
        }
    }

    /// Takes how much later or earlier than usual the front is. A delay that is ending makes it early, and can bring it
    /// back at once after a step, so its return proves nothing then.
    pub(super) fn observe_front(&mut self, front: &Front, offset: Offset, now: Ms) {
        let (late, is_calm) = (front.deviation, self.ends.is_none());
        let is_late = self.ends.is_none()
            && late > 2 * HARMLESS + front.unevenness()
            && front.surprise(late - STEADY, front.rate()) > 2 * LUCK;
        let is_early = front.is_hurried() || front.has_gained();
        if is_late || is_early {
            self.extend(now + 2 * SECOND + HARMLESS, now + 4 * SECOND);
        }
        if is_early && is_calm {
            self.usual_lag = front.earlier_distance() - offset;
        }
        if front.is_hurried() {
            self.note_trouble(now);
            self.note_unsteady(now);
        }
    }

    /// By how much the front is later than before the disturbance.
    pub(super) fn lateness(&self, front: &Front, offset: Offset) -> Ms {
        front.distance() - offset - self.usual_lag
    }
}
