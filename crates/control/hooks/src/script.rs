//! Runs a program for an event. No shell is involved, and users' text reaches it only on standard input.
//!
//! FastNetMon makes each call of its script once, lets it take as long as it likes, and ignores its exit code. Scripts
//! written for it count on that.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use floodwall_model::Volume;
use floodwall_rules::{Rule, Subject};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::bans::is_host;
use crate::notice::{self, Notice};
use crate::reconciler::{Call, Switch};
use crate::{Failure, Sender};

/// `EX_DATAERR` of sysexits.h: the script objects to this very event.
const REJECTION: i32 = 65;

pub(crate) struct Script {
    pub(crate) settings: floodwall_config::Script,
    program: PathBuf,
    dir: PathBuf,
}

impl Script {
    pub(crate) fn new(settings: floodwall_config::Script, dir: &Path) -> Self {
        Self { program: dir.join(&settings.program), dir: dir.into(), settings }
    }

    pub(crate) fn check(&self) -> Result<(), Failure> {
        access(&self.program, AccessFlags::X_OK).map_err(|error| self.cannot_run(error.into()))
    }

    pub(crate) async fn deliver(&self, call: &Call, sender: &Sender) -> Result<(), Failure> {
        let notice = match call {
            Call::Events(events) => Notice::of(&events[0], sender.describe),
            Call::Sync(gap) => Notice::sync(gap),
            Call::Switch(switch) => return self.switch(switch).await,
        };
        finish(self.spawn(&[], &notice.event, &notice.id)?, notice.json() + "\n", self.settings.timeout).await
    }

    /// A call with the arguments and input of FastNetMon's `notify_script`.
    async fn switch(&self, Switch { subject, rule, record, .. }: &Switch) -> Result<(), Failure> {
        let target = match subject {
            Subject::Target(target) if is_host(*target) => target.addr().to_string(),
            wider => wider.to_string(),
        };
        let (action, event) = if rule.is_some() { ("ban", "rule.start") } else { ("unban", "rule.end") };
        let id = format!("{}-{target}", record.called_at.0);
        let child = self.spawn(&[&target, "incoming", &record.packets.to_string(), action], event, &id)?;
        let input = rule.as_ref().map(|rule| details(&target, rule)).unwrap_or_default();
        let outcome = finish(child, input, self.settings.timeout).await;
        outcome.map_err(|failure| Failure::Rejected(failure.to_string()))
    }

    fn spawn(&self, arguments: &[&str], event: &str, id: &str) -> Result<Child, Failure> {
        Command::new(&self.program)
            .args(&self.settings.arguments)
            .args(arguments)
            .envs([("FLOODWALL_EVENT", event), ("FLOODWALL_EVENT_ID", id)])
            .current_dir(&self.dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(|error| self.cannot_run(error))
    }

    fn cannot_run(&self, error: std::io::Error) -> Failure {
        Failure::Undelivered(format!("cannot run {}: {error}", self.program.display()))
    }
}

/// Gives a script its input and waits for it. At the `limit`, it is killed with its process group.
async fn finish(mut child: Child, input: String, limit: Option<Duration>) -> Result<(), Failure> {
    let finish = async {
        if let Some(mut stdin) = child.stdin.take() {
            // A script need not read its input.
            let _ = stdin.write_all(input.as_bytes()).await;
        }
        child.wait().await
    };
    let limit = limit.unwrap_or(Duration::MAX);
    let Ok(status) = timeout(limit, finish).await else {
        if let Some(group) = child.id() {
            let _ = killpg(Pid::from_raw(group as i32), Signal::SIGKILL);
        }
        return Err(Failure::Undelivered(format!("it was killed after {limit:?}")));
    };
    let status = status.map_err(|error| Failure::Undelivered(error.to_string()))?;
    match status.code() {
        Some(0) => Ok(()),
        Some(REJECTION) => Err(Failure::Rejected(status.to_string())),
        _ => Err(Failure::Undelivered(status.to_string())),
    }
}

fn details(target: &str, rule: &Rule) -> String {
    let Volume { packets, bytes } = rule.measured();
    // Those figures are not of a later owner's flood.
    let customer = rule.with_own_flood().map_or("", |it| &it.customer);
    let details = [
        format!("IP: {target}"),
        format!("Initial attack power: {packets} packets per second"),
        "Attack direction: incoming".into(),
        format!("Attack protocol: {}", notice::protocols(rule).join(",")),
        format!("Total incoming traffic: {} mbps", bytes / 125_000),
        format!("Total incoming pps: {packets} packets per second"),
        format!("Customer: {}", customer.replace(char::is_control, " ")),
        format!("Rule: {}", rule.id()),
        format!("Mitigation: {}", rule.filter.step()),
    ];
    details.join("\n") + "\n"
}
