//! A disk in memory, which can lose power, fill up, and be copied.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use redb::{BackendError, Builder, Database, DatabaseError, StorageBackend};

use super::Processor;
use floodwall_node::seam::{Job, Storage};

const PAGE: usize = 4096;
/// What a disk writes whole or not at all.
const SECTOR: usize = 512;

/// A sparse file whose copies share their pages.
#[derive(Clone, Debug, Default)]
struct Content {
    length: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE]>>,
}

impl Content {
    /// Takes over some of the sectors in which `written` differs, and perhaps its length.
    fn tear(&mut self, written: &Self, rng: &mut StdRng) {
        let share = rng.random();
        if rng.random_bool(share) {
            self.length = written.length;
        }
        for (number, new) in &written.pages {
            let old = self.pages.entry(*number).or_insert_with(|| Arc::new([0; PAGE]));
            for (old, new) in Arc::make_mut(old).chunks_mut(SECTOR).zip(new.chunks(SECTOR)) {
                if old != new && rng.random_bool(share) {
                    old.copy_from_slice(new);
                }
            }
        }
        self.pages.split_off(&self.length.div_ceil(PAGE as u64));
    }
}

/// What a disk has synced, file by file. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct DiskImage(BTreeMap<String, Content>);

impl DiskImage {
    /// Each database's name, and the bytes that its file would have.
    pub fn files(&self) -> impl Iterator<Item = (&str, Vec<u8>)> {
        self.0.iter().map(|(name, content)| {
            let mut bytes = vec![0; content.length as usize];
            for (chunk, number) in bytes.chunks_mut(PAGE).zip(0..) {
                if let Some(page) = content.pages.get(&number) {
                    chunk.copy_from_slice(&page[..chunk.len()]);
                }
            }
            (name.as_str(), bytes)
        })
    }

    pub fn insert(&mut self, name: &str, bytes: &[u8]) {
        let pages = (0..).zip(bytes.chunks(PAGE)).map(|(number, chunk)| {
            (number, Arc::new(std::array::from_fn(|at| chunk.get(at).copied().unwrap_or(0))))
        });
        self.0.insert(name.to_owned(), Content { length: bytes.len() as u64, pages: pages.collect() });
    }
}

/// The files that are never synced. The kernel keeps them when their process is killed.
#[derive(Debug, Default)]
pub(crate) struct Cache(BTreeMap<String, Arc<Mutex<Content>>>);

#[derive(Debug, Default)]
pub(crate) struct Drive {
    pub(crate) synced: DiskImage,
    pub(crate) cache: Cache,
    /// Rises with each crash. A process from an earlier one can change nothing.
    pub(crate) boot: u64,
    pub(crate) full: bool,
    /// How long each offloaded job takes.
    pub(crate) latency: Duration,
    pub(crate) power: Power,
}

#[derive(Debug, Default)]
pub(crate) enum Power {
    #[default]
    On,
    /// It goes in the middle of the next sync.
    Failing(Box<StdRng>),
    /// Every sync fails until the node starts again.
    Off,
}

/// A drive as one run of a node sees it.
#[derive(Clone, Debug)]
pub(crate) struct Mount {
    pub(crate) drive: Arc<Mutex<Drive>>,
    pub(crate) boot: u64,
    pub(crate) processor: Processor,
}

impl Storage for Mount {
    fn create(&self, name: &str, builder: &Builder) -> Result<Database, DatabaseError> {
        let content = self.drive.lock().unwrap().synced.0.get(name).cloned().unwrap_or_default();
        builder.create_with_backend(File {
            mount: self.clone(),
            name: name.to_owned(),
            content: Arc::new(content.into()),
        })
    }

    fn peek(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError> {
        let content = self.drive.lock().unwrap().synced.0.get(name).cloned();
        let content = content.ok_or(io::Error::from(io::ErrorKind::NotFound))?;
        let content = Arc::new(content.into());
        Ok(Box::new(File { mount: self.clone(), name: name.to_owned(), content }))
    }

    fn names(&self) -> Vec<String> {
        Vec::from_iter(self.drive.lock().unwrap().synced.0.keys().filter(|it| !it.contains('.')).cloned())
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.drive.lock().unwrap().synced.0.remove(name);
        Ok(())
    }

    fn set_aside(&self, name: &str) -> io::Result<()> {
        let files = &mut self.drive.lock().unwrap().synced.0;
        if let Some(content) = files.remove(name) {
            files.insert(format!("{name}.damaged"), content);
        }
        Ok(())
    }

    fn peek_aside(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError> {
        self.peek(&format!("{name}.damaged"))
    }

    fn temporary(&self) -> io::Result<Box<dyn StorageBackend>> {
        Ok(Box::new(File { mount: self.clone(), name: "temporary".to_owned(), content: Arc::default() }))
    }

    fn unsynced(&self, name: &str) -> io::Result<Box<dyn StorageBackend>> {
        let content = self.drive.lock().unwrap().cache.0.entry(name.to_owned()).or_default().clone();
        Ok(Box::new(File { mount: self.clone(), name: name.to_owned(), content }))
    }

    fn free_bytes(&self) -> u64 {
        if self.drive.lock().unwrap().full { 0 } else { u64::MAX }
    }

    fn run(&self, job: Job) {
        let latency = self.drive.lock().unwrap().latency;
        self.run_after(latency, job);
    }

    fn compute(&self, job: Job) {
        self.run_after(Duration::ZERO, job);
    }
}

impl Mount {
    fn run_after(&self, latency: Duration, job: Job) {
        let mount = self.clone();
        tokio::spawn(self.processor.run(async move {
            if !latency.is_zero() {
                tokio::time::sleep(latency).await;
            }
            if mount.drive.lock().unwrap().boot == mount.boot {
                job();
            }
        }));
    }
}

/// An open file. Its writes reach the drive only when it is synced.
#[derive(Debug)]
struct File {
    mount: Mount,
    name: String,
    content: Arc<Mutex<Content>>,
}

impl File {
    fn check_space(&self) -> io::Result<()> {
        if self.mount.drive.lock().unwrap().full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

/// The pieces of a range, each within a page: the page, the start in it, and the place in the range.
fn pieces(offset: u64, length: usize) -> impl Iterator<Item = (u64, usize, std::ops::Range<usize>)> {
    let mut done = 0;
    std::iter::from_fn(move || {
        let at = offset + done as u64;
        let start = (at % PAGE as u64) as usize;
        let range = done..length.min(done + PAGE - start);
        done = range.end;
        (!range.is_empty()).then_some((at / PAGE as u64, start, range))
    })
}

impl StorageBackend for File {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.content.lock().unwrap().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let content = self.content.lock().unwrap();
        if offset + out.len() as u64 > content.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        for (page, start, range) in pieces(offset, out.len()) {
            let page = content.pages.get(&page).map_or(&[0; PAGE], |page| page);
            out[range.clone()].copy_from_slice(&page[start..][..range.len()]);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut content = self.content.lock().unwrap();
        content.length = length;
        content.pages.split_off(&length.div_ceil(PAGE as u64));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        let drive = &mut *self.mount.drive.lock().unwrap();
        if drive.boot != self.mount.boot {
            return Ok(());
        }
        let written = self.content.lock().unwrap();
        let synced = drive.synced.0.entry(self.name.clone()).or_default();
        match &mut drive.power {
            Power::On => {
                *synced = written.clone();
                return Ok(());
            }
            Power::Failing(rng) => synced.tear(&written, rng),
            Power::Off => {}
        }
        drive.power = Power::Off;
        Err(io::Error::other("the disk has lost power").into())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.check_space()?;
        let mut content = self.content.lock().unwrap();
        content.length = content.length.max(offset + data.len() as u64);
        for (page, start, range) in pieces(offset, data.len()) {
            let page = content.pages.entry(page).or_insert_with(|| Arc::new([0; PAGE]));
            Arc::make_mut(page)[start..][..range.len()].copy_from_slice(&data[range]);
        }
        Ok(())
    }
}
