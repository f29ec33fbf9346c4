//! Takes over the records of the folder that a backup has replaced, which may be the only copy of the newer ones.

use std::sync::Arc;
use std::time::Duration;

use redb::{Database, Error};

use crate::copying::{batches, ended_since};
use crate::peers::Attacks;
use crate::{retention, store, watch};

/// The name under which the operator puts the replaced folder's file beside the backup's.
pub(crate) const NAME: &str = "attacks-newer";
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(crate) async fn take_over(attacks: &Attacks) {
    while try_once(attacks).await.is_none() {
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

async fn try_once(attacks: &Attacks) -> Option<()> {
    let newer = match attacks.disk.peek(NAME, store::FORMAT, Ok).await {
        Ok(newer) => newer,
        Err(error) if error.is_absence() => return Some(()),
        Err(error) => {
            tracing::error!(?error, "not ready until {NAME}.redb can be read, or has been removed");
            return None;
        }
    };
    // Its damage is not that of this controller's own file.
    let outcome = attacks.on_disk(move |own| Ok(floodwall_node::guarded(|| merge(newer, own)))).await?;
    outcome.inspect_err(|error| tracing::error!(%error, "not ready until {NAME}.redb has been merged")).ok()
}

fn merge(newer: Arc<Database>, own: &Database) -> Result<(), Error> {
    retention::raise(own, retention::read(&newer)?)?;
    let mut search = ended_since(None);
    loop {
        let (heads, _) = store::heads(&newer, &search, usize::MAX)?;
        let Some(last) = heads.last() else { return watch::add(own, watch::read(&newer)?) };
        search.before = Some(last.key());
        for parts in batches(&heads, 0) {
            let records = parts.iter().map(|(id, at, steps)| store::get_begun(&newer, id, *at, steps, None));
            store::merge(own, records.filter_map(Result::transpose).collect::<Result<_, _>>()?)?;
        }
    }
}
