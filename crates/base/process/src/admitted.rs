//! Remembering whom the plans have shut out.
//!
//! Until a starting node has a plan, it goes by its configuration, which may be from before a machine was
//! replaced or retired. That machine could then connect, or even be the controller that supplies the plan. So a
//! node writes down its peers whenever a plan changes them, and starts from what both sources allow.

use std::path::{Path, PathBuf};
use std::{fs, io};

use floodwall_model::{Lineage, Member, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use floodwall_node::seam::Admitted;

#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Admitted),
}

/// Each lineage has an authority of its own, so what one has revoked says nothing of another's keys.
pub(crate) fn path(data_dir: &Path, lineage: Lineage) -> PathBuf {
    data_dir.join(if lineage == Lineage::FIRST {
        "peers.json".into()
    } else {
        format!("peers-{lineage}.json")
    })
}

/// Takes from the configured members what the last plan did not allow. Controllers are never retired.
pub(crate) fn restrict(mut members: Vec<Member>, path: &Path) -> Vec<Member> {
    match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Ok(Stored::V1(admitted)) => members.retain_mut(|member| {
            let generation = admitted.get(&member.name);
            if generation.is_some_and(|generation| *generation > member.key_generation) {
                tracing::warn!(
                    "floodwall.toml is from before {} last got a key; copy the newest bundle, or if the folder is from a backup, run `floodwall restore`",
                    member.name
                );
            }
            member.key_generation = member.key_generation.max(generation.copied().unwrap_or(0));
            generation.is_some() || member.role == Role::Controller
        }),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        Err(error) => tracing::warn!(%error, ?path, "going by the configured members until a plan comes"),
    }
    members
}

/// Writes down each change.
pub(crate) async fn keep(mut admitted: watch::Receiver<Option<Admitted>>, path: PathBuf) {
    while admitted.changed().await.is_ok() {
        let Some(admitted) = admitted.borrow_and_update().clone() else { continue };
        let path = path.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write(admitted, &path)).await {
            tracing::warn!(%error, "after a restart this node will go by an older list of members until a plan comes");
        }
    }
}

fn write(admitted: Admitted, path: &Path) -> io::Result<()> {
    crate::folder::replace(path, &serde_json::to_vec(&Stored::V1(admitted))?)
}
