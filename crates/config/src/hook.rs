//! The `[[hook]]` tables: whom to tell about rules and alerts.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Deserializer, de};

const MOST_HOOKS: usize = 32;
const DEFAULT_TIMEOUT_SECONDS: u64 = 10;
const LONGEST_TIMEOUT_SECONDS: u64 = 600;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Table")]
pub struct Hook {
    /// The controllers remember under this name how far the hook has got.
    pub name: String,
    /// For one attempt.
    pub timeout: Duration,
    pub kind: HookKind,
}

#[derive(Clone, Debug)]
pub enum HookKind {
    Webhook(Webhook),
    Script(Script),
}

#[derive(Clone, Debug)]
pub struct Webhook {
    pub url: HookUrl,
    /// A file in `secrets` with a bearer token.
    pub token_file: Option<String>,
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
    pub format: ScriptFormat,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ScriptFormat {
    #[default]
    Json,
    /// FastNetMon's arguments, for rules on one address.
    Fastnetmon,
    /// The same for wider rules too, with CIDR in place of the address.
    FastnetmonCidr,
}

impl Hook {
    pub(crate) fn secret_files(&self) -> Vec<&str> {
        let HookKind::Webhook(Webhook { url, token_file }) = &self.kind else { return Vec::new() };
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
    format: Option<ScriptFormat>,
    timeout_s: Option<u64>,
}

impl TryFrom<Table> for Hook {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        let Table { name, url, url_file, token_file, command, format, timeout_s } = table;
        let refuse = |cause: &str| Err(format!("hook {name:?}: {cause}"));
        if !is_plain(&name) {
            return refuse("a name is up to 64 letters, digits, dots, dashes and underscores");
        }
        if !url_file.iter().chain(&token_file).all(|file| is_plain(file)) {
            return refuse("url_file and token_file each name a file in the secrets folder, with no path");
        }
        let timeout_s = timeout_s.unwrap_or(DEFAULT_TIMEOUT_SECONDS);
        if !(1..=LONGEST_TIMEOUT_SECONDS).contains(&timeout_s) {
            return refuse(&format!("timeout_s is from 1 to {LONGEST_TIMEOUT_SECONDS}"));
        }
        let kind = match (url, url_file, command.as_deref()) {
            (_, _, None) if format.is_some() => return refuse("format is for a command"),
            (_, _, Some(_)) if token_file.is_some() => return refuse("token_file is for a URL"),
            (Some(url), None, None) => HookKind::Webhook(Webhook { url: HookUrl::Given(url), token_file }),
            (None, Some(file), None) => HookKind::Webhook(Webhook { url: HookUrl::InFile(file), token_file }),
            (None, None, Some([program, arguments @ ..])) => HookKind::Script(Script {
                program: program.clone(),
                arguments: arguments.to_vec(),
                format: format.unwrap_or_default(),
            }),
            _ => return refuse("give exactly one of url, url_file and command"),
        };
        Ok(Self { name, timeout: Duration::from_secs(timeout_s), kind })
    }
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
            ("url = 'http://a'\nformat = 'fastnetmon'", "format is for a command"),
            ("command = ['b']\ntoken_file = 'c'", "token_file is for a URL"),
            ("url_file = '../a'", "with no path"),
            ("url = 'http://a'\ntimeout_s = 0", "timeout_s is from 1"),
        ] {
            let error = toml::from_str::<Hook>(&format!("name = 'noc'\n{keys}")).unwrap_err();
            assert!(error.message().contains(cause), "{keys}: {error}");
        }
    }
}
