//! Logs a collector's samples, and decides when each second's are sketched.
//!
//! A second is sketched soon after its end, for the dashboards, and once more when it is closed, with what came
//! late and the long flows that passed through it. The fewer sketches it takes, the shorter they are together.

use std::collections::BTreeMap;

use floodwall_model::{Count, Epoch, Plans, ShardId};

use crate::encoder::{Encode, Encoder};
use crate::flows::{Flows, RUNS};
use crate::held::{Held, OpenSecond, SHOWN};
use crate::log::Log;
use crate::{Sample, Sketch, run};

/// The most pieces that are logged in all, and the most memory that the shown and the earlier parts of long flows wait in.
const MOST_PIECES: usize = 5 << 18;
const MOST_FLOW_BYTES: [usize; 2] = [16 << 20, 32 << 20];
/// Late records wait so many seconds for more of the same window, unless it is closed first.
const LATE_WAIT: u64 = 4;
/// So few late records are not worth keeping back.
const FEW_PIECES: usize = 256;
/// The shown part waits until its first window is closed or this old.
const FLOW_WAIT: Epoch = 64;
/// Flows whose lengths add up to no more than this are not worth keeping back.
const FEW_FLOW_SECONDS: usize = 1 << 14;
/// A flow that waits for a second this far ahead is from before a step back of true time.
const AHEAD: Epoch = 16;

/// A collector's traffic that it has yet to send.
pub struct Sketcher<E = Encoder> {
    plans: Plans,
    held: Held,
    /// The part of the error bound that a window's sketches so far have left for its later ones.
    unspent: BTreeMap<Epoch, Count>,
    pub(crate) encoder: E,
    ready: Vec<(ShardId, Sketch)>,
}

impl Sketcher {
    pub fn new(plans: Plans) -> Self {
        Self::with_encoder(plans)
    }
}

impl<E: Encode> Sketcher<E> {
    pub(crate) fn with_encoder(plans: Plans) -> Self {
        let (held, unspent, encoder, ready) = Default::default();
        Self { plans, held, unspent, encoder, ready }
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.plans = plans;
    }

    /// Counts a sample, unless it is for no customer.
    pub fn add(&mut self, sample: &Sample) {
        self.add_with(|held| held.add_all([(sample.dst, sample)].into_iter()));
    }

    /// Lets `add` count a few samples.
    #[inline(always)]
    pub(crate) fn add_with(&mut self, add: impl FnOnce(&mut Held)) {
        add(&mut self.held);
        if self.held.pieces > MOST_PIECES {
            self.make_room();
        }
    }

    #[cold]
    fn make_room(&mut self) {
        self.held.gather();
        self.held.pieces = self.held.seconds.values().map(|second| second.log.len()).sum();
        while self.held.pieces > MOST_PIECES / 2
            && let Some((&epoch, _)) = self.held.seconds.first_key_value()
        {
            self.sketch_second(epoch, false);
        }
    }

    /// The oldest window of which anything has yet to be sketched.
    pub fn oldest_held(&self) -> Option<Epoch> {
        self.held.oldest()
    }

    /// The sketches to send now. They hold all that is here of the windows through `closed`. When `ended` moves on,
    /// they hold the records of that second too.
    pub fn take(&mut self, ended: Epoch, closed: Epoch) -> Vec<(ShardId, Sketch)> {
        self.held.gather();
        let before = std::mem::replace(&mut self.held.ended, ended);
        let is_new_round = before != ended;
        self.held.round += u64::from(is_new_round);
        let has_stepped =
            |flows: &Flows| flows.newest().is_some_and(|newest| newest > ended.saturating_add(AHEAD));
        let are_few = self.held.shown.seconds() <= FEW_FLOW_SECONDS;
        let flows_through = match is_new_round {
            false => [closed; 2],
            true if has_stepped(&self.held.shown) || has_stepped(&self.held.earlier) => [Epoch::MAX; 2],
            true if are_few => [Epoch::MAX, closed],
            true => [closed.max(ended.saturating_sub(FLOW_WAIT)), closed],
        };
        self.take_flows(flows_through);
        let is_due = |(epoch, second): &(&Epoch, &OpenSecond)| {
            let is_ripe = **epoch > before
                || second.log.len() <= FEW_PIECES
                || second.since + LATE_WAIT <= self.held.round;
            let is_ahead = **epoch > ended && second.since + LATE_WAIT > self.held.round;
            **epoch <= closed || (is_new_round && is_ripe && !is_ahead)
        };
        for epoch in self.held.seconds.iter().filter(is_due).map(|(epoch, _)| *epoch).collect::<Vec<_>>() {
            self.sketch_second(epoch, epoch <= closed);
        }
        self.unspent.retain(|epoch, _| *epoch > closed && epoch.abs_diff(ended) < SHOWN as u64);
        std::mem::take(&mut self.ready)
    }

    /// Sketches all that is here.
    pub fn take_all(&mut self) -> Vec<(ShardId, Sketch)> {
        self.take(self.held.ended, Epoch::MAX)
    }

    /// Sketches all of some traffic that has been held apart. It has no share in what the rest has left of the error bound.
    pub(crate) fn take_all_of(&mut self, held: &mut Held) -> Vec<(ShardId, Sketch)> {
        std::mem::swap(&mut self.held, held);
        let own = (std::mem::take(&mut self.unspent), std::mem::take(&mut self.ready));
        let sketches = self.take_all();
        (self.unspent, self.ready) = own;
        std::mem::swap(&mut self.held, held);
        sketches
    }

    /// Takes the runs that start up to these windows: of the shown parts, and of the earlier ones. More go if they
    /// take too much memory, the oldest first.
    fn take_flows(&mut self, through: [Epoch; 2]) {
        loop {
            let due = [&self.held.shown, &self.held.earlier]
                .into_iter()
                .zip(through)
                .zip(MOST_FLOW_BYTES)
                .filter_map(|((flows, through), most)| {
                    flows.oldest().filter(|oldest| *oldest <= through || flows.bytes() > most)
                });
            let Some(epoch) = due.min() else { return };
            let mut runs: [Log; RUNS] = Default::default();
            let mut second = self.held.seconds.remove(&epoch).unwrap_or_default();
            self.held.pieces = self.held.pieces.saturating_sub(second.log.len());
            std::mem::swap(&mut runs[0], &mut second.log);
            self.held.shown.take_runs(epoch, &mut runs);
            self.held.earlier.take_runs(epoch, &mut runs);
            std::mem::swap(&mut runs[0], &mut second.log);
            self.held.pieces += second.log.len();
            // Flows take no more of this second, so its log need not wait for them.
            self.held
                .seconds
                .extend((second.log.len() > 0).then_some((epoch, OpenSecond { since: 0, ..second })));
            for (power, log) in runs.iter_mut().enumerate().filter(|(_, log)| log.len() > 0) {
                run::sketch(
                    &mut self.encoder,
                    log,
                    (epoch..epoch + (1 << power), &self.plans),
                    &mut self.ready,
                );
            }
        }
    }

    /// A sketch that may be followed by others leaves them half of the allowance, as they will be small.
    fn sketch_second(&mut self, epoch: Epoch, is_last: bool) {
        let Some(OpenSecond { mut log, .. }) = self.held.seconds.remove(&epoch) else { return };
        let spend: fn(u64) -> u64 = if is_last { |all| all } else { |all| all / 2 };
        let (unspent, plan) = (self.unspent.entry(epoch).or_default(), self.plans.at(epoch));
        *unspent =
            self.encoder.encode(&mut log, (epoch..epoch + 1, plan), (*unspent, spend), &mut self.ready);
        self.held.pieces = self.held.pieces.saturating_sub(log.len());
        if log.v4.capacity() + log.v6.capacity()
            > self.held.spare.v4.capacity() + self.held.spare.v6.capacity()
        {
            log.clear();
            self.held.spare = log;
        }
    }
}
