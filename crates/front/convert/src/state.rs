//! The replicated state of 0.8.0, from that of 0.7.0.

use std::collections::BTreeMap;

use ciborium::Value;
use floodwall_controller::{Draft, Route};
use floodwall_model::{Plan, Plans};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::plan::plan;
use crate::tables::{decode, encode};
use crate::to_v060::log::{unpack_config, with_edges};
use crate::unchanged::{same, set, tree};
use crate::v070::rules::{Ledger, Packed};
use crate::v070::{controller as old, model};
use crate::v080::controller::{Entry, Hearing, Outcome, State, Touched};
use crate::v080::rules::Event;

pub(crate) fn state(mut old: old::State) -> State {
    let forgotten = forgotten(&old);
    old.ledger.journal.pages.iter_mut().for_each(|page| repack::<_, Event>(&mut page.events));
    old.access.log.pages.iter_mut().for_each(|page| repack::<_, Entry>(&mut page.packed));
    for (.., outcome) in &mut old.repeats.0 {
        let todays = decode::<old::Outcome>(outcome).map(|it| encode(&same::<Outcome>(&it)));
        *outcome = todays.unwrap_or_default().into();
    }
    if let Some(files) = as_in_files(&old.registry) {
        old.registry.meaning = meaning(plan(&files));
    }
    let registry = &old.registry;
    same(&fields! {
        registry: fields! {
            plans: registry.plans.as_ref().and_then(|all| Plans::of(all.iter().map(|it| plan(it).into()))),
            meaning: registry.meaning,
            edits: &registry.edits,
            ignored: &registry.ignored,
            revisions: fields! { all: Vec::from_iter(registry.revisions.iter().map(revision)), whole_after: registry.revisions.front().map_or(0, |it| it.version - 1), amended_lines: 0 },
            retired: &registry.retired,
            tenure: &registry.tenure,
            holders: fields! {
                reused_from: &old.access.namesakes.reused_from,
                forgotten: forgotten,
                unconfirmed_from: registry.plans.is_some().then_some(old.known_through + 1),
            },
        },
        ledger: ledger(&old.ledger),
        access: &old.access,
        lineage: old.lineage,
        first_plan: old.first_plan,
        restored_at: old.restored_at,
        drains: drains(&old.drains),
        repeats: &old.repeats,
        // No collector's routers are known until it reports them.
        hearing: Hearing::default(),
        upgrade: None::<()>,
        backed_up_at: None::<()>,
    })
}

fn revision(old::Revision { version, digest, at, by, route, rows, texts }: &old::Revision) -> impl Serialize {
    let texts = texts
        .as_ref()
        .map(|it| fields! { loaded: it.0.clone(), revisions: floodwall_config::Revisions::default() });
    let (amended, touched) = (None::<()>, Touched::All);
    fields! { version: version, digest: digest, at: at, by: by, route: route, rows: rows, texts: texts, amended: amended, touched: touched }
}

/// The releases before 0.7.0 did not note how old a restore's backup was, but it had the audit line before the restore's.
fn forgotten(old: &old::State) -> Vec<(model::Epoch, model::Epoch)> {
    let log = &old.access.log;
    let entries = log.pages.iter().flat_map(|page| page.packed.unpack()).chain(log.recent.iter().cloned());
    let (mut all, mut known_through) = (old.forgotten.clone(), 0);
    for entry in entries {
        let second = entry.at.epoch();
        if entry.action == "restore" && all.iter().all(|(_, to)| *to != second) {
            all.push((known_through + 1, second));
        }
        known_through = second;
    }
    all
}

fn ledger(old: &Ledger) -> impl Serialize {
    let mut ledger = tree(old);
    // A pause was in effect from its commit.
    set(&mut ledger, &["tail", "pause_holds_from"], &old.is_paused().then_some(model::Time(0)));
    ledger
}

/// A drain no longer keeps its nodes' routers.
fn drains(old: &impl Serialize) -> impl Serialize {
    #[derive(Serialize, Deserialize)]
    struct Drains {
        all: Vec<BTreeMap<String, Value>>,
        begun: u64,
    }
    let mut drains: Drains = tree(old).deserialized().expect("0.7.0's drains are frozen");
    for nodes in drains.all.iter_mut().filter_map(|drain| drain.get_mut("nodes")) {
        *nodes = Value::Array(nodes.as_map().into_iter().flatten().map(|(name, _)| name.clone()).collect());
    }
    drains
}

/// The newest plan as its files give it. One that has stood since before 0.6.0 lacks the edges.
pub(crate) fn as_in_files(registry: &old::Registry) -> Option<model::Plan> {
    let (newest, texts) = (registry.newest()?, registry.revision().and_then(|it| it.texts.as_ref()));
    let customers = newest.customers.rows().to_vec().into();
    let plan = model::Plan { version: 0, from: 0, customers, ..model::Plan::clone(newest) };
    Some(with_edges(plan, texts.and_then(|it| unpack_config(&it.0[0]))))
}

/// It is the digest of a plan's bytes, and files that have not changed must still have it.
fn meaning(plan: Plan) -> u64 {
    Draft::new(plan.into(), Route::Start).meaning()
}

/// Leaves 0.8.0's items in a page, whose bytes are then carried over as they are.
fn repack<Old, New>(page: &mut Packed<Old>)
where
    Old: Serialize + DeserializeOwned,
    New: Serialize + DeserializeOwned,
{
    page.0 = Packed::new(&same::<Vec<New>>(&page.unpack())).0;
}
