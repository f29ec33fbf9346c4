//! Puts off most of the signs while a replica is far behind.
//!
//! It counts those of a part of each second, which holds a whole quarter, and each replica of a shard has another part. That
//! finds a flood of twice the limit, whose start the collectors still have. The rest are counted if it catches up in time.
//!
//! A busy collector's first signs wait too, for a moment. When a whole cluster starts, no copy of an export is spare yet, and
//! half of all records would be watched. If all of a collector's routers turn out to have another copy, half of its signs count.

use std::collections::{BTreeMap, VecDeque};

use floodwall_model::Time;
use floodwall_wire::alarm::{Alarm, Signs};

use super::repeat::FRESH_MS;
use super::{CollectorId, Detector};

/// That is for alarms that have waited this long.
const STALE_MS: i64 = 700;
const PART_MS: i64 = 400;
/// By the replica's place.
const PART_FROM_MS: [i64; 3] = [50, 250, 750];
/// The most signs that wait, in about 64 MiB, and the most of those that one poll counts.
const MOST: usize = 8 << 20;
const SIGNS_PER_POLL: usize = 50_000;
/// So many signs of new sources wait so long.
const YOUNG: (usize, i64) = (500, 150);

type Both = Box<(Signs<4>, Signs<16>)>;

#[derive(Default)]
pub(super) struct Postponed {
    /// Each with the time at which its collector read it.
    waiting: VecDeque<(Time, CollectorId, Both)>,
    signs: usize,
    young: VecDeque<(Time, CollectorId, Both)>,
    /// When each collector last had only records that another has too.
    copied_at: BTreeMap<CollectorId, Time>,
    /// The last alarm had waited too long.
    is_pressed: bool,
}

impl Postponed {
    fn pop(&mut self) -> Option<(CollectorId, Both)> {
        let (_, collector, signs) = self.waiting.pop_front()?;
        self.signs -= signs.0.len() + signs.1.len();
        Some((collector, signs))
    }
}

impl Detector {
    /// All the sources in a collector's next alarm have a copy that is not spare.
    pub fn handle_all_doubled(&mut self, collector: CollectorId) {
        self.postponed.copied_at.insert(collector, self.now);
    }

    pub(super) fn add_or_postpone_signs(&mut self, collector: CollectorId, alarm: &Alarm) {
        let (held, now) = (&mut self.postponed, self.now);
        held.is_pressed = self.is_skipping && now.ms_since(alarm.read_at) > STALE_MS;
        if alarm.sign_count() >= YOUNG.0 && !alarm.clues.is_empty() && alarm.clues.iter().all(|it| it.is_new)
        {
            return held.young.push_back((now, collector, alarm.signs.clone()));
        }
        let into_part = alarm.read_at.plus_ms(-PART_FROM_MS[self.watchlist.place.min(2)]).0.rem_euclid(1000);
        if !held.is_pressed || alarm.lacks.places.contains(&true) || into_part < PART_MS {
            return self.add_signs(collector, &alarm.signs);
        }
        held.signs += alarm.signs.0.len() + alarm.signs.1.len();
        held.waiting.push_back((alarm.read_at, collector, alarm.signs.clone()));
        while held.signs > MOST
            || held.waiting.front().is_some_and(|(at, ..)| now.ms_since(*at) > 2 * FRESH_MS)
        {
            held.pop();
        }
    }

    pub(super) fn add_postponed_signs(&mut self) {
        let is_due = |now: Time| move |(came, ..): &mut (Time, _, _)| now.ms_since(*came) >= YOUNG.1;
        while let Some((came, collector, signs)) = self.postponed.young.pop_front_if(is_due(self.now)) {
            match self.postponed.copied_at.get(&collector).is_some_and(|at| *at >= came) {
                true => self.add_signs(collector, &(signs.0.halved(), signs.1.halved())),
                false => self.add_signs(collector, &signs),
            }
        }
        let until = self.postponed.signs.saturating_sub(SIGNS_PER_POLL);
        while !self.postponed.is_pressed
            && self.postponed.signs >= until
            && let Some((collector, signs)) = self.postponed.pop()
        {
            self.add_signs(collector, &signs);
        }
    }
}
