//! Writes a cluster's folder, and changes its nodes while keeping the operator's comments.
//!
//! Every change is validated as a whole before anything is written, and `floodwall.toml` is replaced last
//! and in one step, so a refused or interrupted change leaves the cluster's configuration as it was.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::UNIX_EPOCH;

use floodwall_keys::generation;
use floodwall_model::{Lineage, NodeName, Role};
use toml_edit::{Array, ArrayOfTables, DocumentMut, Item, Table, value};

use crate::base::write_base;
use crate::replace::{PUBLIC, replace_file};
use crate::{
    CONFIG_FILE, Config, Error, Layout, LimitTable, Machine, Node, Placement, SourceFile, THIS_HOST,
    parse_customers,
};

const TEMPLATE: &str = include_str!("template.toml");
pub(crate) const CUSTOMERS_FILE: &str = "customers.csv";

impl Config {
    /// Writes a new cluster's configuration and secrets. Each machine's ports count up from `base_port`.
    pub fn create(
        dir: &Path,
        customers: &SourceFile,
        layout: &Layout,
        base_port: u16,
    ) -> Result<Self, Error> {
        let path = dir.join(CONFIG_FILE);
        if path.exists() {
            return Err(Error::in_file(&path, "a cluster is configured here, and would be overwritten"));
        }
        let copy = dir.join(CUSTOMERS_FILE);
        if copy.exists() && !SourceFile::read(&copy).is_ok_and(|there| there.text == customers.text) {
            return Err(Error::in_file(&copy, "another customer file is here, and would be overwritten"));
        }
        parse_customers(customers, &LimitTable::default())?;
        let tables = Tables::default()
            .describe(&layout.nodes, base_port)
            .map_err(|cause| Error::in_file(&path, cause))?;
        let mut document: DocumentMut = format!("{TEMPLATE}{tables}").parse().expect("the template is TOML");
        document["exporters"]["allowed"] =
            value(Array::from_iter(layout.exporters.iter().map(ToString::to_string)));
        let config = Self::parse(SourceFile { path, text: document.to_string() })?;
        fs::create_dir_all(dir).map_err(|error| Error::in_file(dir, error))?;
        replace_file(&copy, &customers.text, PUBLIC)?;
        write_base(dir, None, "")?;
        config.secrets().generate()?;
        config.secrets().issue(config.nodes())?;
        config.save()
    }

    /// Adds nodes. The new ones come last in [`Config::nodes`]. `retired` has former nodes' last revoked generations.
    pub fn add(&self, nodes: &[Placement], retired: BTreeMap<NodeName, u32>) -> Result<Self, Error> {
        // No replica is ever retired. One that the file lacks was undone by a restore, and its name leads to its saved minutes.
        let (secrets, replica) = (self.secrets(), Role::Aggregator.to_string());
        let former = secrets.holders().filter(|name| !name.starts_with(&replica));
        let taken = Tables {
            draws_keys: true,
            retired,
            names: self.nodes().map(|node| node.name.clone()).chain(former).collect(),
            ports: self.nodes().flat_map(|node| node.ports().map(|port| (node.host.clone(), port))).collect(),
        };
        let base_port = taken.ports.iter().map(|(_, port)| *port).min().unwrap_or(1);
        let tables =
            taken.describe(nodes, base_port).map_err(|cause| Error::in_file(&self.source.path, cause))?;
        let config = self.with_text(format!("{}{tables}", self.source.text))?;
        let added = || config.nodes().skip(self.nodes().count());
        config.secrets().issue(added())?;
        self.forget_pulled_nodes(&Vec::from_iter(added().map(|node| node.name.clone())))?;
        config.save()
    }

    /// Removes collectors and enforcers.
    pub fn retire(&self, names: &[String]) -> Result<Self, Error> {
        for name in names {
            if let role @ (Role::Aggregator | Role::Controller) = self.node(name)?.role {
                let cause =
                    format!("{name} cannot be retired: every {role} is part of a quorum; move it instead");
                return Err(Error::in_file(&self.source.path, cause));
            }
        }
        let config = self
            .edit_nodes(|tables| tables.retain(|table| !names.iter().any(|name| has(table, "name", name))))?;
        self.forget_pulled_nodes(names)?;
        config.save()
    }

    /// Moves every node of one machine to another. They keep their names and get new keys, which revoke the old.
    pub fn replace_host(&self, old: &str, new: &Machine) -> Result<Self, Error> {
        if self.nodes().all(|node| node.host != old) {
            return Err(Error::in_file(&self.source.path, format!("no node is on {old}")));
        }
        let next = self.next_generation(self.nodes().filter(|node| node.host == old))?;
        let config = self.edit_nodes(|tables| {
            for table in tables.iter_mut().filter(|table| has(table, "host", old)) {
                if new.host != old {
                    table.remove("listen");
                }
                table["key_generation"] = value(i64::from(next));
                set_machine(table, new);
            }
        })?;
        let moved = self.nodes().zip(config.nodes()).filter(|(before, _)| before.host == old);
        config.secrets().issue(moved.map(|(_, after)| after))?;
        self.note_keys_in_force(old)?;
        self.forget_pulled_moves(old)?;
        config.save()
    }

    /// Begins a lineage: a new authority, a new key for every node, and new tokens. It can be repeated if it is interrupted.
    pub fn restore(&self, from: Option<&str>) -> Result<Lineage, Error> {
        self.refuse_bundle()?;
        if let Some(node) =
            from.map(|name| self.node(name)).transpose()?.filter(|it| it.role != Role::Controller)
        {
            return Err(Error::in_file(&self.source.path, format!("{} is not a controller", node.name)));
        }
        self.check_hooks()?;
        self.plan()?;
        // The backup's plan may ask for later keys than this folder knows of.
        let generation = self.next_generation(self.nodes())?;
        let lineage = self.secrets().begin_lineage(from.map(NodeName::from))?;
        self.secrets()
            .issue(&Vec::from_iter(self.nodes().map(|node| node.with_key_generation(generation))))?;
        self.forget_keys_in_force();
        Ok(lineage)
    }

    /// The file may be older than the last keys, and a restored folder as a whole is. The time is past them all.
    fn next_generation<'a>(&self, nodes: impl Iterator<Item = &'a Node>) -> Result<u32, Error> {
        let issued = |node| self.secrets().generation(node).unwrap_or(0).max(node.member().key_generation);
        generation_after(nodes.map(issued).max().unwrap_or(0))
            .map_err(|cause| Error::in_file(&self.source.path, cause))
    }

    /// Fails if the folder has a revoked key, another host's or none for one of its nodes. `in_force` has the cluster's generations.
    pub fn check_keys(&self, in_force: &BTreeMap<NodeName, u32>) -> Result<(), Error> {
        for node in self.local_nodes()? {
            let planned = in_force.get(&*node.name).copied().unwrap_or(0);
            let planned = generation::after(node.member().key_generation, planned);
            let Node { name, host, .. } = node;
            let names_host =
                || self.secrets().credentials(node).is_ok_and(|it| it.names_host(host).unwrap_or(false));
            let state = match self.secrets().generation(node) {
                Ok(held) if !generation::is_valid(held, planned) => {
                    "has been revoked, or is not the one in the plan".into()
                }
                Ok(_) if node.http_listen().ip().is_loopback() || names_host() => continue,
                Ok(_) => format!("has a certificate that is not for {host}"),
                Err(error) => format!("cannot be used ({error})"),
            };
            let cause = format!(
                "this folder's key for {name} {state}; copy `secrets/` from the folder that made the newest, make \
                 another with `floodwall replace DIR {host} {host}`, or retire the node"
            );
            return Err(Error::in_file(&self.dir, cause));
        }
        Ok(())
    }

    pub(crate) fn document(&self) -> DocumentMut {
        self.source.text.parse().expect("the text was parsed as TOML when it was loaded")
    }

    fn edit_nodes(&self, edit: impl FnOnce(&mut ArrayOfTables)) -> Result<Self, Error> {
        let mut document = self.document();
        let tables = document["node"].as_array_of_tables_mut();
        edit(tables.ok_or_else(|| Error::in_file(&self.source.path, "write the nodes as [[node]] tables"))?);
        self.with_text(document.to_string())
    }

    pub(crate) fn refuse_bundle(&self) -> Result<(), Error> {
        if self.dir.join(THIS_HOST).exists() {
            return Err(Error::in_file(
                &self.dir,
                "this is one host's bundle; change the folder that `init` wrote",
            ));
        }
        Ok(())
    }

    fn with_text(&self, text: String) -> Result<Self, Error> {
        self.refuse_bundle()?;
        Ok(Self {
            base: self.base.clone(),
            ..Self::parse(SourceFile { path: self.source.path.clone(), text })?
        })
    }

    fn save(self) -> Result<Self, Error> {
        replace_file(&self.source.path, &self.source.text, PUBLIC).map(|()| self)
    }
}

/// Writes `[[node]]` tables with names and ports that are not yet taken.
#[derive(Default)]
struct Tables {
    /// The nodes are added to a cluster, as another folder's may be under the same names.
    draws_keys: bool,
    retired: BTreeMap<NodeName, u32>,
    names: BTreeSet<String>,
    ports: BTreeSet<(String, u16)>,
}

impl Tables {
    fn describe(mut self, nodes: &[Placement], base_port: u16) -> Result<String, String> {
        nodes.iter().map(|node| Ok(format!("\n[[node]]\n{}", self.table(node, base_port)?))).collect()
    }

    fn table(&mut self, node: &Placement, base_port: u16) -> Result<Table, String> {
        let mut table = Table::new();
        let stem = node.shard.map_or(node.role.to_string(), |shard| format!("{}-{shard}", node.role));
        let name = (0..u32::MAX).map(|n| format!("{stem}-{n}")).find(|name| self.names.insert(name.clone()));
        let name = name.ok_or("every name is taken")?;
        table["name"] = value(&name);
        table["role"] = value(node.role.to_string());
        table["shard"] = node.shard.map_or(Item::None, |shard| value(i64::from(shard)));
        set_machine(&mut table, &node.machine);
        let host = &node.machine.host;
        let second = match node.role {
            Role::Collector => Some("flows_port"),
            Role::Aggregator | Role::Controller => Some("peer_port"),
            Role::Enforcer => None,
        };
        for key in ["http_port"].into_iter().chain(second) {
            let last = self.ports.range((host.clone(), 0)..=(host.clone(), u16::MAX)).next_back();
            let port = last.map_or(Some(base_port), |(_, port)| port.checked_add(1));
            let port =
                port.ok_or_else(|| format!("the ports of {host}, counted from {base_port}, pass 65535"))?;
            self.ports.insert((host.clone(), port));
            table[key] = value(i64::from(port));
        }
        if self.draws_keys {
            let later = self.retired.get(name.as_str()).copied().map(generation_after).transpose()?;
            table["key_generation"] = value(i64::from(later.unwrap_or_else(generation::draw)));
        }
        Ok(table)
    }
}

/// The generation of a key that revokes this one, and any other that was made before now.
fn generation_after(known: u32) -> Result<u32, &'static str> {
    let now = UNIX_EPOCH.elapsed().map_or(0, |since| u32::try_from(since.as_secs()).unwrap_or(0));
    Ok(known.checked_add(1).ok_or("`key_generation` is too high")?.max(now).max(generation::DRAWN.end))
}

fn set_machine(table: &mut Table, machine: &Machine) {
    table["host"] = value(&machine.host);
    if let Some(site) = &machine.site {
        table["site"] = value(site);
    }
}

fn has(table: &Table, key: &str, text: &str) -> bool {
    table.get(key).and_then(Item::as_str) == Some(text)
}
