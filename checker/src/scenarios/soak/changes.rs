//! Changes of plan under traffic. The cluster says from which second each holds, and the truth then goes by that.

use ipnet::IpNet;
use serde_json::{Value, json};

use super::clients::Client;
use super::workload::{TWICE, host_in};
use crate::customers::HOST_LIMIT;
use crate::dealings::Changed;
use crate::plan::{Plan, UDP};

/// Limits that a flood of `TWICE` is well under.
const HIGH: f64 = 1000.0;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// A limit is lowered under steady traffic, which is a flood from then on.
    Lower,
    /// A sync adds a row that is being flooded.
    Join,
    /// A limit is raised, and traffic at twice the old one follows.
    Raise,
    /// A row with steady traffic is removed.
    Leave,
}

#[derive(Clone)]
pub(super) struct Change {
    kind: Kind,
    at: f64,
    customer: String,
    /// The customer's row that stays as it is, and the one that changes.
    anchor: IpNet,
    prefix: IpNet,
    stream: usize,
}

impl Change {
    /// Its traffic ends so long after it is first asked for.
    pub(super) const LENGTH: f64 = 40.0;

    pub(super) fn new(plan: &mut Plan, nth: usize, at: f64, [anchor, prefix]: [IpNet; 2]) -> Self {
        let (kind, customer) =
            ([Kind::Lower, Kind::Join, Kind::Raise, Kind::Leave][nth % 4], format!("changing-{nth}"));
        plan.customers.add(&customer, anchor, None);
        if kind != Kind::Join {
            plan.customers.add(&customer, prefix, (kind == Kind::Lower).then_some([HIGH; 3]));
        }
        let rate = if kind == Kind::Leave { HOST_LIMIT / 2.0 } else { TWICE };
        let from = if kind == Kind::Raise { at + 20.0 } else { at - 5.0 };
        plan.traffic(host_in(prefix), UDP, rate, from..at + Self::LENGTH).inner = true;
        Self { kind, at, customer, anchor, prefix, stream: plan.streams.len() - 1 }
    }

    fn rows(&self) -> Value {
        let anchor = json!({ "prefix": self.anchor });
        match self.kind {
            Kind::Lower | Kind::Join => json!([anchor, { "prefix": self.prefix }]),
            Kind::Raise => json!([anchor, { "prefix": self.prefix, "host_pps": "900k" }]),
            Kind::Leave => json!([anchor]),
        }
    }

    /// Asks one controller, and returns the Unix second from which the change holds. Repeating it changes nothing.
    fn ask(&self, client: &Client, turn: usize) -> Option<i64> {
        let version = client.call(turn, "GET", "plans", None).1["version"].as_u64()?;
        let (_, answer) = if self.kind == Kind::Join {
            let Self { customer, anchor, prefix, .. } = self;
            let owners = format!("customer,prefix\n{customer},{anchor}\n{customer},{prefix}\n");
            client.call(
                turn,
                "POST",
                "sync?keep_others=true",
                Some(json!({ "based_on": version, "owners": owners })),
            )
        } else {
            let body = json!({ "based_on": version, "rows": self.rows() });
            client.call(turn, "PUT", &format!("customers/{}", self.customer), Some(body))
        };
        answer["from"].as_i64()
    }
}

/// Makes each change at its time, at one controller after another until it is acknowledged.
pub(super) fn make(client: &Client, changes: &[Change], until: f64) -> Vec<Changed> {
    let (clock, mut turn) = (client.clock, 0);
    let make = |change: &Change| {
        clock.sleep_until(change.at);
        let (asked, mut from) = (clock.now(), None);
        while from.is_none() && clock.now() < until {
            turn += 1;
            clock.sleep_until(clock.now() + 0.1);
            from = change.ask(client, turn).map(|second| second - clock.origin);
        }
        println!("{:8.2} {} in {} changes from {from:?}", clock.now(), change.customer, change.prefix);
        let (customer, rows) = (change.customer.clone(), change.rows());
        Changed { customer, rows, during: asked..clock.now(), from, kept: Vec::new() }
    };
    changes.iter().map(make).collect()
}

pub(super) fn read_back(client: &Client, changes: &mut [Changed]) {
    for change in changes {
        let path = format!("customers/{}", change.customer);
        change.kept = (0..3).map(|turn| client.call(turn, "GET", &path, None).1["rows"].clone()).collect();
    }
}

/// Makes each change's traffic count, and call for a rule, in just the seconds in which its row says so.
pub(super) fn amend(plan: &mut Plan, changes: &[Change], seconds: &[Option<i64>]) {
    for (change, from) in changes.iter().zip(seconds) {
        let (sent, target) = (plan.streams[change.stream].during.clone(), host_in(change.prefix));
        let from = from.map_or(sent.end, |from| (from as f64).clamp(sent.start, sent.end));
        if change.kind == Kind::Join {
            plan.customers.add(&change.customer, change.prefix, None);
        }
        let row = plan.customers.owner(target.addr()).expect("it has a row");
        plan.customers.rows[row].limits = None;
        let stream = &mut plan.streams[change.stream];
        match change.kind {
            Kind::Join => (stream.during.start, stream.table[0].row) = (from, Some(row as u32)),
            Kind::Leave => stream.during.end = from,
            Kind::Lower | Kind::Raise => {}
        }
        let flooded = if change.kind == Kind::Raise { sent.start..from } else { from..sent.end };
        if change.kind != Kind::Leave && !flooded.is_empty() {
            let block = plan.block(target, flooded.clone());
            block.due = block.due.filter(|_| flooded.end - flooded.start >= 2.0);
        }
    }
}
