//! A node's databases, and the place where blocking work runs.

mod offer;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use redb::{
    Builder, Database, DatabaseError, ReadableDatabase, StorageBackend, TableDefinition, TableError,
    WriteTransaction,
};
use tokio::sync::oneshot;

pub use self::offer::{OFFER, Offer};
use crate::scratch::Scratch;

/// The one table that every database has beside its owner's.
const FORMAT: TableDefinition<(), u32> = TableDefinition::new("format");

/// The name of the database of saved minutes. It has checksums of its own, by which it mends one minute at a time,
/// and is too large to verify whole at each start.
pub const ARCHIVE: &str = "minutes";

/// The page cache of each database. The kernel caches the file as well, and redb's default is 1 GiB.
const CACHE_BYTES: usize = 4 << 20;

/// The same for an enforcer's rules, which are read only as it starts.
const RULES_CACHE: (&str, usize) = ("rules", 128 << 10);

/// Turns a database's tables into today's.
pub type Step = fn(&WriteTransaction) -> Result<(), redb::Error>;
/// Gives today's encoded state after an earlier release's snapshot and commands.
pub type Replay = fn(Option<&[u8]>, &[Bytes]) -> Result<Vec<u8>, redb::Error>;

/// All that a node knows of what earlier releases stored.
#[derive(Clone, Copy)]
pub struct Converter {
    /// For a database with this name and this stamp, if a release gave it that.
    pub step_for: fn(&str, u32) -> Option<Step>,
    pub replay: Replay,
}

impl Converter {
    /// Opens a database that lies outside any data folder, and perhaps checks every page. What is written to it is not kept. Blocks.
    pub fn examine(
        self,
        name: &str,
        format: u32,
        file: Box<dyn StorageBackend>,
        checks: bool,
    ) -> Result<Arc<Database>, DiskError> {
        open_with(Some(self), name, format, |builder| {
            let mut database = over_scratch(builder, file)?;
            checks.then(|| database.check_integrity()).transpose().map(|_| database)
        })
    }
}

/// A piece of blocking work.
pub type Job = Box<dyn FnOnce() + Send>;

/// A database's length and its bytes, as they were at one moment. Reading blocks.
pub type Image = (u64, Box<dyn std::io::Read + Send>);

/// The disk seam.
pub trait Storage: Send + Sync {
    /// Opens a database, or creates it. Blocks.
    fn create(&self, name: &str, builder: &Builder) -> Result<Database, DatabaseError>;
    /// A database's file, which will only be read. Blocks.
    fn peek(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError>;
    /// An image of a database that may be in use. Blocks.
    fn image(&self, _name: &str) -> std::io::Result<Image> {
        Err(std::io::ErrorKind::Unsupported.into())
    }
    /// The names of all databases. Blocks.
    fn names(&self) -> Vec<String>;
    /// Deletes a database that is not in use. Blocks.
    fn remove(&self, name: &str) -> std::io::Result<()>;
    /// Moves a database out of the way, so that the next `create` makes a new one. Blocks.
    fn set_aside(&self, name: &str) -> std::io::Result<()>;
    /// The file that was last set aside under this name, which will only be read. Blocks.
    fn peek_aside(&self, name: &str) -> Result<Box<dyn StorageBackend>, DatabaseError>;
    /// A new file with no name, which goes when it is dropped or the process ends. Blocks.
    fn temporary(&self) -> std::io::Result<Box<dyn StorageBackend>>;
    /// Opens or creates a file that is never synced, so it outlasts its process and perhaps not its machine. Blocks.
    fn unsynced(&self, name: &str) -> std::io::Result<Box<dyn StorageBackend>>;

    /// How much more the disk can take. Blocks.
    fn free_bytes(&self) -> u64;
    /// Runs `job` where it may block. Jobs may run in any order, and at the same time.
    fn run(&self, job: Job);
    /// The same for a job that touches no disk, and so waits for none that does.
    fn compute(&self, job: Job);
}

#[derive(Debug, thiserror::Error)]
pub enum DiskError {
    /// Another version of floodwall wrote it. It is left as it is.
    #[error("the {name} database has format {found}, and this version of floodwall reads format {expected}")]
    Format { name: String, found: u32, expected: u32 },
    #[error("cannot use the {name} database")]
    Database { name: String, source: redb::Error },
    /// It is left as the earlier release wrote it.
    #[error("cannot convert the {name} database")]
    Conversion { name: String, source: redb::Error },
}

impl DiskError {
    /// There is no such file to [peek](Disk::peek) at.
    pub fn is_absence(&self) -> bool {
        matches!(self, Self::Database { source: redb::Error::Io(error), .. } if error.kind() == std::io::ErrorKind::NotFound)
    }

    /// The file itself is bad, as a copy taken from a running node can be. Trying again cannot help.
    ///
    /// A conversion begins only once the file has passed its check, so its failure is never that.
    pub fn is_damage(&self) -> bool {
        use std::io::ErrorKind::{InvalidData, UnexpectedEof};
        match self {
            Self::Database { source: redb::Error::Corrupted(_), .. } => true,
            Self::Database { source: redb::Error::Io(error), .. } => {
                matches!(error.kind(), InvalidData | UnexpectedEof)
            }
            _ => false,
        }
    }
}

thread_local! {
    static IS_GUARDED: Cell<bool> = const { Cell::new(false) };
}

#[derive(Debug, thiserror::Error)]
#[error("work on it has panicked, through a bug or a damaged page")]
struct Panicked;

/// Does some work on a database, and turns a panic into an error that is not damage.
///
/// redb trusts the pages that it reads, so a damaged one can cause that. But a bug would on every replica alike, so only
/// [the file's own check](Disk::set_aside_if_damaged) may decide.
pub fn guarded<T, E: From<redb::Error>>(work: impl FnOnce() -> Result<T, E>) -> Result<T, E> {
    let was_guarded = IS_GUARDED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_GUARDED.set(was_guarded);
    outcome.unwrap_or_else(|_| Err(redb::Error::Io(std::io::Error::other(Panicked)).into()))
}

/// Whether [`guarded`] has made this error of a panic.
pub fn is_panic(error: &redb::Error) -> bool {
    matches!(error, redb::Error::Io(error) if error.get_ref().is_some_and(|it| it.is::<Panicked>()))
}

/// Opens or checks a file, for which none but redb's code runs. So a panic here is the check's failure.
fn checking<T>(work: impl FnOnce() -> Result<T, redb::Error>) -> Result<T, redb::Error> {
    guarded(work).map_err(|error| match is_panic(&error) {
        true => redb::Error::Corrupted("a page cannot be read".into()),
        false => error,
    })
}

/// Whether a panic on this thread would be caught by [`guarded`].
pub fn is_guarded() -> bool {
    IS_GUARDED.get()
}

/// A handle on a node's disk.
#[derive(Clone)]
pub struct Disk {
    storage: Arc<dyn Storage>,
    converter: Option<Converter>,
}

impl Disk {
    pub fn new(storage: Arc<dyn Storage>) -> Self {
        Self { storage, converter: None }
    }

    pub fn with_converter(self, converter: Converter) -> Self {
        Self { converter: Some(converter), ..self }
    }

    /// See [`Replay`]. Blocks.
    pub fn replay(&self, snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<Vec<u8>, redb::Error> {
        let converter = self.converter.ok_or_else(|| std::io::Error::other("this node has no converter"))?;
        (converter.replay)(snapshot, commands)
    }

    /// Opens the database `name`. A new one is stamped with `format`, an earlier release's is converted,
    /// and one with any other stamp is refused.
    pub async fn open(&self, name: &str, format: u32) -> Result<Arc<Database>, DiskError> {
        let (disk, name) = (self.clone(), name.to_owned());
        self.offload(move || disk.open_blocking(&name, format)).await
    }

    /// Opens a database and reads it. A damaged one counts as lost: it is kept as `NAME.damaged`, in place of
    /// any earlier one, and an empty one is read instead.
    pub async fn load<T: Send + 'static>(
        &self,
        name: &str,
        format: u32,
        read: impl Fn(Arc<Database>) -> Result<T, redb::Error> + Copy + Send + Sync + 'static,
    ) -> Result<T, DiskError> {
        let load = || async {
            let database = self.open(name, format).await?;
            self.offload(move || guarded(|| read(database))).await.map_err(|source| failed(name, source))
        };
        match load().await {
            Err(error) if error.is_damage() => {
                self.set_aside(name, &format!("{error:?}")).await?;
                load().await
            }
            Err(DiskError::Database { source, .. })
                if is_panic(&source) && self.set_aside_if_damaged(name).await? =>
            {
                load().await
            }
            loaded => loaded,
        }
    }

    /// As [`Self::load`], and gives the open database too. On a full disk it is read, and if need be
    /// converted, through memory and not kept open, so that its node starts with all that it had.
    pub async fn read<T: Send + 'static>(
        &self,
        name: &str,
        format: u32,
        read: fn(&Database) -> Result<T, redb::Error>,
    ) -> Result<(Option<Arc<Database>>, T), DiskError> {
        match self
            .load(name, format, move |database| read(&database).map(|value| (Some(database), value)))
            .await
        {
            Err(error @ (DiskError::Conversion { .. } | DiskError::Database { .. })) => {
                let Ok(value) = self.peek(name, format, move |database| read(&database)).await else {
                    return Err(error);
                };
                tracing::error!(?error, "the {name} database can only be read for now");
                Ok((None, value))
            }
            loaded => loaded,
        }
    }

    /// Reads a database that cannot be written to, as on a full disk. What is written to it is not kept.
    pub async fn peek<T: Send + 'static>(
        &self,
        name: &str,
        format: u32,
        read: impl FnOnce(Arc<Database>) -> Result<T, redb::Error> + Send + 'static,
    ) -> Result<T, DiskError> {
        let (disk, name) = (self.clone(), name.to_owned());
        self.offload(move || {
            let database = disk.open_in_memory(&name, &name, format)?;
            guarded(|| read(database)).map_err(|source| failed(&name, source))
        })
        .await
    }

    /// Gives up a database that has proved damaged, so that it is empty when it is next opened.
    pub async fn set_aside(&self, name: &str, damage: &str) -> Result<(), DiskError> {
        tracing::error!(damage, "the {name} database is damaged; setting it aside and starting empty");
        let (storage, owned) = (self.storage.clone(), name.to_owned());
        self.offload(move || storage.set_aside(&owned)).await.map_err(|error| failed(name, error.into()))
    }

    /// Checks every page of a database that is closed, and gives it up if that fails. Returns whether it has.
    pub async fn set_aside_if_damaged(&self, name: &str) -> Result<bool, DiskError> {
        let (storage, owned) = (self.storage.clone(), name.to_owned());
        let check = move || {
            let mut database =
                over_scratch(Database::builder().set_cache_size(CACHE_BYTES), storage.peek(&owned)?)?;
            Ok(database.check_integrity()?)
        };
        match self.offload(move || checking(check)).await.map_err(|source| failed(name, source)) {
            Err(error) if error.is_damage() => {
                self.set_aside(name, &format!("{error:?}")).await.map(|()| true)
            }
            Err(error) if !error.is_absence() => Err(error),
            _ => Ok(false),
        }
    }

    /// The file that was last set aside under this name, if there is one.
    pub async fn peek_aside(&self, name: &str) -> Option<Box<dyn StorageBackend>> {
        let (storage, name) = (self.storage.clone(), name.to_owned());
        self.offload(move || storage.peek_aside(&name).ok()).await
    }

    /// See [`Storage::image`]. Blocks.
    pub fn image(&self, name: &str) -> std::io::Result<Image> {
        self.storage.image(name)
    }

    pub async fn free_bytes(&self) -> u64 {
        let storage = self.storage.clone();
        self.offload(move || storage.free_bytes()).await
    }

    /// Starts work on a new temporary file, unless the disk has less room than that.
    pub fn with_temporary<T: Send + 'static>(
        &self,
        least_free_bytes: u64,
        work: impl FnOnce(Box<dyn StorageBackend>) -> std::io::Result<T> + Send + 'static,
    ) -> Offloaded<std::io::Result<T>> {
        let storage = self.storage.clone();
        self.offload(move || match storage.free_bytes() < least_free_bytes {
            true => Err(std::io::ErrorKind::StorageFull.into()),
            false => work(storage.temporary()?),
        })
    }

    /// See [`Storage::unsynced`]. Blocks.
    pub fn unsynced(&self, name: &str) -> std::io::Result<Box<dyn StorageBackend>> {
        self.storage.unsynced(name)
    }

    /// Starts work on a file that is never synced. See [`Storage::unsynced`].
    pub fn with_unsynced<T: Send + 'static>(
        &self,
        name: String,
        work: impl FnOnce(Box<dyn StorageBackend>) -> std::io::Result<T> + Send + 'static,
    ) -> Offloaded<std::io::Result<T>> {
        let storage = self.storage.clone();
        self.offload(move || work(storage.unsynced(&name)?))
    }

    /// Starts work on the disk away from the node's event loop. It runs to its end whether or not the
    /// result is awaited.
    pub fn offload<T, F>(&self, work: F) -> Offloaded<T>
    where
        T: Send + 'static,
        F: FnOnce() -> T + Send + 'static,
    {
        Offloaded::start(work, |job| self.storage.run(job))
    }

    /// The same for long work that needs no disk, and so must go on while the disk hangs.
    pub fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Offloaded<T> {
        Offloaded::start(work, |job| self.storage.compute(job))
    }
}

/// A database that its node can run without, and so goes on writing to whatever became of earlier writes.
pub struct ReopeningDatabase {
    disk: Disk,
    name: &'static str,
    format: u32,
    /// `None` after a failure, since redb then refuses every write until it is opened again.
    database: Arc<Mutex<Option<Arc<Database>>>>,
}

impl ReopeningDatabase {
    pub fn new(disk: Disk, name: &'static str, format: u32) -> Self {
        Self { disk, name, format, database: Arc::default() }
    }

    /// As [`Disk::load`]. It is called before any write.
    pub async fn load<T: Send + 'static>(
        &self,
        read: fn(&Database) -> Result<T, redb::Error>,
    ) -> Result<T, DiskError> {
        let (database, value) = self.disk.read(self.name, self.format, read).await?;
        *self.database.lock().unwrap() = database;
        Ok(value)
    }

    /// As [`Disk::set_aside`]. It is followed by another `load`.
    pub async fn set_aside(&self, damage: &DiskError) -> Result<(), DiskError> {
        self.disk.set_aside(self.name, &format!("{damage:?}")).await
    }

    pub fn write(
        &self,
        write: impl FnOnce(&Database) -> Result<(), redb::Error> + Send + 'static,
    ) -> Offloaded<Result<(), DiskError>> {
        let (disk, name, format, held) = (self.disk.clone(), self.name, self.format, self.database.clone());
        self.disk.offload(move || write_held(&mut held.lock().unwrap(), &disk, name, format, write))
    }

    /// For a node that is stopping. It blocks, and gives up if an earlier write is still stuck.
    pub fn write_last(
        &self,
        write: impl FnOnce(&Database) -> Result<(), redb::Error>,
    ) -> Result<(), DiskError> {
        let is_stuck = |_| failed(self.name, std::io::Error::from(std::io::ErrorKind::ResourceBusy).into());
        write_held(
            &mut *self.database.try_lock().map_err(is_stuck)?,
            &self.disk,
            self.name,
            self.format,
            write,
        )
    }
}

fn write_held(
    held: &mut Option<Arc<Database>>,
    disk: &Disk,
    name: &str,
    format: u32,
    write: impl FnOnce(&Database) -> Result<(), redb::Error>,
) -> Result<(), DiskError> {
    let database = held.take().map_or_else(|| disk.open_blocking(name, format), Ok)?;
    // Closing it after a failure can come upon damage too.
    *held =
        Some(guarded(move || write(&database).map(|()| database)).map_err(|source| failed(name, source))?);
    Ok(())
}

fn failed(name: &str, source: redb::Error) -> DiskError {
    DiskError::Database { name: name.to_owned(), source }
}

impl Disk {
    fn open_blocking(&self, name: &str, format: u32) -> Result<Arc<Database>, DiskError> {
        open_with(self.converter, name, format, |builder| self.storage.create(name, builder))
    }

    /// Opens the file `name` as a database of some kind. What is written to it is not kept.
    fn open_in_memory(&self, name: &str, kind: &str, format: u32) -> Result<Arc<Database>, DiskError> {
        open_with(self.converter, kind, format, |builder| over_scratch(builder, self.storage.peek(name)?))
    }
}

fn over_scratch(builder: &Builder, file: Box<dyn StorageBackend>) -> Result<Database, DatabaseError> {
    builder.create_with_backend(Scratch::over(file).map_err(redb::StorageError::from)?)
}

fn open_with(
    converter: Option<Converter>,
    name: &str,
    format: u32,
    create: impl FnOnce(&Builder) -> Result<Database, DatabaseError>,
) -> Result<Arc<Database>, DiskError> {
    let unusable = |source| failed(name, source);
    let open = || {
        let cache_bytes = if name == RULES_CACHE.0 { RULES_CACHE.1 } else { CACHE_BYTES };
        let database = create(Database::builder().set_cache_size(cache_bytes))?;
        Ok((stamp_of(&database)?, database))
    };
    let database = match checking(open).map_err(unusable)? {
        (Some(found), database) if found == format => database,
        (None, database) => checking(|| convert_and_stamp(database, |_| Ok(()), format)).map_err(unusable)?,
        (Some(found), mut database) => {
            let Some(step) = converter.and_then(|converter| (converter.step_for)(name, found)) else {
                // It may be a flipped bit, and not another version.
                checking(move || Ok(database.check_integrity()?)).map_err(unusable)?;
                return Err(DiskError::Format { name: name.to_owned(), found, expected: format });
            };
            tracing::info!("converting the {name} database, which an earlier release wrote");
            guarded(|| convert_and_stamp(database, step, format))
                .map_err(|source| DiskError::Conversion { name: name.to_owned(), source })?
        }
    };
    Ok(Arc::new(database))
}

/// The database's stamp, if it has one.
fn stamp_of(database: &Database) -> Result<Option<u32>, redb::Error> {
    match database.begin_read()?.open_table(FORMAT) {
        Ok(table) => Ok(redb::ReadableTable::get(&table, ())?.map(|stamp| stamp.value())),
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        Err(TableError::Storage(error)) => Err(error.into()),
        // Every version has this table with these types.
        Err(error) => Err(redb::Error::Corrupted(error.to_string())),
    }
}

/// One transaction does both, so a crash or a full disk leaves the database as it was.
fn convert_and_stamp(database: Database, step: Step, format: u32) -> Result<Database, redb::Error> {
    let transaction = database.begin_write()?;
    step(&transaction)?;
    transaction.open_table(FORMAT)?.insert((), format)?;
    transaction.commit()?;
    Ok(database)
}

/// The result of [`Disk::offload`]. It never comes if the node stops before the work has run.
pub struct Offloaded<T>(Option<oneshot::Receiver<T>>);

impl<T> Offloaded<T> {
    fn start(work: impl FnOnce() -> T + Send + 'static, run: impl FnOnce(Job)) -> Self
    where
        T: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        run(Box::new(move || drop(sender.send(work()))));
        Self(Some(receiver))
    }

    /// The result, if the work has ended.
    pub fn try_take(&mut self) -> Option<T> {
        self.0.as_mut()?.try_recv().ok().inspect(|_| self.0 = None)
    }
}

impl<T> Future for Offloaded<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some(receiver) = &mut self.0 else { return Poll::Pending };
        let result = ready!(Pin::new(receiver).poll(context));
        self.0 = None;
        result.map_or(Poll::Pending, Poll::Ready)
    }
}
