//! True time on a node that is not a controller.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::link::Pong;

use super::middles;
use super::offset::OffsetEstimator;

/// A controller no longer counts once it has been silent for two rounds of pings, and this much more.
const SLACK: Duration = Duration::from_millis(200);

/// Follows the median of what the controllers say true time is. With none in reach, the node's time runs on
/// from its monotonic clock.
///
/// Running on is also better than a controller's guess, so guesses count only until the node has had the real
/// thing. They have estimators of their own, or their round trips would go on narrowing the later ones.
pub(crate) struct NodeTime {
    fresh_for: Duration,
    estimators: BTreeMap<NodeName, OffsetEstimator>,
    guesses: BTreeMap<NodeName, OffsetEstimator>,
    has_had_true_time: bool,
}

impl NodeTime {
    /// `round` is the time between pings.
    pub(crate) fn new(round: Duration) -> Self {
        let (estimators, guesses) = Default::default();
        Self { fresh_for: 2 * round + SLACK, estimators, guesses, has_had_true_time: false }
    }

    /// Takes in a pong, and says whether that controller should be pinged again soon.
    pub(crate) fn handle_pong(&mut self, from: &NodeName, pong: &Pong, now: Instant) -> bool {
        let estimators = if pong.is_guess { &mut self.guesses } else { &mut self.estimators };
        let estimator = estimators.entry(from.clone()).or_default();
        let unsettled = pong.true_time.is_none_or(|time| estimator.handle_pong(pong.ping_sent, time, now));
        self.has_had_true_time |= !pong.is_guess && estimator.reading().is_some();
        unsettled
    }

    /// Whether the node's time goes back to more than a guess.
    pub(crate) fn has_had_true_time(&self) -> bool {
        self.has_had_true_time
    }

    pub(crate) fn handle_down(&mut self, controller: &NodeName) {
        self.estimators.get_mut(controller).into_iter().for_each(OffsetEstimator::handle_down);
        self.guesses.remove(controller);
    }

    /// Whether the controllers in reach all guess, or half of the rest have been heard only through congestion.
    pub(crate) fn is_doubtful(&self, now: Instant) -> bool {
        let fresh = self
            .estimators
            .values()
            .filter_map(OffsetEstimator::reading)
            .filter(|reading| now - reading.at <= self.fresh_for);
        2 * fresh.clone().filter(|reading| !reading.is_sure).count() >= fresh.count()
    }

    /// True time's offset. Between two middle values, the one nearer to `current` wins.
    pub(crate) fn offset(&self, current: i64, now: Instant) -> Option<i64> {
        let estimators = if self.has_had_true_time { &self.estimators } else { &self.guesses };
        let readings = estimators.values().filter_map(OffsetEstimator::reading);
        let fresh =
            readings.filter(|reading| now - reading.at <= self.fresh_for).map(|reading| reading.offset);
        let (low, high) = middles(fresh.collect())?;
        Some(if high.abs_diff(current) < low.abs_diff(current) { high } else { low })
    }
}
