//! Runs a program for an event. No shell is involved, and users' text reaches it only on standard input.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use floodwall_config::ScriptFormat;
use floodwall_model::Volume;
use floodwall_rules::{Event, EventKind};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::{AccessFlags, Pid, access};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

use crate::Failure;
use crate::notice::Notice;

/// `EX_DATAERR` of sysexits.h: the script objects to this very event.
const REJECTION: i32 = 65;

pub(crate) struct Script {
    settings: floodwall_config::Script,
    program: PathBuf,
    dir: PathBuf,
    timeout: Duration,
}

impl Script {
    pub(crate) fn new(settings: floodwall_config::Script, dir: &Path, timeout: Duration) -> Self {
        Self { program: dir.join(&settings.program), dir: dir.into(), settings, timeout }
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
            ScriptFormat::Json => true,
            ScriptFormat::Fastnetmon => is_ban && is_host(event),
            ScriptFormat::FastnetmonCidr => is_ban,
        }
    }

    pub(crate) async fn deliver(&self, event: &Event) -> Result<(), Failure> {
        let notice = Notice::of(event);
        let is_json = self.settings.format == ScriptFormat::Json;
        let (arguments, input) =
            if is_json { (Vec::new(), notice.json() + "\n") } else { fastnetmon(event, &notice) };
        let mut child = Command::new(&self.program)
            .args(self.settings.arguments.iter().chain(&arguments))
            .envs([("FLOODWALL_EVENT", &notice.event), ("FLOODWALL_EVENT_ID", &notice.id)])
            .current_dir(&self.dir)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .map_err(|error| self.cannot_run(error))?;
        let finish = async {
            if let Some(mut stdin) = child.stdin.take() {
                // A script need not read its input.
                let _ = stdin.write_all(input.as_bytes()).await;
            }
            child.wait().await
        };
        let Ok(status) = tokio::time::timeout(self.timeout, finish).await else {
            if let Some(group) = child.id() {
                let _ = killpg(Pid::from_raw(group as i32), Signal::SIGKILL);
            }
            return Err(Failure::Undelivered(format!("it was killed after {:?}", self.timeout)));
        };
        let status = status.map_err(|error| self.cannot_run(error))?;
        match status.code() {
            Some(0) => Ok(()),
            // FastNetMon never repeats a call, so its scripts' exit codes do not ask for that.
            Some(code) if code == REJECTION || !is_json => Err(Failure::Rejected(status.to_string())),
            _ => Err(Failure::Undelivered(status.to_string())),
        }
    }

    fn cannot_run(&self, error: std::io::Error) -> Failure {
        Failure::Undelivered(format!("cannot run {}: {error}", self.program.display()))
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
fn fastnetmon(event: &Event, Notice { rule, .. }: &Notice) -> (Vec<String>, String) {
    let target = if is_host(event) { rule.target.addr().to_string() } else { rule.target.to_string() };
    let Volume { packets, bytes } = event.rule.measured();
    let arguments =
        |action: &str| vec![target.clone(), "incoming".into(), packets.to_string(), action.into()];
    if !is_banned(event) {
        return (arguments("unban"), String::new());
    }
    let protocols: Vec<_> = rule.protocols.iter().map(ToString::to_string).collect();
    let details = [
        format!("IP: {target}"),
        format!("Initial attack power: {packets} packets per second"),
        "Attack direction: incoming".into(),
        format!("Attack protocol: {}", protocols.join(",")),
        format!("Total incoming traffic: {} mbps", bytes / 125_000),
        format!("Total incoming pps: {packets} packets per second"),
        format!("Customer: {}", rule.customer.replace(char::is_control, " ")),
        format!("Rule: {}", rule.id),
    ];
    (arguments("ban"), details.join("\n") + "\n")
}

#[cfg(test)]
mod tests {
    use floodwall_model::{Action, ClassSet, Filter, Time};
    use floodwall_rules::{Change, EndedBy, Origin, Rule, Step};

    use super::*;

    fn rule(target: &str) -> Rule {
        let (at, target) = (Time(0), target.parse().unwrap());
        Rule {
            filter: Filter {
                rule_id: "r1".into(),
                target,
                classes: ClassSet::ALL,
                except: Vec::new(),
                action: Action::Drop,
                mitigation: Default::default(),
            },
            customer: String::new(),
            origin: Origin::Automatic,
            evidence: None,
            crossed: Vec::new(),
            detail: Default::default(),
            detected_at: at,
            acknowledged_at: at,
            installed_at: None,
            hold_seconds: None,
            first_version: 0,
            version: 0,
            timeline: Vec::new(),
            ending: None,
        }
    }

    /// The last argument of the call that a script gets for a step of a rule, if it gets one.
    fn call(format: ScriptFormat, rule: &mut Rule, kind: EventKind, change: Change) -> Option<String> {
        let settings = floodwall_config::Script { program: "notify".into(), arguments: Vec::new(), format };
        let script = Script::new(settings, Path::new("."), Duration::ZERO);
        rule.timeline.push(Step { at: Time(0), change });
        let event = Event { sequence: 0, kind, at: Time(0), rule: rule.clone().into() };
        script.wants(&event).then(|| fastnetmon(&event, &Notice::of(&event)).0.remove(3))
    }

    #[test]
    fn a_fastnetmon_script_bans_no_prefix_that_holds_an_address_to_be_spared() {
        let (format, mut rule) = (ScriptFormat::FastnetmonCidr, rule("198.18.0.0/24"));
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
            let call = call(ScriptFormat::Fastnetmon, &mut rule, kind, change);
            assert_eq!(call.as_deref(), expected, "{:?}", rule.timeline);
        }
    }
}
