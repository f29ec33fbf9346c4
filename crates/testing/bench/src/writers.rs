//! The load of a carrier's provisioning: several writers make joins, leaves and changes of limit, a row at a time.
//!
//! No change alters what the routers' traffic deserves. Rows join where there is no traffic, and limits only rise, in rows
//! that have no flood.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::ops::Range;
use std::thread;

use anyhow::{Result, ensure};
use floodwall_model::{Epoch, Limits, Role, Row, Time};
use floodwall_traffic::{World, wall_clock};
use ipnet::{IpNet, Ipv4Net};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::deadline::{Deadline, joined};
use crate::{Api, Node};

/// Each waits for its answer, which can take several long round trips.
const WRITERS_A_CHANGE_A_SECOND: u32 = 2;
/// Rows join in here, which no scenario's customer has.
const UNUSED: Ipv4Addr = Ipv4Addr::new(5, 0, 0, 0);
/// A joined row leaves this many of its writer's rounds later.
const ROUNDS_STAYED: u32 = 4;
const RETRY_MS: i64 = 200;
const GIVE_UP_MS: i64 = 30_000;

/// What became of the changes.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// When each was due, and when it came into force if it was accepted.
    pub(crate) in_force: Vec<(Time, Option<Time>)>,
    /// What was wrong with rows whose last change was acknowledged.
    pub(crate) lost: Vec<String>,
}

struct Change {
    customer: String,
    prefix: IpNet,
    /// `None` for a leave.
    limits: Option<Limits>,
}

pub(crate) fn write(api: &Api, world: &World, during: Range<Time>, deadline: &Deadline) -> Changes {
    let rate = world.scenario().cluster.changes_per_second;
    let flooded: BTreeSet<_> =
        world.floods().iter().filter_map(|flood| world.customers().covering(flood.target)).collect();
    let is_calm =
        |row: &&Row| world.customers().covering(row.prefix).is_some_and(|id| !flooded.contains(&id));
    let calm = &Vec::from_iter(world.customers().rows().iter().take_while(|_| rate > 0).filter(is_calm));
    let writers = if calm.is_empty() { 0 } else { rate * WRITERS_A_CHANGE_A_SECOND };
    let controllers = &Vec::from_iter(api.with_role(Role::Controller));
    let writer = |number: u32| {
        let mut writer = Writer { api, controllers, turn: number as usize, last: BTreeMap::new() };
        let mut rng = SmallRng::seed_from_u64(world.scenario().seed ^ u64::from(number));
        let own = Vec::from_iter(calm.iter().skip(number as usize % calm.len()).step_by(writers as usize));
        let due = |n: u32| during.start.plus_ms(i64::from(n * writers + number) * 1000 / i64::from(rate));
        let turns = (0..).take_while(|n| due(*n) < during.end && deadline.sleep_until(due(*n)));
        let change = |n| {
            let change = change(number, n, own[rng.random_range(0..own.len())]);
            (due(n), writer.make(change, due(n), deadline))
        };
        let in_force = turns.map(change).collect();
        Changes { in_force, lost: writer.lost(deadline) }
    };
    thread::scope(|scope| {
        let writers = Vec::from_iter((0..writers).map(|number| scope.spawn(move || writer(number))));
        let (in_force, lost): (Vec<_>, Vec<_>) =
            writers.into_iter().map(joined).map(|it| (it.in_force, it.lost)).unzip();
        Changes { in_force: in_force.concat(), lost: lost.concat() }
    })
}

/// A writer's `n`th change. Each round of three has a join, a change of `row`'s limit, and an earlier join's leave.
fn change(writer: u32, n: u32, row: &Row) -> Change {
    let joined = |round: u32, limits| {
        let first = UNUSED.to_bits() + (writer << 16) + ((round % 256) << 8);
        let prefix = Ipv4Net::new_assert(first.into(), 24).into();
        Change { customer: format!("new-{writer}-{round}"), prefix, limits }
    };
    match (n % 3, (n / 3).checked_sub(ROUNDS_STAYED)) {
        (0, _) => joined(n / 3, Some(row.limits.clone())),
        (2, Some(round)) => joined(round, None),
        _ => {
            let mut limits = row.limits.clone();
            limits.host.pps += u64::from(n);
            Change { customer: row.customer.clone(), prefix: row.prefix, limits: Some(limits) }
        }
    }
}

struct Writer<'a> {
    api: &'a Api,
    controllers: &'a [&'a Node],
    /// Whose turn it is among the controllers.
    turn: usize,
    /// The last change of each row, if it was acknowledged, and when it comes into force.
    last: BTreeMap<IpNet, (Change, Time)>,
}

impl Writer<'_> {
    /// Returns when it comes into force.
    fn make(&mut self, change: Change, due: Time, deadline: &Deadline) -> Option<Time> {
        self.last.remove(&change.prefix);
        while wall_clock().ms_since(due) < GIVE_UP_MS {
            if let Ok(from) = self.attempt(&change) {
                self.last.insert(change.prefix, (change, from));
                return Some(from);
            }
            self.turn += 1;
            deadline.sleep_until(wall_clock().plus_ms(RETRY_MS)).then_some(())?;
        }
        None
    }

    fn attempt(&self, Change { customer, prefix, limits }: &Change) -> Result<Time> {
        #[derive(Deserialize)]
        struct Accepted {
            from: Epoch,
        }
        let cells = |Limits { host, subnet, prefix, .. }: &Limits| {
            let levels = [("host", host), ("subnet", subnet), ("prefix", prefix)].into_iter();
            let cells = levels
                .flat_map(|(level, it)| [(format!("{level}_pps"), it.pps), (format!("{level}_bps"), it.bps)]);
            Value::from_iter(cells.map(|(heading, amount)| (heading, json!(amount.to_string())))).to_string()
        };
        let (method, body) =
            limits.as_ref().map_or(("DELETE", String::new()), |limits| ("PUT", cells(limits)));
        let (status, text) = self.api.send(
            self.controller(),
            method,
            &format!("/api/v1/customers/{customer}/rows/{prefix}"),
            &body,
        )?;
        // An earlier try, whose answer was lost, has removed it.
        if status == 404 && limits.is_none() && text.contains(customer) {
            return Ok(wall_clock());
        }
        ensure!(status == 200, "{status} {text}");
        Ok(Time::start_of(serde_json::from_str::<Accepted>(&text)?.from))
    }

    /// Looks up the rows that were changed, once all changes are in force.
    fn lost(&self, deadline: &Deadline) -> Vec<String> {
        let all_in_force = self.last.values().map(|(_, from)| from.plus_ms(1000)).max();
        let changes = self.last.values().map(|(change, _)| change);
        let changes = changes.filter(|_| all_in_force.is_some_and(|at| deadline.sleep_until(at)));
        let fault = |change: &Change| match self.is_kept(change) {
            Ok(is_kept) => (!is_kept).then(|| format!("{} is not as it left it", change.prefix)),
            Err(error) => Some(format!("{} could not be looked up: {error:#}", change.prefix)),
        };
        changes.filter_map(fault).collect()
    }

    fn is_kept(&self, Change { prefix, limits, .. }: &Change) -> Result<bool> {
        // No row of a scenario ends where the one around it does.
        let path = format!("/api/v1/lookup/{}", prefix.broadcast());
        let (status, text) = self.api.send(self.controller(), "GET", &path, "")?;
        ensure!(status == 200 || status == 404, "{status} {text}");
        let found: Value = serde_json::from_str(&text)?;
        let limit = found["limits"]["host_pps"].as_u64().filter(|_| found["prefix"] == json!(prefix));
        Ok(limit == limits.as_ref().map(|limits| limits.host.pps))
    }

    fn controller(&self) -> &Node {
        self.controllers[self.turn % self.controllers.len()]
    }
}
