//! Configuration and customer files on their way to the cluster, from a reload or from a controller's start.

use std::collections::BTreeSet;

use bytes::Bytes;
use floodwall_config::{CONFIG_FILE, Config, Sheet, SourceFile};
use floodwall_model::Plan;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::Touched;

/// The plan that some files were edited from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    Version(u64),
    /// A [`Revision::digest`](crate::Revision::digest).
    Digest(u64),
    /// The operator forces them over whatever plan is in force.
    Any,
    /// A controller could not read its customer file, so its files become no plan.
    Faulty,
}

/// How a plan came to the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Route {
    /// The controllers started with its files.
    Start,
    /// A reload or an edit that named the plan which it replaced.
    Checked,
    /// A reload through the API that named no plan.
    Unchecked,
    Forced,
    /// The controllers moved rows between shards. The files are those of the plan before.
    Balanced,
    /// A restore began a lineage. The files are those of the plan before, which was the backup's last.
    Restored,
}

impl Route {
    /// Whether the controllers made the plan from the files of the one before.
    pub fn keeps_files(self) -> bool {
        matches!(self, Self::Balanced | Self::Restored)
    }
}

/// A configuration file and a customer file.
#[derive(Clone, Debug)]
pub struct Files {
    /// What they say. Its version and first window are ignored.
    pub plan: Plan,
    pub base: Base,
    /// Kept with the plan, so that operators can read them back.
    pub texts: Option<PackedTexts>,
}

impl From<Plan> for Files {
    /// Files that have never been told of any plan but the first.
    fn from(plan: Plan) -> Self {
        Self { plan, base: Base::Version(1), texts: None }
    }
}

/// The texts of the configuration file and the customer file, compressed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedTexts {
    /// As they were last loaded whole.
    loaded: [Bytes; 2],
    /// The customer file's lines that have been amended since.
    pub revisions: floodwall_config::Revisions,
}

impl PackedTexts {
    pub fn new(config: &str, customers: &str) -> Self {
        let pack = |text: &str| zstd::encode_all(text.as_bytes(), 0).expect("writing to memory cannot fail");
        Self { loaded: [config, customers].map(|text| pack(text).into()), revisions: Default::default() }
    }

    pub fn as_loaded(&self) -> Self {
        Self { loaded: self.loaded.clone(), revisions: Default::default() }
    }

    pub fn were_loaded_as(&self, other: &Self) -> bool {
        self.loaded.iter().zip(&other.loaded).all(|(own, its)| std::ptr::eq(&**own, &**its) || own == its)
    }

    /// The configuration, then the customers.
    pub fn unpack(&self) -> [String; 2] {
        let [config, text] = self.loaded.each_ref().map(unpack);
        if self.revisions.is_empty() {
            return [config, text];
        }
        let sheet = Sheet::new(SourceFile { path: Default::default(), text });
        [config, sheet.expect("only a file that can be read is amended").text(&self.revisions)]
    }

    pub fn config(&self) -> String {
        unpack(&self.loaded[0])
    }

    /// `None` if an earlier release accepted them and this one does not.
    pub(crate) fn plan(&self) -> Option<Plan> {
        let [config, customers] = self.unpack().map(|text| SourceFile { path: CONFIG_FILE.into(), text });
        Config::parse(config).ok()?.plan_with(&customers).ok()
    }

    pub(crate) fn digest(&self) -> u64 {
        let ([config, customers], mut hash) = (self.unpack(), Xxh3::new());
        for line in shared_lines(&config) {
            hash.update(line.as_bytes());
            hash.update(b"\n");
        }
        hash.update(b"\0");
        hash.update(customers.as_bytes());
        hash.digest()
    }

    pub(crate) fn size(&self) -> usize {
        self.loaded.iter().map(Bytes::len).sum::<usize>() + 80 * self.revisions.len()
    }
}

/// A configuration without its blank lines, its line ends and its path to the customer file, which are each folder's own.
pub fn shared_lines(config: &str) -> impl Iterator<Item = &str> {
    let is_path = |line: &str| line.split_once('=').is_some_and(|(key, _)| key.trim() == "customers");
    config.lines().filter(move |line| !is_path(line) && !line.trim().is_empty())
}

fn unpack(packed: &Bytes) -> String {
    let bytes = zstd::decode_all(&**packed).expect("the log's checksums have passed");
    String::from_utf8(bytes).expect("it was packed from text")
}

/// Files that have no version yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    pub(crate) plan: Plan,
    /// Names what the plan says.
    pub(crate) meaning: u64,
    /// Names the texts, which hold more than the plan does.
    pub(crate) digest: u64,
    pub base: Base,
    pub route: Route,
    pub(crate) texts: Option<PackedTexts>,
    /// The customers that have defaults and no prefix.
    pub(crate) rowless: BTreeSet<String>,
    /// The operator has confirmed it, even if it leaves a router unheard.
    pub allows_removal: bool,
    /// Whose cells differ from those of the revision with this version.
    pub touched: Option<(u64, Touched)>,
}

impl Draft {
    /// Encodes the plan, which takes a while for a large one.
    pub fn new(Files { plan, base, texts }: Files, route: Route) -> Self {
        let mut plan = Plan { version: 0, from: 0, ..plan };
        let rowless = std::mem::take(&mut plan.customers.rowless);
        plan.customers.take_ids(&Default::default());
        let meaning = plan.meaning();
        let digest = texts.as_ref().map_or(meaning, PackedTexts::digest);
        Self { plan, meaning, digest, base, route, rowless, texts, allows_removal: false, touched: None }
    }

    pub fn meaning(&self) -> u64 {
        self.meaning
    }

    pub(crate) fn meaning_with_default_edges(&self) -> u64 {
        let mut plan = self.plan.clone();
        for edge in plan.members.iter_mut().filter_map(|member| member.edge.as_mut()) {
            *edge = floodwall_config::edge::Settings::default().digest();
        }
        Self::new(plan.into(), self.route).meaning
    }

    pub fn plan(&self) -> &Plan {
        &self.plan
    }
}
