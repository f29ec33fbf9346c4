//! Finds a step back that the headers hide, from the *front*: the latest stamp so far.
//!
//! Whole seconds, or a pause between two datagrams, can hide a step back of up to a second. The front then stands
//! still while records keep coming. A delay does not do that: it makes the records pause as well. The front also stands
//! still by chance, or when traffic ends, so the stream holds its records and sees whether the front returns.

use super::STEADY;
use super::repeats::Ends;
use super::scale::{Offset, Stamp};
use crate::pace::RecentMax;
use crate::span::{Ms, SECOND};
use crate::surplus::LEAST;
use crate::usual::Usual;

/// A step back that is shorter than this and the credit cannot lift three quarters of a limit over it.
pub(super) const HARMLESS: Ms = 150;
/// How long the front has to return.
const PATIENCE: Ms = 2_050;
/// How much longer it has if no records have come to judge it by, as when a slow timer's datagram is delayed.
const GRACE: Ms = 450;
/// Each datagram that moves the front forgives this much of its standing, so that a growing delay adds up to nothing.
pub(super) const CREDIT: Ms = 50;
/// With one record a second for this much of disorder, a front that is only unlucky is sure to return.
const DISORDER_PER_RECORD: Ms = 30;

/// The front has stood still, and records are held.
struct Suspicion {
    since: Ms,
    /// A step would have used the stamps up to this one twice.
    through: Stamp,
    /// The front's usual distance from arrival.
    usual: Offset,
    /// It began inside a backlog, where a surplus stands guard.
    is_in_backlog: bool,
    /// The records and packets of the last second of the wait.
    records: Ms,
    packets: f32,
}

pub(super) struct Front {
    stamp: Stamp,
    arrived: Ms,
    moved_at: Ms,
    /// For how long records have come without moving it.
    standing: Ms,
    usual_standing: Usual,
    usual_advance: Usual,
    pub(super) longest_standing: RecentMax,
    /// Its least distance from arrival in this second, and in the one before.
    nearest: [(Ms, Offset); 2],
    suspicion: Option<Suspicion>,
}

impl Front {
    pub(super) fn new(stamp: Stamp, arrived: Ms) -> Self {
        Self {
            stamp,
            arrived,
            moved_at: arrived,
            standing: 0,
            usual_standing: Usual::new(arrived),
            usual_advance: Usual::new(arrived),
            longest_standing: RecentMax::new(5 * SECOND, arrived),
            nearest: [(arrived, Offset::between(stamp, arrived)); 2],
            suspicion: None,
        }
    }

    /// Takes a fine header, whose own pauses say how often its router sends, whatever the path does.
    pub(super) fn observe_header(&mut self, header: Stamp, arrived: Ms) {
        let usual_pause = self.usual_advance.low();
        self.usual_advance.observe(header - self.stamp, arrived);
        self.observe(Ends::of(header, 1, u64::MAX), arrived, usual_pause);
    }

    /// Takes a datagram's flows, and its stream's usual pause.
    pub(super) fn observe(&mut self, ends: Ends, arrived: Ms, usual_pause: Ms) {
        let Ends { latest, records, packets, .. } = ends;
        let (pause, advance) = ((arrived - self.arrived).max(0), (latest - self.stamp).max(0));
        self.standing =
            (self.standing + pause.min(usual_pause) - advance - advance.min(pause).min(CREDIT)).max(0);
        (self.stamp, self.arrived) = (self.stamp + advance, arrived);
        self.moved_at = if advance > 0 { arrived } else { self.moved_at };
        let distance = self.distance();
        if arrived - self.nearest[0].0 >= SECOND {
            self.nearest = [(arrived, distance), self.nearest[0]];
        }
        self.nearest[0].1 = self.nearest[0].1.min(distance);
        if let Some(suspicion) = &mut self.suspicion {
            if arrived - suspicion.since > PATIENCE - SECOND {
                suspicion.records += records as Ms;
                suspicion.packets += packets as f32;
            }
            if distance - suspicion.usual <= HARMLESS + CREDIT {
                (self.suspicion, self.standing) = (None, 0);
            }
        }
    }

    /// Whether records must wait. In the middle of a burst they wait only for the next tick. They begin to wait sooner
    /// if a flow has just ended further back than is usual, at `stretched_at`.
    pub(super) fn is_unsure(&self, stretched_at: Ms) -> bool {
        self.is_behind() || (self.standing > CREDIT && self.arrived - stretched_at < 2 * HARMLESS)
    }
    fn is_behind(&self) -> bool {
        self.suspicion.is_some() || self.standing > HARMLESS.max(self.usual_standing.get() * 5 / 4)
    }

    /// Its distance from arrival, and the least of the last second or two.
    pub(super) fn distance(&self) -> Offset {
        Offset::between(self.stamp, self.arrived)
    }

    pub(super) fn usual_distance(&self) -> Offset {
        self.nearest[0].1.min(self.nearest[1].1)
    }

    pub(super) fn suspected_since(&self) -> Option<Ms> {
        self.suspicion.as_ref().map(|suspicion| suspicion.since)
    }

    /// Ends a wait that can no longer be decided, and gives the last stamp that may have been used twice.
    pub(super) fn give_up(&mut self) -> Option<Stamp> {
        self.suspicion.take().map(|suspicion| suspicion.through)
    }

    /// If the front has not returned, gives the last stamp that may have been used twice. `disorder` is how far
    /// behind the front flows usually end, if they make it, and `receded_at` when one last ended much further behind.
    pub(super) fn handle_time(
        &mut self,
        now: Ms,
        disorder: Option<Ms>,
        receded_at: Ms,
        is_backlog: bool,
    ) -> Option<Stamp> {
        self.longest_standing.observe(self.standing, now);
        if self.suspicion.is_none() && self.is_behind() {
            let (through, usual) = (self.stamp + self.standing, self.usual_distance());
            self.suspicion = Some(Suspicion {
                since: now,
                through,
                usual,
                is_in_backlog: is_backlog,
                records: 0,
                packets: 0.0,
            });
        }
        if now - self.arrived < HARMLESS
            && self.suspicion.as_ref().is_none_or(|suspicion| suspicion.since == now)
        {
            self.usual_standing.observe(self.standing, now);
        }
        // A delay can come between the first flow that recedes and the front's standing still.
        let has_receded = now - receded_at < SECOND || receded_at >= self.moved_at;
        let suspicion = self.suspicion.take_if(|suspicion| {
            has_receded || now - suspicion.since >= PATIENCE + if suspicion.records == 0 { GRACE } else { 0 }
        })?;
        self.standing = 0;
        let is_sparse = suspicion.records < if is_backlog { 3 } else { 10 } || self.stamp.0 % SECOND == 0;
        let could_hide = is_sparse
            || disorder.is_none_or(|disorder| disorder > STEADY && !(is_backlog && suspicion.is_in_backlog));
        let is_busy =
            suspicion.records * DISORDER_PER_RECORD > disorder.unwrap_or(0).max(self.usual_standing.low());
        // Flows that leave in order, and close together, would have receded. In a backlog the others are a surplus.
        let is_sure = has_receded || (could_hide && is_busy && suspicion.packets >= LEAST);
        is_sure.then_some(suspicion.through)
    }
}
