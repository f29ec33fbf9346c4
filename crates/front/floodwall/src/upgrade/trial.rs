//! `floodwall trial`: a running node asks the installed program whether it could take over.
//!
//! Every later release must answer this one's question, so fields may be added and none may change. A [`Question`] comes as JSON on
//! standard input. The first line of standard output is the program's release as JSON. It exits with 0 if it accepts the
//! files, and otherwise says why on standard error. It writes nothing outside the folder of copies.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use floodwall_config::{Config, Node};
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
    /// The addresses of the sockets that it will hand over. 0.8.0 does not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) listening: Option<Vec<SocketAddr>>,
}

pub(crate) fn run() -> Result<()> {
    output::line(serde_json::to_string(&Release::own())?)?;
    let Question { dir, node, copies, stamps, listening } = serde_json::from_reader(std::io::stdin())?;
    // The node beside it is blocking floods.
    rustix::process::nice(10)?;
    let config = Config::load(&dir)?;
    let node = config.node(&node)?;
    let credentials = config.secrets().credentials(node)?;
    credentials.check()?;
    floodwall_process::check_holder(&node.member(), &credentials)?;
    try_addresses(node, listening.as_deref())?;
    crate::run::token_digests(&config, node)?;
    match node.role {
        Role::Controller => drop(crate::run::files(&config)?),
        Role::Enforcer => drop(config.secrets().edge_token(node)?),
        Role::Collector | Role::Aggregator => {}
    }
    stamps.iter().try_for_each(|(name, stamp)| floodwall_convert::check_stamp(name, *stamp))?;
    try_out(&copies)
}

/// Fails unless the node has each of its sockets already, or could bind it now.
fn try_addresses(node: &Node, listening: Option<&[SocketAddr]>) -> Result<()> {
    let streams = [Some(node.http_listen()), node.peer_listen()].into_iter().flatten();
    let streams = streams.map(|address| (address, floodwall_process::listen(address).map(drop)));
    let flows = node.flows_listen().map(|address| (address, UdpSocket::bind(address).map(drop)));
    for (address, bound) in streams.chain(flows) {
        let may_be_own = listening.is_none_or(|all| all.iter().any(|it| it.port() == address.port()));
        let is_held = listening.is_some_and(|all| all.contains(&address));
        match bound {
            Err(error) if is_held || (may_be_own && error.kind() == ErrorKind::AddrInUse) => {}
            bound => bound.with_context(|| format!("cannot listen on {address}"))?,
        }
    }
    Ok(())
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
