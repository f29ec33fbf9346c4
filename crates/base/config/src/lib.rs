//! A cluster's folder.
//!
//! ```text
//! floodwall.toml    limits, policy, settings and nodes
//! customers.csv     a row for each prefix
//! based-on          the plan that those two were edited from
//! pulled            what pulls changed in them, by which an older copy is known
//! secrets/          the certificate authority, the nodes' keys and the API tokens
//! data/NODE/        what a node stores; it can be lost
//! hosts/HOST/       with several machines: the folder to copy to each
//! ```

mod base;
mod bundles;
mod copy;
mod customers;
mod download;
pub mod edge;
mod edit;
mod error;
mod file;
mod hold;
mod hook;
mod inventory;
mod limits;
mod network;
mod node;
mod pull;
mod pulled;
mod replace;
mod secrets;
mod site;
mod source;
#[cfg(test)]
mod tests;
mod unsent_keys;
mod warn;
pub mod words;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use floodwall_model::{Customers, Member, Plan, Role};

pub use base::Turn;
pub use customers::{
    Cells, Excerpt, Holdings, LineChanges, NameKey, Owners, Revisions, RouteTag, RowEdits, RowKey, Scope,
    Sheet, Synced, as_text_cell, changed_customers, edit_rows, idle_defaults, idle_route_tags,
    ignored_columns, is_setting, is_total, merge_customers, name_cell, parse_customers, route_tags, rows_of,
    settings_of, sync_rows, write_customers,
};
pub use download::{keeps_changes, split_download};
pub use error::Error;
pub use file::File;
pub use floodwall_model::rate;
pub use hook::{Hook, HookEvent, HookFormat, HookKind, HookUrl, Script, Syslog, Transport, Webhook};
pub use inventory::{Layout, Machine, Placement, Sizes, place};
pub use limits::{LimitTable, built_in_limits, named_limits};
pub use network::parse_network;
pub use node::Node;
pub use pull::History;
pub use replace::write_public;
pub use secrets::Secrets;
pub use source::SourceFile;
pub use warn::warn_settings;

/// The name of the configuration file in a cluster's folder.
pub const CONFIG_FILE: &str = "floodwall.toml";
/// The folder that holds a bundle for each machine.
pub const BUNDLES: &str = "hosts";
/// In a host's bundle, the file that names the host.
const THIS_HOST: &str = "this-host";

/// A validated `floodwall.toml`, and the folder that holds it.
#[derive(Clone, Debug)]
pub struct Config {
    pub file: File,
    dir: PathBuf,
    source: SourceFile,
    base: base::Base,
}

impl Config {
    pub fn parse(source: SourceFile) -> Result<Self, Error> {
        let mut file: File = source.toml()?;
        site::unify(file.nodes.iter_mut().filter_map(|node| node.get_mut().site.as_mut()));
        if *file.version.get_ref() != file::VERSION {
            let cause = format!("this program reads version {} of the configuration", file::VERSION);
            return Err(source.error(file.version.span().start, cause));
        }
        node::check_all(&file.nodes, &source)?;
        let mut dir =
            std::path::absolute(&source.path).map_err(|error| Error::in_file(&source.path, error))?;
        dir.pop();
        Ok(Self { file, dir, source, base: base::Base::default() })
    }

    /// The cluster's folder, as an absolute path.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn source(&self) -> &SourceFile {
        &self.source
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.file.nodes.iter().map(toml::Spanned::get_ref)
    }

    pub fn node(&self, name: &str) -> Result<&Node, Error> {
        let unknown = || Error::in_file(&self.source.path, format!("no node is named {name:?}"));
        self.nodes().find(|node| node.name == name).ok_or_else(unknown)
    }

    /// The node with this name, or else the nodes of such a site or machine, with the name as this file spells it.
    pub fn nodes_at(&self, name: &str) -> Option<(&str, Vec<&Node>)> {
        let site = self
            .nodes()
            .filter_map(|it| it.site.as_deref())
            .find(|it| site::essence(it) == site::essence(name));
        let those = |wanted: Option<&str>, of: fn(&Node) -> Option<&str>| {
            let nodes = Vec::from_iter(self.nodes().filter(|node| of(node) == wanted));
            Some((of(nodes.first()?)?, nodes))
        };
        (those(Some(name), |it| Some(&it.name)))
            .or_else(|| those(site, |it| it.site.as_deref()))
            .or_else(|| those(Some(name), |it| Some(&it.host)))
    }

    /// The nodes whose secrets this folder holds: one host's in a bundle, otherwise all.
    pub fn local_nodes(&self) -> Result<Vec<&Node>, Error> {
        let path = self.dir.join(THIS_HOST);
        let host = path.exists().then(|| SourceFile::read(&path)).transpose()?;
        Ok(self
            .nodes()
            .filter(|node| host.as_ref().is_none_or(|host| host.text.trim() == node.host))
            .collect())
    }

    pub fn members(&self) -> Vec<Member> {
        self.nodes().map(Node::member).collect()
    }

    pub fn data_dir(&self, name: &str) -> PathBuf {
        self.dir.join("data").join(name)
    }

    pub fn secrets(&self) -> Secrets {
        Secrets::of(&self.dir)
    }

    pub fn customers_source(&self) -> Result<SourceFile, Error> {
        SourceFile::read(&self.customers_path())
    }

    pub fn customers_path(&self) -> PathBuf {
        self.dir.join(&self.file.customers)
    }

    /// The MaxMind-format files that name the sources of floods.
    pub fn geoip_paths(&self) -> impl Iterator<Item = PathBuf> {
        self.file.geoip.files.iter().map(|file| self.dir.join(file))
    }

    /// The plan that the files describe. The controllers give it its version and its first window.
    pub fn plan(&self) -> Result<Plan, Error> {
        self.plan_with(&self.customers_source()?)
    }

    /// The same, with the customers of another file.
    pub fn plan_with(&self, customers: &SourceFile) -> Result<Plan, Error> {
        self.plan_with_at_most(customers, usize::MAX)
    }

    /// The same, unless the file has more than so many rows.
    pub fn plan_with_at_most(&self, customers: &SourceFile, rows: usize) -> Result<Plan, Error> {
        Ok(self.plan_of(customers::parse_at_most(customers, &self.file.limits, rows)?))
    }

    /// The rows of an [`Excerpt`], which may be none.
    pub fn part_with(&self, excerpt: &SourceFile) -> Result<Customers, Error> {
        customers::parse_any(excerpt, &self.file.limits, usize::MAX)
    }

    /// The plan with these customers.
    pub fn plan_of(&self, customers: Customers) -> Plan {
        Plan {
            version: 0,
            from: 0,
            customers,
            shards: self.shards(),
            members: self.members().into(),
            policy: floodwall_model::Policy {
                exporters: self.file.exporters.clone(),
                unlisted: self.file.limits.unlisted(),
                link_alert: self.file.limits.link_alert,
                ..self.file.policy.clone()
            },
        }
    }

    pub fn shards(&self) -> u16 {
        self.nodes().filter_map(|node| node.shard).max().map_or(0, |last| last + 1)
    }

    /// Says which quorums would lose their majority with one site, in a cluster that has several.
    pub fn site_risks(&self) -> Vec<String> {
        let mut quorums: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in self.nodes().filter(|node| matches!(node.role, Role::Controller | Role::Aggregator)) {
            quorums.entry(node.shard).or_default().push(node.site.as_deref());
        }
        let risks = quorums.into_iter().filter_map(|(shard, sites)| {
            let site = inventory::majority_site(sites.into_iter())?;
            let quorum = shard.map_or("the controllers".into(), |shard| format!("shard {shard}'s replicas"));
            let several = self.nodes().any(|node| node.site.as_deref() != Some(site));
            several.then(|| format!("site {site} holds a majority of {quorum}"))
        });
        risks.collect()
    }
}
