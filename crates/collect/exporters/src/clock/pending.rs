//! A heavy flow that may have been shortened by a step back which no header has shown yet.
//!
//! A flow that spans a step back seems to have ended early, with all its packets in less time. A real burst sends the
//! same record. Whole-second headers tell the two apart only at their next tick, and a cache's flows keep no order that
//! could. So the record waits for that tick, or for a later flow that has only just ended. A flood that goes on has
//! fresh ends, and never waits.

use super::HARMLESS;
use super::scale::{Offset, Stamp};
use crate::span::{Ms, SECOND};

/// Fewer packets than this do not beat chance, however short their flow seems.
pub(crate) const HEAVY: u64 = 20;

pub(super) struct Pending {
    /// When the first such record arrived.
    pub(super) since: Ms,
    header: Stamp,
    /// No flow that was stamped before such a step has so late an end.
    fresh: Stamp,
    /// By then a tick that has not come has raised the fence.
    pub(super) until: Ms,
}

impl Pending {
    /// Takes heavy flows' `ends`, relative to their header. The newest flows usually end `usual` from their arrival.
    pub(super) fn of(
        header: Stamp,
        mut ends: impl Iterator<Item = Ms>,
        (offset, usual): (Offset, Offset),
        now: Ms,
    ) -> Option<Self> {
        let (ticked_at, fresh) = (offset.moment_of(header), Stamp(now - usual.moment_of(Stamp(0))));
        let may_be_shortened = |end: Ms| end > -SECOND && fresh - (header + end) > HARMLESS;
        (now - ticked_at > HARMLESS && ends.any(may_be_shortened)).then_some(Self {
            since: now,
            header,
            fresh,
            until: ticked_at + SECOND + 2 * HARMLESS,
        })
    }

    /// Goes on waiting for an earlier record too.
    pub(super) fn after(self, earlier: Option<&Self>) -> Self {
        Self { since: earlier.map_or(self.since, |earlier| earlier.since), ..self }
    }

    /// Whether a later datagram shows that the clock has kept its time. Its latest flow comes with its lateness.
    pub(super) fn is_settled(&self, header: Stamp, latest: Option<(Stamp, Ms)>) -> bool {
        header > self.header || latest.is_some_and(|(end, late)| end > self.fresh && late <= HARMLESS)
    }
}
