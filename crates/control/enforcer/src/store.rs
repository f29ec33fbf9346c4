//! The last committed set, on disk, so that the edge keeps its rules while no controller answers; and the
//! settings of the real edge that the enforcer is bound to, and the pollers that post its counters.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_config::edge::Settings;
use floodwall_model::{Filter, Lineage, Time};
use floodwall_node::{Disk, DiskError, Offloaded, ReopeningDatabase, stamp};
use floodwall_wire::veto::Vetoes;
use ipnet::IpNet;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, TableError, WriteTransaction};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::bequest::Bequest;
use crate::pollers::Roster;

pub(crate) const FORMAT: u32 = 4;
const SAVED: Table = TableDefinition::new("rules");
/// What has changed since, in order.
const CHANGES: TableDefinition<u64, &[u8]> = TableDefinition::new("changes");
/// As JSON.
const BINDING: Table = TableDefinition::new("binding");
const POLLERS: Table = TableDefinition::new("pollers");
/// As JSON, with its lineage.
const BEQUEST: Table = TableDefinition::new("provisional");

type Table = TableDefinition<'static, (), &'static [u8]>;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Saved {
    pub(crate) version: u64,
    /// Each committed filter, and when this edge installed it, if it has.
    pub(crate) filters: Vec<(Filter, Option<Time>)>,
    pub(crate) vetoes: Vetoes,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change {
    /// Only the filters and vetoes that are new.
    pub(crate) put: Saved,
    pub(crate) removed: Vec<IpNet>,
}

/// What the disk had at the start.
pub(crate) struct Found {
    pub(crate) saved: Option<Saved>,
    pub(crate) bound: Option<Settings>,
    pub(crate) roster: Roster,
    pub(crate) bequest: Bequest,
}

#[derive(Clone)]
pub(crate) struct Store(Arc<ReopeningDatabase>, Lineage);

impl Store {
    /// A full or failing disk must not keep an edge from blocking, so only another version's database is an error.
    pub(crate) async fn open(disk: &Disk, lineage: Lineage) -> Result<(Self, Found), DiskError> {
        let file = ReopeningDatabase::new(disk.clone(), "rules", FORMAT);
        let all = |database: &Database| {
            Ok((
                stamp::read(database)?,
                read_rules(database)?,
                read_binding(database)?,
                read(database, POLLERS)?,
                read::<String>(database, BEQUEST)?,
            ))
        };
        let (found, saved, bound, roster, bequest) = match file.load(all).await {
            Err(error @ DiskError::Database { .. }) => {
                tracing::error!(?error, "starting without the saved rules");
                (lineage, None, None, None, None)
            }
            saved => saved?,
        };
        // After a restore the filters stay until the controllers send a set, whatever number that has.
        let saved = saved.map(|saved| {
            if found == lineage { saved } else { Saved { version: 0, vetoes: Vetoes::default(), ..saved } }
        });
        // No controller could open the warrants of another lineage.
        let bequest = bequest.and_then(|json| serde_json::from_str::<(Lineage, _)>(&json).ok());
        let bequest = bequest.filter(|(of, _)| *of == lineage).map(|(_, it)| it).unwrap_or_default();
        Ok((
            Self(Arc::new(file), lineage),
            Found { saved, bound, roster: roster.unwrap_or_default(), bequest },
        ))
    }

    pub(crate) fn save(&self, saved: Saved) -> Offloaded<Result<(), DiskError>> {
        let lineage = self.1;
        self.0.write(move |database| write_rules(database, &saved, lineage))
    }

    /// The disk must have the set that it changes.
    pub(crate) fn save_change(&self, change: Change) -> Offloaded<Result<(), DiskError>> {
        self.0.write(move |database| {
            let transaction = database.begin_write()?;
            let mut changes = transaction.open_table(CHANGES)?;
            let next = changes.last()?.map_or(0, |(last, _)| last.value() + 1);
            changes.insert(next, &*encode(&change))?;
            drop(changes);
            Ok(transaction.commit()?)
        })
    }

    pub(crate) fn save_last(&self, saved: &Saved) -> Result<(), DiskError> {
        self.0.write_last(|database| write_rules(database, saved, self.1))
    }

    pub(crate) fn save_bequest(&self, bequest: Arc<Bequest>) -> Offloaded<Result<(), DiskError>> {
        let lineage = self.1;
        self.0.write(move |database| write_bequest(database, &bequest, lineage))
    }

    pub(crate) fn save_last_bequest(&self, bequest: &Bequest) -> Result<(), DiskError> {
        self.0.write_last(|database| write_bequest(database, bequest, self.1))
    }

    pub(crate) fn save_roster(&self, roster: Roster) -> Offloaded<Result<(), DiskError>> {
        self.0.write(move |database| write(database.begin_write()?, POLLERS, &roster))
    }

    pub(crate) fn save_binding(&self, binding: &Settings) -> Offloaded<Result<(), DiskError>> {
        let json = serde_json::to_string(binding).expect("settings have a JSON form");
        self.0.write(move |database| write(database.begin_write()?, BINDING, &json))
    }
}

fn read_rules(database: &Database) -> Result<Option<Saved>, redb::Error> {
    let Some(mut saved) = read::<Saved>(database, SAVED)? else { return Ok(None) };
    let changes = match database.begin_read()?.open_table(CHANGES) {
        Err(TableError::TableDoesNotExist(_)) => return Ok(Some(saved)),
        table => table?,
    };
    let by_target = |filters: Vec<(Filter, _)>| filters.into_iter().map(|it| (it.0.target, it));
    let mut filters = BTreeMap::from_iter(by_target(saved.filters));
    for entry in changes.iter()? {
        let Change { put, removed } = decode(entry?.1.value())?;
        removed.iter().for_each(|target| drop(filters.remove(target)));
        filters.extend(by_target(put.filters));
        saved.vetoes.apply(put.vetoes);
        saved.version = put.version;
    }
    Ok(Some(Saved { filters: filters.into_values().collect(), ..saved }))
}

fn read_binding(database: &Database) -> Result<Option<Settings>, redb::Error> {
    let Some(json) = read::<String>(database, BINDING)? else { return Ok(None) };
    serde_json::from_str(&json).map_err(|error| redb::Error::Corrupted(error.to_string()))
}

fn read<T: DeserializeOwned>(database: &Database, table: Table) -> Result<Option<T>, redb::Error> {
    match database.begin_read()?.open_table(table) {
        Err(TableError::TableDoesNotExist(_)) => Ok(None),
        table => ReadableTable::get(&table?, ())?.map(|bytes| decode(bytes.value())).transpose(),
    }
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, redb::Error> {
    postcard::from_bytes(bytes).map_err(|error| redb::Error::Corrupted(error.to_string()))
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("all that is saved has a postcard form")
}

fn write_rules(database: &Database, saved: &Saved, lineage: Lineage) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    stamp::write(&transaction, lineage)?;
    transaction.delete_table(CHANGES)?;
    write(transaction, SAVED, saved)
}

fn write_bequest(database: &Database, bequest: &Bequest, lineage: Lineage) -> Result<(), redb::Error> {
    let json = serde_json::to_string(&(lineage, bequest)).expect("filters have a JSON form");
    write(database.begin_write()?, BEQUEST, &json)
}

fn write(transaction: WriteTransaction, table: Table, value: &impl Serialize) -> Result<(), redb::Error> {
    transaction.open_table(table)?.insert((), &*encode(value))?;
    Ok(transaction.commit()?)
}
