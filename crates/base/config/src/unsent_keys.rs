//! The keys that the cluster still goes by, between `replace` and the reload that revokes them.
//!
//! That reload may have no controller to go to but one with an old key.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use floodwall_model::Member;

use crate::replace::{PUBLIC, replace_file};
use crate::{Config, Error};

impl Config {
    /// The members, each with the earliest generation of its key that this folder does not know to be revoked.
    pub fn members_with_keys_in_force(&self) -> Vec<Member> {
        let (noted, mut members) = (self.noted_keys(), self.members());
        for member in &mut members {
            member.key_generation = noted.get(&*member.name).copied().unwrap_or(member.key_generation);
        }
        members
    }

    /// Notes the generations in force of one machine's keys, before the file gets later ones.
    pub(crate) fn note_keys_in_force(&self, host: &str) -> Result<(), Error> {
        let mut noted = self.noted_keys();
        for node in self.nodes().filter(|node| node.host == host) {
            noted.entry(node.name.clone()).or_insert(node.member().key_generation);
        }
        let text: String =
            noted.iter().map(|(name, generation)| format!("{name} = {generation}\n")).collect();
        replace_file(&self.keys_path(), &text, PUBLIC)
    }

    /// For when the cluster has the folder's configuration.
    pub(crate) fn forget_keys_in_force(&self) {
        _ = fs::remove_file(self.keys_path());
    }

    fn noted_keys(&self) -> BTreeMap<String, u32> {
        let text = fs::read_to_string(self.keys_path()).unwrap_or_default();
        toml::from_str(&text).unwrap_or_default()
    }

    fn keys_path(&self) -> PathBuf {
        self.dir.join("keys-in-force")
    }
}
