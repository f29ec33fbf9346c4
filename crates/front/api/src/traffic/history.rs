//! Questions over many saved minutes, which the replicas answer without sending the minutes.

use std::collections::BTreeMap;
use std::ops::Range;

use floodwall_model::Epoch;
use floodwall_query::SavedMinute;
pub use floodwall_wire::query::Peak;
use floodwall_wire::query::{MAX_MINUTES, Peaks, Subject};
use futures_util::{StreamExt, TryStreamExt, stream};

use super::Traffic;
use crate::Error;

/// How many questions of one long series a shard has at once. A replica takes sixteen in all.
const AT_ONCE: usize = 4;

impl Traffic {
    /// The saved minutes that start in `epochs`. One question to a replica spans up to `at_a_time` minutes.
    pub async fn minutes(
        &self,
        subject: &Subject,
        epochs: Range<Epoch>,
        at_a_time: i64,
    ) -> Result<BTreeMap<Epoch, SavedMinute>, Error> {
        let span = 60 * at_a_time.clamp(1, MAX_MINUTES);
        let starts = epochs.clone().step_by(span as usize);
        let pieces =
            starts.map(|from| self.reader.series(subject, from..epochs.end.min(from.saturating_add(span))));
        let pieces: Vec<_> = stream::iter(pieces).buffered(AT_ONCE).try_collect().await?;
        Ok(pieces.into_iter().flatten().collect())
    }

    /// Each row's busiest seconds under each of its names, in the saved minutes that start in `epochs`.
    pub async fn peaks(&self, epochs: Range<Epoch>) -> Result<Vec<Peak>, Error> {
        Ok(self.reader.peaks(epochs).await?)
    }

    /// The same, and each row's busiest host in the classes that can have limits, and what it has held.
    pub async fn all_peaks(&self, epochs: Range<Epoch>) -> Result<Peaks, Error> {
        Ok(self.reader.all_peaks(epochs).await?)
    }
}
