//! A backup's file: a plain tar archive, laid out as a cluster's folder with the data folders of some nodes.
//!
//! It begins with a [`Manifest`], and ends with the SHA-256 of every byte before that entry. Nothing is compressed, so each database
//! can be checked where it lies.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use floodwall_model::Time;
use redb::{BackendError, StorageBackend};
use ring::digest;
use serde::{Deserialize, Serialize};

use super::progress::Progress;

const MANIFEST: &str = "floodwall-backup.json";
const SUM: &str = "floodwall-backup.sha256";
const FORMAT: u32 = 1;
const BLOCK: u64 = 512;
/// The sum's header and text, and tar's two empty blocks.
const TAIL: u64 = 4 * BLOCK;
const BUFFER: usize = 1 << 18;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    format: u32,
    /// That of the program which wrote it.
    pub(crate) version: String,
    /// Everything that was acknowledged before this moment is in it.
    pub(crate) taken_at: Time,
    /// The cluster's name through all its restores.
    pub(crate) cluster: String,
}

impl Manifest {
    pub(crate) fn new(taken_at: Time, cluster: String) -> Self {
        Self { format: FORMAT, version: env!("CARGO_PKG_VERSION").into(), taken_at, cluster }
    }
}

pub(crate) fn is_backup(file: &File) -> bool {
    let mut name = [0; MANIFEST.len()];
    file.read_exact_at(&mut name, 0).is_ok() && name == *MANIFEST.as_bytes()
}

struct Summed<W>(W, digest::Context);

impl<W: Write> Write for Summed<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes).inspect(|length| self.1.update(&bytes[..*length]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

impl<W> Summed<W> {
    fn new(inner: W) -> Self {
        Self(inner, digest::Context::new(&digest::SHA256))
    }

    /// What must follow the bytes so far.
    fn tail(&self) -> io::Result<Vec<u8>> {
        let text =
            String::from_iter(self.1.clone().finish().as_ref().iter().map(|byte| format!("{byte:02x}")));
        let mut tar = tar::Builder::new(Vec::new());
        tar.append_data(&mut header(text.len() as u64, 0o600, 0), SUM, text.as_bytes())?;
        tar.into_inner()
    }
}

fn header(length: u64, mode: u32, second: u64) -> tar::Header {
    let mut header = tar::Header::new_gnu();
    header.set_size(length);
    header.set_mode(mode);
    header.set_mtime(second);
    header.set_uid(0);
    header.set_gid(0);
    header
}

pub(crate) struct Writer {
    tar: tar::Builder<Summed<File>>,
    second: u64,
}

impl Writer {
    /// `file` must be empty, and open for reading too.
    pub(crate) fn new(file: File, manifest: &Manifest) -> Result<Self> {
        let second = manifest.taken_at.epoch().unsigned_abs();
        let (mut writer, json) =
            (Self { tar: tar::Builder::new(Summed::new(file)), second }, serde_json::to_vec(manifest)?);
        writer.add(MANIFEST.as_ref(), 0o600, json.len() as u64, &json[..])?;
        Ok(writer)
    }

    pub(crate) fn add(&mut self, path: &Path, mode: u32, length: u64, bytes: impl Read) -> Result<Entry> {
        let mut bytes = BufReader::with_capacity(BUFFER, bytes).take(length);
        self.tar.append_data(&mut header(length, mode, self.second), path, &mut bytes)?;
        ensure!(bytes.limit() == 0, "{} ended early", path.display());
        let start = self.tar.get_mut().0.stream_position()? - length.next_multiple_of(BLOCK);
        Ok(Entry { path: path.into(), mode, start, length })
    }

    /// Reads back what has been added.
    pub(crate) fn database(&self, entry: &Entry) -> io::Result<Box<dyn StorageBackend>> {
        entry.within(&self.tar.get_ref().0)
    }

    /// If `add` fails, all that it has added is taken back.
    pub(crate) fn attempt(&mut self, add: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let (length, sum) = (self.tar.get_mut().0.stream_position()?, self.tar.get_ref().1.clone());
        let outcome = add(self);
        if outcome.is_err() {
            let Summed(file, so_far) = self.tar.get_mut();
            file.set_len(length)?;
            file.seek(SeekFrom::Start(length))?;
            *so_far = sum;
        }
        outcome
    }

    pub(crate) fn finish(mut self) -> Result<()> {
        let tail = self.tar.get_ref().tail()?;
        // The builder adds the empty blocks.
        self.tar.get_mut().0.write_all(&tail[..2 * BLOCK as usize])?;
        Ok(self.tar.into_inner()?.0.sync_all()?)
    }
}

/// A file inside a backup.
#[derive(Debug)]
pub(crate) struct Entry {
    pub(crate) path: PathBuf,
    pub(crate) mode: u32,
    start: u64,
    pub(crate) length: u64,
}

impl Entry {
    /// The node and the name, if it is a database.
    pub(crate) fn database(&self) -> Option<(&str, &str)> {
        self.path.to_str()?.strip_prefix("data/")?.strip_suffix(".redb")?.split_once('/')
    }

    fn within(&self, file: &File) -> io::Result<Box<dyn StorageBackend>> {
        Ok(Box::new(Part { file: file.try_clone()?, start: self.start, length: self.length }))
    }
}

/// A backup whose every byte is as it was written.
pub(crate) struct Reader {
    file: File,
    pub(crate) manifest: Manifest,
    pub(crate) entries: Vec<Entry>,
}

impl Reader {
    pub(crate) fn new(mut file: File) -> Result<Self> {
        file.rewind()?;
        ensure!(is_backup(&file), "it is no backup, or its beginning is damaged");
        let length = file.metadata()?.len().saturating_sub(TAIL);
        let (mut summed, mut tail) = (Summed::new(io::sink()), Vec::new());
        let bytes = Progress::new("Checking its bytes", length).watch((&file).take(length));
        io::copy(&mut BufReader::with_capacity(BUFFER, bytes), &mut summed)?;
        file.read_to_end(&mut tail)?;
        ensure!(tail.starts_with(SUM.as_bytes()), "it is cut short, or its end is damaged");
        ensure!(tail == summed.tail()?, "it is damaged: its checksum is wrong");

        file.rewind()?;
        let (mut archive, mut entries, mut manifest) = (tar::Archive::new(&file), Vec::new(), None);
        for entry in archive.entries_with_seek()? {
            let entry = entry?;
            let (path, mode) = (entry.path()?.into_owned(), entry.header().mode()? & 0o777);
            let is_plain = path.components().all(|it| matches!(it, Component::Normal(_)));
            ensure!(
                is_plain && entry.header().entry_type().is_file(),
                "{path:?} does not belong in a backup"
            );
            match path.to_str() {
                Some(MANIFEST) => manifest = Some(serde_json::from_reader::<_, Manifest>(entry)?),
                Some(SUM) => {}
                _ => {
                    entries.push(Entry { path, mode, start: entry.raw_file_position(), length: entry.size() })
                }
            }
        }
        let manifest = manifest.context("it has no manifest")?;
        ensure!(manifest.format == FORMAT, "it takes floodwall {}, which wrote it", manifest.version);
        Ok(Self { file, manifest, entries })
    }

    pub(crate) fn bytes(&self, entry: &Entry) -> io::Result<impl Read> {
        (&self.file).seek(SeekFrom::Start(entry.start))?;
        Ok(BufReader::with_capacity(BUFFER, (&self.file).take(entry.length)))
    }

    pub(crate) fn database(&self, entry: &Entry) -> io::Result<Box<dyn StorageBackend>> {
        entry.within(&self.file)
    }
}

/// A stretch of a file that is only read.
#[derive(Debug)]
struct Part {
    file: File,
    start: u64,
    length: u64,
}

impl StorageBackend for Part {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        if offset.saturating_add(out.len() as u64) > self.length {
            return Err(io::Error::from(io::ErrorKind::UnexpectedEof).into());
        }
        Ok(self.file.read_exact_at(out, self.start + offset)?)
    }

    fn set_len(&self, _: u64) -> Result<(), BackendError> {
        Err(BackendError::Unsupported)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), BackendError> {
        Err(BackendError::Unsupported)
    }
}

#[test]
fn a_failed_attempt_leaves_no_trace_and_any_changed_lost_or_added_byte_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let manifest = Manifest::new(Time(5000), "cluster".into());
    let mut writer = Writer::new(file.reopen().unwrap(), &manifest).unwrap();
    writer
        .attempt(|it| it.add("data/a/raft.redb".as_ref(), 0o600, 9000, &[1; 5000][..]).map(drop))
        .unwrap_err();
    writer.attempt(|it| it.add("data/b/raft.redb".as_ref(), 0o600, 3, &b"log"[..]).map(drop)).unwrap();
    writer.finish().unwrap();

    let reader = Reader::new(file.reopen().unwrap()).unwrap();
    let [entry] = &reader.entries[..] else { panic!("{:?}", reader.entries) };
    assert_eq!((&reader.manifest, entry.database()), (&manifest, Some(("b", "raft"))));
    assert_eq!(io::read_to_string(reader.bytes(entry).unwrap()).unwrap(), "log");

    let sound = std::fs::read(file.path()).unwrap();
    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [flipped, sound[..at].into(), [&sound, &sound[at..]].concat()] {
            file.as_file()
                .write_all_at(&damaged, 0)
                .and(file.as_file().set_len(damaged.len() as u64))
                .unwrap();
            assert!(Reader::new(file.reopen().unwrap()).is_err(), "at {at}");
        }
    }
}
