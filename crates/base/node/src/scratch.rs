//! A database file that is only read.
//!
//! redb writes to a file as it opens it, and repairs one that was not closed. A full disk may refuse both, so here
//! those writes stay in memory.

use std::sync::Mutex;

use redb::{BackendError, StorageBackend};

#[derive(Debug)]
pub(crate) struct Scratch {
    file: Box<dyn StorageBackend>,
    changes: Mutex<Changes>,
}

#[derive(Debug)]
struct Changes {
    length: u64,
    /// What lies beyond this is no longer the file's.
    shortest: u64,
    /// Oldest first.
    writes: Vec<(u64, Vec<u8>)>,
}

impl Scratch {
    pub(crate) fn over(file: Box<dyn StorageBackend>) -> Result<Self, BackendError> {
        let length = file.len()?;
        Ok(Self { file, changes: Changes { length, shortest: length, writes: Vec::new() }.into() })
    }
}

impl StorageBackend for Scratch {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.changes.lock().unwrap().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let (changes, end) = (self.changes.lock().unwrap(), offset + out.len() as u64);
        if end > changes.length {
            return Err(std::io::Error::from(std::io::ErrorKind::UnexpectedEof).into());
        }
        let (held, beyond) = out.split_at_mut((end.min(changes.shortest).saturating_sub(offset)) as usize);
        if !held.is_empty() {
            self.file.read(offset, held)?;
        }
        beyond.fill(0);
        for (at, data) in &changes.writes {
            let (from, to) = (offset.max(*at), end.min(at + data.len() as u64));
            if from < to {
                out[(from - offset) as usize..(to - offset) as usize]
                    .copy_from_slice(&data[(from - at) as usize..(to - at) as usize]);
            }
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut changes = self.changes.lock().unwrap();
        (changes.length, changes.shortest) = (length, changes.shortest.min(length));
        changes.writes.iter_mut().for_each(|(at, data)| data.truncate(length.saturating_sub(*at) as usize));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut changes = self.changes.lock().unwrap();
        changes.length = changes.length.max(offset + data.len() as u64);
        changes.writes.push((offset, data.into()));
        Ok(())
    }
}
