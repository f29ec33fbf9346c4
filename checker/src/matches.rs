//! A filter's `matches`, and the checker's own reading of what they hit.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::encode::{FRAMING, ports, source, tcp_flags};
use crate::plan::{Format, Look, Sample, protocol_name};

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

impl Match {
    /// Whether it hits the packet that a router of this format reports as `sample`.
    pub(crate) fn hits(&self, sample: &Sample, format: Format) -> bool {
        let within = |range: Option<[u16; 2]>, value| {
            range.is_none_or(|[least, most]| (least..=most).contains(&value))
        };
        let is_set = |name: &String| {
            FLAGS.iter().position(|it| it == name).is_some_and(|bit| tcp_flags(sample) >> bit & 1 == 1)
        };
        let needs_header = self.src_port.is_some() || self.dst_port.is_some() || self.tcp_flags.is_some();
        self.protocol == protocol_name(sample.protocol)
            && if sample.look == Look::Fragment { !needs_header } else { !self.fragment }
            && self.src.is_none_or(|src| src.contains(&source(sample)))
            && within(self.src_port, (ports(sample) >> 16) as u16)
            && within(self.dst_port, ports(sample) as u16)
            && within(self.length, sample.size - if format == Format::Sflow { FRAMING } else { 0 })
            && self
                .tcp_flags
                .as_ref()
                .is_none_or(|it| it.set.iter().all(is_set) && !it.clear.iter().any(is_set))
    }
}
