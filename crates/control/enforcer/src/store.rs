//! The last committed set, on disk, so that the edge keeps its rules while no controller answers; and the
//! enforcer's binding to its edge.

use std::sync::Arc;

use floodwall_model::{Filter, Time};
use floodwall_node::{Disk, DiskError, Offloaded, ReopeningDatabase};
use floodwall_wire::veto::Vetoes;
use redb::{Database, ReadableDatabase, TableDefinition, TableError};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::binding::Binding;

const FORMAT: u32 = 2;
const SAVED: Table = TableDefinition::new("rules");
/// What a FlowSpec edge had room for, which a GoBGP that restarts with the enforcer cannot tell.
const FITTED: Table = TableDefinition::new("fitted");
/// As JSON.
const BINDING: Table = TableDefinition::new("binding");

type Table = TableDefinition<'static, (), &'static [u8]>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) version: u64,
    /// Each committed filter, and when this edge installed it, if it has.
    pub(crate) filters: Vec<(Filter, Option<Time>)>,
    pub(crate) vetoes: Vetoes,
    /// It has a table of its own.
    #[serde(skip)]
    pub(crate) fitted: Vec<Filter>,
}

#[derive(Clone)]
pub(crate) struct Store(Arc<ReopeningDatabase>);

impl Store {
    /// A full or failing disk must not keep an edge from blocking, so only another version's database is an error.
    pub(crate) async fn open(disk: &Disk) -> Result<(Self, Option<Saved>, Binding), DiskError> {
        let file = ReopeningDatabase::new(disk.clone(), "rules", FORMAT);
        let both = |database: &Database| Ok((read_rules(database)?, read_binding(database)?));
        let (saved, binding) = match file.load(both).await {
            Err(error @ DiskError::Database { .. }) => {
                tracing::error!(?error, "starting without the saved rules");
                (None, Binding::default())
            }
            saved => saved?,
        };
        Ok((Self(Arc::new(file)), saved, binding))
    }

    pub(crate) fn save(&self, saved: Saved) -> Offloaded<Result<(), DiskError>> {
        self.0.write(move |database| write_rules(database, &saved))
    }

    pub(crate) fn save_last(&self, saved: &Saved) -> Result<(), DiskError> {
        self.0.write_last(|database| write_rules(database, saved))
    }

    pub(crate) fn save_binding(&self, binding: &Binding) -> Offloaded<Result<(), DiskError>> {
        let json = serde_json::to_string(binding).expect("settings have a JSON form");
        self.0.write(move |database| write(database, [(BINDING, bytes(&json))]))
    }
}

fn read_rules(database: &Database) -> Result<Option<Saved>, redb::Error> {
    let fitted = read(database, FITTED)?.unwrap_or_default();
    Ok(read(database, SAVED)?.map(|saved| Saved { fitted, ..saved }))
}

fn write_rules(database: &Database, saved: &Saved) -> Result<(), redb::Error> {
    write(database, [(SAVED, bytes(saved)), (FITTED, bytes(&saved.fitted))])
}

fn read_binding(database: &Database) -> Result<Binding, redb::Error> {
    let Some(json) = read::<String>(database, BINDING)? else { return Ok(Binding::default()) };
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

fn bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("all that is saved has a postcard form")
}

fn write(database: &Database, tables: impl IntoIterator<Item = (Table, Vec<u8>)>) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    for (table, bytes) in tables {
        transaction.open_table(table)?.insert((), &*bytes)?;
    }
    Ok(transaction.commit()?)
}
