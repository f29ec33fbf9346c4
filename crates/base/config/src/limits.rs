//! The named limits, which are both columns of the customer file and keys of `[limits]`.

use std::fmt;

use floodwall_model::{BuiltIn, ClassLimit, Extras, Level, Limit, Limits, Percent, WarnTerms};
use serde::Deserialize;
use serde::de::{self, DeserializeSeed, MapAccess, Visitor};

use crate::hold;
use crate::rate::{self, UNLIMITED, Unit};
use crate::warn::{WarnKey, unless_off};

/// What a limit can be set on: three levels, then the protocols in their usual order, then SYNs, then the rest.
const SUBJECTS: [&str; 13] = [
    "host", "subnet", "prefix", "tcp", "udp", "icmp", "gre", "esp", "other", "syn", "customer", "outbound",
    "unlisted",
];
const LEVELS: usize = 3;
const TOTAL: usize = LEVELS + ClassLimit::SUBJECTS;
const OUTBOUND: usize = TOTAL + 1;
/// It is for addresses that are in no row, so it is no column.
const UNLISTED: usize = TOTAL + 2;
/// A bare `2` or `500` was meant as gigabits or megabits, and would block every address that has any traffic.
const LEAST_BPS: u64 = 1000;

/// One limit's name, such as `host_pps`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct LimitName {
    subject: usize,
    unit: Unit,
}

impl fmt::Display for LimitName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}_{}", SUBJECTS[self.subject], self.unit.name())
    }
}

impl LimitName {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (subject, unit) = name.split_once('_')?;
        Some(Self {
            subject: SUBJECTS.iter().position(|known| *known == subject)?,
            unit: [Unit::Packets, Unit::Bits].into_iter().find(|known| known.name() == unit)?,
        })
    }

    /// Reads a value for this limit.
    pub(crate) fn read(self, text: &str, decimal: char) -> Result<u64, String> {
        read_rate(text, self.unit, decimal)
    }

    pub(crate) fn all() -> impl Iterator<Item = String> {
        SUBJECTS.into_iter().flat_map(|subject| [format!("{subject}_pps"), format!("{subject}_bps")])
    }

    /// Its unit, if it is a customer's total.
    pub(crate) fn of_total(self) -> Option<Unit> {
        (self.subject == TOTAL).then_some(self.unit)
    }

    pub(crate) fn is_unlisted(self) -> bool {
        self.subject == UNLISTED
    }

    /// All the names, for an error message.
    pub(crate) fn choices() -> String {
        format!("one of {} followed by _pps or _bps", SUBJECTS.join(", "))
    }
}

/// Reads a rate at which something is to happen to a customer's traffic.
pub(crate) fn read_rate(text: &str, unit: Unit, decimal: char) -> Result<u64, String> {
    match rate::parse(text, unit, decimal)? {
        ..LEAST_BPS if unit == Unit::Bits => {
            Err(format!("{text:?} is less than a packet or two a second; is a k, M or G missing?"))
        }
        rate => Ok(rate),
    }
}

/// A value for every named limit, which of them nobody has set, and the other keys of `[limits]`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LimitTable {
    limits: [Limit; SUBJECTS.len()],
    built_in: BuiltIn,
    hold_s: Option<u32>,
    pub(crate) warn: WarnTerms,
    pub(crate) link_alert: Option<Percent>,
}

impl Default for LimitTable {
    fn default() -> Self {
        let mut limits = [Limit { pps: UNLIMITED, bps: UNLIMITED }; SUBJECTS.len()];
        limits[0] = Limit { pps: 200_000, bps: 2_000_000_000 };
        limits[1] = Limit { pps: 1_000_000, bps: 10_000_000_000 };
        limits[2] = Limit { pps: 20_000_000, bps: 200_000_000_000 };
        Self { limits, built_in: BuiltIn::ALL, hold_s: None, warn: WarnTerms::default(), link_alert: None }
    }
}

impl LimitTable {
    pub(crate) fn set(&mut self, name: LimitName, rate: u64) {
        if let Some(level) = Level::ALL.get(name.subject) {
            self.built_in.remove(*level, name.unit);
        }
        *self.limits[name.subject].rate_mut(name.unit) = rate;
    }

    pub(crate) fn read_hold(&mut self, text: &str, decimal: char) -> Result<(), String> {
        self.hold_s = Some(hold::parse(text, decimal)?);
        Ok(())
    }

    pub(crate) fn unlisted(&self) -> Option<Limit> {
        self.limits[UNLISTED].if_set()
    }

    pub(crate) fn limits(&self) -> Limits {
        let by_class = (self.limits[LEVELS..TOTAL].iter().enumerate())
            .filter(|(_, limit)| limit.pps != UNLIMITED || limit.bps != UNLIMITED)
            .map(|(index, limit)| ClassLimit { classes: ClassLimit::subject(index), limit: *limit })
            .collect();
        let Self { limits: [host, subnet, prefix, ..], built_in, hold_s, warn, .. } = *self;
        let mut limits = Limits { host, subnet, prefix, by_class, built_in, extras: None };
        let [total, outbound] = [TOTAL, OUTBOUND].map(|subject| self.limits[subject].if_set());
        limits
            .change_extras(|extras| *extras = Extras { total, outbound, hold_s, warn, ..Extras::default() });
        limits
    }
}

/// Each of a row's limits with the first half of its name: `host`, `subnet`, `udp` and so on.
pub fn named_limits(limits: &Limits) -> impl Iterator<Item = (&'static str, Limit)> {
    let by_class = limits.by_class.iter().filter_map(|by| {
        let index = (0..ClassLimit::SUBJECTS).find(|index| ClassLimit::subject(*index) == by.classes)?;
        Some((SUBJECTS[LEVELS + index], by.limit))
    });
    let extras = [(TOTAL, limits.total()), (OUTBOUND, limits.outbound())];
    let extras = extras.into_iter().filter_map(|(subject, limit)| Some((SUBJECTS[subject], limit?)));
    SUBJECTS.into_iter().zip([limits.host, limits.subnet, limits.prefix]).chain(by_class).chain(extras)
}

/// The names of a row's limits that nobody chose.
pub fn built_in_limits(limits: &Limits) -> Vec<String> {
    let names = (0..LEVELS).flat_map(|subject| Unit::ALL.map(|unit| LimitName { subject, unit }));
    let built_in = names.filter(|name| limits.built_in.contains(Level::ALL[name.subject], name.unit));
    built_in.map(|name| name.to_string()).collect()
}

// Written by hand so that a bad key or value is reported at its own line.
impl<'de> Deserialize<'de> for LimitTable {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de> Visitor<'de> for LimitTable {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a table of limits")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(key) = map.next_key()? {
            map.next_value_seed(Entry(key, &mut self))?;
        }
        Ok(self)
    }
}

/// A key of `[limits]`.
enum Key {
    Limit(LimitName),
    Hold,
    LinkAlert,
    Warn(WarnKey),
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: de::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let name = String::deserialize(deserializer)?;
        let known = match &*name {
            "hold" => Some(Self::Hold),
            "link_alert" => Some(Self::LinkAlert),
            name => LimitName::parse(name).map(Self::Limit).or(WarnKey::named(name).map(Self::Warn)),
        };
        known.ok_or_else(|| {
            de::Error::custom(format!(
                "unknown limit `{name}`, expected {}, or hold, link_alert, unusual, unusual_floor_bps or warn_at",
                LimitName::choices()
            ))
        })
    }
}

/// Reads a key's value into a table.
struct Entry<'a>(Key, &'a mut LimitTable);

impl<'de> DeserializeSeed<'de> for Entry<'_> {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        let text = match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) => text,
            other => other.to_string(),
        };
        let read = match self.0 {
            Key::Limit(name) => name.read(text.trim(), '.').map(|rate| self.1.set(name, rate)),
            Key::Hold => self.1.read_hold(text.trim(), '.'),
            Key::Warn(key) => key.read(text.trim(), '.', &mut self.1.warn),
            Key::LinkAlert => unless_off(text.trim(), str::parse).map(|share| self.1.link_alert = share),
        };
        read.map_err(de::Error::custom)
    }
}
