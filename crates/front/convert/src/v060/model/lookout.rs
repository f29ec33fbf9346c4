//! The traffic that goes to no customer, and is watched only to raise alerts.

use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::v060::model::{Level, Limit, Plan};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lookout {
    /// What customers' addresses send. Its targets are those addresses.
    Outbound,
    /// What goes to addresses that no row owns. Its targets are their subnets.
    Unlisted,
}

impl Lookout {
    pub(crate) const ALL: [Self; 2] = [Self::Outbound, Self::Unlisted];

    pub(crate) fn level(self) -> Level {
        match self {
            Self::Outbound => Level::Outbound,
            Self::Unlisted => Level::Unlisted,
        }
    }

    pub(crate) fn of(level: Level) -> Option<Self> {
        Self::ALL.into_iter().find(|lookout| lookout.level() == level)
    }

    /// The limit on one of its targets and the customer's name, which is empty if there is none. `None` if the plan does not
    /// have the target watched.
    pub(crate) fn terms(self, target: IpNet, plan: &Plan) -> Option<(Limit, &str)> {
        match (self, plan.customers.row_around(target)) {
            (Self::Outbound, Some(row)) => Some((row.limits.outbound()?, &row.customer)),
            (Self::Unlisted, None) => Some((plan.policy.unlisted?, "")),
            _ => None,
        }
    }
}
