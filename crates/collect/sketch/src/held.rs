//! Traffic that has yet to be sketched: a log for each second, and the long flows.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Epoch, Time};

use crate::Sample;
use crate::flows::Flows;
use crate::log::Log;

/// So many seconds of a flow, from its end, can still be on a dashboard. The part before waits for its windows to be
/// closed, which slow exporters put off for up to half an hour.
pub(crate) const SHOWN: Epoch = 128;
/// No window is kept this long, so the part of a flow before that is left out.
const LONGEST_FLOW: Epoch = 3600;

#[derive(Default)]
pub(crate) struct OpenSecond {
    pub(crate) log: Log,
    /// The round in which its first piece came.
    pub(crate) since: u64,
}

pub(crate) struct Held {
    /// The second of the last sample, which is nearly always that of the next. It is not among `seconds`.
    current: (Epoch, OpenSecond),
    /// Its moments.
    current_times: Range<Time>,
    pub(crate) seconds: BTreeMap<Epoch, OpenSecond>,
    pub(crate) pieces: usize,
    pub(crate) shown: Flows,
    pub(crate) earlier: Flows,
    pub(crate) ended: Epoch,
    /// How many times `ended` has changed.
    pub(crate) round: u64,
    /// The memory of the largest log that has been sketched.
    pub(crate) spare: Log,
}

impl Default for Held {
    fn default() -> Self {
        let (open, current_times, seconds, pieces, shown, earlier, round, spare) = Default::default();
        let (current, ended) = ((Epoch::MIN, open), Epoch::MIN);
        Self { current, current_times, seconds, pieces, shown, earlier, ended, round, spare }
    }
}

impl Held {
    /// Counts each of a few samples under an address.
    #[inline(always)]
    pub(crate) fn add_all<'a>(&mut self, samples: impl Iterator<Item = (IpAddr, &'a Sample)>) {
        for (dst, sample) in samples {
            self.pieces += 1;
            if (sample.start < self.current_times.start) | !self.current_times.contains(&sample.end) {
                let epoch = sample.end.epoch();
                if sample.start < Time::start_of(epoch) {
                    self.spread(dst, sample);
                    continue;
                }
                self.turn_to(epoch);
            }
            self.current.1.log.add(dst, sample.class, sample.count(), sample.rate);
        }
    }

    #[inline(always)]
    fn log(&mut self, epoch: Epoch) -> &mut Log {
        if self.current.0 != epoch {
            self.turn_to(epoch);
        }
        &mut self.current.1.log
    }

    #[inline(never)]
    fn turn_to(&mut self, epoch: Epoch) {
        if self.current.0 == epoch {
            return;
        }
        self.current_times = Time::start_of(epoch)..Time::start_of(epoch.saturating_add(1));
        let next = self.seconds.remove(&epoch).unwrap_or_else(|| {
            // The present second is the one that will be large.
            let log = if epoch > self.ended { std::mem::take(&mut self.spare) } else { Log::default() };
            OpenSecond { log, since: self.round }
        });
        let (was, second) = std::mem::replace(&mut self.current, (epoch, next));
        if second.log.len() > 0 {
            self.seconds.insert(was, second);
        }
    }

    /// The shares add up exactly, and the last second's holds the record.
    #[inline(never)]
    fn spread(&mut self, dst: IpAddr, sample: &Sample) {
        let (class, last) = (sample.class, sample.end.epoch());
        let before_last = sample.before(Time::start_of(last));
        self.log(last).add(dst, class, sample.count().zip(before_last, u64::wrapping_sub), 1);
        if sample.start.epoch() + 1 == last {
            self.pieces += 1;
            return match self.seconds.get_mut(&(last - 1)) {
                Some(second) => &mut second.log,
                None => self.log(last - 1),
            }
            .add(dst, class, before_last, 1);
        }
        let [start, shown_from] =
            [LONGEST_FLOW, SHOWN].map(|back| sample.start.max(Time::start_of(last - back)));
        let before_shown = sample.before(shown_from);
        self.shown.add(
            dst,
            class,
            shown_from,
            last,
            before_last.zip(before_shown, u64::wrapping_sub).volume(),
        );
        if start < shown_from {
            let volume = before_shown.zip(sample.before(start), u64::wrapping_sub).volume();
            self.earlier.add(dst, class, start, shown_from.epoch(), volume);
        }
    }

    /// Puts the current second with the others.
    pub(crate) fn gather(&mut self) {
        self.turn_to(Epoch::MIN);
    }

    pub(crate) fn oldest(&self) -> Option<Epoch> {
        let current = Some(self.current.0).filter(|_| self.current.1.log.len() > 0);
        let logged = self.seconds.keys().next().copied();
        [current, logged, self.shown.oldest(), self.earlier.oldest()].into_iter().flatten().min()
    }
}
