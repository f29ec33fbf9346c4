//! Shows detection the long flows that a handover leaves out of the counts.
//!
//! Losing 200 ms of short records delays no block. But one long record can be a minute of a flood, and the next
//! is a minute away. Nobody knows which of the records inside the guard were counted from the other copy, so
//! they cannot be added. The greater of the two copies is still a lower bound, though. So for each host and
//! second, detection is given **what the left-out parcels have over those that it has seen** and that may hold
//! the same records.
//!
//! Only flows that last the whole second take part. Two collectors place a record up to a guard apart, which
//! would show a short one twice, side by side, but changes no long one's rate.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::net::IpAddr;
use std::ops::Range;
use std::time::Duration;

use floodwall_model::{Count, Epoch, Instant, SLICES, Time};
use floodwall_sketch::{Block, Entry, Kind, Slices, Tally};
use floodwall_wire::dual::Stretch;
use foldhash::fast::FixedState;
use rangemap::RangeSet;

use super::receivers::{DEFERENCE, widen};
use super::{Delivery, GUARD_MS, Progress};
use crate::streams::{CollectorId, StreamId};

/// The most parcels in each list, and how long they stay.
const KEPT: (usize, Duration) = (256, Duration::from_secs(2));
/// Once its collector has read this far past a left-out parcel, any handover around it has happened.
const RIPE_MS: i64 = GUARD_MS + DEFERENCE.as_millis() as i64;

/// Traffic that detection has not seen, and that no count will have.
pub(crate) struct Salvaged {
    pub(crate) collector: CollectorId,
    pub(crate) read_at: Time,
    pub(crate) seconds: BTreeMap<Epoch, Vec<Entry>>,
}

struct Kept {
    at: Instant,
    stream: StreamId,
    read_at: Time,
    sent: Stretch,
    blocks: Vec<Block>,
}

impl Kept {
    fn of(Delivery { stream, read_at, parcel }: &Delivery, at: Instant) -> Self {
        Self { at, stream: *stream, read_at: *read_at, sent: parcel.sent, blocks: parcel.blocks.clone() }
    }
}

/// One collector's recent parcels that were left out.
#[derive(Default)]
struct Spares {
    unripe: VecDeque<Kept>,
    ripe: VecDeque<Kept>,
    /// Some of the ripe ones may be in no counted copy.
    are_due: bool,
    /// The sending times that detection has seen through salvage, each widened by a guard.
    salvaged: RangeSet<i64>,
}

/// The recent parcels of one source.
#[derive(Default)]
pub(super) struct Salvage {
    /// Those that were counted or salvaged.
    seen: VecDeque<Kept>,
    /// The sending times of whatever else detection has seen, each widened by a guard.
    unkept: RangeSet<i64>,
    spares: BTreeMap<CollectorId, Spares>,
}

impl Salvage {
    pub(super) fn add_counted(&mut self, delivery: &Delivery, now: Instant) {
        self.seen.push_back(Kept::of(delivery, now));
        self.expire(now);
    }

    /// Notes traffic that was counted, and of which nothing is kept.
    pub(super) fn add_unkept(&mut self, sent: Stretch) {
        self.unkept.insert(widen(sent, GUARD_MS));
    }

    pub(super) fn add_left_out(&mut self, delivery: &Delivery, now: Instant) {
        self.spares.entry(delivery.stream.0).or_default().unripe.push_back(Kept::of(delivery, now));
        self.expire(now);
    }

    /// Whether detection may have seen these records in what was salvaged from another collector.
    pub(super) fn may_have_shown(&self, id: CollectorId, sent: Stretch) -> bool {
        self.spares.iter().any(|(other, spares)| *other != id && spares.salvaged.overlaps(&widen(sent, 0)))
    }

    /// Salvages from a collector's parcels once a handover is behind them. `took_over` says whether that
    /// collector's own copy was counted just before or after some sending times.
    pub(super) fn poll(
        &mut self,
        id: CollectorId,
        progress: &Progress,
        took_over: impl Fn(Stretch) -> bool,
    ) -> Option<Salvaged> {
        let (spares, (_, read_at)) = (self.spares.get_mut(&id)?, progress.get(&id)?);
        let covers = |seen: &Kept, spare: &Kept| {
            seen.sent.is_within(GUARD_MS, spare.sent)
                && progress.get(&seen.stream.0).is_some_and(|(incarnation, read_at)| {
                    *incarnation == seen.stream.1 && read_at.ms_since(spare.read_at) >= GUARD_MS
                })
        };
        while let Some(spare) = spares.unripe.front() {
            if read_at.ms_since(spare.read_at) < RIPE_MS {
                return None;
            }
            let is_lost = took_over(spare.sent) || !self.seen.iter().rev().any(|seen| covers(seen, spare));
            if spares.are_due && !is_lost {
                break;
            }
            spares.are_due |= is_lost;
            spares.ripe.extend(spares.unripe.pop_front());
        }
        if !std::mem::take(&mut spares.are_due) {
            return None;
        }
        // The earlier ones are in it too, since they cancel their own copies.
        let mut batch = Vec::from(std::mem::take(&mut spares.ripe));
        batch.retain(|spare| !self.unkept.overlaps(&widen(spare.sent, 0)));
        let is_near = |seen: &&Kept| batch.iter().any(|spare| spare.sent.is_within(GUARD_MS, seen.sent));
        let seconds = excess(&batch, self.seen.iter().filter(|seen| seen.stream.0 != id).filter(is_near));
        let read_at = batch.last().filter(|_| !seconds.is_empty())?.read_at;
        spares.salvaged.extend(batch.iter().map(|spare| widen(spare.sent, GUARD_MS)));
        self.seen.extend(batch);
        Some(Salvaged { collector: id, read_at, seconds })
    }

    fn expire(&mut self, now: Instant) {
        let pop_old = |list: &mut VecDeque<Kept>| {
            let is_full = list.len() > KEPT.0;
            list.pop_front_if(|oldest| is_full || now - oldest.at >= KEPT.1)
        };
        while let Some(oldest) = pop_old(&mut self.seen) {
            self.add_unkept(oldest.sent);
        }
        for spares in self.spares.values_mut() {
            while pop_old(&mut spares.ripe).or_else(|| pop_old(&mut spares.unripe)).is_some() {}
        }
    }

    pub(super) fn tidy(&mut self, forgotten: Range<i64>, now: Instant) {
        self.expire(now);
        self.spares.values_mut().for_each(|spares| spares.salvaged.remove(forgotten.clone()));
        self.unkept.remove(forgotten);
    }
}

/// By how much the flows that last whole seconds in `spares` exceed what may be their copies in `seen`.
fn excess<'a>(spares: &'a [Kept], seen: impl Iterator<Item = &'a Kept>) -> BTreeMap<Epoch, Vec<Entry>> {
    let whole = rates(spares.iter(), SLICES);
    // In the other copy such a flow may begin or end a guard into the second.
    let seen = rates(seen, SLICES / 2);
    let mut seconds = BTreeMap::<Epoch, Vec<Entry>>::new();
    for (key @ (epoch, address, kind), tally) in whole {
        let copied = seen.get(&key).copied().unwrap_or_default();
        let count = Count { records: 0, ..tally.count.zip(copied.count, u64::saturating_sub) };
        if count.packets > 0 {
            let tally = Tally { count, samples: tally.samples.saturating_sub(copied.samples) };
            let entry = Entry { address, listed: true, kind, slices: Slices::WHOLE, tally };
            seconds.entry(epoch).or_default().push(entry);
        }
    }
    seconds
}

/// For each second, host and kind, the amounts a second of the entries that last at least so many slices.
fn rates<'a>(
    parcels: impl Iterator<Item = &'a Kept>,
    least_slices: usize,
) -> HashMap<(Epoch, IpAddr, Kind), Tally, FixedState> {
    let (mut rates, mut entries) = (HashMap::default(), Vec::new());
    for block in parcels.flat_map(|parcel| &parcel.blocks) {
        entries.clear();
        if block.decode(|entry| entries.push(entry)).is_err() {
            continue;
        }
        for Entry { address, kind, slices, tally, .. } in &entries {
            let slices = usize::from(slices.last - slices.first) + 1;
            if slices >= least_slices {
                let rate = |amount: u64| amount.saturating_mul(SLICES as u64).div_ceil(slices as u64);
                *rates.entry((block.epoch, *address, *kind)).or_default() +=
                    Tally { count: tally.count.map(rate), samples: rate(tally.samples) };
            }
        }
    }
    rates
}
