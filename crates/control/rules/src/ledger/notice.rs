//! An order stops answering for floods some seconds before it stops filtering them.
//!
//! A flood that it hits is then proved like any other, and has matches of its own by the time the order goes.

use std::sync::Arc;

use floodwall_model::{Manual, Time};
use ipnet::IpNet;

use crate::{Ledger, Order};

impl Order {
    pub(crate) fn is_owed_notice(&self, ending_by: Time) -> bool {
        self.ending_from.is_none() && self.until.is_some_and(|until| until <= ending_by)
    }
}

impl Ledger {
    /// The filter drops what it did, so its rule keeps its version and stays installed.
    pub(super) fn give_notice(&mut self, targets: &[(IpNet, Time)], at: Time) {
        for &(target, by) in targets {
            let rule =
                self.rules.get_mut(&target).filter(|it| it.orders.iter().any(|it| it.is_owed_notice(by)));
            let Some(rule) = rule.map(Arc::make_mut) else { continue };
            self.version += 1;
            for order in rule.orders.iter_mut().filter(|it| it.is_owed_notice(by)) {
                order.ending_from = Some(self.version);
            }
            let reach = rule.filter.reach().cloned();
            rule.filter.manual = Order::at_edges(&rule.orders).map(|it| Arc::new(Manual { reach, ..it }));
            self.touch(target, at);
        }
    }
}
