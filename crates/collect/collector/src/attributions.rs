//! Which routers bring the traffic to each ruled target.
//!
//! Sketches do not hold this, and by the time a rule exists the records that caused it have passed. If the
//! edge stops exporting what it drops, no more will come. So every record waits in a queue for a second, and
//! is checked against the rules as it leaves. With no rules, the queue is dropped unread.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use floodwall_model::{ClassSet, Instant, Plan, ShardId, Time};
use floodwall_sketch::Sample;
use floodwall_wire::delta::Attribution;
use ipnet::IpNet;

use crate::page::{ExporterRun, Page, Rest};
use crate::tallies::Tallies;

const DELAY: Duration = Duration::from_secs(1);
/// Pages are examined in batches this far apart, so that the targets' tallies are fetched into the cache less often.
const BETWEEN_BATCHES: Duration = Duration::from_millis(120);
/// A page takes no more datagrams once it has this many records and runs, or is this old.
const PAGE: (usize, Duration) = (900, Duration::from_millis(100));
/// Records and datagrams together: about 6 MiB of IPv4, and 10 MiB of IPv6. Above this many a second, they wait
/// less than `DELAY`.
const MAX_WAITING: usize = 9 << 15;

#[derive(Default)]
pub(crate) struct Attributions {
    open: Page,
    /// When the open page's first datagram arrived, and the start of the second that its records' ends count from.
    began: (Instant, Time),
    waiting: VecDeque<(Instant, Page)>,
    waiting_len: usize,
    /// That of the open page's last run.
    exporter: Option<IpAddr>,
    examined_at: Instant,
    tallies: Tallies,
}

impl Attributions {
    pub(crate) fn set_targets(
        &mut self,
        targets: impl Iterator<Item = (IpNet, ClassSet)>,
        plan: &Plan,
        now: Instant,
    ) {
        self.examine(now);
        self.tallies.set_targets(targets, plan);
    }

    /// Notes where the records that follow come from. They end within hours of `time`.
    #[inline]
    pub(crate) fn begin(&mut self, exporter: IpAddr, arrived: Instant, time: Time) {
        if self.open.len() >= PAGE.0 {
            self.turn_page();
        }
        if self.open.runs.is_empty() {
            (self.began, self.open.epoch) = ((arrived, Time::start_of(time.epoch())), time.epoch());
        } else if self.exporter == Some(exporter) {
            return;
        }
        self.exporter = Some(exporter);
        let exporter = self.tallies.exporters.insert_full(exporter).0 as u32;
        let starts = [self.open.v4.rests.len() as u32, self.open.v6.rests.len() as u32];
        self.open.runs.push(ExporterRun { exporter, starts });
    }

    #[inline(always)]
    pub(crate) fn add(&mut self, sample: &Sample) {
        let span_ms = sample.end.ms_since(sample.start);
        let scale =
            if span_ms > 1000 { sample.rate as f32 * 1000.0 / span_ms as f32 } else { sample.rate as f32 };
        let scaled = |amount: u64| amount.min(i64::MAX as u64) as i64 as f32 * scale;
        let rest = Rest {
            epoch_offset: (sample.end.ms_since(self.began.1) as i32).div_euclid(1000) as i16,
            class: sample.class,
            packets: scaled(sample.packets),
            bytes: scaled(sample.bytes),
        };
        match sample.dst {
            IpAddr::V4(dst) => self.open.v4.push(dst.to_bits(), rest),
            IpAddr::V6(dst) => self.open.v6.push(dst.to_bits(), rest),
        }
    }

    #[inline(never)]
    fn turn_page(&mut self) {
        self.waiting_len += self.open.len();
        self.waiting.push_back((self.began.0, self.open.take()));
        self.examine(self.examined_at);
    }

    /// Examines the pages that have waited long enough by `now`, or must make room.
    fn examine(&mut self, now: Instant) {
        while let Some((_, page)) =
            self.waiting.pop_front_if(|(began, _)| self.waiting_len > MAX_WAITING || now - *began >= DELAY)
        {
            self.waiting_len -= page.len();
            self.tallies.add(&page);
        }
    }

    /// Gives out the seconds that are finished.
    pub(crate) fn poll_attributions(
        &mut self,
        now: Instant,
        time: Time,
        send: impl FnMut(ShardId, Attribution),
    ) {
        if !self.open.runs.is_empty() && now - self.began.0 >= PAGE.1 {
            self.turn_page();
        }
        // A second for the exporter, and one in the queue.
        let through = time.epoch() - 3;
        if now - self.examined_at >= BETWEEN_BATCHES || through != self.tallies.sent_through() {
            self.examined_at = now;
            self.examine(now);
        }
        self.tallies.poll(through, send);
    }
}
