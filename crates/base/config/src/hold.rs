//! The quiet time after which a rule ends, as people write it.

use jiff::SignedDuration;

use crate::rate::whole_number;

const LEAST_SECONDS: i64 = 60;
const MOST_SECONDS: i64 = 366 * 86_400;

/// Reads a number of seconds, or a time such as `5m` or `1h 30m`.
pub(crate) fn parse(text: &str, decimal: char) -> Result<u32, String> {
    let with_unit = || text.parse::<SignedDuration>().ok().filter(|time| time.subsec_nanos() == 0);
    match text
        .parse()
        .ok()
        .or_else(|| whole_number(text, decimal))
        .or_else(|| with_unit().map(|time| time.as_secs()))
    {
        None => Err(format!("{text:?} is not a time in whole seconds, like 300, 90s, 5m or 2h")),
        Some(..LEAST_SECONDS) => Err(format!("{text:?} is less than {LEAST_SECONDS} seconds")),
        Some(seconds @ ..=MOST_SECONDS) => Ok(seconds as u32),
        Some(_) => Err(format!("{text:?} is more than a year")),
    }
}
