//! What queries need to know, as of the keeper's last step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use floodwall_model::Epoch;
use floodwall_wire::minutes::Inventory;
use floodwall_wire::query::Holdings;
use rangemap::RangeSet;
use serde::Serialize;

use crate::minute::span;
use crate::store::Store;

#[derive(Clone, Default)]
pub(crate) struct View {
    pub(crate) store: Option<Store>,
    /// The store is not just about to be opened again: that has failed, even for reading.
    pub(crate) is_unreadable: bool,
    pub(crate) inventory: Inventory,
    pub(crate) unsaved: BTreeMap<Epoch, Bytes>,
    /// Those of them that it has voted on, which a sibling may therefore know to be saved.
    pub(crate) voted: BTreeSet<Epoch>,
    /// Minutes that a sibling has saved and this replica lacks.
    pub(crate) saved_elsewhere: RangeSet<Epoch>,
    /// Minutes that a sibling has yet to save.
    pub(crate) unsaved_elsewhere: RangeSet<Epoch>,
    /// Minutes that a sibling which has not been heard may hold, or a file that was set aside.
    pub(crate) unknown: Range<Epoch>,
    /// Before this, all three replicas have said that they will save nothing more.
    pub(crate) closed_before: Option<Epoch>,
    /// It has true time, and has heard enough of its siblings to say that a minute is not saved.
    pub(crate) is_informed: bool,
    pub(crate) caught_up: bool,
    pub(crate) failure: Option<String>,
    pub(crate) damaged: u64,
}

/// The archive's part of a health report.
#[derive(Clone, Debug, Serialize)]
pub struct Health {
    /// Since it started, it has fetched every minute that a sibling had. On a new disk it has heard both.
    pub caught_up: bool,
    pub saved_minutes: i64,
    /// The end of the last of those.
    pub saved_until: Option<Epoch>,
    pub unsaved_minutes: i64,
    /// Those that a sibling has and this replica lacks.
    pub unfetched_minutes: i64,
    /// Why minutes are not being saved.
    pub failure: Option<String>,
}

impl View {
    /// Whether the minute could exist although neither this replica nor an inventory has it.
    pub(crate) fn may_lack(&self, start: Epoch) -> bool {
        !self.is_informed || self.is_unreadable || self.unknown.contains(&start)
    }

    pub(crate) fn holdings(&self, starts: impl Iterator<Item = Epoch>) -> Holdings {
        let mut holdings = Holdings::default();
        for start in starts {
            let standing = if self.inventory.saved.contains(&start) || self.saved_elsewhere.contains(&start) {
                &mut holdings.saved
            } else if self.voted.contains(&start) {
                &mut holdings.voted
            } else if self.may_lack(start) {
                continue;
            } else if self.closed_before.is_some_and(|end| start < end) {
                &mut holdings.never
            } else {
                &mut holdings.not_begun
            };
            standing.insert(span(start));
            holdings.superseded.extend(self.inventory.superseded.contains(&start).then(|| span(start)));
        }
        holdings
    }

    pub(crate) fn health(&self) -> Health {
        let count =
            |minutes: &RangeSet<Epoch>| minutes.iter().map(|range| (range.end - range.start) / 60).sum();
        Health {
            caught_up: self.caught_up,
            saved_minutes: count(&self.inventory.saved),
            saved_until: self.inventory.saved.last().map(|run| run.end),
            unfetched_minutes: count(&self.saved_elsewhere),
            unsaved_minutes: self.unsaved.len() as i64,
            failure: self.failure.clone(),
        }
    }
}
