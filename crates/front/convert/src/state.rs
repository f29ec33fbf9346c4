//! Today's replicated state, from that of 0.6.0.

use floodwall_controller::{Access, Drains, Entry, Registry};
use floodwall_rules::{Event, Ledger};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::unchanged::{by_position, same};
use crate::v060::controller::State;
use crate::v060::rules::Packed;

/// The fields of the controller's `State`, in order.
pub(crate) fn state(mut old: State) -> impl Serialize {
    old.ledger.journal.pages.iter_mut().for_each(|page| repack::<_, Event>(&mut page.events));
    old.access.log.pages.iter_mut().for_each(|page| repack::<_, Entry>(&mut page.packed));
    // A plan's meaning is the digest of its bytes. Should those change, it must be worked out again, and the caches converted.
    let registry = by_position::<Registry>(&old.registry);
    let access = same::<Access>(&old.access).with_names_of(&registry);
    let ledger = same::<Ledger>(&old.ledger);
    let last_event = ledger.events_after(ledger.last_event().saturating_sub(1)).next().map(|it| it.at);
    let last_change = last_event.max(access.log().next().map(|it| it.at));
    fields! {
        registry: registry,
        ledger: ledger,
        access: access,
        lineage: old.lineage,
        first_plan: old.first_plan,
        restored_at: old.restored_at,
        drains: same::<Drains>(&old.drains),
        repeats: Vec::<()>::new(),
        known_through: last_change.map_or(0, |at| at.epoch()),
        forgotten: Vec::<()>::new(),
    }
}

/// Leaves today's items in a page, whose bytes are then carried over as they are.
fn repack<Old, New>(page: &mut Packed<Old>)
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    page.0 = Packed::new(&same::<Vec<New>>(&page.unpack())).0;
}
