//! Which windows the recorder reads, and when.
//!
//! Routers may export a second's traffic a minute later, so a window is read again as it ages. For the same
//! reason a flood may have begun long before it was detected, so its [`Lead`] is followed back through the windows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use floodwall_model::{Class, Epoch, Volume};
use ipnet::IpNet;

/// A curve begins this many seconds before the flood, to show the onset.
pub(crate) const LEAD_SECONDS: i64 = 2;
/// The ages at which a window is read. With prompt routers it has settled by the second, and it is kept for two minutes.
const AGES: [i64; 7] = [3, 5, 8, 20, 35, 70, 110];
/// A complete window is read again only from this age on, in case a late record has revised it.
const REVISED_FROM: i64 = 35;
const OLDEST: i64 = 118;

pub(crate) type ByClass = Vec<(Class, Volume)>;

/// Some targets' traffic in one window, each without the narrower rows inside it.
#[derive(Debug, Default)]
pub struct WindowCounts {
    pub is_complete: bool,
    /// Something is known to be missing from it.
    pub is_lacking: bool,
    /// Records came for it after it was complete.
    pub is_revised: bool,
    pub targets: BTreeMap<IpNet, ByClass>,
    /// The targets that are too light to be told from their neighbours, whose counts are upper bounds.
    pub inexact: BTreeSet<IpNet>,
}

/// One attack's traffic in one window.
pub(crate) struct Counted {
    pub(crate) seen: ByClass,
    pub(crate) is_complete: bool,
    pub(crate) is_exact: bool,
    /// Its window still waits for records, or has had some late.
    pub(crate) is_late: bool,
}

/// The windows that have yet to be read.
#[derive(Debug, Default)]
pub(crate) struct Schedule {
    /// The second at which each is due.
    due: BTreeMap<Epoch, Epoch>,
    /// The newest that is old enough.
    pub(crate) newest: Epoch,
    being_read: Option<Epoch>,
}

impl Schedule {
    /// Has these read at once, or as soon as they are old enough.
    pub(crate) fn want(&mut self, epochs: RangeInclusive<Epoch>) {
        let (first, last) = ((self.newest - OLDEST).max(*epochs.start()), self.newest.min(*epochs.end()));
        self.due.extend((first..=last).map(|epoch| (epoch, Epoch::MIN)));
    }

    pub(crate) fn advance(&mut self, now: Epoch) {
        let last = std::mem::replace(&mut self.newest, now - AGES[0]);
        self.want(last + 1..=now);
        self.due.retain(|epoch, _| (now - OLDEST..now).contains(epoch));
    }

    pub(crate) fn clear(&mut self) {
        self.due.clear();
    }

    /// The newest window that is due. The present thus never waits for the past.
    pub(crate) fn poll(&mut self, now: Epoch) -> Option<Epoch> {
        let epoch = *self.due.iter().rfind(|(_, due)| **due <= now)?.0;
        self.due.remove(&epoch);
        self.being_read = Some(epoch);
        self.being_read
    }

    pub(crate) fn handle_read(&mut self, epoch: Epoch, is_complete: bool, now: Epoch) {
        self.being_read = None;
        let is_next = |age: &i64| epoch + age > now && (!is_complete || *age >= REVISED_FROM);
        if let Some(age) = AGES.into_iter().find(is_next) {
            self.due.entry(epoch).or_insert(epoch + age);
        }
    }

    pub(crate) fn awaits(&self, epochs: RangeInclusive<Epoch>) -> bool {
        self.due.keys().chain(&self.being_read).any(|epoch| epochs.contains(epoch))
    }
}

/// The part of that which is known to be the attack's own.
#[derive(Clone, Debug, Default)]
pub(crate) struct Second {
    pub(crate) seen: ByClass,
    pub(crate) is_flood: bool,
    pub(crate) is_complete: bool,
    /// Its window is over a limit with traffic that may not be the attack's.
    pub(crate) is_in_doubt: bool,
    /// As in [`Counted`], at any of its readings.
    pub(crate) is_late: bool,
}

/// An attack's seconds up to its detection.
///
/// They count only once quiet seconds are found before them. A window also has the traffic that detection leaves out,
/// such as that of trusted sources, and traffic with no onset in sight may be that.
///
/// A flow cache can export several pulses at once, and the proof may name the last. So the search goes on past quiet
/// seconds for as long as their records come late.
#[derive(Debug)]
pub(crate) struct Lead {
    /// The seconds that have been asked for.
    pub(crate) epochs: RangeInclusive<Epoch>,
    proved_in: Epoch,
    /// Before this the target was somebody else's, or had another record.
    owned_from: Epoch,
    seconds: BTreeMap<Epoch, Second>,
}

impl Lead {
    pub(crate) fn new(proved_in: Epoch, detected_in: Epoch, owned_from: Epoch) -> Self {
        let epochs = (proved_in - LEAD_SECONDS).max(owned_from)..=detected_in;
        Self { epochs, proved_in, owned_from, seconds: BTreeMap::new() }
    }

    pub(crate) fn end_before(&mut self, epoch: Epoch) {
        self.epochs = *self.epochs.start()..=(epoch - 1).min(*self.epochs.end());
        self.seconds.retain(|held, _| *held < epoch);
    }

    pub(crate) fn wants(&self, epoch: Epoch) -> bool {
        self.epochs.contains(&epoch) && !self.seconds.get(&epoch).is_some_and(|second| second.is_complete)
    }

    /// Takes a second, or `None` if its window could not be had. Returns all seconds from before the onset, if that is
    /// in sight, and whether nothing more can come of the lead. It asks for any earlier second that it needs.
    pub(crate) fn handle_second(
        &mut self,
        epoch: Epoch,
        second: Option<Second>,
        schedule: &mut Schedule,
    ) -> Option<(Vec<(Epoch, Second)>, bool)> {
        let held = self.seconds.entry(epoch).or_default();
        if let Some(second) = second {
            *held = Second { is_late: held.is_late || second.is_late, ..second };
        }
        let (mut first, mut quiet, mut onset) = (*self.epochs.end() + 1, 0, None);
        let is_searched = loop {
            if first <= self.owned_from {
                onset = if quiet < LEAD_SECONDS { Some(first) } else { onset };
                break true;
            }
            first -= 1;
            if first < *self.epochs.start() {
                self.epochs = first..=*self.epochs.end();
                schedule.want(first..=first);
            }
            let Some(second) = self.seconds.get(&first) else {
                break quiet >= LEAD_SECONDS && !schedule.awaits(first..=first);
            };
            if quiet >= LEAD_SECONDS && second.is_in_doubt {
                break false;
            }
            quiet = if second.is_flood || first >= self.proved_in { 0 } else { quiet + 1 };
            if quiet == LEAD_SECONDS {
                onset = Some(first);
            }
            if quiet >= LEAD_SECONDS && !second.is_late {
                break true;
            }
        };
        let seconds = self.seconds.range(onset?..).map(|(epoch, second)| (*epoch, second.clone()));
        let seconds = Vec::from_iter(seconds);
        let is_whole = is_searched && seconds.iter().all(|(_, second)| second.is_complete);
        Some((seconds, is_whole))
    }
}
