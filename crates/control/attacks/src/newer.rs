//! Merges the records that a restore has left beside this controller's, which may be the only copy of some.

use std::sync::Arc;
use std::time::Duration;

use floodwall_node::{DiskError, Offer, Pages, guarded};
use redb::{Database, Error};

use crate::copying::{batches, ended_since};
use crate::peers::Attacks;
use crate::{retention, salvage, store, watch};

const RETRY_AFTER: Duration = Duration::from_secs(10);

/// It waits only for this controller's own disk.
pub(crate) async fn take_over(attacks: &Attacks) {
    for offer in attacks.disk.offers(store::NAME, store::FORMAT).await {
        let try_once = |offer: Offer| attacks.on_disk(move |own| take(&offer, own));
        while try_once(offer.clone()).await.is_none() {
            tracing::error!("not ready until the records that a restore has left can be saved");
            tokio::time::sleep(RETRY_AFTER).await;
        }
    }
}

/// An error is that of `own`.
fn take(offer: &Offer, own: &Database) -> Result<(), Error> {
    let (fault, has_known_format) = match offer.open() {
        Ok(newer) => (guarded(|| merge(newer, own)).err().map(|error| error.to_string()), true),
        Err(error) => (Some(format!("{error:?}")), !matches!(error, DiskError::Format { .. })),
    };
    if let Some(file) = offer.file().filter(|_| fault.is_some() && has_known_format) {
        salvage::take_over(own, Pages::new(file))?;
    }
    offer.end(fault);
    Ok(())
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
