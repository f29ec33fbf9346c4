//! A file that a restore has left beside a database, so that the database's owner merges it in.

use std::sync::Arc;

use redb::{Database, StorageBackend};

use super::{Disk, DiskError};

/// An offer's name is its database's, then this, and then anything.
pub const OFFER: &str = "-newer";

/// It is only read, and stays on disk until it is [ended](Self::end). So a merge that a crash breaks off begins again.
#[derive(Clone)]
pub struct Offer {
    disk: Disk,
    database: &'static str,
    format: u32,
    name: String,
}

impl Disk {
    pub async fn offers(&self, database: &'static str, format: u32) -> Vec<Offer> {
        let storage = self.storage.clone();
        let mut names = self.offload(move || storage.names()).await;
        names.retain(|name| name.strip_prefix(database).is_some_and(|rest| rest.starts_with(OFFER)));
        names.sort();
        Vec::from_iter(names.into_iter().map(|name| Offer { disk: self.clone(), database, format, name }))
    }
}

/// Each method blocks.
impl Offer {
    /// Opens it in today's format.
    pub fn open(&self) -> Result<Arc<Database>, DiskError> {
        self.disk.open_in_memory(&self.name, self.database, self.format)
    }

    /// Its bytes, in which to look for what is sound.
    pub fn file(&self) -> Option<Box<dyn StorageBackend>> {
        self.disk.storage.peek(&self.name).ok()
    }

    /// Call it once all that could be read has been synced. A file with a `fault` is kept as `NAME.damaged`.
    pub fn end(&self, fault: Option<String>) {
        let Self { disk, database, name, .. } = self;
        let outcome = match fault {
            Some(fault) => {
                tracing::error!(fault, "passed over a part of {name}.redb, which is kept as {name}.damaged");
                disk.storage.set_aside(name)
            }
            None => {
                tracing::info!("merged {name}.redb into the {database} database");
                disk.storage.remove(name)
            }
        };
        if let Err(error) = outcome {
            tracing::warn!(%error, "{name}.redb will be merged again at the next start");
        }
    }
}
