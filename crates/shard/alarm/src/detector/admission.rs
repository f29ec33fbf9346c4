//! Starts watches no faster than the replica can take in what they bring.
//!
//! A warm target costs next to nothing until it is watched, and little once it is proved. Between the two it brings a sum for
//! nearly every record. So each new watch takes *credit*, which comes back when the collectors' answers have been filed. Those
//! pass through the same queue as everything else, so that queue holds little more than one credit's worth, on any machine.
//!
//! A target that finds no credit waits here and loses nothing, since the collectors keep its records. Rows take turns: every
//! row's first target goes before any row's second. While credit is scarce, watches are *plain*, and bring no descriptions.
//! `journal/admission.md` has the measurements.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::net::IpAddr;

use floodwall_model::Time;
use floodwall_wire::alarm::Signs;
use foldhash::quality::FixedState;
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;
use itertools::Itertools;

use super::Detector;
use super::repeat::FRESH_MS;
use super::track::TRIAL_MS;
use crate::{backfill_ms, bits_of};

/// So many hosts may be on their way at once. A row's first target may go until twice as many are.
const CREDIT: usize = 1024;
/// In a storm, only as many may as have lately brought so many sums, which take a tenth of a second to file, and at least so many.
const CREDIT_SUMS: (usize, usize) = (200_000, 32);
/// A wider target's turn comes this many later for each host that its row has brought, since those may explain it.
const WIDE_AFTER: u32 = 8;
/// Credit is scarce while any target waits or twice the credit has gone within a second, and for this long after.
const SCARCE_MS: i64 = 300;
/// Meanwhile the signs of a host that is known to be warm are passed over, for up to this long at a time.
const HUSH_MS: i64 = 4000;
/// A row's count starts again when none of its targets has become warm for this long.
const ROW_MS: i64 = 10_000;
/// With so many watched, only a row's first target is added.
const MOST_WATCHED: usize = 120_000;
/// The most targets that wait. Any more ask again for as long as they are warm.
const MOST_WAITING: usize = 1 << 18;
/// So many plain watches get their descriptions at a time, with so long between.
const MADE_UP: (usize, i64) = (500, 200);

#[derive(Default)]
pub(super) struct Admission {
    /// The time from which each one's sums are wanted, and when it was last found warm.
    waiting: HashMap<IpNet, (Time, Time)>,
    /// The same targets, by how many of their row came before them, and then by when they came.
    queue: BinaryHeap<Reverse<(u32, Time, IpNet)>>,
    /// How many hosts and wider targets each row has lately brought, and when it brought the last.
    rows: HashMap<IpNet, ([u32; 2], Time)>,
    tidied_at: Time,
    scarce_until: Time,
    /// Meanwhile, the sums that backfills have lately brought, and the credit that has come back.
    pub(super) backfilled: usize,
    repaid: usize,
    /// How many targets have been admitted since some time, which is at most a second ago.
    admitted: (usize, Time),
    /// The hashes of the hosts whose signs are passed over, and since when the first has been.
    hushed: (HashSet<u64>, Time),
}

#[inline]
fn hash_of(host: IpAddr) -> u64 {
    FixedState::default().hash_one(bits_of(host))
}

impl Admission {
    /// Those of some signs that can tell anything new. In a storm, the rest would take half of the replica's time.
    pub(super) fn unhushed<'a, const N: usize>(&self, signs: &'a Signs<N>) -> Cow<'a, Signs<N>>
    where
        IpAddr: From<[u8; N]>,
    {
        match &self.hushed.0 {
            hushed if hushed.is_empty() => Cow::Borrowed(signs),
            hushed => {
                Cow::Owned(signs.only(|it| it.weights[0] == 0 || !hushed.contains(&hash_of(it.host.into()))))
            }
        }
    }
}

impl Detector {
    /// Has a warm target of some row watched from `since` on, at once or in its turn.
    pub(super) fn apply(&mut self, target: IpNet, row: IpNet, since: Time) {
        if self.watchlist.is_scarce && target.prefix_len() == target.max_prefix_len() {
            self.admission.hushed.0.insert(hash_of(target.addr()));
        }
        if self.tree.track(target).is_some() {
            return self.watch_from(target, since);
        }
        let (now, has_credit) = (self.now, self.has_credit_for(1));
        let Admission { waiting, queue, rows, .. } = &mut self.admission;
        if let Some(times) = waiting.get_mut(&target) {
            return *times = (since.min(times.0), now);
        }
        let (is_wide, (counts, last)) =
            (target.prefix_len() < target.max_prefix_len(), rows.entry(row).or_default());
        let rank =
            if is_wide { counts[0].saturating_mul(WIDE_AFTER).saturating_add(counts[1]) } else { counts[0] };
        (counts[usize::from(is_wide)], *last) = (counts[usize::from(is_wide)].saturating_add(1), now);
        if has_credit && queue.is_empty() {
            self.admit(target, since);
        } else if queue.len() < MOST_WAITING || rank == 0 {
            waiting.insert(target, (since, now));
            queue.push(Reverse((rank, now, target)));
        }
    }

    /// Takes back the credit of the watches that have been answered, and gives it to the next in turn.
    pub(super) fn admit_waiting(&mut self) {
        let now = self.now;
        self.admission.repaid +=
            self.watchlist.take_credit_back(|number| self.collectors.have_most_answered(number, now));
        if self.waiting() > 0 {
            self.admission.scarce_until = now.plus_ms(SCARCE_MS);
        }
        self.watchlist.is_scarce = now < self.admission.scarce_until;
        if self.admission.hushed.0.is_empty() || now.ms_since(self.admission.hushed.1) >= HUSH_MS {
            self.admission.hushed = (HashSet::default(), now);
        }
        while let Some(Reverse((rank, _, target))) = self.admission.queue.peek().copied()
            && self.has_credit_for(rank)
        {
            self.admission.queue.pop();
            let (since, warm_at) = self.admission.waiting.remove(&target).expect("it was queued");
            if now.ms_since(warm_at) < FRESH_MS {
                self.admit(target, since);
            }
        }
        if now.ms_since(self.admission.tidied_at) >= MADE_UP.1 {
            self.admission.tidied_at = now;
            self.tidy_admission();
        }
    }

    fn has_credit_for(&self, rank: u32) -> bool {
        let Admission { backfilled, repaid, .. } = self.admission;
        let credit = (CREDIT_SUMS.0 * repaid).checked_div(backfilled).filter(|_| self.watchlist.is_scarce);
        let credit = credit.unwrap_or(CREDIT).clamp(CREDIT_SUMS.1, CREDIT);
        match rank {
            0 => self.watchlist.credit_out() < 2 * CREDIT,
            _ => self.watchlist.credit_out() < credit && self.watchlist.len() < MOST_WATCHED,
        }
    }

    fn admit(&mut self, target: IpNet, since: Time) {
        let (count, from) = self.admission.admitted;
        self.admission.admitted =
            if self.now.ms_since(from) < 1000 { (count + 1, from) } else { (1, self.now) };
        if self.admission.admitted.0 > 2 * CREDIT {
            (self.admission.scarce_until, self.watchlist.is_scarce) = (self.now.plus_ms(SCARCE_MS), true);
        }
        self.watch_target(target);
        self.watch_from(target, since);
    }

    fn watch_from(&mut self, target: IpNet, since: Time) {
        let Some(track) = self.tree.track(target) else { return };
        let hush_ms = if self.admission.hushed.0.is_empty() { 0 } else { HUSH_MS };
        track.warm_until = track.warm_until.max(self.now.plus_ms(TRIAL_MS + hush_ms));
        if since < track.since {
            track.since = since.min(self.now.plus_ms(-backfill_ms(target)));
            self.watchlist.ask(target, since);
            track.asked = (self.watchlist.number(), self.now);
        }
    }

    /// Forgets the rows that have calmed down. If there is time again, it has some plain watches described, starting with the
    /// rows that have the fewest.
    fn tidy_admission(&mut self) {
        self.admission.backfilled /= 2;
        self.admission.repaid /= 2;
        self.admission.rows.retain(|_, (_, last)| self.now.ms_since(*last) < ROW_MS);
        if self.is_behind || !self.watchlist.has_room_to_describe(2 * MADE_UP.0) {
            return;
        }
        let row_of = |target: &IpNet| self.plan.customers.covering(*target);
        let rows = self.watchlist.plain().into_group_map_by(row_of).into_values();
        let targets = rows.sorted_unstable_by_key(|own| (own.len(), own[0])).flatten();
        targets.take(MADE_UP.0).for_each(|target| self.ask_for_description(target));
    }

    /// How many warm targets wait to be watched.
    pub fn waiting(&self) -> usize {
        self.admission.queue.len()
    }
}
