//! Links: the routers' interfaces that an operator has given a speed.

use std::collections::HashMap;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use serde::de::{self, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::routers::{Router, Settings};
use crate::{ShardId, Unit, Volume, rate};

/// A bare `100` was meant as gigabits.
const LEAST_SPEED: u64 = 1_000_000;
/// No export counts a frame's preamble or the gap after it, and no frame takes less than the second number with those.
const FRAMING_BYTES: [u64; 2] = [20, 84];
/// It stands between a link's name and its speed where they are stored. No label has it.
const SEPARATOR: char = '\n';

/// A router's main address, and an SNMP index. Index zero stands for the records that name no interface.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId {
    pub router: IpAddr,
    pub index: u32,
}

impl LinkId {
    /// What came in by an unknown interface of the same router, and so perhaps by this one.
    pub fn unknown(self) -> Self {
        Self { index: 0, ..self }
    }

    /// The shard that counts it, which counts all of its router's.
    pub fn shard(self, shards: ShardId) -> ShardId {
        crate::place::home_by_hash(&self.router.to_string(), shards)
    }
}

impl fmt::Display for LinkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}#{}", self.router, self.index)
    }
}

impl FromStr for LinkId {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        let (router, index) = text.split_once('#').ok_or(())?;
        Ok(Self { router: router.parse().map_err(drop)?, index: index.parse().map_err(drop)? })
    }
}

/// What the operator says of an interface. A file has a plain label, or `{ name, speed }`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Interface {
    pub name: String,
    /// In bits a second. With it, the interface is a link.
    pub speed: Option<u64>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    name: String,
    speed: Option<Speed>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "Written")]
struct Speed(u64);

#[derive(Deserialize)]
#[serde(untagged, expecting = "a speed is a rate in bits a second, such as \"100G\"")]
enum Written {
    Text(String),
    Number(u64),
}

impl From<Speed> for String {
    fn from(Speed(speed): Speed) -> Self {
        rate::format(speed)
    }
}

impl TryFrom<Written> for Speed {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        let text = match written {
            Written::Text(text) => text,
            Written::Number(number) => number.to_string(),
        };
        match rate::parse(text.trim(), Unit::Bits, '.') {
            Ok(speed) if (LEAST_SPEED..rate::UNLIMITED).contains(&speed) => Ok(Self(speed)),
            _ => Err(format!("{text:?} is not a link's speed; write 1M or more, like \"100G\" or \"2.5G\"")),
        }
    }
}

/// It is stored as one text, so that a plain label has the bytes that every release has given it.
impl Serialize for Interface {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match (self.name.clone(), self.speed) {
            (name, None) => name.serialize(serializer),
            (name, speed) if serializer.is_human_readable() => {
                Table { name, speed: speed.map(Speed) }.serialize(serializer)
            }
            (name, Some(speed)) => format!("{name}{SEPARATOR}{speed}").serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Interface {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return deserializer.deserialize_any(LabelOrTable);
        }
        let text = String::deserialize(deserializer)?;
        let link = text
            .split_once(SEPARATOR)
            .map(|(name, speed)| Self { name: name.into(), speed: speed.parse().ok() });
        Ok(link.unwrap_or(Self { name: text, speed: None }))
    }
}

struct LabelOrTable;

impl<'de> Visitor<'de> for LabelOrTable {
    type Value = Interface;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a label, or a table like { name = \"exchange\", speed = \"100G\" }")
    }

    fn visit_str<E>(self, name: &str) -> Result<Interface, E> {
        Ok(Interface { name: name.into(), speed: None })
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Interface, A::Error> {
        let Table { name, speed } = Table::deserialize(de::value::MapAccessDeserializer::new(map))?;
        Ok(Interface { name, speed: speed.map(|it| it.0) })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Link<'a> {
    pub id: LinkId,
    pub router: &'a Router,
    pub name: &'a str,
    /// In bits a second.
    pub speed: u64,
}

impl Link<'_> {
    /// Its router's name or address, and its own name.
    pub fn label(&self) -> String {
        format!("{} {}", self.router.name.clone().unwrap_or_else(|| self.id.router.to_string()), self.name)
    }

    /// The least part of its speed that a second of traffic takes.
    pub fn load(&self, second: Volume) -> f64 {
        bits_on_link(second) as f64 / self.speed as f64
    }
}

/// The least that some traffic takes of a link.
pub fn bits_on_link(Volume { packets, bytes }: Volume) -> u64 {
    let [framing, shortest] = FRAMING_BYTES.map(|each| packets.saturating_mul(each));
    bytes.saturating_add(framing).max(shortest).saturating_mul(8)
}

impl Router {
    fn link<'a>(&'a self, index: u32, interface: &'a Interface) -> Option<Link<'a>> {
        let id = LinkId { router: self.address.to_canonical(), index };
        Some(Link {
            id,
            router: self,
            name: &interface.name,
            speed: interface.speed.filter(|_| !self.retired)?,
        })
    }

    /// In order of index. A retired router has none.
    pub fn links(&self) -> impl Iterator<Item = Link<'_>> {
        self.interfaces.iter().filter_map(|(index, interface)| self.link(*index, interface))
    }
}

impl Settings {
    pub fn links(&self) -> impl Iterator<Item = Link<'_>> {
        self.routers.iter().flat_map(Router::links)
    }

    /// Finds links by their ids. Making it goes through the routers once.
    pub fn link_finder<'a>(&'a self) -> impl Fn(LinkId) -> Option<Link<'a>> + use<'a> {
        let routers =
            HashMap::<_, _>::from_iter(self.routers.iter().map(|it| (it.address.to_canonical(), it)));
        move |id| {
            let router = routers.get(&id.router)?;
            router.link(id.index, router.interfaces.get(&id.index)?)
        }
    }
}
