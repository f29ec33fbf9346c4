//! Bringing the files that a controller started with before the cluster.

use std::time::Duration;

use floodwall_model::{Plan, Time};
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::state::{Change, Draft};

/// How long a controller with edited files waits for the others to start with them too.
const OTHERS_START_WITHIN: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// A controller's configuration and customer files.
#[derive(Clone, Debug)]
pub struct Files {
    /// Its version and first window are ignored.
    pub plan: Plan,
    /// When any of them last changed, by this machine's wall clock.
    pub written_at: Time,
}

/// Returns once the controller has caught up and its files have had their say. Says whether they were news.
pub(crate) async fn report(handle: &Handle, written_at: Time) -> bool {
    let shared = &handle.0;
    let (consensus, me) = (&shared.consensus, &shared.me);
    let plan = shared.configured.clone();
    let draft = shared.disk.offload(move || Draft::new(Plan::clone(&plan), written_at));
    while consensus.barrier().await.is_err() || !shared.clock.is_synced() {
        sleep(RETRY_AFTER).await;
    }
    let mut draft = draft.await;
    let clock_error_ms = shared.roster.get(me).map_or(0, |health| health.clock_error_ms);
    draft.source.written_at = written_at.plus_ms(-clock_error_ms).min(handle.now());

    let objection = consensus.charter().and_then(|charter| charter.objection(&shared.configured));
    if let Some(why) = &objection {
        tracing::error!("the configuration is not used: {why}");
    }
    let mut state = consensus.state();
    let is_news = objection.is_none() && state.borrow().is_news(draft.source);
    if is_news || state.borrow().has_edit_from(me) {
        let change = || Change::Files(me.clone(), is_news.then(|| Box::new(draft.clone())));
        while handle.propose(change()).await.is_err() || consensus.barrier().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
        drop(timeout(OTHERS_START_WITHIN, state.wait_for(|state| !state.has_edit_from(me))).await);
    }
    drop(state.wait_for(|state| state.plans.is_some()).await);
    if state.borrow().differs_from(draft.source) {
        tracing::warn!(
            "this controller's files differ from the cluster's plan, which stands; `floodwall reload` applies \
             them, as does starting every controller with them"
        );
    }
    is_news
}
