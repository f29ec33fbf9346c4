//! Where the traffic to each ruled target comes from: routers, ports and source networks.
//!
//! Sketches do not hold this, and by the time a rule exists the records that caused it have passed. If the
//! edge stops exporting what it drops, no more will come. So every record waits in a queue for a second, and
//! is checked against the rules as it leaves. With no rules, the queue is dropped unread.
//!
//! That is 200,000 records, so each is cut down to 21 bytes (IPv6: 36), of which only the destination is read
//! again unless a rule holds it.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_flow::Record;
use floodwall_model::{Epoch, Instant, Plan, ShardId, Time};
use floodwall_wire::delta::Sighting;
use ipnet::IpNet;

use crate::tallies::Tallies;

const DELAY: Duration = Duration::from_secs(1);
/// A page takes no more datagrams once it has this many records and datagrams, or is this old.
const PAGE: (usize, Duration) = (1920, Duration::from_millis(100));
/// Records and datagrams together: under 6 MiB of IPv4, and 10 MiB of IPv6. Above this many a second, they wait
/// less than `DELAY`.
const MAX_WAITING: usize = 1 << 18;
const SPARE_PAGES: usize = 16;

#[derive(Default)]
pub(crate) struct Sightings {
    open: Page,
    waiting: VecDeque<Page>,
    waiting_len: usize,
    spare: Vec<Page>,
    /// One for the whole collector, whoever examines a page: replicas take an exporter's peak from a single
    /// sighting, so a target's second must not go out in parts.
    tallies: Arc<Mutex<Tallies>>,
    has_targets: bool,
}

/// The records of some datagrams in a row.
#[derive(Default)]
pub(crate) struct Page {
    pub(crate) runs: Vec<Run>,
    pub(crate) v4: Family<u32, 3>,
    pub(crate) v6: Family<u128, 6>,
    /// When its first datagram arrived.
    began: Instant,
}

impl Page {
    fn len(&self) -> usize {
        self.runs.len() + self.v4.rests.len() + self.v6.rests.len()
    }
}

/// The records of one family, whose subnets have `N` bytes.
#[derive(Default)]
pub(crate) struct Family<A, const N: usize> {
    pub(crate) destinations: Vec<A>,
    /// Each source's subnet, and the rest.
    pub(crate) rests: Vec<([u8; N], Rest)>,
}

#[derive(Clone, Copy)]
#[repr(Rust, packed)]
pub(crate) struct Rest {
    /// Both zero for a protocol without ports.
    pub(crate) ports: [u16; 2],
    /// Seconds from the run's epoch to the flow's last.
    pub(crate) epoch_offset: i16,
    /// Scaled, and for a long flow one second's share.
    pub(crate) packets: f32,
    pub(crate) bytes: f32,
}

/// The records of one datagram.
pub(crate) struct Run {
    pub(crate) exporter: IpAddr,
    pub(crate) epoch: Epoch,
    /// For IPv4 and IPv6.
    pub(crate) lens: [u16; 2],
}

/// A page that has waited long enough. It may be examined on any thread.
pub(crate) struct Due(Page, Arc<Mutex<Tallies>>);

impl Due {
    /// Returns the page for [`Sightings::reuse`].
    pub(crate) fn examine(self) -> Page {
        self.1.lock().unwrap().add(&self.0);
        self.0
    }
}

impl Sightings {
    pub(crate) fn set_targets(&mut self, targets: impl Iterator<Item = IpNet>, plan: &Plan) {
        let mut tallies = self.tallies.lock().unwrap();
        tallies.set_targets(targets, plan);
        self.has_targets = tallies.has_targets();
    }

    /// Notes where the records that follow come from. They end within hours of `epoch`.
    #[inline(never)]
    pub(crate) fn begin(&mut self, exporter: IpAddr, arrived: Instant, epoch: Epoch) {
        if self.open.len() >= PAGE.0 {
            self.turn_page();
        }
        if self.open.runs.is_empty() {
            self.open.began = arrived;
        }
        self.open.runs.push(Run { exporter, epoch, lens: [0; 2] });
    }

    #[inline(always)]
    pub(crate) fn add<'a>(
        &mut self,
        records: impl Iterator<Item = &'a Record>,
        start: Time,
        end: Time,
        rate: u32,
    ) {
        let Page { runs, v4, v6, .. } = &mut self.open;
        let Some(run) = runs.last_mut() else { return };
        let span_ms = end.ms_since(start);
        let scale = if span_ms > 1000 { rate as f32 * 1000.0 / span_ms as f32 } else { rate as f32 };
        let (epoch_offset, before) = ((end.epoch() - run.epoch) as i16, [v4.rests.len(), v6.rests.len()]);
        let scaled = |amount: u64| amount.min(i64::MAX as u64) as i64 as f32 * scale;
        records.for_each(|record| {
            let has_ports = (record.protocol == 6) | (record.protocol == 17) | (record.protocol == 132);
            let ports = [record.src_port, record.dst_port].map(|port| port * u16::from(has_ports));
            let rest =
                Rest { ports, epoch_offset, packets: scaled(record.packets), bytes: scaled(record.bytes) };
            match (record.dst, record.src) {
                (IpAddr::V4(dst), IpAddr::V4(src)) => v4.push(dst.to_bits(), &src.octets(), rest),
                (IpAddr::V6(dst), IpAddr::V6(src)) => v6.push(dst.to_bits(), &src.octets(), rest),
                // No format pairs addresses of different families.
                _ => {}
            }
        });
        run.lens[0] += (v4.rests.len() - before[0]) as u16;
        run.lens[1] += (v6.rests.len() - before[1]) as u16;
    }

    fn turn_page(&mut self) {
        self.waiting_len += self.open.len();
        self.waiting.push_back(std::mem::replace(&mut self.open, self.spare.pop().unwrap_or_default()));
    }

    /// The next page that has waited long enough by `now`, or must make room.
    #[inline]
    pub(crate) fn poll_due(&mut self, now: Instant) -> Option<Due> {
        if !self.open.runs.is_empty() && now - self.open.began >= PAGE.1 {
            self.turn_page();
        }
        loop {
            let is_full = self.waiting_len > MAX_WAITING;
            let page = self.waiting.pop_front_if(|page| is_full || now - page.began >= DELAY)?;
            self.waiting_len -= page.len();
            if self.has_targets {
                return Some(Due(page, self.tallies.clone()));
            }
            self.reuse(page);
        }
    }

    pub(crate) fn reuse(&mut self, mut page: Page) {
        if self.spare.len() < SPARE_PAGES {
            page.runs.clear();
            page.v4.clear();
            page.v6.clear();
            self.spare.push(page);
        }
    }

    /// Gives out the seconds that are finished.
    pub(crate) fn poll_sightings(&mut self, time: Time, send: impl FnMut(ShardId, Sighting)) {
        // A second for the exporter, and one in the queue.
        self.tallies.lock().unwrap().poll(time.epoch() - 3, send);
    }
}

impl<A, const N: usize> Family<A, N> {
    #[inline(always)]
    fn push(&mut self, destination: A, source: &[u8], rest: Rest) {
        self.destinations.push(destination);
        self.rests.push((std::array::from_fn(|at| source[at]), rest));
    }

    /// Room that only a very long datagram needed is not kept.
    fn clear(&mut self) {
        self.destinations.clear();
        self.destinations.shrink_to(PAGE.0.next_power_of_two());
        self.rests.clear();
        self.rests.shrink_to(PAGE.0.next_power_of_two());
    }
}
