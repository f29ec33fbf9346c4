//! The other way of a two-way flow (RFC 5103).
//!
//! What a customer downloads is the reverse of a flow that it began. Left out, it would be missing from windows
//! that are called complete.

use crate::field::{Number, Offsets, Placed, Rows, id};
use crate::times::TimeFields;
use crate::{Direction, FlowTimes, Format, Record};

#[derive(Clone, Copy, Debug)]
pub(crate) struct ReverseFields {
    packets: Number,
    bytes: Number,
    tcp_flags: Number,
    /// Without times of its own, it shares those of the forward way.
    times: Option<TimeFields>,
}

impl ReverseFields {
    /// v9 has no enterprise fields, so there the same IDs are some vendor's.
    pub(crate) fn new(format: Format, offsets: &Offsets) -> Option<Self> {
        let [packets, bytes, tcp_flags] =
            [id::REVERSE_PACKETS, id::REVERSE_BYTES, id::REVERSE_TCP_FLAGS].map(|id| offsets.number(id));
        let mirrored = offsets
            .0
            .iter()
            .filter_map(|field| Some(Placed { id: field.id.checked_sub(id::REVERSE)?, ..*field }));
        let times = TimeFields::new(format, &Offsets(mirrored.collect()));
        (format == Format::Ipfix && packets.is_present()).then_some(Self { packets, bytes, tcp_flags, times })
    }

    /// Adds a record for each row that had traffic the other way. `records` must end with those of the rows.
    pub(crate) fn append(&self, rows: &Rows, header_unix_ms: i64, records: &mut Vec<Record>) {
        for (index, fields) in (records.len() - rows.len()..).zip(rows.iter()) {
            let forward = records[index];
            let own = self.times.map(|times| (times.read(fields, header_unix_ms), times.lacks));
            let (times, lacks) = own
                .filter(|(times, _)| *times != FlowTimes::Unknown)
                .unwrap_or((forward.times, forward.lacks));
            let reverse = Record {
                times,
                lacks,
                src: forward.dst,
                dst: forward.src,
                src_port: forward.dst_port,
                dst_port: forward.src_port,
                tcp_flags: self.tcp_flags.read(fields) as u8,
                packets: self.packets.read(fields),
                bytes: self.bytes.read(fields),
                direction: match forward.direction {
                    Direction::Ingress => Direction::Egress,
                    Direction::Egress => Direction::Ingress,
                    Direction::Unknown => Direction::Unknown,
                },
                input: forward.output,
                output: forward.input,
                is_reverse: true,
                ..forward
            };
            records.extend((reverse.packets > 0).then_some(reverse));
        }
    }
}
