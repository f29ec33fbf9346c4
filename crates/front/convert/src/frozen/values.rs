//! Times, classes, limits, crossings and filters.

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

pub(crate) type Epoch = i64;
pub(crate) type NodeName = Arc<str>;
pub(crate) type RuleId = Arc<str>;
pub(crate) type ShardId = u16;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Time(pub(crate) i64);

impl Time {
    pub(crate) fn epoch(self) -> Epoch {
        self.0.div_euclid(1000)
    }

    pub(crate) fn plus_ms(self, ms: i64) -> Self {
        Self(self.0.saturating_add(ms))
    }

    pub(crate) fn ms_since(self, earlier: Self) -> i64 {
        self.0.saturating_sub(earlier.0)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub(crate) packets: u64,
    pub(crate) bytes: u64,
}

impl Volume {
    pub(crate) const ZERO: Self = Self { packets: 0, bytes: 0 };

    pub(crate) fn zip(self, other: Self, f: impl Fn(u64, u64) -> u64) -> Self {
        Self { packets: f(self.packets, other.packets), bytes: f(self.bytes, other.bytes) }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[rustfmt::skip]
pub(crate) enum Class {
    Tcp, Udp, Icmp, Gre, Esp, Other, Syn, Fragment, Dns, Ntp, Memcached, Ssdp, Cldap, Chargen, Snmp, WsDiscovery,
}

/// A bit for each [`Class`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClassSet(u16);

impl ClassSet {
    pub(crate) const NONE: Self = Self(0);

    pub(crate) fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub(crate) fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Plain TCP and plain UDP bring their signatures.
    pub(crate) fn as_matched(self) -> Self {
        let brought = |plain: Class, signatures| if self.0 >> plain as u8 & 1 == 1 { signatures } else { 0 };
        Self(
            self.0
                | brought(Class::Tcp, 1 << Class::Syn as u8)
                | brought(Class::Udp, !0 << Class::Fragment as u8),
        )
    }
}

impl std::ops::BitOr for ClassSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Level {
    Host,
    Subnet,
    Prefix,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Limit {
    pub(crate) pps: u64,
    pub(crate) bps: u64,
}

impl Limit {
    pub(crate) fn tighter(self, other: Self) -> Self {
        Self { pps: self.pps.min(other.pps), bps: self.bps.min(other.bps) }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ClassLimit {
    pub(crate) classes: ClassSet,
    pub(crate) limit: Limit,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Action {
    #[default]
    Drop,
    RateLimit {
        bps: u64,
    },
}

/// 0.3.0 stored a `blackhole` flag here, and the first two variants have its bytes.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Mitigation {
    #[default]
    Filter,
    Blackhole,
    Divert,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Threshold {
    Never,
    Always,
    Above(Limit),
}

impl Threshold {
    pub(crate) fn is_lower_than(self, other: Self) -> bool {
        let [own, other] = [self, other].map(|threshold| match threshold {
            Self::Never => (u64::MAX, u64::MAX),
            Self::Always => (0, 0),
            Self::Above(size) => (size.pps, size.bps),
        });
        own.0 < other.0 || own.1 < other.1
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Escalation {
    pub(crate) divert: Threshold,
    pub(crate) blackhole: Threshold,
}

impl Escalation {
    pub(crate) const NONE: Self = Self { divert: Threshold::Never, blackhole: Threshold::Never };

    /// The steps that a rule with this action can take at edges with these abilities.
    pub(crate) fn usable(self, action: Action, abilities: Abilities) -> Self {
        let is_void = self.blackhole == Threshold::Always && action != Action::Drop;
        Self {
            divert: if abilities.divert { self.divert } else { Threshold::Never },
            blackhole: if abilities.blackhole && !is_void { self.blackhole } else { Threshold::Never },
        }
    }

    /// The allowed step that is nearest to `step`: no stronger, unless every rule starts stronger.
    pub(crate) fn nearest(self, step: Mitigation) -> Mitigation {
        match (self.blackhole, self.divert, step) {
            (Threshold::Always, ..) | (Threshold::Above(_), _, Mitigation::Blackhole) => {
                Mitigation::Blackhole
            }
            (_, Threshold::Never, _) | (_, Threshold::Above(_), Mitigation::Filter) => Mitigation::Filter,
            _ => Mitigation::Divert,
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Abilities {
    divert: bool,
    blackhole: bool,
}

impl Default for Abilities {
    fn default() -> Self {
        Self { divert: true, blackhole: true }
    }
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "StoredCrossing")]
pub(crate) struct Crossing {
    pub(crate) target: IpNet,
    pub(crate) level: Level,
    pub(crate) limit: ClassLimit,
    pub(crate) plan: u64,
    pub(crate) built_in: bool,
    pub(crate) span_end: Time,
    pub(crate) traffic: Vec<(Class, Volume)>,
    pub(crate) matched: ClassSet,
    pub(crate) classes: ClassSet,
    pub(crate) arrived_at: Time,
    pub(crate) detected_at: Time,
}

#[derive(Deserialize)]
struct StoredCrossing(IpNet, Basis, ClassLimit, Time, Vec<(Class, Volume)>, [ClassSet; 2], [Time; 2]);

/// 0.3.0 stored a [`Level`] here, and the first three variants have its bytes.
#[derive(Deserialize)]
enum Basis {
    Host,
    Subnet,
    Prefix,
    Planned(Level, u64, bool),
}

impl From<StoredCrossing> for Crossing {
    fn from(StoredCrossing(target, basis, limit, span_end, traffic, sets, times): StoredCrossing) -> Self {
        let (level, plan, built_in) = match basis {
            Basis::Host => (Level::Host, 0, false),
            Basis::Subnet => (Level::Subnet, 0, false),
            Basis::Prefix => (Level::Prefix, 0, false),
            Basis::Planned(level, plan, built_in) => (level, plan, built_in),
        };
        let ([matched, classes], [arrived_at, detected_at]) = (sets, times);
        Self {
            target,
            level,
            limit,
            plan,
            built_in,
            span_end,
            traffic,
            matched,
            classes,
            arrived_at,
            detected_at,
        }
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Filter {
    pub(crate) rule_id: RuleId,
    pub(crate) target: IpNet,
    pub(crate) classes: ClassSet,
    pub(crate) except: Vec<IpNet>,
    pub(crate) action: Action,
    pub(crate) mitigation: Mitigation,
}

impl Filter {
    pub(crate) fn step(&self) -> Mitigation {
        let is_void = self.mitigation == Mitigation::Blackhole && self.action != Action::Drop;
        if is_void { Mitigation::Filter } else { self.mitigation }
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Detail {
    pub(crate) exporters: Vec<(IpAddr, Volume)>,
    pub(crate) source_ports: Vec<(u16, Volume)>,
    pub(crate) destination_ports: Vec<(u16, Volume)>,
    pub(crate) source_networks: Vec<(IpNet, Volume)>,
}
