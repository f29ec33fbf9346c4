//! Encoders for NetFlow v5, v9 (RFC 3954), IPFIX (RFC 7011) and sFlow v5.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use crate::plan::{Format, Look, Router, Sample, TCP, TICKS, UDP};

/// Appends each value in network order.
macro_rules! put {
    ($out:expr; $($value:expr),+) => {{ $($out.extend_from_slice(&$value.to_be_bytes());)+ }};
}

const SOURCE_V4: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 9);
const SOURCE_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, 0, 9);
pub(crate) const TRUSTED_V4: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 77);
pub(crate) const TRUSTED_V6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0xffff, 0, 0, 0, 0, 0x77);
/// An sFlow sample's size is its frame's, which is so much longer than its IP packet.
pub(crate) const FRAMING: u16 = 18;
const TEMPLATE_V4: u16 = 256;
const TEMPLATE_V6: u16 = 257;
const TEMPLATE_OPTIONS: u16 = 258;

/// One record. Times are true milliseconds from the start of the run.
#[derive(Clone, Copy)]
pub(crate) struct Flow {
    pub sample: Sample,
    /// Its packets on the wire.
    pub packets: u64,
    pub start_ms: i64,
    pub end_ms: i64,
}

pub(crate) struct Encoder {
    router: Router,
    agent: Ipv4Addr,
    origin_ms: i64,
    sequence: u32,
    samples: u32,
    out: Vec<u8>,
}

impl Encoder {
    pub(crate) fn new(router: &Router, agent: Ipv4Addr, origin_ms: i64) -> Self {
        Self {
            router: router.clone(),
            agent,
            origin_ms,
            sequence: router.sequence,
            samples: 0,
            out: Vec::new(),
        }
    }

    /// The most records in a datagram.
    pub(crate) fn capacity(&self) -> usize {
        if self.router.format == Format::Sflow { 10 } else { 30 }
    }

    /// Moves the sequence numbers on by at least as much as sending `records` over `ticks` would have.
    pub(crate) fn skip(&mut self, records: u64, ticks: u64) {
        let counted = match self.router.format {
            Format::V5 => records,
            Format::Ipfix => records + ticks.div_ceil(TICKS as u64),
            Format::V9 | Format::Sflow => records / self.capacity() as u64 + ticks,
        };
        self.sequence = self.sequence.wrapping_add(counted as u32);
        self.samples = self.samples.wrapping_add(records as u32);
    }

    /// A datagram sent at `now_ms`. An sFlow one is stamped with its samples' time, which they must share.
    pub(crate) fn datagram(&mut self, flows: &[Flow], templates: bool, now_ms: i64) -> &[u8] {
        self.out.clear();
        let step =
            self.router.clock_step.filter(|&(at, _)| now_ms as f64 >= at * 1000.0).map_or(0, |step| step.1);
        let wall = self.origin_ms + self.router.clock_error_ms + step;
        let counted = match self.router.format {
            Format::V5 => self.v5(flows, wall + self.drifted(now_ms), now_ms),
            Format::V9 => self.v9(flows, templates, wall, now_ms),
            Format::Ipfix => self.ipfix(flows, templates, wall, now_ms),
            Format::Sflow => self.sflow(flows),
        };
        self.sequence = self.sequence.wrapping_add(counted as u32);
        &self.out
    }

    fn uptime(&self, at_ms: i64) -> u32 {
        self.router.uptime_ms.wrapping_add(self.drifted(at_ms) as u32)
    }

    fn drifted(&self, at_ms: i64) -> i64 {
        at_ms + at_ms * self.router.drift_ppm / 1_000_000
    }

    fn sampling(&self, flow: &Flow) -> u32 {
        let new = self.router.new_sampling.filter(|new| flow.end_ms as f64 >= new.from * 1000.0);
        new.map_or(self.router.sampling, |new| new.rate)
    }

    fn counters(&self, flow: &Flow) -> (u32, u32) {
        let packets = flow.packets as u32 / self.sampling(flow);
        (packets, packets * u32::from(flow.sample.size))
    }

    fn v5(&mut self, flows: &[Flow], wall_ms: i64, now_ms: i64) -> usize {
        put!(self.out; 5u16, flows.len() as u16, self.uptime(now_ms), (wall_ms / 1000) as u32);
        put!(self.out; (wall_ms % 1000) as u32 * 1_000_000, self.sequence, 0u16, self.sampling(&flows[0]) as u16);
        for flow in flows {
            let (packets, bytes) = self.counters(flow);
            addresses(&mut self.out, &flow.sample);
            put!(self.out; 0u32, 1u16, 2u16, packets, bytes, self.uptime(flow.start_ms), self.uptime(flow.end_ms));
            put!(self.out; ports(&flow.sample), 0u8, tcp_flags(&flow.sample), flow.sample.protocol, 0u8, 0u64);
        }
        flows.len()
    }

    fn v9(&mut self, flows: &[Flow], templates: bool, wall: i64, now_ms: i64) -> usize {
        let count = flows.len() as u16 + if templates { 4 } else { 0 };
        put!(self.out; 9u16, count, self.uptime(now_ms), ((wall + self.drifted(now_ms)) / 1000) as u32, self.sequence, self.router.domain);
        if templates {
            self.templates(0, [22, 4, 21, 4]);
            let fields = self.option_fields();
            self.set(1, |this| {
                put!(this.out; TEMPLATE_OPTIONS, 4u16, fields.len() as u16 * 2, 1u16, 4u16);
                fields.iter().for_each(|field| put!(this.out; field));
            });
            self.options(now_ms);
        }
        self.data(flows, |this, flow| put!(this.out; this.uptime(flow.start_ms), this.uptime(flow.end_ms)));
        1
    }

    fn ipfix(&mut self, flows: &[Flow], templates: bool, wall: i64, now_ms: i64) -> usize {
        put!(self.out; 10u16, 0u16, ((wall + self.drifted(now_ms)) / 1000) as u32, self.sequence, self.router.domain);
        if templates {
            self.templates(2, [152, 8, 153, 8]);
            let fields = self.option_fields();
            self.set(3, |this| {
                put!(this.out; TEMPLATE_OPTIONS, 1 + fields.len() as u16 / 2, 1u16, 149u16, 4u16);
                fields.iter().for_each(|field| put!(this.out; field));
            });
            self.options(now_ms);
        }
        self.data(
            flows,
            |this, flow| put!(this.out; wall + this.drifted(flow.start_ms), wall + this.drifted(flow.end_ms)),
        );
        self.patch_length(0);
        flows.len() + usize::from(templates)
    }

    fn templates(&mut self, set: u16, times: [u16; 4]) {
        self.set(set, |this| {
            for (id, addresses) in [(TEMPLATE_V4, [8, 4, 12, 4]), (TEMPLATE_V6, [27, 16, 28, 16])] {
                let flags: &[u16] = if this.router.tcp_flags { &[6, 1] } else { &[] };
                put!(this.out; id, 10 + flags.len() as u16 / 2);
                for word in
                    addresses.iter().chain(&[7, 2, 11, 2, 4, 1, 61, 1, 2, 4, 1, 4]).chain(&times).chain(flags)
                {
                    put!(this.out; word);
                }
            }
        });
    }

    fn option_fields(&self) -> &'static [u16] {
        if self.router.timeout.is_some() { &[34, 4, 36, 2] } else { &[34, 4] }
    }

    fn options(&mut self, now_ms: i64) {
        let new = self.router.new_sampling.filter(|new| now_ms as f64 >= (new.announced * 1000.0).floor());
        let rate = new.map_or(self.router.sampling, |new| new.rate);
        self.set(TEMPLATE_OPTIONS, |this| {
            put!(this.out; this.router.domain, rate);
            if let Some(timeout) = this.router.timeout {
                put!(this.out; timeout);
            }
        });
    }

    fn data(&mut self, flows: &[Flow], times: impl Fn(&mut Self, &Flow)) {
        for family in flows.chunk_by(|a, b| a.sample.to.is_ipv4() == b.sample.to.is_ipv4()) {
            self.set(if family[0].sample.to.is_ipv4() { TEMPLATE_V4 } else { TEMPLATE_V6 }, |this| {
                for flow in family {
                    let (packets, bytes) = this.counters(flow);
                    addresses(&mut this.out, &flow.sample);
                    put!(this.out; ports(&flow.sample), flow.sample.protocol, u8::from(flow.sample.egress), packets, bytes);
                    times(this, flow);
                    this.out.extend(this.router.tcp_flags.then(|| tcp_flags(&flow.sample)));
                }
            });
        }
    }

    fn set(&mut self, id: u16, body: impl FnOnce(&mut Self)) {
        let start = self.out.len();
        put!(self.out; id, 0u16);
        body(self);
        self.out.resize(self.out.len().next_multiple_of(4), 0);
        self.patch_length(start);
    }

    fn patch_length(&mut self, start: usize) {
        let length = (self.out.len() - start) as u16;
        self.out[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
    }

    fn sflow(&mut self, flows: &[Flow]) -> usize {
        put!(self.out; 5u32, 1u32, u32::from(self.agent), 0u32, self.sequence, self.uptime(flows[0].end_ms));
        put!(self.out; flows.len() as u32);
        for flow in flows {
            let Sample { to, protocol, size, egress, look, .. } = flow.sample;
            let (input, output) = if egress { (2u32, 1u32) } else { (1, 2) };
            let header: u32 = if to.is_ipv4() { 56 } else { 76 };
            self.samples = self.samples.wrapping_add(1);
            let rate = flow.packets as u32;
            let pool = self.samples.wrapping_mul(rate);
            put!(self.out; 1u32, header + 56, self.samples, 1u32, rate, pool, 0u32);
            put!(self.out; input, output, 1u32);
            put!(self.out; 1u32, header + 16, 1u32, u32::from(size), 4u32, header, 2u64, 1u32);
            if to.is_ipv4() {
                let offset: u32 = if look == Look::Fragment { 185 } else { 0 };
                put!(self.out; 0x0800u16, 0x4500u16, size - FRAMING, offset, 64u8, protocol, 0u16);
            } else {
                put!(self.out; 0x86ddu16, 0x6000_0000u32, size - FRAMING - 40, protocol, 64u8);
            }
            addresses(&mut self.out, &flow.sample);
            put!(self.out; ports(&flow.sample), 0u64, 0x50u8, tcp_flags(&flow.sample), 0u64);
        }
        1
    }
}

pub(crate) fn source(sample: &Sample) -> IpAddr {
    match (sample.to, sample.look) {
        (IpAddr::V4(_), Look::Trusted) => TRUSTED_V4.into(),
        (IpAddr::V6(_), Look::Trusted) => TRUSTED_V6.into(),
        (IpAddr::V4(_), Look::Header { sender, .. }) => {
            Ipv4Addr::new(198, 18, (sender >> 8) as u8, sender as u8).into()
        }
        (IpAddr::V6(_), Look::Header { sender, .. }) => {
            Ipv6Addr::new(0x3fff, 0, sender >> 8, 0, 0, 0, 0, sender).into()
        }
        (IpAddr::V4(_), _) => SOURCE_V4.into(),
        (IpAddr::V6(_), _) => SOURCE_V6.into(),
    }
}

fn addresses(out: &mut Vec<u8>, sample: &Sample) {
    for address in [source(sample), sample.to] {
        match address {
            IpAddr::V4(address) => put!(out; u32::from(address)),
            IpAddr::V6(address) => put!(out; u128::from(address)),
        }
    }
}

/// The source port, and then the destination's.
pub(crate) fn ports(sample: &Sample) -> u32 {
    let (from, to) = match sample.look {
        _ if !matches!(sample.protocol, TCP | UDP) => return 0,
        Look::Fragment => return 0,
        Look::FromPort(port) => (port, 8443),
        Look::Header { src_port, dst_port, .. } => (src_port, dst_port),
        _ => (40_000 + sample.size, 8443),
    };
    (u32::from(from) << 16) | u32::from(to)
}

pub(crate) fn tcp_flags(sample: &Sample) -> u8 {
    match sample.look {
        Look::Header { flags, .. } => flags,
        Look::Syn => 0x02,
        _ => 0x10,
    }
}
