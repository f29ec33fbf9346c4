//! How long each flow record really lasted.
//!
//! A record's own span is believed, however long, since a cap would squeeze a slow download into a flood. Two things
//! shorten it. Some routers repeat a flow's first start in every record, so a record begins where the last one of the
//! same flow ended. And a span of over twice the active timeout cannot be true.
//!
//! A record that does not give its length is taken to have lasted as long as it can have: until its datagram, for the
//! active timeout, or since its flow was last exported. One of a [run](crate::runs) is brief. A record keeps its
//! [`Record::lacks`] if nothing bounds it, or if it is to count at its end and have its length as slack.

use std::hash::BuildHasher;
use std::hint::select_unpredictable;

use floodwall_flow::{Datagram, FlowEnd, FlowTimes, Format, Given, Record, StreamId};
use foldhash::quality::FixedState;

use crate::latest::Latest;
use crate::runs::Runs;
use crate::span::{Ms, SECOND};

/// Shorter records are not remembered. Forgetting one makes its successor too long by its length, once, which adds under
/// a ninth to any second. The second length is for records of so few packets that they cannot matter.
const REMEMBERED: (Ms, Ms) = (350, 900);
const FEW_PACKETS: u64 = 4;
/// No cache is known to hold a flow for longer. An uptime of zero that lies further back was never set.
const LONGEST_TIMEOUT: Ms = 1_800 * SECOND;
/// No cache sends a flow again sooner than this. Records with no ports that do so are of different flows.
const SHORTEST_TIMEOUT: Ms = SECOND / 2;
/// A record of unknown length with fewer packets counts at its end. One with more would distort that second.
pub(crate) const LARGE: u64 = 256;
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
    /// The last arrival and end of the newest flows that give no length, however light.
    untimed: Latest<[Option<u32>; 2]>,
    runs: Runs,
    /// A buffer for a datagram's long records: the place, the length, and the hash of the flow if it has a start.
    long: Vec<(usize, Ms, Option<u64>)>,
}

impl FlowEnds {
    /// Corrects the times of the records that are to be counted now. Returns how many end before they start. `sent_unix_ms`
    /// is when the datagram left, by the router's time of day.
    #[inline]
    pub(crate) fn correct(
        &mut self,
        datagram: &mut Datagram,
        timeout: Option<Ms>,
        sent_unix_ms: impl Fn() -> Option<i64>,
        now: Ms,
    ) -> usize {
        if datagram.header.stream.format == Format::Sflow {
            return 0;
        }
        for place in (0..datagram.records.len()).step_by(u64::BITS as usize) {
            self.look_closer(datagram, place, timeout, &sent_unix_ms, now);
        }
        if self.long.is_empty() { 0 } else { self.shorten(&mut datagram.records, timeout, now) }
    }

    /// Completes those of 64 records, from `first` on, that lack a time, and lists those that are long.
    #[inline(always)]
    fn look_closer(
        &mut self,
        datagram: &mut Datagram,
        first: usize,
        timeout: Option<Ms>,
        sent_unix_ms: impl Fn() -> Option<i64>,
        now: Ms,
    ) {
        // Long flows come in no order, so they are first picked out with no branch.
        let records = datagram.records[first..].iter().take(u64::BITS as usize);
        let mut odd = records.rev().fold(0, |odd: u64, record| odd << 1 | u64::from(!is_brief(record)));
        while odd != 0 {
            let place = first + odd.trailing_zeros() as usize;
            odd &= odd - 1;
            if lacks_a_time(&datagram.records[place]) {
                self.complete(datagram, place, timeout, sent_unix_ms(), now);
            }
            let record = &datagram.records[place];
            let (start, length) = match record.times {
                FlowTimes::Uptime { start_ms, end_ms } => {
                    (Some(start_ms.into()), end_ms.wrapping_sub(start_ms).cast_signed().into())
                }
                FlowTimes::Unix { start_ms, end_ms } => (Some(start_ms), end_ms.saturating_sub(start_ms)),
                FlowTimes::Lasting { ms } => (None, ms.into()),
                FlowTimes::Unknown | FlowTimes::AtExport => continue,
            };
            let remembered = if record.packets > FEW_PACKETS { REMEMBERED.0 } else { REMEMBERED.1 };
            if (0..remembered).contains(&length) || record.sampling_rate.is_none() {
                continue;
            }
            self.long.push((place, length, start.map(|start| flow(&datagram.header.stream, record, start))));
        }
    }

    /// Gives a record the time that it lacks.
    #[cold]
    fn complete(
        &mut self,
        datagram: &mut Datagram,
        place: usize,
        timeout: Option<Ms>,
        sent: Option<i64>,
        now: Ms,
    ) {
        let (header, boot, record) = (datagram.header, datagram.boot_unix_ms, &mut datagram.records[place]);
        if record.sampling_rate.is_none()
            || (record.packets <= 1 && record.times == FlowTimes::Unknown && timeout.is_none())
        {
            return;
        }
        if record.lacks.take() == Some(FlowEnd::End) {
            let sent = header.unix_ms.zip(sent).map(|(second, sent)| sent.clamp(second, second + SECOND - 1));
            let uptime =
                header.uptime_ms.or(sent.zip(boot).map(|(sent, boot)| sent.wrapping_sub(boot) as u32));
            match (&mut record.times, uptime, sent) {
                _ if record.packets <= 1 => return,
                (FlowTimes::Uptime { start_ms, end_ms }, Some(uptime), _) => {
                    return *end_ms =
                        start_ms.wrapping_add_signed(uptime.wrapping_sub(*start_ms).cast_signed().max(0));
                }
                (FlowTimes::Unix { start_ms, end_ms }, _, Some(sent)) => {
                    return *end_ms = sent.max(*start_ms);
                }
                _ => record.times = FlowTimes::Unknown,
            }
        }
        let has_no_length = record.packets <= 1 && record.times != FlowTimes::Unknown;
        let length = has_no_length.then_some(0).or(timeout).unwrap_or_else(|| {
            let since = self.since_last_export(&header.stream, record, now);
            let is_brief = self.runs.admit(&header.stream, record, end_of(record).unwrap_or(now));
            let is_spread = since.is_some() && record.packets >= LARGE;
            record.lacks = (!is_brief && !is_spread).then_some(FlowEnd::Start);
            since.filter(|_| !is_brief).unwrap_or(0)
        });
        if record.times == FlowTimes::Unknown {
            record.times = FlowTimes::Lasting { ms: 0 };
        }
        set_length(&mut record.times, length);
    }

    /// A cache has one entry for a flow, so a record began after the last one left.
    fn since_last_export(&mut self, stream: &StreamId, record: &Record, now: Ms) -> Option<Ms> {
        self.buckets.resize(BUCKETS, Bucket::default());
        let flow = flow(stream, record, i64::MIN);
        let last = self.untimed.get_or(flow, [None; 2]);
        let mut since = |scale: usize, time: Ms| {
            let flow = flow ^ scale as u64;
            let if_heavy = self.buckets[flow as usize % BUCKETS].note(flow, record.packets, time, now);
            let is_new = last[scale].is_none();
            advance(last[scale].get_or_insert(time as u32), time as u32).or(if_heavy.filter(|_| is_new))
        };
        // A backlog brings arrivals together, and a step back brings ends together.
        let (waited, stamped) = (since(0, now), end_of(record).and_then(|end| since(1, end)));
        let may_be_brief = stamped.is_some() && record.given.has(Given::PORTS);
        let since = waited.max(stamped).filter(|since| *since >= SHORTEST_TIMEOUT || may_be_brief);
        since.map(|since| since.min(LONGEST_TIMEOUT))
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
            set_length(&mut record.times, kept);
        }
        reversed
    }
}

/// Whether a record plainly has both its times, and is too short to be remembered.
#[inline(always)]
fn is_brief(record: &Record) -> bool {
    let (start, length) = match record.times {
        FlowTimes::Uptime { start_ms, end_ms } => (start_ms.into(), end_ms.wrapping_sub(start_ms).into()),
        FlowTimes::Unix { start_ms, end_ms } => (start_ms, end_ms.wrapping_sub(start_ms)),
        _ => return false,
    };
    let remembered = select_unpredictable(record.packets > FEW_PACKETS, REMEMBERED.0, REMEMBERED.1);
    start > 0 && record.lacks.is_none() && (0..remembered).contains(&length)
}

/// Zero is no time, unless it is an uptime and the router may have just booted.
#[inline(always)]
fn lacks_a_time(record: &Record) -> bool {
    record.lacks.is_some()
        || match record.times {
            FlowTimes::Uptime { start_ms: 0, end_ms } => {
                record.packets <= 1 || Ms::from(end_ms) > LONGEST_TIMEOUT
            }
            FlowTimes::Unix { start_ms: 0, .. } | FlowTimes::Unknown => true,
            _ => false,
        }
}

fn end_of(record: &Record) -> Option<Ms> {
    match record.times {
        FlowTimes::Uptime { end_ms, .. } => Some(end_ms.into()),
        FlowTimes::Unix { end_ms, .. } => Some(end_ms),
        FlowTimes::Unknown | FlowTimes::Lasting { .. } | FlowTimes::AtExport => None,
    }
}

/// Moves a flow's start.
fn set_length(times: &mut FlowTimes, length: Ms) {
    match times {
        FlowTimes::Uptime { start_ms, end_ms } => *start_ms = end_ms.wrapping_sub(length as u32),
        FlowTimes::Unix { start_ms, end_ms } => *start_ms = *end_ms - length,
        FlowTimes::Lasting { ms } => *ms = length as u32,
        FlowTimes::Unknown | FlowTimes::AtExport => {}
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

/// Moves a time that wraps on to another, and returns how far, if that is later.
fn advance(last: &mut u32, time: u32) -> Option<Ms> {
    let by = Some(time.wrapping_sub(*last).cast_signed()).filter(|by| *by > 0)?;
    *last = time;
    Some(by.into())
}

impl Bucket {
    /// Notes a record, and returns how long after an earlier record of the same flow it ends.
    fn note(&mut self, flow: u64, packets: u64, length: Ms, now: Ms) -> Option<Ms> {
        let (Self(entries), length) = (self, length as u32);
        let claim = packets.max(1).ilog2() as i32 + now.div_euclid(HALF_LIFE) as i32;
        let new = Entry { flow, length, claim };
        if let Some(entry) = entries.iter_mut().find(|entry| entry.flow == flow) {
            entry.claim = claim;
            return advance(&mut entry.length, length);
        }
        let weakest = entries.iter_mut().min_by_key(|entry| (entry.length > 0, entry.claim));
        if let Some(entry) = weakest.filter(|entry| entry.length == 0 || entry.claim <= claim) {
            *entry = new;
        }
        None
    }
}
