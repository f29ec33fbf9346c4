//! Starts watches no faster than the replica can take in what they bring.
//!
//! A warm target costs next to nothing until it is watched, and little once it is proved. Between the two it brings a sum for
//! nearly every record. So each new watch takes *credit*, which comes back when the collectors' answers have been filed. Those
//! pass through the same queue as everything else, so that queue holds little more than one credit's worth, on any machine.
//!
//! A target that finds no credit waits here and loses nothing, since the collectors keep its records. Rows take turns: every
//! row's first target goes before any row's second.
//! A host that has waited long enough for a proof starts with an [excerpt](super::excerpts), and in a storm most are made to.
//! `journal/admission.md` and `journal/excerpts.md` have the measurements.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use floodwall_model::{ClassSet, Time};
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;

use super::Detector;
use super::excerpts::Excerpt;
use super::marks::hash_of_target;
use super::repeat::FRESH_MS;
use super::track::TRIAL_MS;
use crate::{backfill_ms, is_host};

/// So many hosts may be on their way at once.
const CREDIT: usize = 1024;
/// While credit is scarce, as many may as have lately brought so many sums, which take about a tenth of a second to file.
const CREDIT_SUMS: usize = 500_000;
/// A watch itself costs as much as so many sums.
const WATCH_SUMS: usize = 170;
const LEAST_CREDIT: usize = 32;
/// A row's first target may go until so many are on their way.
const FIRST_CREDIT: usize = CREDIT_SUMS / WATCH_SUMS + CREDIT;
/// More new targets than this within this time are a storm, which lasts for twice as long after.
const STORM: (usize, i64) = (3 * CREDIT / 2, 750);
/// In a storm, a row's targets are watched as soon as they can be only until it has brought so many hosts.
const PROMPT: u32 = 2;
/// The others first wait this long, by when a flood at twice its limit has the samples for a proof. Excerpts end then.
const RIPE_MS: i64 = 600;
/// An excerpt that ended longer ago than this would be too old to start a rule.
const USABLE_MS: i64 = FRESH_MS - 3000;
/// A storm's victims come before the readings of blocked floods for no longer than this.
const INTAKE_MS: i64 = 6000;
/// A host that has waited this long may not be blocked within three seconds.
const OVERDUE_MS: i64 = 2000;
/// A wider target's turn comes this many later for each host that its row has brought, since those may explain it.
const WIDE_AFTER: u32 = 8;
/// The turn of a target inside a wider rule comes this many later, since that probably stops its flood.
const COVERED: u32 = 1 << 24;
/// Credit is scarce while any target waits, an excerpt is on trial or a storm brings more, and for this long after.
const SCARCE_MS: i64 = 300;
/// Meanwhile the signs of a host that is known to be warm are passed over, for up to this long at a time.
const HUSH_MS: i64 = 4000;
/// A row's count starts again when none of its targets has become warm for this long.
const ROW_MS: i64 = 10_000;
/// With so many watched, only a row's first target is added, and with so many none is. The whole list must fit one message.
pub(super) const MOST_WATCHED: [usize; 2] = [120_000, 200_000];
/// The most targets that wait. Any more ask again for as long as they are warm.
const MOST_WAITING: usize = 1 << 18;
/// The time between two tidyings.
const TIDY_MS: i64 = 200;

/// A target that waits for its turn.
struct Wait {
    /// Its sums are wanted from this time on.
    since: Time,
    /// When it was last found warm.
    warm_at: Time,
    /// `None` if it is to have no excerpt.
    excerpt_end: Option<Time>,
}

#[derive(Default)]
pub(super) struct Admission {
    waiting: HashMap<IpNet, Wait>,
    /// Their turns, by how many of their row came before them, and then by when they came. Some may wait no longer.
    queue: BinaryHeap<Reverse<(u32, Time, IpNet)>>,
    /// The turns that have yet to join those.
    ripening: VecDeque<(u32, Time, IpNet)>,
    /// How many hosts and wider targets each row has lately brought, and when it brought the last.
    rows: HashMap<IpNet, ([u32; 2], Time)>,
    tidied_at: Time,
    scarce_until: Time,
    /// Meanwhile, the sums that backfills have lately brought, and the credit that has come back.
    pub(super) backfilled: usize,
    repaid: usize,
    /// How many new targets have come since some recent time.
    applied: (usize, Time),
    /// How many hosts have waited too long since this was last taken.
    overdue: u64,
    /// The latest one.
    storm: Range<Time>,
    /// The hashes of the hosts whose signs are passed over, and since when the first has been.
    hushed: (HashSet<u64>, Time),
}

impl Admission {
    /// The hashes of the hosts whose signs can tell nothing new. In a storm, those would take half of the replica's time.
    pub(super) fn hushed(&self) -> &HashSet<u64> {
        &self.hushed.0
    }
}

impl Detector {
    /// Has a warm target of some row watched from `since` on, at once or in its turn.
    pub(super) fn apply(&mut self, target: IpNet, row: IpNet, since: Time) {
        self.hush(target);
        if self.tree.track(target).is_some() {
            return self.watch_from(target, since);
        }
        let now = self.now;
        if let Some(wait) = self.admission.waiting.get_mut(&target) {
            return (wait.since, wait.warm_at) = (since.min(wait.since), now);
        }
        self.count_applicant();
        let has_credit = self.has_credit_for(1);
        let Admission { waiting, queue, ripening, rows, storm, .. } = &mut self.admission;
        let (is_wide, (counts, last)) = (!is_host(target), rows.entry(row).or_default());
        let rank =
            if is_wide { counts[0].saturating_mul(WIDE_AFTER).saturating_add(counts[1]) } else { counts[0] };
        let is_in_storm = storm.contains(&now) && counts[0] >= PROMPT;
        (counts[usize::from(is_wide)], *last) = (counts[usize::from(is_wide)].saturating_add(1), now);
        if has_credit && queue.is_empty() && !is_in_storm {
            self.watch_target(target);
            self.watch_from(target, since);
        } else if queue.len() + ripening.len() < MOST_WAITING || rank == 0 {
            let excerpt_end = (!is_wide).then(|| now.plus_ms(RIPE_MS));
            waiting.insert(target, Wait { since, warm_at: now, excerpt_end });
            match is_in_storm {
                true => ripening.push_back((rank, now, target)),
                false => queue.push(Reverse((rank, now, target))),
            }
        }
    }

    /// The same for a host whose excerpt has proved nothing.
    pub(super) fn apply_again(&mut self, host: IpNet, since: Time) {
        self.admission.waiting.insert(host, Wait { since, warm_at: self.now, excerpt_end: None });
        self.admission.queue.push(Reverse((PROMPT, self.now, host)));
    }

    /// A host has an excerpt from `since` on, in its turn or out of it.
    pub(super) fn end_wait(&mut self, host: IpNet, since: Time) {
        self.hush(host);
        let wait = self.admission.waiting.remove(&host);
        self.watch_from(host, wait.map_or(since, |wait| wait.since));
    }

    fn hush(&mut self, target: IpNet) {
        if self.watchlist.is_scarce && is_host(target) {
            self.admission.hushed.0.insert(hash_of_target(target));
        }
    }

    fn count_applicant(&mut self) {
        let (now, Admission { applied, storm, scarce_until, .. }) = (self.now, &mut self.admission);
        *applied = if now.ms_since(applied.1) < STORM.1 { (applied.0 + 1, applied.1) } else { (1, now) };
        if applied.0 > STORM.0 {
            *storm = (if storm.contains(&now) { storm.start } else { now })..now.plus_ms(2 * STORM.1);
            (*scarce_until, self.watchlist.is_scarce) = (now.plus_ms(SCARCE_MS), true);
        }
    }

    /// Takes back the credit of the watches that have been answered, and gives it to the next in turn.
    pub(super) fn admit_waiting(&mut self) {
        let now = self.now;
        self.admission.repaid +=
            self.watchlist.take_credit_back(|number| self.collectors.have_most_answered(number, now));
        if self.waiting() > 0 || !self.trials.is_empty() {
            self.admission.scarce_until = now.plus_ms(SCARCE_MS);
        }
        self.watchlist.is_scarce = now < self.admission.scarce_until;
        let Admission { hushed, queue, ripening, .. } = &mut self.admission;
        if hushed.0.is_empty() || now.ms_since(hushed.1) >= HUSH_MS {
            *hushed = (HashSet::default(), now);
        }
        while let Some(ripe) = ripening.pop_front_if(|(_, came, _)| now.ms_since(*came) >= RIPE_MS) {
            queue.push(Reverse(ripe));
        }
        while let Some(Reverse((rank, came, target))) = self.admission.queue.peek().copied()
            && self.has_credit_for(rank)
        {
            self.admission.queue.pop();
            if (1..COVERED).contains(&rank) && self.tree.is_inside_rule(target) {
                self.admission.queue.push(Reverse((COVERED + rank, came, target)));
                continue;
            }
            let wait = self.admission.waiting.remove(&target);
            self.admission.overdue +=
                u64::from(wait.is_some() && is_host(target) && now.ms_since(came) > OVERDUE_MS);
            wait.into_iter().for_each(|wait| self.admit(target, wait));
        }
        if now.ms_since(self.admission.tidied_at) >= TIDY_MS {
            self.admission.tidied_at = now;
            self.tidy_admission();
        }
    }

    fn has_credit_for(&self, rank: u32) -> bool {
        let Admission { backfilled, repaid, .. } = self.admission;
        let credit = (CREDIT_SUMS * repaid).checked_div(backfilled + WATCH_SUMS * repaid);
        let credit = credit.filter(|_| self.watchlist.is_scarce).unwrap_or(CREDIT);
        let unjudged = if self.watchlist.is_scarce { self.agenda.unjudged() } else { 0 };
        let credit = credit.saturating_sub(unjudged).max(LEAST_CREDIT);
        match rank {
            0 => self.watchlist.credit_out() < FIRST_CREDIT && self.watchlist.len() < MOST_WATCHED[1],
            _ => self.watchlist.credit_out() < credit && self.watchlist.len() < MOST_WATCHED[0],
        }
    }

    fn admit(&mut self, target: IpNet, Wait { since, warm_at, excerpt_end }: Wait) {
        let (now, is_new) = (self.now, self.tree.track(target).is_none());
        if is_new && now.ms_since(warm_at) >= FRESH_MS {
            return;
        }
        if let Some(end) = excerpt_end.filter(|end| is_new && (0..USABLE_MS).contains(&now.ms_since(*end))) {
            return self.ask_for_excerpt(target, since..end);
        }
        self.watch_target(target);
        self.watch_from(target, since);
        if self.resume(target, ClassSet::NONE) {
            self.watchlist.take_credit(target);
        }
    }

    fn watch_from(&mut self, target: IpNet, since: Time) {
        let Some(track) = self.tree.track(target) else { return };
        let hush_ms = if self.admission.hushed.0.is_empty() { 0 } else { HUSH_MS };
        track.warm_until = track.warm_until.max(self.now.plus_ms(TRIAL_MS + hush_ms));
        if let Some(Excerpt::Alone(wanted_from)) = &mut track.excerpt {
            *wanted_from = since.min(*wanted_from);
        } else if since < track.since {
            track.since = since.min(self.now.plus_ms(-backfill_ms(target)));
            self.watchlist.ask(target, since);
            track.asked = (self.watchlist.number(), self.now);
        }
    }

    /// Forgets the rows that have calmed down.
    fn tidy_admission(&mut self) {
        self.admission.backfilled /= 2;
        self.admission.repaid /= 2;
        self.admission.rows.retain(|_, (_, last)| self.now.ms_since(*last) < ROW_MS);
    }

    /// How many warm targets wait to be watched.
    pub fn waiting(&self) -> usize {
        self.admission.waiting.len()
    }

    /// How many hosts have had their turn too late since this was last asked.
    pub fn take_overdue(&mut self) -> u64 {
        std::mem::take(&mut self.admission.overdue)
    }

    /// Whether a storm has only just begun, and its victims need the time that blocked floods would take.
    pub fn is_taking_in_storm(&self) -> bool {
        self.watchlist.is_scarce && self.now.ms_since(self.admission.storm.start) < INTAKE_MS
    }
}
