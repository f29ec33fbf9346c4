//! Long flows, which wait to be counted as rates.
//!
//! A flow's seconds are cut into runs of 1, 2, 4 and so on, each starting at a multiple of its length. All the
//! flows that share a run go into one sketch, which adds the same to each of its windows. So a minute is about seven
//! pieces and half an hour fifteen, and a collector makes two such sketches a second on average, however many flows
//! it has and however long they are.
//!
//! A running sum, with each rate added at its start and taken off at its end, could not give the floor: that needs
//! the heaviest host of every second. Within a run no rate changes, so one look at the hosts serves for all of it.

use std::collections::BTreeMap;
use std::net::IpAddr;

use floodwall_model::{Class, Count, Epoch, Time, Volume};

use crate::address::{Address, V6};
use crate::log::Log;
use crate::sample::share;

/// Runs are up to 2,048 seconds long.
pub(crate) const RUNS: usize = 12;

/// What is left of a flow, from the second under which it waits.
#[derive(Clone, Copy)]
struct Rest {
    volume: Volume,
    seconds: u16,
    /// Its class, below the milliseconds of its first second that passed before it began.
    head: u16,
}

const CLASS_BITS: u32 = 4;

/// The rest of a flow of a few samples. Most are, and a minute of them waits at once.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct SmallRest(u64);

impl SmallRest {
    /// The bits of its packets, bytes, seconds and head.
    const BITS: [u32; 4] = [16, 26, 8, 14];

    #[inline]
    fn new(Rest { volume, seconds, head }: Rest) -> Option<Self> {
        let fields = [volume.packets, volume.bytes, seconds.into(), head.into()].into_iter().zip(Self::BITS);
        let fits = fields.clone().all(|(field, bits)| field >> bits == 0);
        fits.then(|| Self(fields.fold(0, |packed, (field, bits)| packed << bits | field)))
    }

    #[inline]
    fn unpacked(self) -> Rest {
        let mut packed = self.0;
        let mut take = |at: usize| {
            let field = packed % (1 << Self::BITS[at]);
            packed >>= Self::BITS[at];
            field
        };
        let (head, seconds, bytes, packets) = (take(3) as u16, take(2) as u16, take(1), take(0));
        Rest { volume: Volume { packets, bytes }, seconds, head }
    }
}

impl Rest {
    /// Takes off its first run, which starts at `epoch`. Returns that run's length as a power of two, and its rate.
    ///
    /// Each whole second gets the flow's mean rate, rounded down or up, so nothing is left over.
    #[inline]
    fn take_run(&mut self, epoch: Epoch) -> (u32, Volume) {
        let (seconds, idle_ms) = (u64::from(self.seconds), u64::from(self.head >> CLASS_BITS));
        let Volume { packets, bytes } = self.volume;
        let (power, [packets, bytes]) = if idle_ms > 0 {
            (0, [packets, bytes].map(|amount| share(amount, 1000 - idle_ms, seconds * 1000 - idle_ms)))
        } else {
            let rates = [packets, bytes].map(|amount| (amount / seconds, amount % seconds));
            let longest = rates.map(|(_, rounded_up)| rounded_up.max(seconds - rounded_up));
            let power = longest[0].min(longest[1]).ilog2().min(epoch.trailing_zeros()).min(RUNS as u32 - 1);
            (power, rates.map(|(rate, rounded_up)| rate + u64::from(1 << power <= rounded_up)))
        };
        self.volume.packets -= packets << power;
        self.volume.bytes -= bytes << power;
        (self.seconds, self.head) = (self.seconds - (1 << power), self.head % (1 << CLASS_BITS));
        (power, Volume { packets, bytes })
    }
}

/// Flows in blocks of one size, which are never moved and which the allocator can use again.
struct Blocks<T>(Vec<Vec<T>>);

impl<T> Default for Blocks<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Blocks<T> {
    const LEN: usize = 4096 / size_of::<T>();

    /// Returns the memory that the flow takes.
    #[inline]
    fn push(&mut self, flow: T) -> usize {
        match self.0.last_mut().filter(|block| block.len() < Self::LEN) {
            Some(block) => block.push(flow),
            None => self.0.push_mut(Vec::with_capacity(Self::LEN)).push(flow),
        }
        size_of::<T>()
    }

    #[inline]
    fn for_each(self, each: impl FnMut(T)) {
        self.0.into_iter().flatten().for_each(each);
    }
}

#[derive(Default)]
struct Waiting {
    v4: Blocks<(u32, SmallRest)>,
    v6: Blocks<(V6, SmallRest)>,
    large: Blocks<(IpAddr, Rest)>,
    bytes: usize,
}

impl Waiting {
    #[inline(always)]
    fn push(&mut self, host: IpAddr, rest: Rest) {
        self.bytes += match (host, SmallRest::new(rest)) {
            (IpAddr::V4(host), Some(rest)) => self.v4.push((host.to_bits(), rest)),
            (IpAddr::V6(host), Some(rest)) => self.v6.push((host.into(), rest)),
            (_, None) => self.large.push((host, rest)),
        };
    }
}

/// By the first second that each has yet to be counted in.
#[derive(Default)]
pub(crate) struct Flows {
    waiting: BTreeMap<Epoch, Waiting>,
    seconds: usize,
}

impl Flows {
    /// Adds traffic that flowed evenly from `start` until the window `end` began, at most some hours later.
    pub(crate) fn add(&mut self, host: IpAddr, class: Class, start: Time, end: Epoch, volume: Volume) {
        let (waiting, seconds) =
            (self.waiting.entry(start.epoch()).or_default(), (end - start.epoch()) as u16);
        let head = (start.0.rem_euclid(1000) as u16) << CLASS_BITS | class as u16;
        self.seconds += usize::from(seconds);
        waiting.push(host, Rest { volume, seconds, head });
    }

    /// The memory that they take.
    pub(crate) fn bytes(&self) -> usize {
        self.waiting.values().map(|waiting| waiting.bytes).sum()
    }

    /// The sum of their lengths.
    pub(crate) fn seconds(&self) -> usize {
        self.seconds
    }

    pub(crate) fn oldest(&self) -> Option<Epoch> {
        self.waiting.first_key_value().map(|(epoch, _)| *epoch)
    }

    pub(crate) fn newest(&self) -> Option<Epoch> {
        self.waiting.last_key_value().map(|(epoch, _)| *epoch)
    }

    /// Logs the runs that start at `epoch`, by their lengths as powers of two.
    pub(crate) fn take_runs(&mut self, epoch: Epoch, runs: &mut [Log; RUNS]) {
        let Some(Waiting { v4, v6, large, .. }) = self.waiting.remove(&epoch) else { return };
        let next = |power: usize| epoch + (1_i64 << power);
        let mut later: [Waiting; RUNS] =
            std::array::from_fn(|power| self.waiting.remove(&next(power)).unwrap_or_default());
        v4.for_each(|(host, rest)| {
            self.seconds -= log_run(host.ip(), rest.unpacked(), epoch, runs, &mut later)
        });
        v6.for_each(|(host, rest)| {
            self.seconds -= log_run(host.ip(), rest.unpacked(), epoch, runs, &mut later)
        });
        large.for_each(|(host, rest)| self.seconds -= log_run(host, rest, epoch, runs, &mut later));
        let later = later.into_iter().enumerate().filter(|(_, waiting)| waiting.bytes > 0);
        self.waiting.extend(later.map(|(power, waiting)| (next(power), waiting)));
    }
}

/// Logs a flow's first run, and has the rest wait for that run's end. Returns the run's seconds.
#[inline(always)]
fn log_run(
    host: IpAddr,
    mut rest: Rest,
    epoch: Epoch,
    runs: &mut [Log; RUNS],
    later: &mut [Waiting; RUNS],
) -> usize {
    let (power, Volume { packets, bytes }) = rest.take_run(epoch);
    if packets | bytes != 0 {
        let class = Class::ALL[usize::from(rest.head) % Class::ALL.len()];
        runs[power as usize].add(host, class, Count { records: 0, packets, bytes }, 1);
    }
    if rest.seconds > 0 {
        later[power as usize].push(host, rest);
    }
    1 << power
}
