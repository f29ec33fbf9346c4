//! An attack's totals as JSON.

use floodwall_attacks::Head;
use floodwall_model::Volume;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::schema;

/// Two ends agree if the upper is no more than this many times the lower.
const AGREED: f64 = 1.01;

/// What an attack came to. A figure that has an `_at_most` lies between the two. That is null where they agree, and if some
/// second lacks a router or an edge.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Totals {
    /// What was sent at the target in its busiest second. Null if nothing was measured.
    #[schema(value_type = Option<schema::Volume>)]
    pub peak: Option<Volume>,
    #[schema(value_type = Option<schema::Volume>)]
    pub peak_at_most: Option<Volume>,
    /// What was sent at it in the seconds that were over a limit. If none was, it is what was dropped.
    #[schema(value_type = Option<schema::Volume>)]
    pub volume: Option<Volume>,
    #[schema(value_type = Option<schema::Volume>)]
    pub volume_at_most: Option<Volume>,
    /// What all edges dropped. Null for an alert, and if no edge is known to have counted.
    #[schema(value_type = Option<schema::Volume>)]
    pub dropped: Option<Volume>,
    /// False if `dropped` is a lower bound: some second lacks a router or an edge, or an edge only exports its drops.
    pub dropped_complete: bool,
    /// The first second that was over the limit, if any was.
    pub flood_from: Option<i64>,
    /// For how long from then it was over the limit, any pauses included.
    pub flood_seconds: Option<u64>,
    pub flood_seconds_at_most: Option<u64>,
    /// False if the figures are lower bounds: some second lacks a router or an edge, or one of them has an `_at_most`.
    pub complete: bool,
}

impl Totals {
    pub(super) fn new(head: &Head) -> Self {
        let (totals, has_all, is_alert) = (&head.totals, head.is_complete(), head.gist.is_alert);
        let known = |volume: Volume| (has_all || volume != Volume::ZERO).then_some(volume);
        // What proved an alert's flood counts for the rule that dropped it.
        let has_proof = totals.flood.is_some() && !(is_alert && head.gist.is_answered);
        let proved = if has_proof { totals.peak } else { Volume::ZERO };
        let volume = totals.volume().larger(proved);
        let upper_end = |least: Volume, most: Volume| {
            (has_all && !most.within(least.times(AGREED))).then(|| most.larger(least))
        };
        let peak_at_most = upper_end(totals.peak, totals.peak_at_most);
        let volume_at_most = upper_end(volume, totals.volume_at_most());
        let flood_seconds_at_most = totals.flood_seconds_at_most().filter(|_| has_all);
        let dropped_complete = has_all && !totals.lacks_drops && !head.lacks_last_drops();
        // With no flood, the volume is what was dropped.
        let has_volume = totals.flood.is_some() || !totals.lacks_drops;
        Self {
            peak: known(totals.peak),
            peak_at_most,
            volume: known(volume).filter(|_| has_volume),
            volume_at_most,
            dropped: Some(totals.dropped).filter(|it| !is_alert && (dropped_complete || *it != Volume::ZERO)),
            dropped_complete,
            flood_from: totals.flood.map(|(first, _)| first),
            flood_seconds: totals.flood_seconds(),
            flood_seconds_at_most,
            complete: has_all && peak_at_most.or(volume_at_most).is_none() && flood_seconds_at_most.is_none(),
        }
    }

    /// Takes in those of an alert on the same flood, which a rule has replaced. The second that they share is divided only
    /// roughly, so the sums are lower bounds.
    pub(super) fn prepend(&mut self, alert: &Self) {
        let end = self.flood_from.zip(self.flood_seconds).map(|(from, seconds)| from + seconds as i64);
        let flood_from = alert.flood_from.or(self.flood_from);
        *self = Self {
            peak: self.peak.into_iter().chain(alert.peak).reduce(Volume::larger),
            volume: self.volume.into_iter().chain(alert.volume).reduce(|own, earlier| own + earlier),
            flood_from,
            flood_seconds: end.zip(flood_from).map(|(end, from)| end.abs_diff(from)),
            peak_at_most: None,
            volume_at_most: None,
            flood_seconds_at_most: None,
            complete: false,
            ..*self
        };
    }

    /// Whether every router and edge had reported every second.
    pub fn has_all(&self) -> bool {
        self.complete
            || self.peak_at_most.or(self.volume_at_most).is_some()
            || self.flood_seconds_at_most.is_some()
    }

    /// Such as `20 s`, `5 to 60 s`, or `20 s` after `at_least`.
    pub fn lasted(&self, at_least: &str) -> Option<String> {
        let seconds = self.flood_seconds?;
        Some(match self.flood_seconds_at_most {
            Some(most) => format!("{seconds} to {most} s"),
            None if self.has_all() => format!("{seconds} s"),
            None => format!("{at_least}{seconds} s"),
        })
    }
}
