//! What a backup needs of a cluster's folder.

use std::fs;
use std::path::{Path, PathBuf};

use toml_edit::value;

use crate::base::write_base;
use crate::edit::CUSTOMERS_FILE;
use crate::replace::{PUBLIC, replace_file};
use crate::{CONFIG_FILE, Config, Error, Node};

impl Config {
    /// Makes a folder that has copies of this one's files stand by itself, though this one keeps its customer file elsewhere.
    pub fn adopt_copy(&self, dir: &Path) -> Result<Self, Error> {
        self.refuse_bundle()?;
        let is_inside =
            self.file.customers.components().all(|it| matches!(it, std::path::Component::Normal(_)));
        let customers = self.customers_source()?;
        if !is_inside || fs::metadata(dir.join(&self.file.customers)).is_err() {
            let mut document = self.document();
            document["customers"] = value(CUSTOMERS_FILE);
            replace_file(&dir.join(CUSTOMERS_FILE), &customers.text, PUBLIC)?;
            replace_file(&dir.join(CONFIG_FILE), &document.to_string(), PUBLIC)?;
        }
        write_base(dir, self.base_with(&customers), "")?;
        Self::load(dir)
    }

    /// The folder from which a node runs, or which is copied to its machine.
    pub fn folder_for(&self, node: &Node) -> PathBuf {
        if self.has_bundles() { self.dir.join(crate::BUNDLES).join(&node.host) } else { self.dir.clone() }
    }
}
