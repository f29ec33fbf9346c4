//! A database's file as it was at one moment, read at any pace while its node goes on writing.
//!
//! redb has no call for a backup, and a long read transaction would make the file grow. So this works below it, as a file
//! system's snapshot does: before a block that has yet to be read is overwritten, it is copied to a temporary file. The result is what
//! killing the process at that moment would have left, which every release can open. It needs to know nothing of the tables.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Mutex, RwLock, Weak};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};

const BLOCK: u64 = 4096;

/// The images that are being read of one file. Each write holds it for reading, so none begins in the middle of one.
#[derive(Clone, Debug, Default)]
pub(crate) struct Readers(Arc<RwLock<Vec<Weak<Mutex<Frozen>>>>>);

impl Readers {
    /// Returns the image's length too.
    pub(crate) fn image(&self, path: &Path, spool: File) -> io::Result<(u64, Image)> {
        let mut all = self.0.write().unwrap();
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        let frozen =
            Arc::new(Mutex::new(Frozen { file, unread: 0..length, spool, kept: Ok(BTreeMap::new()) }));
        all.retain(|it| it.strong_count() > 0);
        all.push(Arc::downgrade(&frozen));
        Ok((length, Image(frozen)))
    }

    fn before<T>(&self, changed: Range<u64>, change: impl FnOnce() -> T) -> T {
        let all = self.0.read().unwrap();
        for frozen in all.iter().filter_map(Weak::upgrade) {
            let mut frozen = frozen.lock().unwrap();
            // A full disk costs the image, and never the node's write.
            if let Err(error) = frozen.keep(changed.clone()) {
                frozen.kept = Err(error.kind());
            }
        }
        change()
    }
}

#[derive(Debug)]
struct Frozen {
    file: File,
    unread: Range<u64>,
    spool: File,
    /// Where in the spool each overwritten block is.
    kept: Result<BTreeMap<u64, u64>, io::ErrorKind>,
}

impl Frozen {
    fn keep(&mut self, changed: Range<u64>) -> io::Result<()> {
        let kept = self.kept.as_mut().map_err(|kind| *kind)?;
        let (start, end) = (changed.start.max(self.unread.start), changed.end.min(self.unread.end));
        for block in (start / BLOCK..end.div_ceil(BLOCK)).filter(|_| start < end) {
            if !kept.contains_key(&block) {
                let bytes = &mut [0; BLOCK as usize][..BLOCK.min(self.unread.end - block * BLOCK) as usize];
                let place = kept.len() as u64 * BLOCK;
                self.file.read_exact_at(bytes, block * BLOCK)?;
                self.spool.write_all_at(bytes, place)?;
                kept.insert(block, place);
            }
        }
        Ok(())
    }
}

pub(crate) struct Image(Arc<Mutex<Frozen>>);

impl Read for Image {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let Frozen { file, unread, spool, kept } = &mut *self.0.lock().unwrap();
        let (at, kept) = (unread.start, kept.as_ref().map_err(|kind| *kind)?);
        let (source, from, end) = match kept.range(at / BLOCK..).next() {
            Some((&block, place)) if block == at / BLOCK => (spool, place + at % BLOCK, (block + 1) * BLOCK),
            next => (file, at, next.map_or(u64::MAX, |(block, _)| block * BLOCK)),
        };
        let length = (end.min(unread.end) - at).min(out.len() as u64);
        source.read_exact_at(&mut out[..length as usize], from)?;
        unread.start += length;
        Ok(length as usize)
    }
}

/// A database's file, of which images can be taken.
#[derive(Debug)]
pub(crate) struct Imaged(FileBackend, Readers);

impl Imaged {
    pub(crate) fn open(path: &Path, readers: Readers) -> io::Result<Self> {
        Ok(Self(FileBackend::new(File::options().read(true).write(true).open(path)?), readers))
    }
}

macro_rules! pass_on {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> Result<$result, BackendError> { self.0.$name($($argument),*) })*
    };
}

impl StorageBackend for Imaged {
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.1.before(offset..offset + data.len() as u64, || self.0.write(offset, data))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        self.1.before(length..u64::MAX, || self.0.set_len(length))
    }

    pass_on! {
        len() -> u64;
        read(offset: u64, out: &mut [u8]) -> ();
        sync_data() -> ();
        close() -> ();
        try_lock_range(start: Bound<u64>, end: Bound<u64>) -> bool;
        try_lock_shared_range(start: Bound<u64>, end: Bound<u64>) -> bool;
        lock_range(start: Bound<u64>, end: Bound<u64>) -> ();
        lock_shared_range(start: Bound<u64>, end: Bound<u64>) -> ();
        unlock_range(start: Bound<u64>, end: Bound<u64>) -> ();
        query_lock_range(start: Bound<u64>, end: Bound<u64>) -> bool;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn an_image_stays_as_the_file_was_whatever_is_written_or_cut_off_while_it_is_read() {
        for seed in 0..200 {
            let (mut rng, file) = (StdRng::seed_from_u64(seed), tempfile::NamedTempFile::new().unwrap());
            let (readers, mut images) = (Readers::default(), Vec::new());
            let backend = Imaged::open(file.path(), readers.clone()).unwrap();
            for step in 0..60 {
                let bytes = vec![step; rng.random_range(0..10_000)];
                match rng.random_range(0..10) {
                    0 => backend.set_len(rng.random_range(0..50_000)).unwrap(),
                    1 => images.push((
                        readers.image(file.path(), tempfile::tempfile().unwrap()).unwrap().1,
                        Vec::new(),
                        std::fs::read(file.path()).unwrap(),
                    )),
                    _ => backend.write(rng.random_range(0..50_000), &bytes).unwrap(),
                }
                for (image, read, _) in &mut images {
                    image.take(rng.random_range(0..3000)).read_to_end(read).unwrap();
                }
            }
            for (mut image, mut read, then) in images {
                image.read_to_end(&mut read).unwrap();
                assert!(read == then, "seed {seed}");
            }
        }
    }

    #[test]
    fn a_spool_that_cannot_be_written_fails_the_image_and_not_the_write() {
        let (file, readers) = (tempfile::NamedTempFile::new().unwrap(), Readers::default());
        let backend = Imaged::open(file.path(), readers.clone()).unwrap();
        backend.write(0, b"old").unwrap();
        let (_, mut image) = readers.image(file.path(), File::open(file.path()).unwrap()).unwrap();
        backend.write(0, b"new").unwrap();
        assert!(image.read(&mut [0; 3]).is_err());
    }
}
