//! Temporary files for the deltas that wait until their minute is saved.
//!
//! Only this process reads them, so they have no names and are never synced. Each is written once, and closed when the
//! outbox has let go of all that is in it. The event loop waits for none of this.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use floodwall_model::Instant;
use floodwall_node::{Disk, Frame, Offloaded};
use redb::StorageBackend;
use xxhash_rust::xxh3::xxh3_64;

use crate::outbox::{DeltaId, Outbox};

/// Other nodes may share the disk, and what they write matters more.
const LEFT_FREE_BYTES: u64 = 1 << 30;
const BETWEEN_LOOKS: Duration = Duration::from_millis(500);
const AFTER_FAILURE: Duration = Duration::from_secs(5);

type File = Arc<dyn StorageBackend>;

/// Where a delta is. Its file stays open for as long as this is held.
#[derive(Clone)]
pub(crate) struct Place {
    file: File,
    offset: u64,
    pub(crate) length: usize,
    checksum: u64,
}

type Written = (File, Vec<(DeltaId, Place)>);
type Recalled = Vec<(DeltaId, io::Result<Frame>)>;

pub(crate) struct Shelf {
    disk: Disk,
    files: Vec<File>,
    write: Option<Offloaded<io::Result<Written>>>,
    next_write: Instant,
    read: Option<Offloaded<Recalled>>,
}

impl Shelf {
    pub(crate) fn new(disk: Disk, now: Instant) -> Self {
        Self { disk, files: Vec::new(), write: None, next_write: now, read: None }
    }

    /// Hands the outbox what the disk has done, and starts what is due. After an error it carries on.
    pub(crate) fn handle_tick(&mut self, outbox: &mut Outbox, now: Instant) -> io::Result<()> {
        // Closing a file frees its blocks, which may block.
        let unused = Vec::from_iter(self.files.extract_if(.., |file| Arc::strong_count(file) == 1));
        if !unused.is_empty() {
            drop(self.disk.offload(move || drop(unused)));
        }
        self.recall(outbox).and(self.shelve(outbox, now))
    }

    fn shelve(&mut self, outbox: &mut Outbox, now: Instant) -> io::Result<()> {
        if let Some(written) = self.write.as_mut().and_then(Offloaded::try_take) {
            self.write = None;
            self.next_write = if written.is_ok() { now } else { now + AFTER_FAILURE };
            let (file, places) = written?;
            self.files.push(file);
            outbox.handle_shelved(places);
        }
        if self.write.is_none() && now >= self.next_write {
            self.next_write = now + BETWEEN_LOOKS;
            let deltas = outbox.due_for_shelf();
            self.write = (!deltas.is_empty())
                .then(|| self.disk.with_temporary(LEFT_FREE_BYTES, move |file| write(file.into(), deltas)));
        }
        Ok(())
    }

    fn recall(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        let mut outcome = Ok(());
        if let Some(frames) = self.read.as_mut().and_then(Offloaded::try_take) {
            self.read = None;
            for (id, frame) in frames {
                outbox.handle_recalled(id, frame.map_err(|error| outcome = Err(error)).ok());
            }
        }
        if self.read.is_none() {
            let places = outbox.due_for_recall();
            self.read = (!places.is_empty()).then(|| {
                self.disk.offload(move || places.into_iter().map(|(id, place)| (id, read(&place))).collect())
            });
        }
        outcome
    }
}

fn write(file: File, deltas: Vec<(DeltaId, Frame)>) -> io::Result<Written> {
    let (mut places, mut offset) = (Vec::new(), 0);
    for (id, Frame(bytes)) in deltas {
        file.write(offset, &bytes)?;
        places
            .push((id, Place { file: file.clone(), offset, length: bytes.len(), checksum: xxh3_64(&bytes) }));
        offset += bytes.len() as u64;
    }
    Ok((file, places))
}

pub(crate) fn read(place: &Place) -> io::Result<Frame> {
    let mut bytes = vec![0; place.length];
    place.file.read(place.offset, &mut bytes)?;
    if xxh3_64(&bytes) != place.checksum {
        return Err(io::Error::new(io::ErrorKind::InvalidData, "a delta has changed on disk"));
    }
    Ok(Frame(bytes.into()))
}
