//! A running cluster, as its commands and its HTTP API show it.

use std::ffi::OsStr;
use std::io::{BufRead, BufReader, Cursor, Lines};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use floodwall_model::Role;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use ureq::http::{Request, StatusCode};
use ureq::{Agent, SendBody};

use crate::deadline::joined;

const ANSWER_MAX: u64 = 256 << 20;
/// A storm's rules are over 100 MB of JSON, and without them no block can be judged.
const LISTING_TIMEOUT: Duration = Duration::from_secs(30);
const ROWS_A_TIMEOUT: usize = 100_000;
const NODES_AN_ASKER: usize = 12;

#[derive(Clone, Debug, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub http: String,
    flows: Option<String>,
    pub(crate) shard: Option<u32>,
}

/// Runs a subcommand to its end and returns what it printed.
pub(crate) fn command(binary: &Path, subcommand: &str, dir: &Path, args: &[&OsStr]) -> Result<String> {
    let output = Command::new(binary).arg(subcommand).arg(dir).args(args).output();
    let output = output.with_context(|| format!("cannot run {}", binary.display()))?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "floodwall {subcommand}: {}", complaint.trim());
    Ok(String::from_utf8(output.stdout)?)
}

pub struct Api {
    nodes: Vec<Node>,
    token: String,
    agent: Agent,
    breakdown_timeout: Duration,
    /// The controller that answered last.
    preferred: AtomicUsize,
}

impl Api {
    /// How long an agent should wait for an answer.
    pub const TIMEOUT: Duration = Duration::from_secs(3);

    /// `agent` must return error statuses as answers, and trust the cluster's authority if it uses HTTPS.
    pub fn attach(binary: &Path, dir: &Path, agent: Agent) -> Result<Self> {
        let nodes = serde_json::from_str(&command(binary, "nodes", dir, &["--json".as_ref()])?)?;
        let token = command(binary, "token", dir, &[])?.trim().to_owned();
        Ok(Self { nodes, token, agent, breakdown_timeout: Self::TIMEOUT, preferred: AtomicUsize::new(0) })
    }

    pub fn token(&self) -> &str {
        &self.token
    }

    pub(crate) fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(move |node| node.role == role)
    }

    /// Where each collector takes flows.
    pub(crate) fn collectors(&self) -> Result<Vec<SocketAddr>> {
        let resolve = |flows: &String| {
            let ipv4 = flows.to_socket_addrs()?.find(SocketAddr::is_ipv4);
            ipv4.with_context(|| format!("simulated routers export over IPv4, which {flows} lacks"))
        };
        self.nodes.iter().filter_map(|node| node.flows.as_ref()).map(resolve).collect()
    }

    /// Lets a whole breakdown of so many rows take longer than other answers.
    pub fn allow_for(&mut self, rows: usize) {
        self.breakdown_timeout = Self::TIMEOUT * rows.div_ceil(ROWS_A_TIMEOUT).max(1) as u32;
    }

    /// A GET, or with a body a POST. Anything but success is an error.
    pub(crate) fn call(&self, node: &Node, path: &str, body: Option<&Value>) -> Result<String> {
        let (method, body) = body.map_or(("GET", String::new()), |body| ("POST", body.to_string()));
        let (status, text) = self.send(node, method, path, &body)?;
        ensure!(status.is_success(), "{}{path}: {status} {text}", node.http);
        Ok(text)
    }

    pub(crate) fn send(
        &self,
        node: &Node,
        method: &str,
        path: &str,
        body: &str,
    ) -> Result<(StatusCode, String)> {
        let url = format!("{}{path}", node.http);
        let timeout = match path {
            _ if path.ends_with("/rules") || path.ends_with("/filters") => LISTING_TIMEOUT,
            _ if path.ends_with("limit=0") => self.breakdown_timeout,
            _ => Self::TIMEOUT,
        };
        let request = Request::builder().method(method).uri(&url);
        let request = request.header("Authorization", format!("Bearer {}", self.token));
        let request = match body {
            "" => request.body(SendBody::none()),
            _ => {
                let request =
                    request.header("Content-Type", "application/json").header("Content-Length", body.len());
                request.body(SendBody::from_owned_reader(Cursor::new(body.to_owned())))
            }
        };
        let request = self.agent.configure_request(request?).timeout_global(Some(timeout)).build();
        let mut answer = self.agent.run(request).with_context(|| url.clone())?;
        Ok((answer.status(), answer.body_mut().with_config().limit(ANSWER_MAX).read_to_string()?))
    }

    /// The lines of an answer that does not end by itself, for at most `span`.
    pub(crate) fn stream(
        &self,
        node: &Node,
        path: &str,
        span: Duration,
    ) -> Result<Lines<impl BufRead + use<>>> {
        let request =
            self.agent.get(format!("{}{path}", node.http)).config().timeout_global(Some(span)).build();
        let answer = request.header("Authorization", format!("Bearer {}", self.token)).call()?;
        ensure!(answer.status().is_success(), "{path}: {}", answer.status());
        Ok(BufReader::new(answer.into_body().into_reader()).lines())
    }

    pub(crate) fn get<T: DeserializeOwned>(&self, node: &Node, path: &str) -> Result<T> {
        Ok(serde_json::from_str(&self.call(node, path, None)?)?)
    }

    /// Asks the controllers in turn until one answers.
    pub fn ask<T: DeserializeOwned>(&self, path: &str, body: Option<&Value>) -> Result<T> {
        let controllers: Vec<&Node> = self.with_role(Role::Controller).collect();
        let mut failure = anyhow!("the cluster has no controller");
        let first = self.preferred.load(Ordering::Relaxed);
        for turn in (first..first + controllers.len()).map(|turn| turn % controllers.len()) {
            match self.call(controllers[turn], path, body) {
                Ok(text) => {
                    self.preferred.store(turn, Ordering::Relaxed);
                    return serde_json::from_str(&text).with_context(|| format!("the answer to {path}"));
                }
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    pub(crate) fn leader(&self) -> Result<String> {
        let status: Value = self.ask("/api/v1/status", None)?;
        Ok(status["leader"].as_str().context("the controllers have no leader")?.to_owned())
    }

    pub(crate) fn metrics(&self, node: &Node) -> Option<String> {
        self.call(node, "/metrics", None).ok()
    }
}

/// The sum of a metric over its labels.
pub(crate) fn metric(text: &str, name: &str) -> Option<f64> {
    let samples = text.lines().filter_map(|line| line.strip_prefix(name));
    let samples = samples.filter(|rest| rest.starts_with([' ', '{']));
    samples.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).reduce(|a, b| a + b)
}

/// Asks many nodes, several at once, since each may be a long round trip away or not answer at all.
/// Returns the answers in the nodes' order.
pub(crate) fn ask_each<T: Send>(nodes: &[&Node], ask: impl Fn(&Node) -> T + Sync) -> Vec<T> {
    let next = AtomicUsize::new(0);
    let take_turns = || {
        let positions = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        positions.map_while(|position| Some((position, ask(nodes.get(position)?)))).collect::<Vec<_>>()
    };
    let mut answers: Vec<_> = std::thread::scope(|scope| {
        let askers: Vec<_> =
            (0..nodes.len().div_ceil(NODES_AN_ASKER)).map(|_| scope.spawn(take_turns)).collect();
        askers.into_iter().flat_map(joined).collect()
    });
    answers.sort_by_key(|(position, _)| *position);
    answers.into_iter().map(|(_, answer)| answer).collect()
}
