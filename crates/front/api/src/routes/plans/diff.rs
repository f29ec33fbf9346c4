//! How two plans differ, by what they mean and not by how their files are written.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_config::{rate, settings_of};
use floodwall_controller::members_after;
use floodwall_model::{Member, Plan, Policy, Row};
use itertools::{EitherOrBoth, Itertools};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use utoipa::ToSchema;

/// An answer lists no more than this, whatever the request's limit.
const MOST_LISTED: usize = 10_000;
/// An entry of the audit log names so many customers, and ends with these words if there are others.
const MOST_NAMED: usize = 20;
pub(in crate::routes) const UNNAMED: &str = "more customers";

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Differences {
    pub added: usize,
    pub removed: usize,
    pub changed: usize,
    /// The policy, routers and nodes, and then the rows. It may be shorter than the counts say.
    pub differences: Vec<Difference>,
    /// Those who gain, lose or change a row.
    #[serde(skip)]
    customers: BTreeSet<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Verb {
    Added,
    Removed,
    Changed,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    pub change: Verb,
    /// Such as `policy`, `never_block 192.0.2.1/32`, `node collector-2` or `row 198.18.0.0/16 (acme)`.
    pub subject: String,
    /// The settings that differ. For a subject that is added or removed, those that it has.
    pub settings: Vec<Setting>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Setting {
    pub name: String,
    /// Null where it is not set.
    pub before: Option<String>,
    pub after: Option<String>,
}

type Settings = BTreeMap<String, String>;

impl Differences {
    pub(in crate::routes) fn between(old: &Plan, new: &Plan, limit: usize) -> Self {
        let (mut all, limit) = (Self::default(), limit.min(MOST_LISTED));
        if old.policy != new.policy || old.members != new.members {
            let (was, is) =
                (subjects(&old.policy, &old.members), subjects(&new.policy, &members_after(old, new)));
            for pair in was.into_iter().merge_join_by(is, |old, new| old.0.cmp(&new.0)) {
                all.note(pair, limit, |(subject, settings)| (subject, settings));
            }
        }
        for (_, rows) in new.customers.rows().differing(old.customers.rows()) {
            all.customers.extend(rows.iter().flatten().map(|row| row.customer().into()));
            let pair = match rows.map(|row| row.map(|it| it.to_row())) {
                [Some(old), Some(new)] => EitherOrBoth::Both(old, new),
                [Some(old), None] => EitherOrBoth::Left(old),
                [None, Some(new)] => EitherOrBoth::Right(new),
                [None, None] => continue,
            };
            all.note(pair.as_ref(), limit, describe);
        }
        all
    }

    /// The counts, and whose rows they are.
    pub(in crate::routes) fn for_audit(&self) -> String {
        let named = self.customers.iter().take(MOST_NAMED).join(", ");
        match self.customers.len() {
            0 => self.to_string(),
            1..=MOST_NAMED => format!("{self}; rows of {named}"),
            count => format!("{self}; rows of {named} and {} {UNNAMED}", count - MOST_NAMED),
        }
    }

    pub fn total(&self) -> usize {
        self.added + self.removed + self.changed
    }

    fn note<T: PartialEq>(
        &mut self,
        pair: EitherOrBoth<T>,
        limit: usize,
        describe: fn(T) -> (String, Settings),
    ) {
        let (change, count) = match &pair {
            EitherOrBoth::Both(old, new) if old == new => return,
            EitherOrBoth::Both(..) => (Verb::Changed, &mut self.changed),
            EitherOrBoth::Left(_) => (Verb::Removed, &mut self.removed),
            EitherOrBoth::Right(_) => (Verb::Added, &mut self.added),
        };
        *count += 1;
        if self.differences.len() < limit {
            let ((old_subject, old), (new_subject, new)) = pair.map_any(describe, describe).or_default();
            let names: BTreeSet<_> = old.keys().chain(new.keys()).collect();
            let settings = names.into_iter().filter(|name| old.get(*name) != new.get(*name)).map(|name| {
                Setting { name: name.clone(), before: old.get(name).cloned(), after: new.get(name).cloned() }
            });
            let subject = if change == Verb::Removed { old_subject } else { new_subject };
            self.differences.push(Difference { change, subject, settings: settings.collect() });
        }
    }
}

impl std::fmt::Display for Differences {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} added, {} removed, {} changed", self.added, self.removed, self.changed)
    }
}

fn describe(row: &Row) -> (String, Settings) {
    let is_set = |(name, cell): &(String, String)| {
        !(cell.is_empty()
            || cell == "no"
            || [("action", "drop"), ("filter", "matches")].contains(&(name, cell)))
    };
    let name = ("customer".into(), row.customer.clone());
    let settings = settings_of(row).into_iter().filter(is_set).chain([name]);
    (format!("row {} ({})", row.prefix, row.customer), settings.collect())
}

/// Everything in a plan but its rows. Each entry of a list is a subject of its own.
fn subjects(policy: &Policy, members: &[Member]) -> BTreeMap<String, Settings> {
    fn settings(object: Value) -> Settings {
        let Value::Object(fields) = object else { return Settings::new() };
        let text = |value: Value| value.as_str().map_or_else(|| value.to_string(), String::from);
        let set = fields
            .into_iter()
            .filter(|(_, value)| !value.is_null() && ![json!([]), json!({}), json!("")].contains(value));
        set.map(|(name, value)| (name, text(value))).collect()
    }

    let mut subjects = BTreeMap::new();
    let lists = [
        ("never_block", &*policy.never_block),
        ("trusted", &*policy.trusted),
        ("allowed", &policy.exporters.allowed),
    ];
    for (key, list) in lists {
        subjects.extend(list.iter().map(|net| (format!("{key} {net}"), Settings::new())));
    }
    let mut rest = settings(json!(policy));
    rest.retain(|name, _| {
        !["never_block", "trusted", "exporters", "unlisted", "link_alert"].contains(&name.as_str())
    });
    let unlisted = policy.unlisted.iter().flat_map(|it| [("unlisted_pps", it.pps), ("unlisted_bps", it.bps)]);
    rest.extend(
        unlisted.filter(|(_, it)| *it != rate::UNLIMITED).map(|(name, it)| (name.into(), rate::format(it))),
    );
    rest.extend(policy.link_alert.map(|share| ("link_alert".into(), share.to_string())));
    subjects.insert("policy".into(), rest);
    for router in &policy.exporters.routers {
        subjects.insert(format!("router {}", router.address), settings(json!(router)));
    }
    for it in members {
        let fields = json!({
            "role": it.role, "peer": it.peer, "http": it.http, "shard": it.shard, "key_generation": it.key_generation,
        });
        subjects.insert(format!("node {}", it.name), settings(fields));
    }
    subjects
}
