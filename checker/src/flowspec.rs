//! FlowSpec routes as GoBGP prints them, and what a router that follows RFC 8955 does with them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use ipnet::IpNet;
use serde::Deserialize;
use serde_json::Value;

use crate::packet::Packet;
use crate::plan::TCP;

const DESTINATION: u8 = 1;
const SOURCE: u8 = 2;
const PROTOCOL: u8 = 3;
const DESTINATION_PORT: u8 = 5;
const SOURCE_PORT: u8 = 6;
const TCP_FLAGS: u8 = 9;
const LENGTH: u8 = 10;
const FRAGMENT: u8 = 12;
const IS_A_FRAGMENT: u16 = 2;

pub(crate) struct Route {
    pub destination: IpNet,
    components: Vec<Component>,
    discards: bool,
}

#[derive(Deserialize)]
struct Component {
    #[serde(rename = "type")]
    kind: u8,
    value: Test,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Test {
    Terms(Vec<Term>),
    Prefix { prefix: IpNet },
}

#[derive(Deserialize)]
struct Term {
    op: u8,
    value: u16,
}

impl Term {
    fn compares(&self, field: u16) -> bool {
        self.op & 4 != 0 && field < self.value
            || self.op & 2 != 0 && field > self.value
            || self.op & 1 != 0 && field == self.value
    }

    fn masks(&self, field: u16) -> bool {
        let holds = if self.op & 1 != 0 { field & self.value == self.value } else { field & self.value != 0 };
        holds != (self.op & 2 != 0)
    }
}

impl Component {
    fn holds(&self, packet: &Packet) -> bool {
        let terms = match &self.value {
            Test::Prefix { prefix } => {
                return prefix.contains(if self.kind == SOURCE { &packet.src } else { &packet.dst });
            }
            Test::Terms(terms) => terms,
        };
        // A term with the bit 0x40 is joined to the one before by "and", which binds tighter than "or".
        let any = |test: fn(&Term, u16) -> bool, field| {
            terms.chunk_by(|_, next| next.op & 0x40 != 0).any(|all| all.iter().all(|term| test(term, field)))
        };
        match self.kind {
            PROTOCOL => any(Term::compares, packet.protocol.into()),
            LENGTH => any(Term::compares, packet.length),
            FRAGMENT => any(Term::masks, if packet.fragment { IS_A_FRAGMENT } else { 0 }),
            _ if packet.fragment => false,
            DESTINATION_PORT => any(Term::compares, packet.dst_port),
            SOURCE_PORT => any(Term::compares, packet.src_port),
            TCP_FLAGS => packet.protocol == TCP && any(Term::masks, packet.flags.into()),
            _ => false,
        }
    }
}

impl Route {
    /// Reads what `gobgp global rib -j` prints for a FlowSpec family.
    pub(crate) fn all_in(table: &str) -> Result<Vec<Self>> {
        let table: BTreeMap<String, Vec<Value>> = serde_json::from_str(table)?;
        table
            .values()
            .flatten()
            .map(|path| Self::read(path).with_context(|| format!("cannot read {path}")))
            .collect()
    }

    fn read(path: &Value) -> Option<Self> {
        let components = Vec::<Component>::deserialize(&path["nlri"]["value"]).ok()?;
        let &Component { kind: DESTINATION, value: Test::Prefix { prefix } } = components.first()? else {
            return None;
        };
        let mut communities =
            path["attrs"].as_array()?.iter().filter_map(|it| it["value"].as_array()).flatten();
        Some(Self { destination: prefix, components, discards: communities.any(|it| it["rate"] == 0) })
    }

    pub(crate) fn drops(&self, packet: &Packet) -> bool {
        self.discards && self.components.iter().all(|component| component.holds(packet))
    }
}
