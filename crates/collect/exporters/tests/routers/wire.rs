//! Builds export datagrams by hand, with every header field under the test's control.

use floodwall_flow::Format;

#[derive(Clone, Copy, Default)]
pub(crate) struct Head {
    pub(crate) sequence: u32,
    pub(crate) domain: u32,
    pub(crate) unix_ms: i64,
    pub(crate) uptime_ms: u32,
    /// Zero for none.
    pub(crate) rate: u32,
    /// v9 and IPFIX: whether to send the template, and an options record with this rate and active timeout.
    pub(crate) template: bool,
    pub(crate) options: Option<(u32, u16)>,
    /// IPFIX: the boot time that it announces, by which its flows have uptimes.
    pub(crate) boot: Option<i64>,
    pub(crate) agent_drops: u32,
    /// sFlow: added to the usual agent address; and the number and pool before the first sample, if it keeps them.
    pub(crate) agent: u32,
    pub(crate) samples: Option<(u32, u32)>,
    /// Start and end elements, with their width, in place of the format's usual ones.
    pub(crate) times: Option<(u64, u64, u64)>,
    /// v9 and IPFIX: the packets in each record, in place of its own.
    pub(crate) packets: Option<u64>,
    /// v9 and IPFIX: the bytes in each packet, if not 100.
    pub(crate) size: Option<u64>,
    /// v9 and IPFIX: its records have ports.
    pub(crate) has_ports: bool,
    /// v5: the protocol, if not UDP, the type of service, and whether the ports are left zero.
    pub(crate) protocol: Option<u64>,
    pub(crate) tos: u64,
    pub(crate) has_no_ports: bool,
    /// sFlow: added to the usual destination.
    pub(crate) victim: u64,
    /// sFlow: the data source and the output interface, if not the usual ones.
    pub(crate) sampled_at: Option<(u64, u64)>,
}

/// Packets of 100 bytes. Its number is carried as its source address.
#[derive(Clone, Copy)]
pub(crate) struct Item {
    pub(crate) number: u32,
    /// Unix milliseconds for IPFIX, else uptime.
    pub(crate) start: i64,
    pub(crate) end: i64,
    pub(crate) input: u16,
    pub(crate) egress: bool,
    /// Added to the destination.
    pub(crate) host: u64,
    /// One, for sFlow.
    pub(crate) packets: u64,
}

pub(crate) const VICTIM: u64 = 0xc612_0007;

#[derive(Default)]
struct Bytes(Vec<u8>);

impl Bytes {
    /// Appends big-endian numbers, each with its width.
    fn put(&mut self, fields: &[(u64, usize)]) -> &mut Self {
        for (value, width) in fields {
            self.0.extend(&value.to_be_bytes()[8 - width..]);
        }
        self
    }

    fn each(&mut self, width: usize, values: &[u64]) -> &mut Self {
        values.iter().fold(self, |bytes, value| bytes.put(&[(*value, width)]))
    }

    fn set(&mut self, id: u64, body: &Self) {
        self.each(2, &[id, body.0.len() as u64 + 4]).0.extend(&body.0);
    }
}

pub(crate) fn encode(format: Format, head: &Head, items: &[Item]) -> Vec<u8> {
    match format {
        Format::NetflowV5 => v5(head, items),
        Format::NetflowV9 | Format::Ipfix => templated(format == Format::Ipfix, head, items),
        Format::Sflow => sflow(head, items),
    }
    .0
}

fn v5(head: &Head, items: &[Item]) -> Bytes {
    let (seconds, nanos) = (head.unix_ms as u64 / 1000, head.unix_ms as u64 % 1000 * 1_000_000);
    let mut out = Bytes::default();
    out.each(2, &[5, items.len() as u64])
        .each(4, &[head.uptime_ms.into(), seconds, nanos, head.sequence.into()]);
    out.each(2, &[head.domain.into(), head.rate.into()]);
    for item in items {
        out.each(4, &[item.number.into(), VICTIM + item.host, 0]).each(2, &[item.input.into(), 2]);
        out.each(4, &[item.packets, 100 * item.packets, item.start as u64, item.end as u64])
            .each(2, if head.has_no_ports { &[0, 0] } else { &[4000, 80] });
        out.put(&[(0, 2), (head.protocol.unwrap_or(17), 1), (head.tos, 1), (0, 8)]);
    }
    out
}

fn templated(ipfix: bool, head: &Head, items: &[Item]) -> Bytes {
    let (start, end, time) = head.times.unwrap_or(if ipfix { (152, 153, 8) } else { (22, 21, 4) });
    let mut sets = Bytes::default();
    if head.template {
        let fields = [8, 4, 12, 4, 4, 1, 2, 4, 1, 4, start, time, end, time, 10, 2, 61, 1, 34, 4];
        let ports: &[u64] = if head.has_ports { &[7, 2, 11, 2] } else { &[] };
        let count = (fields.len() + ports.len()) as u64 / 2;
        sets.set(
            if ipfix { 2 } else { 0 },
            Bytes::default().each(2, &[256, count]).each(2, &fields).each(2, ports),
        );
    }
    if let Some((rate, active_s)) = head.options {
        let template =
            if ipfix { [257, 3, 1, 149, 4, 34, 4, 36, 2] } else { [257, 4, 8, 1, 4, 34, 4, 36, 2] };
        sets.set(if ipfix { 3 } else { 1 }, Bytes::default().each(2, &template));
        sets.set(
            257,
            Bytes::default().put(&[(head.domain.into(), 4), (rate.into(), 4), (active_s.into(), 2)]),
        );
    }
    if let Some(boot) = head.boot {
        sets.set(3, Bytes::default().each(2, &[258, 2, 1, 149, 4, 160, 8]));
        sets.set(258, Bytes::default().put(&[(head.domain.into(), 4), (boot as u64, 8)]));
    }
    let mut data = Bytes::default();
    for item in items {
        let packets = head.packets.unwrap_or(item.packets);
        data.put(&[
            (item.number.into(), 4),
            (VICTIM + item.host, 4),
            (17, 1),
            (packets, 4),
            (head.size.unwrap_or(100) * packets, 4),
        ]);
        data.each(time as usize, &[item.start as u64, item.end as u64]);
        data.put(&[(item.input.into(), 2), (item.egress.into(), 1), (head.rate.into(), 4)]);
        data.each(2, if head.has_ports { &[4000, 80] } else { &[] });
    }
    if !items.is_empty() {
        sets.set(256, &data);
    }
    let mut out = Bytes::default();
    if ipfix {
        out.each(2, &[10, sets.0.len() as u64 + 16]);
    } else {
        out.each(2, &[9, items.len() as u64]).each(4, &[head.uptime_ms.into()]);
    }
    out.each(4, &[head.unix_ms as u64 / 1000, head.sequence.into(), head.domain.into()]).0.extend(sets.0);
    out
}

fn sflow(head: &Head, items: &[Item]) -> Bytes {
    let mut out = Bytes::default();
    let (sequence, uptime) = (head.sequence.into(), head.uptime_ms.into());
    out.each(
        4,
        &[
            5,
            1,
            0x7f00_0002 + u64::from(head.agent),
            head.domain.into(),
            sequence,
            uptime,
            items.len() as u64,
        ],
    );
    for (nth, item) in (1..).zip(items) {
        let (sample, pool) =
            head.samples.map_or((0, 0), |(sample, pool)| (sample + nth, pool + nth * head.rate));
        let (number, input) = (item.number.into(), item.input.into());
        let (source, output) = head.sampled_at.unwrap_or((if item.egress { 2 } else { input }, 2));
        out.each(
            4,
            &[
                1,
                72,
                sample.into(),
                source,
                head.rate.into(),
                pool.into(),
                head.agent_drops.into(),
                input,
                output,
                1,
            ],
        );
        out.each(4, &[3, 32, 100, 17, number, VICTIM + head.victim + item.host, 4000, 80, 0, 0]);
    }
    out
}
