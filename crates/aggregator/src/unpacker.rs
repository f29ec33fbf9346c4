//! Decodes the windows that siblings send, away from the thread that detects floods.
//!
//! A restarted replica is sent over a hundred, each tens of milliseconds of work on a busy shard. They are decoded
//! by one job at a time, so that they take at most one core.

use std::collections::BTreeMap;

use bytes::Bytes;
use floodwall_model::{Epoch, NodeName};
use floodwall_node::{Disk, Offloaded};
use floodwall_sketch::{Frozen, Summary};
use floodwall_wire::replica::WindowCopy;

/// A sibling's window, with its counts as they came or as they are kept.
#[derive(Debug)]
pub struct Received<Counts> {
    pub(crate) from: NodeName,
    pub(crate) epoch: Epoch,
    pub(crate) copy: WindowCopy,
    pub(crate) counts: Counts,
}

/// The counts are `None` if they were malformed.
pub type Unpacked = Received<Option<Frozen>>;

impl Received<Bytes> {
    pub fn unpack(self) -> Unpacked {
        let Self { from, epoch, copy, counts } = self;
        Received { from, epoch, copy, counts: Summary::decode(&counts).ok().as_ref().map(Frozen::new) }
    }
}

pub(crate) struct Unpacker {
    disk: Disk,
    /// At most one copy of each window, and only of those that were asked for.
    waiting: BTreeMap<Epoch, Received<Bytes>>,
    job: Option<Offloaded<Vec<Unpacked>>>,
}

impl Unpacker {
    pub(crate) fn new(disk: Disk) -> Self {
        Self { disk, waiting: BTreeMap::new(), job: None }
    }

    pub(crate) fn push(&mut self, received: Received<Bytes>) {
        self.waiting.insert(received.epoch, received);
    }

    /// The next windows that are ready. Dropping the future loses nothing.
    pub(crate) async fn next(&mut self) -> Vec<Unpacked> {
        if self.job.is_none() && !self.waiting.is_empty() {
            let batch = std::mem::take(&mut self.waiting);
            self.job = Some(self.disk.offload(move || batch.into_values().map(Received::unpack).collect()));
        }
        let Some(job) = &mut self.job else { return std::future::pending().await };
        let unpacked = job.await;
        self.job = None;
        unpacked
    }
}
