//! Finding out whether this release could take a data folder over, with nothing started.

use std::sync::Arc;

use floodwall_controller::stored::State;
use floodwall_node::{ARCHIVE, Disk, DiskError};
use redb::{Database, StorageBackend};

/// Every database, with the stamp that its owner gives it. An upgrade from this build to itself fails if one is out of date.
const STAMPS: [(&str, u32); 11] = [
    (ARCHIVE, 2),
    ("attacks", 4),
    ("clocks", 1),
    ("collector", 4),
    ("kinships", 1),
    ("legacy", 1),
    ("plans", 4),
    ("profile", 1),
    ("raft", 5),
    ("rosters", 2),
    ("rules", 4),
];

/// `None` for a database that this release does not use.
pub fn stamp_of(name: &str) -> Option<u32> {
    STAMPS.iter().find(|(known, _)| *known == name).map(|(_, stamp)| *stamp)
}

/// Fails unless a database with this stamp is read or converted.
pub fn check_stamp(name: &str, found: u32) -> Result<(), DiskError> {
    match stamp_of(name).filter(|own| *own != found && crate::step_for(name, found).is_none()) {
        Some(expected) => Err(DiskError::Format { name: name.into(), found, expected }),
        None => Ok(()),
    }
}

/// Opens and converts some databases, which must be copies.
pub async fn try_out(disk: Disk, names: impl Iterator<Item = &str>) -> Result<(), DiskError> {
    let disk = disk.with_converter(crate::CONVERTER);
    for (name, stamp) in names.filter_map(|name| Some((name, stamp_of(name)?))) {
        replay(name, &*disk.open(name, stamp).await?)?;
    }
    Ok(())
}

/// The same for a file that is only read. It gives `None` for a database that this release does not use. Blocks.
pub fn examine(
    name: &str,
    file: Box<dyn StorageBackend>,
    checks_pages: bool,
) -> Result<Option<Arc<Database>>, DiskError> {
    let Some(stamp) = stamp_of(name) else { return Ok(None) };
    let database = crate::CONVERTER.examine(name, stamp, file, checks_pages)?;
    replay(name, &database).map(|()| Some(database))
}

/// Most of a log's conversion is done only as its state is worked out.
fn replay(name: &str, database: &Database) -> Result<(), DiskError> {
    let state =
        (name == "raft").then(|| floodwall_consensus::read_state::<State>(database, crate::CONVERTER.replay));
    state.transpose().map(drop).map_err(|source| DiskError::Conversion { name: name.into(), source })
}
