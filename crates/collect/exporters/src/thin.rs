//! Flows of a few packets, which an even spread heaps up.
//!
//! A record's start and end are the times of two of its packets, and spreading moves both towards its middle. If a cache
//! cuts many flows at the same moments, the middle of each stretch then seems up to half as busy again as it was.
//! So such a flow's packets get caution, of about as far as they have been moved.

use floodwall_flow::Record;
use floodwall_model::Slack;

use crate::clock::EXACT;
use crate::placer::GRAIN;
use crate::span::{LONG_AGO, Ms, SECOND, Span};

/// Two packets among more than these cannot lift nine tenths of a limit over it.
const FEW: u64 = 20;
/// The most that an alarm can state.
const MOST: Ms = (u8::MAX as Ms - 1) * GRAIN;
/// A cache that has held a flow for over a second is taken to do so for this long.
const MEMORY: Ms = 60 * SECOND;

pub(crate) struct ThinFlows {
    /// When a flow of over a second last ended. Between cuts that are closer, a span holds the whole heap and its sides.
    long_at: Ms,
}

impl ThinFlows {
    pub(crate) const NONE: Self = Self { long_at: LONG_AGO };

    /// Takes records with the same times.
    #[inline(always)]
    pub(crate) fn widen(&mut self, slack: &mut Slack, flow: Span, records: &[Record]) {
        let length = flow.to - flow.from;
        if length <= SECOND / 2 {
            return;
        }
        if length > SECOND + EXACT {
            self.long_at = self.long_at.max(flow.to);
        }
        let thin = records.iter().map(|record| record.packets).filter(|packets| (2..=FEW).contains(packets));
        let Some(packets) = thin.min().filter(|_| flow.to - self.long_at < MEMORY) else { return };
        let moved = length / (packets as Ms - 1).max(8) - slack.ms() / 2;
        if moved > 0 {
            // Records are summed by their caution, so it has few values.
            let caution = GRAIN * (moved as u64).div_ceil(GRAIN as u64).next_power_of_two() as Ms;
            slack.caution_ms = slack.caution_ms.map(|own| own.max(caution.min(MOST) as u16));
        }
    }
}
