//! sFlow v5: flow samples that each hold the first 128 bytes of an Ethernet frame.

use std::net::{IpAddr, Ipv4Addr};

use floodwall_model::{Protocol, Time};

use super::{Boot, DATAGRAM_MAX, Encoder, INPUT_INTERFACE, OUTPUT_INTERFACE, Record, put};
use crate::packet::{CHECKSUM_LEN, Packet};
use crate::profile::Profile;

const CAPTURE_MAX: u16 = 128;
const HEADER_LEN: usize = 28;
/// A flow sample's own fields, and those of its raw-header record.
const SAMPLE_FIXED_LEN: usize = 64;
const MAC_ADDRESSES: [u8; 12] = [2, 0, 0, 0, 0, 2, 2, 0, 0, 0, 0, 1];

pub(super) struct Sflow {
    agent: Ipv4Addr,
    sampling: u32,
    boot: Boot,
    datagrams_sent: u32,
    samples_taken: u32,
    /// The packets that they were taken from.
    pool: u32,
    samples: Vec<u8>,
    waiting: u32,
    /// A sample has no time but its datagram's, so a datagram holds samples of one moment.
    sampled_at: Time,
}

impl Sflow {
    pub(super) fn new(profile: &Profile, boot: Boot) -> Self {
        Self {
            agent: profile.address,
            sampling: profile.sampling,
            boot,
            datagrams_sent: 0,
            samples_taken: 0,
            pool: 0,
            samples: Vec::new(),
            waiting: 0,
            sampled_at: Time::default(),
        }
    }
}

#[inline]
fn put_words<const N: usize>(out: &mut Vec<u8>, words: &[u32; N]) {
    out.extend_from_slice(words.map(u32::to_be_bytes).as_flattened());
}

/// Appends a frame's headers. Checksums are left zero, as under offload.
fn put_headers(out: &mut Vec<u8>, packet: &Packet) {
    const IPV6_FRAGMENT_HEADER: u8 = 44;
    let (protocol, offset) = (packet.ip_protocol(), packet.fragment_offset());
    let payload_len = (packet.size - if packet.dst.is_ipv4() { 20 } else { 40 }).to_be_bytes();
    put!(out, MAC_ADDRESSES);
    match packet.dst {
        IpAddr::V4(dst) => {
            put!(out, [0x08, 0x00, 0x45, 0], packet.size.to_be_bytes(), [0, 0], offset.to_be_bytes());
            put!(out, [64, protocol, 0, 0], packet.src_v4(), dst.octets());
        }
        IpAddr::V6(dst) => {
            let next = if offset > 0 { IPV6_FRAGMENT_HEADER } else { protocol };
            put!(out, [0x86, 0xdd, 0x60, 0, 0, 0], payload_len, [next, 64], packet.src_v6(), dst.octets());
            if offset > 0 {
                put!(out, [protocol, 0], (offset << 3).to_be_bytes(), [0; 4]);
            }
        }
    }
    match packet.protocol {
        Protocol::Tcp if offset == 0 => {
            put!(out, packet.ports(), [0; 8], [0x50, packet.tcp_flags, 0xff, 0xff])
        }
        Protocol::Udp if offset == 0 => put!(out, packet.ports(), payload_len),
        _ => {}
    }
}

impl Encoder for Sflow {
    fn set_sampling(&mut self, sampling: u32) {
        self.sampling = sampling;
    }

    fn try_add(&mut self, record: &Record<'_>) -> bool {
        let packet = record.packet;
        let captured = CAPTURE_MAX.min(packet.frame_len() - CHECKSUM_LEN);
        let len = SAMPLE_FIXED_LEN + usize::from(captured).next_multiple_of(4);
        let end = self.samples.len() + len;
        if self.waiting > 0 && (HEADER_LEN + end > DATAGRAM_MAX || record.end != self.sampled_at) {
            return false;
        }
        self.sampled_at = record.end;
        self.waiting += 1;
        self.samples_taken = self.samples_taken.wrapping_add(1);
        self.pool = self.pool.wrapping_add(self.sampling);
        let (len, pool, drops) = (len as u32, self.pool, 0);
        let out = &mut self.samples;
        put_words(out, &[1, len - 8, self.samples_taken, INPUT_INTERFACE, self.sampling, pool, drops]);
        put_words(out, &[INPUT_INTERFACE, OUTPUT_INTERFACE, 1]);
        let frame_len = packet.frame_len();
        put_words(out, &[1, len - 48, 1, frame_len.into(), CHECKSUM_LEN.into(), captured.into()]);
        put_headers(out, packet);
        out.resize(end, 0);
        true
    }

    fn finish(&mut self, _now: Time, out: &mut Vec<u8>) {
        self.datagrams_sent = self.datagrams_sent.wrapping_add(1);
        put_words(out, &[5, 1, self.agent.to_bits(), 0, self.datagrams_sent]);
        put!(out, self.boot.uptime(self.sampled_at), std::mem::take(&mut self.waiting).to_be_bytes());
        out.append(&mut self.samples);
    }
}
