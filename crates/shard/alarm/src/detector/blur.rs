//! Keeps mean lengths from hiding a carpet behind its hosts' matches.
//!
//! Packets of 720 and 1,450 bytes send the record of two of 1,085. A match that holds such a mean has likely hit its packets, so
//! they prove no wider target's flood, and a rule widens by itself only if they are over its own target's limit. Many rules can
//! each have too few of them for that. Once those together are over the limit of a target around them, the rules must stop them surely.

use floodwall_model::{Blend, Row, Selector, Time, Volume};
use floodwall_wire::alarm::{Description, Specimen};
use foldhash::HashMap;
use ipnet::IpNet;

use super::proof::seconds;
use super::tree::wider;
use crate::ruling::stop_mean;

/// For each subnet and row, a leaky bucket of the traffic that the rules inside it stop only by its mean.
#[derive(Default)]
pub(super) struct Blur {
    /// When each will be empty. It drains at its target's limit.
    empty_at: HashMap<IpNet, Time>,
    swept_at: Time,
}

impl Blur {
    /// Takes what has newly arrived for a ruled target. Returns whether its selectors must do without their lengths.
    pub(super) fn handle_description(
        &mut self,
        description: &Description,
        selectors: &[Selector],
        row: &Row,
        now: Time,
    ) -> bool {
        if now.ms_since(self.swept_at) >= 1000 {
            self.empty_at.retain(|_, at| *at > now);
            self.swept_at = now;
        }
        let is_blurred = |it: &&Specimen| {
            let headers = it.portion.shape.headers();
            !it.tag.is_doubted() && stop_mean(selectors, headers) && !headers.are_stopped_by(selectors)
        };
        let blurred = description.specimens.iter().filter(is_blurred);
        let Some(longest) = blurred.clone().map(|it| it.length).max().filter(|_| description.reach.is_none())
        else {
            return false;
        };
        let volume = blurred
            .map(|it| it.portion.amounts)
            .map(|[packets, bytes]| Volume { packets: packets as u64, bytes: bytes as u64 });
        // A cache sends all of a flow at once.
        let (volume, full_ms) = (volume.sum(), (1000.0 * (1.0 + seconds(longest.into()))) as i64);
        wider(description.target, row.prefix).fold(false, |is_over, target| {
            let empty_at = self.empty_at.entry(target).or_insert(now);
            let more_ms = (1000.0 * row.chosen_limit(target).load(volume)).round() as i64;
            let level_ms = (empty_at.ms_since(now).max(0) + more_ms).min(2 * full_ms);
            *empty_at = now.plus_ms(level_ms).max(*empty_at);
            is_over || level_ms > full_ms
        })
    }
}

/// Whether [`Blur`] can have any use for a description.
pub(super) fn may_be_blurred(description: &Description) -> bool {
    description.reach.is_none()
        && description.specimens.iter().any(|it| it.portion.shape.headers().blend == Blend::Uneven)
}

/// The same selectors with any length.
pub(super) fn without_lengths(selectors: &[Selector]) -> Vec<Selector> {
    let mut wider = Vec::<Selector>::new();
    for new in selectors.iter().map(|it| Selector { length: None, ..*it }) {
        if !wider.iter().any(|old| old.holds(new)) {
            wider.retain(|old| !new.holds(*old));
            wider.push(new);
        }
    }
    wider.sort_unstable();
    wider
}
