//! `floodwall trial`: a running node asks the installed program whether it could take over.
//!
//! Every later release must answer this one's question, so fields may be added and none may change. A [`Question`] comes as JSON on
//! standard input. The first line of standard output is the program's release as JSON. It exits with 0 if it accepts the
//! files, and otherwise says why on standard error. It writes nothing outside the folder of copies.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Result;
use floodwall_config::Config;
use floodwall_model::Role;
use floodwall_wire::upgrade::Release;
use serde::{Deserialize, Serialize};

use crate::output;

#[derive(Serialize, Deserialize)]
pub(super) struct Question {
    /// The arguments of `floodwall run`.
    pub(super) dir: PathBuf,
    pub(super) node: String,
    /// A folder with a copy of each of the node's databases.
    pub(super) copies: PathBuf,
    /// The stamps of those that are too large to copy.
    pub(super) stamps: BTreeMap<String, u32>,
}

pub(crate) fn run() -> Result<()> {
    output::line(serde_json::to_string(&Release::own())?)?;
    let Question { dir, node, copies, stamps } = serde_json::from_reader(std::io::stdin())?;
    // The node beside it is blocking floods.
    rustix::process::nice(10)?;
    let config = Config::load(&dir)?;
    let node = config.node(&node)?;
    config.secrets().credentials(node)?.check()?;
    crate::run::token_digests(&config, node)?;
    match node.role {
        Role::Controller => drop(crate::run::files(&config)?),
        Role::Enforcer => drop(config.secrets().edge_token(node)?),
        Role::Collector | Role::Aggregator => {}
    }
    stamps.iter().try_for_each(|(name, stamp)| floodwall_convert::check_stamp(name, *stamp))?;
    try_out(&copies)
}

/// Fails unless this program can open every database in a folder that no node uses. They may be converted.
pub(crate) fn try_out(folder: &Path) -> Result<()> {
    let names = floodwall_process::databases(folder)?;
    tokio::runtime::Builder::new_current_thread().enable_time().build()?.block_on(async {
        let disk = floodwall_process::disk(folder.into()).await?;
        Ok(floodwall_convert::try_out(disk, names.iter().map(String::as_str)).await?)
    })
}

/// Later releases must go on passing this as it stands.
#[test]
fn the_question_keeps_its_form() {
    let json = r#"{"dir":"/d","node":"n","copies":"/d/data/n/trial","stamps":{"minutes":2}}"#;
    assert_eq!(serde_json::to_string(&serde_json::from_str::<Question>(json).unwrap()).unwrap(), json);
}
