//! When an IPFIX router booted, in the collector's time, for flows that are stamped with its uptime.
//!
//! Its headers have no uptime. It may announce its boot time, which is good until its time of day steps. Failing that,
//! the flows themselves bound it, since none arrives before it ends. They then keep their order and their distances, and
//! all lie late by as long as the promptest has waited.
//!
//! Routers that cannot be told apart announce their boot times in turn. The latest holds. The others' flows then seem to end
//! in the future, and get a scale of their own, while an earlier one would move flows back onto time that is filled.

use crate::clock::{EXACT, Fence, STEADY};
use crate::lags::LONGEST_LAG;
use crate::span::{LONG_AGO, Ms, SECOND};
use crate::stream::WARM_UP;

/// The estimate rises by a millisecond in this many, for the sake of drift, and makes up a small fall by one in the next.
const CREEP: Ms = 4 * SECOND;
const SLEW: Ms = SECOND / 2;
/// A boot time holds against an earlier one for this long after it was last given.
const HOLDS: Ms = 60 * SECOND;

#[derive(Clone, Copy)]
struct Estimate {
    /// The moment of an uptime of zero, in wrapping milliseconds, and how much sooner the flows show that it is.
    zero: u32,
    excess: Ms,
    began: Ms,
    moved_at: Ms,
    /// When a datagram's flows last fitted it.
    fitted_at: Ms,
}

pub(crate) struct Boot {
    estimate: Option<Estimate>,
    /// The boot time that it announces, and whether a step has outdated that.
    announced: Option<(i64, bool)>,
    /// For how long only an earlier one has been given, and when it last was itself.
    overruled: (Ms, Ms),
    pub(crate) fence: Fence,
    /// The latest moment at which a record has been placed.
    pub(crate) filled: Ms,
}

fn ahead(one: u32, other: u32) -> Ms {
    one.wrapping_sub(other).cast_signed().into()
}

impl Boot {
    pub(crate) const UNKNOWN: Self = Self {
        estimate: None,
        announced: None,
        overruled: (0, LONG_AGO),
        fence: Fence::NONE,
        filled: LONG_AGO,
    };

    /// The boot time to go by, if any, for a datagram that has one.
    #[inline]
    pub(crate) fn believed(&self, stated: i64) -> Option<i64> {
        match self.announced {
            Some((known, true)) if known == stated => None,
            Some((known, false)) if known - stated > SECOND && self.overruled.0 < HOLDS => Some(known),
            _ => Some(stated),
        }
    }

    /// Whether flows are being placed by the estimate.
    pub(crate) fn is_estimated(&self) -> bool {
        self.estimate.is_some() && self.announced.is_none_or(|(_, is_outdated)| is_outdated)
    }

    /// Takes a datagram's boot time, and the offset of the time of day.
    pub(crate) fn observe_announced(&mut self, stated: i64, offset: Ms, now: Ms) {
        let Some(boot) = self.believed(stated) else { return };
        self.overruled = if boot == stated { (0, now) } else { (now - self.overruled.1, self.overruled.1) };
        let zero = (boot + offset) as u32;
        let was_announced = self.announced.is_some_and(|(known, _)| known == boot);
        let known = self.estimate.filter(|_| was_announced);
        // A new clock's offset is still settling.
        let has_stepped = |known: Estimate| {
            ahead(zero, known.zero).abs() > if now - known.began < WARM_UP { SECOND } else { 2 * STEADY }
        };
        self.announced = Some((boot, known.is_some_and(has_stepped)));
        if self.announced == Some((boot, false)) {
            let began = known.map_or(now, |known| known.began);
            self.estimate = Some(Estimate { zero, excess: 0, began, moved_at: now, fitted_at: now });
        }
    }

    /// Takes the latest end of a datagram's flows. Returns the uptime now, and by how much the estimate has jumped.
    pub(crate) fn observe(&mut self, end: u32, now: Ms) -> (u32, Option<Ms>) {
        let bound = (now as u32).wrapping_sub(end);
        let new = Estimate { zero: bound, excess: 0, began: now, moved_at: now, fitted_at: now };
        let estimate = self.estimate.get_or_insert(new);
        let fall = ahead(estimate.zero, bound);
        if fall.abs() <= LONGEST_LAG {
            (estimate.excess, estimate.fitted_at) = (estimate.excess.max(fall), now);
        }
        // One wild flow must not move it, but a new uptime must.
        let is_lost = now - estimate.fitted_at > WARM_UP;
        let is_jump = estimate.excess > if now - estimate.began < WARM_UP { EXACT } else { SECOND };
        let jump = is_lost.then_some(0).or(is_jump.then_some(estimate.excess));
        if jump.is_some() {
            *estimate = Estimate { began: estimate.began, ..new };
            self.fence.through = self.filled;
        }
        let step = if estimate.excess > 0 { SLEW } else { CREEP };
        let steps = (now - estimate.moved_at).max(0) / step;
        let change = if estimate.excess > 0 { -steps.min(estimate.excess) } else { steps.min(-fall).max(0) };
        estimate.zero = estimate.zero.wrapping_add(change as u32);
        (estimate.excess, estimate.moved_at) =
            (estimate.excess + change.min(0), estimate.moved_at + steps * step);
        ((now as u32).wrapping_sub(estimate.zero), jump)
    }
}
