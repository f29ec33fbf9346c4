//! Rates, times and names as the command line reads and shows them.

use floodwall_api::routes::rule::{Rate, Totals};
pub(crate) use floodwall_config::rate::{scaled, traffic};
use floodwall_model::{Epoch, Time, Volume};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Span, SpanRelativeTo, Timestamp};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::output::or_dash;

/// A figure that may be unknown, or a lower bound.
pub(crate) fn bounded(volume: Option<Volume>, is_complete: bool, show: fn(Volume) -> String) -> String {
    crate::output::or_dash(
        volume.map(|volume| format!("{}{}", if is_complete { "" } else { "≥ " }, show(volume))),
    )
}

/// Traffic over any span of time.
pub(crate) fn amount(volume: Volume) -> String {
    format!("{} packets, {}", scaled(volume.packets as f64, "").trim_end(), scaled(volume.bytes as f64, "B"))
}

pub(crate) fn limit(limit: Rate) -> String {
    let units = [(limit.pps, "pps"), (limit.bps, "bps")];
    let set: Vec<_> = units.into_iter().filter_map(|(rate, unit)| Some(scaled(rate? as f64, unit))).collect();
    if set.is_empty() { "unlimited".into() } else { set.join(", ") }
}

/// A moment in UTC, to the second.
pub(crate) fn moment(time: Time) -> String {
    Timestamp::from_second(time.epoch()).map_or(time.0.to_string(), |time| time.to_string())
}

/// Reads a Unix second, a time such as `2027-01-05T12:00Z`, `now`, or how long ago, such as `90m` or `7d`.
pub(crate) fn parse_moment(text: &str) -> Result<Epoch, String> {
    let ago = |span: Span| Timestamp::now().to_zoned(TimeZone::UTC).checked_sub(span.abs()).ok();
    let moment = match text.parse() {
        Ok(second) => Timestamp::from_second(second).ok(),
        Err(_) if text == "now" => Some(Timestamp::now()),
        Err(_) => text.parse().ok().or_else(|| Some(ago(parse_span(text)?)?.timestamp())),
    };
    let help =
        "write a Unix second, a time with its zone like 2027-01-05T12:00Z, or how long ago like 90m or 7d";
    moment.map(Timestamp::as_second).ok_or(help.into())
}

/// The library would also take a time of day, such as `09:30:00`, for a length.
fn parse_span(text: &str) -> Option<Span> {
    text.parse().ok().filter(|_| !text.contains(':'))
}

/// Reads a length of time, such as `90s`, `5m` or `1d`.
pub(crate) fn parse_duration(text: &str) -> Result<SignedDuration, String> {
    let duration =
        parse_span(text).and_then(|span| span.to_duration(SpanRelativeTo::days_are_24_hours()).ok());
    duration.ok_or("write a length of time like 90s, 5m, 2h or 1d".into())
}

/// Reads a variant by its name in the API.
pub(crate) fn parse_name<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    serde_json::from_value(text.to_lowercase().into()).map_err(|error| error.to_string())
}

/// A variant's name in the API.
pub(crate) fn name(variant: impl Serialize) -> String {
    serde_json::json!(variant).as_str().unwrap_or_default().into()
}

pub(crate) fn lasted(totals: &Totals) -> String {
    or_dash(totals.lasted("≥ "))
}

/// A figure with its upper end, if that differs. Without one, it is a lower bound unless everything has reported.
pub(crate) fn between(
    [least, most]: [Option<Volume>; 2],
    has_all: bool,
    show: fn(Volume) -> String,
) -> String {
    match least.zip(most) {
        Some((least, most)) => format!("{} to {}", show(least), show(most)),
        None => bounded(least, has_all, show),
    }
}

pub(crate) fn peak(totals: &Totals) -> String {
    between([totals.peak, totals.peak_at_most], totals.has_all(), traffic)
}

pub(crate) fn volume(totals: &Totals) -> String {
    between([totals.volume, totals.volume_at_most], totals.has_all(), amount)
}

pub(crate) fn in_words(totals: &Totals) -> String {
    format!(
        "Peak: {}. Over the limit for: {}. Volume: {}. Dropped: {}.",
        peak(totals),
        lasted(totals),
        volume(totals),
        bounded(totals.dropped, totals.dropped_complete, amount),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rate_has_three_digits_even_where_it_rounds_up() {
        let shown = [0.0, 999.0, 1000.0, 9_996.0, 999_600.0, 2.5e9].map(|rate| scaled(rate, "pps"));
        assert_eq!(shown, ["0 pps", "999 pps", "1.00 kpps", "10.0 kpps", "1.00 Mpps", "2.50 Gpps"]);
    }

    #[test]
    fn a_time_needs_its_zone_and_a_span_counts_back_from_now() {
        assert_eq!(parse_moment("1970-01-01T01:01+01:00"), Ok(60));
        assert!(parse_moment("2027-01-05T12:00").is_err());
        assert!(parse_moment("09:30:00").is_err(), "a time of day is no age");
        assert_eq!(parse_duration("1d").map(|day| day.as_secs()), Ok(86_400));
        let week_ago = parse_moment("7d").unwrap();
        assert_eq!((Timestamp::now().as_second() - week_ago) / 3600, 7 * 24);
    }
}
