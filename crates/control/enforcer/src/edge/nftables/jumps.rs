//! The verdict maps that lead from the base chain to the filters' chains.
//!
//! They have names, so that a new filter adds one element, and no command grows with the number of filters.

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value, json};

use super::TABLE;
use super::chains::{Level, MOST_ELEMENTS, chain_name, target_of};

/// By map, the targets that it leads to, or `None` if it also holds something else.
#[derive(Debug, Default)]
pub(super) struct Jumps(BTreeMap<Level, Option<BTreeSet<IpNet>>>);

#[derive(Deserialize)]
pub(super) struct ListedMap {
    name: String,
    #[serde(rename = "type")]
    key_type: Value,
    map: Value,
    flags: Option<Value>,
    #[serde(default)]
    elem: Vec<Value>,
}

impl ListedMap {
    /// `None` for one that no enforcer would have made.
    pub(super) fn level(&self) -> Option<Level> {
        let is_plain = self.map == "verdict" && self.flags.is_none();
        Level::named(&self.name).filter(|level| is_plain && self.key_type == level.key_type())
    }
}

impl Jumps {
    pub(super) fn read(&mut self, map: &ListedMap) {
        let Some(level) = map.level() else { return };
        let target = |element: &Value| {
            let target = target_of(element[1]["jump"]["target"].as_str()?)?;
            let is_ours = element[0].as_str()?.parse() == Ok(target.addr())
                && element[1] == json!({ "jump": { "target": chain_name(target) } });
            (is_ours && Level::of(target) == level).then_some(target)
        };
        self.0.insert(level, map.elem.iter().map(target).collect());
    }

    pub(super) fn has(&self, target: IpNet) -> bool {
        self.0.get(&Level::of(target)).into_iter().flatten().any(|all| all.contains(&target))
    }

    /// The commands that have the maps lead to these targets too.
    pub(super) fn add(&mut self, targets: &BTreeMap<Level, BTreeSet<IpNet>>) -> Vec<String> {
        let mut commands = Vec::new();
        for (level, targets) in targets {
            let held = self.0.entry(*level).or_default().get_or_insert_with(|| {
                commands.push(format!("add map {TABLE} {level} {{ type {} : verdict; }}", level.key_type()));
                commands.push(format!("flush map {TABLE} {level}"));
                BTreeSet::new()
            });
            let new = targets.iter().filter(|target| held.insert(**target));
            let new = new.map(|target| format!("{} : jump {}", target.addr(), chain_name(*target)));
            commands.extend(elements("add", *level, new));
        }
        commands
    }

    /// The commands that have them lead to no others. No rule may use a map that has none of these.
    pub(super) fn keep_only(&mut self, targets: &BTreeMap<Level, BTreeSet<IpNet>>) -> Vec<String> {
        let unused = self.0.extract_if(.., |level, _| !targets.contains_key(level));
        let mut commands = unused
            .flat_map(|(level, _)| ["flush", "delete"].map(|verb| format!("{verb} map {TABLE} {level}")))
            .collect_vec();
        for (level, held) in &mut self.0 {
            let old = held.iter_mut().flat_map(|held| held.extract_if(.., |it| !targets[level].contains(it)));
            commands.extend(elements("delete", *level, old.map(|target| target.addr().to_string())));
        }
        commands
    }
}

fn elements(verb: &str, map: Level, all: impl Iterator<Item = String>) -> Vec<String> {
    let command = |some: &[String]| format!("{verb} element {TABLE} {map} {{ {} }}", some.join(", "));
    all.collect_vec().chunks(MOST_ELEMENTS).map(command).collect()
}
