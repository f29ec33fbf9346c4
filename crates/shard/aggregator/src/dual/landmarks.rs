//! Remembers a few series of every feed for long, so that a copy is found though it is far behind.
//!
//! A *landmark* is the least series that a feed has sent in a period. A copy reports it too, since it is also among the least
//! of its tick. They are kept by time, so neither how far back they reach nor how soon a copy meets one depends on how many
//! feeds there are, or on how busy.

use floodwall_model::Instant;
use floodwall_wire::dual::{Clues, Stamp};

use super::receiver::LONGEST_LAG_MS;
use super::sightings::{FeedId, Sighting, Sightings};

/// A copy of traffic at 0.75 times a limit needs a third of a second to lift it over, and meets a near one sooner. A later copy
/// meets the far ones often enough to keep its link.
const PERIODS_MS: [i64; 2] = [160, 8_000];
/// The newest so many stay beyond their reach, for up to a day.
type Kept<const REACH_S: i64> = Sightings<REACH_S, 110_000, 86_400>;

pub(super) fn least_series(clues: &Clues) -> Option<(u64, Stamp)> {
    clues.series.iter().copied().min_by_key(|(hash, _)| *hash)
}

/// A feed's newest periods, each with its least series so far.
#[derive(Default)]
pub(super) struct Periods([Option<(i64, u64, Sighting)>; 2]);

#[derive(Default)]
pub(super) struct Landmarks {
    near: Kept<{ LONGEST_LAG_MS / 1000 }>,
    far: Kept<3_600>,
}

impl Landmarks {
    pub(super) fn add(&mut self, (by, periods): (FeedId, &mut Periods), clues: &Clues, now: Instant) {
        self.near.age(now);
        self.far.age(now);
        let Some((hash, stamp)) = least_series(clues) else { return };
        let sighting = Sighting { by, stamp: Some(stamp), sent: clues.sent.to.0 as u32 };
        let [near, far] = [0, 1].map(|nth| {
            let (open, period) = (&mut periods.0[nth], clues.sent.to.0.div_euclid(PERIODS_MS[nth]));
            let ended = open.take_if(|(last, ..)| *last != period);
            if open.is_none_or(|(_, least, _)| hash < least) {
                *open = Some((period, hash, sighting));
            }
            ended
        });
        near.into_iter().for_each(|(_, hash, it)| self.near.push(hash, it));
        far.into_iter().for_each(|(_, hash, it)| self.far.push(hash, it));
    }

    /// See [`Sightings::fetch`].
    pub(super) fn fetch(&self, series: impl Iterator<Item = u64> + Clone) {
        self.near.fetch(series.clone());
        self.far.fetch(series);
    }

    /// The last feeds that had a series as a landmark.
    pub(super) fn of(&self, series: u64) -> impl Iterator<Item = Sighting> {
        self.near.of(series).chain(self.far.of(series))
    }
}
