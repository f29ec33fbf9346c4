//! One packet, by the fields that a filter can see.

use std::net::IpAddr;

use serde::Serialize;

use crate::encode::{FRAMING, ports, source, tcp_flags};
use crate::plan::{Format, Look, Plan, Sample, Stream, TCP};

#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct Packet {
    pub src: IpAddr,
    pub dst: IpAddr,
    pub protocol: u8,
    pub src_port: u16,
    pub dst_port: u16,
    /// With the IP header.
    pub length: u16,
    pub flags: u8,
    /// Whether it is a fragment after the first.
    pub fragment: bool,
}

impl Packet {
    /// The packet that a router of this format reports as `sample`.
    pub(crate) fn of(sample: &Sample, format: Format) -> Self {
        Self {
            src: source(sample),
            dst: sample.to,
            protocol: sample.protocol,
            src_port: (ports(sample) >> 16) as u16,
            dst_port: ports(sample) as u16,
            length: sample.size - if format == Format::Sflow { FRAMING } else { 0 },
            flags: tcp_flags(sample),
            fragment: sample.look == Look::Fragment,
        }
    }

    /// A stream's packets in order, without end.
    pub(crate) fn all_of(plan: &Plan, stream: &Stream) -> impl Iterator<Item = Self> {
        let turns = stream.table.iter().cycle().zip(stream.routers.iter().cycle());
        turns.map(|(sample, &router)| Self::of(sample, plan.routers[router].format))
    }

    /// A whole TCP or UDP packet, which ends in `mark`. It has no checksum, since no filter reads that.
    pub(crate) fn bytes(&self, mark: u16) -> Vec<u8> {
        let mut out = match (self.src, self.dst) {
            (IpAddr::V4(src), IpAddr::V4(dst)) => {
                let [high, low] = self.length.to_be_bytes();
                [&[0x45, 0, high, low, 0, 0, 0, 0, 64, self.protocol, 0, 0][..], &src.octets(), &dst.octets()]
                    .concat()
            }
            (IpAddr::V6(src), IpAddr::V6(dst)) => {
                let [high, low] = (self.length - 40).to_be_bytes();
                [&[0x60, 0, 0, 0, high, low, self.protocol, 64][..], &src.octets(), &dst.octets()].concat()
            }
            _ => unreachable!("a sample's source is of its own family"),
        };
        let rest = self.length - out.len() as u16;
        let offset_and_flags = if self.protocol == TCP { 0x5000 | u16::from(self.flags) } else { 0 };
        let words = [self.src_port, self.dst_port, rest, 0, 0, 0, offset_and_flags];
        out.extend(words.into_iter().flat_map(u16::to_be_bytes));
        out.resize(usize::from(self.length) - 2, 0);
        out.extend(mark.to_be_bytes());
        out
    }
}
