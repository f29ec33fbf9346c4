//! sFlow v5. Samples, and the records in them, each carry a length, so unknown kinds are stepped over.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU32;

use crate::cursor::Cursor;
use crate::packet::{Link, not_ip};
use crate::sampled::{self, Transport};
use crate::{Datagram, Direction, FlowTimes, Format, Given, Header, Record, SampleSource, Skip, StreamId};

const FLOW_SAMPLE: u32 = 1;
const EXPANDED_FLOW_SAMPLE: u32 = 3;

const SAMPLED_HEADER: u32 = 1;
const SAMPLED_ETHERNET: u32 = 2;
const SAMPLED_IPV4: u32 = 3;
const SAMPLED_IPV6: u32 = 4;

/// A raw header's protocol.
const ETHERNET: u32 = 1;

const SAMPLE: Record = Record { packets: 1, times: FlowTimes::AtExport, ..Record::EMPTY };

/// In place of an interface.
const DEVICE_ITSELF: u32 = 0x3fff_ffff;

#[inline]
pub(crate) fn header(source: SocketAddr, payload: &[u8]) -> Option<Header> {
    let mut cursor = Cursor(payload);
    let agent = agent(&mut cursor)?;
    let (domain, sequence, uptime_ms, _samples) =
        (cursor.u32()?, cursor.u32()?, cursor.u32()?, cursor.u32()?);
    let stream = StreamId { source, format: Format::Sflow, domain, agent, sender: 0 };
    Some(Header { stream, sequence, unix_ms: None, uptime_ms: Some(uptime_ms) })
}

/// Reads the version, and the agent's address if it gives one.
#[inline]
fn agent(cursor: &mut Cursor) -> Option<Option<IpAddr>> {
    let _version = cursor.u32()?;
    match cursor.u32()? {
        0 => Some(None),
        1 => Some(Some(cursor.array::<4>()?.into())),
        2 => Some(Some(cursor.array::<16>()?.into())),
        _ => None,
    }
}

/// A frame that is not of routed IP counts towards its link, if its length can be true.
const SHORTEST_FRAME: u64 = 20;
const LONGEST_FRAME: u64 = 65_535;

pub(crate) fn decode(payload: &[u8], out: &mut Datagram) {
    let mut cursor = Cursor(payload);
    let samples = agent(&mut cursor).and_then(|_| cursor.take(12)).and_then(|_| cursor.u32());
    for _ in 0..samples.unwrap_or(0) {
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
        let record = out.records.push_mut(SAMPLE);
        let read = flow_sample(body, kind == EXPANDED_FLOW_SAMPLE, &mut out.sample_sources, record);
        if let Err(reason) = read.unwrap_or(Err(Skip::Malformed)) {
            out.records.pop_if(|it| reason != Skip::NotIp || it.is_routed());
            out.skips.add(reason, 1);
        }
    }
}

/// A kind (enterprise and format in one word), then a body with its length.
#[inline(always)]
fn tagged<'a>(cursor: &mut Cursor<'a>) -> Option<(u32, Cursor<'a>)> {
    let [kind, len] = cursor.words()?;
    Some((kind, Cursor(opaque(cursor, len)?)))
}

/// XDR's bytes of variable length, which are padded to a multiple of four.
#[inline(always)]
fn opaque<'a>(cursor: &mut Cursor<'a>, len: u32) -> Option<&'a [u8]> {
    let bytes = cursor.take(len as usize)?;
    if !len.is_multiple_of(4) {
        cursor.take(len.wrapping_neg() as usize % 4);
    }
    Some(bytes)
}

/// An interface's index, [`DEVICE_ITSELF`], or zero for a discard or several interfaces.
#[inline(always)]
fn interface(format: u32, value: u32) -> u32 {
    match (format, value) {
        // An expanded sample may set all of its 32 bits, as a compact one sets its 30.
        (0, u32::MAX) => DEVICE_ITSELF,
        (0, index) => index,
        _ => 0,
    }
}

#[inline(always)]
fn flow_sample(
    mut cursor: Cursor,
    expanded: bool,
    sources: &mut Vec<SampleSource>,
    record: &mut Record,
) -> Option<Result<(), Skip>> {
    // A compact sample has a type and its value in one word.
    let [sequence, source_type, source_index, rate, pool, drops, input, output] = if expanded {
        let [sequence, kind, index, rate, pool, drops, from, input, to, output] = cursor.words()?;
        [sequence, kind, index, rate, pool, drops, interface(from, input), interface(to, output)]
    } else {
        let [sequence, source, rate, pool, drops, input, output] = cursor.words()?;
        let [input, output] = [interface(input >> 30, input), interface(output >> 30, output)];
        [sequence, source >> 24, source & 0xff_ffff, rate, pool, drops, input, output]
    };
    let id = u64::from(source_type) << 32 | u64::from(source_index);
    let source = sources.push_mut(SampleSource { id, drops, sequence, pool, rate, has_record: true });

    let source_is = |interface| source_type == 0 && source_index != 0 && source_index == interface;
    record.direction = match (source_is(input), source_is(output)) {
        (true, _) => Direction::Ingress,
        (false, true) => Direction::Egress,
        // A Linux router sees a packet once as it comes in to the device, and once as it leaves.
        (false, false) => match (input, output) {
            (0 | DEVICE_ITSELF, 0 | DEVICE_ITSELF) => Direction::Unknown,
            (_, DEVICE_ITSELF) => Direction::Ingress,
            (DEVICE_ITSELF, _) => Direction::Egress,
            _ => Direction::Unknown,
        },
    };
    let [input, output] = [input, output].map(|index| if index == DEVICE_ITSELF { 0 } else { index });
    (record.sampling_rate, record.input, record.output) = (NonZeroU32::new(rate), input, output);
    if describe_ethernet_header(cursor, record) == Some(true) {
        return Some(Ok(()));
    }
    let read = sampled_packet(cursor, record);
    source.has_record = read == Some(Ok(())) || (read == Some(Err(Skip::NotIp)) && !record.is_routed());
    read
}

/// A short way through the records of nearly every sample. Returns whether the first that tells of the packet is the raw header
/// of an Ethernet frame, and leaves nothing to ask of the others.
#[inline(always)]
fn describe_ethernet_header(mut cursor: Cursor, record: &mut Record) -> Option<bool> {
    for _ in 0..cursor.u32()? {
        let (kind, mut body) = tagged(&mut cursor)?;
        if (SAMPLED_HEADER..=SAMPLED_IPV6).contains(&kind) {
            let [protocol, frame_len, _stripped, len] = body.words()?;
            let frame = body
                .take(len as usize)
                .filter(|_| (kind, protocol) == (SAMPLED_HEADER, ETHERNET) && frame_len > 0)?;
            let transport = sampled::describe(Link::Ethernet, frame, Some(frame_len.into()), record);
            return Some(transport == Ok(Transport::Whole) && !record.is_suspect);
        }
    }
    None
}

/// The one packet that a sample's records describe. A raw header is preferred to the agent's reading of it, which
/// supplies what the header lacks.
#[inline(never)]
fn sampled_packet(mut cursor: Cursor, record: &mut Record) -> Option<Result<(), Skip>> {
    let (mut header, mut reading, mut frame_len) = (Err(Skip::Unreadable), None, None);
    // Zero stands for unknown.
    let known = |len: u32| (len > 0).then_some(u64::from(len));
    for _ in 0..cursor.u32()? {
        let (kind, mut body) = tagged(&mut cursor)?;
        match kind {
            SAMPLED_HEADER if header.is_err() => {
                let [protocol, len, _stripped, sampled_len] = body.words()?;
                frame_len = known(len).or(frame_len);
                let bytes = opaque(&mut body, sampled_len)?;
                header = link(protocol).and_then(|link| sampled::describe(link, bytes, frame_len, record));
                if header == Ok(Transport::Whole) && !record.is_suspect {
                    return Some(Ok(()));
                }
            }
            SAMPLED_ETHERNET => {
                frame_len = frame_len.or(body.u32().and_then(known));
                // Its two addresses come before the type.
                let ether_type =
                    body.take(16).and_then(|_| body.u32()).filter(|_| header == Err(Skip::Unreadable));
                header = ether_type.map_or(header, |ether_type| Err(not_ip(ether_type as u16)));
            }
            SAMPLED_IPV4 if reading.is_none() => reading = Some(sampled_ip::<4>(body, record)?),
            SAMPLED_IPV6 if reading.is_none() => reading = Some(sampled_ip::<16>(body, record)?),
            _ => {}
        }
    }
    match (header, reading) {
        (Ok(transport), Some(reading)) if (reading.src, reading.dst) == (record.src, record.dst) => {
            if transport == Transport::Cut {
                sampled::take_transport(&reading, record);
            }
            // Two lengths against one show that the frame's is the wrong one.
            record.is_suspect &= record.bytes.abs_diff(reading.bytes) > sampled::LINK_BYTES;
        }
        (Ok(_), _) => {}
        (Err(_), Some(reading)) => {
            let bytes = frame_len.unwrap_or(reading.bytes);
            let is_suspect = bytes + sampled::LINK_BYTES < reading.bytes;
            *record = Record { bytes: if is_suspect { reading.bytes } else { bytes }, is_suspect, ..reading };
        }
        (Err(reason), None) => {
            if let (Skip::NotIp, Some(bytes @ SHORTEST_FRAME..=LONGEST_FRAME)) = (reason, frame_len) {
                let Record { direction, sampling_rate, input, output, .. } = *record;
                let (src, dst) = (Record::UNROUTED, Record::UNROUTED);
                *record = Record {
                    src,
                    dst,
                    protocol: u8::MAX,
                    bytes,
                    direction,
                    sampling_rate,
                    input,
                    output,
                    ..SAMPLE
                };
            }
            return Some(Err(reason));
        }
    }
    Some(Ok(()))
}

fn link(header_protocol: u32) -> Result<Link, Skip> {
    match header_protocol {
        ETHERNET => Ok(Link::Ethernet),
        7 | 14 => Ok(Link::Ppp),
        10..=12 => Ok(Link::Ip),
        13 => Ok(Link::Mpls),
        _ => Err(Skip::Unreadable),
    }
}

fn sampled_ip<const ADDRESS_LEN: usize>(mut cursor: Cursor, record: &Record) -> Option<Record>
where
    IpAddr: From<[u8; ADDRESS_LEN]>,
{
    Some(Record {
        bytes: cursor.u32()?.into(),
        protocol: cursor.u32()? as u8,
        src: cursor.array::<ADDRESS_LEN>()?.into(),
        dst: cursor.array::<ADDRESS_LEN>()?.into(),
        src_port: cursor.u32()? as u16,
        dst_port: cursor.u32()? as u16,
        tcp_flags: cursor.u32()? as u8,
        // Some agents give the frame's length here.
        ip_length: 0,
        given: Given::PORTS,
        ..*record
    })
}
