//! Tells the cluster which files a controller has started with.

use std::time::Duration;

use floodwall_model::{LargeRemoval, Plan, Role};
use tokio::time::{sleep, timeout};

use crate::Handle;
use crate::files::{Base, Draft, Files, PackedTexts, Route};
use crate::plans::{Found, Registry};
use crate::revisions::Revision;
use crate::state::Change;

/// How long a controller with edited files waits for the others to start with them too.
const OTHERS_START_WITHIN: Duration = Duration::from_secs(3);
/// For so long after a restore, a start may retire collectors, as the backup's plan can have some that are gone.
const RESTORING_MS: i64 = 600_000;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// The files that a controller started with.
#[derive(Clone, Copy)]
pub(crate) struct Started {
    meaning: u64,
    digest: u64,
    /// The version that they would get, if they make a new plan.
    candidate: Option<u64>,
}

impl Started {
    /// Another controller's copy of a new plan's files may be the one that is kept.
    pub(crate) fn is_in_force(self, registry: &Registry) -> bool {
        let is_theirs = |it: &Revision| {
            it.digest == self.digest || it.route == Route::Start && Some(it.version) == self.candidate
        };
        registry.holds(self.meaning) && registry.revision().is_some_and(is_theirs)
    }
}

impl Handle {
    /// The version of the plan that this controller's files were to make as it started.
    pub(crate) fn started_version(&self) -> Option<u64> {
        self.0.started.borrow().and_then(|it| it.candidate)
    }
}

/// Objects to files that retire a collector. A controller that starts does not know which routers still need it.
fn retirement(handle: &Handle) -> Option<String> {
    let is_restoring = handle.restored_at().is_some_and(|at| handle.now().ms_since(at) < RESTORING_MS);
    let in_force = handle.registry(|it| it.newest().cloned()).filter(|_| !is_restoring)?;
    let own = || handle.0.configured.with_role(Role::Collector);
    let retired = in_force.with_role(Role::Collector).find(|it| own().all(|own| own.name != it.name))?;
    Some(format!("it retires {}; only `floodwall reload DIR` applies that", retired.name))
}

/// Objects to files that would change the rows or the policy as a restore begins. The folder may hold an edit that was never
/// reloaded, and nobody has asked for it. Its machines may differ, since replacing those is a step of the restore.
fn unasked_edit(in_force: &Plan, own: &Plan) -> Option<String> {
    let is_edited = in_force.policy != own.policy || in_force.customers.rows() != own.customers.rows();
    is_edited.then(|| {
        "a restore puts the backup's plan in force; `floodwall plan DIR diff` shows what differs".into()
    })
}

/// Returns once the controller has caught up and its files have had their say. Says whether they made a new plan.
pub(crate) async fn report(handle: &Handle, base: Base, texts: Option<PackedTexts>) -> bool {
    let shared = &handle.0;
    let (consensus, me) = (&shared.consensus, &shared.me);
    let plan = shared.configured.clone();
    let draft = shared
        .disk
        .offload(move || Draft::new(Files { plan: Plan::clone(&plan), base, texts }, Route::Start));
    crate::restore::catch_up(handle).await;
    while handle.list_own_tokens().await.is_err() {
        sleep(RETRY_AFTER).await;
    }
    let (draft, registry) = (draft.await, handle.registry(Registry::clone));
    let compare = move || {
        let draft = registry.recognize(draft);
        // An inherited revision's name may have stood for older texts too, so it is no base for an edit of only the texts.
        // But texts from which this program cannot make the plan are of no use, and any that it can read are better.
        let is_doubtful = registry.holds(draft.meaning)
            && registry.revision().is_some_and(|it| {
                let is_amended =
                    it.amended.is_some() || it.texts.as_ref().is_some_and(|it| !it.revisions.is_empty());
                !is_amended && !it.has_files(it.digest) && it.says(draft.meaning)
            });
        let pulled = registry.revisions().rfind(|past| base == Base::Digest(past.digest));
        let is_known = is_doubtful
            || base == Base::Digest(draft.digest)
            || registry.revisions().any(|past| past.digest == draft.digest)
            || pulled
                .and_then(|it| registry.revisions.texts_of(it.version))
                .is_some_and(|it| it.digest() == draft.digest)
            || registry.revisions().rev().any(|past| past.has_files(draft.digest));
        (draft, is_doubtful, is_known)
    };
    let (draft, is_doubtful, is_known) = shared.disk.offload(compare).await;
    let (meaning, digest) = (draft.meaning, draft.digest);
    let objection = consensus.charter().and_then(|charter| charter.objection(&shared.configured));
    let (in_force, own) = (handle.registry(|it| it.newest().cloned()), shared.configured.clone());
    let removal =
        shared.disk.compute(move || LargeRemoval::between(&in_force?.customers, &own.customers)).await;
    // Files that were passed over as a restore began stay so at later starts, until the operator has settled the matter.
    let is_unsettled = handle.registry(|it| {
        it.ignored.contains(me) && it.revision().is_some_and(|it| it.route == Route::Restored)
    });
    let is_restoring = is_unsettled || handle.has_seen_restore();
    let (restored, own) =
        (handle.registry(|it| it.newest().cloned()).filter(|_| is_restoring), shared.configured.clone());
    let unasked = shared.disk.compute(move || unasked_edit(&*restored?, &own)).await;
    let objection = objection
        .or(unasked)
        .or(removal.map(|it| format!("{it}; only `floodwall reload DIR --allow-removal` applies it")))
        .or_else(|| retirement(handle));
    if let Some(why) = &objection {
        tracing::error!("the configuration is not used: {why}");
    }

    let mut state = consensus.state();
    let (found, candidate, is_noted) = {
        let registry = &state.borrow().registry;
        let is_based = !registry.has(&draft) && registry.accepts(draft.base);
        let is_made = registry.has_made(&draft);
        let is_edit = objection.is_none() && is_based && !is_made;
        // An operator may have made it again on purpose, and must hear that it is passed over.
        let was_taken_back = is_based && is_made && draft.base != Base::Digest(digest);
        let candidate = (is_edit && !registry.holds(meaning)).then(|| registry.version() + 1);
        let found = if is_edit && !is_doubtful || registry.has(&draft) && registry.revision().is_none() {
            Found::Draft(Box::new(draft))
        } else if is_known && !was_taken_back || registry.has(&draft) {
            Found::Known
        } else {
            Found::Unusable
        };
        (found, candidate, registry.edits.contains_key(me) || registry.ignored.contains(me))
    };
    let is_news = candidate.is_some();
    let change = || Change::Started(me.clone(), found.clone());
    if is_news || state.borrow().registry.edits.contains_key(me) {
        while handle.propose(change()).await.is_err() || consensus.barrier().await.is_err() {
            sleep(RETRY_AFTER).await;
        }
        let is_decided = state.wait_for(|it| !is_news || !it.registry.edits.contains_key(me));
        drop(timeout(OTHERS_START_WITHIN, is_decided).await);
    } else if is_noted || !matches!(found, Found::Known) {
        // This changes no plan, so blocking does not wait for it.
        let (handle, change) = (handle.clone(), change());
        tokio::spawn(async move { handle.propose(change).await });
    }
    // The plan before may lack nodes that these files have, and would dismiss them.
    let version = state.borrow().registry.version().max(1);
    drop(state.wait_for(|state| state.registry.has_dated(version)).await);
    if !state.borrow().registry.holds(meaning) {
        tracing::warn!(
            "this controller's files differ from the plan in force, which stands; `floodwall plan DIR diff` shows how"
        );
    }
    shared.started.send_replace(Some(Started { meaning, digest, candidate }));
    is_news
}
