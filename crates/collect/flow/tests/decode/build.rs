//! Builds datagrams, and stands in for the routers that send them.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use floodwall_flow::{Datagram, Decoder, Refused, Skip};

pub(crate) const HEADER_SECONDS: u32 = 1_800_000_000;
pub(crate) const VARIABLE: u16 = u16::MAX;

/// A field's ID and its value.
pub(crate) type Field = (u16, Vec<u8>);

pub(crate) fn number(id: u16, len: usize, value: u64) -> Field {
    (id, value.to_be_bytes()[8 - len..].to_vec())
}

pub(crate) fn address(id: u16, text: &str) -> Field {
    match ip(text) {
        IpAddr::V4(address) => (id, address.octets().into()),
        IpAddr::V6(address) => (id, address.octets().into()),
    }
}

pub(crate) fn ip(text: &str) -> IpAddr {
    text.parse().unwrap()
}

/// Three packets to 10.0.0.1, with more fields between their count and their bytes.
pub(crate) fn flow(more: &[Field]) -> Vec<Field> {
    [&[address(12, "10.0.0.1"), number(2, 4, 3)], more, &[number(1, 4, 300)]].concat()
}

pub(crate) fn shorts(values: &[u16]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

pub(crate) fn words(values: &[u32]) -> Vec<u8> {
    values.iter().flat_map(|value| value.to_be_bytes()).collect()
}

pub(crate) fn set(id: u16, body: &[u8]) -> Vec<u8> {
    [&shorts(&[id, body.len() as u16 + 4]), body].concat()
}

pub(crate) fn values(fields: &[Field]) -> Vec<u8> {
    fields.iter().flat_map(|(_, value)| value.clone()).collect()
}

pub(crate) fn data(id: u16, fields: &[Field]) -> Vec<u8> {
    set(id, &values(fields))
}

fn specifiers(fields: &[Field]) -> Vec<u8> {
    fields.iter().flat_map(|(id, value)| shorts(&[*id, value.len() as u16])).collect()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Version {
    V9,
    Ipfix,
}

impl Version {
    pub(crate) const BOTH: [Self; 2] = [Self::V9, Self::Ipfix];

    pub(crate) fn template_set(self, body: &[u8]) -> Vec<u8> {
        set(if self == Self::V9 { 0 } else { 2 }, body)
    }

    pub(crate) fn template(self, id: u16, fields: &[Field]) -> Vec<u8> {
        self.template_set(&[shorts(&[id, fields.len() as u16]), specifiers(fields)].concat())
    }

    /// A template, and one record by it.
    pub(crate) fn described(self, id: u16, fields: &[Field]) -> Vec<u8> {
        [self.template(id, fields), data(id, fields)].concat()
    }

    /// An options template, and one record by it.
    pub(crate) fn options(self, scope: Field, fields: &[Field]) -> Vec<u8> {
        let count = fields.len() as u16;
        let all = [&[scope], fields].concat();
        let (set_id, head) =
            if self == Self::V9 { (1, [999, 4, 4 * count]) } else { (3, [999, count + 1, 1]) };
        [set(set_id, &[shorts(&head), specifiers(&all)].concat()), data(999, &all)].concat()
    }

    pub(crate) fn system_options(self, fields: &[Field]) -> Vec<u8> {
        self.options(number(if self == Self::V9 { 1 } else { 144 }, 4, 1), fields)
    }

    /// The v9 header's count is always wrong.
    pub(crate) fn datagram(self, domain: u32, sets: &[Vec<u8>]) -> Vec<u8> {
        let sets = sets.concat();
        let head = match self {
            Self::V9 => [shorts(&[9, 1]), words(&[50_000])].concat(),
            Self::Ipfix => shorts(&[10, sets.len() as u16 + 16]),
        };
        [head, words(&[HEADER_SECONDS, 77, domain]), sets].concat()
    }
}

/// One router's export, and the decoder at the other end.
pub(crate) struct Link {
    pub(crate) decoder: Decoder,
    pub(crate) version: Version,
    pub(crate) source: SocketAddr,
    pub(crate) domain: u32,
}

impl Link {
    pub(crate) fn new(version: Version) -> Self {
        Self { decoder: Decoder::default(), version, source: "192.0.2.1:4000".parse().unwrap(), domain: 1 }
    }

    pub(crate) fn send(&mut self, sets: &[Vec<u8>]) -> Datagram {
        self.send_raw(&self.version.datagram(self.domain, sets)).unwrap()
    }

    pub(crate) fn send_raw(&mut self, payload: &[u8]) -> Result<Datagram, Refused> {
        let mut datagram = Datagram::default();
        self.decoder.decode(self.source, payload, &mut datagram).map(|()| datagram)
    }
}

/// Decodes a datagram that needs no template.
pub(crate) fn decode(payload: &[u8]) -> Result<Datagram, Refused> {
    Link::new(Version::Ipfix).send_raw(payload)
}

pub(crate) fn skips(datagram: &Datagram) -> Vec<(Skip, u32)> {
    datagram.skips.iter().collect()
}

pub(crate) fn packets(datagram: &Datagram) -> Vec<u64> {
    datagram.records.iter().map(|record| record.packets).collect()
}

/// An Ethernet header with these EtherTypes and tags, then `payload`.
pub(crate) fn ethernet(types: &[u16], payload: &[u8]) -> Vec<u8> {
    [&[0xee; 12][..], &shorts(types), payload].concat()
}

/// A 100-byte packet from 10.9.9.9 to 10.0.0.1, cut after `payload`.
pub(crate) fn ipv4(protocol: u8, fragmentation: u16, payload: &[u8]) -> Vec<u8> {
    [
        &shorts(&[0x4500, 100, 1, fragmentation, 0x4000 | u16::from(protocol), 0])[..],
        &[10, 9, 9, 9, 10, 0, 0, 1],
        payload,
    ]
    .concat()
}

/// A packet to 2001:db8::1.
pub(crate) fn ipv6(next_header: u8, payload: &[u8]) -> Vec<u8> {
    let head = shorts(&[0x6000, 0, 200, u16::from(next_header) << 8 | 64]);
    [&head[..], &Ipv6Addr::LOCALHOST.octets(), &address(0, "2001:db8::1").1, payload].concat()
}

/// The first 14 bytes of a SYN from port 1234 to port 80.
pub(crate) fn tcp_syn() -> Vec<u8> {
    shorts(&[1234, 80, 0, 0, 0, 0, 0x5002])
}

/// An XDR kind, length and padded body.
pub(crate) fn tagged(kind: u32, body: &[u8]) -> Vec<u8> {
    [&words(&[kind, body.len() as u32]), body, &[0; 3][..body.len().wrapping_neg() % 4]].concat()
}

/// A raw header record for a frame of 1,518 bytes.
pub(crate) fn sampled_header(protocol: u32, header: &[u8]) -> Vec<u8> {
    tagged(1, &[words(&[protocol, 1518]), tagged(4, header)].concat())
}

/// A compact flow sample at one in 512, with four drops so far.
pub(crate) fn flow_sample([source, input, output]: [u32; 3], records: &[Vec<u8>]) -> Vec<u8> {
    tagged(
        1,
        &[words(&[9, source, 512, 0, 4, input, output, records.len() as u32]), records.concat()].concat(),
    )
}

pub(crate) fn sflow(samples: &[Vec<u8>]) -> Vec<u8> {
    [words(&[5, 1, 0xc000_0209, 3, 77, 50_000, samples.len() as u32]), samples.concat()].concat()
}

/// A v5 datagram whose records have 1, 2, 3... packets.
pub(crate) fn v5(count: u16, sampling: u16) -> Vec<u8> {
    let head =
        [shorts(&[5, count]), words(&[50_000, HEADER_SECONDS, 250_000_000, 77]), shorts(&[0x0102, sampling])];
    let record = |packets| {
        words(&[
            0x0a09_0909,
            0x0a00_0001,
            0,
            0x0003_0004,
            packets,
            1500,
            49_000,
            49_900,
            0x04d2_0050,
            0x0002_0600,
            0,
            0,
        ])
    };
    head.into_iter().chain((1..=count.into()).map(record)).flatten().collect()
}
