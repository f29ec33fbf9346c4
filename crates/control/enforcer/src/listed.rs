//! What a simulated edge has last listed, which it must still have after its enforcer is killed.
//!
//! A real edge keeps its own filters, and the saved set can be a second old and has no provisional ones. So a listing that differs
//! from the last is written to a file first. The file is never synced, and nothing is written unless somebody asks for a listing,
//! so no block waits for a disk. Two files take turns, since a kill can come in the middle of a write.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::{Filter, Lineage, Time};
use floodwall_node::Disk;
use redb::StorageBackend;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::provisional::Awaiting;
use crate::store::{FORMAT, Saved};

/// A listing waits no longer for a disk that hangs.
const PATIENCE: Duration = Duration::from_millis(50);

#[derive(Default, Serialize, Deserialize)]
struct Listing {
    serial: u64,
    /// That of the committed set.
    version: u64,
    filters: Vec<(Arc<Filter>, Time)>,
}

#[derive(Clone)]
pub(crate) struct Listed {
    disk: Disk,
    /// Keeps a file from another history or another format from being read.
    seed: u64,
    last: Arc<Mutex<Listing>>,
}

impl Listed {
    pub(crate) fn new(disk: Disk, lineage: Lineage) -> Self {
        Self { disk, seed: lineage.0 ^ u64::from(FORMAT), last: Arc::default() }
    }

    /// The saved set, with the filters of the last listing unless that is older, or the last program stopped in good order.
    pub(crate) async fn recall(
        &self,
        saved: Option<Saved>,
        awaiting: &[Awaiting],
        is_upgrade: bool,
    ) -> Option<Saved> {
        let (mut last, seed) = (self.last.lock().await, self.seed);
        for serial in [0, 1] {
            let found = self.disk.with_unsynced(name(serial), move |file| read(&*file, seed)).await;
            if let Some(found) = found.ok().flatten().filter(|it| it.serial > last.serial) {
                *last = found;
            }
        }
        if is_upgrade || last.serial == 0 || saved.as_ref().is_some_and(|it| it.version > last.version) {
            return saved;
        }
        // A provisional filter that passed for a committed one would end with the first set that lacks it.
        let ahead = std::collections::BTreeSet::from_iter(awaiting.iter().map(|it| it.filter.target));
        let (mut filters, vetoes) = saved.map(|it| (it.filters, it.vetoes)).unwrap_or_default();
        filters.retain(|(filter, _)| ahead.contains(&filter.target));
        let listed = last.filters.iter().filter(|(filter, _)| !ahead.contains(&filter.target));
        filters.extend(listed.map(|(filter, at)| (Filter::clone(filter), Some(*at))));
        Some(Saved { version: last.version, filters, vetoes })
    }

    /// `version` is `None` until the edge has been given a set since the start.
    pub(crate) async fn keep(&self, version: Option<u64>, filters: Vec<(Arc<Filter>, Time)>) {
        let keep = async {
            let (mut last, seed) = (self.last.clone().lock_owned().await, self.seed);
            let version = version.unwrap_or(last.version);
            if (last.version, &last.filters) != (version, &filters) {
                let new = Listing { serial: last.serial + 1, version, filters };
                let name = name(new.serial);
                // On a full disk, the saved set has to do.
                _ = self
                    .disk
                    .with_unsynced(name, move |file| write(&*file, &new, seed).map(|()| *last = new))
                    .await;
            }
        };
        _ = tokio::time::timeout(PATIENCE, keep).await;
    }
}

fn name(serial: u64) -> String {
    format!("listed.{}", serial % 2)
}

fn write(file: &dyn StorageBackend, listing: &Listing, seed: u64) -> io::Result<()> {
    let mut bytes = postcard::to_stdvec(listing).expect("filters have a postcard form");
    bytes.extend(xxh3_64_with_seed(&bytes, seed).to_le_bytes());
    file.write(0, &bytes)?;
    Ok(file.set_len(bytes.len() as u64)?)
}

/// `None` if the file is empty or torn.
fn read(file: &dyn StorageBackend, seed: u64) -> io::Result<Option<Listing>> {
    let mut bytes = vec![0; file.len()? as usize];
    file.read(0, &mut bytes)?;
    let whole =
        bytes.split_last_chunk().filter(|(body, sum)| xxh3_64_with_seed(body, seed).to_le_bytes() == **sum);
    Ok(whole.and_then(|(body, _)| postcard::from_bytes(body).ok()))
}
