//! The replicated state of 0.7.0, from that of 0.6.0.

use crate::unchanged::same;
use crate::v060;
use crate::v070::controller::{Access, State};
use crate::v070::rules::{Event, Packed};

pub(crate) fn state(mut old: v060::controller::State) -> State {
    let pages = old.ledger.journal.pages.iter().filter(|_| old.ledger.journal.recent.is_empty());
    let packed_event = pages.last().and_then(|page| Some(page.events.unpack().last()?.at));
    let last_event = old.ledger.journal.recent.back().map(|it| it.at).or(packed_event);
    let last_change = last_event.max(old.access.log.recent.back().map(|it| it.at));
    for page in &mut old.ledger.journal.pages {
        page.events.0 = Packed::new(&same::<Vec<Event>>(&page.events.unpack())).0;
    }
    let registry = same(&old.registry);
    State {
        access: same::<Access>(&old.access).with_names_of(&registry),
        registry,
        ledger: same(&old.ledger),
        lineage: old.lineage,
        first_plan: old.first_plan,
        restored_at: old.restored_at,
        drains: same(&old.drains),
        repeats: Default::default(),
        known_through: last_change.map_or(0, |at| at.epoch()),
        forgotten: Vec::new(),
    }
}
