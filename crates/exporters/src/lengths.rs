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
/// 2 MiB in all.
const BUCKETS: usize = 1 << 15;
/// A flow's claim to its place halves this often.
const HALF_LIFE: Ms = 64 * SECOND;

#[derive(Clone, Copy, Default)]
struct Entry {
    /// A hash of the flow and its start.
    flow: u64,
    /// How long after its start the last record ended.
    length: u32,
    /// The logarithm of its packets, plus the half-lives that had passed by then. The lowest makes room.
    claim: i32,
}

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket([Entry; 4]);

/// The last ends of the heaviest long flows. A flow that is forgotten is spread too thinly, which blocks nobody.
#[derive(Default)]
pub(crate) struct FlowEnds(Vec<Bucket>);

impl FlowEnds {
    /// Corrects the times of the records that are to be counted now. Returns how many end before they start.
    #[inline]
    pub(crate) fn correct(&mut self, datagram: &mut Datagram, timeout: Option<Ms>, now: Ms) -> usize {
        let mut reversed = 0;
        for record in &mut datagram.records {
            let length = match record.times {
                FlowTimes::Uptime { start_ms, end_ms } => end_ms.wrapping_sub(start_ms).cast_signed().into(),
                FlowTimes::Unix { start_ms, end_ms } => end_ms.saturating_sub(start_ms),
                FlowTimes::Lasting { ms } => ms.into(),
                FlowTimes::Unknown | FlowTimes::AtExport => continue,
            };
            if (0..REMEMBERED).contains(&length) || record.sampling_rate.is_none() {
                continue;
            }
            if length < 0 {
                (record.times, record.is_suspect) = (FlowTimes::Unknown, true);
                reversed += 1;
                continue;
            }
            let rest = length - self.already_reported(&datagram.header.stream, record, length, now);
            let kept = timeout.filter(|timeout| rest > 2 * timeout).unwrap_or(rest);
            match &mut record.times {
                FlowTimes::Uptime { start_ms, end_ms } => *start_ms = end_ms.wrapping_sub(kept as u32),
                FlowTimes::Unix { start_ms, end_ms } => *start_ms = *end_ms - kept,
                FlowTimes::Lasting { ms } => *ms = kept as u32,
                FlowTimes::Unknown | FlowTimes::AtExport => {}
            }
        }
        reversed
    }

    /// Notes a record, and returns how much of its length an earlier record of the same flow has covered.
    fn already_reported(&mut self, stream: &StreamId, record: &Record, length: Ms, now: Ms) -> Ms {
        let start = match record.times {
            FlowTimes::Uptime { start_ms, .. } => start_ms.into(),
            FlowTimes::Unix { start_ms, .. } => start_ms,
            _ => return 0,
        };
        let Ok(length) = u32::try_from(length) else { return 0 };
        let Record { src, dst, protocol, src_port, dst_port, input, output, packets, .. } = *record;
        let flow = FixedState::default().hash_one((
            stream,
            src,
            dst,
            (protocol, src_port, dst_port, input, output),
            start,
        ));
        if self.0.is_empty() {
            self.0.resize(BUCKETS, Bucket::default());
        }
        let Bucket(entries) = &mut self.0[flow as usize % BUCKETS];
        let claim = packets.max(1).ilog2() as i32 + now.div_euclid(HALF_LIFE) as i32;
        let new = Entry { flow, length, claim };
        if let Some(entry) = entries.iter_mut().find(|entry| entry.flow == flow) {
            let earlier = Ms::from(entry.length);
            *entry = Entry { length: length.max(entry.length), ..new };
            return if Ms::from(length) - earlier >= LEAST_ADVANCE { earlier } else { 0 };
        }
        let weakest = entries.iter_mut().min_by_key(|entry| (entry.length > 0, entry.claim));
        if let Some(entry) = weakest.filter(|entry| entry.length == 0 || entry.claim <= claim) {
            *entry = new;
        }
        0
    }
}
