//! NetFlow v5: fixed 48-byte IPv4 records, and the sampling rate in the header.

use std::net::IpAddr;

use floodwall_model::Time;

use super::{Boot, DATAGRAM_MAX, Encoder, INPUT_INTERFACE, OUTPUT_INTERFACE, Record, put};

const HEADER_LEN: usize = 24;
const RECORD_LEN: usize = 48;
const RANDOM_SAMPLING: u16 = 2 << 14;

pub(super) struct V5 {
    sampling: u16,
    boot: Boot,
    records_sent: u32,
    records: Vec<u8>,
}

impl V5 {
    pub(super) fn new(sampling: u32, boot: Boot) -> Self {
        Self { sampling: sampling as u16, boot, records_sent: 0, records: Vec::new() }
    }
}

impl Encoder for V5 {
    fn set_sampling(&mut self, sampling: u32) {
        self.sampling = sampling as u16;
    }

    fn try_add(&mut self, record: &Record<'_>) -> bool {
        let packet = record.packet;
        let IpAddr::V4(dst) = packet.dst else { unreachable!("the world gives v5 routers no IPv6") };
        if HEADER_LEN + self.records.len() + RECORD_LEN > DATAGRAM_MAX {
            return false;
        }
        let out = &mut self.records;
        put!(out, packet.src_v4(), dst.octets(), [0; 4]);
        put!(out, (INPUT_INTERFACE << 16 | OUTPUT_INTERFACE).to_be_bytes());
        put!(out, record.samples.to_be_bytes(), record.bytes().to_be_bytes());
        put!(out, self.boot.uptime(record.start), self.boot.uptime(record.end), packet.ports());
        put!(out, [0, packet.tcp_flags, packet.ip_protocol(), 0], [0; 8]);
        true
    }

    fn finish(&mut self, now: Time, out: &mut Vec<u8>) {
        let count = (self.records.len() / RECORD_LEN) as u16;
        let nanoseconds = now.0.rem_euclid(1000) as u32 * 1_000_000;
        put!(out, [0, 5], count.to_be_bytes(), self.boot.uptime(now));
        put!(out, (now.epoch() as u32).to_be_bytes(), nanoseconds.to_be_bytes());
        put!(out, self.records_sent.to_be_bytes(), [0, 0], (RANDOM_SAMPLING | self.sampling).to_be_bytes());
        out.append(&mut self.records);
        self.records_sent = self.records_sent.wrapping_add(count.into());
    }
}
