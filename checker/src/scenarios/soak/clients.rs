//! Those who use the API during a soak: operators, a customer, and the simulated edge's counters.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Deserialize;
use serde_json::{Value, json};

use super::workload::Dropping;
use crate::api::Api;
use crate::dealings::{Attack, Event, Glimpse, Post};
use crate::plan::SCALE;
use crate::record::Clock;
use crate::run::Run;

/// A script that appends each event to a file in the cluster's folder.
pub(super) const HOOK: (&str, &str) =
    ("\n[[node]]", "\n[[hook]]\nname = 'script'\ncommand = ['/bin/sh', '-c', 'cat >> events']\n\n[[node]]");
const POSTS_A_SECOND: f64 = 4.0;
/// What a customer asks for: the path, whether it may, and the list and the field that name customers.
const GLIMPSES: [(&str, bool, &str, &str); 5] = [
    ("windows/latest?by=customer", true, "rows", "key"),
    ("rules", true, "rules", "customer"),
    ("attacks", true, "attacks", "customer"),
    ("incidents", true, "incidents", "customer"),
    ("audit", false, "", ""),
];

pub(super) struct Client {
    api: Api,
    controllers: Vec<String>,
    pub clock: Clock,
}

impl Client {
    pub(super) fn of(run: &Run) -> Self {
        let controllers =
            run.cluster.names("controller").iter().map(|name| run.cluster.node(name).http.clone()).collect();
        Self { api: run.api.another(), controllers, clock: run.clock }
    }

    pub(super) fn for_customer(&self, customer: &str) -> Result<Self> {
        let body = json!({ "name": "portal", "role": "viewer", "customer": customer });
        let (_, added) = self.call(0, "POST", "tokens", Some(body));
        let api = Api::new(added["token"].as_str().with_context(|| format!("no token was added: {added}"))?);
        Ok(Self { api, controllers: self.controllers.clone(), clock: self.clock })
    }

    /// Asks the controller whose turn it is. The status code is 0 if no answer came.
    pub(super) fn call(&self, turn: usize, method: &str, path: &str, body: Option<Value>) -> (u16, Value) {
        let url = format!("{}/api/v1/{path}", self.controllers[turn % self.controllers.len()]);
        let (code, text) = self.api.send(method, &url, body.as_ref()).unwrap_or_default();
        (code, serde_json::from_str(&text).unwrap_or_default())
    }

    pub(super) fn post_drops(&self, edge: &str, dropping: &[Dropping], until: f64) -> Vec<Post> {
        let mut posts = Vec::new();
        while self.clock.now() < until {
            let asked = self.clock.now();
            let going = dropping.iter().filter(|it| it.during.contains(&asked));
            let drops: Vec<_> =
                going.map(|it| (it.target, (it.rate * SCALE as f64 / POSTS_A_SECOND) as u64)).collect();
            let line = |(target, packets): &(_, u64)| json!({ "target": target, "packets": packets, "bytes": packets * 60 });
            let body = json!({ "drops": drops.iter().map(line).collect::<Value>() });
            let taken = matches!(
                self.api.send("POST", &format!("{edge}/api/v1/drops"), Some(&body)),
                Ok((200..300, _))
            );
            posts.push(Post { during: asked..self.clock.now(), taken, drops });
            self.clock.sleep_until(asked + 1.0 / POSTS_A_SECOND);
        }
        posts
    }

    pub(super) fn glimpse(&self, until: f64) -> Vec<Glimpse> {
        let mut glimpses = Vec::new();
        while self.clock.now() < until {
            let (turn, at) = (glimpses.len(), self.clock.now());
            let (path, allowed, list, field) = GLIMPSES[turn % GLIMPSES.len()];
            let (code, body) = self.call(turn, "GET", path, None);
            let items = body[list].as_array().into_iter().flatten();
            let customers = items.map(|item| item[field].as_str().unwrap_or_default().into()).collect();
            glimpses.push(Glimpse { at, path, allowed, code, customers });
            self.clock.sleep_until(at + 0.5);
        }
        glimpses
    }

    /// Every attack's whole record, from the controllers in turn. One that cannot be read counts as lost.
    pub(super) fn attacks(&self) -> Vec<Attack> {
        let (mut attacks, mut before) = (Vec::new(), Some(String::new()));
        while let Some(page) = before {
            let (_, page) = self.call(attacks.len(), "GET", &format!("attacks?limit=1000{page}"), None);
            for id in page["attacks"].as_array().into_iter().flatten().filter_map(|it| it["id"].as_str()) {
                let (_, whole) = self.call(attacks.len(), "GET", &format!("attacks/{id}"), None);
                attacks.extend(Attack::deserialize(whole));
            }
            before = page["next"].as_str().map(|next| format!("&before={next}"));
        }
        attacks
    }
}

/// What the hook has been told so far.
pub(super) fn events(folder: &Path) -> Vec<Event> {
    let read = |line: &str| {
        let told: Value = serde_json::from_str(line).ok()?;
        let (event, rule) = (told["event"].as_str()?.into(), told["rule"]["id"].as_str()?.into());
        Some(Event { sequence: told["sequence"].as_u64()?, event, rule })
    };
    std::fs::read_to_string(folder.join("cluster/events"))
        .unwrap_or_default()
        .lines()
        .filter_map(read)
        .collect()
}
