//! What the routers' slack costs, in words.

use floodwall_config::rate;
use floodwall_model::{ExporterHealth, chance};

use crate::advice::limit_worth;

/// Every promise holds up to this much slack.
const FREE_MS: i64 = 50;
/// With more than this, no worth is sure to get a flood of two seconds blocked.
const MOST_MS: i64 = 1_300;
/// A span is rounded outwards by up to this much.
const ROUNDING_MS: i64 = 75;

/// Says what floods may be missed behind the router with the most slack, if any.
pub fn cost<'a>(exporters: impl IntoIterator<Item = &'a ExporterHealth>) -> Option<String> {
    let worst = exporters.into_iter().max_by_key(|one| one.slack_ms)?;
    let cost = cost_of(worst.slack_ms, worst.sampling_rates.iter().copied().max()?)?;
    Some(format!("router {} has {} ms of slack, the most of any, so {cost}", worst.address, worst.slack_ms))
}

fn cost_of(slack_ms: i64, sampling_rate: u32) -> Option<String> {
    if slack_ms <= FREE_MS {
        return None;
    }
    let span = 2.0 + (slack_ms + ROUNDING_MS) as f64 / 1000.0;
    let is_enough = |worth: &f64| {
        let flood = chance::Samples::of_packets(4.0 * worth, 1.0);
        flood.evidence_after(0.0, *worth, span, || span - 2.0) >= chance::THRESHOLD
    };
    let worth = (chance::ENOUGH_WORTH as u32..=100).map(f64::from).find(is_enough);
    let unless = worth.filter(|_| slack_ms <= MOST_MS).map_or(String::new(), |worth| {
        let limit = limit_worth(worth, sampling_rate);
        format!(" if its limit is under {} pps or {} bps", rate::format(limit.pps), rate::format(limit.bps))
    });
    Some(format!(
        "a flood through it at twice a limit is detected that much later, a burst of one second can be missed, and so \
         can a flood of two seconds{unless}"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_slack_needs_a_higher_limit_until_none_is_enough() {
        let cost = |slack_ms| cost_of(slack_ms, 1000).unwrap_or_default();
        assert_eq!(cost(50), "");
        assert!(cost(300).contains("under 20k pps"), "{}", cost(300));
        assert!(cost(1_000).contains("under 40k pps"), "{}", cost(1_000));
        assert!(cost(3_000).ends_with("a flood of two seconds"));
    }
}
