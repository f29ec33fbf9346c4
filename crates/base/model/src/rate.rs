//! Rates as people and spreadsheets write them: `200000`, `2G`, `2 Gbps`, `1,5M`, `2.00E+09`.
//!
//! A misread limit blocks innocent traffic, so a number with two readings (`1,500M`) is refused.

pub use crate::Unit;

fn is_spelled(unit: Unit, word: &str) -> bool {
    let spellings: &[&str] = match unit {
        Unit::Packets => &["", "pps", "p/s", "pkt/s", "packets/s"],
        Unit::Bits => &["", "bps", "b/s", "bit", "bits", "bit/s", "bits/s"],
    };
    let means_bytes = word == "Bps" || word.starts_with("B/");
    !means_bytes && spellings.iter().any(|spelling| word.eq_ignore_ascii_case(spelling))
}

/// The rate that stands for no limit.
pub const UNLIMITED: u64 = u64::MAX;

/// Three significant digits and a power of ten: `2.50 Gbps`.
pub fn scaled(amount: f64, unit: &str) -> String {
    let (mut amount, mut prefix) = (amount, "");
    for larger in ["k", "M", "G", "T", "P"] {
        if amount >= 999.5 {
            (amount, prefix) = (amount / 1000.0, larger);
        }
    }
    let decimals =
        if prefix.is_empty() { 0 } else { usize::from(amount < 99.95) + usize::from(amount < 9.995) };
    format!("{amount:.decimals$} {prefix}{unit}")
}

/// One second's traffic: `1.00 Mpps, 2.50 Gbps`.
pub fn traffic(second: crate::Volume) -> String {
    format!("{}, {}", scaled(second.packets as f64, "pps"), scaled(second.bytes as f64 * 8.0, "bps"))
}

/// Reads a rate. `decimal` is the decimal mark that the file's other conventions suggest.
pub fn parse(text: &str, unit: Unit, decimal: char) -> Result<u64, String> {
    if ["unlimited", "none", "off"].iter().any(|word| text.eq_ignore_ascii_case(word)) {
        return Ok(UNLIMITED);
    }
    let unreadable =
        || format!("{text:?} is not a rate in {}; write it like 200000, 500k or 2.5G", unit.name());
    let (number, suffix) = text.split_at(text.rfind(|c: char| c.is_ascii_digit()).map_or(0, |at| at + 1));
    let suffix = suffix.trim();
    let power = suffix.chars().next().and_then(|first| "kmgt".find(first.to_ascii_lowercase()));
    if !is_spelled(unit, suffix[usize::from(power.is_some())..].trim()) {
        return Err(unreadable());
    }
    let (mantissa, exponent) = match number.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => (mantissa, exponent.parse::<u8>().map_err(|_| unreadable())?),
        None => (number, 0),
    };
    let exponent = u32::from(exponent) + power.map_or(0, |power| 3 * (power as u32 + 1));
    let (whole, fraction) = split(mantissa, decimal, exponent > 0).ok_or_else(|| {
        format!("{text:?} could be read in two ways; leave out the thousands separator, or use k, M or G")
    })?;
    let digits = ungroup(whole).ok_or_else(unreadable)? + fraction;
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(unreadable());
    }
    let too_large = || format!("{text:?} is too large; write \"unlimited\" for no limit");
    let scale = 10u128.checked_pow(exponent).ok_or_else(too_large)?;
    let scaled = digits.parse::<u128>().ok().and_then(|n| n.checked_mul(scale)).ok_or_else(too_large)?;
    let divisor = 10u128.checked_pow(fraction.len() as u32).ok_or_else(unreadable)?;
    match u64::try_from(scaled / divisor).map_err(|_| too_large())? {
        _ if scaled % divisor != 0 => Err(format!("{text:?} is not a whole number of {}", unit.name())),
        0 => Err("a limit must be above zero; write \"unlimited\" for no limit".into()),

        rate => Ok(rate),
    }
}

/// Reads a whole number with no unit, such as `1,800` or `90.0`.
pub fn whole_number(text: &str, decimal: char) -> Option<i64> {
    let (whole, fraction) = split(text, decimal, false)?;
    ungroup(whole)?.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'))
}

/// Whether a text ends in a rate such as `1.500 Mbps`, which only a known decimal mark can settle.
pub fn needs_decimal_mark(text: &str) -> bool {
    let start = text.trim_end_matches(|c: char| !c.is_ascii_digit());
    let number =
        start.rsplit(|c: char| !c.is_ascii_digit() && c != '.' && c != ',').next().unwrap_or_default();
    let is_scaled = text[start.len()..].trim_start().starts_with(|c: char| "kmgtKMGT".contains(c));
    is_scaled && split(number, '\0', true).is_none()
}

/// Splits a number at its decimal mark. `None` if its only mark could as well separate thousands.
fn split(number: &str, decimal: char, scaled: bool) -> Option<(&str, &str)> {
    let Some(at) = number.rfind(['.', ',']) else { return Some((number, "")) };
    let (whole, fraction) = (&number[..at], &number[at + 1..]);
    let mark = char::from(number.as_bytes()[at]);
    if whole.contains(mark) {
        return Some((number, ""));
    }
    let could_group = fraction.len() == 3
        && !whole.is_empty()
        && whole.bytes().all(|it| it.is_ascii_digit())
        && !whole.starts_with('0');
    match (could_group, mark == decimal, scaled) {
        (false, ..) | (true, true, true) => Some((whole, fraction)),
        (true, false, false) if whole.len() <= 3 => Some((number, "")),
        _ => None,
    }
}

/// Removes thousands separators. `None` if they are misplaced.
fn ungroup(whole: &str) -> Option<String> {
    let groups: Vec<_> = whole.split(['.', ',', '_', '\'', '’', ' ', '\u{a0}', '\u{202f}']).collect();
    let regular = (1..=3).contains(&groups[0].len()) && groups[1..].iter().all(|group| group.len() == 3);
    (groups.len() == 1 || regular).then(|| groups.concat())
}

/// Writes a rate exactly, in the shortest form that [`parse`] reads.
pub fn format(rate: u64) -> String {
    if rate == UNLIMITED {
        return "unlimited".into();
    }
    [(1_000_000_000, "G"), (1_000_000, "M"), (1_000, "k")]
        .into_iter()
        .find(|(scale, _)| rate >= *scale && rate.is_multiple_of(*scale))
        .map_or_else(|| rate.to_string(), |(scale, suffix)| format!("{}{suffix}", rate / scale))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_rate_gives_its_value() {
        for text in ["2500000000", "2.5G", "2,5 G", "2500 Mbps", "2.5 GBPS", "2.5gbit/s", "2.50E+09"] {
            assert_eq!(parse(text, Unit::Bits, '.'), Ok(2_500_000_000), "{text}");
        }
        for text in ["2,500,000", "2.500.000,00", "2 500 000", "2'500'000", "2500000.0", "2.5 Mpps"] {
            assert_eq!(parse(text, Unit::Packets, '.'), Ok(2_500_000), "{text}");
        }
    }

    #[test]
    fn a_lone_separator_follows_the_files_convention_or_is_refused() {
        assert_eq!(parse("200,000", Unit::Packets, '.'), Ok(200_000));
        assert_eq!(parse("200.000", Unit::Packets, ','), Ok(200_000));
        assert_eq!(parse("1.125G", Unit::Bits, '.'), Ok(1_125_000_000));
        for (text, decimal) in [
            ("200.000", '.'),
            ("200,000", ','),
            ("1,500M", '.'),
            ("1.500M", ','),
            ("1500,000", '.'),
            ("1500.000", ','),
            ("1500,000", ','),
        ] {
            assert!(parse(text, Unit::Bits, decimal).unwrap_err().contains("two ways"), "{text}");
        }
    }

    #[test]
    fn nonsense_wrong_units_and_bytes_are_refused() {
        for text in [
            "", "G", "-5", "+5", "0", "1.5", "2 GB/s", "2 GB/S", "2GBps", "2 Mpps", "2Gi", "1e40", "1 2",
            "5é",
        ] {
            assert!(parse(text, Unit::Bits, '.').is_err(), "{text}");
        }
    }

    #[test]
    fn a_formatted_rate_reads_back() {
        for rate in [1, 999, 1000, 1500, 2_000_000, 30_000_000_000, UNLIMITED] {
            assert_eq!(parse(&format(rate), Unit::Bits, '.'), Ok(rate));
        }
    }
}
