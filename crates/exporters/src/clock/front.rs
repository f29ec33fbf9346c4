//! What the flows' own ends say of a step back. The *front* is the latest end so far.
//!
//! A step back makes the front late by its length, and makes flows end that far behind the front. Each of the two is
//! therefore a bound on any step that the headers hide. The front also stands still while records keep coming, which a
//! delay does not cause. It does that by chance too, or when a flood ends, so the stream waits to see whether it returns.

use super::HARMLESS;
use super::scale::{Offset, Stamp};
use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND};
use crate::usual::Usual;

/// How long the front has to return.
const PATIENCE: Ms = 2_050;
/// How much longer it has while no datagram has come to judge it by.
const GRACE: Ms = 450;
/// Each datagram that moves the front forgives this much of its standing, so that a growing delay adds up to nothing.
pub(super) const CREDIT: Ms = 50;
/// With one record a second for this much of disorder, a front that is only unlucky is sure to return.
const DISORDER_PER_RECORD: Ms = 30;
/// Long enough to show the disorder of a few flows.
const ROUND: Ms = 2 * SECOND;
/// A step is decided on within this time.
pub(super) const MEMORY: Ms = 5 * SECOND;

/// The front has stood still, and has not returned.
#[derive(Clone, Copy)]
pub(super) struct Suspicion {
    pub(super) since: Ms,
    /// The front's distance from arrival before it stood still.
    pub(super) usual: Offset,
    /// The records of the last second of the wait.
    records: Ms,
}

pub(super) struct Front {
    stamp: Stamp,
    arrived: Ms,
    /// For how long records have come without moving it.
    pub(super) standing: Ms,
    usual_standing: Usual,
    /// How far behind it flows have lately ended, and how far apart.
    disorder: RecentMax,
    gap: Usual,
    /// The greatest disorder of the present round, and that of earlier ones. A step or two hardly raise the latter.
    round: (Ms, Ms),
    usual_disorder: Option<RecentMax>,
    /// When a flow last ended much further behind than is usual, and by how much.
    pub(super) receded: (Ms, Ms),
    /// Its least distance from arrival in this round, and in the one before.
    nearest: [Offset; 2],
    pub(super) suspicion: Option<Suspicion>,
}

impl Front {
    pub(super) fn new(stamp: Stamp, arrived: Ms) -> Self {
        Self {
            stamp,
            arrived,
            standing: 0,
            usual_standing: Usual::new(arrived),
            disorder: RecentMax::new(MEMORY, arrived),
            gap: Usual::new(arrived),
            round: (arrived, 0),
            usual_disorder: None,
            receded: (LONG_AGO, 0),
            nearest: [Offset::between(stamp, arrived); 2],
            suspicion: None,
        }
    }

    /// Takes the ends of a datagram's flows, and its stream's usual pause. Returns the latest of them.
    #[inline]
    pub(super) fn observe(
        &mut self,
        ends: impl Iterator<Item = Stamp>,
        arrived: Ms,
        usual_pause: Ms,
    ) -> Stamp {
        let (before, mut latest, mut behind, mut records) = (self.stamp, Stamp(LONG_AGO), 0, 0);
        for end in ends {
            latest = latest.max(end);
            (behind, records) = (behind.max(before.max(latest) - end), records + 1);
        }
        let (pause, advance) = ((arrived - self.arrived).max(0), (latest - before).max(0));
        let gap = if latest.0 % SECOND == 0 { advance } else { advance / records.max(1) };
        self.gap.observe(gap.min(SECOND), arrived);
        self.standing =
            (self.standing + pause.min(usual_pause) - advance - advance.min(pause).min(CREDIT)).max(0);
        (self.stamp, self.arrived) = (before + advance, arrived);
        self.observe_disorder(behind, arrived);
        let distance = self.distance();
        self.nearest[0] = self.nearest[0].min(distance);
        if let Some(suspicion) = &mut self.suspicion {
            suspicion.records += if arrived - suspicion.since > PATIENCE - SECOND { records } else { 0 };
            if advance > 0 && distance - suspicion.usual <= HARMLESS + CREDIT {
                (self.suspicion, self.standing) = (None, 0);
            }
        }
        latest
    }

    fn observe_disorder(&mut self, behind: Ms, now: Ms) {
        self.disorder.observe(behind, now);
        let most = self.usual_disorder.as_ref().map_or(Ms::MAX, |usual| usual.get() * 3 / 2 + CREDIT);
        if behind > most {
            self.receded = (now, self.disorder.get());
        }
        self.round.1 = self.round.1.max(behind);
        if now - self.round.0 >= ROUND {
            let seen = (self.round.1 + self.gap.get()).min(most);
            self.usual_disorder.get_or_insert(RecentMax::new(4 * MEMORY, now)).observe(seen, now);
            (self.round, self.nearest) = ((now, 0), [self.distance(), self.nearest[0]]);
        }
    }

    /// The longest stretch of stamps that a step back can lately have crowded.
    pub(super) fn reach(&self) -> Ms {
        self.disorder.get().max(self.gap.get())
    }

    /// Whether it has stood still for longer than is usual, and has not returned.
    pub(super) fn is_behind(&self) -> bool {
        self.suspicion.is_some() || self.standing > HARMLESS.max(self.usual_standing.get() * 5 / 4)
    }

    /// Its distance from arrival, and the least of the last few seconds.
    pub(super) fn distance(&self) -> Offset {
        Offset::between(self.stamp, self.arrived)
    }

    pub(super) fn usual_distance(&self) -> Offset {
        self.suspicion.map_or(self.nearest[0].min(self.nearest[1]), |suspicion| suspicion.usual)
    }

    /// A step back has been followed, and explains that much of its distance.
    pub(super) fn follow(&mut self, back: Ms) {
        (self.nearest, self.suspicion, self.standing) = (self.nearest.map(|nearest| nearest + back), None, 0);
    }

    /// Whether flows came so thinly in the last second of a wait that the front is late for want of them.
    pub(super) fn is_thin(&self, wait: Suspicion) -> bool {
        wait.records * DISORDER_PER_RECORD <= self.disorder.get().min(SECOND)
    }

    /// By how much it is late after a wait, if chance cannot explain that. Among flows in no order, the chance that
    /// none of the last `late` has left is about exp(-rate * late² / (2 * disorder)).
    pub(super) fn surely_late(&self, wait: Suspicion) -> Option<Ms> {
        let late = (self.distance() - wait.usual).clamp(0, MEMORY);
        let disorder = self.disorder.get().clamp(1, SECOND);
        (wait.records * late * late.min(2 * disorder) > 20 * SECOND * disorder).then_some(late)
    }

    /// Gives the wait that ends now without the front's return, if there is one.
    pub(super) fn handle_time(&mut self, now: Ms, is_heard: bool) -> Option<Suspicion> {
        if self.suspicion.is_none() && self.is_behind() {
            self.suspicion = Some(Suspicion { since: now, usual: self.usual_distance(), records: 0 });
        }
        if now - self.arrived < HARMLESS && self.suspicion.is_none_or(|suspicion| suspicion.since == now) {
            self.usual_standing.observe(self.standing, now);
        }
        let patience = PATIENCE + if is_heard { 0 } else { GRACE };
        self.suspicion.take_if(|suspicion| now - suspicion.since >= patience).inspect(|_| self.standing = 0)
    }
}
