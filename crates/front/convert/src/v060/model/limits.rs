//! The limits of a row of the customer file.

use serde::{Deserialize, Serialize};

use crate::v060::model::{ClassSet, Volume};

/// Which traffic a limit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Level {
    Host,
    Subnet,
    Prefix,
    /// All of a customer's rows together. Its rules are on targets of the other levels.
    Customer,
    /// What one of a customer's addresses sends.
    Outbound,
    /// A subnet that no row owns.
    Unlisted,
}

impl Level {
    /// The widths that a target can have.
    pub(crate) const ALL: [Self; 3] = [Self::Host, Self::Subnet, Self::Prefix];
}

/// Packets and bits a second on the wire. Both are above zero; `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Limit {
    pub(crate) pps: u64,
    pub(crate) bps: u64,
}

impl Limit {
    /// No limit in either unit.
    pub(crate) const NONE: Self = Self { pps: u64::MAX, bps: u64::MAX };

    /// One second's traffic as a multiple of this limit, in whichever unit is nearer to it.
    pub(crate) fn load(self, second: Volume) -> f64 {
        (second.packets as f64 / self.pps as f64).max(second.bytes as f64 * 8.0 / self.bps as f64)
    }

    /// The lower of two limits, unit by unit.
    pub(crate) fn tighter(self, other: Self) -> Self {
        Self { pps: self.pps.min(other.pps), bps: self.bps.min(other.bps) }
    }
}

/// A limit on only some of one host's traffic, such as its UDP or its SYNs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ClassLimit {
    pub(crate) classes: ClassSet,
    pub(crate) limit: Limit,
}

/// What a limit counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Unit {
    Packets,
    Bits,
}

/// Which of a row's six main limits nobody chose. A flood over such a limit raises an alert and is not blocked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct BuiltIn(u8);

impl BuiltIn {
    fn bit(level: Level, unit: Unit) -> u8 {
        1_u8.unbounded_shl(2 * level as u32 + unit as u32)
    }

    pub(crate) fn contains(self, level: Level, unit: Unit) -> bool {
        self.0 & Self::bit(level, unit) != 0
    }
}

/// A row's limits, with the defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Limits {
    pub(crate) host: Limit,
    pub(crate) subnet: Limit,
    pub(crate) prefix: Limit,
    /// Optional limits for each host, beside `host`.
    pub(crate) by_class: Vec<ClassLimit>,
    /// The limits in `by_class` are always chosen.
    pub(crate) built_in: BuiltIn,
    /// `None` where none of them is set, so that such a row does not carry them.
    pub(crate) extras: Option<Box<Extras>>,
}

/// The settings that have no default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Extras {
    /// The limit for all of the customer's rows together. Each of them has the same.
    pub(crate) total: Option<Limit>,
    /// The limit for what one of the row's addresses sends.
    pub(crate) outbound: Option<Limit>,
    /// The quiet seconds after which a rule ends.
    pub(crate) hold_s: Option<u32>,
}

impl ClassLimit {
    /// Stands for its customer's total among the limits that a rule's floods have crossed. It limits none of the
    /// target's classes by themselves.
    pub(crate) fn of_total(limit: Limit) -> Self {
        Self { classes: ClassSet::NONE, limit }
    }
}

impl Limits {
    pub(crate) fn total(&self) -> Option<Limit> {
        self.extras.as_ref()?.total
    }

    pub(crate) fn outbound(&self) -> Option<Limit> {
        self.extras.as_ref()?.outbound
    }

    pub(crate) fn hold_s(&self) -> Option<u32> {
        self.extras.as_ref()?.hold_s
    }

    /// The limit at a level, chosen or built in.
    pub(crate) fn at(&self, level: Level) -> Limit {
        match level {
            Level::Host => self.host,
            Level::Subnet => self.subnet,
            Level::Prefix => self.prefix,
            Level::Customer => self.total().unwrap_or(Limit::NONE),
            Level::Outbound => self.outbound().unwrap_or(Limit::NONE),
            Level::Unlisted => Limit::NONE,
        }
    }

    /// The limit at a level that may block: there is none in a unit that nobody chose.
    pub(crate) fn chosen(&self, level: Level) -> Limit {
        let Limit { pps, bps } = self.at(level);
        let chosen = |unit, rate| if self.built_in.contains(level, unit) { u64::MAX } else { rate };
        Limit { pps: chosen(Unit::Packets, pps), bps: chosen(Unit::Bits, bps) }
    }
}
