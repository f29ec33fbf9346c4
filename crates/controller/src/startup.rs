//! Tells the cluster which files a controller has started with.

use std::time::Duration;

use floodwall_model::Plan;
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::files::{Base, Draft, Files, PackedTexts, Route};
use crate::plans::Found;
use crate::state::Change;

/// How long a controller with edited files waits for the others to start with them too.
const OTHERS_START_WITHIN: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Returns once the controller has caught up and its files have had their say. Says whether they were news.
pub(crate) async fn report(handle: &Handle, base: Base, texts: Option<PackedTexts>) -> bool {
    let shared = &handle.0;
    let (consensus, me) = (&shared.consensus, &shared.me);
    let plan = shared.configured.clone();
    let draft = shared
        .disk
        .offload(move || Draft::new(Files { plan: Plan::clone(&plan), base, texts }, Route::Start));
    while consensus.barrier().await.is_err() || !shared.clock.is_synced() {
        sleep(RETRY_AFTER).await;
    }
    let draft = draft.await;
    let digest = draft.digest;
    let objection = consensus.charter().and_then(|charter| charter.objection(&shared.configured));
    if let Some(why) = &objection {
        tracing::error!("the configuration is not used: {why}");
    }

    let mut state = consensus.state();
    let (found, is_news, is_noted) = {
        let registry = &state.borrow().registry;
        let is_news = objection.is_none() && !registry.holds(digest) && registry.accepts(base);
        let found = if is_news || registry.holds(digest) && registry.revision().is_none() {
            Found::Draft(Box::new(draft))
        } else if base == Base::Digest(digest) || registry.revisions().any(|past| past.digest == digest) {
            Found::Known
        } else {
            Found::Unusable
        };
        (found, is_news, registry.edits.contains_key(me) || registry.ignored.contains(me))
    };
    let change = || Change::Started(me.clone(), found.clone());
    if is_news || state.borrow().registry.edits.contains_key(me) {
        while handle.propose(change()).await.is_err() || consensus.barrier().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
        drop(timeout(OTHERS_START_WITHIN, state.wait_for(|it| !it.registry.edits.contains_key(me))).await);
    } else if is_noted || !matches!(found, Found::Known) {
        // This changes no plan, so blocking does not wait for it.
        let (handle, change) = (handle.clone(), change());
        tokio::spawn(async move { handle.propose(change).await });
    }
    drop(state.wait_for(|state| state.registry.plans.is_some()).await);
    if !state.borrow().registry.holds(digest) {
        tracing::warn!(
            "this controller's files differ from the plan in force, which stands; `floodwall plan DIR diff` shows how"
        );
    }
    shared.configured_digest.send_replace(Some(digest));
    is_news
}
