//! What belongs to one holder of a customer's name, and from when.

use floodwall_controller::Holding;
use floodwall_model::{Epoch, Plans};
use ipnet::IpNet;

/// A rule's live figures are of a second up to this long ago.
const LIVE_SECONDS: Epoch = floodwall_account::DUE_SECONDS + 1;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Tenant {
    pub(crate) name: String,
    pub(crate) held: Holding,
}

impl Tenant {
    /// The second from which a target has been its own, as far back as plans are kept. `None` unless it is so now.
    pub(crate) fn has_held(&self, target: IpNet, plans: &Plans, now: Epoch) -> Option<Epoch> {
        let plans = plans.on(target);
        let holds =
            |epoch| plans.at(epoch).customers.row_around(target).is_some_and(|row| row.customer == self.name);
        let gains = plans.iter().map(|plan| plan.from).filter(|from| *from <= now && !holds(from - 1));
        holds(now).then(|| gains.fold(self.held.since, Epoch::max))
    }
}

/// Whether a rule's live figures are sure to be of a later second than this.
pub(crate) fn is_behind_live(second: Epoch, now: Epoch) -> bool {
    second < now - LIVE_SECONDS
}
