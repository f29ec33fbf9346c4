//! Looking at an archive that no replica uses, such as a backup's.

use std::sync::Arc;

use floodwall_model::Epoch;
use redb::Database;

use crate::store::Store;

/// The starts of its saved minutes. `each` is told of every one that has been found sound, if they are to be read.
pub fn saved_minutes(
    database: Arc<Database>,
    each: Option<&mut dyn FnMut()>,
) -> Result<Vec<Epoch>, redb::Error> {
    let (store, contents) = floodwall_node::guarded(|| Store::open(database))?;
    let starts = Vec::from_iter(contents.inventory.saved.iter().flat_map(|run| run.clone().step_by(60)));
    if let Some(each) = each {
        for start in &starts {
            store.read(*start).map_err(|error| redb::Error::Corrupted(format!("minute {start}: {error}")))?;
            each();
        }
    }
    Ok(starts)
}
