//! A node's data folder.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, Mutex};
use std::time::Duration;

use redb::backends::FileBackend;
use redb::{Builder, Database, DatabaseError, StorageBackend};
use tokio::runtime::Runtime;

use super::image::{Imaged, Readers};
use super::{BLOCKING_THREADS, StartError};
use floodwall_node::seam::{Job, Storage};
use floodwall_node::{ARCHIVE, Image};

/// A process that has just been killed holds its lock until the kernel has torn it down.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);
const LOCK_RETRY: Duration = Duration::from_millis(20);

/// A data folder that this process has to itself.
pub(crate) struct Folder {
    path: PathBuf,
    /// The folder itself, locked.
    handle: File,
    /// By database.
    readers: Mutex<BTreeMap<String, Readers>>,
}

impl Folder {
    /// Makes the folder if it is gone, and locks it.
    pub(crate) async fn lock(path: PathBuf) -> Result<Self, StartError> {
        let failed = |source| StartError::Folder { path: path.clone(), source };
        let handle = make(&path).map_err(failed)?;
        let give_up = tokio::time::Instant::now() + LOCK_PATIENCE;
        loop {
            match handle.try_lock() {
                Ok(()) => {
                    suspect_on_panic(path.clone());
                    return Ok(Self { path, handle, readers: Mutex::default() });
                }
                Err(TryLockError::Error(error)) => return Err(failed(error)),
                Err(_) if tokio::time::Instant::now() >= give_up => return Err(StartError::InUse(path)),
                Err(_) => tokio::time::sleep(LOCK_RETRY).await,
            }
        }
    }

    fn readers(&self, name: &str) -> Readers {
        self.readers.lock().unwrap().entry(name.into()).or_default().clone()
    }
}

/// The names of the databases in a data folder.
pub fn databases(folder: &Path) -> io::Result<Vec<String>> {
    let name_of = |file: fs::DirEntry| Some(file.file_name().to_str()?.strip_suffix(".redb")?.to_owned());
    fs::read_dir(folder)?.filter_map(|file| file.map(name_of).transpose()).collect()
}

/// Gives a small file new contents, whole or not at all.
pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    if fs::read(path).is_ok_and(|stored| stored == bytes) {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

thread_local! {
    /// The database that this thread is opening or checking.
    static OPENING: Cell<Option<PathBuf>> = const { Cell::new(None) };
}

/// redb trusts the pages that it reads, and a damaged one can make it panic again as it unwinds, which ends the process. So
/// a panic in work on a database has the archive checked whole when it is next opened, as all others always are. One that
/// cannot even be checked is set aside.
fn suspect_on_panic(folder: PathBuf) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if let Some(database) = OPENING.take() {
            eprintln!("{} is damaged; setting it aside", database.display());
            _ = set_aside(&database);
        } else if floodwall_node::is_guarded() && folder.join(format!("{ARCHIVE}.redb")).exists() {
            _ = File::create(folder.join(format!("{ARCHIVE}.suspect")));
        }
        report(panic);
    }));
}

fn set_aside(database: &Path) -> io::Result<()> {
    fs::rename(database, database.with_extension("damaged"))
}

fn open(name: &str, path: &Path, builder: &Builder, readers: Readers) -> Result<Database, DatabaseError> {
    let (mut database, suspect) =
        (builder.create_with_backend(Imaged::open(path, readers)?)?, path.with_extension("suspect"));
    let is_suspect = suspect.try_exists()?;
    // redb verifies no checksum in a file that was closed cleanly, so a flipped bit could move a rule.
    if is_suspect || name != ARCHIVE {
        database.check_integrity()?;
    }
    if is_suspect {
        fs::remove_file(suspect)?;
    }
    Ok(database)
}

/// Makes a folder and those above it, each synced into its parent so that a power cut cannot undo it.
fn make(path: &Path) -> io::Result<File> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|folder| !folder.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    for parent in path.ancestors().skip(1).take(missing) {
        File::open(parent)?.sync_all()?;
    }
    File::open(path)
}

impl Storage for Folder {
    /// A new database is made under another name. A crash while its header is written would otherwise leave
    /// a file that redb refuses for ever.
    fn create(&self, name: &str, builder: &Builder) -> Result<Database, DatabaseError> {
        let path = self.path.join(format!("{name}.redb"));
        if path.try_exists()? {
            OPENING.set(Some(path.clone()));
            let opened = open(name, &path, builder, self.readers(name));
            OPENING.take();
            return opened;
        }
        let draft = path.with_extension("new");
        File::create(&draft)?;
        let database = builder.create_with_backend(Imaged::open(&draft, self.readers(name))?)?;
        fs::rename(draft, path)?;
        self.handle.sync_all()?;
        Ok(database)
    }

    fn peek(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError> {
        Ok(Box::new(FileBackend::new(File::open(self.path.join(format!("{name}.redb")))?)))
    }

    fn image(&self, name: &str) -> io::Result<Image> {
        let path = self.path.join(format!("{name}.redb"));
        let (length, image) = self.readers(name).image(&path, tempfile::tempfile_in(&self.path)?)?;
        Ok((length, Box::new(image)))
    }

    fn names(&self) -> Vec<String> {
        databases(&self.path).unwrap_or_default()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(format!("{name}.redb")))
    }

    fn set_aside(&self, name: &str) -> std::io::Result<()> {
        match set_aside(&self.path.join(format!("{name}.redb"))) {
            // One that panicked as it was opened is out of the way already.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn peek_aside(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError> {
        Ok(Box::new(FileBackend::new(File::open(self.path.join(format!("{name}.damaged")))?)))
    }

    fn temporary(&self) -> io::Result<Box<dyn StorageBackend>> {
        Ok(Box::new(FileBackend::new(tempfile::tempfile_in(&self.path)?)))
    }

    fn unsynced(&self, name: &str) -> io::Result<Box<dyn StorageBackend>> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(self.path.join(name))?;
        Ok(Box::new(FileBackend::new(file)))
    }

    fn free_bytes(&self) -> u64 {
        rustix::fs::fstatvfs(&self.handle).map_or(0, |disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    fn run(&self, job: Job) {
        tokio::task::spawn_blocking(job);
    }

    fn compute(&self, job: Job) {
        static POOL: LazyLock<Runtime> = LazyLock::new(|| {
            let mut pool = tokio::runtime::Builder::new_current_thread();
            pool.thread_name("compute")
                .max_blocking_threads(BLOCKING_THREADS)
                .thread_keep_alive(crate::IDLE_THREAD)
                .build()
                .expect("it has no driver that could fail")
        });
        POOL.spawn_blocking(job);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether this process runs only the calling test. If not, the test is run in one that does.
    ///
    /// A panic anywhere in a process marks the databases of all its folders, so tests that panic cannot share one.
    fn is_alone() -> bool {
        const ALONE: &str = "FLOODWALL_TEST_ALONE";
        if std::env::var_os(ALONE).is_some() {
            return true;
        }
        let mut command = std::process::Command::new(std::env::current_exe().unwrap());
        let run = command
            .args(["--exact", std::thread::current().name().unwrap()])
            .env(ALONE, "")
            .output()
            .unwrap();
        let report = String::from_utf8_lossy(&run.stdout);
        assert!(report.contains("ok. 1 passed"), "{report}");
        false
    }

    #[tokio::test]
    async fn a_database_is_checked_whole_as_it_is_opened_and_the_archive_only_after_a_panic_in_work_on_it() {
        if !is_alone() {
            return;
        }
        const TABLE: redb::TableDefinition<u8, &str> = redb::TableDefinition::new("table");
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::lock(place.path().into()).await.unwrap();
        for name in ["sound", "rotten", ARCHIVE] {
            let database = folder.create(name, &Builder::new()).unwrap();
            let transaction = database.begin_write().unwrap();
            transaction.open_table(TABLE).unwrap().insert(0, "intact").unwrap();
            transaction.commit().unwrap();
        }
        for rotten in ["rotten", ARCHIVE].map(|name| place.path().join(format!("{name}.redb"))) {
            let mut file = fs::read(&rotten).unwrap();
            let at = file.windows(6).position(|bytes| bytes == b"intact").unwrap();
            file[at] ^= 1;
            fs::write(rotten, file).unwrap();
        }
        let is_refused = |name| {
            let opened = folder.create(name, &Builder::new()).map_err(redb::Error::from);
            matches!(opened, Err(redb::Error::Corrupted(_)))
        };
        assert!(is_refused("rotten"));

        std::panic::catch_unwind(|| panic!("a bug elsewhere")).unwrap_err();
        assert!(!place.path().join(format!("{ARCHIVE}.suspect")).exists());
        floodwall_node::guarded::<(), redb::Error>(|| panic!("as redb may")).unwrap_err();
        assert!(folder.create("sound", &Builder::new()).is_ok());
        assert!(is_refused(ARCHIVE));
    }

    #[tokio::test]
    async fn a_database_that_panics_as_it_is_opened_does_so_only_once() {
        if !is_alone() {
            return;
        }
        let place = tempfile::tempdir().unwrap();
        let folder = Folder::lock(place.path().into()).await.unwrap();
        let path = place.path().join("rotten.redb");
        drop(folder.create("rotten", &Builder::new()).unwrap());
        let sound = fs::read(&path).unwrap();
        let panics_with_a_flip = |at: usize| {
            let mut file = sound.clone();
            file[at] ^= 0x40;
            fs::write(&path, file).unwrap();
            std::panic::catch_unwind(|| drop(folder.create("rotten", &Builder::new()))).is_err()
        };
        assert!((0..sound.len()).filter(|at| sound[*at] != 0).any(panics_with_a_flip));
        assert!(folder.create("rotten", &Builder::new()).is_ok() && path.with_extension("damaged").exists());
    }

    #[tokio::test]
    async fn a_database_with_a_zeroed_page_is_loaded_at_the_first_try() {
        if !is_alone() {
            return;
        }
        let place = tempfile::tempdir().unwrap();
        let disk =
            floodwall_node::Disk::new(std::sync::Arc::new(Folder::lock(place.path().into()).await.unwrap()));
        let path = place.path().join("rotten.redb");
        drop(disk.open("rotten", 1).await.unwrap());
        let sound = fs::read(&path).unwrap();
        for at in (0..sound.len()).step_by(4096).filter(|at| sound[*at] != 0) {
            let mut file = sound.clone();
            file[at..at + 4096].fill(0);
            fs::write(&path, file).unwrap();
            // A job that has panicked never answers.
            let loaded =
                tokio::time::timeout(Duration::from_secs(60), disk.load("rotten", 1, |_| Ok(()))).await;
            loaded.expect("no panic").unwrap();
        }
    }
}
