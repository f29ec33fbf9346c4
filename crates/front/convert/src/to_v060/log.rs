//! A controller's log, and the state that it leads to.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::v060::controller::{Access, Registry, Revision, Route, State};
use crate::v060::model::{Lineage, NodeName, Plan, Plans, Role, Time};
use bytes::Bytes;
use floodwall_config::{Config, SourceFile};
use redb::WriteTransaction;
use xxhash_rust::xxh3::xxh3_64;

use super::{ledger, plan};
use crate::frozen;
use crate::log::{rewrite_command, sealed, unsealed};
use crate::tables::{Result, decode, encode, rewrite};
use crate::unchanged::{by_position, same};

pub(crate) fn convert(transaction: &WriteTransaction) -> Result {
    // A command now has a flag, which says that it is inherited.
    rewrite::<u64>(transaction, "log", |entry| {
        rewrite_command(body(entry), |command| [&encode(&true), command].concat())
    })?;
    rewrite::<&str>(transaction, "latest", |value| Ok(sealed(body(value))))?;
    floodwall_consensus::inherit_snapshot(transaction)
}

/// 0.3.0 and 0.4.0 wrote no checksums. A damaged value of 0.5.0 keeps its own here, and is then refused for its length.
fn body(value: &[u8]) -> &[u8] {
    unsealed(value).unwrap_or(value)
}

pub(crate) fn released_state(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<frozen::State> {
    let mut old: frozen::State = snapshot.map(decode).transpose()?.unwrap_or_default();
    for command in commands {
        old.apply(decode(command)?);
    }
    Ok(old)
}

pub(crate) fn state(old: &frozen::State) -> State {
    assemble! { registry: registry(&old.registry), ledger: ledger::ledger(&old.ledger, old.registry.newest().map(|plan| &**plan)), access: access(&old.access), lineage: Lineage::FIRST, first_plan: 0_u64, restored_at: None::<crate::v060::model::Time>, drains: crate::v060::controller::Drains::default() }
}

fn registry(old: &frozen::Registry) -> Registry {
    // A plan's meaning is the digest of its bytes, and files that have not changed must still have it.
    let meaning = |newest| {
        let files = with_edges(plan::as_in_files(newest), old.revision().and_then(config));
        xxh3_64(&encode(&Plan { version: 0, from: 0, ..files }))
    };
    assemble! {
        plans: old.plans.as_ref().and_then(plans),
        meaning: old.newest().map_or(0, |newest| meaning(newest)),
        edits: &old.edits,
        ignored: &old.ignored,
        revisions: Vec::from_iter(old.revisions.iter().map(revision)),
        retired: retired(old),
        tenure: &old.tenure,
    }
}

/// 0.4.0 kept no list of the nodes that were retired, but they are in its earlier plans' files.
fn retired(old: &frozen::Registry) -> BTreeMap<NodeName, u32> {
    let mut files = Vec::from_iter(&old.revisions);
    files.dedup_by_key(|revision| revision.texts.as_ref().map(|texts| &texts.0[0]));
    let mut retired = old.retired.clone();
    for member in files.into_iter().filter_map(config).flat_map(|config| config.members()) {
        let last = retired.entry(member.name).or_default();
        *last = member.key_generation.max(*last);
    }
    old.newest().iter().flat_map(|plan| &plan.members).for_each(|member| _ = retired.remove(&member.name));
    retired
}

fn config(old: &frozen::Revision) -> Option<Config> {
    unpack_config(&old.texts.as_ref()?.0[0])
}

pub(crate) fn unpack_config(packed: &[u8]) -> Option<Config> {
    let text = String::from_utf8(zstd::decode_all(packed).ok()?).ok()?;
    Config::parse(SourceFile { path: "plan".into(), text }).ok()
}

/// Old plans do not have the edges, but their files do. Where those were not kept, the edges are taken to be simulated.
pub(crate) fn with_edges(mut plan: Plan, config: Option<Config>) -> Plan {
    for member in
        plan.members.iter_mut().filter(|member| member.role == Role::Enforcer && member.edge.is_none())
    {
        let edge = config.as_ref().and_then(|config| config.node(&member.name).ok()?.edge.clone());
        member.edge = Some(edge.unwrap_or_default().digest());
    }
    plan
}

fn plans(old: &frozen::Plans) -> Option<Plans> {
    let mut all = old.iter().map(|old| Arc::new(plan::plan(old)));
    let mut plans = Plans::new(all.next()?);
    all.for_each(|plan| plans.push(plan));
    Some(plans)
}

/// It keeps its digest, by which operators' folders name it.
fn revision(old: &frozen::Revision) -> Revision {
    Revision {
        version: old.version,
        digest: old.digest,
        at: Time(old.at.0),
        by: old.by.clone(),
        route: if matches!(old.route, frozen::Route::Revoked) { Route::Restored } else { same(&old.route) },
        rows: old.rows,
        texts: by_position(&old.texts),
    }
}

fn access(old: &frozen::Access) -> Access {
    let tokens = old.tokens.iter().map(|(key, old)| {
        let token = crate::v060::controller::Token {
            name: old.name.clone(),
            privilege: same(&old.privilege),
            digest: old.digest.clone(),
            created_at: same(&old.created_at),
            created_by: old.created_by.clone(),
            terms: Default::default(),
        };
        (key, token)
    });
    assemble! {
        tokens: std::collections::BTreeMap::from_iter(tokens),
        log: fields! { recent: &old.log.recent, pages: &old.log.pages },
        revoked: &old.revoked,
        folder: Vec::<String>::new(),
    }
}
