//! When a row's traffic is worth a warning, though it is under every limit.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Percent;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WarnTerms {
    /// A minute of its customer's with so many times the baseline is unusual, if it is over the floor too.
    pub unusual: Option<Times>,
    pub unusual_floor_bps: Option<u64>,
    /// It is near a limit from this share of that.
    pub warn_at: Option<Percent>,
}

impl WarnTerms {
    /// Below this, chance and single downloads multiply a minute.
    pub const USUAL_FLOOR_BPS: u64 = 100_000_000;
}

/// A multiple from 1.1 to 1,000, in tenths, as people write it: `5x`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Times(u16);

impl Times {
    pub fn of(self, amount: u64) -> u64 {
        amount.saturating_mul(self.0.into()) / 10
    }
}

impl fmt::Display for Times {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}x", f64::from(self.0) / 10.0)
    }
}

impl FromStr for Times {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = text.strip_suffix(['x', 'X', '×']).unwrap_or(text).trim().replace(',', ".");
        // With three decimals, the mark may as well separate thousands.
        let is_plain = number.split_once('.').is_none_or(|(_, decimals)| decimals.len() < 3);
        let times = number.parse::<f64>().ok().filter(|it| is_plain && (1.1..=1000.0).contains(it));
        let tenths = times.map(|it| Self((10.0 * it).round() as u16));
        tenths.ok_or_else(|| format!("{text:?} is not a multiple from 1.1 to 1000; write it like \"5x\""))
    }
}
