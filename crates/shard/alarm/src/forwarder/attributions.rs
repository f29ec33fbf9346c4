//! Sums each ruled target's seconds by exporter, and makes attributions of what the replicas do not know yet.
//!
//! The replicas need to know which exporters bring a flood, and roughly how much of it a collector had while its alarms
//! were lost. So a second has an attribution only if some exporter has never brought as much, or if it is larger than the last
//! that had one.

use floodwall_model::{Epoch, Volume};
use floodwall_wire::delta::ATTRIBUTION_STANDS;
use foldhash::HashMap;
use ipnet::IpNet;
use smallvec::SmallVec;

use super::record::{DatagramOrigin, Record};
use crate::SECOND;
use crate::combiner::Combiner;

/// Past so many sums of a target, an exporter and a second, all are sent early.
const MOST_SUMS: usize = 1 << 16;
/// It is at least so many for each rule, or a storm's floods would each be attributed several times a second.
const MOST_A_RULE: usize = 32;
/// Past so many exporters of one target, those that have been named are forgotten, and so named again.
const MOST_NAMED: usize = 1 << 12;
/// More rules than this are a storm.
const STORM: usize = 4000;
/// A second that is so many times the last attribution has one of its own: as a rule, and in a storm of rules.
const RISE: [f64; 2] = [1.1, 2.0];

/// A ruled target's number, which is never used again for another.
pub(super) type Number = u32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Key {
    /// The target's number, above the exporter's.
    numbers: u64,
    epoch: Epoch,
}

struct Ruled {
    target: IpNet,
    /// The exporters that have been named, in order, each with the most packets that it was said to bring.
    named: SmallVec<[(u32, f32); 4]>,
    /// The second of its last attribution, and that one's sum.
    told: Option<(Epoch, Volume)>,
}

#[derive(Default)]
pub(super) struct Attributions {
    ruled: HashMap<Number, Ruled>,
    last_number: Number,
    /// Packets and bytes, scaled.
    sums: Combiner<Key, [f32; 2]>,
    sent_through: Epoch,
}

impl Attributions {
    pub(super) fn open(&mut self, target: IpNet) -> Number {
        self.last_number = self.last_number.wrapping_add(1);
        self.ruled.insert(self.last_number, Ruled { target, named: SmallVec::new(), told: None });
        self.last_number
    }

    pub(super) fn close(&mut self, number: Number) {
        self.ruled.remove(&number);
    }

    /// A long flow counts in its last second, with one second's share.
    #[inline(always)]
    pub(super) fn add<A>(&mut self, number: Number, record: &Record<A>, origin: &DatagramOrigin) {
        let last = (origin.arrived - i64::from(record.lag)) as u64;
        let key = Key {
            numbers: u64::from(number) << 32 | u64::from(origin.exporter),
            epoch: (last / SECOND as u64) as Epoch,
        };
        let scale = match i32::from(record.length) {
            ..=SECOND => origin.rate as f32,
            length => origin.rate as f32 * SECOND as f32 / length as f32,
        };
        let sum = self.sums.entry(key);
        *sum = [sum[0] + record.amounts[0] as f32 * scale, sum[1] + record.amounts[1] as f32 * scale];
    }

    pub(super) fn end_tick(&mut self) {
        if !self.ruled.is_empty() {
            self.sums.start_afresh();
        }
    }

    /// Adds up the parts that each tick has made of a sum. Returns how many sums there are.
    #[cold]
    fn merge(&mut self) -> usize {
        let mut parts = self.sums.extract(|_| true);
        parts.sort_unstable_by_key(|(key, _)| (key.numbers, key.epoch));
        for (key, [packets, bytes]) in parts {
            let sum = self.sums.entry(key);
            *sum = [sum[0] + packets, sum[1] + bytes];
        }
        self.sums.entries().len()
    }

    /// Gives out the seconds up to `through`, each with its exporters' numbers.
    pub(super) fn poll(&mut self, through: Epoch, mut send: impl FnMut(IpNet, Epoch, &[(u32, Volume)])) {
        let most = MOST_SUMS.max(MOST_A_RULE * self.ruled.len());
        let is_full = self.sums.entries().len() > 2 * most && self.merge() > most;
        if through == std::mem::replace(&mut self.sent_through, through) && !is_full {
            return;
        }
        let mut due = self.sums.extract(|key| key.epoch <= through || is_full);
        due.sort_unstable_by_key(|(key, _)| key.numbers);
        let (rise, mut shares) = (RISE[usize::from(self.ruled.len() > STORM)], Vec::new());
        for own in due.chunk_by_mut(|one, other| one.0.numbers >> 32 == other.0.numbers >> 32) {
            let Some(ruled) = self.ruled.get_mut(&((own[0].0.numbers >> 32) as Number)) else { continue };
            own.sort_by_key(|(key, _)| key.epoch);
            for second in own.chunk_by(|one, other| one.0.epoch == other.0.epoch) {
                shares.clear();
                shares.extend(second.chunk_by(|one, other| one.0 == other.0).map(|parts| {
                    let sum = |unit: usize| parts.iter().map(|(_, it)| f64::from(it[unit])).sum::<f64>();
                    let [packets, bytes] = [0, 1].map(|unit| (sum(unit) + 0.5) as u64);
                    (parts[0].0.numbers as u32, Volume { packets, bytes })
                }));
                if ruled.is_news(second[0].0.epoch, &shares, rise) {
                    send(ruled.target, second[0].0.epoch, &shares);
                }
            }
        }
    }
}

impl Ruled {
    /// If a second is news, it is taken to be told.
    fn is_news(&mut self, epoch: Epoch, shares: &[(u32, Volume)], rise: f64) -> bool {
        if self.named.len() > MOST_NAMED {
            self.named.clear();
        }
        let sum = shares.iter().map(|(_, volume)| *volume).sum::<Volume>();
        let has_risen = shares.iter().any(|(exporter, volume)| {
            let place = self.named.binary_search_by_key(exporter, |(it, _)| *it).ok();
            place.is_none_or(|at| volume.packets as f64 > rise * f64::from(self.named[at].1))
        });
        let stands = |(at, told): (Epoch, Volume)| {
            (1..ATTRIBUTION_STANDS).contains(&(epoch - at)) && sum.within(told.times(rise))
        };
        let is_news = has_risen || !self.told.is_some_and(stands);
        if is_news {
            self.told = Some((epoch, sum));
            for &(exporter, Volume { packets, .. }) in shares {
                match self.named.binary_search_by_key(&exporter, |(it, _)| *it) {
                    Ok(at) => self.named[at].1 = self.named[at].1.max(packets as f32),
                    Err(at) => self.named.insert(at, (exporter, packets as f32)),
                }
            }
        }
        is_news
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::alarm::Tag;

    use super::*;

    #[test]
    fn many_floods_through_many_routers_have_each_second_attributed_once_and_whole() {
        let (mut attributions, mut sent) = (Attributions::default(), Vec::new());
        let target = |nth: u32| IpNet::from(std::net::IpAddr::from(nth.to_be_bytes()));
        let numbers = Vec::from_iter((0..500).map(|nth| attributions.open(target(nth))));
        let record = Record {
            host: (),
            origin: 0,
            amounts: [1, 9],
            lag: 0,
            length: 0,
            tag: Tag(0),
            print: Default::default(),
        };
        for arrived in 400..400 + 5 * 40 {
            for (number, exporter) in itertools::iproduct!(&numbers, 0..7) {
                attributions.add(
                    *number,
                    &record,
                    &DatagramOrigin { exporter, rate: 1, arrived, ..Default::default() },
                );
            }
            attributions.end_tick();
            attributions.poll(arrived / 40 - 3, |_, epoch, shares| sent.push((epoch, shares.to_vec())));
        }
        let whole = Vec::from_iter((0..7).map(|exporter| (exporter, Volume { packets: 40, bytes: 360 })));
        assert!(sent == vec![(10, whole); 500]);
    }

    #[test]
    fn a_flood_that_moves_to_a_router_which_had_little_of_it_is_news() {
        let mut ruled = Ruled { target: IpNet::default(), named: SmallVec::new(), told: None };
        let news = [(1, 90), (2, 90), (3, 10), (4, 90)].map(|(epoch, first)| {
            let shares =
                [(0, first), (1, 100 - first)].map(|(it, packets)| (it, Volume { packets, bytes: 0 }));
            ruled.is_news(epoch, &shares, RISE[0])
        });
        assert_eq!(news, [true, false, true, false]);
    }

    #[test]
    fn every_rise_is_sent_exactly_and_a_steady_flood_every_eighth_second() {
        let (mut attributions, mut sent) = (Attributions::default(), Vec::new());
        let number = attributions.open("10.0.0.1/32".parse().unwrap());
        let record = Record {
            host: (),
            origin: 0,
            amounts: [1, 9],
            lag: 0,
            length: 0,
            tag: Tag(0),
            print: Default::default(),
        };
        let rising = |epoch: Epoch| 1 + 30 * (epoch - 20).max(0).pow(2) as u64;
        for epoch in 1..=36 {
            for (exporter, records) in [(0, 100), (1, rising(epoch))] {
                let origin = DatagramOrigin { exporter, rate: 1, arrived: 40 * epoch, ..Default::default() };
                (0..records).for_each(|_| attributions.add(number, &record, &origin));
            }
            attributions.poll(epoch, |_, epoch, shares| sent.push((epoch, shares.to_vec())));
        }
        assert!(sent.iter().map(|(epoch, _)| *epoch).eq([1, 9, 17].into_iter().chain(21..=36)));
        let whole = Volume { packets: 100, bytes: 900 };
        for (epoch, exporters) in sent {
            let volume = Volume { packets: rising(epoch), bytes: rising(epoch) * 9 };
            assert_eq!(exporters, [(0, whole), (1, volume)]);
        }
    }
}
