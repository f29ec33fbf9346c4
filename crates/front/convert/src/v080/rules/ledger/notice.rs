use std::sync::Arc;

use floodwall_model::{Manual, Time};
use ipnet::IpNet;

use crate::v080::rules::{Ledger, Order};

impl Order {
    pub(crate) fn is_owed_notice(&self, ending_by: Time) -> bool {
        self.ending_from.is_none() && self.until.is_some_and(|until| until <= ending_by)
    }
}

impl Ledger {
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
