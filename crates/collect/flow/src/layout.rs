//! A flow template, compiled: where each part of a [`Record`] lies.
//!
//! The fields that most templates have are read in one pass over a set, with no branch: one that is absent reads as
//! zero. The times and each rarer feature take a pass of their own, and cost nothing where the template lacks them.

use std::net::IpAddr;
use std::num::NonZeroU32;

use crate::field::{Number, Offsets, Placed, Row, Rows, bytes_at, id};
use crate::packet::Link;
use crate::rates::RateFields;
use crate::record::{is_unknown_protocol, looks_like_fragment};
use crate::reverse::ReverseFields;
use crate::sampled::{self, Transport};
use crate::times::TimeFields;
use crate::{Datagram, Direction, FlowTimes, Format, Given, Record, Skip, Skips};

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
    fn read<const N: usize>(self, fields: &Row) -> [IpAddr; 2]
    where
        IpAddr: From<[u8; N]>,
    {
        [self.src.map_or([0; N], |src| bytes_at(fields, src)).into(), bytes_at(fields, self.dst).into()]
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
    /// Some templates give TCP's ports fields of their own. The two above are then UDP's.
    tcp_ports: Option<[Number; 2]>,
    /// It has none of the rarer features.
    is_plain: bool,
    tcp_flags: Number,
    /// The flow's other keys: see [`Record::variant`].
    variants: [Number; 3],
    fragment_offset: Number,
    given: Given,
    packets: Number,
    bytes: Number,
    out_packets: Number,
    /// Each record is one sampled packet, whatever counters it has.
    single_packet: bool,
    direction: Number,
    input: Number,
    output: Number,
    times: Option<TimeFields>,
    pub(crate) rate: Option<RateFields>,
    section_offset: Number,
    pub(crate) reverse: Option<ReverseFields>,
    pub(crate) has_field_34: bool,
    pub(crate) sampler: Number,
    pub(crate) sequence: Number,
    pub(crate) boot_time: Number,
    /// Why this template's records lack a counter, if they do.
    pub(crate) uncounted: Option<Skip>,
}

/// See [`Record::variant`].
#[inline(always)]
fn variant(keys: [u64; 3]) -> u8 {
    keys.iter().fold(0, |all: u8, key| all.wrapping_mul(31) ^ (key ^ key >> 8) as u8)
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

/// pmacct's `nfprobe` tracks fragments. Every one of its templates has these fields after its two times.
fn is_nfprobe(offsets: &Offsets) -> bool {
    const RUN: [u16; 6] = [id::BYTES, id::PACKETS, id::IP_VERSION, id::INPUT, id::OUTPUT, id::DIRECTION];
    offsets.0.iter().skip(2).take(RUN.len()).map(|field| field.id).eq(RUN)
}

impl FlowLayout {
    pub(crate) fn times_count_back(&self) -> bool {
        self.times.as_ref().is_some_and(TimeFields::count_back)
    }

    pub(crate) fn may_have_uptimes(&self) -> bool {
        self.times.as_ref().is_some_and(TimeFields::are_uptimes) || self.reverse.is_some()
    }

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
        let are_ip_bytes = match single_packet {
            true => section.is_none() && !has(&[id::FRAME_SIZE]),
            false => has(&[bytes]) && matches!(headers, Headers::Fields(..)),
        };
        let bytes = match single_packet {
            true if section.is_some() => number(id::FRAME_SIZE).or(number(bytes)),
            true => number(id::FRAME_SIZE).or(number(bytes)).or(ip_length),
            false => number(bytes).or(number(id::LAYER2_BYTES)).or(number(id::FRAME_SIZE)),
        };
        let is_counted = single_packet || (has(&[packets]) && (bytes.is_present() || section.is_some()));
        let is_event = !has_counters && has(&[id::NAT_EVENT, id::FIREWALL_EVENT, id::OLD_FIREWALL_EVENT]);
        let by_protocol = [id::UDP_SRC_PORT, id::UDP_DST_PORT, id::TCP_SRC_PORT, id::TCP_DST_PORT];
        let by_protocol = !has(&[id::SRC_PORT, id::DST_PORT]) && has(&by_protocol);
        let ports =
            if by_protocol { [id::UDP_SRC_PORT, id::UDP_DST_PORT] } else { [id::SRC_PORT, id::DST_PORT] };
        let (rate, has_out_packets) =
            (RateFields::new(offsets), !is_outbound && !single_packet && has(&[id::OUT_PACKETS]));
        let times = TimeFields::new(format, offsets);
        let given = (Given::SRC_PORT.when(has(&[ports[0]])).and(Given::DST_PORT.when(has(&[ports[1]]))))
            .and(Given::FRAGMENT.when(has(&[id::FRAGMENT_OFFSET])))
            .and(Given::DATAGRAMS_PORTS.when(is_nfprobe(offsets)))
            .and(Given::IP_BYTES.when(are_ip_bytes));
        Self {
            headers,
            is_plain: matches!(headers, Headers::Fields(_, None))
                && !by_protocol
                && times.is_none_or(|times| times.is_plain())
                && rate.is_none()
                && !has_out_packets,
            protocol: number(id::PROTOCOL),
            src_port: number(ports[0]),
            dst_port: number(ports[1]),
            tcp_ports: by_protocol.then(|| [id::TCP_SRC_PORT, id::TCP_DST_PORT].map(number)),
            tcp_flags: number(id::TCP_FLAGS),
            variants: [(id::TOS, id::DSCP), (id::VLAN, id::DOT1Q_VLAN), (id::ICMP_TYPE, id::ICMP_TYPE_V6)]
                .map(|(usual, other)| number(usual).or(number(other))),
            fragment_offset: number(id::FRAGMENT_OFFSET),
            given,
            packets: number(packets),
            bytes,
            out_packets: if has_out_packets { number(id::OUT_PACKETS) } else { Number::default() },
            single_packet,
            direction: if is_softflowd(offsets) { Number::default() } else { number(id::DIRECTION) },
            input: number(id::INPUT),
            output: number(id::OUTPUT),
            times,
            rate,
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

    /// Adds a record for each row, and returns the numbers of those that describe no packet. A record that has no
    /// sampling rate of its own gets `rate`.
    #[inline]
    pub(crate) fn read(&self, rows: &Rows, rate: Option<NonZeroU32>, out: &mut Datagram) -> Vec<usize> {
        let (before, header_unix_ms) = (out.records.len(), out.header.unix_ms.unwrap_or(0));
        let records = &mut out.records;
        match self.headers {
            Headers::Fields(pair @ Pair { v6: false, .. }, _) => {
                self.flows(rows, rate, records, move |fields| pair.read::<4>(fields))
            }
            Headers::Fields(pair, _) => {
                self.flows(rows, rate, records, move |fields| pair.read::<16>(fields))
            }
            _ => self.flows(rows, rate, records, |_| [Record::default().dst; 2]),
        }
        if self.is_plain {
            Vec::new()
        } else {
            self.read_rarer_fields(rows, header_unix_ms, &mut out.records[before..], &mut out.skips)
        }
    }

    #[inline(never)]
    fn flows(
        &self,
        rows: &Rows,
        sampling_rate: Option<NonZeroU32>,
        records: &mut Vec<Record>,
        addresses: impl Fn(&Row) -> [IpAddr; 2],
    ) {
        let untimed = if self.single_packet { FlowTimes::AtExport } else { FlowTimes::Unknown };
        let has_offset = self.fragment_offset.is_present();
        let goes_by_ports = !has_offset && self.src_port.is_present() && self.dst_port.is_present();
        let directions = match self.direction.is_present() {
            true => [Direction::Ingress, Direction::Egress, Direction::Unknown],
            false => [Direction::Unknown; 3],
        };
        let before = records.len();
        records.resize(
            before + rows.len(),
            Record { given: self.given, sampling_rate, times: untimed, ..Record::default() },
        );
        let records = &mut records[before..];
        // Each field is stored as soon as it is read. A record that is made whole and then stored needs more registers than there are.
        for (record, fields) in records.iter_mut().zip(rows.iter()) {
            [record.src, record.dst] = addresses(fields);
            record.protocol = self.protocol.read(fields) as u8;
            record.protocol_unknown = is_unknown_protocol(record.protocol, record.dst);
            record.src_port = self.src_port.read(fields) as u16;
            record.dst_port = self.dst_port.read(fields) as u16;
            // Some exporters leave the header's three flag bits in the offset.
            record.later_fragment = (self.fragment_offset.read(fields) & 0x1fff != 0)
                | (goes_by_ports & looks_like_fragment(record.protocol, record.src_port, record.dst_port));
            record.tcp_flags = self.tcp_flags.read(fields) as u8;
            record.variant = variant([self.variants[0].read(fields), 0, 0]);
            record.packets = self.packets.read(fields) | u64::from(self.single_packet);
            record.bytes = self.bytes.read(fields);
            record.direction = directions[self.direction.read(fields).min(2) as usize];
            record.input = self.input.read(fields) as u32;
            record.output = self.output.read(fields) as u32;
        }
        if self.variants[1..].iter().any(|key| key.is_present()) {
            for (record, fields) in records.iter_mut().zip(rows.iter()) {
                record.variant = variant(self.variants.map(|key| key.read(fields)));
            }
        }
        self.times.iter().for_each(|times| times.read_plain(rows, records));
    }

    fn read_rarer_fields(
        &self,
        rows: &Rows,
        header_unix_ms: i64,
        records: &mut [Record],
        skips: &mut Skips,
    ) -> Vec<usize> {
        let mut void = Vec::new();
        for (row, (record, fields)) in records.iter_mut().zip(rows.iter()).enumerate() {
            let read = match self.headers {
                Headers::Fields(_, second) => {
                    self.complete_flow(second, fields, record);
                    Ok(())
                }
                Headers::Section(link) => self.packet_report(link, fields, rows.sections()[row], record),
                Headers::Absent(reason) => Err(reason),
            };
            if let Err(reason) = read {
                skips.add(reason, 1);
                void.push(row);
            }
            // Whether these went to the record's destination or came from it depends on the vendor.
            skips.add(Skip::NoCounters, u32::from(record.packets == 0 && self.out_packets.read(fields) > 0));
            if let Some(times) = &self.times {
                record.times = times.read(fields, header_unix_ms);
                record.lacks =
                    times.lacks.filter(|_| matches!(self.headers, Headers::Fields(..)) && record.packets > 1);
            }
            if let Some(rate) = &self.rate {
                record.sampling_rate = rate.read(fields).or(record.sampling_rate);
            }
        }
        void
    }

    #[inline]
    fn complete_flow(&self, second: Option<Pair>, fields: &Row, record: &mut Record) {
        if let Some(pair) = second.filter(|_| record.dst.is_unspecified() && record.src.is_unspecified()) {
            [record.src, record.dst] = if pair.v6 { pair.read::<16>(fields) } else { pair.read::<4>(fields) };
            record.protocol_unknown = is_unknown_protocol(record.protocol, record.dst);
        }
        if let Some([src, dst]) = self.tcp_ports.filter(|_| record.protocol == 6) {
            (record.src_port, record.dst_port) = (src.read(fields) as u16, dst.read(fields) as u16);
            record.given = (record.given.without(Given::PORTS))
                .and(Given::SRC_PORT.when(src.is_present()).and(Given::DST_PORT.when(dst.is_present())));
        }
    }

    fn packet_report(
        &self,
        link: Link,
        fields: &Row,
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
            // The other packets' lengths are not known.
            record.ip_length = 0;
            record.bytes = bytes.unwrap_or(record.bytes.saturating_mul(self.packets.read(fields)));
        }
        Ok(())
    }
}
