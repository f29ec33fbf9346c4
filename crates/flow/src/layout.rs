//! A flow template, compiled: where each part of a [`Record`] lies.

use std::net::IpAddr;

use crate::field::{Number, Offsets, Placed, id};
use crate::packet::{Link, Packet};
use crate::rates::RateFields;
use crate::record::looks_like_fragment;
use crate::times::TimeFields;
use crate::{Direction, FlowTimes, Format, Record, Skip};

/// The offsets of a source and destination of one family.
#[derive(Clone, Copy, Debug)]
struct Pair {
    src: Option<u16>,
    dst: u16,
    v6: bool,
}

impl Pair {
    fn find(offsets: &Offsets, src: u16, dst: u16, len: u16) -> Option<Self> {
        Some(Self { src: offsets.exact(src, len), dst: offsets.exact(dst, len)?, v6: len == 16 })
    }

    #[inline(always)]
    fn read(self, record: &[u8]) -> (IpAddr, IpAddr) {
        #[inline(always)]
        fn bytes<const N: usize>(record: &[u8], offset: Option<u16>) -> [u8; N] {
            offset.and_then(|offset| record.get(offset.into()..)?.first_chunk().copied()).unwrap_or([0; N])
        }
        if self.v6 {
            (bytes::<16>(record, self.src).into(), bytes::<16>(record, Some(self.dst)).into())
        } else {
            (bytes::<4>(record, self.src).into(), bytes::<4>(record, Some(self.dst)).into())
        }
    }
}

/// Where a record's addresses, protocol and ports come from.
#[derive(Clone, Copy, Debug)]
enum Headers {
    Absent,
    /// From fields. The second pair serves when the first is zero.
    Fields(Pair, Option<Pair>),
    /// From the sampled packet of a packet report.
    Section(Link),
}

#[derive(Clone, Debug)]
pub(crate) struct FlowLayout {
    headers: Headers,
    protocol: Number,
    src_port: Number,
    dst_port: Number,
    /// Some templates give UDP and TCP ports fields of their own: source and destination, for each.
    ports_by_protocol: Option<[Number; 4]>,
    tcp_flags: Number,
    fragment_offset: Number,
    packets: Number,
    bytes: Number,
    /// Each record is one sampled packet, whatever counters it has.
    single_packet: bool,
    direction: Number,
    input: Number,
    output: Number,
    times: Option<TimeFields>,
    rate: Option<RateFields>,
    section_offset: Number,
    pub(crate) has_field_34: bool,
    pub(crate) sampler: Number,
    pub(crate) boot_time: Number,
    /// Why this template's records have no counters, if they have none.
    pub(crate) uncounted: Option<Skip>,
}

/// softflowd calls a flow egress whenever its source address is the higher of the two, so its direction says
/// nothing. Every one of its templates has this run of fields.
fn is_softflowd(offsets: &Offsets) -> bool {
    const RUN: [(u16, u16); 6] = [
        (id::BYTES, 4),
        (id::PACKETS, 4),
        (id::INPUT, 4),
        (id::OUTPUT, 4),
        (id::DIRECTION, 1),
        (id::END_REASON, 1),
    ];
    let starts_with_addresses = matches!(
        offsets.0[..],
        [Placed { id: id::SRC_V4 | id::SRC_V6, .. }, Placed { id: id::DST_V4 | id::DST_V6, .. }, ..]
    );
    // Two times lie between the addresses and the run.
    let run = offsets.0.iter().skip(4).take(RUN.len()).map(|field| (field.id, field.len));
    starts_with_addresses && run.eq(RUN)
}

impl FlowLayout {
    pub(crate) fn new(format: Format, offsets: &Offsets, section: Option<Link>) -> Self {
        let number = |element| offsets.number(element);
        let has = |elements: &[u16]| elements.iter().any(|element| number(*element).is_present());
        let has_counters = has(&[id::PACKETS, id::BYTES, id::LAYER2_BYTES]);

        let mut pairs: Vec<_> =
            [Pair::find(offsets, id::SRC_V4, id::DST_V4, 4), Pair::find(offsets, id::SRC_V6, id::DST_V6, 16)]
                .into_iter()
                .flatten()
                .collect();
        pairs.sort_by_key(|pair| pair.dst);
        let headers = match (pairs.first(), section) {
            (Some(first), _) if has_counters || section.is_none() => {
                Headers::Fields(*first, pairs.get(1).copied())
            }
            (_, Some(link)) => Headers::Section(link),
            (_, None) => Headers::Absent,
        };

        let single_packet = !has(&[id::PACKETS]) && (section.is_some() || has(&[id::FRAME_SIZE]));
        let totals = has(&[id::TOTAL_PACKETS, id::TOTAL_BYTES, id::INITIATOR_PACKETS, id::INITIATOR_BYTES]);
        let by_protocol = [id::UDP_SRC_PORT, id::UDP_DST_PORT, id::TCP_SRC_PORT, id::TCP_DST_PORT];
        Self {
            headers,
            protocol: number(id::PROTOCOL),
            src_port: number(id::SRC_PORT),
            dst_port: number(id::DST_PORT),
            ports_by_protocol: (!has(&[id::SRC_PORT, id::DST_PORT]) && has(&by_protocol))
                .then(|| by_protocol.map(number)),
            tcp_flags: number(id::TCP_FLAGS),
            fragment_offset: number(id::FRAGMENT_OFFSET),
            packets: number(id::PACKETS),
            bytes: match single_packet {
                true => number(id::FRAME_SIZE).or(number(id::BYTES)),
                false => number(id::BYTES).or(number(id::LAYER2_BYTES)).or(number(id::FRAME_SIZE)),
            },
            single_packet,
            direction: if is_softflowd(offsets) { Number::default() } else { number(id::DIRECTION) },
            input: number(id::INPUT),
            output: number(id::OUTPUT),
            times: TimeFields::new(format, offsets),
            rate: RateFields::new(offsets),
            section_offset: number(id::SECTION_OFFSET),
            has_field_34: offsets.exact(id::SAMPLING_INTERVAL, 4).is_some(),
            sampler: number(id::SELECTOR).or(number(id::SAMPLER)),
            boot_time: number(id::BOOT_TIME),
            uncounted: (!has_counters && !single_packet).then_some(if totals {
                Skip::TotalsOnly
            } else {
                Skip::NoCounters
            }),
        }
    }

    /// Reads a record. Its sampling rate is set only if the record itself has one.
    #[inline(always)]
    pub(crate) fn read(&self, fields: &[u8], section: &[u8], header_unix_ms: i64) -> Result<Record, Skip> {
        let mut record = match self.headers {
            Headers::Fields(first, second) => self.flow(first, second, fields),
            Headers::Section(link) => self.packet_report(link, fields, section)?,
            Headers::Absent => return Err(Skip::NotIp),
        };
        record.packets = if self.single_packet { 1 } else { self.packets.read(fields) };
        record.times = match &self.times {
            Some(times) => times.read(fields, header_unix_ms),
            None if self.single_packet => FlowTimes::AtExport,
            None => FlowTimes::Unknown,
        };
        record.direction = match self.direction.get(fields) {
            Some(0) => Direction::Ingress,
            Some(1) => Direction::Egress,
            _ => Direction::Unknown,
        };
        record.input = self.input.read(fields) as u32;
        record.output = self.output.read(fields) as u32;
        record.sampling_rate = self.rate.as_ref().and_then(|rate| rate.read(fields));
        Ok(record)
    }

    #[inline(always)]
    fn flow(&self, first: Pair, second: Option<Pair>, fields: &[u8]) -> Record {
        let (mut src, mut dst) = first.read(fields);
        if let Some(second) = second
            && dst.is_unspecified()
            && src.is_unspecified()
        {
            (src, dst) = second.read(fields);
        }
        let protocol = self.protocol.read(fields) as u8;
        let ports = |src: &Number, dst: &Number| {
            (src.read(fields) as u16, dst.read(fields) as u16, src.is_present() & dst.is_present())
        };
        let (src_port, dst_port, has_ports) = match &self.ports_by_protocol {
            None => ports(&self.src_port, &self.dst_port),
            Some([_, _, src, dst]) if protocol == 6 => ports(src, dst),
            Some([src, dst, _, _]) => ports(src, dst),
        };
        Record {
            src,
            dst,
            protocol,
            src_port,
            dst_port,
            tcp_flags: self.tcp_flags.read(fields) as u8,
            later_fragment: match self.fragment_offset.get(fields) {
                // Some exporters leave the header's three flag bits in.
                Some(offset) => offset & 0x1fff != 0,
                None => has_ports & looks_like_fragment(protocol, src_port, dst_port),
            },
            bytes: self.bytes.read(fields),
            ..Record::default()
        }
    }

    fn packet_report(&self, link: Link, fields: &[u8], section: &[u8]) -> Result<Record, Skip> {
        if self.section_offset.read(fields) != 0 {
            // It starts somewhere inside the packet, so what looks like an address is not.
            return Err(Skip::Malformed);
        }
        let record = Packet::parse(link, section)?.record();
        Ok(Record { bytes: self.bytes.get(fields).unwrap_or(record.bytes), ..record })
    }
}
