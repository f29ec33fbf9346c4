//! A share as people write it: `90%`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// From 1% to 100%, in tenths of a point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Percent(u16);

impl Percent {
    pub fn of(self, whole: u64) -> u64 {
        (u128::from(whole) * u128::from(self.0) / 1000) as u64
    }

    pub fn fraction(self) -> f64 {
        f64::from(self.0) / 1000.0
    }
}

impl fmt::Display for Percent {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0) / 10.0)
    }
}

/// A spreadsheet may save `70%` as `0.7`, or with a decimal comma. A bare `1` could be either, so it is refused as `70` is.
impl FromStr for Percent {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = |text: &str| text.trim().replace(',', ".").parse::<f64>().ok();
        let points = match text.strip_suffix('%') {
            Some(points) => number(points),
            None => number(text).filter(|fraction| *fraction < 1.0).map(|fraction| 100.0 * fraction),
        };
        let tenths =
            points.filter(|points| (1.0..=100.0).contains(points)).map(|it| (10.0 * it).round() as u16);
        tenths
            .map(Self)
            .ok_or_else(|| format!("{text:?} is not a share from 1% to 100%; write it like \"90%\""))
    }
}
