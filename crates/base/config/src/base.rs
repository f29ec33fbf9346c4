//! Which plan a folder's files were edited from. The cluster takes them only while that plan is in force.
//!
//! A base may be older than the files, which makes them stale, but never newer. So it is read before them and written
//! after them, commands that write it take turns, and every folder has one to overwrite another's with.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use crate::replace::{PUBLIC, replace_file};
use crate::{Config, Error, SourceFile};

const BASE_FILE: &str = "based-on";
/// The base of files that only the first plan can have had.
const FIRST: &str = "first";
const NO_PLAN: u64 = 0;

/// A folder's `based-on`, as it was before its other files were read.
#[derive(Clone, Debug, Default)]
pub(crate) struct Base {
    digest: Option<u64>,
    /// Changes whenever the file is written, even with the same text.
    stamp: String,
}

/// While it lasts, no other command changes the folder.
#[must_use]
pub struct Turn(#[expect(dead_code, reason = "closing it releases the lock")] Option<File>);

impl Base {
    fn read(dir: &Path) -> Self {
        let path = dir.join(BASE_FILE);
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Self::default(),
            text => text.unwrap_or_default(),
        };
        // A damaged file matches no plan, so the folder counts as stale and its controller still starts.
        let words: Vec<_> = text.split_whitespace().collect();
        let name = words.first().copied().unwrap_or_default();
        let digest = (name != FIRST).then(|| u64::from_str_radix(name, 16).unwrap_or(NO_PLAN));
        Self { digest, stamp: format!("{}+{}", words.join("+"), written_at(&path)) }
    }
}

impl Config {
    /// Reads `DIR/floodwall.toml`. The customer file is read only by [`Config::plan`].
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let base = Base::read(dir);
        let note = fs::read_to_string(note_path(dir)).unwrap_or_default();
        let config = Self::parse(SourceFile::read(&dir.join(crate::CONFIG_FILE))?)?;
        let digest = config.noted_base(&note, &base).or(base.digest);
        Ok(Self { base: Base { digest, ..base }, ..config })
    }

    /// The same for a command that will write the folder. It waits for any other such command.
    pub fn load_to_change(dir: &Path) -> Result<(Self, Turn), Error> {
        // Some network file systems cannot lock a folder.
        let turn = Turn(File::open(dir).ok().filter(|folder| folder.lock().is_ok()));
        Ok((Self::load(dir)?, turn))
    }

    /// The digest of the last plan that had this folder's files. `None` if only the first plan can have had them.
    pub fn base(&self) -> Option<u64> {
        self.base.digest
    }

    /// The base under which to offer the configuration and this customer file. An older copy's matches no plan.
    pub fn base_with(&self, customers: &SourceFile) -> Option<u64> {
        if self.older_copy(customers).is_some() { Some(NO_PLAN) } else { self.base() }
    }

    /// Records that the cluster has, or had, the folder's files under this digest. The caller has the [`Turn`].
    pub fn set_base(&mut self, digest: u64) -> Result<(), Error> {
        self.forget_keys_in_force();
        self.forget_undone_pulls()?;
        self.move_base(digest)
    }

    pub(crate) fn move_base(&mut self, digest: u64) -> Result<(), Error> {
        write_base(&self.dir, Some(digest), "")?;
        _ = fs::remove_file(note_path(&self.dir));
        self.base = Base::read(&self.dir);
        Ok(())
    }

    /// The same for a controller, which waits for nobody, and may be unable to write anything but `data/`. It does
    /// nothing if the folder has moved on since it was loaded.
    pub fn note_base(mut self, digest: u64) -> Result<(), Error> {
        let folder = File::open(&self.dir).map_err(|error| Error::in_file(&self.dir, error))?;
        let is_busy = matches!(folder.try_lock(), Err(fs::TryLockError::WouldBlock));
        if is_busy || Base::read(&self.dir).stamp != self.base.stamp || self.base() == Some(digest) {
            return Ok(());
        }
        self.set_base(digest).or_else(|_| {
            let [config, customers] = self.times_written();
            let note = format!("{digest:016x} {config} {customers} {}\n", self.base.stamp);
            replace_file(&note_path(&self.dir), &note, PUBLIC)
        })
    }

    /// A note holds until `based-on` is written again, or a file is replaced by an older copy.
    fn noted_base(&self, note: &str, base: &Base) -> Option<u64> {
        let [digest, config, customers, stamp] = Vec::from_iter(note.trim_end_matches('\n').split(' '))[..]
        else {
            return None;
        };
        let [config_now, customers_now] = self.times_written();
        let holds = stamp == base.stamp
            && config_now >= config.parse().ok()?
            && customers_now >= customers.parse().ok()?;
        u64::from_str_radix(digest, 16).ok().filter(|_| holds)
    }

    fn times_written(&self) -> [i128; 2] {
        [written_at(&self.source.path), written_at(&self.customers_path())]
    }
}

/// `files` tells one bundle's `based-on` from that of another with the same base.
pub(crate) fn write_base(dir: &Path, digest: Option<u64>, files: &str) -> Result<(), Error> {
    let name = digest.map_or(FIRST.into(), |digest| format!("{digest:016x}"));
    replace_file(&dir.join(BASE_FILE), &format!("{}\n", format!("{name} {files}").trim_end()), PUBLIC)
}

/// Where a controller that cannot write `based-on` notes a later base.
fn note_path(dir: &Path) -> PathBuf {
    dir.join("data").join(format!(".{BASE_FILE}"))
}

/// In nanoseconds, or zero.
fn written_at(path: &Path) -> i128 {
    fs::metadata(path).map_or(0, |it| i128::from(it.mtime()) * 1_000_000_000 + i128::from(it.mtime_nsec()))
}
