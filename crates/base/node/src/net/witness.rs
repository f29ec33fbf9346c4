//! A replica's word on how far each controller's disk has come.

use std::collections::BTreeMap;
use std::sync::Mutex;

use floodwall_model::NodeName;
use floodwall_wire::consensus::{Mark, Note, Testimony};

/// Every commit waits for it, so the connections answer by it themselves. It is never stored, since an old copy would be a false
/// witness.
#[derive(Default)]
pub(super) struct Witness(Mutex<BTreeMap<NodeName, Mark>>);

impl Witness {
    pub(super) fn answer(&self, controller: &NodeName, Note { id, mark }: Note) -> Testimony {
        let mut marks = self.0.lock().expect("nothing panics while it holds them");
        if let Some(mark) = mark {
            let held = marks.entry(controller.clone()).or_default();
            *held = held.join(mark);
        }
        Testimony { id, mark: marks.get(controller).copied() }
    }
}
