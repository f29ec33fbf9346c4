//! Services and floods whose ports, lengths and flags vary, and what a shard's filters do to them.

use std::net::{IpAddr, Ipv4Addr};
use std::ops::{Range, RangeInclusive};

use floodwall_model::*;
use floodwall_sketch::Sample;
use ipnet::IpNet;
use rand::prelude::*;

use crate::rig::*;

pub(crate) const HIGH: RangeInclusive<u16> = 1024..=65535;

/// One kind of packet, drawn evenly from some ranges.
#[derive(Clone)]
pub(crate) struct Kind {
    pub(crate) share: f64,
    pub(crate) protocol: u8,
    pub(crate) src_port: RangeInclusive<u16>,
    pub(crate) dst_port: RangeInclusive<u16>,
    pub(crate) length: RangeInclusive<u16>,
    pub(crate) flags: u8,
    pub(crate) sources: RangeInclusive<u32>,
}

pub(crate) fn udp(share: f64, src_port: RangeInclusive<u16>, to: u16, length: RangeInclusive<u16>) -> Kind {
    Kind {
        share,
        protocol: 17,
        src_port,
        dst_port: to..=to,
        length,
        flags: 0,
        sources: 0xf000_0000..=0xfeff_ffff,
    }
}

pub(crate) fn tcp(share: f64, to: u16, flags: u8, length: RangeInclusive<u16>) -> Kind {
    Kind { protocol: 6, flags, ..udp(share, HIGH, to, length) }
}

/// A voice chat: media on one port, and a control channel.
pub(crate) fn voice() -> Vec<Kind> {
    vec![udp(0.85, HIGH, 9987, 70..=220), tcp(0.13, 10011, 0x18, 60..=300), tcp(0.02, 10011, 0x02, 60..=60)]
}

/// A mail exchanger, which also asks name servers.
pub(crate) fn mail() -> Vec<Kind> {
    let answers = Kind { dst_port: HIGH, ..udp(0.1, 53..=53, 0, 80..=400) };
    vec![tcp(0.5, 25, 0x10, 1300..=1500), tcp(0.3, 25, 0x18, 60..=200), tcp(0.1, 25, 0x02, 60..=60), answers]
}

impl Kind {
    fn headers(&self, random: &mut StdRng) -> Headers {
        let has_ports = matches!(self.protocol, 6 | 17);
        Headers {
            protocol: Some(Class::of(self.protocol, 0, 0, false).protocol()),
            src: Some(Ipv4Addr::from_bits(random.random_range(self.sources.clone())).into()),
            src_port: has_ports.then(|| random.random_range(self.src_port.clone())),
            dst_port: has_ports.then(|| random.random_range(self.dst_port.clone())),
            length: Some(random.random_range(self.length.clone())),
            may_count_link: false,
            may_count_more: false,
            tracks_fragments: false,
            may_be_other: false,
            tcp_flags: (self.protocol == 6).then_some(self.flags),
            fragment: Fragment::No,
            blend: Blend::Single,
            interface: Some(1),
        }
    }
}

fn draw<'a>(mix: &'a [Kind], random: &mut StdRng) -> &'a Kind {
    mix.choose_weighted(random, |kind| kind.share).unwrap()
}

impl Shard {
    /// A mix at so many samples a second, sampled at random.
    pub(crate) fn carry(&mut self, hosts: &[IpAddr], mix: &[Kind], per_second: f64, during: Range<i64>) {
        let first = self.samples.len();
        self.sample_at_random(
            hosts,
            sample(hosts[0], Class::Udp, START),
            per_second * f64::from(RATE),
            during,
        );
        self.shape_from(first, mix);
    }

    fn shape_from(&mut self, first: usize, mix: &[Kind]) {
        for (_, sample) in &mut self.samples[first..] {
            let kind = draw(mix, &mut self.random);
            let headers = kind.headers(&mut self.random);
            sample.class = Class::of(kind.protocol, headers.src_port.unwrap_or(0), kind.flags, false);
            (sample.shape, sample.bytes) = (headers.into(), headers.length.unwrap().into());
        }
    }

    /// The same for the victim, evenly paced.
    pub(crate) fn pace(&mut self, mix: &[Kind], per_second: i64, during: Range<i64>) {
        let first = self.samples.len();
        self.send(&victim(), Class::Udp, per_second, during);
        self.shape_from(first, mix);
    }

    /// The same as records that are each a new flow of so many samples.
    pub(crate) fn pace_in_new_flows(
        &mut self,
        mix: &[Kind],
        (per_second, each): (i64, u64),
        during: Range<i64>,
    ) {
        let first = self.samples.len();
        self.pace(mix, per_second, during);
        for (_, sample) in &mut self.samples[first..] {
            sample.shape = Headers { blend: Blend::Even, ..sample.shape.headers() }.into();
            (sample.packets, sample.bytes) = (each, each * sample.bytes);
        }
    }

    /// The same as unsampled flows of ten seconds, which a cache exports as they end. Each keeps its ports, and gives a mean length.
    pub(crate) fn carry_in_flows(&mut self, mix: &[Kind], flows: u32, pps: f64, during: Range<i64>) {
        for start in during.step_by(10_000) {
            for _ in 0..flows {
                let (kind, packets) = (draw(mix, &mut self.random), (10.0 * pps / f64::from(flows)) as u64);
                let lengths = (0..packets).map(|_| u64::from(self.random.random_range(kind.length.clone())));
                let (bytes, start) =
                    (lengths.sum::<u64>(), START.plus_ms(start + self.random.random_range(0..300)));
                let blend = if bytes % packets == 0 { Blend::Even } else { Blend::Uneven };
                let headers = Headers {
                    length: Some((bytes / packets) as u16),
                    blend,
                    ..kind.headers(&mut self.random)
                };
                let (class, end) = (
                    Class::of(kind.protocol, headers.src_port.unwrap_or(0), kind.flags, false),
                    start.plus_ms(10_000),
                );
                let flow = Sample {
                    shape: headers.into(),
                    end,
                    packets,
                    bytes,
                    rate: 1,
                    ..sample(victim()[0], class, start)
                };
                self.samples.push((end, flow));
            }
        }
    }

    /// A target's filter, so many milliseconds after `START`.
    pub(crate) fn filter_at(&self, target: IpNet, ms: i64) -> Option<&Filter> {
        let mut changes = self.changes.iter().filter(|(at, _)| at.ms_since(START) <= ms);
        changes.rfind(|(_, filter)| filter.target == target).map(|(_, filter)| filter)
    }

    /// The share of a mix's packets that a target's filter hits then. They are not the ones that were sampled.
    pub(crate) fn dropped(&self, target: IpNet, mix: &[Kind], ms: i64) -> f64 {
        let (mut random, filter) = (StdRng::seed_from_u64(0), self.filter_at(target, ms));
        let packets = (0..1000).map(|_| draw(mix, &mut random).headers(&mut random));
        packets.filter(|headers| filter.is_some_and(|it| hits(it, (*headers).into()))).count() as f64 / 1000.0
    }

    /// Every filter's time and selectors, for the message of a failure.
    pub(crate) fn story(&self) -> String {
        let each = self.changes.iter().map(|(at, filter)| {
            let selectors: Vec<_> = filter.matches().map(|it| it.selector.to_string()).collect();
            format!("\n{} ms, {}: {}", at.ms_since(START), filter.target, selectors.join("; "))
        });
        each.collect()
    }
}
