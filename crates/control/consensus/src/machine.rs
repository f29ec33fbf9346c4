//! The replicated state. It lives in memory; the last snapshot and the log rebuild it after a restart.

use std::io;

use bytes::Bytes;
use floodwall_node::Disk;
use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use crate::database::{Change, Contents};
use crate::inheritance::{Image, Inheritance, decode};
use crate::store::{Store, command_bytes};
use crate::types::{Encoded, LogId, SnapshotMeta, Types, encode};

/// State that every member computes alike from the same commands.
pub trait Machine: Clone + Default + Serialize + DeserializeOwned + Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + Sync;
    type Outcome: Serialize + DeserializeOwned + Send;

    /// Does the slow part of the next command's work, while others can still read the state.
    fn prepare(&self, _: &mut Self::Command) {}

    /// Must depend on nothing but `self` and the command.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;
}

pub(crate) type Snapshot = SnapshotOf<Types, Bytes>;

pub(crate) struct Applier<M> {
    state: watch::Sender<M>,
    /// How far `state` has come.
    applied: SnapshotMeta,
    /// `None` once a command of this release has been applied.
    inheritance: Option<Inheritance>,
    store: Store,
    disk: Disk,
}

impl<M: Machine> Applier<M> {
    /// Starts from the stored snapshot, if there is one.
    pub(crate) async fn new(state: watch::Sender<M>, store: Store, disk: Disk) -> io::Result<Self> {
        let snapshot = store.contents().snapshot.clone();
        let mut applier = Self {
            state,
            applied: SnapshotMeta::default(),
            inheritance: Some(Inheritance::default()),
            store,
            disk,
        };
        if let Some((meta, bytes)) = snapshot {
            applier.restore(meta, bytes).await?;
        }
        Ok(applier)
    }

    async fn restore(&mut self, meta: SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        self.inheritance = None;
        match self.disk.offload(move || decode(&bytes)).await? {
            Image::Own(state) => drop(self.state.send_replace(state)),
            Image::Inherited(inheritance) => self.inherit(inheritance).await?,
        }
        self.applied = meta;
        Ok(())
    }

    async fn inherit(&mut self, inheritance: Inheritance) -> io::Result<()> {
        let (inheritance, disk) = (self.inheritance.insert(inheritance).clone(), self.disk.clone());
        self.state.send_replace(self.disk.compute(move || inheritance.state(&disk)).await?);
        Ok(())
    }

    /// The converter starts from the beginning each time, so a run of inherited commands is applied at once.
    async fn apply_inherited(&mut self, commands: &mut Vec<Bytes>) -> io::Result<()> {
        if commands.is_empty() {
            return Ok(());
        }
        let mut inheritance = self
            .inheritance
            .take()
            .ok_or_else(|| io::Error::other("an inherited command follows a later one"))?;
        inheritance.commands.append(commands);
        self.inherit(inheritance).await
    }
}

impl<M: Machine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.applied.last_log_id, self.applied.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut inherited = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut outcome = None;
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Encoded::Inherited(command)) => inherited.push(command),
                EntryPayload::Normal(Encoded::Own(command)) => {
                    self.apply_inherited(&mut inherited).await?;
                    self.inheritance = None;
                    let mut command = decode(&command)?;
                    self.state.borrow().prepare(&mut command);
                    self.state.send_modify(|state| outcome = Some(encode(&state.apply(command))));
                }
                EntryPayload::Membership(membership) => {
                    self.applied.last_membership = StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            self.applied.last_log_id = Some(entry.log_id);
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        self.apply_inherited(&mut inherited).await
    }

    /// Commits wait while a snapshot is written. So a large one is not replaced until the log has grown to match it.
    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<Self> {
        if force || is_outgrown(&self.store.contents()) {
            Some(self.get_snapshot_builder().await)
        } else {
            None
        }
    }

    /// A copy that stands still while the original goes on.
    async fn get_snapshot_builder(&mut self) -> Self {
        Self {
            state: watch::Sender::new(self.state.borrow().clone()),
            applied: self.applied.clone(),
            inheritance: self.inheritance.clone(),
            store: self.store.clone(),
            disk: self.disk.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        self.restore(meta.clone(), bytes.clone()).await?;
        self.store.write(|contents| unless_older(contents, meta, &bytes)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.store.contents().snapshot.clone().map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl<M: Machine> RaftSnapshotBuilder<Types> for Applier<M> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let (state, inheritance) = (self.state.clone(), self.inheritance.clone());
        let image = move || encode(&inheritance.map_or(Image::Own(&*state.borrow()), Image::Inherited));
        let bytes = self.disk.offload(image).await;
        self.store.write(|contents| unless_older(contents, &self.applied, &bytes)).await?;
        Ok(Snapshot { meta: self.applied.clone(), snapshot: bytes })
    }
}

fn is_outgrown(contents: &Contents) -> bool {
    /// What it costs to keep and replay an entry, however short, in bytes of snapshot.
    const ENTRY_BYTES: usize = 8 << 10;
    let since = contents.log.range(contents.snapshot_id().map_or(0, |id| id.index + 1)..);
    let grown: usize = since.map(|(_, entry)| ENTRY_BYTES + command_bytes(entry)).sum();
    contents.snapshot.as_ref().is_none_or(|(_, bytes)| grown >= bytes.len())
}

/// The leader's snapshot can arrive while an older one is being built here.
fn unless_older(contents: &Contents, meta: &SnapshotMeta, bytes: &Bytes) -> Vec<Change> {
    let newer = meta.last_log_id >= contents.snapshot_id();
    newer.then(|| Change::Snapshot(meta.clone(), bytes.clone())).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use floodwall_fakes::{World, member};
    use floodwall_model::Role;
    use floodwall_node::Env;
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tokio::task::JoinSet;

    use super::*;
    use crate::types::Runtime;

    impl Machine for () {
        type Command = ();
        type Outcome = ();

        fn apply(&mut self, (): ()) {}
    }

    struct Builder;

    type Running = (World, JoinSet<()>);

    impl StoreBuilder<Types, Store, Applier<()>, Running> for Builder {
        async fn build(&self) -> Result<(Running, Store, Applier<()>), StorageError<Types>> {
            let world = World::new(0, vec![member("a", Role::Controller, None)]);
            let Env { disk, .. } = world.env("a");
            let (store, writer) = Store::open(disk.clone()).await.unwrap();
            let mut writing = JoinSet::new();
            writing.spawn(writer.run(|_| async {}));
            let applier = Applier::new(watch::Sender::default(), store.clone(), disk).await.unwrap();
            Ok(((world, writing), store, applier))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn log_and_state_machine_pass_the_storage_suite_of_openraft() {
        Runtime::scope(0, Suite::test_all(Builder)).await.unwrap();
    }
}
