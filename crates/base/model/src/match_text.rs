//! Matches as operators type them, and as JSON shows them.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use crate::{Action, Match, Protocol, Selector, TcpFlags};

/// By bit. Some routers cannot match the other two.
const FLAGS: [&str; 6] = ["fin", "syn", "rst", "psh", "ack", "urg"];

impl crate::Headers {
    /// The flags that are set, by the names that a match has for them.
    pub fn flag_names(&self) -> Option<Vec<&'static str>> {
        let flags = self.tcp_flags?;
        Some((0..).zip(FLAGS).filter(|(bit, _)| flags >> bit & 1 == 1).map(|(_, name)| name).collect())
    }
}

/// Why a match cannot be used.
#[derive(Clone, Debug, Error, PartialEq, Eq)]
pub enum BadMatch {
    #[error("a match starts with tcp, udp, icmp, gre, esp or other")]
    Protocol,
    #[error("{0:?} is not one of src, src-port, dst-port, length, flags and fragment")]
    Word(String),
    #[error("{0} is given twice; write a match for each")]
    Twice(String),
    #[error("{0} needs a number up to 65535, or a range such as 1024-1535 with the lower end first")]
    Range(String),
    #[error("src needs an address, or a prefix with no bits set beyond its length")]
    Source,
    #[error("flags are fin, syn, rst, psh, ack and urg, each at most once, such as syn,!ack")]
    Flags,
    #[error("only tcp and udp have ports, and only tcp has flags")]
    NoHeader,
    #[error("a fragment after the first has no ports or flags; write a match for each")]
    Fragment,
    #[error("a rate limit must be at least 8 bits a second and at most 100T")]
    Rate,
}

impl Action {
    /// A limit beyond any link's speed would only pretend to protect.
    pub fn rate_limit(bps: u64) -> Result<Self, BadMatch> {
        (8..=100_000_000_000_000).contains(&bps).then_some(Self::RateLimit { bps }).ok_or(BadMatch::Rate)
    }

    pub fn rate_limit_bps(self) -> Option<u64> {
        if let Self::RateLimit { bps } = self { Some(bps) } else { None }
    }
}

impl Selector {
    fn checked(self) -> Result<Self, BadMatch> {
        if let Some((word, _)) = self.ranges().find(|(_, (first, last))| first > last) {
            Err(BadMatch::Range(word.into()))
        } else if self.src.is_some_and(|src| src != src.trunc()) {
            Err(BadMatch::Source)
        } else if self.is_empty() {
            Err(if self.fragment { BadMatch::Fragment } else { BadMatch::NoHeader })
        } else {
            Ok(self)
        }
    }

    fn ranges(self) -> impl Iterator<Item = (&'static str, (u16, u16))> {
        let named = [("src-port", self.src_port), ("dst-port", self.dst_port), ("length", self.length)];
        named.into_iter().filter_map(|(word, range)| Some((word, range?)))
    }
}

fn names(mask: u8) -> impl Iterator<Item = &'static str> {
    FLAGS.into_iter().enumerate().filter(move |(bit, _)| mask >> bit & 1 != 0).map(|(_, name)| name)
}

/// Each name comes with whether its flag is set.
fn flags<'a>(named: impl Iterator<Item = (&'a str, bool)>) -> Result<TcpFlags, BadMatch> {
    let mut flags = TcpFlags { set: 0, clear: 0 };
    for (name, is_set) in named {
        let bit = FLAGS.iter().position(|known| *known == name).map(|bit| 1 << bit);
        let bit = bit.filter(|bit| (flags.set | flags.clear) & bit == 0).ok_or(BadMatch::Flags)?;
        *if is_set { &mut flags.set } else { &mut flags.clear } |= bit;
    }
    Ok(flags)
}

impl fmt::Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.protocol.fmt(f)?;
        self.src.iter().try_for_each(|src| write!(f, " src {src}"))?;
        for (word, (first, last)) in self.ranges() {
            if first == last { write!(f, " {word} {first}") } else { write!(f, " {word} {first}-{last}") }?;
        }
        if let Some(TcpFlags { set, clear }) = self.tcp_flags {
            let named = names(set).map(String::from).chain(names(clear).map(|name| format!("!{name}")));
            write!(f, " flags {}", Vec::from_iter(named).join(","))?;
        }
        f.write_str(if self.fragment { " fragment" } else { "" })
    }
}

impl FromStr for Selector {
    type Err = BadMatch;

    fn from_str(text: &str) -> Result<Self, BadMatch> {
        let text = text.to_ascii_lowercase();
        let mut words = text.split_whitespace();
        let first = words.next();
        let protocol = Protocol::ALL.into_iter().find(|it| Some(it.name()) == first);
        let mut selector = Self::whole(protocol.ok_or(BadMatch::Protocol)?);
        while let Some(word) = words.next() {
            let mut value = || words.next().unwrap_or_default();
            let range = |text: &str| {
                let (first, last) = text.split_once('-').unwrap_or((text, text));
                first.parse().ok().zip(last.parse().ok()).ok_or_else(|| BadMatch::Range(word.into()))
            };
            let source = |text: &str| {
                text.parse()
                    .or_else(|_| text.parse::<IpAddr>().map(IpNet::from))
                    .map_err(|_| BadMatch::Source)
            };
            let flag = |name| str::strip_prefix(name, '!').map_or((name, true), |name| (name, false));
            let is_repeat = match word {
                "src" => selector.src.replace(source(value())?).is_some(),
                "src-port" => selector.src_port.replace(range(value())?).is_some(),
                "dst-port" => selector.dst_port.replace(range(value())?).is_some(),
                "length" => selector.length.replace(range(value())?).is_some(),
                "flags" => selector.tcp_flags.replace(flags(value().split(',').map(flag))?).is_some(),
                "fragment" => std::mem::replace(&mut selector.fragment, true),
                _ => return Err(BadMatch::Word(word.into())),
            };
            if is_repeat {
                return Err(BadMatch::Twice(word.into()));
            }
        }
        selector.checked()
    }
}

/// A match in the API and in hooks' messages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JsonMatch {
    pub protocol: Protocol,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub src: Option<IpNet>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub src_port: Option<(u16, u16)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dst_port: Option<(u16, u16)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub length: Option<(u16, u16)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tcp_flags: Option<JsonFlags>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fragment: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rate_limit_bps: Option<u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JsonFlags {
    pub set: Vec<String>,
    pub clear: Vec<String>,
}

impl From<Match> for JsonMatch {
    fn from(Match { selector, action }: Match) -> Self {
        let Selector { protocol, src, src_port, dst_port, length, tcp_flags, fragment } = selector;
        let list = |mask| names(mask).map(String::from).collect();
        let tcp_flags = tcp_flags.map(|it| JsonFlags { set: list(it.set), clear: list(it.clear) });
        let rate_limit_bps = action.rate_limit_bps();
        Self { protocol, src, src_port, dst_port, length, tcp_flags, fragment, rate_limit_bps }
    }
}

impl TryFrom<&JsonMatch> for Match {
    type Error = BadMatch;

    fn try_from(json: &JsonMatch) -> Result<Self, BadMatch> {
        let &JsonMatch { protocol, src, src_port, dst_port, length, fragment, rate_limit_bps, .. } = json;
        let named = json.tcp_flags.iter().flat_map(|JsonFlags { set, clear }| {
            set.iter().map(|name| (&**name, true)).chain(clear.iter().map(|name| (&**name, false)))
        });
        let tcp_flags = Some(flags(named)?).filter(|it| it.set | it.clear != 0);
        Ok(Self {
            selector: Selector { protocol, src, src_port, dst_port, length, tcp_flags, fragment }
                .checked()?,
            action: rate_limit_bps.map_or(Ok(Action::Drop), Action::rate_limit)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_match_comes_back_from_its_text_and_from_its_json() {
        for text in [
            "udp src 192.0.2.0/24 src-port 53 dst-port 1024-65535 length 1024-1535",
            "tcp src 2001:db8::/32 flags syn,!ack",
            "udp length 1500 fragment",
            "other",
        ] {
            let own = Match { selector: text.parse().unwrap(), action: Action::RateLimit { bps: 8000 } };
            assert_eq!(own.selector.to_string(), text);
            assert_eq!(Match::try_from(&JsonMatch::from(own)), Ok(own));
        }
    }

    #[test]
    fn a_match_that_could_hit_nothing_or_is_misspelt_is_refused_with_the_cause() {
        for (text, cause) in [
            ("", BadMatch::Protocol),
            ("dns", BadMatch::Protocol),
            ("udp port 53", BadMatch::Word("port".into())),
            ("udp length", BadMatch::Range("length".into())),
            ("udp length 9-8", BadMatch::Range("length".into())),
            ("udp dst-port 65536", BadMatch::Range("dst-port".into())),
            ("udp src-port 53 src-port 123", BadMatch::Twice("src-port".into())),
            ("udp src 192.0.2.7/24", BadMatch::Source),
            ("tcp flags syn,!syn", BadMatch::Flags),
            ("tcp flags", BadMatch::Flags),
            ("udp flags syn", BadMatch::NoHeader),
            ("icmp src-port 1", BadMatch::NoHeader),
            ("udp fragment src-port 53", BadMatch::Fragment),
        ] {
            assert_eq!(text.parse::<Selector>(), Err(cause), "{text}");
        }
    }
}
