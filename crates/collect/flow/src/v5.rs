//! NetFlow v5: a 24-byte header, then records of one fixed shape.

use std::net::SocketAddr;
use std::num::NonZeroU32;

use crate::cursor::Cursor;
use crate::record::looks_like_fragment;
use crate::{Datagram, Direction, FlowTimes, Format, Given, Header, Record, StreamId};

const RECORD_LEN: usize = 48;
const HEADER_LEN: usize = 24;
/// The two bits above these name a sampling mode. Some routers leave them zero, and some use them for the rate.
const RATE_BITS: u16 = 0x3fff;

pub(crate) fn header(source: SocketAddr, payload: &[u8]) -> Option<Header> {
    let mut cursor = Cursor(payload);
    let (_version, count) = (cursor.u16()?, cursor.u16()?);
    let (uptime_ms, seconds, nanoseconds) = (cursor.u32()?, cursor.u32()?, cursor.u32()?);
    let (sequence, engine, _sampling) = (cursor.u32()?, cursor.u16()?, cursor.u16()?);
    cursor.take(usize::from(count) * RECORD_LEN)?;
    Some(Header {
        stream: StreamId { source, format: Format::NetflowV5, domain: engine.into(), agent: None, sender: 0 },
        sequence,
        unix_ms: Some(i64::from(seconds) * 1000 + i64::from(nanoseconds / 1_000_000).min(999)),
        uptime_ms: Some(uptime_ms),
    })
}

pub(crate) fn decode(payload: &[u8], out: &mut Datagram) {
    let Some((head, body)) = payload.split_first_chunk::<HEADER_LEN>() else { return };
    let [count, sampling] = [2, 22].map(|at| u16::from_be_bytes([head[at], head[at + 1]]));
    let rate = NonZeroU32::new((sampling & RATE_BITS).into());
    out.higher_rate = may_be_all_rate(sampling).then_some(sampling);
    out.flow_records = count.into();
    out.records.extend(body.as_chunks().0.iter().take(count.into()).map(|bytes| record(bytes, rate)));
}

/// Operators choose round rates, and taking a mode's bits off a round number does not leave one: 20,000 would
/// leave 3,616. Mode 3 does not exist.
fn may_be_all_rate(sampling: u16) -> bool {
    let (mode, rate) = (sampling >> 14, sampling & RATE_BITS);
    let is_round = rate <= 100 || rate.is_power_of_two() || rate % 5 == 0 || rate % 100 == 99;
    mode == 3 || (mode > 0 && (rate == 0 || !is_round))
}

#[inline]
fn record(bytes: &[u8; RECORD_LEN], sampling_rate: Option<NonZeroU32>) -> Record {
    let four = |at: usize| [bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]];
    let u32_at = |at| u32::from_be_bytes(four(at));
    let u16_at = |at: usize| u16::from_be_bytes([bytes[at], bytes[at + 1]]);
    let (src_port, dst_port, protocol) = (u16_at(32), u16_at(34), bytes[38]);
    // pmacct has no template here to be known by, but only a probe gives no next hop and no interface.
    let is_from_probe = bytes[8..16] == [0; 8];
    Record {
        src: four(0).into(),
        dst: four(4).into(),
        input: u16_at(12).into(),
        output: u16_at(14).into(),
        packets: u32_at(16).into(),
        bytes: u32_at(20).into(),
        ip_length: 0,
        given: Given::PORTS.and(Given::IP_BYTES).and(Given::DATAGRAMS_PORTS.when(is_from_probe)),
        times: FlowTimes::Uptime { start_ms: u32_at(24), end_ms: u32_at(28) },
        lacks: None,
        src_port,
        dst_port,
        tcp_flags: bytes[37],
        variant: bytes[39],
        protocol,
        protocol_unknown: protocol == 0,
        later_fragment: looks_like_fragment(protocol, src_port, dst_port),
        sampling_rate,
        direction: Direction::Unknown,
        is_reverse: false,
        is_sampled_whole: false,
        is_suspect: false,
    }
}
