//! The clients. Each asks one node over and over until the run ends, and keeps what it hears.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use serde::Deserialize;
use serde_json::json;

use crate::api::Api;
use crate::cluster::Node;
use crate::record::{Answer, By, Clock, Listings, Period, Query, Rule, Sighting, Status};

pub(crate) const SUMMARY: Query = Query { by: By::Protocol, protocol: None };
const DETAILS: [Query; 8] = [
    Query { by: By::Customer, protocol: None },
    Query { by: By::Prefix, protocol: None },
    Query { by: By::Subnet, protocol: None },
    Query { by: By::Host, protocol: None },
    Query { by: By::Targets, protocol: None },
    Query { by: By::Host, protocol: Some("udp") },
    Query { by: By::Customer, protocol: Some("icmp") },
    Query { by: By::Targets, protocol: Some("tcp") },
];
/// How old a window is when it is asked for again, to see that it is final and still there.
const REVISITS: [f64; 3] = [12.0, 40.0, 115.0];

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
    pub(crate) fn ask(&self, period: Period, query: Query) -> Option<Answer> {
        let url = match period {
            Period::Latest => format!("{}/api/v1/windows/latest", self.node.http),
            Period::Window(second) => {
                format!("{}/api/v1/windows/{}", self.node.http, self.clock.origin + second)
            }
            Period::Minute(second) => {
                format!("{}/api/v1/minutes/{}", self.node.http, self.clock.origin + second)
            }
        };
        let asked = self.clock.now();
        let reply = if query.by == By::Targets {
            let mut body = json!({ "targets": self.targets });
            if let Some(protocol) = query.protocol {
                body["protocol"] = protocol.into();
            }
            self.api.send("POST", &format!("{url}/counts"), Some(&body))
        } else {
            let by = format!("{:?}", query.by).to_lowercase();
            let protocol = query.protocol.map_or(String::new(), |protocol| format!("&protocol={protocol}"));
            self.api.send("GET", &format!("{url}?by={by}&limit=0{protocol}"), None)
        };
        let (code, text) = reply.ok()?;
        let during = asked..self.clock.now();
        let body = serde_json::from_str(&text).map_err(|_| text);
        Some(Answer { node: self.node.name.clone(), during, period, query, code, body })
    }

    /// Follows each window until it settles, then now and again. Of the breakdowns in detail it takes one in
    /// `stride`, starting from `turn`.
    pub(crate) fn windows(&self, turn: usize, stride: usize) -> Vec<Answer> {
        let mut answers = Vec::new();
        let mut due: BTreeMap<i64, f64> =
            (0..self.until as i64).map(|second| (second, second as f64 + 2.0)).collect();
        let mut detailed = BTreeSet::new();
        while self.clock.now() < self.until {
            let now = self.clock.now();
            answers.extend(self.ask(Period::Latest, SUMMARY));
            // The newest first, and only a few, so that a backlog after a fault delays no fresh window.
            for (&second, next) in due.iter_mut().rev().filter(|(_, next)| **next <= now).take(12) {
                let Some(answer) = self.ask(Period::Window(second), SUMMARY) else { break };
                let status = answer.body.as_ref().ok().map(|body| body.status);
                let (end, settled) =
                    (second as f64 + 1.0, status.is_some_and(|status| status != Status::Open));
                answers.push(answer);
                if settled && detailed.insert((second, status == Some(Status::Complete))) {
                    let mine = (0..DETAILS.len())
                        .filter(|index| (index + turn + second as usize).is_multiple_of(stride));
                    answers.extend(mine.filter_map(|index| self.ask(Period::Window(second), DETAILS[index])));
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
        answers
    }

    /// Asks for the newest minutes every second, and for one older one in turn.
    pub(crate) fn minutes(&self) -> Vec<Answer> {
        let mut answers = Vec::new();
        let first = -(self.clock.origin % 60);
        let mut round = 0;
        while self.clock.now() < self.until {
            let now = self.clock.now();
            let ended = (now as i64 - first) / 60;
            if ended > 0 {
                let query = if round % 4 == 0 { DETAILS[round / 4 % 4] } else { SUMMARY };
                answers.extend(self.ask(Period::Minute(first + (ended - 1) * 60), SUMMARY));
                answers.extend(self.ask(Period::Minute(first + round as i64 % ended * 60), query));
            }
            round += 1;
            self.clock.sleep_until(now + 1.0);
        }
        answers
    }

    /// Lists a controller's `rules` or an enforcer's `filters` every `gap` seconds.
    pub(crate) fn listings(&self, what: &str, gap: f64) -> Listings {
        let mut seen = Listings { node: self.node.name.clone(), ..Listings::default() };
        let mut current: BTreeMap<String, usize> = BTreeMap::new();
        while self.clock.now() < self.until {
            let asked = self.clock.now();
            if let Ok((200, text)) = self.api.send("GET", &format!("{}/api/v1/{what}", self.node.http), None)
            {
                let during = asked..self.clock.now();
                match serde_json::from_str::<Listing>(&text) {
                    Ok(listing) => {
                        note(&mut seen, &mut current, listing.rules, asked);
                        seen.polls.push(during);
                    }
                    Err(error) => seen.malformed.push(format!("at {asked:.2}: {error}")),
                }
            }
            self.clock.sleep_until(asked + gap);
        }
        seen
    }
}

fn note(seen: &mut Listings, current: &mut BTreeMap<String, usize>, rules: Vec<Rule>, asked: f64) {
    let poll = seen.polls.len();
    let (mut ids, mut targets) = (BTreeSet::new(), BTreeSet::new());
    for rule in rules {
        if !ids.insert(rule.id.clone()) || !targets.insert(rule.target) {
            seen.malformed.push(format!("at {asked:.2}: {} on {} is there twice", rule.id, rule.target));
        }
        match current.get(&rule.id).map(|&index| &mut seen.sightings[index]) {
            Some(last) if last.polls.end == poll && last.rule == rule => last.polls.end += 1,
            _ => {
                current.insert(rule.id.clone(), seen.sightings.len());
                seen.sightings.push(Sighting { rule, polls: poll..poll + 1 });
            }
        }
    }
}
