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
use ureq::http::StatusCode;

use crate::Api;
use crate::deadline::{Deadline, joined};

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
        let send = |turn: usize, method: &str, path: &str, body: &str| {
            api.send(controllers[turn % controllers.len()], method, path, body)
        };
        let mut writer = Writer::new(send, number as usize);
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

/// `send` takes a turn among the controllers, a method, a path and a body.
struct Writer<S> {
    send: S,
    turn: usize,
    /// The last change of each row, if it was acknowledged, and when it comes into force.
    last: BTreeMap<IpNet, (Change, Time)>,
    /// Rows whose joins were acknowledged, and which were gone before they left.
    vanished: Vec<IpNet>,
}

impl<S: Fn(usize, &str, &str, &str) -> Result<(StatusCode, String)>> Writer<S> {
    fn new(send: S, turn: usize) -> Self {
        Self { send, turn, last: BTreeMap::new(), vanished: Vec::new() }
    }

    /// Returns when it comes into force, at the latest.
    fn make(&mut self, change: Change, due: Time, deadline: &Deadline) -> Option<Time> {
        let mut is_there = self.last.remove(&change.prefix).is_some_and(|(last, _)| last.limits.is_some());
        while wall_clock().ms_since(due) < GIVE_UP_MS {
            if let Ok(from) = self.attempt(&change, is_there) {
                self.last.insert(change.prefix, (change, from));
                return Some(from);
            }
            // A try whose answer was lost may have removed it.
            is_there = false;
            self.turn += 1;
            deadline.sleep_until(wall_clock().plus_ms(RETRY_MS)).then_some(())?;
        }
        None
    }

    fn attempt(&mut self, Change { customer, prefix, limits }: &Change, is_there: bool) -> Result<Time> {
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
        let path = format!("/api/v1/customers/{customer}/rows/{prefix}");
        let (mut status, mut text) = (self.send)(self.turn, method, &path, &body)?;
        if status == 404 && limits.is_none() && text.contains(customer) {
            self.vanished.extend(is_there.then_some(*prefix));
            // The plan that removed it need not be in force yet. It is no later than the newest.
            (status, text) = (self.send)(self.turn, "GET", "/api/v1/plans", "")?;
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
        let vanished = self.vanished.iter().map(|prefix| format!("{prefix} was gone before it left"));
        changes.filter_map(fault).chain(vanished).collect()
    }

    fn is_kept(&self, Change { prefix, limits, .. }: &Change) -> Result<bool> {
        // No row of a scenario ends where the one around it does.
        let path = format!("/api/v1/lookup/{}", prefix.broadcast());
        let (status, text) = (self.send)(self.turn, "GET", &path, "")?;
        ensure!(status == 200 || status == 404, "{status} {text}");
        let found: Value = serde_json::from_str(&text)?;
        let limit = found["limits"]["host_pps"].as_u64().filter(|_| found["prefix"] == json!(prefix));
        Ok(limit == limits.as_ref().map(|limits| limits.host.pps))
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;
    use std::sync::atomic::AtomicBool;

    use super::*;

    /// A row joins and then leaves, with these answers after the join's. Returns when it had left, and whether it vanished.
    fn leave(answers: &[(u16, &str)]) -> (Option<Time>, bool) {
        let answers = RefCell::new([(200, r#"{"from": 1}"#)].iter().chain(answers));
        let send = |_: usize, _: &str, _: &str, _: &str| {
            let (status, text) = answers.borrow_mut().next().unwrap();
            Ok((StatusCode::from_u16(*status)?, text.to_string()))
        };
        let world = World::new(Default::default()).unwrap();
        let (mut writer, interrupted) = (Writer::new(send, 0), AtomicBool::new(false));
        let [_, left] =
            [Some(world.customers().rows().iter().next().unwrap().limits.clone()), None].map(|limits| {
                let change = Change { customer: "new".into(), prefix: "5.0.0.0/24".parse().unwrap(), limits };
                writer.make(change, Time(i64::MAX / 2), &Deadline::new(&interrupted))
            });
        (left, !writer.vanished.is_empty())
    }

    const GONE: (u16, &str) = (404, "new has no row");
    const NEWEST: (u16, &str) = (200, r#"{"from": 77}"#);

    #[test]
    fn a_leave_whose_answer_was_lost_is_in_force_with_the_newest_plan() {
        assert_eq!(leave(&[(503, ""), GONE, NEWEST]), (Some(Time::start_of(77)), false));
        assert_eq!(leave(&[(503, ""), GONE, (503, ""), GONE, NEWEST]), (Some(Time::start_of(77)), false));
    }

    #[test]
    fn a_row_that_is_gone_before_its_leave_is_first_sent_was_lost() {
        assert!(leave(&[GONE, NEWEST]).1);
        assert!(!leave(&[NEWEST]).1);
    }
}
