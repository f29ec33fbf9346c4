//! A node's cache of plans.

use floodwall_node::seam::encode_plan;
use redb::WriteTransaction;
use xxhash_rust::xxh3::xxh3_64;

use crate::tables::{Result, decode, open};
use crate::to_v060;
use crate::unchanged::by_position;

/// A plan is cached under the digest of its bytes. It gets the bytes that the controllers give it, so no node fetches it again.
pub(crate) fn convert_cache(transaction: &WriteTransaction) -> Result {
    let (mut table, mut plans) = (open::<u64>(transaction, "plans")?, Vec::new());
    while let Some((digest, bytes)) = table.pop_first()? {
        if xxh3_64(bytes.value()) == digest.value() {
            let plan = to_v060::plan::plan(&decode(&zstd::decode_all(bytes.value())?)?);
            plans.push(encode_plan(&by_position(&plan)));
        }
    }
    plans.iter().try_for_each(|bytes| Ok(table.insert(xxh3_64(bytes), &**bytes).map(drop)?))
}
