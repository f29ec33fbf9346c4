//! Samples that an sFlow agent lost before it sent them, which no datagram's number shows.
//!
//! Each data source gives three signs: its count of drops, a jump in its samples' numbers, and a pool of packets that
//! grows faster than its samples and their rate explain. Sampling is random, so the last needs a test of chance.

use floodwall_flow::{Datagram, SampleSource};

use crate::Map;
use crate::gaps::{Marks, Reason};
use crate::sequence::Order;
use crate::span::{Ms, Span};

/// Data sources that are watched, in one stream.
const MAX_SOURCES: usize = 1_024;
/// The pool is tested for this many times the packets that the samples stand for.
const SURPLUS: f32 = 1.5;
/// The log-likelihood ratios below which a loss has ended, from which one has begun, and past which none is kept. A
/// whole stream reaches the second by chance less than once in 70 billion samples.
const THRESHOLDS: [f32; 3] = [22.0, 25.0, 30.0];
/// A longer jump is a counter that has restarted.
const LONGEST_JUMP: u32 = 1 << 24;

struct DataSource {
    last: SampleSource,
    sent: Ms,
    /// `SampleLoss::run` at its last sample.
    run: u32,
    /// Samples since the pool last moved. Some agents update it only now and then.
    samples: f32,
    /// None of them came before this source was watched, or was lost.
    has_all_samples: bool,
    /// The running log-likelihood ratio (CUSUM) that the pool holds a surplus, and since when it has risen.
    ratio: f32,
    rising_since: Ms,
    is_losing: bool,
}

#[derive(Default)]
pub(crate) struct SampleLoss {
    sources: Map<u64, DataSource>,
    /// Counts the runs of consecutive datagrams. Across a break, the datagrams' own numbers account for any jump.
    run: u32,
    next_datagram: u32,
    /// The number of the last sample of any source. Some agents number all their samples together.
    last_sample: u32,
}

impl SampleLoss {
    /// Marks the losses that a datagram shows, and returns how many samples the agent is known to have lost. If it `is_cut`
    /// up, a filter may have left samples out, and only the count of drops is the agent's.
    #[inline]
    pub(crate) fn observe(
        &mut self,
        datagram: &Datagram,
        (order, is_cut): (Order, bool),
        sent: Span,
        per_second: f32,
        marks: &mut Marks,
    ) -> u64 {
        if order == Order::Late {
            return 0;
        }
        let is_piece = is_cut && datagram.header.sequence.wrapping_add(1) == self.next_datagram;
        self.run =
            self.run.wrapping_add(u32::from(datagram.header.sequence != self.next_datagram && !is_piece));
        self.next_datagram = datagram.header.sequence.wrapping_add(1);
        let mut lost = 0;
        for samples in datagram.sample_sources.chunk_by(|a, b| a.id == b.id) {
            let (first, newest) = (samples[0], samples[samples.len() - 1]);
            let is_shared =
                first.sequence == std::mem::replace(&mut self.last_sample, newest.sequence).wrapping_add(1);
            let is_full = self.sources.len() >= MAX_SOURCES;
            let source = match self.sources.get_mut(&first.id) {
                Some(source) => source,
                None if is_full => continue,
                None => self.sources.entry(first.id).or_insert(DataSource::new(
                    newest,
                    sent.from,
                    self.run.wrapping_sub(1),
                )),
            };
            let follows = first.sequence.wrapping_sub(source.last.sequence) <= 1;
            let is_unbroken = source.run == self.run && (follows || !is_shared);
            let skipped =
                newest.sequence.wrapping_sub(source.last.sequence).saturating_sub(samples.len() as u32);
            let skipped = if is_unbroken && skipped < LONGEST_JUMP { skipped } else { 0 };
            let drops = newest.drops.wrapping_sub(source.last.drops).cast_signed().max(0) as u32;
            let dropped = if is_cut { drops } else { skipped.max(drops) };
            if skipped > dropped {
                marks.add(Reason::NoSequence, Span::between(source.sent, sent.to), 0.0);
            }
            if dropped > 0 {
                marks.add(
                    Reason::AgentDrops,
                    Span::between(source.sent, sent.to),
                    dropped as f32 / per_second.max(1.0),
                );
                lost += u64::from(dropped);
            }
            if dropped == 0
                && is_unbroken
                && !is_cut
                && first.rate == source.last.rate
                && first.rate == newest.rate
            {
                source.test_pool(&newest, samples.len() as f32, sent, marks);
            } else {
                source.has_all_samples = false;
            }
            (source.last, source.sent, source.run) = (newest, sent.from, self.run);
        }
        lost
    }
}

impl DataSource {
    fn new(last: SampleSource, sent: Ms, run: u32) -> Self {
        Self {
            last,
            sent,
            run,
            samples: 0.0,
            has_all_samples: false,
            ratio: 0.0,
            rising_since: sent,
            is_losing: false,
        }
    }

    #[inline]
    fn test_pool(&mut self, newest: &SampleSource, samples: f32, sent: Span, marks: &mut Marks) {
        self.samples += samples;
        let packets = newest.pool.wrapping_sub(self.last.pool).cast_signed();
        if packets <= 0 || newest.rate == 0 {
            return;
        }
        let (due, samples) = (packets as f32 / newest.rate as f32, std::mem::take(&mut self.samples));
        if !std::mem::replace(&mut self.has_all_samples, true) {
            return;
        }
        let gain = due * (1.0 - SURPLUS.recip()) - samples * SURPLUS.ln();
        self.ratio = (self.ratio + gain).clamp(0.0, THRESHOLDS[2]);
        let was_losing = self.is_losing;
        self.is_losing = self.ratio >= THRESHOLDS[usize::from(!was_losing)];
        if self.is_losing {
            marks.add(Reason::AgentDrops, Span::between(self.rising_since, sent.to), 1.0);
        }
        if was_losing || self.is_losing || self.ratio == 0.0 {
            self.rising_since = sent.from;
        }
    }
}
