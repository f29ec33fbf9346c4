//! Which series can tell copies from two routers, where their times cannot be compared.
//!
//! Two routers may both go round one list of senders, so a series that comes again cannot tell. It neither makes a link nor ends
//! one. It only voids a link that rested on that very series.

use floodwall_alarm::Feed;
use foldhash::HashMap;

/// Clues are a sample, so a series may only seem new. That is rare for one that is less than those which come again, and so it is
/// worth the first of these points, and any other one point. A feed has left its list once it has the second.
const NEW: (u8, u8) = (16, 96);
/// A link's grounds are the first so many series that have matched, less so many. Those may be the end of an earlier list.
const GROUNDS: (usize, usize) = (64, 16);

struct Round {
    /// About the mean of the series that have lately come again.
    usual: u64,
    /// Of the series since the last of those.
    points: u8,
}

/// The feeds that are going round a list of senders.
#[derive(Default)]
pub(super) struct Rounds(HashMap<Feed, Round>);

impl Rounds {
    pub(super) fn add(&mut self, feed: Feed, series: u64, is_new: bool) {
        if !is_new {
            let usual = self.0.get(&feed).map_or(series, |it| it.usual / 8 * 7 + series / 8);
            self.0.insert(feed, Round { usual, points: 0 });
        } else if let Some(round) = self.0.get_mut(&feed) {
            round.points += if series <= round.usual { NEW.0 } else { 1 };
            if round.points >= NEW.1 {
                self.0.remove(&feed);
            }
        }
    }

    pub(super) fn has(&self, feed: Feed) -> bool {
        self.0.contains_key(&feed)
    }

    pub(super) fn retain(&mut self, keep: impl Fn(Feed) -> bool) {
        self.0.retain(|feed, _| keep(*feed));
    }
}

/// The series on which a link rests.
#[derive(Default)]
pub(super) struct Grounds(Vec<u64>);

impl Grounds {
    pub(super) fn add(&mut self, series: u64) {
        if self.0.len() < GROUNDS.0 && !self.0.contains(&series) {
            self.0.push(series);
        }
    }

    /// Takes a series that may have come again.
    pub(super) fn void(&mut self, series: u64) {
        if self.0.iter().skip(GROUNDS.1).any(|it| *it == series) {
            self.0.clear();
        }
    }

    pub(super) fn stand(&self) -> bool {
        self.0.len() == GROUNDS.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FEED: Feed = Feed::new(1, 0);

    fn series_until_it_has_left(hash: u64) -> usize {
        let mut rounds = Rounds::default();
        rounds.add(FEED, 1_000, false);
        let leaves = |_: &usize| {
            rounds.add(FEED, hash, true);
            !rounds.has(FEED)
        };
        (1..1_000).find(leaves).unwrap()
    }

    #[test]
    fn a_list_is_left_sooner_by_series_that_an_earlier_round_would_have_shown() {
        assert_eq!([900, 1_100].map(series_until_it_has_left), [6, 96]);
    }

    #[test]
    fn grounds_fall_only_if_they_are_few_or_come_again_themselves() {
        let mut grounds = Grounds::default();
        (0..63).for_each(|series| grounds.add(series));
        assert!(!grounds.stand());
        (63..200).for_each(|series| grounds.add(series));
        let outlast = |series| {
            grounds.void(series);
            grounds.stand()
        };
        assert_eq!([100, 0, 30, 100].map(outlast), [true, true, false, false]);
    }
}
