//! The limits of a row of the customer file.

use serde::{Deserialize, Serialize};

use crate::{Class, ClassSet, Protocol, Volume, WarnTerms};

/// Which traffic a limit is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Level {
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
    pub const ALL: [Self; 3] = [Self::Host, Self::Subnet, Self::Prefix];
}

/// Packets and bits a second on the wire. Both are above zero; `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limit {
    pub pps: u64,
    pub bps: u64,
}

impl Limit {
    /// No limit in either unit.
    pub const NONE: Self = Self { pps: u64::MAX, bps: u64::MAX };

    /// One second's traffic as a multiple of this limit, in whichever unit is nearer to it.
    pub fn load(self, second: Volume) -> f64 {
        (second.packets as f64 / self.pps as f64).max(second.bytes as f64 * 8.0 / self.bps as f64)
    }

    /// `None` if it limits nothing.
    pub fn if_set(self) -> Option<Self> {
        (self != Self::NONE).then_some(self)
    }

    pub fn rate_mut(&mut self, unit: Unit) -> &mut u64 {
        match unit {
            Unit::Packets => &mut self.pps,
            Unit::Bits => &mut self.bps,
        }
    }

    /// The lower of two limits, unit by unit.
    pub fn tighter(self, other: Self) -> Self {
        Self { pps: self.pps.min(other.pps), bps: self.bps.min(other.bps) }
    }
}

/// A limit on only some of one host's traffic, such as its UDP or its SYNs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClassLimit {
    pub classes: ClassSet,
    pub limit: Limit,
}

/// What a limit counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unit {
    Packets,
    Bits,
}

impl Unit {
    pub const ALL: [Self; 2] = [Self::Packets, Self::Bits];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Packets => "pps",
            Self::Bits => "bps",
        }
    }
}

/// Which of a row's six main limits nobody chose. A flood over such a limit raises an alert and is not blocked.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BuiltIn(u8);

impl BuiltIn {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(0b11_1111);

    fn bit(level: Level, unit: Unit) -> u8 {
        1_u8.unbounded_shl(2 * level as u32 + unit as u32)
    }

    pub fn contains(self, level: Level, unit: Unit) -> bool {
        self.0 & Self::bit(level, unit) != 0
    }

    pub fn remove(&mut self, level: Level, unit: Unit) {
        self.0 &= !Self::bit(level, unit);
    }
}

/// A row's limits, with the defaults filled in.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Limits {
    pub host: Limit,
    pub subnet: Limit,
    pub prefix: Limit,
    /// Optional limits for each host, beside `host`.
    pub by_class: Vec<ClassLimit>,
    /// The limits in `by_class` are always chosen.
    pub built_in: BuiltIn,
    /// `None` where none of them is set, so that such a row does not carry them.
    pub extras: Option<Box<Extras>>,
}

/// The settings that have no default.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extras {
    /// The limit for all of the customer's rows together. Each of them has the same.
    pub total: Option<Limit>,
    /// The limit for what one of the row's addresses sends.
    pub outbound: Option<Limit>,
    /// The quiet seconds after which a rule ends.
    pub hold_s: Option<u32>,
    #[serde(default)]
    pub warn: WarnTerms,
    /// BGP edges add these to the row's routes.
    #[serde(default)]
    pub communities: crate::Communities,
}

impl ClassLimit {
    /// How many sets of classes can have a limit of their own.
    pub const SUBJECTS: usize = Protocol::ALL.len() + 1;

    /// Stands for its customer's total among the limits that a rule's floods have crossed. It limits none of the
    /// target's classes by themselves.
    pub fn of_total(limit: Limit) -> Self {
        Self { classes: ClassSet::NONE, limit }
    }

    pub fn is_of_total(&self) -> bool {
        self.classes.is_empty()
    }

    /// Of the [`Self::SUBJECTS`]: each protocol, and then SYNs.
    pub fn subject(index: usize) -> ClassSet {
        Protocol::ALL.get(index).map_or(Class::Syn.into(), |protocol| protocol.classes())
    }
}

/// An amount for each [`ClassLimit::subject`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BySubject(pub [Volume; ClassLimit::SUBJECTS]);

impl BySubject {
    pub fn add(&mut self, class: Class, volume: Volume) {
        self.0[class.protocol() as usize] += volume;
        if class == Class::Syn {
            self.0[Protocol::ALL.len()] += volume;
        }
    }

    pub fn raise(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, theirs)| *own = own.larger(theirs));
    }

    pub fn of(&self, classes: ClassSet) -> Option<Volume> {
        (0..ClassLimit::SUBJECTS)
            .find(|index| ClassLimit::subject(*index) == classes)
            .map(|index| self.0[index])
    }
}

impl Limits {
    /// No limit on anything.
    pub const NONE: Self = Self {
        host: Limit::NONE,
        subnet: Limit::NONE,
        prefix: Limit::NONE,
        by_class: Vec::new(),
        built_in: BuiltIn::NONE,
        extras: None,
    };

    pub fn total(&self) -> Option<Limit> {
        self.extras.as_ref()?.total
    }

    pub fn outbound(&self) -> Option<Limit> {
        self.extras.as_ref()?.outbound
    }

    pub fn hold_s(&self) -> Option<u32> {
        self.extras.as_ref()?.hold_s
    }

    pub fn warn(&self) -> WarnTerms {
        self.extras.as_ref().map(|it| it.warn).unwrap_or_default()
    }

    pub fn communities(&self) -> Option<&crate::Communities> {
        Some(&self.extras.as_ref()?.communities).filter(|it| !it.is_empty())
    }

    pub fn change_extras(&mut self, change: impl FnOnce(&mut Extras)) {
        let mut extras = self.extras.as_deref().cloned().unwrap_or_default();
        change(&mut extras);
        self.extras = (extras != Extras::default()).then(|| extras.into());
    }

    /// The limit at a level, chosen or built in.
    pub fn at(&self, level: Level) -> Limit {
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
    pub fn chosen(&self, level: Level) -> Limit {
        let Limit { pps, bps } = self.at(level);
        let chosen = |unit, rate| if self.built_in.contains(level, unit) { u64::MAX } else { rate };
        Limit { pps: chosen(Unit::Packets, pps), bps: chosen(Unit::Bits, bps) }
    }

    /// The lowest limit on any of a host's traffic, unit by unit.
    pub fn tightest_for_host(&self) -> Limit {
        self.by_class.iter().map(|by_class| by_class.limit).fold(self.host, Limit::tighter)
    }
}
