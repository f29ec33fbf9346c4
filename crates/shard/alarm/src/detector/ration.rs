//! What a replica gives up while it is *rationed*: behind, with only a small part of a core.
//!
//! A shard's replicas usually all do the same work. But every row has [one that answers for it](crate::division), and a rationed
//! replica *leaves* its siblings' rows to them. It passes over those in the alarms that are on their way, and has the collectors take them
//! out of the next. No agreement is needed, since a replica never leaves its own rows. `journal/rations.md` has the measurements.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{ClassSet, Row, RowId, Time};
use floodwall_wire::alarm::{Places, Tag};
use ipnet::IpNet;

use super::Detector;
use super::judge::{DEAR, WAITING_MS};
use super::proof::Effort;
use super::track::{Case, Test, Track};
use crate::division::place_of;
use crate::is_wide;

/// A target rests for a millisecond for each so many shares that its judgement has read.
const SHARES_PER_MS: usize = 100;
/// It rests for no longer than this: if it has no flood, and if it has one.
const LONGEST_REST_MS: [i64; 2] = [400, 2000];
/// A dear target's rest is longer by the age of the alarms, up to these. A proof is then still fresh enough to be repeated.
const LAGGED_REST_MS: [i64; 2] = [1000, 5000];
/// A whole row that has been taken back from a sibling is watched only after this long. The sibling may be silent because it is judging
/// that very row, which would then silence this replica too.
const SIBLINGS_STEP_MS: i64 = 2000;
/// A replica learns that its ration has ended only by doing more. It first counts and answers again, and stays in haste for this long.
const HASTE_MS: i64 = 5000;

#[derive(Clone, Default)]
pub(super) struct Ration {
    pub(super) is_on: bool,
    hasty_until: Time,
    /// By place: whether a sibling is there that can be relied on, and when its rows were last left to it.
    has_sibling: Places,
    left_at: [Time; 3],
    /// The warm rows that have just been taken back, each with the time from which its sums are wanted.
    taken_back: BTreeMap<IpNet, Time>,
}

/// A row, and the classes of its sums that are not wanted. `None` stands for all of its sums.
pub(super) type LastRow = Option<(RowId, Option<ClassSet>)>;

impl Detector {
    /// Says whether it is behind with only a small part of a core.
    pub fn set_rationed(&mut self, is_rationed: bool) {
        (self.ration.is_on, self.watchlist.is_rationed) = (is_rationed, is_rationed);
        if is_rationed {
            self.ration.hasty_until = self.now.plus_ms(HASTE_MS);
        }
    }

    pub fn is_rationed(&self) -> bool {
        self.ration.is_on
    }

    /// Whether a few milliseconds of work may take a large part of a second.
    pub(super) fn is_in_haste(&self) -> bool {
        self.ration.is_on || self.now < self.ration.hasty_until
    }

    pub(super) fn effort(&self, track: &Track) -> Effort {
        if self.is_in_haste() || track.is_hurried { Effort::HASTY } else { Effort::FULL }
    }

    /// How old the newest alarm is.
    pub fn lag_ms(&self, now: Time) -> i64 {
        self.collectors.each().map(|stream| now.ms_since(stream.read_at)).min().unwrap_or(0).max(0)
    }

    /// The present, as far as the sums that are coming go. Each would otherwise pass for a late router's, and ask for a judgement.
    pub(super) fn heard_until(&self) -> Time {
        self.now.plus_ms(if self.ration.is_on { -self.lag_ms(self.now) } else { 0 })
    }

    /// Says at which places there is another replica that runs and hears the collectors.
    pub fn set_siblings(&mut self, has_sibling: Places) {
        self.ration.has_sibling = has_sibling;
    }

    /// The siblings whose rows it wants nothing of.
    pub fn left_places(&self) -> Places {
        self.ration.has_sibling.map(|is_there| is_there && self.is_in_haste())
    }

    /// Takes the places whose rows the alarm in hand lacks already. Returns whether any of its sums are missing or will be passed over.
    pub(super) fn leave_rows(&mut self, lacking: Places) -> bool {
        let left = self.left_places();
        (0..3)
            .filter(|place| left[*place] || lacking[*place])
            .for_each(|it| self.ration.left_at[it] = self.now);
        self.is_in_haste() || lacking.contains(&true)
    }

    /// For how long it has had all rows.
    pub(super) fn undivided_ms(&self) -> i64 {
        self.now.ms_since(self.ration.left_at.into_iter().fold(Time(0), Time::max))
    }

    fn leaves_row(&self, row: &Row) -> bool {
        self.ration.has_sibling[place_of(row)]
    }

    /// Whether a target is left to a sibling.
    pub(super) fn leaves(&self, target: IpNet) -> bool {
        self.is_in_haste() && self.plan.customers.row_around(target).is_some_and(|row| self.leaves_row(row))
    }

    /// A row's logs may lack any sum that came before this.
    pub(super) fn left_until(&self, row: &Row) -> Time {
        self.ration.left_at[place_of(row)]
    }

    /// Whether a rationed replica has no use for a sum: it is a sibling's, or of a whole row's flood that is proved already. Such a
    /// flood has most of an alarm's sums, so the verdict on the `last` row is kept.
    #[inline]
    pub(super) fn passes_over(&self, host: IpAddr, tag: Tag, last: &mut LastRow) -> bool {
        let Some(id) = self.plan.customers.owner(host) else { return true };
        last.take_if(|(other, _)| *other != id);
        let (_, unwanted) = last.get_or_insert_with(|| {
            let row = self.plan.customers.row(id);
            let track = || self.tree.nodes.get(&row.prefix)?.track.as_ref().filter(|it| !it.is_quiet);
            (
                id,
                (!self.leaves_row(row))
                    .then(|| track().map_or(ClassSet::NONE, |it| it.covered(Test::Chosen))),
            )
        });
        unwanted.is_none_or(|classes| tag.is_answered_by(classes))
    }

    fn is_just_taken_back(&self, target: IpNet) -> bool {
        let is_recent = |row| self.now.ms_since(self.left_until(row)) < SIBLINGS_STEP_MS;
        self.ration.is_on && self.plan.customers.row_around(target).is_some_and(is_recent)
    }

    /// Whether the watch of a warm target has to wait for [`SIBLINGS_STEP_MS`]. It then still reaches back to `since`.
    pub(super) fn puts_watch_off(&mut self, target: IpNet, since: Time) -> bool {
        let waits = is_wide(target) && self.is_just_taken_back(target) && self.tree.track(target).is_none();
        if waits {
            self.ration.taken_back.entry(target).and_modify(|it| *it = since.min(*it)).or_insert(since);
        }
        waits
    }

    /// Starts those watches, unless the sibling is back.
    pub(super) fn watch_rows_taken_back(&mut self) {
        for (row, since) in std::mem::take(&mut self.ration.taken_back) {
            if !self.leaves(row) && !self.puts_watch_off(row, since) {
                self.apply(row, row, since);
            }
        }
    }

    /// When to ask again, if a rationed replica is not to judge a target yet. A dear judgement can outlast its rest, so the alarms that
    /// have come meanwhile go first. And one of a whole row is wasted until that row's sums are in.
    pub(super) fn rests_until(&self, case @ Case { target, track, .. }: Case<'_>) -> Option<Time> {
        let has_flood = !track.covered(Test::Chosen).is_empty();
        if is_wide(target) && !has_flood && !self.has_all_sums(case) {
            return Some(self.now.plus_ms(WAITING_MS));
        }
        let lag_ms = if track.cost > DEAR { self.lag_ms(self.now) } else { 0 };
        let end = track.not_before.plus_ms(lag_ms.min(LAGGED_REST_MS[usize::from(has_flood)]));
        (self.now < end).then_some(end)
    }

    /// For how long a target is not judged again, so that no one wide target takes the whole ration.
    pub(super) fn rest_ms(&self, track: &Track, work: usize) -> i64 {
        let longest = LONGEST_REST_MS[usize::from(!track.covered(Test::Chosen).is_empty())];
        if self.ration.is_on { longest.min((work / SHARES_PER_MS) as i64) } else { 0 }
    }
}
