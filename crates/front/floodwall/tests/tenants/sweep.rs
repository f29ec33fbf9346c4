//! Asks every route that the API's description has.

use std::collections::BTreeSet;

use floodwall_testkit::eventually;
use serde_json::{Value, json};

#[derive(Clone, Debug)]
pub(crate) struct Login {
    pub(crate) token: String,
    /// For a proxy's token.
    pub(crate) group: String,
}

impl Login {
    pub(crate) fn new(token: &str, group: &str) -> Self {
        Self { token: token.trim().into(), group: group.into() }
    }
}

/// The controller, and everything that a request to it could name.
pub(crate) struct Sweep {
    pub(crate) url: String,
    pub(crate) document: Value,
    pub(crate) ids: BTreeSet<String>,
    pub(crate) hosts: Vec<String>,
    pub(crate) epochs: BTreeSet<String>,
}

impl Sweep {
    /// Waits out a 503.
    pub(crate) fn ask(&self, login: &Login, method: &str, path: &str) -> (u16, String) {
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = ureq::Agent::from(config.max_idle_connections(0).build());
        let body = match path.split('?').next().unwrap().rsplit('/').next().unwrap() {
            _ if ["GET", "DELETE"].contains(&method) => None,
            "counts" => Some(json!({ "targets": ["198.18.0.0/16"] })),
            "tokens" => Some(json!({ "name": "intruder", "role": "admin" })),
            "pause" => Some(json!({ "paused": true })),
            _ => Some(json!({ "target": self.hosts.last() })),
        };
        eventually(path, || {
            let request = (ureq::http::Request::builder().method(method).uri(format!("{}{path}", self.url)))
                .header("Authorization", format!("Bearer {}", login.token))
                .header("X-Forwarded-User", "user")
                .header("X-Forwarded-Groups", &login.group)
                .header("X-Requested-With", "test");
            let answer = match &body {
                Some(body) => agent.run(request.body(body.to_string()).unwrap()),
                None => agent.run(request.body(()).unwrap()),
            };
            let mut answer = answer.ok().filter(|it| it.status() != 503)?;
            Some((answer.status().as_u16(), answer.body_mut().read_to_string().ok()?))
        })
    }

    /// Gives `check` each request, with its answer's status and text. A route that refuses the token is asked once.
    pub(crate) fn run(&self, login: &Login, mut check: impl FnMut(&str, u16, &str)) {
        for (route, operations) in self.document["paths"].as_object().unwrap() {
            for (method, operation) in operations.as_object().unwrap() {
                for path in self.paths(route, operation) {
                    let (status, text) = self.ask(login, &method.to_uppercase(), &path);
                    check(&format!("{method} {path}"), status, &text);
                    if [401, 403].contains(&status) {
                        break;
                    }
                }
            }
        }
    }

    fn paths(&self, route: &str, operation: &Value) -> Vec<String> {
        let mut paths = vec![format!("{route}?")];
        for parameter in operation["parameters"].as_array().into_iter().flatten() {
            let (name, is_in_path) = (parameter["name"].as_str().unwrap(), parameter["in"] == "path");
            let values = match (name, is_in_path) {
                ("id", true) => Vec::from_iter(self.ids.clone()),
                ("epoch", true) => Vec::from_iter(self.epochs.clone()),
                ("address", true) => self.hosts.clone(),
                (_, true) => vec!["1".into()],
                ("by", _) => vec!["host".into()],
                ("glance", _) => vec!["true".into()],
                ("topics", _) => {
                    let stories =
                        self.ids.iter().filter(|id| !id.starts_with('i')).map(|id| format!("rule&id={id}"));
                    stories.chain(["pulse,traffic,protocols,rules".into()]).collect()
                }
                _ => continue,
            };
            let fill = |path: &String, value| match is_in_path {
                true => path.replace(&format!("{{{name}}}"), value),
                false => format!("{path}{name}={value}&"),
            };
            paths = paths.iter().flat_map(|path| values.iter().map(|value| fill(path, value))).collect();
        }
        paths
    }
}
