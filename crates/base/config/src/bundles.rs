//! The folders under `hosts/`, each of which is copied to one machine.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use floodwall_model::{NodeName, Role};
use toml_edit::value;

use crate::base::write_base;
use crate::edit::CUSTOMERS_FILE;
use crate::replace::{PUBLIC, replace_file};
use crate::{BUNDLES, CONFIG_FILE, Config, Error, Machine, Secrets, THIS_HOST};

impl Config {
    /// Fails if the folder has bundles, and new ones would undo a change or keep a node from starting.
    pub fn check_shippable(&self, key_generations: &BTreeMap<NodeName, u32>) -> Result<(), Error> {
        if self.has_bundles() {
            self.check_hooks()?;
            self.check_keys(key_generations)?;
            self.plan()?;
        }
        Ok(())
    }

    /// A cluster on loopback needs no bundles, and a bundle cannot make others.
    pub fn has_bundles(&self) -> bool {
        self.nodes().any(|node| node.host != Machine::loopback().host) && !self.dir.join(THIS_HOST).exists()
    }

    /// Writes `hosts/HOST` for each machine: a folder with only what that machine's nodes need.
    pub fn refresh_bundles(&self) -> Result<Option<PathBuf>, Error> {
        if !self.has_bundles() {
            return Ok(None);
        }
        self.check_shippable(&BTreeMap::new())?;
        self.secrets().check_tokens()?;
        let (bundles, customers) = (self.dir.join(BUNDLES), self.customers_source()?);
        let (base, customers) = (self.base_with(&customers), customers.text);
        let files = floodwall_keys::token_digest(&format!("{}{customers}", self.source.text));
        for host in self.hosts() {
            let bundle = bundles.join(host);
            fs::create_dir_all(&bundle).map_err(|error| Error::in_file(&bundle, error))?;
            let here: Vec<_> = self.nodes().filter(|node| node.host == *host).collect();
            let hook_files = self.file.hooks.iter().flat_map(crate::Hook::secret_files);
            self.secrets().withdraw(&here, hook_files, &Secrets::of(&bundle))?;
            for node in &here {
                self.secrets().share(node, &Secrets::of(&bundle))?;
                if node.role == Role::Controller {
                    replace_file(&bundle.join(CUSTOMERS_FILE), &customers, PUBLIC)?;
                    let files = self.file.hooks.iter().flat_map(crate::Hook::secret_files);
                    self.secrets().copy(files, &Secrets::of(&bundle))?;
                }
            }
            replace_file(&bundle.join(THIS_HOST), &format!("{host}\n"), PUBLIC)?;
            replace_file(&bundle.join(CONFIG_FILE), &self.text_for(host), PUBLIC)?;
            if self.has_controller_on(host) {
                write_base(&bundle, base, &files[..16])?;
            }
        }
        Ok(Some(bundles))
    }

    /// The hosts whose bundles lack a later edit of this folder.
    pub fn stale_bundles(&self) -> Result<Vec<&str>, Error> {
        if !self.has_bundles() {
            return Ok(Vec::new());
        }
        let customers = self.customers_source()?.text;
        let is_stale = |host: &&str| {
            let bundle = self.dir.join(BUNDLES).join(host);
            let lacks =
                |name, text: &str| fs::read_to_string(bundle.join(name)).ok().as_deref() != Some(text);
            lacks(CONFIG_FILE, &self.text_for(host))
                || self.has_controller_on(host) && lacks(CUSTOMERS_FILE, &customers)
                || self.secrets().differs_from(&Secrets::of(&bundle))
        };
        Ok(self.hosts().into_iter().filter(is_stale).collect())
    }

    fn hosts(&self) -> BTreeSet<&str> {
        self.nodes().map(|node| &*node.host).collect()
    }

    fn has_controller_on(&self, host: &str) -> bool {
        self.nodes().any(|node| node.host == host && node.role == Role::Controller)
    }

    /// A host's `floodwall.toml`.
    fn text_for(&self, host: &str) -> String {
        let mut document = self.document();
        if self.has_controller_on(host) {
            document["customers"] = value(CUSTOMERS_FILE);
        }
        document.to_string()
    }
}
