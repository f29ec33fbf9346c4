//! The clients. Each asks one node over and over until the run ends, and passes on what it hears.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use ipnet::IpNet;
use serde::Deserialize;
use serde_json::json;

use crate::api::Api;
use crate::cluster::Node;
use crate::customers::{around, net};
use crate::plan::{ICMP, Plan, TCP, UDP, protocol_name};
use crate::record::{Answer, By, Change, Clock, NO_ANSWER, Period, Query, Rule, Status};

pub(crate) const SUMMARY: Query = Query { by: By::Protocol, protocol: None };
const DETAILS: [Query; 8] = [
    Query { by: By::Customer, protocol: None },
    Query { by: By::Prefix, protocol: None },
    Query { by: By::Subnet, protocol: None },
    Query { by: By::Host, protocol: None },
    Query { by: By::Targets, protocol: None },
    Query { by: By::Host, protocol: Some(UDP) },
    Query { by: By::Customer, protocol: Some(ICMP) },
    Query { by: By::Targets, protocol: Some(TCP) },
];
/// How old a window is when it is asked for again, to see that it is final and still there.
const REVISITS: [f64; 3] = [12.0, 40.0, 115.0];
/// How often a dashboard opens its stream anew, since it cannot tell a dead one.
const RECONNECTING: f64 = 9.0;

#[derive(Clone)]
pub(crate) struct Watcher {
    pub api: Api,
    pub node: Node,
    pub clock: Clock,
    pub until: f64,
    pub targets: Vec<IpNet>,
}

#[derive(Deserialize)]
struct Listing {
    #[serde(alias = "filters")]
    rules: Vec<Rule>,
}

impl Watcher {
    pub(crate) fn ask(&self, period: Period, query: Query) -> Answer {
        let url = match period {
            Period::Latest => format!("{}/api/v1/windows/latest", self.node.http),
            Period::Window(second) => {
                format!("{}/api/v1/windows/{}", self.node.http, self.clock.origin + second)
            }
            Period::Minute(second) => {
                format!("{}/api/v1/minutes/{}", self.node.http, self.clock.origin + second)
            }
        };
        let (asked, protocol) = (self.clock.now(), query.protocol.map(protocol_name));
        let reply = if query.by == By::Targets {
            let mut body = json!({ "targets": self.targets });
            if let Some(protocol) = protocol {
                body["protocol"] = protocol.into();
            }
            self.api.send("POST", &format!("{url}/counts"), Some(&body))
        } else {
            let by = format!("{:?}", query.by).to_lowercase();
            let protocol = protocol.map_or(String::new(), |protocol| format!("&protocol={protocol}"));
            self.api.send("GET", &format!("{url}?by={by}&limit=0{protocol}"), None)
        };
        let (code, text) = reply.unwrap_or_else(|error| (NO_ANSWER, error.to_string()));
        let during = asked..self.clock.now();
        let body = serde_json::from_str(&text).map_err(|_| text);
        Answer { node: self.node.name.clone(), during, period, query, code, body }
    }

    /// Follows each window until it settles, then now and again. Of the breakdowns in detail it takes one in
    /// `stride`, starting from `turn`.
    pub(crate) fn windows(&self, turn: usize, stride: usize, mut keep: impl FnMut(Answer)) {
        let mut due: BTreeMap<i64, f64> =
            (0..self.until as i64).map(|second| (second, second as f64 + 2.0)).collect();
        let mut detailed = BTreeSet::new();
        while self.clock.now() < self.until {
            let now = self.clock.now();
            keep(self.ask(Period::Latest, SUMMARY));
            // The newest first, and only a few, so that a backlog after a fault delays no fresh window.
            for (&second, next) in due.iter_mut().rev().filter(|(_, next)| **next <= now).take(12) {
                let answer = self.ask(Period::Window(second), SUMMARY);
                if answer.code == NO_ANSWER {
                    keep(answer);
                    break;
                }
                let status = answer.body.as_ref().ok().map(|body| body.status);
                let (end, settled) =
                    (second as f64 + 1.0, status.is_some_and(|status| status != Status::Open));
                keep(answer);
                if settled && detailed.insert((second, status == Some(Status::Complete))) {
                    let mine = (0..DETAILS.len())
                        .filter(|index| (index + turn + second as usize).is_multiple_of(stride));
                    mine.for_each(|index| keep(self.ask(Period::Window(second), DETAILS[index])));
                }
                let revisit = REVISITS.iter().map(|age| end + age).find(|&time| time > now);
                *next = match revisit {
                    Some(time) if settled => time,
                    Some(_) => now + if now < end + 6.0 { 0.2 } else { 2.0 },
                    None => f64::INFINITY,
                };
            }
            self.clock.sleep_until(now + 0.25);
        }
    }

    /// Asks for the newest minutes every second, and for one older one in turn, in detail one time in `stride`.
    pub(crate) fn minutes(&self, stride: usize, mut keep: impl FnMut(Answer)) {
        let first = -(self.clock.origin % 60);
        let mut round = 0;
        while self.clock.now() < self.until {
            let now = self.clock.now();
            let ended = (now as i64 - first) / 60;
            if ended > 0 {
                let query = if round % stride == 0 { DETAILS[round / stride % 4] } else { SUMMARY };
                keep(self.ask(Period::Minute(first + (ended - 1) * 60), SUMMARY));
                keep(self.ask(Period::Minute(first + round as i64 % ended * 60), query));
            }
            round += 1;
            self.clock.sleep_until(now + 1.0);
        }
    }

    /// Holds a dashboard's stream open. A silence of over 5 s is passed on as a request that got no answer.
    pub(crate) fn dashboard(&self, mut keep: impl FnMut(Answer)) {
        let url = format!("{}/api/v1/live?topics=pulse,health,traffic,protocols,rules", self.node.http);
        let mut last = self.clock.now();
        let mut heard = |now: f64| {
            if now - last > 5.0 {
                let (node, body) =
                    (self.node.name.clone(), Err(format!("no dashboard event until {now:.2}")));
                keep(Answer {
                    node,
                    during: last..now,
                    period: Period::Latest,
                    query: SUMMARY,
                    code: NO_ANSWER,
                    body,
                });
            }
            last = now;
        };
        while self.clock.now() < self.until {
            let lines = self.api.stream(&url, RECONNECTING).into_iter().flatten();
            let events = lines.filter(|line| line.starts_with("data:")).map(|_| self.clock.now());
            events.take_while(|&now| now < self.until).for_each(&mut heard);
            self.clock.sleep_until(self.clock.now() + 0.2);
        }
        heard(self.until);
    }

    /// Lists a controller's `rules` or an enforcer's `filters` every `gap` seconds.
    pub(crate) fn listings(&self, gap: f64, mut keep: impl FnMut(Change)) {
        let what = if self.node.role == "enforcer" { "filters" } else { "rules" };
        let mut last = BTreeMap::new();
        while self.clock.now() < self.until {
            let asked = self.clock.now();
            if let Ok((200, text)) = self.api.send("GET", &format!("{}/api/v1/{what}", self.node.http), None)
            {
                keep(difference(&mut last, &text, asked..self.clock.now()));
            }
            // A storm's listings are megabytes each.
            self.clock.sleep_until(asked + gap.max(last.len().min(25_000) as f64 / 10_000.0));
        }
    }
}

fn difference(last: &mut BTreeMap<String, Rule>, text: &str, during: Range<f64>) -> Change {
    let asked = during.start;
    let mut change = Change { during, listed: Vec::new(), gone: Vec::new(), malformed: Vec::new() };
    let rules = match serde_json::from_str::<Listing>(text) {
        Ok(listing) => listing.rules,
        Err(error) => {
            change.malformed.push(format!("at {asked:.2}: {error}"));
            return change;
        }
    };
    let (mut before, mut targets) = (std::mem::take(last), BTreeSet::new());
    for rule in rules {
        if last.contains_key(&rule.id) || !targets.insert(rule.target) {
            change.malformed.push(format!("at {asked:.2}: {} on {} is there twice", rule.id, rule.target));
        }
        if before.remove(&rule.id).as_ref() != Some(&rule) {
            change.listed.push(rule.clone());
        }
        last.insert(rule.id.clone(), rule);
    }
    change.gone.extend(before.into_keys());
    change
}

/// What `POST …/counts` is asked for: some of each stream's hosts, their subnets, rows, and unused addresses.
pub(crate) fn targets(plan: &Plan) -> Vec<IpNet> {
    let mut targets = vec![net("172.16.0.250"), net("10.0.0.0/16"), net("172.16.0.0/13")];
    for sample in plan.streams.iter().take(40).flat_map(|stream| stream.table.iter().take(20)) {
        if let Some(row) = sample.row {
            targets.extend([sample.to.into(), plan.customers.rows[row as usize].prefix]);
            targets.extend(around(sample.to, if sample.to.is_ipv4() { 24 } else { 48 }));
        }
    }
    targets
}
