//! The Raft log.
//!
//! A change is visible in memory at once, and then passes two stages. The first syncs all that has queued
//! in one transaction. The second has the resulting mark witnessed. Only then is Raft told that the change
//! is durable, so a member never votes or acknowledges on the strength of its own disk alone.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use floodwall_model::NodeName;
use floodwall_node::{Disk, DiskError};
use floodwall_wire::consensus::Mark;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use redb::Database;
use tokio::sync::{mpsc, oneshot};

use crate::database::{self, Change, Contents};
use crate::types::{ELECTION_MIN_MS, Entry, LogId, Types, Vote};

/// One message to a follower takes no further entry once it holds this much.
const MESSAGE_BYTES: usize = 1 << 20;
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// Who waits for a write, and for how much.
enum Waiter {
    Synced(oneshot::Sender<()>),
    Witnessed(oneshot::Sender<()>),
    Raft(IOFlushed<Types>),
}

struct Write {
    changes: Vec<Change>,
    /// The member's mark after them.
    mark: Mark,
    waiter: Waiter,
}

#[derive(Clone)]
pub(crate) struct Store {
    contents: Arc<Mutex<Contents>>,
    /// Bounded by those who wait: Raft's own queues, and the requests being served.
    writes: mpsc::UnboundedSender<Write>,
    is_failing: Arc<AtomicBool>,
    was_slow: Arc<AtomicBool>,
}

/// The two stages. Nothing becomes durable unless [`Writer::run`] is polled.
pub(crate) struct Writer {
    disk: Disk,
    database: Option<Arc<Database>>,
    /// What the database holds once the write in hand is done. It shares its entries with the store.
    written: Contents,
    writes: mpsc::UnboundedReceiver<Write>,
    is_failing: Arc<AtomicBool>,
    was_slow: Arc<AtomicBool>,
}

impl Store {
    pub(crate) async fn open(disk: Disk) -> Result<(Self, Writer), DiskError> {
        // Losing a damaged log is as safe as losing any disk: the member rejoins before it votes.
        let (database, contents) = disk.read(database::NAME, database::FORMAT, database::read).await?;
        let (sender, writes) = mpsc::unbounded_channel();
        let (written, is_failing) = (contents.clone(), Arc::<AtomicBool>::default());
        let was_slow = Arc::<AtomicBool>::default();
        let store = Self {
            contents: Arc::new(Mutex::new(contents)),
            writes: sender,
            is_failing: is_failing.clone(),
            was_slow: was_slow.clone(),
        };
        Ok((store, Writer { disk, database, written, writes, is_failing, was_slow }))
    }

    /// Whether the disk has refused the write in hand.
    pub(crate) fn is_failing(&self) -> bool {
        self.is_failing.load(Ordering::Relaxed)
    }

    /// Whether the last sync took so long that a vote's would outlast its election.
    pub(crate) fn was_slow(&self) -> bool {
        self.was_slow.load(Ordering::Relaxed)
    }

    pub(crate) fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Makes the changes that `decide` returns, and waits until they are synced and witnessed.
    pub(crate) async fn write(&self, decide: impl FnOnce(&Contents) -> Vec<Change>) -> io::Result<()> {
        let (sender, done) = oneshot::channel();
        self.submit(decide, Waiter::Witnessed(sender));
        done.await.map_err(io::Error::other)
    }

    /// Witnesses another controller's mark. It waits for no witness in turn, or two members could wait for
    /// each other.
    pub(crate) async fn note(&self, controller: NodeName, mark: Mark) -> io::Result<()> {
        let (sender, done) = oneshot::channel();
        let decide = |contents: &Contents| {
            let mut noted = contents.noted.clone();
            noted.entry(controller).and_modify(|held| *held = held.join(mark)).or_insert(mark);
            vec![Change::Noted(noted)]
        };
        self.submit(decide, Waiter::Synced(sender));
        done.await.map_err(io::Error::other)
    }

    fn submit(&self, decide: impl FnOnce(&Contents) -> Vec<Change>, waiter: Waiter) {
        let mut contents = self.contents();
        let changes = decide(&contents);
        changes.iter().cloned().for_each(|change| contents.apply(change));
        // If the writer is gone the member is stopping, and dropping the waiter says so.
        let _ = self.writes.send(Write { changes, mark: contents.mark(), waiter });
    }
}

impl Writer {
    /// `attest` returns once a mark is witnessed.
    pub(crate) async fn run<F: Future<Output = ()>>(mut self, attest: impl Fn(Mark) -> F) {
        let (synced, mut unwitnessed) = mpsc::unbounded_channel();
        let sync = async move {
            let mut batch = Vec::new();
            while self.writes.recv_many(&mut batch, usize::MAX).await > 0 {
                self.sync(batch.iter_mut().flat_map(|write| write.changes.drain(..)).collect()).await;
                for Write { mark, waiter, .. } in batch.drain(..) {
                    match waiter {
                        Waiter::Synced(_) => waiter.finish(),
                        _ => drop(synced.send((mark, waiter))),
                    }
                }
            }
        };
        let witness = async move {
            let mut batch = Vec::new();
            while unwitnessed.recv_many(&mut batch, usize::MAX).await > 0 {
                attest(batch.iter().fold(Mark::default(), |all, (mark, _)| all.join(*mark))).await;
                batch.drain(..).for_each(|(_, waiter)| waiter.finish());
            }
        };
        tokio::join!(sync, witness);
    }

    /// Tries until it works. A member with a full or failing disk acknowledges nothing, but still serves.
    ///
    /// After a failure everything is written. An operator may have deleted the file to make room, and the changes
    /// alone would then leave a log with no beginning.
    async fn sync(&mut self, mut changes: Arc<[Change]>) {
        changes.iter().cloned().for_each(|change| self.written.apply(change));
        let began = tokio::time::Instant::now();
        while let Err(error) = self.try_sync(changes).await {
            tracing::error!(?error, "cannot write the Raft log; trying again");
            self.is_failing.store(true, Ordering::Relaxed);
            tokio::time::sleep(RETRY_AFTER).await;
            changes = self.written.as_changes().into();
        }
        self.is_failing.store(false, Ordering::Relaxed);
        self.was_slow.store(began.elapsed().as_millis() >= ELECTION_MIN_MS.into(), Ordering::Relaxed);
    }

    async fn try_sync(&mut self, changes: Arc<[Change]>) -> Result<(), DiskError> {
        // redb refuses every write after a failed one until it is opened again.
        let database = match self.database.take() {
            Some(database) => database,
            None => self.disk.open(database::NAME, database::FORMAT).await?,
        };
        let written = self.disk.offload(move || database::write(&database, &changes).map(|()| database));
        self.database = Some(written.await.map_err(failed)?);
        Ok(())
    }
}

fn failed(source: redb::Error) -> DiskError {
    DiskError::Database { name: database::NAME.into(), source }
}

impl Waiter {
    fn finish(self) {
        match self {
            Self::Synced(sender) | Self::Witnessed(sender) => sender.send(()).unwrap_or(()),
            Self::Raft(callback) => callback.io_completed(Ok(())),
        }
    }
}

pub(crate) fn command_bytes(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(command) => command.len(),
        _ => 0,
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.contents().log.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let room = bytes < MESSAGE_BYTES;
            bytes += command_bytes(entry);
            room
        };
        Ok(self.contents().log.range(start..end).map(|(_, entry)| entry).take_while(fits).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents().vote)
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents();
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: contents.last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(|_| vec![Change::Vote(*vote)]).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.submit(|_| vec![Change::Append(entries.into_iter().collect())], Waiter::Raft(callback));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(|_| vec![Change::Truncate(last.map_or(0, |id| id.index + 1))]).await
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        // Nothing rests on a purge, so Raft need not stand still for it.
        self.submit(|_| vec![Change::Purge(through)], Waiter::Synced(oneshot::channel().0));
        Ok(())
    }
}
