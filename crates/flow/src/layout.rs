//! A flow template, compiled: where each part of a [`Record`] lies.
//!
//! A set is read a field at a time, through all its records. What the template lacks, or gives in one of
//! several ways, is then decided once for the set and not for each record.

use crate::field::{Number, Offsets, Placed, Rows, id};
use crate::packet::Link;
use crate::rates::RateFields;
use crate::record::looks_like_fragment;
use crate::reverse::ReverseFields;
use crate::sampled::{self, Transport};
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
    /// Nowhere, for this reason.
    Absent(Skip),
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
    out_packets: Number,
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
    pub(crate) sequence: Number,
    pub(crate) boot_time: Number,
    /// Why this template's records lack a counter, if they do.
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
        // Out counters are never added, since some routers repeat the others in them. Alone they are the flow's own.
        let is_outbound = !has_counters && section.is_none() && has(&[id::OUT_PACKETS, id::OUT_BYTES]);
        let [packets, bytes] =
            if is_outbound { [id::OUT_PACKETS, id::OUT_BYTES] } else { [id::PACKETS, id::BYTES] };
        let has_counters = has_counters || is_outbound;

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
            (_, None)
                if !has_counters
                    || (has(&[id::SRC_MAC, id::DST_MAC]) && !has(&[id::PROTOCOL, id::SRC_V4])) =>
            {
                Headers::Absent(Skip::NotIp)
            }
            (_, None) => Headers::Absent(Skip::Unreadable),
        };

        let totals = has(&[id::TOTAL_PACKETS, id::TOTAL_BYTES, id::INITIATOR_PACKETS, id::INITIATOR_BYTES]);
        // Beside counters of any kind, a packet's length is only one of a flow's keys.
        let ip_length = number(id::TOTAL_LENGTH).or(number(id::TOTAL_LENGTH_V4));
        let is_extended_report = ip_length.is_present() && !has_counters && !totals;
        let single_packet =
            !has(&[packets]) && (section.is_some() || has(&[id::FRAME_SIZE]) || is_extended_report);
        let bytes = match single_packet {
            true if section.is_some() => number(id::FRAME_SIZE).or(number(bytes)),
            true => number(id::FRAME_SIZE).or(number(bytes)).or(ip_length),
            false => number(bytes).or(number(id::LAYER2_BYTES)).or(number(id::FRAME_SIZE)),
        };
        let is_counted = single_packet || (has(&[packets]) && (bytes.is_present() || section.is_some()));
        let is_event = !has_counters && has(&[id::NAT_EVENT, id::FIREWALL_EVENT, id::OLD_FIREWALL_EVENT]);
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
            packets: number(packets),
            bytes,
            out_packets: if is_outbound || single_packet {
                Number::default()
            } else {
                number(id::OUT_PACKETS)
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
            sequence: number(id::SELECTION_SEQUENCE),
            uncounted: (!is_counted).then_some(match (totals && !has_counters, is_event) {
                (true, _) => Skip::TotalsOnly,
                (_, true) => Skip::Event,
                _ => Skip::NoCounters,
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
            Headers::Absent(reason) => (0..rows.len()).for_each(|row| skip(row, reason)),
        }
        if self.single_packet {
            records.iter_mut().for_each(|record| (record.packets, record.times) = (1, FlowTimes::AtExport));
        }
        rows.column(self.packets, records, |record, packets| record.packets = packets);
        // Whether these went to the record's destination or came from it depends on the vendor.
        if self.out_packets.is_present() {
            let pairs = records.iter().zip(rows.iter());
            let unread =
                pairs.filter(|(record, fields)| record.packets == 0 && self.out_packets.read(fields) > 0);
            skips.add(Skip::NoCounters, unread.count() as u32);
        }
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
        // A flow mask without the protocol leaves it zero. So does a router that stops at IPv6's first extension.
        for (record, fields) in records.iter_mut().zip(rows.iter()) {
            record.protocol = self.protocol.read(fields) as u8;
            record.protocol_unknown = record.protocol == 0;
        }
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
        // The bytes of several packets say nothing of one frame.
        let bytes = self.bytes.get(fields).filter(|bytes| *bytes > 0);
        let is_one = self.packets.read(fields) <= 1;
        if sampled::describe(link, section, bytes.filter(|_| is_one), record)? == Transport::Cut {
            let [src_port, dst_port] = [self.src_port, self.dst_port].map(|port| port.read(fields) as u16);
            let [protocol, tcp_flags] = [self.protocol, self.tcp_flags].map(|field| field.read(fields) as u8);
            sampled::take_transport(&Record { protocol, src_port, dst_port, tcp_flags, ..*record }, record);
        }
        if !is_one {
            record.bytes = bytes.unwrap_or(record.bytes.saturating_mul(self.packets.read(fields)));
        }
        Ok(())
    }
}
