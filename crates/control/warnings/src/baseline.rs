//! Each customer's baseline: the median of the same hour on the last seven days, or else of its minutes so far.
//!
//! Only whole minutes count, and none with an attack or an alert for unusual traffic. Nothing is stored. An hour's baselines are
//! read from the saved minutes as it begins, so every leader and every chart comes to the same.

use std::collections::HashMap;
use std::ops::Range;

use floodwall_model::{Epoch, Volume};
use floodwall_query::{CustomersMinute, Error};

const HOUR: Epoch = 3600;
const DAY: Epoch = 24 * HOUR;
const DAYS: Epoch = 7;
/// A baseline needs so many minutes.
const FEWEST: usize = 5;
/// Minutes are read so many seconds at a time.
const READ_AT_ONCE: Epoch = 600;
/// A median keeps fewer minutes than this, and of more an even part.
const KEPT: usize = 512;
/// A rate is kept as a float without so many of its last bits, which rounds it by at most 0.2%.
const DROPPED_BITS: u32 = 15;

/// No baseline rests on a minute from longer before its own than this.
pub const REACH: Epoch = DAYS * DAY + HOUR;

/// Where baselines are read from.
pub trait History {
    /// The saved minutes that start in some seconds.
    fn minutes(&self, seconds: Range<Epoch>) -> impl Future<Output = Result<Vec<CustomersMinute>, Error>>;

    /// Whose attacks and alerts for unusual traffic overlap some seconds, and when.
    fn troubles(
        &self,
        seconds: Range<Epoch>,
    ) -> impl Future<Output = Result<Vec<(String, Range<Epoch>)>, Error>>;
}

#[derive(Default)]
struct Median {
    /// In order.
    kept: Vec<u16>,
    seen: usize,
    /// One in two to this power is kept.
    halvings: u32,
}

impl Median {
    fn add(&mut self, bytes_a_second: u64) {
        self.seen += 1;
        if !self.seen.is_multiple_of(1 << self.halvings) {
            return;
        }
        let level = (((bytes_a_second as f32).to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS) as u16;
        self.kept.insert(self.kept.partition_point(|it| *it <= level), level);
        if self.kept.len() == KEPT {
            (self.kept, self.halvings) = (self.kept.iter().copied().step_by(2).collect(), self.halvings + 1);
        }
    }

    fn get(&self) -> Option<u64> {
        let level = self.kept.get(self.kept.len() / 2).filter(|_| self.seen >= FEWEST)?;
        Some(f32::from_bits(u32::from(*level) << DROPPED_BITS) as u64)
    }
}

/// When a customer's minutes count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tenure {
    /// Before this, its name was nobody's or another's.
    pub since: Epoch,
    /// Before this, a minute with none of its traffic may be from before it joined.
    pub known_from: Epoch,
}

struct Customer {
    tenure: Tenure,
    is_watched: bool,
    of_hour: Option<u64>,
    /// Kept while it is watched and has no other baseline, with the second up to which its minutes have been read.
    so_far: Option<(Median, Epoch)>,
}

#[derive(Default)]
pub struct Baselines {
    places: HashMap<String, usize>,
    customers: Vec<Customer>,
    /// The start of the hour that `of_hour` is for.
    hour: Option<Epoch>,
}

impl Baselines {
    /// Takes every customer, with whether it needs a baseline now.
    pub fn set_customers<'a>(&mut self, all: impl Iterator<Item = (&'a str, Tenure, bool)>) {
        let mut earlier = Vec::from_iter(std::mem::take(&mut self.customers).into_iter().map(Some));
        let places = std::mem::take(&mut self.places);
        for (name, tenure, is_watched) in all {
            let known = places.get(name).and_then(|place| earlier[*place].take());
            let (of_hour, so_far) = known
                .filter(|it| it.tenure.since >= tenure.since)
                .map(|it| (it.of_hour, it.so_far))
                .unwrap_or_default();
            self.places.insert(name.into(), self.customers.len());
            self.customers.push(Customer { tenure, is_watched, of_hour, so_far });
        }
    }

    /// In bytes a second, for the minute that was last prepared.
    pub fn of(&self, name: &str) -> Option<u64> {
        let Customer { of_hour, so_far, .. } = &self.customers[*self.places.get(name)?];
        of_hour.or_else(|| so_far.as_ref()?.0.get())
    }

    /// Reads what a minute's baselines need. Minutes must come in order. After a failure, it can be called again.
    pub async fn prepare(&mut self, minute: Epoch, history: &impl History) -> Result<(), Error> {
        let hour = minute - minute.rem_euclid(HOUR);
        if self.hour != Some(hour) {
            let mut medians = Vec::from_iter(self.customers.iter().map(|_| Median::default()));
            for start in (1..=DAYS).map(|days| hour - days * DAY) {
                self.read(start..start + HOUR, history, |place, _, rate| medians[place].add(rate)).await?;
            }
            self.customers.iter_mut().zip(medians).for_each(|(it, median)| it.of_hour = median.get());
            self.hour = Some(hour);
        }
        // The minutes of a day and an hour hold the same hour of the day before, so no more is ever needed.
        let mut so_far = Vec::from_iter(self.customers.iter_mut().map(|it| {
            let first = || (Median::default(), it.tenure.since.max(minute - DAY - HOUR));
            let known = it.so_far.take();
            (it.is_watched && it.of_hour.is_none()).then(|| known.unwrap_or_else(first))
        }));
        let from = so_far.iter().flatten().map(|(_, until)| *until).min().unwrap_or(minute);
        let add = |place: usize, start, rate| {
            if let Some((median, until)) = so_far[place].as_mut().filter(|(_, until)| *until <= start) {
                median.add(rate);
                *until = start + 60;
            }
        };
        let read = self.read(from..minute, history, add).await;
        so_far
            .iter_mut()
            .flatten()
            .filter(|_| read.is_ok())
            .for_each(|(_, until)| *until = minute.max(*until));
        self.customers.iter_mut().zip(so_far).for_each(|(it, so_far)| it.so_far = so_far);
        read
    }

    /// Visits each customer's minutes that count, with its place, their start and their bytes a second.
    async fn read(
        &self,
        seconds: Range<Epoch>,
        history: &impl History,
        mut visit: impl FnMut(usize, Epoch, u64),
    ) -> Result<(), Error> {
        let from =
            self.customers.iter().map(|it| it.tenure.since).min().unwrap_or(Epoch::MAX).max(seconds.start);
        if from >= seconds.end {
            return Ok(());
        }
        let troubles = history.troubles(from..seconds.end).await?;
        let troubles = Vec::from_iter(
            troubles.into_iter().filter_map(|(name, it)| Some((*self.places.get(&name)?, it))),
        );
        for first in (from..seconds.end).step_by(READ_AT_ONCE as usize) {
            let minutes = history.minutes(first..seconds.end.min(first + READ_AT_ONCE)).await?;
            for CustomersMinute { start, customers, .. } in
                minutes.into_iter().filter(|it| it.is_complete && it.has_traffic)
            {
                let idle =
                    self.customers.iter().map(|it| (it.tenure.known_from <= start).then_some(Volume::ZERO));
                let mut volumes = Vec::from_iter(idle);
                for (place, volume) in
                    customers.iter().filter_map(|(name, it)| Some((*self.places.get(name)?, *it)))
                {
                    *volumes[place].get_or_insert_default() += volume;
                }
                let during = troubles.iter().filter(|(_, it)| it.start < start + 60 && start < it.end);
                during.for_each(|(place, _)| volumes[*place] = None);
                for (place, volume) in volumes.into_iter().enumerate() {
                    if let Some(volume) = volume.filter(|_| self.customers[place].tenure.since <= start) {
                        visit(place, start, volume.bytes / 60);
                    }
                }
            }
        }
        Ok(())
    }
}
