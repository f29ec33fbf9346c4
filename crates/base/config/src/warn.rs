//! The settings of a row's warnings, which are both columns of the customer file and keys of `[limits]`.

use floodwall_model::{Unit, WarnTerms};

use crate::limits::read_rate;
use crate::rate;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WarnKey {
    Unusual,
    UnusualFloor,
    WarnAt,
}

impl WarnKey {
    pub(crate) const NAMED: [(&str, Self); 3] =
        [("unusual", Self::Unusual), ("unusual_floor_bps", Self::UnusualFloor), ("warn_at", Self::WarnAt)];

    pub(crate) fn named(name: &str) -> Option<Self> {
        Self::NAMED.into_iter().find(|(known, _)| *known == name).map(|(_, key)| key)
    }

    pub(crate) fn read(self, text: &str, decimal: char, terms: &mut WarnTerms) -> Result<(), String> {
        let floor = |text: &str| match read_rate(text, Unit::Bits, decimal)? {
            rate::UNLIMITED => Err(format!("{text:?} is no floor; write a rate like 100M")),
            rate => Ok(Some(rate)),
        };
        match self {
            Self::Unusual => terms.unusual = unless_off(text, str::parse)?,
            Self::UnusualFloor => terms.unusual_floor_bps = floor(text)?,
            Self::WarnAt => terms.warn_at = unless_off(text, str::parse)?,
        }
        Ok(())
    }

    /// A text that reads back the same, if it is set.
    pub(crate) fn written(self, terms: WarnTerms) -> Option<String> {
        match self {
            Self::Unusual => terms.unusual.map(|it| it.to_string()),
            Self::UnusualFloor => terms.unusual_floor_bps.map(rate::format),
            Self::WarnAt => terms.warn_at.map(|it| it.to_string()),
        }
    }
}

/// Those that are set, each under its name.
pub fn warn_settings(terms: WarnTerms) -> impl Iterator<Item = (String, String)> {
    WarnKey::NAMED.into_iter().filter_map(move |(name, key)| Some((name.into(), key.written(terms)?)))
}

/// Reads a setting that can be turned off.
pub(crate) fn unless_off<T>(
    text: &str,
    read: impl FnOnce(&str) -> Result<T, String>,
) -> Result<Option<T>, String> {
    let is_off = ["off", "none"].iter().any(|word| text.eq_ignore_ascii_case(word));
    if is_off { Ok(None) } else { read(text).map(Some) }
}
