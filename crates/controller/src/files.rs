//! Configuration and customer files on their way to the cluster, from a reload or from a controller's start.

use std::time::Duration;

use bytes::Bytes;
use floodwall_model::Plan;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::plans::{Found, Route};
use crate::{Handle, state::Change};

/// How long a controller with edited files waits for the others to start with them too.
const OTHERS_START_WITHIN: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// The plan that some files were edited from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Base {
    Version(u64),
    Digest(u64),
    /// The operator forces them over whatever plan is in force.
    Any,
}

/// A configuration file and a customer file.
#[derive(Clone, Debug)]
pub struct Files {
    /// What they say. Its version and first window are ignored.
    pub plan: Plan,
    pub base: Base,
    /// Kept with the plan, so that operators can read them back.
    pub texts: Option<PackedTexts>,
}

impl From<Plan> for Files {
    /// Files that have never been told of any plan but the first.
    fn from(plan: Plan) -> Self {
        Self { plan, base: Base::Version(1), texts: None }
    }
}

/// The texts of the configuration file and the customer file, compressed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedTexts([Bytes; 2]);

impl PackedTexts {
    pub fn new(config: &str, customers: &str) -> Self {
        let pack = |text: &str| zstd::encode_all(text.as_bytes(), 0).expect("writing to memory cannot fail");
        Self([config, customers].map(|text| pack(text).into()))
    }

    /// The configuration, then the customers.
    pub fn unpack(&self) -> [String; 2] {
        self.0.each_ref().map(|packed| {
            let bytes = zstd::decode_all(&**packed).expect("the log's checksums have passed");
            String::from_utf8(bytes).expect("it was packed from text")
        })
    }

    pub(crate) fn size(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// A plan that has no version yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Draft {
    pub(crate) plan: Plan,
    pub(crate) digest: u64,
    pub(crate) base: Base,
    pub(crate) route: Route,
    pub(crate) texts: Option<PackedTexts>,
}

impl Draft {
    /// Encodes the plan, which takes a while for a large one.
    pub(crate) fn new(Files { plan, base, texts }: Files, route: Route) -> Self {
        let plan = Plan { version: 0, from: 0, ..plan };
        Self { digest: digest(&plan), plan, base, route, texts }
    }
}

/// Names what a plan says. The plan has no version or first window yet.
pub fn digest(plan: &Plan) -> u64 {
    xxh3_64(&postcard::to_stdvec(plan).expect("every plan has a postcard form"))
}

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
