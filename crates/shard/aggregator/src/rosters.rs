//! Keeps what each collector last knew of its exporters, and passes it on.
//!
//! A collector that returns learns from the others' rosters which sampling rates have changed meanwhile. Those collectors and every
//! replica may have restarted too, so the rosters are saved. A replica whose disk fails says so and keeps them in memory.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use floodwall_model::NodeName;
use floodwall_node::{Disk, Net, ReopeningDatabase};
use floodwall_wire::Message;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError};
use tokio::sync::watch;
use tokio::task::JoinSet;

const FORMAT: u32 = 2;
const ROSTERS: TableDefinition<&str, &[u8]> = TableDefinition::new("rosters");

type ByCollector = BTreeMap<NodeName, Bytes>;

pub(crate) struct Rosters {
    all: watch::Sender<ByCollector>,
    /// The collectors that have sent one since this replica started.
    heard: BTreeSet<NodeName>,
    /// Ends when it is dropped.
    _saver: JoinSet<()>,
}

impl Rosters {
    pub(crate) async fn open(disk: Disk) -> Self {
        let file = ReopeningDatabase::new(disk, "rosters", FORMAT);
        let (all, mut changes) =
            watch::channel(file.load(read).await.inspect_err(|error| warn(error)).unwrap_or_default());
        let mut saver = JoinSet::new();
        saver.spawn(async move {
            while changes.changed().await.is_ok() {
                let all = changes.borrow_and_update().clone();
                drop(
                    file.write(move |database| write(database, &all)).await.inspect_err(|error| warn(error)),
                );
            }
        });
        Self { all, heard: BTreeSet::new(), _saver: saver }
    }

    pub(crate) fn handle_roster(&mut self, collector: NodeName, roster: Bytes, net: &Net) {
        let passed = Message::PassedRoster(collector.clone(), roster.clone());
        for other in self.all.borrow().keys().filter(|other| **other != collector) {
            net.send(other, &passed);
        }
        self.heard.insert(collector.clone());
        self.all.send_modify(|all| _ = all.insert(collector, roster));
    }

    /// One from the disk may be of any age, so it confirms no rate. It can only outdate one, as another collector's does.
    pub(crate) fn handle_collector_up(&self, collector: &NodeName, net: &Net) {
        let mut others = self.all.borrow().clone();
        let own = self.heard.get(collector).and_then(|name| others.remove(name)).unwrap_or_default();
        // It may have been cut off while they were passed on.
        for (other, roster) in others.iter().filter(|(other, _)| *other != collector) {
            net.send(collector, &Message::PassedRoster(other.clone(), roster.clone()));
        }
        let stored = others.get(collector).cloned().unwrap_or_default();
        net.send(collector, &Message::Rosters { own, stored, others: others.into_values().collect() });
    }
}

fn warn(error: &(dyn std::error::Error + 'static)) {
    tracing::warn!(error, "this replica will not remember the routers' sampling rates after a restart");
}

fn read(database: &Database) -> Result<ByCollector, redb::Error> {
    let table = match database.begin_read()?.open_table(ROSTERS) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(ByCollector::new()),
        table => table?,
    };
    let entries = table.iter()?;
    entries
        .map(|entry| Ok(entry.map(|(name, it)| (name.value().into(), Bytes::copy_from_slice(it.value())))?))
        .collect()
}

fn write(database: &Database, all: &ByCollector) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    {
        let mut table = transaction.open_table(ROSTERS)?;
        for (name, roster) in all {
            table.insert(&**name, &**roster)?;
        }
    }
    Ok(transaction.commit()?)
}
