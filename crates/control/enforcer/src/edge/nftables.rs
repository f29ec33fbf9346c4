//! The Linux packet filter, through the `nft` program.
//!
//! Everything lives in the table `inet floodwall`, ahead of connection tracking and reassembly, which a flood would
//! otherwise exhaust. Each filter has a chain named after its target, and `chains` writes their text.
//!
//! nft lists a rule in other words than it was given. So what this process has written is listed at once, and must look
//! the same in every later listing. Whatever does not, or was written by anyone else, is rewritten in one atomic batch.
//! Counters are kept through that. A table that holds anything of another form is replaced whole.
//!
//! A batch may have to be sent in parts, so each of its steps leaves the table right: a chain comes before the jump to it,
//! and goes after it.

mod batches;
mod chains;
mod jumps;
mod source;
#[cfg(test)]
mod tests;
mod trains;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_model::{Filter, LONGEST_PACKET, Volume};
use ipnet::IpNet;
use itertools::Itertools;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::batches::{Step, nft, send};
use self::chains::{Chain, Level, chain_name, scope_of, target_of, trial_of, widened_mark};
use self::jumps::{Jumps, ListedMap};
use self::source::Source;
use self::trains::{Merges, Trials};
use super::{Counted, Edge, EdgeError, Lack, Terms};
use crate::wanted::Filters;

const TABLE: &str = "inet floodwall";
const BASE: &str = "prerouting";
const PRIORITY: i64 = -450;

#[derive(Debug, Default)]
pub(super) struct Nftables {
    /// The filters' chains, by name.
    wanted: BTreeMap<String, Chain>,
    /// What each of them was made from.
    sources: BTreeMap<IpNet, Source>,
    /// The filters that are widened to take merged segments.
    forms: Filters,
    trials: Trials,
    /// The targets whose floods have been proved since the last compiling.
    proved: BTreeSet<IpNet>,
    merges: Merges,
    table: Known,
    has_written: bool,
    /// What has been read and not returned, because the reading was cancelled.
    drops: Vec<Counted>,
}

/// The table as it was last listed, with the changes since.
#[derive(Debug, Default)]
struct Known {
    /// Each chain's rules, by their comments.
    chains: BTreeMap<String, Vec<String>>,
    jumps: Jumps,
    counters: BTreeMap<String, Volume>,
    limits: BTreeSet<String>,
    /// The chains and limits that are as this process wrote them, each with a digest of its listing if it has had one.
    genuine: BTreeMap<String, Option<u64>>,
    /// The counters that no rule uses. They go once their last counts have been read.
    idle: BTreeSet<String>,
    /// What the counters of trials had grown by in the last listing.
    passed: Vec<(IpNet, u64)>,
    /// The kernel's number for the table, which changes when a ruleset is loaded.
    handle: Option<u64>,
    /// It holds something that no enforcer would have made.
    is_tampered_with: bool,
    has_changed: bool,
}

impl Edge for Nftables {
    async fn inspect(&mut self) -> Result<Vec<Counted>, EdgeError> {
        // This makes the table if it is gone, and wakes it if it is dormant. The JSON of nft 1.0.6 cannot tell
        // which tables are dormant: it has stray memory in place of their flags.
        nft(&["add", "table", "inet", "floodwall"], "").await?;
        let json = nft(&["--json", "list", "table", "inet", "floodwall"], "").await?;
        let idle = std::mem::take(&mut self.table.idle);
        let drops = self.table.read(serde_json::from_slice(&json)?);
        self.merges.read();
        self.trials.handle_reading(&drops, &self.table.passed, &self.merges);
        self.drops.extend(drops);
        let spent = idle.iter().filter(|name| self.table.counters.contains_key(*name));
        let commands = spent.map(|name| format!("delete counter {TABLE} {name}")).collect_vec();
        // It fails if a foreign rule uses one of them, which the next batch removes.
        if send(vec![commands.into()], drop).await.is_ok() {
            self.table.counters.retain(|name, _| !idle.contains(name));
        }
        Ok(std::mem::take(&mut self.drops))
    }

    fn is_read(&self) -> bool {
        !self.table.has_changed
    }

    fn compile(&mut self, filters: &Filters, terms: Terms<'_>) {
        let (mut old, sources) = (std::mem::take(&mut self.wanted), std::mem::take(&mut self.sources));
        let was_widened = |target| self.table.counters.contains_key(&widened_mark(target));
        self.trials.follow(filters, &std::mem::take(&mut self.proved), was_widened);
        self.forms =
            filters.iter().filter_map(|(target, it)| Some((*target, self.trials.form(it)?))).collect();
        let chains = filters.iter().map(|(&target, filter)| {
            let (filter, on_trial) =
                (self.forms.get(&target).unwrap_or(filter), self.trials.counted(target).into());
            let narrower = filters.range(target..).skip(1).map(|(inner, _)| *inner);
            let cells =
                narrower.take_while(|inner| target.contains(inner)).chain(terms.guard.rows_inside(target));
            let source = &*self.sources.entry(target).or_insert(Source {
                on_trial,
                is_widened: self.forms.contains_key(&target),
                ..Source::of(filter, cells, terms.trusted)
            });
            let name = chain_name(target);
            let chain = old.remove(&name).filter(|_| sources.get(&target) == Some(source));
            (name, chain.unwrap_or_else(|| Chain::filter(target, source)))
        });
        self.wanted = chains.collect();
    }

    fn form<'a>(&'a self, filter: &'a Arc<Filter>) -> &'a Arc<Filter> {
        self.forms.get(&filter.target).unwrap_or(filter)
    }

    fn handle_proved(&mut self, targets: Vec<IpNet>) {
        self.proved.extend(targets);
    }

    fn merges(&self) -> bool {
        self.merges.has_any()
    }

    fn is_empty(&self) -> bool {
        self.table.chains.iter().all(|(name, rules)| target_of(name).is_none() || rules.is_empty())
    }

    fn seems_to_agree(&self) -> bool {
        self.wanted.iter().all(|(name, chain)| self.table.has_comments_of(name, chain))
    }

    async fn apply(&mut self, terms: Terms<'_>) -> Result<(), EdgeError> {
        self.has_written = true;
        self.table.set(&self.wanted, terms.trusted, terms.prune).await
    }

    fn lacks(&self, filters: &Filters, _: Terms<'_>) -> BTreeMap<IpNet, Lack> {
        let has = |name: &str| match self.has_written {
            true => {
                self.table.genuine.contains_key(name)
                    && target_of(name).is_none_or(|it| self.table.jumps.has(it))
            }
            false => self.table.chains.get(name).is_some_and(|rules| !rules.is_empty()),
        };
        let lacking = filters.keys().filter(|target| !has(BASE) || !has(&chain_name(**target)));
        lacking
            .map(|target| (*target, Lack { why: "the kernel does not have it".into(), carried: None }))
            .collect()
    }
}

impl Known {
    /// Takes a listing as what is known, and returns how the counters have grown.
    fn read(&mut self, listing: Listing) -> Vec<Counted> {
        let before = std::mem::take(self);
        let (mut drops, mut digests) = (Vec::new(), BTreeMap::<String, u64>::new());
        let mut digest = |name: &str, text: &str| {
            let digest = digests.entry(name.into()).or_default();
            *digest = xxh3_64_with_seed(text.as_bytes(), *digest);
        };
        let mut is_same_table = false;
        for object in listing.nftables {
            self.is_tampered_with |= !object.is_of_our_form();
            if let Some(table) = object.table {
                self.handle = Some(table.handle);
                is_same_table = before.handle.is_none_or(|handle| handle == table.handle);
            } else if let Some(chain) = object.chain {
                // One whose matches can hit no packet has no rules.
                digest(&chain.name, "");
                self.chains.entry(chain.name).or_default();
            } else if let Some(rule) = object.rule {
                digest(&rule.chain, rule.expr.get());
                self.chains.entry(rule.chain).or_default().push(rule.comment);
            } else if let Some(map) = object.map {
                self.jumps.read(&map);
            } else if let Some(limit) = object.limit {
                digest(&limit.name, &limit.terms.to_string());
                self.limits.insert(limit.name);
            } else if let Some(Counter { name, packets, bytes }) = object.counter {
                let now = Volume { packets, bytes };
                // What a counter held when this process first saw it was dropped nobody knows when. The same goes for
                // one that has fallen, or came with a saved ruleset.
                if let Some(old) = before.counters.get(&name).filter(|_| is_same_table) {
                    let dropped = now.zip(*old, u64::saturating_sub);
                    drops.extend(scope_of(&name).map(|(target, scope)| Counted { target, scope, dropped }));
                    self.passed.extend(trial_of(&name).map(|target| (target, dropped.packets)));
                }
                self.counters.insert(name, now);
            }
        }
        let is_genuine = |(name, digest): &(String, u64)| {
            is_same_table && before.genuine.get(name).is_some_and(|old| old.is_none_or(|old| old == *digest))
        };
        self.genuine =
            digests.into_iter().filter(is_genuine).map(|(name, digest)| (name, Some(digest))).collect();
        drops
    }

    /// Brings the table into line. After a failure, only a listing can say what it holds.
    async fn set(
        &mut self,
        wanted: &BTreeMap<String, Chain>,
        trusted: &[IpNet],
        prune: bool,
    ) -> Result<(), EdgeError> {
        let steps = self.script(wanted, trusted, prune);
        self.has_changed |= steps.iter().any(|step| !step.commands.is_empty());
        send(steps, |written| _ = self.genuine.insert(written, None)).await
    }

    /// It is taken that the steps will succeed, but nothing that they write is genuine yet.
    fn script(&mut self, wanted: &BTreeMap<String, Chain>, trusted: &[IpNet], prune: bool) -> Vec<Step> {
        let mut script = Vec::new();
        if prune && self.is_tampered_with {
            *self = Self::default();
            script.push(Vec::from(["delete", "add"].map(|verb| format!("{verb} table {TABLE}"))).into());
        }
        script.extend(wanted.iter().map(|(name, chain)| self.write(name, chain, "")));
        let is_unwanted = |name: &String| prune && name != BASE && !wanted.contains_key(name);
        let names = self.chains.keys().filter(|name| !is_unwanted(name));
        let mut targets = BTreeMap::<_, BTreeSet<_>>::new();
        for target in names.filter_map(|name| target_of(name).filter(|it| chain_name(*it) == *name)) {
            targets.entry(Level::of(target)).or_default().insert(target);
        }
        script.push(self.jumps.add(&targets).into());
        let hook = format!("{{ type filter hook prerouting priority {PRIORITY}; }}");
        script.push(self.write(BASE, &Chain::base(targets.keys().copied(), trusted), &hook));
        if !prune {
            return script;
        }
        // A chain cannot be deleted while anything jumps to it.
        let mut ends = self.jumps.keep_only(&targets);
        let unwanted: Vec<_> = self.chains.extract_if(.., |name, _| is_unwanted(name)).collect();
        for verb in ["flush", "delete"] {
            ends.extend(unwanted.iter().map(|(name, _)| format!("{verb} chain {TABLE} {name}")));
        }
        let used: BTreeSet<_> =
            wanted.values().flat_map(|it| it.counters.iter().chain(it.limits.keys())).collect();
        let limits = self.limits.extract_if(.., |name| !used.contains(name));
        ends.extend(limits.map(|name| format!("delete limit {TABLE} {name}")));
        self.idle = self.counters.keys().filter(|name| !used.contains(name)).cloned().collect();
        script.push(ends.into());
        script
    }

    fn write(&mut self, name: &str, chain: &Chain, hook: &str) -> Step {
        let mut parts = chain.limits.keys().map(String::as_str).chain([name]);
        if self.has_comments_of(name, chain) && parts.all(|part| self.genuine.contains_key(part)) {
            return Step::default();
        }
        let mut script =
            vec![format!("add chain {TABLE} {name} {hook}"), format!("flush chain {TABLE} {name}")];
        let mut writes = vec![name.to_owned()];
        for counter in &chain.counters {
            self.counters.entry(counter.clone()).or_default();
            script.push(format!("add counter {TABLE} {counter}"));
        }
        for (limit, bps) in &chain.limits {
            // A new limit lets a second's worth through at once, so a genuine one is kept.
            let is_there = !self.limits.insert(limit.clone());
            if is_there && self.genuine.contains_key(limit) {
                continue;
            }
            script.extend(is_there.then(|| format!("delete limit {TABLE} {limit}")));
            // The kernel multiplies the rate by a second's nanoseconds, which must fit in 64 bits.
            let bytes = (bps / 8).clamp(1, u64::MAX / 1_000_000_000);
            // The bucket holds a second's worth and the burst, and no packet passes that is longer than that.
            let burst = u64::from(LONGEST_PACKET).checked_sub(bytes).filter(|it| *it > 0);
            let burst = burst.map_or(String::new(), |it| format!(" burst {it} bytes"));
            script.push(format!("add limit {TABLE} {limit} {{ rate over {bytes} bytes/second{burst}; }}"));
            writes.push(limit.clone());
        }
        let Chain { rules, digest, .. } = chain;
        script
            .extend(rules.iter().map(|rule| format!("add rule {TABLE} {name} {rule} comment \"{digest}\"")));
        self.chains.insert(name.into(), vec![digest.clone(); rules.len()]);
        writes.iter().for_each(|it| _ = self.genuine.remove(it));
        Step { commands: script, writes }
    }

    fn has_comments_of(&self, name: &str, chain: &Chain) -> bool {
        self.chains.get(name).is_some_and(|comments| {
            comments.len() == chain.rules.len() && comments.iter().all(|comment| *comment == chain.digest)
        })
    }
}

#[derive(Deserialize)]
struct Listing {
    nftables: Vec<Object>,
}

/// One of these is set, or none for a kind that no enforcer makes.
#[derive(Deserialize)]
struct Object {
    metainfo: Option<IgnoredAny>,
    table: Option<Table>,
    chain: Option<ListedChain>,
    rule: Option<Rule>,
    map: Option<ListedMap>,
    counter: Option<Counter>,
    limit: Option<Limit>,
}

impl Object {
    fn is_of_our_form(&self) -> bool {
        if let Some(ListedChain { name, hook, prio, policy }) = &self.chain {
            return match (hook.as_deref(), prio, policy.as_deref()) {
                (Some("prerouting"), Some(PRIORITY), Some("accept")) => name == BASE,
                (None, ..) => target_of(name).is_some_and(|target| chain_name(target) == *name),
                _ => false,
            };
        }
        let name = self.counter.as_ref().map(|it| &it.name).or(self.limit.as_ref().map(|it| &it.name));
        name.is_some_and(|name| target_of(name).is_some())
            || self.map.as_ref().is_some_and(|map| map.level().is_some())
            || self.metainfo.is_some()
            || self.table.is_some()
            || self.rule.is_some()
    }
}

#[derive(Deserialize)]
struct Table {
    handle: u64,
}

#[derive(Deserialize)]
struct ListedChain {
    name: String,
    hook: Option<String>,
    prio: Option<i64>,
    policy: Option<String>,
}

#[derive(Deserialize)]
struct Limit {
    name: String,
    #[serde(flatten)]
    terms: serde_json::Value,
}

#[derive(Deserialize)]
struct Rule {
    chain: String,
    expr: Box<RawValue>,
    #[serde(default)]
    comment: String,
}

#[derive(Deserialize)]
struct Counter {
    name: String,
    packets: u64,
    bytes: u64,
}
