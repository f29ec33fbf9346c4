//! Finds a step back inside a backlog, where the front races and its standing still does not show.
//!
//! No delay makes a flow end further behind those that left before it. Where one does, stamps have been used twice.
//! A cache whose flows leave in no order hides a step as long as its disorder, and only a [`Surplus`] is left to see.

use super::STEADY;
use super::front::HARMLESS;
use super::scale::Stamp;
use crate::pace::RecentMax;
use crate::span::{LONG_AGO, Ms, SECOND};
use crate::surplus::{LEAST, Surplus};
use crate::usual::Rate;

/// A stream's disorder is known from this many records, over this long.
const ENOUGH: (usize, Ms) = (60, 3 * SECOND);
/// With fewer records in a millisecond than this, a second's worth more does not beat chance.
const BUSY: f32 = LEAST / SECOND as f32;

/// What the flows of one datagram say.
#[derive(Clone, Copy)]
pub(super) struct Ends {
    pub(super) latest: Stamp,
    /// The furthest that one ended behind a flow that left before it.
    recession: Ms,
    pub(super) records: usize,
    pub(super) packets: u64,
}

impl Ends {
    pub(super) fn of(latest: Stamp, records: usize, packets: u64) -> Self {
        Self { latest, recession: 0, records, packets }
    }
}

pub(super) enum Finding {
    Nothing,
    /// The datagram's records may be repeats.
    Surplus,
    /// The stamps up to this one have been used twice.
    Repeated(Stamp),
}

pub(super) struct Repeats {
    front: Option<Stamp>,
    watched: (usize, Ms),
    disorder: RecentMax,
    rate: Rate,
    surplus: Option<Surplus>,
    /// When a flow last ended further behind than the disorder explains.
    pub(super) receded_at: Ms,
    /// When one last ended further behind than any before it, which may be the first sign of that.
    pub(super) stretched_at: Ms,
}

impl Repeats {
    pub(super) fn new(now: Ms) -> Self {
        let disorder = RecentMax::new(20 * SECOND, now);
        Self {
            front: None,
            watched: (0, 0),
            disorder,
            rate: Rate::default(),
            surplus: None,
            receded_at: LONG_AGO,
            stretched_at: LONG_AGO,
        }
    }

    pub(super) fn has_seen_flows(&self) -> bool {
        self.watched.0 > 0
    }

    pub(super) fn disorder(&self) -> Ms {
        self.disorder.get()
    }

    /// The clock has stepped, and its stamps begin afresh.
    pub(super) fn restart(&mut self) {
        self.front = None;
    }

    #[inline]
    pub(super) fn read(&self, flows: impl Iterator<Item = (Stamp, u64)>) -> Option<Ends> {
        let (mut ends, mut front) = (Ends::of(Stamp(LONG_AGO), 0, 0), self.front.unwrap_or(Stamp(LONG_AGO)));
        for (end, packets) in flows {
            (front, ends.latest) = (front.max(end), ends.latest.max(end));
            (ends.recession, ends.records) = (ends.recession.max(front - end), ends.records + 1);
            ends.packets = ends.packets.wrapping_add(packets);
        }
        (ends.records > 0).then_some(ends)
    }

    /// `is_learning` is false while flows from before a step may still come.
    pub(super) fn observe(&mut self, ends: Ends, now: Ms, is_backlog: bool, is_learning: bool) -> Finding {
        let before = self.front.unwrap_or(ends.latest);
        let front = *self.front.insert(before.max(ends.latest));
        let (disorder, is_known) =
            (self.disorder.get(), self.watched.0 >= ENOUGH.0 && self.watched.1 >= ENOUGH.1);
        self.watched = (self.watched.0 + ends.records, self.watched.1 + (front - before).min(SECOND));
        let hidden = disorder * 3 / 2 + HARMLESS;
        // After a step, flows with old stamps may recede by any amount.
        let is_sign = is_known && (is_learning || ends.recession <= disorder + SECOND + STEADY);
        if is_sign && ends.recession > disorder + STEADY {
            self.stretched_at = now;
            if ends.recession > hidden {
                self.receded_at = now;
                if is_backlog {
                    return Finding::Repeated(front);
                }
            }
        }
        // Flows that are far apart show less disorder than there is.
        let seen = ends.recession + if self.rate.get() > 0.0 { (1.0 / self.rate.get()) as Ms } else { 0 };
        self.disorder.observe(if is_learning { seen } else { seen.min(disorder) }, now);
        if !is_backlog {
            self.surplus = None;
            self.rate.observe(ends.records, (front - before).min(SECOND));
        } else if is_known && disorder > STEADY && self.rate.get() >= BUSY {
            let surplus = self.surplus.get_or_insert(Surplus::new(self.rate.get(), hidden.min(SECOND)));
            if !surplus.admits(ends.records, front - before) {
                return Finding::Surplus;
            }
            surplus.renew();
        }
        Finding::Nothing
    }
}
