//! Holds the alarms' descriptions until their sums are filed.
//!
//! Every collector describes each of a storm's victims, and nearly all of the cost is in waiting for memory. So a target's summary
//! is fetched once for all of them, by one of the [crew](crate::crew).

use std::sync::Arc;

use floodwall_wire::alarm::{Description, Looks};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::CollectorId;
use super::series::Slice;
use super::shapes::Described;
use crate::crew::{parts, spread};

/// So many are worth waking a helper for.
const DESCRIPTIONS: usize = 256;

pub(super) struct Arrived<'a> {
    pub(super) description: &'a Description,
    pub(super) collector: CollectorId,
    /// The slice in which that made it.
    pub(super) read: Slice,
    /// That of its target, among all that are described.
    place: usize,
}

#[derive(Default)]
pub(super) struct Unfiled(Vec<(CollectorId, Slice, Arc<Looks>)>);

impl Unfiled {
    pub(super) fn add(&mut self, collector: CollectorId, read: Slice, looks: &Arc<Looks>) {
        self.0.push((collector, read, looks.clone()));
    }

    /// Shows each to `look`, and then adds it to its target's summary.
    pub(super) fn file(
        &mut self,
        all: &mut IndexMap<IpNet, Described, RandomState>,
        present: Slice,
        mut look: impl FnMut(&mut Described, &Description),
    ) {
        let mut arrivals = Vec::new();
        for &(collector, read, ref looks) in &self.0 {
            for description in &looks.descriptions {
                // A sibling may have asked for the past of a target that is about to be warm here too.
                let entry = all.entry(description.target);
                let place = entry.index();
                if description.reach.is_some() || matches!(entry, indexmap::map::Entry::Occupied(_)) {
                    look(entry.or_default(), description);
                    arrivals.push(Arrived { description, collector, read, place });
                }
            }
        }
        arrivals.sort_by_key(|it| it.place);
        let (mut lent, mut rest, mut passed) = (Vec::new(), all.values_mut(), 0);
        for own in arrivals.chunk_by(|one, other| one.place == other.place) {
            lent.extend(rest.nth(own[0].place - passed).map(|it| (&mut it.summary, own)));
            passed = own[0].place + 1;
        }
        let targets_a_thread = (lent.len() / parts(arrivals.len(), DESCRIPTIONS)).max(1);
        spread(&mut lent, targets_a_thread, |(summary, own)| summary.add(own, present));
        self.0.clear();
    }
}
