//! Temporary files for what waits long and is seldom read: deltas until their minute is saved, and old records.
//!
//! Only this process reads them, so they have no names and are never synced. Each is written once, and closed when its
//! owner has let go of all that is in it. The event loop waits for none of this.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::Instant;
use floodwall_node::{Disk, Offloaded};
use redb::StorageBackend;
use xxhash_rust::xxh3::xxh3_64;

/// Other nodes may share the disk, and what they write matters more.
const LEFT_FREE_BYTES: u64 = 1 << 30;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
const AFTER_FAILURE: Duration = Duration::from_secs(5);

type File = Arc<dyn StorageBackend>;

/// Where an item is. Its file stays open for as long as this is held.
#[derive(Clone)]
pub(crate) struct Place {
    file: File,
    offset: u64,
    pub(crate) length: usize,
    checksum: u64,
}

/// The owner of some items that may go to a shelf. Each list comes back in its own order.
pub(crate) trait Shelver {
    type Id: Send + 'static;

    fn due_for_shelf(&self) -> Vec<(Self::Id, Bytes)>;
    fn handle_shelved(&mut self, places: Vec<(Self::Id, Place)>);
    fn due_for_recall(&self) -> Vec<(Self::Id, Place)>;
    /// `None` if it could not be read.
    fn handle_recalled(&mut self, id: Self::Id, item: Option<Bytes>);
}

type Written<Id> = (File, Vec<(Id, Place)>);
type Recalled<Id> = Vec<(Id, io::Result<Bytes>)>;

pub(crate) struct Shelf<Id> {
    disk: Disk,
    files: Vec<File>,
    write: Option<Offloaded<io::Result<Written<Id>>>>,
    next_write: Instant,
    read: Option<Offloaded<Recalled<Id>>>,
}

impl<Id: Send + 'static> Shelf<Id> {
    pub(crate) fn new(disk: Disk, now: Instant) -> Self {
        Self { disk, files: Vec::new(), write: None, next_write: now, read: None }
    }

    /// Hands the owner what the disk has done, and starts what is due. After an error it carries on.
    pub(crate) fn handle_tick(&mut self, owner: &mut impl Shelver<Id = Id>, now: Instant) -> io::Result<()> {
        // Closing a file frees its blocks, which may block.
        let unused = Vec::from_iter(self.files.extract_if(.., |file| Arc::strong_count(file) == 1));
        if !unused.is_empty() {
            drop(self.disk.offload(move || drop(unused)));
        }
        self.recall(owner).and(self.shelve(owner, now))
    }

    fn shelve(&mut self, owner: &mut impl Shelver<Id = Id>, now: Instant) -> io::Result<()> {
        if let Some(written) = self.write.as_mut().and_then(Offloaded::try_take) {
            self.write = None;
            self.next_write = if written.is_ok() { now } else { now + AFTER_FAILURE };
            let (file, places) = written?;
            self.files.push(file);
            owner.handle_shelved(places);
        }
        if self.write.is_none() && now >= self.next_write {
            self.next_write = now + BETWEEN_LOOKS;
            let items = owner.due_for_shelf();
            self.write = (!items.is_empty())
                .then(|| self.disk.with_temporary(LEFT_FREE_BYTES, move |file| write(file.into(), items)));
        }
        Ok(())
    }

    fn recall(&mut self, owner: &mut impl Shelver<Id = Id>) -> io::Result<()> {
        let mut outcome = Ok(());
        if let Some(items) = self.read.as_mut().and_then(Offloaded::try_take) {
            self.read = None;
            for (id, item) in items {
                owner.handle_recalled(id, item.map_err(|error| outcome = Err(error)).ok());
            }
        }
        if self.read.is_none() {
            let places = owner.due_for_recall();
            self.read = (!places.is_empty()).then(|| {
                self.disk.offload(move || places.into_iter().map(|(id, place)| (id, read(&place))).collect())
            });
        }
        outcome
    }
}

fn write<Id>(file: File, items: Vec<(Id, Bytes)>) -> io::Result<Written<Id>> {
    let (mut places, mut offset) = (Vec::new(), 0);
    for (id, bytes) in items {
        file.write(offset, &bytes)?;
        places
            .push((id, Place { file: file.clone(), offset, length: bytes.len(), checksum: xxh3_64(&bytes) }));
        offset += bytes.len() as u64;
    }
    Ok((file, places))
}

pub(crate) fn read(place: &Place) -> io::Result<Bytes> {
    let mut bytes = vec![0; place.length];
    place.file.read(place.offset, &mut bytes)?;
    if xxh3_64(&bytes) != place.checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a temporary file has changed on disk"));
    }
    Ok(bytes.into())
}
