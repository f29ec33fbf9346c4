//! `floodwall up`: runs a cluster's nodes, or one host's share of them, as child processes.
//!
//! It is a launcher and no supervisor: a node that ends stays down until someone starts it with
//! `floodwall run`. Each child asks the kernel to kill it when this process dies, so none outlives it.

mod children;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use floodwall_api::routes::cluster::Status;
use floodwall_config::{Config, Node};
use floodwall_model::Role;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use ureq::Agent;

use self::children::Children;
use crate::run::die_with_parent;
use crate::{client, output};

const POLL: Duration = Duration::from_millis(50);
const REMIND_EVERY: Duration = Duration::from_secs(10);
const ROTATE_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The cluster's folder, or this host's bundle
    dir: PathBuf,
}

pub(crate) fn run(args: Args) -> Result<()> {
    die_with_parent()?;
    let config = Config::load(&args.dir)?;
    let nodes = config.local_nodes()?;
    if nodes.iter().any(|node| node.role == Role::Controller) {
        config.plan()?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let mut children = Children::new(config.dir().join("logs"));
        let outcome = tokio::select! {
            biased;
            _ = interrupt.recv() => Ok(()),
            _ = terminate.recv() => Ok(()),
            failure = launch(&config, &nodes, &mut children) => failure,
        };
        children.stop().await;
        outcome
    });
    runtime.shutdown_background();
    outcome
}

/// Returns only if the cluster fails to start.
async fn launch(config: &Config, nodes: &[&Node], children: &mut Children) -> Result<()> {
    let mut child_ended = signal(SignalKind::child())?;
    for node in nodes {
        children.spawn(config, &node.name)?;
    }
    println!("Started {} nodes, with their logs in {}", nodes.len(), children.logs.display());
    let mut serving = std::pin::pin!(wait_until_serving(config, nodes));
    let mut halted = std::pin::pin!(fail_if_halted(config, nodes));
    loop {
        tokio::select! {
            biased;
            _ = child_ended.recv() => children.refuse_ended()?,
            Err(why) = &mut halted => return Err(why),
            outcome = &mut serving => break outcome?,
        }
    }
    match nodes.iter().find(|node| node.role == Role::Controller) {
        Some(controller) => println!("ready: the dashboard and API are at {}", controller.member().http),
        None => println!("ready"),
    }
    loop {
        if tokio::time::timeout(ROTATE_EVERY, child_ended.recv()).await.is_err() {
            children.rotate_logs().await?;
        }
        for (name, status) in children.reap() {
            // Whoever read our output may have gone, and that is no reason to stop the other nodes.
            _ = output::line(format!("{name} ended ({status}); `floodwall run` starts it again"));
        }
    }
}

/// Controllers that ask for `floodwall restore` will never serve without it.
async fn fail_if_halted(config: &Config, nodes: &[&Node]) -> Result<std::convert::Infallible> {
    let Some(node) = nodes.iter().find(|node| node.role == Role::Controller) else {
        return std::future::pending().await;
    };
    let (agent, token) = (client::agent(config, client::PROBE_TIMEOUT)?, config.secrets().read_only_token()?);
    loop {
        sleep(20 * POLL).await;
        let request = agent.get(format!("{}/api/v1/status", node.member().http));
        let request = request.header("Authorization", format!("Bearer {token}"));
        let body = spawn_blocking(|| request.call()?.body_mut().read_to_string()).await?.unwrap_or_default();
        let nodes = serde_json::from_str::<Status>(&body).into_iter().flat_map(|status| status.nodes);
        for detail in nodes.filter(|it| *it.name == *node.name).filter_map(|it| it.detail) {
            let trouble = detail["trouble"].as_str().unwrap_or_default();
            ensure!(!trouble.contains("floodwall restore"), "{} cannot serve: {trouble}", node.name);
        }
    }
}

/// Waits until every node is healthy, and then until every controller knows that and can show the latest second.
async fn wait_until_serving(config: &Config, nodes: &[&Node]) -> Result<()> {
    let agent = client::agent(config, client::PROBE_TIMEOUT)?;
    for node in nodes {
        poll(&agent, node, "healthz", None, |_| true).await?;
    }
    let sees_all = |body: &str| {
        let is_ours = |name: &str| nodes.iter().any(|node| node.name == name);
        let status = serde_json::from_str::<Status>(body);
        status.is_ok_and(|status| status.nodes.iter().all(|node| node.ready || !is_ours(&node.name)))
    };
    for node in nodes.iter().filter(|node| node.role == Role::Controller) {
        let token = config.secrets().read_only_token()?;
        poll(&agent, node, "api/v1/status", Some(&token), sees_all).await?;
        poll(&agent, node, "api/v1/windows/latest?limit=1", Some(&token), |_| true).await?;
    }
    Ok(())
}

/// Asks until the answer is a success that `is_good` accepts.
async fn poll(
    agent: &Agent,
    node: &Node,
    path: &str,
    token: Option<&str>,
    is_good: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut reminded = Instant::now();
    loop {
        let mut request = agent.get(format!("{}/{path}", node.member().http));
        if let Some(token) = token {
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let ask = || {
            let mut answer = request.call()?;
            ensure!(answer.status().is_success(), answer.status());
            Ok(answer.body_mut().read_to_string()?)
        };
        let why = match spawn_blocking(ask).await? {
            Ok(body) if is_good(&body) => return Ok(()),
            Ok(_) => "some nodes are not ready".into(),
            Err(error) => error.to_string(),
        };
        if reminded.elapsed() > REMIND_EVERY {
            output::line(format!("Waiting for /{path} on {}: {why}", node.name))?;
            reminded = Instant::now();
        }
        sleep(POLL).await;
    }
}
