//! A filter's `matches`, and the checker's own reading of what they hit.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::packet::Packet;
use crate::plan::protocol_name;

const FLAGS: [&str; 6] = ["fin", "syn", "rst", "psh", "ack", "urg"];

#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Match {
    pub protocol: String,
    pub src: Option<IpNet>,
    pub src_port: Option<[u16; 2]>,
    pub dst_port: Option<[u16; 2]>,
    pub length: Option<[u16; 2]>,
    pub tcp_flags: Option<Flags>,
    #[serde(default)]
    pub fragment: bool,
    pub rate_limit_bps: Option<u64>,
}

#[derive(Clone, Default, PartialEq, Debug, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Flags {
    set: Vec<String>,
    clear: Vec<String>,
}

impl Flags {
    /// Those of `mask`, as they are in `flags`.
    pub(crate) fn of(flags: u8, mask: u8) -> Self {
        let names =
            |bits: u8| (0..6).filter(|bit| bits >> bit & 1 == 1).map(|bit| FLAGS[bit].into()).collect();
        Self { set: names(flags & mask), clear: names(!flags & mask) }
    }
}

impl Match {
    fn hits(&self, packet: &Packet) -> bool {
        let within = |range: Option<[u16; 2]>, value| {
            range.is_none_or(|[least, most]| (least..=most).contains(&value))
        };
        let is_set = |name: &String| {
            FLAGS.iter().position(|it| it == name).is_some_and(|bit| packet.flags >> bit & 1 == 1)
        };
        let needs_header = self.src_port.is_some() || self.dst_port.is_some() || self.tcp_flags.is_some();
        self.protocol == protocol_name(packet.protocol)
            && if packet.fragment { !needs_header } else { !self.fragment }
            && self.src.is_none_or(|src| src.contains(&packet.src))
            && within(self.src_port, packet.src_port)
            && within(self.dst_port, packet.dst_port)
            && within(self.length, packet.length)
            && self
                .tcp_flags
                .as_ref()
                .is_none_or(|it| it.set.iter().all(is_set) && !it.clear.iter().any(is_set))
    }
}

pub(crate) fn hit(matches: &[Match], packet: &Packet) -> bool {
    matches.iter().any(|it| it.hits(packet))
}
