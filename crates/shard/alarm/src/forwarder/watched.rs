//! The prefixes that the replicas want exact sums for.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use floodwall_model::{ClassSet, NodeName, Time};
use floodwall_wire::alarm::Watch;
use foldhash::{HashMap, HashSet};
use ipnet::IpNet;

use crate::backfill_ms;

#[derive(Default)]
pub(super) struct Watched {
    by_replica: BTreeMap<NodeName, HashSet<IpNet>>,
    /// How many replicas want each, and from when it has been sent.
    wanted: HashMap<IpNet, (u32, Time)>,
    /// The time of the last tick.
    pub(super) now: Time,
    /// Those that were asked for since the last tick, and from when.
    pub(super) new: BTreeMap<IpNet, Time>,
    /// The classes of some of those whose backfill is to go as totals.
    pub(super) totalled_past: HashMap<IpNet, ClassSet>,
    /// The excerpts that were asked for since the last tick.
    pub(super) excerpts: BTreeMap<IpNet, Range<Time>>,
    /// What each replica in reach takes totals for.
    totalled: BTreeMap<NodeName, HashMap<IpNet, ClassSet>>,
    /// The hosts whose excerpts have proved a flood. A replica that has yet to watch one is taken to agree to its totals.
    presumed: HashSet<IpNet>,
    /// The targets for which that has changed since the last tick.
    pub(super) retotalled: BTreeSet<IpNet>,
    /// Those that have gone lately. Their sums are still sent, and may yet prove a flood.
    gone: HashSet<IpNet>,
}

impl Watched {
    pub(super) fn handle(&mut self, replica: &NodeName, watch: &Watch) {
        if watch.replaces {
            self.handle_lost(replica);
            self.presumed.clear();
        }
        let totalled = self.totalled.entry(replica.clone()).or_default();
        for (target, classes) in &watch.totalled {
            _ = if classes.is_empty() { totalled.remove(target) } else { totalled.insert(*target, *classes) };
            self.retotalled.insert(*target);
            if classes.is_empty() {
                self.presumed.remove(target);
            }
        }
        let mut own = self.by_replica.remove(replica).unwrap_or_default();
        let start = watch.start.iter().map(|(prefix, _)| prefix.trunc());
        let stop: Vec<IpNet> = match watch.replaces {
            true => own.difference(&start.clone().collect()).copied().collect(),
            false => watch.stop.clone(),
        };
        for prefix in stop.into_iter().filter(|prefix| own.remove(prefix)) {
            let (replicas, _) = self.wanted.entry(prefix).or_insert((1, self.now));
            *replicas -= 1;
            if *replicas == 0 {
                self.wanted.remove(&prefix);
                self.presumed.remove(&prefix);
                self.gone.insert(prefix);
            }
        }
        for (prefix, (_, since)) in start.zip(&watch.start) {
            let (replicas, sent_from) = self.wanted.entry(prefix).or_insert((0, Time(i64::MAX)));
            if *replicas == 0 || since < sent_from {
                *sent_from = self.now.plus_ms(-backfill_ms(prefix)).min(*since);
                self.new.entry(prefix).and_modify(|asked| *asked = *since.min(asked)).or_insert(*since);
            }
            *replicas += u32::from(own.insert(prefix));
            self.retotalled.extend(self.presumed.get(&prefix));
        }
        self.totalled_past.extend(watch.totalled_past.iter().copied());
        self.presumed.extend(watch.totalled_past.iter().map(|(host, _)| *host));
        for (host, arrivals) in &watch.excerpts {
            let both = self.excerpts.entry(*host).or_insert(arrivals.clone());
            *both = both.start.min(arrivals.start)..both.end.max(arrivals.end);
        }
        if !own.is_empty() {
            self.by_replica.insert(replica.clone(), own);
        }
    }

    /// The prefixes of the new watches and excerpts, each with the time from which it is asked for.
    pub(super) fn asked(&self) -> impl Iterator<Item = (IpNet, Time)> {
        let excerpts = self.excerpts.iter().map(|(host, arrivals)| (*host, arrivals.start));
        self.new.iter().map(|(prefix, since)| (*prefix, *since)).chain(excerpts)
    }

    /// All that was asked for has been sent, except what `lacks` some records. That is asked for again.
    pub(super) fn end_tick(&mut self, now: Time, lacks: impl Fn(IpNet, Time) -> bool) {
        self.new.retain(|prefix, since| lacks(*prefix, *since) && self.wanted.contains_key(prefix));
        self.excerpts.retain(|host, arrivals| lacks(*host, arrivals.start));
        self.totalled_past =
            self.totalled_past.drain().filter(|(host, _)| self.new.contains_key(host)).collect();
        self.now = now;
    }

    /// A replica has no more say in what is totalled.
    pub(super) fn handle_lost(&mut self, replica: &NodeName) {
        self.review_totals();
        self.totalled.remove(replica);
    }

    pub(super) fn review_totals(&mut self) {
        self.retotalled.extend(self.totalled.values().flat_map(HashMap::keys));
    }

    /// The classes of a target for which all of these replicas that are in reach take totals.
    pub(super) fn totalled<'a>(
        &self,
        target: IpNet,
        replicas: impl Iterator<Item = &'a NodeName>,
    ) -> ClassSet {
        let is_presumed = self.presumed.contains(&target);
        let each = replicas
            .filter(|name| {
                !is_presumed || self.by_replica.get(*name).is_some_and(|own| own.contains(&target))
            })
            .filter_map(|name| Some(self.totalled.get(name)?.get(&target).copied().unwrap_or_default()));
        each.reduce(|all, own| all.without(ClassSet::ALL.without(own))).unwrap_or_default()
    }

    pub(super) fn has_sums_sent(&self, prefix: IpNet) -> bool {
        self.wanted.contains_key(&prefix) || self.gone.contains(&prefix)
    }

    /// Takes the prefixes that have gone and are not wanted again. Their sums end here.
    pub(super) fn take_gone(&mut self) -> impl Iterator<Item = IpNet> {
        std::mem::take(&mut self.gone).into_iter().filter(|prefix| !self.wanted.contains_key(prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sibling_agrees_to_an_excerpts_totals_only_until_it_watches_the_host_or_reconnects() {
        let (host, names): (IpNet, [NodeName; 2]) =
            ("192.0.2.1/32".parse().unwrap(), ["a".into(), "b".into()]);
        let (start, all) = (vec![(host, Time(0))], vec![(host, ClassSet::ALL)]);
        let exact = Watch { start, ..Watch::default() };
        for objection in [exact.clone(), Watch { replaces: true, ..Watch::default() }] {
            let mut watched = Watched::default();
            watched.handle(&names[1], &Watch::default());
            watched.handle(
                &names[0],
                &Watch { totalled: all.clone(), totalled_past: all.clone(), ..exact.clone() },
            );
            assert_eq!(watched.totalled(host, names.iter()), ClassSet::ALL);
            watched.retotalled.clear();
            watched.handle(&names[1], &objection);
            assert!(watched.retotalled.contains(&host) && watched.totalled(host, names.iter()).is_empty());
        }
    }
}
