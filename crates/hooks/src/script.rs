//! Runs a program for an event. No shell is involved, and users' text reaches it only on standard input.
//!
//! FastNetMon starts each call of its script once, beside any others, and lets it take as long as it likes. Scripts
//! written for it count on that. So such a call is waited for only briefly, and then left to finish.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use floodwall_config::HookFormat;
use floodwall_model::Volume;
use floodwall_rules::{Event, EventKind};
use ipnet::IpNet;
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::AsyncWriteExt;
use tokio::process::{Child, Command};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};

use crate::notice::{self, Notice};
use crate::{Failure, Sender};

/// `EX_DATAERR` of sysexits.h: the script objects to this very event.
const REJECTION: i32 = 65;
/// The calls of a FastNetMon script that ends within this time run one after another.
const PROMPT: Duration = Duration::from_secs(1);
/// How many of its slower calls may run at once.
const MOST_RUNNING: usize = 256;
/// A call that has run this long holds up no other.
const LONGEST_WAIT: Duration = Duration::from_secs(600);

type Running = BTreeMap<IpNet, (Instant, JoinHandle<()>)>;

pub(crate) struct Script {
    settings: floodwall_config::Script,
    program: PathBuf,
    dir: PathBuf,
    /// The calls that were left to finish, by target, and since when.
    running: Mutex<Running>,
}

impl Script {
    pub(crate) fn new(settings: floodwall_config::Script, dir: &Path) -> Self {
        Self { program: dir.join(&settings.program), dir: dir.into(), settings, running: Mutex::default() }
    }

    pub(crate) fn check(&self) -> Result<(), Failure> {
        access(&self.program, AccessFlags::X_OK).map_err(|error| self.cannot_run(error.into()))
    }

    /// A FastNetMon script usually blackholes what it is given. It must not hear of floods that are to be
    /// left alone, nor of a whole prefix unless its operator has asked for that.
    pub(crate) fn wants(&self, event: &Event) -> bool {
        let was_banned = event.kind != EventKind::Start && !event.rule.was_lifted();
        let is_ban = is_banned(event) != was_banned && !event.rule.is_alert();
        match self.settings.format {
            HookFormat::Fastnetmon => is_ban && is_host(event),
            HookFormat::FastnetmonCidr => is_ban,
            _ => true,
        }
    }

    /// An `unban` must not overtake its `ban`, so calls for one target run one at a time.
    pub(crate) fn first_ready<'a>(&self, mut events: impl Iterator<Item = &'a Event>) -> Option<&'a Event> {
        let running = Some(self.running()).filter(|running| running.len() < MOST_RUNNING)?;
        events.find(|event| !running.contains_key(&event.rule.target()))
    }

    fn running(&self) -> MutexGuard<'_, Running> {
        let mut running = self.running.lock().expect("a panic ends the process");
        running.retain(|_, (since, call)| !call.is_finished() && since.elapsed() < LONGEST_WAIT);
        running
    }

    pub(crate) async fn deliver(&self, event: &Event, sender: &Sender) -> Result<(), Failure> {
        let notice = Notice::of(event, sender.describe);
        let is_json = !self.settings.format.is_fastnetmon();
        let (arguments, input) = if is_json { (Vec::new(), notice.json() + "\n") } else { fastnetmon(event) };
        let child = Command::new(&self.program)
            .args(self.settings.arguments.iter().chain(&arguments))
            .envs([("FLOODWALL_EVENT", &notice.event), ("FLOODWALL_EVENT_ID", &notice.id)])
            .current_dir(&self.dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(|error| self.cannot_run(error))?;
        let mut call = Box::pin(finish(child, input, self.settings.timeout));
        if is_json {
            return call.await;
        }
        let patience = if self.running().is_empty() { PROMPT } else { Duration::ZERO };
        if let Ok(outcome) = timeout(patience, &mut call).await {
            // FastNetMon never repeats a call, so its scripts' exit codes do not ask for that.
            return outcome.map_err(|failure| Failure::Rejected(failure.to_string()));
        }
        let sequence = event.sequence;
        let call = tokio::spawn(async move {
            if let Err(cause) = call.await {
                tracing::warn!(sequence, %cause, "a slow FastNetMon script failed, and is not called again");
            }
        });
        self.running().insert(event.rule.target(), (Instant::now(), call));
        Ok(())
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

/// A script's block would hide a flood as well as any edge's, so it is lifted with the rule's filter. It cannot spare
/// part of its prefix. An event does not say what the rule spared before, so such a prefix may get a needless `unban`.
fn is_banned(event: &Event) -> bool {
    event.kind != EventKind::End && !event.rule.is_lifted() && event.rule.filter.except.is_empty()
}

fn is_host(event: &Event) -> bool {
    let target = event.rule.target();
    target.prefix_len() == target.max_prefix_len()
}

/// The arguments and input of FastNetMon's `notify_script`. Only a ban has input.
fn fastnetmon(event: &Event) -> (Vec<String>, String) {
    let rule = &event.rule;
    let target = if is_host(event) { rule.target().addr().to_string() } else { rule.target().to_string() };
    let Volume { packets, bytes } = event.rule.measured();
    let arguments =
        |action: &str| vec![target.clone(), "incoming".into(), packets.to_string(), action.into()];
    if !is_banned(event) {
        return (arguments("unban"), String::new());
    }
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
    (arguments("ban"), details.join("\n") + "\n")
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, ClassSet, Filter, Time};
    use floodwall_rules::{Change, EndedBy, Origin, Rule};

    use super::*;

    fn rule(target: &str) -> Rule {
        let filter = Filter {
            rule_id: "r1".into(),
            target: target.parse().unwrap(),
            classes: ClassSet::ALL,
            except: Vec::new(),
            action: Action::Drop,
            mitigation: Default::default(),
        };
        Rule::new(filter, String::new(), Origin::Automatic, Time(0))
    }

    /// The last argument of the call that a script gets for a step of a rule, if it gets one.
    fn call(format: HookFormat, rule: &mut Rule, kind: EventKind, change: Change) -> Option<String> {
        let settings = floodwall_config::Script {
            program: "notify".into(),
            arguments: Vec::new(),
            format,
            timeout: None,
        };
        let script = Script::new(settings, Path::new("."));
        rule.note(Time(0), change);
        let event = Event { sequence: 0, kind, at: Time(0), rule: rule.clone().into() };
        script.wants(&event).then(|| fastnetmon(&event).0.remove(3))
    }

    #[test]
    fn a_fastnetmon_script_bans_no_prefix_that_holds_an_address_to_be_spared() {
        let (format, mut rule) = (HookFormat::FastnetmonCidr, rule("198.18.0.0/24"));
        assert_eq!(call(format, &mut rule, EventKind::Start, Change::Acknowledged).unwrap(), "ban");
        rule.filter.except.push("198.18.0.53/32".parse().unwrap());
        assert_eq!(call(format, &mut rule, EventKind::Change, Change::Replanned).as_deref(), Some("unban"));
        assert_ne!(call(format, &mut rule, EventKind::Change, Change::Restored).as_deref(), Some("ban"));
        rule.timeline.clear();
        assert_eq!(call(format, &mut rule, EventKind::Start, Change::Acknowledged), None);
    }

    #[test]
    fn a_fastnetmon_script_unbans_while_a_filter_is_lifted_and_never_twice() {
        let mut rule = rule("198.18.0.7/32");
        for (kind, change, expected) in [
            (EventKind::Start, Change::Acknowledged, Some("ban")),
            (EventKind::Change, Change::Lifted, Some("unban")),
            (EventKind::Change, Change::Restored, Some("ban")),
            (EventKind::Change, Change::Replanned, None),
            (EventKind::Change, Change::Lifted, Some("unban")),
            (EventKind::End, Change::Ended(EndedBy::Quiet), None),
        ] {
            let call = call(HookFormat::Fastnetmon, &mut rule, kind, change);
            assert_eq!(call.as_deref(), expected, "{:?}", rule.timeline);
        }
    }
}
