//! How long each flow record really lasted.
//!
//! A record's own span is believed, however long, since a cap would squeeze a slow download into a flood. Two things
//! shorten it. Some routers repeat a flow's first start in every record, so a record begins where the last one of the
//! same flow ended. And a span of over twice the active timeout cannot be true.

use std::hash::BuildHasher;

use floodwall_flow::{Datagram, FlowTimes, Record, StreamId};
use foldhash::quality::FixedState;

use crate::span::{Ms, SECOND};

/// An earlier record shortens a later one only if it ended this much sooner.
const LEAST_ADVANCE: Ms = SECOND;
/// Shorter records are not remembered. Forgetting one makes its successor too long by its length, once.
const REMEMBERED: Ms = SECOND * 9 / 10;
/// A cache that is scanned every second, and counts in whole seconds, can find a flow this long after its timeout.
const LATEST_SCAN: Ms = 3 * SECOND;
/// 1 MiB in all.
const BUCKETS: usize = 1 << 14;
/// A flow's claim to its place halves this often.
const HALF_LIFE: Ms = 64 * SECOND;

#[derive(Clone, Copy, Default)]
struct Entry {
    /// A hash of the flow and its start.
    flow: u64,
    /// How long after its start the last record ended. It wraps, since a tunnel lasts for months.
    length: u32,
    /// The logarithm of its packets, plus the half-lives that had passed by then. The lowest makes room.
    claim: i32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([Entry; 4]);

/// The last ends of the heaviest long flows. A flow that is forgotten is spread too thinly, which blocks nobody.
#[derive(Default)]
pub(crate) struct FlowEnds {
    buckets: Vec<Bucket>,
    /// A buffer for a datagram's long records: the place, the length, and the hash of the flow if it has a start.
    long: Vec<(usize, Ms, Option<u64>)>,
}

impl FlowEnds {
    /// Corrects the times of the records that are to be counted now. Returns how many end before they start.
    #[inline]
    pub(crate) fn correct(&mut self, datagram: &mut Datagram, timeout: Option<Ms>, now: Ms) -> usize {
        for (place, record) in datagram.records.iter().enumerate() {
            let (start, length) = match record.times {
                FlowTimes::Uptime { start_ms, end_ms } => {
                    (Some(start_ms.into()), end_ms.wrapping_sub(start_ms).cast_signed().into())
                }
                FlowTimes::Unix { start_ms, end_ms } => (Some(start_ms), end_ms.saturating_sub(start_ms)),
                FlowTimes::Lasting { ms } => (None, ms.into()),
                FlowTimes::Unknown | FlowTimes::AtExport => continue,
            };
            if (0..REMEMBERED).contains(&length) || record.sampling_rate.is_none() {
                continue;
            }
            self.long.push((place, length, start.map(|start| flow(&datagram.header.stream, record, start))));
        }
        if self.long.is_empty() { 0 } else { self.shorten(&mut datagram.records, timeout, now) }
    }

    fn shorten(&mut self, records: &mut [Record], timeout: Option<Ms>, now: Ms) -> usize {
        let mut reversed = 0;
        self.buckets.resize(BUCKETS, Bucket::default());
        // Every bucket is cold. Loading them all first lets the processor wait for them together.
        let flows = self.long.iter().filter_map(|(.., flow)| *flow);
        std::hint::black_box(
            flows.fold(0, |any, flow| any | self.buckets[flow as usize % BUCKETS].0[0].flow),
        );
        for (place, length, flow) in self.long.drain(..) {
            let record = &mut records[place];
            let advance = flow.and_then(|flow| {
                self.buckets[flow as usize % BUCKETS].note(flow, record.packets, length, now)
            });
            let rest = advance.unwrap_or(length);
            if rest < 0 {
                (record.times, record.is_suspect) = (FlowTimes::Unknown, true);
                reversed += 1;
                continue;
            }
            let kept = timeout.filter(|timeout| rest > timeout + LATEST_SCAN.max(*timeout)).unwrap_or(rest);
            match &mut record.times {
                FlowTimes::Uptime { start_ms, end_ms } => *start_ms = end_ms.wrapping_sub(kept as u32),
                FlowTimes::Unix { start_ms, end_ms } => *start_ms = *end_ms - kept,
                FlowTimes::Lasting { ms } => *ms = kept as u32,
                FlowTimes::Unknown | FlowTimes::AtExport => {}
            }
        }
        reversed
    }
}

fn flow(stream: &StreamId, record: &Record, start: i64) -> u64 {
    let Record { src, dst, protocol, src_port, dst_port, input, output, variant, .. } = *record;
    FixedState::default().hash_one((
        stream,
        src,
        dst,
        (protocol, src_port, dst_port, input, output, variant),
        start,
    ))
}

impl Bucket {
    /// Notes a record, and returns how long after an earlier record of the same flow it ends.
    fn note(&mut self, flow: u64, packets: u64, length: Ms, now: Ms) -> Option<Ms> {
        let (Self(entries), length) = (self, length as u32);
        let claim = packets.max(1).ilog2() as i32 + now.div_euclid(HALF_LIFE) as i32;
        let new = Entry { flow, length, claim };
        if let Some(entry) = entries.iter_mut().find(|entry| entry.flow == flow) {
            let advance = Ms::from(length.wrapping_sub(entry.length).cast_signed());
            *entry = Entry { length: if advance > 0 { length } else { entry.length }, ..new };
            return (advance >= LEAST_ADVANCE).then_some(advance);
        }
        let weakest = entries.iter_mut().min_by_key(|entry| (entry.length > 0, entry.claim));
        if let Some(entry) = weakest.filter(|entry| entry.length == 0 || entry.claim <= claim) {
            *entry = new;
        }
        None
    }
}
