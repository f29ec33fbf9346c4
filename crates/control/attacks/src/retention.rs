//! How long records are kept. The rule is that of saved minutes, so a restored plan shortens nothing.

use floodwall_model::Plans;
use floodwall_wire::minutes::Retention;
use redb::{Database, Error, ReadableDatabase, ReadableTable, TableDefinition, TableError};

use crate::peers::Attacks;

const RETENTION: TableDefinition<(), (i64, u32)> = TableDefinition::new("retention");

/// Notes what the plans and the other controllers ask for, and returns the days.
pub(crate) async fn follow(attacks: &Attacks, plans: &Plans) -> Option<u32> {
    let retention = floodwall_archive::follow_retention(attacks.retention().await, plans);
    let kept = attacks.on_disk(move |database| raise(database, retention)).await?;
    Some(kept.days.max(plans.newest().policy.retention_days))
}

pub(crate) fn read(database: &Database) -> Result<Retention, Error> {
    let (since, days) = match database.begin_read()?.open_table(RETENTION) {
        Err(TableError::TableDoesNotExist(_)) => Default::default(),
        table => table?.get(())?.map(|held| held.value()).unwrap_or_default(),
    };
    Ok(Retention { since, days })
}

/// Returns the greater of this and the one on disk.
pub(crate) fn raise(database: &Database, retention: Retention) -> Result<Retention, Error> {
    let held = read(database)?;
    if retention > held {
        let transaction = database.begin_write()?;
        transaction.open_table(RETENTION)?.insert((), (retention.since, retention.days))?;
        transaction.commit()?;
    }
    Ok(retention.max(held))
}
