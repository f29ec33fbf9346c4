//! Remembering whom the plans have shut out.
//!
//! Until a starting node has a plan, it goes by its configuration, which may be from before a machine was
//! replaced or retired. That machine could then connect, or even be the controller that supplies the plan. So a
//! node writes down its peers whenever a plan changes them, and starts from what both sources allow.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use floodwall_model::{Member, Role};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use floodwall_node::seam::Admitted;

const FILE: &str = "peers.json";

#[derive(Serialize, Deserialize)]
enum Stored {
    V1(Admitted),
}

/// Takes from the configured members what the last plan did not allow. Controllers are never retired.
pub(crate) fn restrict(mut members: Vec<Member>, data_dir: &Path) -> Vec<Member> {
    let path = data_dir.join(FILE);
    match fs::read(&path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
        Ok(Stored::V1(admitted)) => members.retain_mut(|member| {
            let generation = admitted.get(&member.name);
            if generation.is_some_and(|generation| *generation > member.key_generation) {
                tracing::warn!(
                    "floodwall.toml is from before {} last got a key; if it is from a backup, make new keys with `floodwall replace`",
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
pub(crate) async fn keep(mut admitted: watch::Receiver<Option<Admitted>>, data_dir: PathBuf) {
    while admitted.changed().await.is_ok() {
        let Some(admitted) = admitted.borrow_and_update().clone() else { continue };
        let data_dir = data_dir.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write(admitted, &data_dir)).await {
            tracing::warn!(%error, "after a restart this node will go by an older list of members until a plan comes");
        }
    }
}

fn write(admitted: Admitted, data_dir: &Path) -> io::Result<()> {
    let (path, bytes) = (data_dir.join(FILE), serde_json::to_vec(&Stored::V1(admitted))?);
    if fs::read(&path).is_ok_and(|stored| stored == bytes) {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(data_dir)?.sync_all()
}
