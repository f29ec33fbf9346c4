//! A flow template, compiled: where each part of a [`Record`] lies.
//!
//! A set is read a field at a time, through all its records. What the template lacks, or gives in one of
//! several ways, is then decided once for the set and not for each record.

use crate::field::{Number, Offsets, Placed, Rows, id};
use crate::packet::{Link, Packet};
use crate::rates::RateFields;
use crate::record::looks_like_fragment;
use crate::reverse::ReverseFields;
use crate::times::TimeFields;
use crate::{Direction, FlowTimes, Format, Record, Skip, Skips};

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
    fn read(self, fields: &[u8], record: &mut Record) {
        #[inline(always)]
        fn bytes<const N: usize>(record: &[u8], offset: Option<u16>) -> [u8; N] {
            offset.and_then(|offset| record.get(offset.into()..)?.first_chunk().copied()).unwrap_or([0; N])
        }
        if self.v6 {
            record.src = bytes::<16>(fields, self.src).into();
            record.dst = bytes::<16>(fields, Some(self.dst)).into();
        } else {
            record.src = bytes::<4>(fields, self.src).into();
            record.dst = bytes::<4>(fields, Some(self.dst)).into();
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
    pub(crate) reverse: Option<ReverseFields>,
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

        let totals = has(&[id::TOTAL_PACKETS, id::TOTAL_BYTES, id::INITIATOR_PACKETS, id::INITIATOR_BYTES]);
        // Beside counters of any kind, a packet's length is only one of a flow's keys.
        let ip_length = number(id::TOTAL_LENGTH).or(number(id::TOTAL_LENGTH_V4));
        let is_extended_report = ip_length.is_present() && !has_counters && !totals;
        let single_packet =
            !has(&[id::PACKETS]) && (section.is_some() || has(&[id::FRAME_SIZE]) || is_extended_report);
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
                true if section.is_some() => number(id::FRAME_SIZE).or(number(id::BYTES)),
                true => number(id::FRAME_SIZE).or(number(id::BYTES)).or(ip_length),
                false => number(id::BYTES).or(number(id::LAYER2_BYTES)).or(number(id::FRAME_SIZE)),
            },
            single_packet,
            direction: if is_softflowd(offsets) { Number::default() } else { number(id::DIRECTION) },
            input: number(id::INPUT),
            output: number(id::OUTPUT),
            times: TimeFields::new(format, offsets),
            rate: RateFields::new(offsets),
            section_offset: number(id::SECTION_OFFSET),
            reverse: ReverseFields::new(format, offsets).filter(|_| matches!(headers, Headers::Fields(..))),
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

    /// Adds a record for each row, and returns the numbers of those that describe no packet. A record's
    /// sampling rate is set only if it has one itself.
    pub(crate) fn read(
        &self,
        rows: &Rows,
        header_unix_ms: i64,
        records: &mut Vec<Record>,
        skips: &mut Skips,
    ) -> Vec<usize> {
        let (before, mut void) = (records.len(), Vec::new());
        records.resize(before + rows.len(), Record::default());
        let records = &mut records[before..];
        let mut skip = |row, reason| {
            skips.add(reason, 1);
            void.push(row);
        };
        match self.headers {
            Headers::Fields(first, second) => self.flows(first, second, rows, records),
            Headers::Section(link) => {
                for (row, (record, (fields, section))) in
                    records.iter_mut().zip(rows.with_sections()).enumerate()
                {
                    if let Err(reason) = self.packet_report(link, fields, section, record) {
                        skip(row, reason);
                    }
                }
            }
            Headers::Absent => (0..rows.len()).for_each(|row| skip(row, Skip::NotIp)),
        }
        if self.single_packet {
            records.iter_mut().for_each(|record| (record.packets, record.times) = (1, FlowTimes::AtExport));
        }
        rows.column(self.packets, records, |record, packets| record.packets = packets);
        rows.column(self.input, records, |record, input| record.input = input as u32);
        rows.column(self.output, records, |record, output| record.output = output as u32);
        rows.column(self.direction, records, |record, direction| {
            record.direction = match direction {
                0 => Direction::Ingress,
                1 => Direction::Egress,
                _ => Direction::Unknown,
            }
        });
        if let Some(times) = self.times {
            for (record, fields) in records.iter_mut().zip(rows.iter()) {
                record.times = times.read(fields, header_unix_ms);
            }
        }
        if let Some(rate) = &self.rate {
            for (record, fields) in records.iter_mut().zip(rows.iter()) {
                record.sampling_rate = rate.read(fields);
            }
        }
        void
    }

    fn flows(&self, first: Pair, second: Option<Pair>, rows: &Rows, records: &mut [Record]) {
        for (record, fields) in records.iter_mut().zip(rows.iter()) {
            first.read(fields, record);
        }
        if let Some(second) = second {
            let pairs = records.iter_mut().zip(rows.iter());
            let blank =
                pairs.filter(|(record, _)| record.dst.is_unspecified() && record.src.is_unspecified());
            blank.for_each(|(record, fields)| second.read(fields, record));
        }
        rows.column(self.protocol, records, |record, protocol| record.protocol = protocol as u8);
        rows.column(self.tcp_flags, records, |record, flags| record.tcp_flags = flags as u8);
        rows.column(self.bytes, records, |record, bytes| record.bytes = bytes);

        let [src, dst] =
            self.ports_by_protocol.map_or([self.src_port, self.dst_port], |[src, dst, ..]| [src, dst]);
        let has_ports = src.is_present() && dst.is_present();
        rows.column(src, records, |record, port| record.src_port = port as u16);
        rows.column(dst, records, |record, port| {
            record.dst_port = port as u16;
            record.later_fragment =
                has_ports & looks_like_fragment(record.protocol, record.src_port, port as u16);
        });
        if let Some([.., src, dst]) = &self.ports_by_protocol {
            for (record, fields) in
                records.iter_mut().zip(rows.iter()).filter(|(record, _)| record.protocol == 6)
            {
                (record.src_port, record.dst_port) = (src.read(fields) as u16, dst.read(fields) as u16);
            }
        }
        // Some exporters leave the header's three flag bits in.
        rows.column(self.fragment_offset, records, |record, offset| {
            record.later_fragment = offset & 0x1fff != 0
        });
    }

    fn packet_report(
        &self,
        link: Link,
        fields: &[u8],
        section: &[u8],
        record: &mut Record,
    ) -> Result<(), Skip> {
        if self.section_offset.read(fields) != 0 {
            // It starts somewhere inside the packet, so what looks like an address is not.
            return Err(Skip::Malformed);
        }
        Packet::parse(link, section)?.describe(record);
        record.bytes = self.bytes.get(fields).unwrap_or(record.bytes);
        Ok(())
    }
}
