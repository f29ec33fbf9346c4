//! NetFlow v9 (RFC 3954) and IPFIX (RFC 7011), which differ in their headers, set IDs and flow times.

use std::net::IpAddr;

use floodwall_model::Time;

use super::{Boot, DATAGRAM_MAX, Encoder, INPUT_INTERFACE, OUTPUT_INTERFACE, Record, put};
use crate::profile::Profile;
use crate::scenario::Format;

/// The templates of IPv4 and IPv6 records.
const DATA_TEMPLATES: [u16; 2] = [256, 257];
const OPTIONS_TEMPLATE: u16 = 258;
const DOMAIN: u32 = 1;
/// The longer header, and two sets' headers and padding.
const OVERHEAD_MAX: usize = 20 + 2 * (4 + 3);

/// A field's ID and length.
type Field = [u16; 2];

const ADDRESSES: [[Field; 2]; 2] = [[[8, 4], [12, 4]], [[27, 16], [28, 16]]];
/// Ports, protocol, TCP flags, class of service, direction, fragment offset, interfaces, bytes and packets.
const COMMON: [Field; 11] =
    [[7, 2], [11, 2], [4, 1], [6, 1], [5, 1], [61, 1], [88, 2], [10, 4], [14, 4], [1, 4], [2, 4]];
const UPTIMES: [Field; 2] = [[22, 4], [21, 4]];
const UNIX_MILLISECONDS: [Field; 2] = [[152, 8], [153, 8]];
const SAMPLING_INTERVAL: Field = [34, 4];
const ACTIVE_TIMEOUT: Field = [36, 2];
const V9_SYSTEM_SCOPE: Field = [1, 4];
const IPFIX_DOMAIN_SCOPE: Field = [149, 4];

pub(super) struct Templated {
    ipfix: bool,
    sampling: u32,
    active_timeout: u16,
    boot: Boot,
    /// Datagrams sent for v9; data records sent for IPFIX.
    sequence: u32,
    /// The waiting records of each data template.
    sets: [Vec<u8>; 2],
    waiting: u16,
}

impl Templated {
    pub(super) fn new(profile: &Profile, boot: Boot, active_timeout: u16) -> Self {
        let (ipfix, sampling) = (profile.format == Format::Ipfix, profile.sampling);
        Self { ipfix, sampling, active_timeout, boot, sequence: 0, sets: Default::default(), waiting: 0 }
    }

    fn datagram(
        &mut self,
        now: Time,
        templates: u16,
        records: u16,
        sets: &[(u16, &[u8])],
        out: &mut Vec<u8>,
    ) {
        let sets = sets.iter().filter(|(_, body)| !body.is_empty());
        let set_len = |body: &[u8]| (4 + body.len()).next_multiple_of(4);
        if self.ipfix {
            let len = 16 + sets.clone().map(|(_, body)| set_len(body)).sum::<usize>();
            put!(out, [0, 10], (len as u16).to_be_bytes());
        } else {
            put!(out, [0, 9], (templates + records).to_be_bytes(), self.boot.uptime(now));
        }
        put!(out, (now.epoch() as u32).to_be_bytes(), self.sequence.to_be_bytes(), DOMAIN.to_be_bytes());
        for (id, body) in sets {
            let end = out.len() + set_len(body);
            put!(out, id.to_be_bytes(), (set_len(body) as u16).to_be_bytes());
            put!(out, body[..]);
            out.resize(end, 0);
        }
        self.sequence = self.sequence.wrapping_add(if self.ipfix { records.into() } else { 1 });
    }

    /// The options template, and its one record.
    fn options(&self) -> (Vec<u8>, Vec<u8>) {
        let mut fields = vec![SAMPLING_INTERVAL];
        let mut record = [DOMAIN.to_be_bytes(), self.sampling.to_be_bytes()].concat();
        if self.active_timeout > 0 {
            fields.push(ACTIVE_TIMEOUT);
            put!(record, self.active_timeout.to_be_bytes());
        }
        let count = fields.len() as u16;
        let (sizes, scope) =
            if self.ipfix { ([count + 1, 1], IPFIX_DOMAIN_SCOPE) } else { ([4, 4 * count], V9_SYSTEM_SCOPE) };
        (big_endian(&[&[OPTIONS_TEMPLATE][..], &sizes, &scope, fields.as_flattened()].concat()), record)
    }
}

fn big_endian(words: &[u16]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_be_bytes()).collect()
}

impl Encoder for Templated {
    fn set_sampling(&mut self, sampling: u32) {
        self.sampling = sampling;
    }

    fn try_add(&mut self, record: &Record<'_>) -> bool {
        let packet = record.packet;
        let used = OVERHEAD_MAX + self.sets[0].len() + self.sets[1].len();
        let out = &mut self.sets[usize::from(packet.dst.is_ipv6())];
        let before = out.len();
        match packet.dst {
            IpAddr::V4(dst) => put!(out, packet.src_v4(), dst.octets()),
            IpAddr::V6(dst) => put!(out, packet.src_v6(), dst.octets()),
        }
        put!(
            out,
            packet.ports(),
            [packet.ip_protocol(), packet.tcp_flags, 0, 0],
            packet.fragment_offset().to_be_bytes(),
            INPUT_INTERFACE.to_be_bytes(),
            OUTPUT_INTERFACE.to_be_bytes(),
            record.bytes().to_be_bytes(),
            record.samples.to_be_bytes()
        );
        if self.ipfix {
            put!(out, record.start.0.to_be_bytes(), record.end.0.to_be_bytes());
        } else {
            put!(out, self.boot.uptime(record.start), self.boot.uptime(record.end));
        }
        if used + out.len() - before > DATAGRAM_MAX {
            out.truncate(before);
            return false;
        }
        self.waiting += 1;
        true
    }

    fn finish(&mut self, now: Time, out: &mut Vec<u8>) {
        let mut sets = std::mem::take(&mut self.sets);
        let records = std::mem::take(&mut self.waiting);
        self.datagram(now, 0, records, &[(DATA_TEMPLATES[0], &sets[0]), (DATA_TEMPLATES[1], &sets[1])], out);
        sets.iter_mut().for_each(Vec::clear);
        self.sets = sets;
    }

    fn announce(&mut self, now: Time, out: &mut Vec<u8>) {
        let times = if self.ipfix { UNIX_MILLISECONDS } else { UPTIMES };
        let mut templates = Vec::new();
        for (id, addresses) in DATA_TEMPLATES.into_iter().zip(ADDRESSES) {
            let fields = [&addresses[..], &COMMON, &times].concat();
            put!(templates, big_endian(&[id, fields.len() as u16]));
            put!(templates, big_endian(fields.as_flattened()));
        }
        let (options_template, options) = self.options();
        let (template_set, options_set) = if self.ipfix { (2, 3) } else { (0, 1) };
        let sets =
            [(template_set, &templates[..]), (options_set, &options_template), (OPTIONS_TEMPLATE, &options)];
        self.datagram(now, 3, 1, &sets, out);
    }
}
