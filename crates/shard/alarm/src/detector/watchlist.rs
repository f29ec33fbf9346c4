//! What a replica has asked the collectors to watch, to describe and to send as totals.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

use floodwall_model::{ClassSet, Time};
use floodwall_wire::alarm::Watch;
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;

use super::warmth::LATENESS_MS;
use crate::is_host;

/// A watch that is wider than a host takes this much credit.
const WIDE_CREDIT: usize = 4;
/// The least time between two requests, by a replica's place in its shard. A request wakes every collector, and what any
/// replica asks for is sent to all, so only one of them needs to be quick, and none is while it is rationed. In a storm all
/// are, since totals wait for the last.
const BETWEEN_WATCHES_MS: [i64; 3] = [40, 120, 200];
/// The longest that the end of a watch waits for a request.
const UNHURRIED_MS: i64 = 1000;
/// New totals wait as long, unless they are this many.
const MANY_TOTALS: usize = 200;

/// A watch from this time gets the last few seconds, as every watch does.
const USUAL_BACKFILL: Time = Time(i64::MAX);

/// The prefixes that this replica wants watched, and what the collectors have yet to be told.
#[derive(Default)]
pub(super) struct Watchlist {
    /// How many reasons there are for each.
    wanted: HashMap<IpNet, u8>,
    /// Those that were added or removed since the last request, with the time from which their sums are wanted.
    changed: BTreeMap<IpNet, Time>,
    totalled: HashMap<IpNet, ClassSet>,
    retotalled: BTreeSet<IpNet>,
    totalled_past: Vec<(IpNet, ClassSet)>,
    excerpts: Vec<(IpNet, Range<Time>)>,
    undescribed: Vec<IpNet>,
    unsettled: Vec<IpNet>,
    /// The credit that each watch on its way has taken, with its number.
    credits: VecDeque<(u32, usize)>,
    /// What the next has taken, and what all have together.
    credit: [usize; 2],
    pub(super) is_scarce: bool,
    /// This replica's, among those of its shard.
    pub(super) place: usize,
    pub(super) is_rationed: bool,
    is_urgent: bool,
    /// A flood that is to go as totals is sending very many sums.
    is_heavy: bool,
    /// How late records have come, in this stretch of time and in the one before, and when this one began.
    late_seconds: ([u8; 2], Time),
    number: u32,
    asked_at: Time,
}

impl Watchlist {
    pub(super) fn add(&mut self, prefix: IpNet) {
        let reasons = self.wanted.entry(prefix).or_default();
        *reasons += 1;
        if *reasons == 1 {
            self.ask(prefix, USUAL_BACKFILL);
            self.take_credit(prefix);
        }
    }

    /// The same for a watch that is to be [asked for](Self::ask) later.
    pub(super) fn add_unasked(&mut self, prefix: IpNet) {
        *self.wanted.entry(prefix).or_default() += 1;
    }

    pub(super) fn ask_for_excerpt(&mut self, host: IpNet, arrivals: Range<Time>) {
        self.excerpts.push((host, arrivals));
        self.take_credit(host);
    }

    /// Totals will do for some classes of the backfill that has just been asked for.
    pub(super) fn total_past(&mut self, host: IpNet, classes: ClassSet) {
        self.totalled_past.push((host, classes));
    }

    /// It comes back when the next request has been answered.
    pub(super) fn take_credit(&mut self, prefix: IpNet) {
        self.is_urgent = true;
        let taken = if is_host(prefix) { 1 } else { WIDE_CREDIT };
        self.credit = self.credit.map(|credit| credit + taken);
    }

    pub(super) fn credit_out(&self) -> usize {
        self.credit[1]
    }

    /// Returns how much has come back.
    pub(super) fn take_credit_back(&mut self, is_answered: impl Fn(u32) -> bool) -> usize {
        let before = self.credit[1];
        while let Some((_, credit)) = self.credits.pop_front_if(|(number, _)| is_answered(*number)) {
            self.credit[1] -= credit;
        }
        before - self.credit[1]
    }

    /// Asks for the sums of a wanted prefix from some time on.
    pub(super) fn ask(&mut self, prefix: IpNet, since: Time) {
        self.changed.entry(prefix).and_modify(|asked| *asked = since.min(*asked)).or_insert(since);
        self.is_urgent = true;
    }

    /// Asks for a description of a prefix's last seconds.
    pub(super) fn describe(&mut self, prefix: IpNet) {
        self.undescribed.push(prefix);
        self.is_urgent = true;
    }

    /// Asks with that description for what the prefix's rule hits, for a while.
    pub(super) fn unsettle(&mut self, prefix: IpNet) {
        self.unsettled.push(prefix);
    }

    /// The number of the watch by which the collectors will have been asked all that is wanted so far.
    pub(super) fn number(&self) -> u32 {
        self.number + u32::from(self.is_urgent)
    }

    pub(super) fn remove(&mut self, prefix: IpNet) {
        if let Some(reasons) = self.wanted.remove(&prefix).filter(|reasons| *reasons > 1) {
            self.wanted.insert(prefix, reasons - 1);
        } else {
            self.changed.insert(prefix, USUAL_BACKFILL);
        }
    }

    /// Sets the classes of a target for which totals will do.
    pub(super) fn total(&mut self, target: IpNet, classes: ClassSet) {
        let was = if classes.is_empty() {
            self.totalled.remove(&target)
        } else {
            self.totalled.insert(target, classes)
        };
        if was.unwrap_or_default() != classes {
            self.retotalled.insert(target);
            self.is_urgent |= !was.unwrap_or_default().without(classes).is_empty();
        }
    }

    /// Sends a change in a target's totals soon, if there is one.
    pub(super) fn hurry(&mut self, target: IpNet) {
        self.is_heavy |= self.retotalled.contains(&target);
    }

    pub(super) fn handle_lateness(&mut self, seconds: u8, now: Time) {
        let (before, (late, since)) = (self.late_seconds(), &mut self.late_seconds);
        if now.ms_since(*since).abs() >= LATENESS_MS {
            (*late, *since) = ([0, late[0]], now);
        }
        late[0] = late[0].max(seconds);
        self.is_urgent |= self.late_seconds() != before;
    }

    fn late_seconds(&self) -> u8 {
        self.late_seconds.0[0].max(self.late_seconds.0[1])
    }

    pub(super) fn clear(&mut self) {
        self.retotalled.extend(std::mem::take(&mut self.totalled).into_keys());
        self.changed.extend(std::mem::take(&mut self.wanted).into_keys().map(|it| (it, USUAL_BACKFILL)));
    }

    pub(super) fn len(&self) -> usize {
        self.wanted.len()
    }

    /// For a collector that has just connected.
    pub(super) fn whole(&self) -> Watch {
        Watch {
            number: self.number,
            replaces: true,
            start: self.wanted.keys().sorted_unstable().map(|prefix| (*prefix, USUAL_BACKFILL)).collect(),
            totalled: self.totalled.clone().into_iter().sorted_unstable_by_key(|(it, _)| *it).collect(),
            late_seconds: self.late_seconds(),
            ..Watch::default()
        }
    }

    /// When the next request is due.
    pub(super) fn due(&self) -> Option<Time> {
        let is_pressing = self.is_urgent || self.retotalled.len() >= MANY_TOTALS || self.is_heavy;
        let pace = if self.is_scarce { 0 } else { self.place }.clamp(self.is_rationed.into(), 2);
        let wait_ms = if is_pressing { BETWEEN_WATCHES_MS[pace] } else { UNHURRIED_MS };
        (self.is_urgent || !self.changed.is_empty() || !self.retotalled.is_empty())
            .then(|| self.asked_at.plus_ms(wait_ms))
    }

    /// For every collector.
    pub(super) fn poll(&mut self, now: Time) -> Option<Watch> {
        if self.due().is_none_or(|due| (self.asked_at..due).contains(&now)) {
            return None;
        }
        (self.number, self.asked_at, self.is_urgent) = (self.number + 1, now, false);
        self.is_heavy = false;
        self.credits.push_back((self.number, std::mem::take(&mut self.credit[0])));
        let (start, stop): (Vec<_>, Vec<_>) = std::mem::take(&mut self.changed)
            .into_iter()
            .partition(|(prefix, _)| self.wanted.contains_key(prefix));
        let stop = stop.into_iter().map(|(prefix, _)| prefix).collect();
        let totalled = std::mem::take(&mut self.retotalled).into_iter();
        let totalled = totalled
            .map(|target| (target, self.totalled.get(&target).copied().unwrap_or_default()))
            .collect();
        let (totalled_past, excerpts) =
            (std::mem::take(&mut self.totalled_past), std::mem::take(&mut self.excerpts));
        Some(Watch {
            number: self.number,
            replaces: false,
            start,
            totalled_past,
            excerpts,
            stop,
            totalled,
            unsettle: std::mem::take(&mut self.unsettled),
            describe: std::mem::take(&mut self.undescribed),
            late_seconds: self.late_seconds(),
        })
    }
}
