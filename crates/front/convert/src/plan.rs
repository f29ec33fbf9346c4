//! Today's plans, and a node's cache of them.

use floodwall_model::{Plan, Row};
use floodwall_node::seam::encode_plan;
use redb::WriteTransaction;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::{Result, decode, open};
use crate::unchanged::same;
use crate::v070::model as old;

pub(crate) fn plan(old: &old::Plan) -> Plan {
    let old::Plan { version, from, shards, customers, members, policy } = old;
    let rows = Vec::from_iter(customers.rows().chunks(1000).flat_map(|rows| same::<Vec<Row>>(&rows)));
    let (version, from, shards, members, policy) = (*version, *from, *shards, same(members), same(policy));
    let mut plan = Plan { version, from, customers: rows.into(), shards, members, policy };
    plan.move_rows(same::<Vec<_>>(&customers.places));
    plan.with_history(same(&customers.recounts), same(&customers.eras))
}

/// A plan is cached under the digest of its bytes. It gets the bytes that the controllers give it, so no node fetches it again.
pub(crate) fn convert_cache<T: DeserializeOwned>(
    transaction: &WriteTransaction,
    to_v070: fn(&T) -> old::Plan,
) -> Result {
    let (mut table, mut plans) = (open::<u64>(transaction, "plans")?, Vec::new());
    while let Some((digest, bytes)) = table.pop_first()? {
        if xxh3_64(bytes.value()) == digest.value() {
            plans.push(encode_plan(&plan(&to_v070(&decode(&zstd::decode_all(bytes.value())?)?))));
        }
    }
    plans.iter().try_for_each(|bytes| Ok(table.insert(xxh3_64(bytes), &**bytes).map(drop)?))
}
