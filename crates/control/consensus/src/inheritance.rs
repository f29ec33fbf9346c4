//! The beginning of a log, where an earlier release wrote that.
//!
//! No member can tell by itself how much of its log is committed. So inherited entries and snapshots keep their places,
//! and are replicated, truncated and committed like any others. Only the converter can read them. Until the first command of this
//! release is applied, the state is whatever the converter makes of those that have been applied.

use std::io;

use bytes::Bytes;
use floodwall_node::Disk;
use floodwall_node::seam::Replay;
use openraft::EntryPayload;
use redb::WriteTransaction;
use serde::{Deserialize, Serialize};

use crate::Machine;
use crate::database::{self, Change, Contents};
use crate::types::{Encoded, encode};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inheritance {
    snapshot: Option<Bytes>,
    pub(crate) commands: Vec<Bytes>,
}

/// What a snapshot holds.
#[derive(Serialize, Deserialize)]
pub(crate) enum Image<M> {
    Own(M),
    /// More inherited commands may follow it.
    Inherited(Inheritance),
}

/// See [`Replay`].
trait Replays: FnOnce(Option<&[u8]>, &[Bytes]) -> Result<Vec<u8>, redb::Error> {}

impl<F: FnOnce(Option<&[u8]>, &[Bytes]) -> Result<Vec<u8>, redb::Error>> Replays for F {}

impl Inheritance {
    /// Blocks.
    pub(crate) fn state<M: Machine>(&self, disk: &Disk) -> io::Result<M> {
        self.state_by(|snapshot, commands| disk.replay(snapshot, commands))
    }

    fn state_by<M: Machine>(&self, replay: impl Replays) -> io::Result<M> {
        if self.snapshot.is_none() && self.commands.is_empty() {
            return Ok(M::default());
        }
        decode(&replay(self.snapshot.as_deref(), &self.commands).map_err(io::Error::other)?)
    }
}

impl Contents {
    /// The state after every entry, committed or not. Blocks.
    pub(crate) fn last_state<M: Machine>(&self, disk: &Disk) -> io::Result<M> {
        self.last_state_by(|snapshot, commands| disk.replay(snapshot, commands))
    }

    fn last_state_by<M: Machine>(&self, replay: impl Replays) -> io::Result<M> {
        let (mut inherited, mut own) = (Vec::new(), Vec::new());
        for (_, entry) in self.log.range(self.snapshot_id().map_or(0, |id| id.index + 1)..) {
            match &entry.payload {
                EntryPayload::Normal(Encoded::Inherited(command)) => inherited.push(command.clone()),
                EntryPayload::Normal(Encoded::Own(command)) => own.push(command),
                _ => {}
            }
        }
        let image = self.snapshot.as_ref().map(|(_, bytes)| decode(bytes)).transpose()?;
        let mut state: M = match image.unwrap_or(Image::Inherited(Inheritance::default())) {
            Image::Own(state) => state,
            Image::Inherited(mut inheritance) => {
                inheritance.commands.extend(inherited);
                inheritance.state_by(replay)?
            }
        };
        for command in own {
            let mut command = decode(command)?;
            state.prepare(&mut command);
            state.apply(command);
        }
        Ok(state)
    }
}

/// The state after every entry of a database that no member uses. Blocks.
pub fn read_state<M: Machine>(database: &redb::Database, replay: Replay) -> Result<M, redb::Error> {
    Ok(database::read(database)?.last_state_by(replay)?)
}

/// Marks the snapshot in a member's database as inherited. The converter does the same for the commands first.
pub fn inherit_snapshot(transaction: &WriteTransaction) -> Result<(), redb::Error> {
    let Some((meta, bytes)) = database::read_in(transaction)?.snapshot else { return Ok(()) };
    let image = Image::<()>::Inherited(Inheritance { snapshot: Some(bytes), commands: Vec::new() });
    database::write_in(transaction, &[Change::Snapshot(meta, encode(&image))])
}

pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}
