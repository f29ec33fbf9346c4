//! The nodes' processes, and their logs.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use floodwall_config::Config;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::POLL;
use crate::output;
use crate::run::PARENT;

/// How long nodes get to stop before they are killed.
const GRACE: Duration = Duration::from_secs(3);
/// A log that has grown past this replaces the one before it.
const LOG_BYTES: u64 = 8 << 20;

pub(super) struct Children {
    running: Vec<(String, Child)>,
    pub(super) logs: PathBuf,
}

impl Children {
    pub(super) fn new(logs: PathBuf) -> Self {
        Self { running: Vec::new(), logs }
    }

    pub(super) async fn rotate_logs(&self) -> Result<()> {
        let logs: Vec<_> = self.running.iter().map(|(name, _)| self.log(name)).collect();
        Ok(spawn_blocking(move || logs.iter().for_each(|log| rotate(log))).await?)
    }

    pub(super) fn spawn(&mut self, config: &Config, name: &str) -> Result<()> {
        let path = self.log(name);
        let log = fs::create_dir_all(&self.logs)
            .and_then(|()| File::options().create(true).append(true).open(&path))
            .with_context(|| format!("cannot write {}", path.display()))?;
        let mut command = Command::new(floodwall_process::started_from()?);
        command.arg("run").arg(config.dir()).arg(name).env(PARENT, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        self.running.push((name.into(), command.spawn().with_context(|| format!("cannot start {name}"))?));
        Ok(())
    }

    fn log(&self, name: &str) -> PathBuf {
        self.logs.join(format!("{name}.log"))
    }

    pub(super) fn reap(&mut self) -> Vec<(String, std::process::ExitStatus)> {
        let mut ended = Vec::new();
        self.running.retain_mut(|(name, child)| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        ended
    }

    pub(super) fn refuse_ended(&mut self) -> Result<()> {
        let Some((name, status)) = self.reap().into_iter().next() else { return Ok(()) };
        let log = fs::read_to_string(self.log(&name)).unwrap_or_default();
        let last_words =
            log.rfind("error: ").map_or_else(|| log.lines().last().unwrap_or(""), |at| &log[at..]);
        bail!(
            "{name} ended while starting ({status}): {}",
            last_words.trim_start_matches("error: ").trim_end()
        )
    }

    pub(super) async fn stop(&mut self) {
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
