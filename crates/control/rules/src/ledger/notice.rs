//! An order stops answering for floods some seconds before it stops filtering them.
//!
//! A flood that it hits is then proved like any other, and has matches of its own by the time the order goes.

use std::sync::Arc;

use floodwall_model::{Plan, Time};
use ipnet::IpNet;
use itertools::Itertools;

use crate::verdict::obstacle;
use crate::{Ledger, Order};

/// A block may take three seconds, and an order's last one is for the floods that nobody has proved.
const NOTICE_MS: i64 = 5000;

fn is_due(order: &Order, now: Time) -> bool {
    order.ending_from.is_none() && order.until.is_some_and(|until| until <= now.plus_ms(NOTICE_MS))
}

impl Ledger {
    /// Where nothing could follow an order, notice would only raise an alert for a flood that is still stopped.
    pub(crate) fn owed_notice(&self, now: Time, plan: &Plan) -> impl Iterator<Item = IpNet> {
        let due = self.expiring_by(now.plus_ms(NOTICE_MS));
        let due = due.filter(move |rule| rule.orders.iter().any(|it| is_due(it, now))).map(|it| it.target());
        due.filter(move |it| obstacle(plan, *it).or(self.operators_obstacle(*it, now)).is_none())
    }

    /// The filter drops what it did, so its rule keeps its version and stays installed.
    pub(super) fn give_notice(&mut self, at: Time, plan: &Plan) {
        for target in self.owed_notice(at, plan).unique().collect_vec() {
            self.version += 1;
            let rule = Arc::make_mut(self.rules.get_mut(&target).expect("it has just been listed"));
            for order in rule.orders.iter_mut().filter(|it| is_due(it, at)) {
                order.ending_from = Some(self.version);
            }
            rule.filter.manual = Order::at_edges(&rule.orders).map(Arc::new);
            self.touch(target, at);
        }
    }
}
