//! The last committed set, on disk, so that the edge keeps its rules while no controller answers; and the
//! settings of the real edge that the enforcer is bound to, and the pollers that post its counters.

use std::sync::Arc;

use floodwall_config::edge::Settings;
use floodwall_model::{Filter, Lineage, Time};
use floodwall_node::{Disk, DiskError, Offloaded, ReopeningDatabase, stamp};
use floodwall_wire::veto::Vetoes;
use redb::{Database, ReadableDatabase, TableDefinition, TableError, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::pollers::Roster;

pub(crate) const FORMAT: u32 = 4;
const SAVED: Table = TableDefinition::new("rules");
/// As JSON.
const BINDING: Table = TableDefinition::new("binding");
const POLLERS: Table = TableDefinition::new("pollers");

type Table = TableDefinition<'static, (), &'static [u8]>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) version: u64,
    /// Each committed filter, and when this edge installed it, if it has.
    pub(crate) filters: Vec<(Filter, Option<Time>)>,
    pub(crate) vetoes: Vetoes,
}

#[derive(Clone)]
pub(crate) struct Store(Arc<ReopeningDatabase>, Lineage);

impl Store {
    /// A full or failing disk must not keep an edge from blocking, so only another version's database is an error.
    pub(crate) async fn open(
        disk: &Disk,
        lineage: Lineage,
    ) -> Result<(Self, Option<Saved>, Option<Settings>, Roster), DiskError> {
        let file = ReopeningDatabase::new(disk.clone(), "rules", FORMAT);
        let all = |database: &Database| {
            Ok((
                stamp::read(database)?,
                read(database, SAVED)?,
                read_binding(database)?,
                read(database, POLLERS)?,
            ))
        };
        let (found, saved, binding, roster) = match file.load(all).await {
            Err(error @ DiskError::Database { .. }) => {
                tracing::error!(?error, "starting without the saved rules");
                (lineage, None, None, None)
            }
            saved => saved?,
        };
        // After a restore the filters stay until the controllers send a set, whatever number that has.
        let saved = saved.map(|saved| {
            if found == lineage { saved } else { Saved { version: 0, vetoes: Vetoes::default(), ..saved } }
        });
        Ok((Self(Arc::new(file), lineage), saved, binding, roster.unwrap_or_default()))
    }

    pub(crate) fn save(&self, saved: Saved) -> Offloaded<Result<(), DiskError>> {
        let lineage = self.1;
        self.0.write(move |database| write_rules(database, &saved, lineage))
    }

    pub(crate) fn save_last(&self, saved: &Saved) -> Result<(), DiskError> {
        self.0.write_last(|database| write_rules(database, saved, self.1))
    }

    pub(crate) fn save_roster(&self, roster: Roster) -> Offloaded<Result<(), DiskError>> {
        self.0.write(move |database| write(database.begin_write()?, POLLERS, &roster))
    }

    pub(crate) fn save_binding(&self, binding: &Settings) -> Offloaded<Result<(), DiskError>> {
        let json = serde_json::to_string(binding).expect("settings have a JSON form");
        self.0.write(move |database| write(database.begin_write()?, BINDING, &json))
    }
}

fn read_binding(database: &Database) -> Result<Option<Settings>, redb::Error> {
    let Some(json) = read::<String>(database, BINDING)? else { return Ok(None) };
    serde_json::from_str(&json).map_err(|error| redb::Error::Corrupted(error.to_string()))
}

fn read<T: DeserializeOwned>(database: &Database, table: Table) -> Result<Option<T>, redb::Error> {
    let bytes = match database.begin_read()?.open_table(table) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(None),
        table => redb::ReadableTable::get(&table?, ())?.map(|bytes| bytes.value().to_vec()),
    };
    let saved = bytes.map(|bytes| postcard::from_bytes(&bytes)).transpose();
    saved.map_err(|error| redb::Error::Corrupted(error.to_string()))
}

fn write_rules(database: &Database, saved: &Saved, lineage: Lineage) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    stamp::write(&transaction, lineage)?;
    write(transaction, SAVED, saved)
}

fn write(transaction: WriteTransaction, table: Table, value: &impl Serialize) -> Result<(), redb::Error> {
    let bytes = postcard::to_stdvec(value).expect("all that is saved has a postcard form");
    transaction.open_table(table)?.insert((), &*bytes)?;
    Ok(transaction.commit()?)
}
