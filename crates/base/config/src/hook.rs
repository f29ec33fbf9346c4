//! The `[[hook]]` tables: whom to tell about rules and alerts.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Deserializer, de};

const MOST_HOOKS: usize = 32;
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
const PAGERDUTY_URL: &str = "https://events.pagerduty.com/v2/enqueue";
const LONGEST_TIMEOUT_SECONDS: u64 = 600;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Table")]
pub struct Hook {
    /// The controllers remember under this name how far the hook has got.
    pub name: String,
    pub kind: HookKind,
    /// Its events wait a little for their floods to be described.
    pub waits_for_sources: bool,
}

#[derive(Clone, Debug)]
pub enum HookKind {
    Webhook(Webhook),
    Script(Script),
    Syslog(Syslog),
}

#[derive(Clone, Debug)]
pub struct Syslog {
    pub transport: Transport,
    /// A name, or an address with no brackets.
    pub host: String,
    pub port: u16,
    pub events: BTreeSet<HookEvent>,
    /// For one attempt.
    pub timeout: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    Udp,
    Tcp,
    Tls,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum HookEvent {
    Rule,
    Alert,
    Audit,
}

impl Syslog {
    fn at(url: &str, events: BTreeSet<HookEvent>, timeout: Duration) -> Option<Self> {
        let (transport, usual_port, rest) = match url.split_once("://")? {
            ("udp", rest) => (Transport::Udp, 514, rest),
            ("tcp", rest) => (Transport::Tcp, 514, rest),
            ("tls", rest) => (Transport::Tls, 6514, rest),
            _ => return None,
        };
        let (host, port) = match rest.rsplit_once(':').filter(|_| !rest.ends_with(']')) {
            Some((host, port)) => (host, port.parse().ok().filter(|port| *port > 0)?),
            None => (rest, usual_port),
        };
        let host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
            Some(address) => address.parse::<std::net::Ipv6Addr>().ok().map(|_| address),
            None => host.split('.').all(is_plain).then_some(host),
        };
        Some(Self { transport, host: host?.into(), port, events, timeout })
    }
}

#[derive(Clone, Debug)]
pub struct Webhook {
    pub url: HookUrl,
    /// A file in `secrets` with a bearer token, or with PagerDuty's integration key.
    pub token_file: Option<String>,
    pub format: HookFormat,
    /// Where people open the dashboard, if not at the controllers' own addresses.
    pub dashboard_url: Option<String>,
    /// For one attempt.
    pub timeout: Duration,
}

#[derive(Clone, Debug)]
pub enum HookUrl {
    Given(String),
    /// A file in `secrets`, for a URL that is itself the credential.
    InFile(String),
}

#[derive(Clone, Debug)]
pub struct Script {
    /// Absolute, or relative to the cluster's folder.
    pub program: String,
    pub arguments: Vec<String>,
    pub format: HookFormat,
    /// For one attempt. FastNetMon gives its scripts no limit, so they have none unless one is set.
    pub timeout: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum HookFormat {
    #[default]
    Json,
    /// FastNetMon's arguments, for rules on one address.
    Fastnetmon,
    /// The same for wider rules too, with CIDR in place of the address.
    FastnetmonCidr,
    /// A message for an incoming webhook of Slack.
    Slack,
    /// An event for PagerDuty's Events API v2.
    Pagerduty,
    /// Messages as in RFC 5424.
    Syslog,
}

impl HookFormat {
    pub fn is_fastnetmon(self) -> bool {
        matches!(self, Self::Fastnetmon | Self::FastnetmonCidr)
    }
}

impl Hook {
    /// Whether it is a FastNetMon script.
    pub fn bans(&self) -> bool {
        matches!(&self.kind, HookKind::Script(script) if script.format.is_fastnetmon())
    }

    pub(crate) fn secret_files(&self) -> Vec<&str> {
        let HookKind::Webhook(Webhook { url, token_file, .. }) = &self.kind else { return Vec::new() };
        let url_file = if let HookUrl::InFile(file) = url { Some(file) } else { None };
        url_file.into_iter().chain(token_file).map(String::as_str).collect()
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    name: String,
    url: Option<String>,
    url_file: Option<String>,
    token_file: Option<String>,
    command: Option<Vec<String>>,
    #[serde(default)]
    format: HookFormat,
    dashboard_url: Option<String>,
    timeout_s: Option<u64>,
    #[serde(default)]
    wait_for_sources: bool,
    events: Option<BTreeSet<HookEvent>>,
}

impl TryFrom<Table> for Hook {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        let Table {
            name,
            url,
            url_file,
            token_file,
            command,
            format,
            dashboard_url,
            timeout_s,
            wait_for_sources,
            events,
        } = table;
        let refuse = |cause: &str| Err(format!("hook {name:?}: {cause}"));
        if !is_plain(&name) {
            return refuse("a name is up to 64 letters, digits, dots, dashes and underscores");
        }
        if !url_file.iter().chain(&token_file).all(|file| is_plain(file)) {
            return refuse("url_file and token_file each name a file in the secrets folder, with no path");
        }
        if timeout_s.is_some_and(|seconds| !(1..=LONGEST_TIMEOUT_SECONDS).contains(&seconds)) {
            return refuse(&format!("timeout_s is from 1 to {LONGEST_TIMEOUT_SECONDS}"));
        }
        if wait_for_sources && format != HookFormat::Json {
            return refuse("wait_for_sources is for the format json");
        }
        let is_for_people = matches!(format, HookFormat::Slack | HookFormat::Pagerduty);
        if dashboard_url.is_some() && !is_for_people {
            return refuse("dashboard_url is for the formats slack and pagerduty");
        }
        if !dashboard_url.as_deref().is_none_or(is_base_url) {
            return refuse(
                "dashboard_url is an http or https address, such as https://floodwall.example.net",
            );
        }
        let timeout = timeout_s.map(Duration::from_secs);
        if events.as_ref().is_some_and(|events| events.is_empty() || format != HookFormat::Syslog) {
            return refuse("events is for the format syslog, and lists some of rule, alert and audit");
        }
        if format == HookFormat::Syslog {
            let events = events.unwrap_or([HookEvent::Rule, HookEvent::Alert, HookEvent::Audit].into());
            let url = url.filter(|_| url_file.is_none() && token_file.is_none() && command.is_none());
            return match url.and_then(|url| Syslog::at(&url, events, timeout.unwrap_or(DEFAULT_TIMEOUT))) {
                Some(syslog) => Ok(Self { name, kind: HookKind::Syslog(syslog), waits_for_sources: false }),
                None => refuse(
                    "the format syslog takes a url such as udp://HOST:514, tcp://HOST:514 or tls://HOST:6514, and no file or command",
                ),
            };
        }
        let (has_token, is_pagerduty) = (token_file.is_some(), format == HookFormat::Pagerduty);
        let webhook = |url| {
            let timeout = timeout.unwrap_or(DEFAULT_TIMEOUT);
            HookKind::Webhook(Webhook { url, token_file, format, dashboard_url, timeout })
        };
        let kind = match (url, url_file, command.as_deref()) {
            (_, _, None) if format.is_fastnetmon() => {
                return refuse("the fastnetmon formats are for a command");
            }
            (_, _, Some(_)) if is_for_people => {
                return refuse("the formats slack and pagerduty are for a URL");
            }
            (_, _, Some(_)) if has_token => return refuse("token_file is for a URL"),
            _ if is_pagerduty && !has_token => {
                return refuse("the format pagerduty needs token_file, which holds the integration key");
            }
            (Some(url), None, None) => webhook(HookUrl::Given(url)),
            (None, Some(file), None) => webhook(HookUrl::InFile(file)),
            (None, None, None) if is_pagerduty => webhook(HookUrl::Given(PAGERDUTY_URL.into())),
            (None, None, Some([program, arguments @ ..])) => HookKind::Script(Script {
                program: program.clone(),
                arguments: arguments.to_vec(),
                format,
                timeout: timeout.or((!format.is_fastnetmon()).then_some(DEFAULT_TIMEOUT)),
            }),
            _ => return refuse("give exactly one of url, url_file and command"),
        };
        Ok(Self { name, kind, waits_for_sources: wait_for_sources })
    }
}

/// Whether a page's path can be added to it, and the whole put in a chat message's markup.
fn is_base_url(url: &str) -> bool {
    let rest = url.strip_prefix("https://").or(url.strip_prefix("http://")).unwrap_or_default();
    !rest.is_empty() && rest.chars().all(|c| c.is_ascii_graphic() && !"<>|#?&".contains(c))
}

fn is_plain(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
}

pub(crate) fn distinct<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Hook>, D::Error> {
    let (hooks, mut names) = (Vec::<Hook>::deserialize(deserializer)?, BTreeSet::new());
    if hooks.len() > MOST_HOOKS {
        return Err(de::Error::custom(format!("there can be {MOST_HOOKS} hooks at most")));
    }
    match hooks.iter().find(|hook| !names.insert(hook.name.clone())) {
        Some(hook) => Err(de::Error::custom(format!("two hooks are named {:?}", hook.name))),
        None => Ok(hooks),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn contradictory_tables_are_refused_with_the_cause() {
        for (keys, cause) in [
            ("", "exactly one of"),
            ("command = []", "exactly one of"),
            ("url = 'http://a'\ncommand = ['b']", "exactly one of"),
            ("url = 'http://a'\nformat = 'fastnetmon'", "are for a command"),
            ("command = ['b']\nformat = 'slack'", "are for a URL"),
            ("format = 'pagerduty'", "needs token_file"),
            ("url = 'http://a'\ndashboard_url = 'https://b'", "dashboard_url is for"),
            ("url = 'http://a'\nformat = 'slack'\ndashboard_url = 'b.example'", "dashboard_url is an http"),
            ("command = ['b']\ntoken_file = 'c'", "token_file is for a URL"),
            ("url = 'http://a'\nformat = 'slack'\nwait_for_sources = true", "is for the format json"),
            ("url = 'http://a'\nevents = ['audit']", "events is for the format syslog"),
            ("url = 'tcp://a'\nformat = 'syslog'\nevents = []", "lists some of"),
            ("url = 'http://a'\nformat = 'syslog'", "takes a url such as"),
            ("url = 'tcp://2001:db8::1'\nformat = 'syslog'", "takes a url such as"),
            ("url_file = '../a'", "with no path"),
            ("url = 'http://a'\ntimeout_s = 0", "timeout_s is from 1"),
        ] {
            let error = toml::from_str::<Hook>(&format!("name = 'noc'\n{keys}")).unwrap_err();
            assert!(error.message().contains(cause), "{keys}: {error}");
        }
    }
}
