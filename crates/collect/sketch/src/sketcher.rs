//! Logs a collector's samples, and decides when each second's are sketched.
//!
//! A second is sketched soon after its end, for the dashboards, and once more when it is closed, with what came
//! late and the long flows that passed through it. The fewer sketches it takes, the shorter they are together.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use floodwall_model::{Count, Epoch, Plans, ShardId, Time};

use crate::encoder::{Encode, Encoder};
use crate::flows::{Flows, RUNS};
use crate::log::Log;
use crate::{Sample, Sketch};

/// The most pieces that are logged in all, and the most memory that the shown and the earlier parts of long flows wait in.
const MOST_PIECES: usize = 5 << 18;
const MOST_FLOW_BYTES: [usize; 2] = [16 << 20, 32 << 20];
/// Late records wait so many seconds for more of the same window, unless it is closed first.
const LATE_WAIT: u64 = 4;
/// So few late records are not worth keeping back.
const FEW_PIECES: usize = 256;
/// So many seconds of a flow, from its end, can still be on a dashboard. The part before waits for its windows to be
/// closed, which slow exporters put off for up to half an hour.
const SHOWN: Epoch = 128;
/// The shown part waits until its first window is closed or this old.
const FLOW_WAIT: Epoch = 64;
/// Flows whose lengths add up to no more than this are not worth keeping back.
const FEW_FLOW_SECONDS: usize = 1 << 14;
/// No window is kept this long, so the part of a flow before that is left out.
const LONGEST_FLOW: Epoch = 3600;
/// A flow that waits for a second this far ahead is from before a step back of true time.
const AHEAD: Epoch = 16;

/// A collector's traffic that it has yet to send.
pub struct Sketcher<E = Encoder> {
    plans: Plans,
    /// The second of the last sample, which is nearly always that of the next. It is not among `seconds`.
    current: (Epoch, OpenSecond),
    /// Its moments.
    current_times: Range<Time>,
    seconds: BTreeMap<Epoch, OpenSecond>,
    pieces: usize,
    shown: Flows,
    earlier: Flows,
    /// The part of the error bound that a window's sketches so far have left for its later ones.
    unspent: BTreeMap<Epoch, Count>,
    ended: Epoch,
    /// How many times `ended` has changed.
    round: u64,
    pub(crate) encoder: E,
    /// The memory of the largest log that has been sketched.
    spare: Log,
    ready: Vec<(ShardId, Sketch)>,
}

#[derive(Default)]
struct OpenSecond {
    log: Log,
    /// The round in which its first piece came.
    since: u64,
}

impl Sketcher {
    pub fn new(plans: Plans) -> Self {
        Self::with_encoder(plans)
    }
}

impl<E: Encode> Sketcher<E> {
    pub(crate) fn with_encoder(plans: Plans) -> Self {
        Self {
            plans,
            current: (Epoch::MIN, OpenSecond::default()),
            current_times: Range::default(),
            seconds: BTreeMap::new(),
            pieces: 0,
            shown: Flows::default(),
            earlier: Flows::default(),
            unspent: BTreeMap::new(),
            ended: Epoch::MIN,
            round: 0,
            encoder: E::default(),
            spare: Log::default(),
            ready: Vec::new(),
        }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.plans = plans;
    }

    /// Counts a sample, unless it is for no customer.
    pub fn add(&mut self, sample: &Sample) {
        self.add_all([(sample.dst, sample)].into_iter());
    }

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
        if self.pieces > MOST_PIECES {
            self.make_room();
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

    #[cold]
    fn make_room(&mut self) {
        self.turn_to(Epoch::MIN);
        self.pieces = self.seconds.values().map(|second| second.log.len()).sum();
        while self.pieces > MOST_PIECES / 2
            && let Some((&epoch, _)) = self.seconds.first_key_value()
        {
            self.sketch_second(epoch, false);
        }
    }

    /// The oldest window of which anything has yet to be sketched.
    pub fn oldest_held(&self) -> Option<Epoch> {
        let current = Some(self.current.0).filter(|_| self.current.1.log.len() > 0);
        let logged = self.seconds.keys().next().copied();
        [current, logged, self.shown.oldest(), self.earlier.oldest()].into_iter().flatten().min()
    }

    /// The sketches to send now. They hold all that is here of the windows through `closed`. When `ended` moves on,
    /// they hold the records of that second too.
    pub fn take(&mut self, ended: Epoch, closed: Epoch) -> Vec<(ShardId, Sketch)> {
        self.turn_to(Epoch::MIN);
        let before = std::mem::replace(&mut self.ended, ended);
        let is_new_round = before != ended;
        self.round += u64::from(is_new_round);
        let has_stepped =
            |flows: &Flows| flows.newest().is_some_and(|newest| newest > ended.saturating_add(AHEAD));
        let are_few = self.shown.seconds() <= FEW_FLOW_SECONDS;
        let flows_through = match is_new_round {
            false => [closed; 2],
            true if has_stepped(&self.shown) || has_stepped(&self.earlier) => [Epoch::MAX; 2],
            true if are_few => [Epoch::MAX, closed],
            true => [closed.max(ended.saturating_sub(FLOW_WAIT)), closed],
        };
        self.take_flows(flows_through);
        let is_due = |(epoch, second): &(&Epoch, &OpenSecond)| {
            let is_ripe =
                **epoch > before || second.log.len() <= FEW_PIECES || second.since + LATE_WAIT <= self.round;
            let is_ahead = **epoch > ended && second.since + LATE_WAIT > self.round;
            **epoch <= closed || (is_new_round && is_ripe && !is_ahead)
        };
        for epoch in self.seconds.iter().filter(is_due).map(|(epoch, _)| *epoch).collect::<Vec<_>>() {
            self.sketch_second(epoch, epoch <= closed);
        }
        self.unspent.retain(|epoch, _| *epoch > closed && epoch.abs_diff(ended) < SHOWN as u64);
        std::mem::take(&mut self.ready)
    }

    /// Sketches all that is here.
    pub fn take_all(&mut self) -> Vec<(ShardId, Sketch)> {
        self.take(self.ended, Epoch::MAX)
    }

    /// Takes the runs that start up to these windows: of the shown parts, and of the earlier ones. More go if they
    /// take too much memory, the oldest first.
    fn take_flows(&mut self, through: [Epoch; 2]) {
        loop {
            let due = [&self.shown, &self.earlier].into_iter().zip(through).zip(MOST_FLOW_BYTES).filter_map(
                |((flows, through), most)| {
                    flows.oldest().filter(|oldest| *oldest <= through || flows.bytes() > most)
                },
            );
            let Some(epoch) = due.min() else { return };
            let mut runs: [Log; RUNS] = Default::default();
            let mut second = self.seconds.remove(&epoch).unwrap_or_default();
            self.pieces = self.pieces.saturating_sub(second.log.len());
            std::mem::swap(&mut runs[0], &mut second.log);
            self.shown.take_runs(epoch, &mut runs);
            self.earlier.take_runs(epoch, &mut runs);
            std::mem::swap(&mut runs[0], &mut second.log);
            self.pieces += second.log.len();
            // Flows take no more of this second, so its log need not wait for them.
            self.seconds.extend((second.log.len() > 0).then_some((epoch, OpenSecond { since: 0, ..second })));
            for (power, log) in runs.iter_mut().enumerate().filter(|(_, log)| log.len() > 0) {
                self.sketch_run(epoch..epoch + (1 << power), log);
            }
        }
    }

    fn sketch_run(&mut self, Range { mut start, end }: Range<Epoch>, log: &mut Log) {
        while start < end {
            let next_plan = self.plans.iter().map(|plan| plan.from).find(|from| *from > start);
            let epochs = start..next_plan.map_or(end, |from| from.min(end));
            start = epochs.end;
            let plan = self.plans.at(epochs.start);
            self.encoder.encode(log, (epochs, plan), (Count::ZERO, |all| all), &mut self.ready);
        }
    }

    /// A sketch that may be followed by others leaves them half of the allowance, as they will be small.
    fn sketch_second(&mut self, epoch: Epoch, is_last: bool) {
        let Some(OpenSecond { mut log, .. }) = self.seconds.remove(&epoch) else { return };
        let spend: fn(u64) -> u64 = if is_last { |all| all } else { |all| all / 2 };
        let (unspent, plan) = (self.unspent.entry(epoch).or_default(), self.plans.at(epoch));
        *unspent =
            self.encoder.encode(&mut log, (epoch..epoch + 1, plan), (*unspent, spend), &mut self.ready);
        self.pieces = self.pieces.saturating_sub(log.len());
        if log.v4.capacity() + log.v6.capacity() > self.spare.v4.capacity() + self.spare.v6.capacity() {
            log.clear();
            self.spare = log;
        }
    }
}
