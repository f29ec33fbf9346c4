//! `floodwall up`: runs a cluster's nodes, or one host's share of them, as child processes.
//!
//! It is a launcher and no supervisor: a node that ends stays down until someone starts it with
//! `floodwall run`. Each child asks the kernel to kill it when this process dies, so none outlives it.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use floodwall_api::routes::cluster::Status;
use floodwall_config::{Config, Node};
use floodwall_model::Role;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};
use ureq::Agent;

use crate::run::{PARENT, die_with_parent};
use crate::{client, output};

const POLL: Duration = Duration::from_millis(50);
const REMIND_EVERY: Duration = Duration::from_secs(10);
/// How long nodes get to stop before they are killed.
const GRACE: Duration = Duration::from_secs(3);
const ROTATE_EVERY: Duration = Duration::from_secs(5);
/// A log that has grown past this replaces the one before it.
const LOG_BYTES: u64 = 8 << 20;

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
        let mut children = Children { running: Vec::new(), logs: config.dir().join("logs") };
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
    loop {
        tokio::select! {
            biased;
            _ = child_ended.recv() => children.refuse_ended()?,
            outcome = &mut serving => break outcome?,
        }
    }
    match nodes.iter().find(|node| node.role == Role::Controller) {
        Some(controller) => println!("ready: the dashboard and API are at {}", controller.member().http),
        None => println!("ready"),
    }
    loop {
        if tokio::time::timeout(ROTATE_EVERY, child_ended.recv()).await.is_err() {
            let logs: Vec<_> = children.running.iter().map(|(name, _)| children.log(name)).collect();
            spawn_blocking(move || logs.iter().for_each(|log| rotate(log))).await?;
        }
        for (name, status) in children.reap() {
            // Whoever read our output may have gone, and that is no reason to stop the other nodes.
            _ = output::line(format!("{name} ended ({status}); `floodwall run` starts it again"));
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

/// Moves a long log's lines to `NAME.log.1`. The node holds the file open for appending, so it is emptied in place,
/// even if a full disk has no room for the copy.
fn rotate(log: &Path) {
    if fs::metadata(log).is_ok_and(|file| file.len() > LOG_BYTES)
        && let Ok(mut long) = File::options().read(true).write(true).open(log)
    {
        let copied =
            File::create(log.with_added_extension("1")).and_then(|mut old| io::copy(&mut long, &mut old));
        if let Err(error) = long.set_len(0).and(copied) {
            _ = output::line(format!("cannot rotate {}: {error}", log.display()));
        }
    }
}

struct Children {
    running: Vec<(String, Child)>,
    logs: PathBuf,
}

impl Children {
    fn spawn(&mut self, config: &Config, name: &str) -> Result<()> {
        let path = self.log(name);
        let log = fs::create_dir_all(&self.logs)
            .and_then(|()| File::options().create(true).append(true).open(&path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("run").arg(config.dir()).arg(name).env(PARENT, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.running.push((name.into(), command.spawn().with_context(|| format!("cannot start {name}"))?));
        Ok(())
    }

    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    fn reap(&mut self) -> Vec<(String, std::process::ExitStatus)> {
        let mut ended = Vec::new();
        self.running.retain_mut(|(name, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        ended
    }

    fn refuse_ended(&mut self) -> Result<()> {
        let Some((name, status)) = self.reap().into_iter().next() else { return Ok(()) };
        let log = fs::read_to_string(self.log(&name)).unwrap_or_default();
        let last_words =
            log.rfind("error: ").map_or_else(|| log.lines().last().unwrap_or(""), |at| &log[at..]);
        bail!(
            "{name} ended while starting ({status}): {}",
            last_words.trim_start_matches("error: ").trim_end()
        )
    }

    async fn stop(&mut self) {
        for (_, child) in &self.running {
            // A paused node cannot act on a signal until it is continued.
            for signal in [Signal::SIGTERM, Signal::SIGCONT] {
                _ = kill(Pid::from_raw(child.id() as i32), signal);
            }
        }
        let deadline = Instant::now() + GRACE;
        while !self.running.is_empty() && Instant::now() < deadline {
            sleep(POLL).await;
            self.reap();
        }
        for (_, child) in &mut self.running {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}
