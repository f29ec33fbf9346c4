//! Exactly what the routers exported.
//!
//! Counting 12 million records a second by address would cost as much as the system under test. But each
//! record is a pure function of its stream, router and number. So the truth only notes runs of numbers,
//! and replays them when a window is checked. Truths from separate threads or machines add by joining.
//!
//! A datagram that the scenario loses is in the truth: a window that lacks it must say so.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::ops::AddAssign;

use floodwall_model::{Count, Epoch, Protocol, Time};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::World;

/// A record this near a window's edge may count next door.
pub(crate) const EDGE_MS: i64 = 50;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stream {
    Background,
    /// By its position among the world's floods.
    Flood(u32),
}

/// Consecutive records of one stream from one router, with the same flow times.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) stream: Stream,
    pub(crate) router: u32,
    pub(crate) first: u64,
    pub(crate) len: u32,
    pub(crate) start: Time,
    pub(crate) end: Time,
}

impl Run {
    /// The earliest and latest windows in which its records may count.
    fn windows(&self) -> (Epoch, Epoch) {
        (self.start.plus_ms(-EDGE_MS).epoch(), self.end.plus_ms(EDGE_MS).epoch())
    }

    /// What traffic with this run's times may add to a window.
    #[inline]
    fn bounds(&self, count: Count, epoch: Epoch) -> Bounds {
        let ends_in = (self.end.plus_ms(-EDGE_MS).epoch(), self.end.plus_ms(EDGE_MS).epoch());
        let (surely, perhaps) = (ends_in == (epoch, epoch), ends_in.0 == epoch || ends_in.1 == epoch);
        let all_if = |holds: bool| if holds { count } else { Count::ZERO };
        let (low, high) = (all_if(surely), all_if(perhaps));
        let span = self.end.ms_since(self.start);
        if span == 0 {
            return Bounds { low, high };
        }
        let share = |margin: i64| {
            let from = Time::start_of(epoch).plus_ms(-margin).max(self.start);
            let to = Time::start_of(epoch + 1).plus_ms(margin).min(self.end);
            count.map(|all| (u128::from(all) * to.ms_since(from).max(0) as u128 / span as u128) as u64)
        };
        // Spreading may round each record's share either way.
        let least = share(-EDGE_MS).map(|amount| amount.saturating_sub(count.records));
        let most = share(EDGE_MS).map(|amount| amount + count.records + 1);
        Bounds { low: Count { records: low.records, ..least }, high: Count { records: high.records, ..most } }
    }
}

/// The range in which a true count lies. The ends differ only by records near a window's edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bounds {
    pub low: Count,
    pub high: Count,
}

impl AddAssign for Bounds {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.low += other.low;
        self.high += other.high;
    }
}

/// One window's truth, address by address.
#[derive(Debug, Default)]
pub struct Tally {
    pub hosts: HashMap<IpAddr, Bounds, FixedState>,
    pub protocols: BTreeMap<Protocol, Bounds>,
}

/// Some of a flood's packets leaving their routers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Departure {
    flow_end: Time,
    sent_at: Time,
    /// On the wire; for a long flow, one second's worth.
    packets: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Truth {
    /// Each run with its total.
    runs: Vec<(Run, Count)>,
    departures: BTreeMap<u32, Vec<Departure>>,
}

impl Truth {
    pub(crate) fn note(&mut self, run: Run, total: Count, sent_at: Time) {
        if run.len == 0 {
            return;
        }
        self.runs.push((run, total));
        if let Stream::Flood(flood) = run.stream {
            let packets = total.packets * 1000 / run.end.ms_since(run.start).max(1000) as u64;
            let departures = self.departures.entry(flood).or_default();
            match departures.last_mut() {
                Some(last) if (last.flow_end, last.sent_at) == (run.end, sent_at) => last.packets += packets,
                _ => departures.push(Departure { flow_end: run.end, sent_at, packets }),
            }
        }
    }

    /// Joins runs that continue each other and count in the same windows.
    pub(crate) fn compact(&mut self, world: &World) {
        self.runs.sort_unstable_by_key(|(run, _)| (run.stream, run.router, run.first));
        self.runs.dedup_by(|(next, next_total), (run, total)| {
            let continues = (run.stream, run.router, run.windows())
                == (next.stream, next.router, next.windows())
                && run.first + u64::from(run.len) * world.stride(run.stream) == next.first
                && run.start == run.end;
            if continues {
                run.len += next.len;
                *total += *next_total;
            }
            continues
        });
        self.runs.shrink_to_fit();
    }

    /// Adds the truth of other routers, or of a later time.
    pub fn join(&mut self, other: Self) {
        self.runs.extend(other.runs);
        for (flood, departures) in other.departures {
            self.departures.entry(flood).or_default().extend(departures);
        }
    }

    /// Everything exported.
    pub fn exported(&self) -> Count {
        self.runs.iter().map(|(_, total)| *total).sum()
    }

    /// Every window's total over all protocols.
    pub fn totals(&self) -> BTreeMap<Epoch, Bounds> {
        let mut totals = BTreeMap::<Epoch, Bounds>::new();
        for (run, total) in &self.runs {
            let (first, last) = run.windows();
            for epoch in first..=last {
                *totals.entry(epoch).or_default() += run.bounds(*total, epoch);
            }
        }
        totals
    }

    /// Replays a window's records, or only those of one protocol.
    pub fn tally(&self, world: &World, epoch: Epoch, only: Option<Protocol>) -> Tally {
        let mut tally = Tally::default();
        let mut protocols = [Bounds::default(); Protocol::ALL.len()];
        for (run, _) in
            self.runs.iter().filter(|(run, _)| (run.windows().0..=run.windows().1).contains(&epoch))
        {
            let profile = &world.routers[run.router as usize];
            world.records(run.stream, run.router, run.first, run.len, |packet, samples| {
                let protocol = packet.class.protocol();
                if only.is_none_or(|only| only == protocol) {
                    let bounds = run.bounds(profile.count(packet, samples), epoch);
                    *tally.hosts.entry(packet.dst).or_default() += bounds;
                    protocols[protocol as usize] += bounds;
                }
            });
        }
        tally.protocols = Protocol::ALL.into_iter().zip(protocols).collect();
        tally
    }

    /// When a flood's first record left a router. Floods are numbered as in [`World::floods`].
    pub fn onset(&self, flood: usize) -> Option<Time> {
        self.departures.get(&(flood as u32))?.iter().map(|departure| departure.sent_at).min()
    }

    /// When the exported records of a flood first held more than `packets` in some one-second span.
    pub fn exceeded(&self, flood: usize, packets: u64) -> Option<Time> {
        let mut departures = self.departures.get(&(flood as u32))?.clone();
        departures.sort_by_key(|departure| departure.flow_end);
        let mut moments: Vec<Time> = departures.iter().map(|departure| departure.sent_at).collect();
        moments.sort();
        let peak_by =
            |moment: Time| peak(departures.iter().filter(move |departure| departure.sent_at <= moment));
        moments.get(moments.partition_point(|moment| peak_by(*moment) <= packets)).copied()
    }
}

/// The most packets in any one-second span of departures that are sorted by their flows' ends.
fn peak<'a>(departures: impl Iterator<Item = &'a Departure> + Clone) -> u64 {
    let mut oldest = departures.clone().peekable();
    let (mut in_span, mut peak) = (0, 0);
    for newest in departures {
        in_span += newest.packets;
        while let Some(old) = oldest.next_if(|old| newest.flow_end.ms_since(old.flow_end) >= 1000) {
            in_span -= old.packets;
        }
        peak = peak.max(in_span);
    }
    peak
}
