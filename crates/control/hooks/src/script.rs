//! Runs a program for an event. No shell is involved, and users' text reaches it only on standard input.
//!
//! FastNetMon makes each call of its script once, lets it take as long as it likes, and ignores its exit code. Scripts
//! written for it count on that.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use floodwall_config::HookFormat;
use floodwall_model::Volume;
use floodwall_rules::{Event, Rule};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::bans::Call;
use crate::notice::{self, Notice};
use crate::{Failure, Sender};

/// `EX_DATAERR` of sysexits.h: the script objects to this very event.
const REJECTION: i32 = 65;

pub(crate) struct Script {
    settings: floodwall_config::Script,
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

    /// For a FastNetMon script, whether it takes prefixes.
    pub(crate) fn takes_cidr(&self) -> Option<bool> {
        self.settings.format.is_fastnetmon().then_some(self.settings.format == HookFormat::FastnetmonCidr)
    }

    pub(crate) async fn deliver(&self, event: &Event, sender: &Sender) -> Result<(), Failure> {
        let notice = Notice::of(event, sender.describe);
        finish(self.spawn(&[], &notice.event, &notice.id)?, notice.json() + "\n", self.settings.timeout).await
    }

    /// Starts a call with the arguments and input of FastNetMon's `notify_script`. The future is its end.
    pub(crate) fn begin(
        &self,
        call: &Call,
    ) -> Result<impl Future<Output = Result<(), Failure>> + use<>, Failure> {
        let is_host = call.target.prefix_len() == call.target.max_prefix_len();
        let target = if is_host { call.target.addr().to_string() } else { call.target.to_string() };
        let (action, event) = if call.rule.is_some() { ("ban", "rule.start") } else { ("unban", "rule.end") };
        let id = format!("{}-{target}", call.record.called_at.0);
        let child =
            self.spawn(&[&target, "incoming", &call.record.packets.to_string(), action], event, &id)?;
        let input = call.rule.as_ref().map(|rule| details(&target, rule)).unwrap_or_default();
        Ok(finish(child, input, self.settings.timeout))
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
    let details = [
        format!("IP: {target}"),
        format!("Initial attack power: {packets} packets per second"),
        "Attack direction: incoming".into(),
        format!("Attack protocol: {}", notice::protocols(rule).join(",")),
        format!("Total incoming traffic: {} mbps", bytes / 125_000),
        format!("Total incoming pps: {packets} packets per second"),
        format!("Customer: {}", rule.customer.replace(char::is_control, " ")),
        format!("Rule: {}", rule.id()),
        format!("Mitigation: {}", rule.filter.step()),
    ];
    details.join("\n") + "\n"
}
