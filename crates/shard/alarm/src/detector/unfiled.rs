//! Holds the alarms' descriptions until their sums are filed.
//!
//! Every collector describes each of a storm's victims, and nearly all of the cost is in waiting for memory. So a target's summary
//! is fetched once for all of them, by one of the [crew](crate::crew).

use std::sync::Arc;

use floodwall_wire::alarm::{Description, Looks, Packed};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use ipnet::IpNet;

use super::CollectorId;
use super::series::Slice;
use super::shapes::Described;
use crate::crew::{each_of, spread};

/// So many are worth waking a helper for, and take about so many bytes.
const DESCRIPTIONS: (usize, usize) = (128, 64 << 10);

pub(super) struct Arrived {
    pub(super) description: Description,
    pub(super) collector: CollectorId,
    /// The slice in which that made it.
    pub(super) read: Slice,
}

#[derive(Default)]
pub(super) struct Unfiled(Vec<(CollectorId, Slice, Arc<Looks>)>);

impl Unfiled {
    pub(super) fn add(&mut self, collector: CollectorId, read: Slice, looks: &Arc<Looks>) {
        self.0.extend((looks.descriptions.bytes() > 0).then(|| (collector, read, looks.clone())));
    }

    /// Gives each target's to `add`, in the order of their coming. Returns what that does, with the targets' places.
    pub(super) fn file<T: Send>(
        &mut self,
        all: &mut IndexMap<IpNet, Described, RandomState>,
        add: impl Fn(&mut Described, Vec<Arrived>) -> Option<T> + Sync,
    ) -> Vec<(usize, T)> {
        let alarms = std::mem::take(&mut self.0);
        let mut found = Vec::from_iter(alarms.iter().map(|(.., looks)| (&looks.descriptions, Vec::new())));
        let bytes = found.iter().map(|(descriptions, _)| descriptions.bytes()).sum();
        let each = each_of(found.len(), bytes, DESCRIPTIONS.1);
        spread(&mut found, each, |(descriptions, found): &mut (_, Vec<(Packed<'_>, _)>)| {
            found.extend(descriptions.iter().map(|it| (it, all.get_index_of(&it.target))));
        });
        // Each is the place of its target, that of its alarm, and its own in that.
        let mut order = Vec::<[u32; 3]>::new();
        for (alarm, (_, found)) in (0..).zip(&found) {
            for (nth, (packed, place)) in (0..).zip(found) {
                // A sibling may have asked for the past of a target that is about to be warm here too.
                let place = place
                    .or_else(|| all.get_index_of(&packed.target))
                    .or_else(|| packed.reach.map(|_| all.insert_full(packed.target, Described::default()).0));
                order.extend(place.map(|place| [place as u32, alarm, nth]));
            }
        }
        order.sort_by_key(|[place, ..]| *place);
        let (mut lent, mut rest, mut passed) = (Vec::new(), all.values_mut(), 0);
        for own in order.chunk_by(|one, other| one[0] == other[0]) {
            let place = own[0][0] as usize;
            lent.extend(rest.nth(place - passed).map(|described| (described, own, None)));
            passed = place + 1;
        }
        let each = each_of(lent.len(), order.len(), DESCRIPTIONS.0);
        spread(&mut lent, each, |(described, own, result)| {
            let unpacked = own.iter().filter_map(|&[_, alarm, nth]| {
                let (collector, read, _) = alarms[alarm as usize];
                Some(Arrived {
                    description: found[alarm as usize].1[nth as usize].0.unpack()?,
                    collector,
                    read,
                })
            });
            *result = add(described, unpacked.collect());
        });
        lent.into_iter().filter_map(|(_, own, result)| Some((own[0][0] as usize, result?))).collect()
    }
}
