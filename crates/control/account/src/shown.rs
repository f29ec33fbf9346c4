//! What earlier seconds show of drops that a second's own export does not explain.
//!
//! Counters lag the export, so the last drops of traffic that stops come in a second which has none of it. And while a router
//! or its collector is away, its edge goes on counting what no export shows. Either looks like a hidden flood.
//!
//! A device exports what it drops, or it does not. So the edges hide no more than they did in any earlier second, plus what
//! each one's counters have risen by since. That does not hold for an edge of many routers, of which only some may export.

use floodwall_model::{ClassSet, Epoch, Volume};

use crate::HINDSIGHT_SECONDS;
use crate::book::Book;
use crate::edges::Edges;

/// The counters' noise adds up, and after this many seconds it leaves little of the bound.
const MOST_SECONDS: Epoch = 60;

impl Book {
    /// The most of some classes that its filter dropped out of sight in a second, by the seconds before. `None` if those say
    /// nothing.
    pub(crate) fn hidden_by_earlier(&self, epoch: Epoch, classes: ClassSet, edges: &Edges) -> Option<Volume> {
        let mut later = self.second(epoch, edges);
        let all: Volume = later.counters_of(classes).map(|it| it.rate).sum();
        let mut risen: Volume = later.counters_of(classes).map(|it| it.backlog).sum();
        let (mut most, mut heard) = (all, 0);
        for before in (epoch - MOST_SECONDS..epoch).rev() {
            risen += later.counters_of(classes).map(|it| it.risen).sum();
            let is_by_devices = later.is_closed && !edges.roll(before + 1).has_many_routers();
            if !is_by_devices || heard == HINDSIGHT_SECONDS || most.within(risen) {
                break;
            }
            later = self.second(before, edges);
            most = later.hidden(classes).map_or(most, |then| most.zip(then + risen, u64::min));
            heard += Epoch::from(later.entry.export.as_ref().is_some_and(|it| !it.lacks_senders));
        }
        (most != all).then_some(most)
    }
}
