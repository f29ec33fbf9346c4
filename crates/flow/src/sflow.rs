//! sFlow v5. Samples, and the records in them, each carry a length, so unknown kinds are stepped over.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;

use crate::cursor::Cursor;
use crate::packet::{Link, Packet};
use crate::{Datagram, Direction, FlowTimes, Format, Header, Record, SampleSource, Skip, StreamId};

const FLOW_SAMPLE: u32 = 1;
const EXPANDED_FLOW_SAMPLE: u32 = 3;

const SAMPLED_HEADER: u32 = 1;
const SAMPLED_ETHERNET: u32 = 2;
const SAMPLED_IPV4: u32 = 3;
const SAMPLED_IPV6: u32 = 4;

pub(crate) fn decode(source: SocketAddr, payload: &[u8], out: &mut Datagram) -> Option<()> {
    let mut cursor = Cursor(payload);
    let _version = cursor.u32()?;
    let agent = match cursor.u32()? {
        0 => None,
        1 => Some(cursor.array::<4>()?.into()),
        2 => Some(cursor.array::<16>()?.into()),
        _ => return None,
    };
    let (domain, sequence, uptime_ms, samples) = (cursor.u32()?, cursor.u32()?, cursor.u32()?, cursor.u32()?);
    let stream = StreamId { source, format: Format::Sflow, domain, agent };
    out.begin(Header { stream, sequence, unix_ms: None, uptime_ms: Some(uptime_ms) });

    for _ in 0..samples {
        let Some((kind, body)) = tagged(&mut cursor) else {
            out.skips.add(Skip::Malformed, 1);
            break;
        };
        if kind != FLOW_SAMPLE && kind != EXPANDED_FLOW_SAMPLE {
            out.skips.add(Skip::NotAFlowSample, 1);
            continue;
        }
        out.flow_records += 1;
        // Filled in where it lies, since moving a record that was just written stalls the processor.
        let record = out.records.push_mut(Record::default());
        let read = flow_sample(body, kind == EXPANDED_FLOW_SAMPLE, &mut out.sample_sources, record);
        if let Err(reason) = read.unwrap_or(Err(Skip::Malformed)) {
            out.records.pop();
            out.skips.add(reason, 1);
        }
    }
    Some(())
}

/// A kind (enterprise and format in one word), then a body with its length.
#[inline]
fn tagged<'a>(cursor: &mut Cursor<'a>) -> Option<(u32, Cursor<'a>)> {
    Some((cursor.u32()?, Cursor(opaque(cursor)?)))
}

/// XDR's bytes of variable length, which are padded to a multiple of four.
#[inline]
fn opaque<'a>(cursor: &mut Cursor<'a>) -> Option<&'a [u8]> {
    let len = cursor.u32()? as usize;
    let bytes = cursor.take(len)?;
    cursor.take(len.wrapping_neg() % 4);
    Some(bytes)
}

/// A type and a value: two words in an expanded sample, else one with the value in its low bits.
#[inline]
fn typed(cursor: &mut Cursor, expanded: bool, value_bits: u32) -> Option<(u32, u32)> {
    let word = cursor.u32()?;
    Some(if expanded { (word, cursor.u32()?) } else { (word >> value_bits, word & ((1 << value_bits) - 1)) })
}

/// An interface's index, or zero for a discard, several interfaces or the device itself.
#[inline]
fn interface(cursor: &mut Cursor, expanded: bool) -> Option<u32> {
    const DEVICE_ITSELF: u32 = 0x3fff_ffff;
    let (format, value) = typed(cursor, expanded, 30)?;
    Some(if format == 0 && value != DEVICE_ITSELF { value } else { 0 })
}

#[inline]
fn flow_sample(
    mut cursor: Cursor,
    expanded: bool,
    sources: &mut Vec<SampleSource>,
    record: &mut Record,
) -> Option<Result<(), Skip>> {
    let _sequence = cursor.u32()?;
    let (source_type, source_index) = typed(&mut cursor, expanded, 24)?;
    let (rate, _pool, drops) = (cursor.u32()?, cursor.u32()?, cursor.u32()?);
    let (input, output) = (interface(&mut cursor, expanded)?, interface(&mut cursor, expanded)?);
    sources.push(SampleSource { id: u64::from(source_type) << 32 | u64::from(source_index), drops });

    let source_is = |interface| source_type == 0 && source_index != 0 && source_index == interface;
    record.direction = match (source_is(input), source_is(output)) {
        (true, _) => Direction::Ingress,
        (false, true) => Direction::Egress,
        (false, false) => Direction::Unknown,
    };
    (record.sampling_rate, record.input, record.output) = (NonZeroU32::new(rate), input, output);
    (record.packets, record.times) = (1, FlowTimes::AtExport);
    sampled_packet(cursor, record)
}

/// The one packet that a sample's records describe. A raw header is preferred to the agent's reading of it.
#[inline]
fn sampled_packet(mut cursor: Cursor, record: &mut Record) -> Option<Result<(), Skip>> {
    let mut packet = Err(Skip::NotIp);
    let mut frame_len = None;
    for _ in 0..cursor.u32()? {
        let (kind, mut body) = tagged(&mut cursor)?;
        match kind {
            SAMPLED_HEADER => {
                let (protocol, len, _stripped) = (body.u32()?, body.u32()?, body.u32()?);
                // Zero stands for unknown.
                frame_len = Some(len).filter(|len| *len > 0).or(frame_len);
                let header = opaque(&mut body)?;
                match link(protocol).and_then(|link| Packet::parse(link, header)) {
                    Ok(parsed) => {
                        parsed.describe(record);
                        record.bytes = frame_len.map_or(record.bytes, u64::from);
                        return Some(Ok(()));
                    }
                    Err(reason) => packet = packet.or(Err(reason)),
                }
            }
            SAMPLED_ETHERNET => frame_len = frame_len.or(body.u32().filter(|len| *len > 0)),
            SAMPLED_IPV4 if packet.is_err() => packet = Ok(sampled_ip::<4>(body, record)?),
            SAMPLED_IPV6 if packet.is_err() => packet = Ok(sampled_ip::<16>(body, record)?),
            _ => {}
        }
    }
    record.bytes = frame_len.map_or(record.bytes, u64::from);
    Some(packet)
}

fn link(header_protocol: u32) -> Result<Link, Skip> {
    match header_protocol {
        1 => Ok(Link::Ethernet),
        7 | 14 => Ok(Link::Ppp),
        10..=12 => Ok(Link::Ip),
        13 => Ok(Link::Mpls),
        _ => Err(Skip::NotIp),
    }
}

fn sampled_ip<const ADDRESS_LEN: usize>(mut cursor: Cursor, record: &mut Record) -> Option<()>
where
    IpAddr: From<[u8; ADDRESS_LEN]>,
{
    *record = Record {
        bytes: cursor.u32()?.into(),
        protocol: cursor.u32()? as u8,
        src: cursor.array::<ADDRESS_LEN>()?.into(),
        dst: cursor.array::<ADDRESS_LEN>()?.into(),
        src_port: cursor.u32()? as u16,
        dst_port: cursor.u32()? as u16,
        tcp_flags: cursor.u32()? as u8,
        ..*record
    };
    Some(())
}
