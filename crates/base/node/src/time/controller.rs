//! True time on a controller.
//!
//! With one of three controllers down, the median of the two that are left is no protection against a bad
//! clock. So a silent controller keeps its vote: its last offset from the local monotonic clock stands, and
//! pongs pass it on to a controller that has restarted since.
//!
//! If no running controller has ever heard the missing one, the other nodes break the tie. Each one's first
//! ping tells what it believed before this controller could sway it. Beliefs outlive their connections, or a
//! controller that is cut off would change its mind, and those of nodes that have had true time come first.
//!
//! Mere clocks are the last resort. Before them comes what this controller noted of the controllers' errors when it
//! last knew true time, if their clocks still differ as they did then.
//!
//! A belief is late by its path's delay, and may be nothing but a wrong clock. So time that rests on beliefs is
//! handed out as a guess, and so is time that rests on votes measured through congestion. Only a majority, which
//! has floods to block, guesses from mere clocks. A minority waits for a node that has had true time.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::link::{Hearsay, Ping, Pong};

use super::middles;
use super::offset::{MAX_ROUND_TRIP_US, OffsetEstimator, OffsetReading};
use super::saved_errors::ClockErrors;

/// How long a starting controller waits for every vote before it makes do with fewer.
const PATIENCE: Duration = Duration::from_millis(1000);
/// A first ping may have waited for seconds, so true time is taken from a node only after one this much later.
const SECOND_WORD_AFTER: Duration = Duration::from_millis(250);
/// A controller measured within this time is not silent, and two readings this close are equally old.
const RECENT_US: i64 = 1_500_000;
/// The nodes' belief is off by a path's delay. Controllers must agree, so it chooses between no closer votes.
const BELIEF_ERROR_US: u64 = 200_000;
/// How far one pong's hearsay moves a well-measured vote: several times what oscillators drift between two.
const NUDGE_US: i64 = 1000;
/// A missing vote can move the median between two others. Half a window's margin is allowed for that.
const AGREEMENT_US: u64 = 25_000;

pub(crate) struct ControllerTime {
    me: NodeName,
    started: Instant,
    others: BTreeMap<NodeName, Voter>,
    beliefs: BTreeMap<NodeName, Belief>,
    /// The clocks' errors when true time was last known. `None` until they have been read.
    pub(crate) past_errors: Option<ClockErrors>,
}

struct Belief {
    offset: i64,
    ground: Ground,
    is_usable: bool,
    heard_at: Instant,
    /// The node has not disconnected since.
    current: bool,
}

/// What a belief rests on, the best last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Ground {
    /// A node's own clock, or a guess that it was given.
    Clock,
    /// Another controller's guess, which is followed so that both break a tie alike.
    Guess,
    TrueTime,
}

#[derive(Default)]
struct Voter {
    estimator: OffsetEstimator,
    vote: Option<OffsetReading>,
}

impl ControllerTime {
    pub(crate) fn new(me: NodeName, now: Instant) -> Self {
        Self { me, started: now, others: BTreeMap::new(), beliefs: BTreeMap::new(), past_errors: None }
    }

    pub(crate) fn set_controllers(&mut self, names: impl Iterator<Item = NodeName>) {
        let mut known = std::mem::take(&mut self.others);
        let others = names.filter(|name| *name != self.me);
        self.others = others.map(|name| (name.clone(), known.remove(&name).unwrap_or_default())).collect();
    }

    /// Takes in a ping from a node that is not a controller.
    pub(crate) fn handle_ping(&mut self, from: &NodeName, ping: &Ping, now: Instant) {
        self.note_belief(
            from,
            ping.believed,
            if ping.synced { Ground::TrueTime } else { Ground::Clock },
            now,
        );
    }

    pub(crate) fn handle_down(&mut self, node: &NodeName) {
        self.beliefs.get_mut(node).into_iter().for_each(|belief| belief.current = false);
    }

    fn note_belief(&mut self, from: &NodeName, time: i64, ground: Ground, now: Instant) {
        let offset = time.saturating_sub(now.0);
        match self.beliefs.get_mut(from) {
            // No guess sways true time, so every ping counts. The least delayed one is the highest.
            Some(old) if (old.ground, ground) == (Ground::TrueTime, Ground::TrueTime) => {
                old.offset = old.offset.max(offset);
                old.is_usable |= now - old.heard_at >= SECOND_WORD_AFTER;
            }
            Some(old) if ground < old.ground || (ground == old.ground && old.current) => {}
            _ => {
                let is_usable = ground != Ground::TrueTime;
                self.beliefs
                    .insert(from.clone(), Belief { offset, ground, is_usable, heard_at: now, current: true });
            }
        }
    }

    fn usable_beliefs(&self) -> impl Iterator<Item = &Belief> {
        self.beliefs.values().filter(|belief| belief.is_usable)
    }

    /// The median of the beliefs that rest on this.
    fn belief(&self, ground: Ground) -> Option<i64> {
        let beliefs = self.usable_beliefs().filter(|belief| belief.ground == ground);
        middles(beliefs.map(|belief| belief.offset).collect()).map(|(low, _)| low)
    }

    /// Takes in another controller's pong, and says whether it should be pinged again soon.
    pub(crate) fn handle_pong(&mut self, from: &NodeName, pong: &Pong, now: Instant) -> bool {
        if let Some(time) = pong.true_time {
            self.note_belief(from, time, if pong.is_guess { Ground::Guess } else { Ground::TrueTime }, now);
        }
        let Some(teller) = self.others.get_mut(from) else { return false };
        let unsettled = teller.estimator.handle_pong(pong.ping_sent, pong.wall, now);
        let Some(reading) = teller.estimator.reading().filter(|_| !unsettled) else { return true };
        teller.vote = Some(reading);
        for hearsay in &pong.hearsay {
            let Some(voter) = self.others.get_mut(&hearsay.controller) else { continue };
            let at = Instant(now.0.saturating_sub(hearsay.age_us.max(0)));
            // Remembered votes drift apart with the rememberers' clocks, so the first name's memory leads.
            let margin = if *from < self.me { -RECENT_US } else { RECENT_US };
            let better = |vote: OffsetReading| match (vote.is_sure, reading.is_sure) {
                (true, false) => false,
                (false, true) => at.0 - vote.at.0 > -RECENT_US,
                _ => now.0 - vote.at.0 > RECENT_US && at.0 - vote.at.0 > margin,
            };
            if voter.vote.is_none_or(better) {
                let mut offset = reading.offset.saturating_add(hearsay.ahead_us);
                // Hearsay is told against the teller's wall clock, whose small steps take seconds to measure.
                if let Some(held) = voter.vote.filter(|held| held.is_sure)
                    && held.offset.abs_diff(offset) < MAX_ROUND_TRIP_US as u64
                {
                    offset = offset.clamp(held.offset - NUDGE_US, held.offset + NUDGE_US);
                }
                voter.vote = Some(OffsetReading { offset, at, ..reading });
            }
        }
        false
    }

    /// What to tell another controller, given the offset of the local wall clock. Doubtful votes are left out.
    pub(crate) fn hearsay(&self, wall_offset: i64, now: Instant) -> Vec<Hearsay> {
        let tell = |(name, voter): (&NodeName, &Voter)| {
            let vote = voter.vote.filter(|vote| vote.is_sure)?;
            let ahead_us = vote.offset.saturating_sub(wall_offset);
            Some(Hearsay { controller: name.clone(), ahead_us, age_us: now.0 - vote.at.0 })
        };
        self.others.iter().filter_map(tell).collect()
    }

    /// Every vote, with the local wall clock's.
    pub(crate) fn votes(&self, wall_offset: i64) -> impl Iterator<Item = (&NodeName, i64)> {
        let others = self.others.iter().filter_map(|(name, voter)| Some((name, voter.vote?.offset)));
        others.chain([(&self.me, wall_offset)])
    }

    /// Whether the well-measured votes fix the median, whatever the rest may be.
    pub(crate) fn is_settled(&self, wall_offset: i64) -> bool {
        let measured = self.others.values().filter_map(|voter| voter.vote).filter(|vote| vote.is_sure);
        let mut votes: Vec<i64> = measured.map(|vote| vote.offset).chain([wall_offset]).collect();
        votes.sort_unstable();
        // The median is lowest if all the missing votes are low, and highest if they are all high.
        let seats = self.others.len() + 1;
        let (middle, missing) = (seats / 2, seats - votes.len());
        missing == 0
            || (missing < seats - middle && votes[middle].abs_diff(votes[middle - missing]) <= AGREEMENT_US)
    }

    /// True time's offset, given that of the local wall clock. `None` while too little is known.
    pub(crate) fn offset(&self, wall_offset: i64, now: Instant) -> Option<i64> {
        let votes: Vec<i64> = self.votes(wall_offset).map(|(_, vote)| vote).collect();
        let seats = self.others.len() + 1;
        if votes.len() < seats && now - self.started < PATIENCE {
            return None;
        }
        if votes.len() * 2 <= seats {
            return self.belief(Ground::TrueTime);
        }
        let (low, high) = middles(votes)?;
        if low.abs_diff(high) <= BELIEF_ERROR_US {
            return Some(low);
        }
        // The first node to connect may have only a wrong clock, and better word be a moment behind.
        let has_waited = self.past_errors.is_some()
            && self.usable_beliefs().any(|belief| now - belief.heard_at >= PATIENCE);
        let belief = (self.belief(Ground::TrueTime))
            .or_else(|| self.recalled(wall_offset, low.abs_diff(high) / 4))
            .or_else(|| self.belief(Ground::Guess))
            .or_else(|| self.belief(Ground::Clock).filter(|_| has_waited))?;
        Some(if belief.abs_diff(high) < belief.abs_diff(low) { high } else { low })
    }

    /// What a majority of the clocks say, to within `tolerance`, once their past errors are taken off.
    fn recalled(&self, wall_offset: i64, tolerance: u64) -> Option<i64> {
        let errors = self.past_errors.as_ref()?;
        let mend = |(name, vote): (&NodeName, i64)| vote.saturating_sub(*errors.get(name).unwrap_or(&0));
        let mut mended: Vec<i64> = self.votes(wall_offset).map(mend).collect();
        mended.sort_unstable();
        let mut majorities = mended.windows(self.others.len().div_ceil(2) + 1);
        majorities.find(|most| most[0].abs_diff(most[most.len() - 1]) <= tolerance).map(|most| most[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A controller with a right clock, of five, which has heard clocks that are so many milliseconds off.
    fn is_settled_by(errors_ms: &[i64]) -> bool {
        let names = ["b", "c", "d", "e"].map(NodeName::from);
        let mut true_time = ControllerTime::new("a".into(), Instant(0));
        true_time.set_controllers(names.iter().cloned());
        for (name, error_ms) in names.iter().zip(errors_ms) {
            let pong = Pong {
                ping_sent: 0,
                wall: error_ms * 1000,
                true_time: None,
                is_guess: false,
                hearsay: vec![],
            };
            true_time.handle_pong(name, &pong, Instant(0));
        }
        true_time.is_settled(0)
    }

    #[test]
    fn pings_that_waited_two_seconds_do_not_set_a_lone_controller_back() {
        let mut true_time = ControllerTime::new("a".into(), Instant(0));
        true_time.set_controllers(["b", "c"].map(NodeName::from).into_iter());
        let mut offset_after = |sent_ms: i64, read_ms: i64| {
            let ping = Ping { sent: 0, wall: 0, believed: sent_ms * 1000, synced: true, running: 0 };
            true_time.handle_ping(&"node".into(), &ping, Instant(read_ms * 1000));
            true_time.offset(0, Instant(read_ms * 1000))
        };
        assert_eq!([0, 40, 500].map(|sent_ms| offset_after(sent_ms, 2000)), [None; 3]);
        assert_eq!(offset_after(2499, 2500), Some(-1000));
    }

    #[test]
    fn a_vote_passed_on_through_congestion_settles_nothing_until_it_is_passed_on_again() {
        let mut true_time = ControllerTime::new("a".into(), Instant(0));
        true_time.set_controllers(["b", "c"].map(NodeName::from).into_iter());
        // b's clock is 9 s ahead. c has been silent for a minute, and its clock is right.
        let mut hear_b = |sent_ms: i64, out_ms: i64, back_ms: i64, tells_of_c: bool| {
            let age_us = 60_000_000 + sent_ms * 1000;
            let of_c = Hearsay { controller: "c".into(), ahead_us: -9_000_000, age_us };
            let (wall, hearsay) =
                ((sent_ms + out_ms + 9000) * 1000, Vec::from_iter(tells_of_c.then_some(of_c)));
            let pong = Pong { ping_sent: sent_ms * 1000, wall, true_time: None, is_guess: false, hearsay };
            let now = Instant((sent_ms + out_ms + back_ms) * 1000);
            true_time.handle_pong(&"b".into(), &pong, now);
            true_time.is_settled(0).then(|| true_time.offset(0, now))
        };
        for ping in 0..12 {
            assert_eq!(hear_b(ping * 500, 150 + ping % 3 * 70, 50, true), None);
        }
        assert_eq!(hear_b(6000, 1, 1, false), None);
        assert_eq!(hear_b(6500, 1, 1, true), Some(Some(0)));
    }

    #[test]
    fn a_teller_whose_clock_steps_by_less_than_the_round_trip_does_not_move_a_remembered_vote() {
        let mut true_time = ControllerTime::new("b".into(), Instant(0));
        true_time.set_controllers(["a", "c"].map(NodeName::from).into_iter());
        let pong = |sent: i64, wall, hearsay| Pong {
            ping_sent: sent,
            wall,
            true_time: None,
            is_guess: false,
            hearsay,
        };
        true_time.handle_pong(&"c".into(), &pong(0, 0, vec![]), Instant(0));
        // a's clock is 9 s slow, and then gains 90 ms. Each way takes 100 ms.
        for (sent, step) in (0..20).map(|ping| (ping * 500_000, if ping < 12 { 0 } else { 90_000 })) {
            let error = step - 9_000_000;
            let of_c = Hearsay { controller: "c".into(), ahead_us: -error, age_us: sent + 100_000 };
            let now = Instant(sent + 200_000);
            true_time.handle_pong(&"a".into(), &pong(sent, sent + 100_000 + error, vec![of_c]), now);
            assert!(true_time.offset(0, now).is_none_or(|offset| offset.abs() < 10_000));
        }
    }

    #[test]
    fn time_is_settled_only_if_the_missing_votes_cannot_move_the_median() {
        assert!(is_settled_by(&[10, 20]));
        assert!(is_settled_by(&[10, 20, 9000]));
        assert!(is_settled_by(&[-9000, 300, 900, 9000]));
        assert!(!is_settled_by(&[0]));
        assert!(!is_settled_by(&[9000, 9000]));
        assert!(!is_settled_by(&[0, 9000, 9000]));
    }
}
