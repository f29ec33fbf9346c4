//! When a controller writes to the other nodes.
//!
//! A write to 400 edges wakes 400 processes, whether it carries one filter or a hundred, and that is most of what a flood
//! costs the cluster. So one write for each flood is the aim, where three controllers that each sent the provisional
//! filter and then the commit would make six.
//!
//! The leader sends a provisional filter at once, and commits ride along with the next one. It tells the followers, which hold
//! their own filters for a moment, and for longer once the leader has sent them. The commit makes those needless. If the
//! leader is silent, a follower sends at once until it speaks again. Followers pass commits on only now and then, for a
//! node whose connection to the leader has silently failed.
//!
//! A provisional filter with its warrant is many times as long as a committed one. A storm's would fill the controller's link
//! for longer than their commit takes, so only so many go in a second, and the commit brings the rest.
//!
//! All waits grow with the number of nodes, so a small cluster hardly has any. `journal/fan-out.md` has the measurements.

use std::time::Duration;

use floodwall_model::Instant;

/// For each node: the least time between writes, and between those that carry only commits. A gap of 75 µs saves
/// two fifths of the enforcers' CPU and adds 12 ms to a typical block. It suits only many edges on a machine that is short
/// of CPU: see "A longer gap" in `journal/fan-out.md`.
const GAP: Duration = Duration::from_micros(20);
const COMMIT_GAP: Duration = Duration::from_micros(400);
/// For each node: how long a follower holds a provisional filter, and the time between its commits.
const HOLD: Duration = Duration::from_micros(200);
const FOLLOWER_GAP: Duration = Duration::from_micros(1500);
/// For each node: how much longer it holds one that the leader has sent. The leader may have stopped half way.
const PATIENCE: Duration = Duration::from_micros(400);
/// It has not if it is still speaking, which it does ten times a second. From 100 edges on, it is then held as among 400.
const SPEAKING_FOR: Duration = Duration::from_millis(200);
/// For each node: the time that one provisional filter uses up. With 400 edges that is 500 filters a second.
const FILTER_COST: Duration = Duration::from_micros(5);
/// The most of that time that can be saved up, and the least that is worth a write.
const MOST_SAVED: Duration = Duration::from_millis(500);
const LEAST_SAVED: Duration = Duration::from_millis(25);
/// The waits grow no further past this many nodes.
const MOST_NODES: usize = 500;
/// For how long a follower stands in for a leader that has been slow, or that some edge cannot reach.
const STAND_IN_FOR: Duration = Duration::from_millis(1500);

/// The writes to one group of nodes.
#[derive(Debug, Default)]
pub(crate) struct Pace {
    nodes: u32,
    /// The least time between the leader's commits, however few the nodes are.
    pub(crate) least_gap: Duration,
    /// The same for the edges. A follower waits only half as long again, since an edge may have lost the leader.
    pub(crate) calm_gap: Duration,
    /// An operator has done something since the last commit that was sent. No provisional filter has gone ahead of that.
    pub(crate) has_deed: bool,
    /// The version of the rule set that they were last sent.
    pub(crate) published: Option<u64>,
    written_at: Option<Instant>,
    published_at: Option<Instant>,
    /// Until then, some edge is taken to be out of the leader's reach.
    stand_in_until: Instant,
    /// Until then, the leader is taken to be too slow.
    slow_until: Instant,
    /// Until then, it is taken to be running.
    speaking_until: Instant,
    /// The time until then has been used up by provisional filters.
    spent_until: Option<Instant>,
}

impl Pace {
    pub(crate) fn set_nodes(&mut self, nodes: usize) {
        self.nodes = nodes.min(MOST_NODES) as u32;
    }

    /// When to write next, given the committed `version` and the time of the oldest unsent provisional filter.
    /// `follows` is set if another controller leads.
    pub(crate) fn due(
        &self,
        version: Option<u64>,
        unsent_since: Option<Instant>,
        follows: bool,
        now: Instant,
    ) -> Option<Instant> {
        let after = |at: Option<Instant>, wait: Duration| at.map_or(now, |at| at + wait * self.nodes);
        let (hold, commit_gap) =
            if self.holds(follows, now) { (HOLD, FOLLOWER_GAP) } else { (Duration::ZERO, COMMIT_GAP) };
        let provisional = unsent_since.map(|since| {
            let due = after(Some(since), hold);
            self.spent_until.map_or(due, |spent| due.max(spent + LEAST_SAVED))
        });
        let commit_gap =
            (commit_gap * self.nodes).max(self.least_gap.mul_f64(commit_gap.div_duration_f64(COMMIT_GAP)));
        let calm_gap = if self.has_deed { Duration::ZERO } else { self.calm_gap };
        let commit_gap = commit_gap.max(if hold.is_zero() { calm_gap } else { calm_gap * 3 / 2 });
        let committed =
            (version > self.published).then(|| self.published_at.map_or(now, |at| at + commit_gap));
        Some(provisional.into_iter().chain(committed).min()?.max(after(self.written_at, GAP)))
    }

    fn saved(&self, now: Instant) -> Duration {
        self.spent_until.map_or(MOST_SAVED, |spent| MOST_SAVED.min(now.max(spent) - spent))
    }

    /// How many provisional filters may go now.
    pub(crate) fn allowance(&self, now: Instant) -> usize {
        self.saved(now).div_duration_f64(FILTER_COST * self.nodes.max(1)) as usize
    }

    pub(crate) fn spend(&mut self, filters: usize, now: Instant) {
        let left = self.saved(now).saturating_sub(FILTER_COST * self.nodes * filters as u32);
        self.spent_until = Some(Instant(now.0 - left.as_micros() as i64));
    }

    /// A provisional filter that had waited since then has been sent.
    pub(crate) fn handle_provisional(&mut self, since: Instant, follows: bool, now: Instant) {
        if self.holds(follows, now) && now - since >= HOLD * self.nodes {
            self.slow_until = now + STAND_IN_FOR;
        }
        self.written_at = Some(now);
    }

    pub(crate) fn handle_published(&mut self, version: u64, now: Instant) {
        self.has_deed = false;
        (self.published, self.published_at, self.written_at) = (Some(version), Some(now), Some(now));
    }

    pub(crate) fn stand_in(&mut self, now: Instant) {
        self.stand_in_until = now + STAND_IN_FOR;
    }

    /// The leader has just sent filters.
    pub(crate) fn handle_leader_sent(&mut self, now: Instant) {
        self.slow_until = now;
    }

    pub(crate) fn handle_leader_heard(&mut self, now: Instant) {
        self.speaking_until = now + SPEAKING_FOR;
    }

    /// How much longer than other filters the controller holds one that the leader has sent.
    pub(crate) fn patience(&self, follows: bool, now: Instant) -> Duration {
        match self.holds(follows, now) {
            true if now < self.speaking_until => (PATIENCE * self.nodes).max(self.calm_gap * 2 / 5),
            true => PATIENCE * self.nodes,
            false => Duration::ZERO,
        }
    }

    /// Whether the controller leaves new filters to the leader.
    pub(crate) fn holds(&self, follows: bool, now: Instant) -> bool {
        follows && self.stand_in_until.max(self.slow_until) <= now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which a controller of 400 edges writes, when floods are proved at these times and each is
    /// committed so much later.
    fn writes(follows: bool, floods: &[i64], commit_ms: i64) -> Vec<i64> {
        let (mut pace, mut writes) = (Pace { published: Some(0), ..Pace::default() }, Vec::<i64>::new());
        pace.set_nodes(400);
        for ms in 0..1000 {
            let now = Instant(ms * 1000);
            let version = floods.iter().filter(|proved| **proved + commit_ms <= ms).count() as u64;
            let is_unsent =
                |proved: &&i64| (ms - commit_ms + 1..=ms).contains(proved) && writes.last() < Some(*proved);
            let unsent_since = floods.iter().find(is_unsent).map(|proved| Instant(proved * 1000));
            if pace.due(Some(version), unsent_since, follows, now).is_some_and(|due| due <= now) {
                unsent_since.inspect(|since| pace.handle_provisional(*since, follows, now));
                if pace.published < Some(version) {
                    pace.handle_published(version, now);
                }
                writes.push(ms);
            }
        }
        writes
    }

    #[test]
    fn a_storms_provisional_filters_are_rationed_only_where_there_are_many_edges() {
        for (edges, in_two_seconds) in [(400, 1200..1300), (4, 20_000..20_001)] {
            let (mut pace, mut sent) = (Pace::default(), 0);
            pace.set_nodes(edges);
            for now in (0..2000).map(|ms| Instant(ms * 1000)) {
                if pace.due(None, Some(Instant(0)), false, now).is_some_and(|due| due <= now) {
                    let filters = pace.allowance(now).min(20_000 - sent);
                    pace.spend(filters, now);
                    sent += filters;
                }
            }
            assert!(in_two_seconds.contains(&sent), "{sent} to {edges} edges");
        }
    }

    #[test]
    fn a_follower_holds_what_the_leader_has_sent_for_longer_only_while_that_still_speaks() {
        let mut pace = Pace { calm_gap: Duration::from_millis(400), ..Pace::default() };
        pace.set_nodes(100);
        pace.handle_leader_heard(Instant(0));
        assert_eq!([199, 200].map(|ms| pace.patience(true, Instant(ms * 1000)).as_millis()), [160, 40]);
    }

    #[test]
    fn a_leader_sends_each_flood_at_once_and_commits_ride_along() {
        assert_eq!(writes(false, &[100, 150, 200], 5), [100, 108, 150, 200, 360]);
        assert_eq!(writes(false, &[100, 150, 153, 200], 900), [100, 150, 158, 200]);
    }

    #[test]
    fn a_follower_sends_no_flood_that_is_committed_promptly_and_stands_in_once_one_is_not() {
        assert_eq!(writes(true, &[100, 150, 200], 5), [105, 705]);
        assert_eq!(writes(true, &[100, 150, 200], 900), [180, 200]);
    }
}
