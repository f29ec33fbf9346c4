//! Saved minutes: the three replicas of a shard agree on each one's bytes, keep them, and repair each other.
//!
//! `agreement` decides what a minute is, `keeper` applies that to the `store` and repairs it, and [`Archive`]
//! runs them away from the thread that detects floods.

mod agreement;
mod examine;
mod handle;
mod index;
mod keeper;
mod merging;
mod minute;
mod outdated;
mod owners;
mod peaks;
mod pledges;
mod queries;
mod repair;
mod retention;
mod salvage;
mod sealed;
mod store;
mod sums;
#[cfg(test)]
mod tests;
mod versions;
mod view;

pub use examine::saved_minutes;
pub use handle::{Archive, Inquiry, Late, Outlook, Respond, Surroundings};
pub use minute::{Deltas, Draft};
pub use repair::expiry;
pub use retention::follow as follow_retention;
pub use sums::WindowCounts;
pub use view::Health;

/// Why the archive cannot do something.
#[derive(Debug, thiserror::Error)]
enum Error {
    /// Most often a full disk.
    #[error("the disk failed: {0}")]
    Disk(#[from] redb::Error),
    #[error("a record fails its checksum or has an unknown format")]
    Damaged,
}

impl Error {
    /// Whether the file itself may be bad. A disk that is full or failing may recover.
    fn may_be_corruption(&self) -> bool {
        use std::io::ErrorKind::{InvalidData, UnexpectedEof};
        match self {
            Self::Disk(error) if floodwall_node::is_panic(error) => true,
            Self::Disk(redb::Error::Io(error)) => matches!(error.kind(), InvalidData | UnexpectedEof),
            Self::Disk(redb::Error::PreviousIo) | Self::Damaged => false,
            Self::Disk(_) => true,
        }
    }
}

/// Reads a stored minute whose checksum is right, which a fuzzer would never hit on by itself.
#[cfg(fuzzing)]
pub fn read_minute(start: floodwall_model::Epoch, body: &[u8]) -> Option<floodwall_sketch::Summary> {
    let value = [body, &xxhash_rust::xxh3::xxh3_64(body).to_le_bytes()].concat();
    minute::Minute::decode(start, &value).and_then(|minute| minute.summary()).ok()
}
