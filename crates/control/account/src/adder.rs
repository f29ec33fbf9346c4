//! Adds up one second of several edges.

use std::collections::HashSet;

use floodwall_model::{NodeName, Volume};
use floodwall_wire::drops::{Counter, Drops, Total};
use floodwall_wire::edge::Counting;
use floodwall_wire::sum::{Line, Subject, Sum};
use foldhash::fast::FixedState;
use indexmap::IndexMap;

/// A [`Sum`] in the making.
#[derive(Debug, Default)]
pub struct Adder {
    edges: Vec<(NodeName, Drops)>,
    names: HashSet<NodeName, FixedState>,
    lines: IndexMap<Subject, Line, FixedState>,
    /// The line after the one that was last added to. Edges mostly list their filters in the same order.
    next: usize,
}

impl Adder {
    /// Takes an edge's report, unless it has one from that edge or the others are of another second.
    pub fn add(&mut self, name: &NodeName, drops: &Drops) {
        if self.edges.first().is_some_and(|(_, first)| first.epoch != drops.epoch)
            || !self.names.insert(name.clone())
        {
            return;
        }
        let (place, is_kernels) = (self.edges.len(), drops.is_kernels());
        let exports = matches!(drops.counting, Counting::Exported | Counting::OnlyExported);
        for dropped in &drops.filters {
            let (target, total) = (dropped.target, dropped.total);
            let is_exported = exports && !dropped.counters.iter().any(|it| it.scope.is_shared(target));
            let line = self.line(Subject { target, rule: Some(total.rule), is_exported, is_kernels }, drops);
            if !dropped.counters.is_empty() {
                line.edges.insert(place);
                line.is_provisional |= dropped.is_provisional;
                line.was_coarse |= drops.coarse.binary_search(&target).is_ok();
            }
            for counter in &dropped.counters {
                match line.counters.iter_mut().find(|(sum, _)| sum.scope == counter.scope) {
                    Some((sum, count)) => (*sum, *count) = (added(sum, counter), *count + 1),
                    None => line.counters.push((*counter, 1)),
                }
            }
            if (total.volume, total.peak) != (Volume::ZERO, Volume::ZERO) {
                line.totals
                    .push((place as u32, Total { peak: total.peak.larger(dropped.sure_rate()), ..total }));
            }
        }
        for &target in &drops.uncounted {
            let subject = Subject { target, rule: None, is_exported: false, is_kernels: false };
            self.line(subject, drops).edges.insert(place);
        }
        self.edges.push((name.clone(), drops.head()));
    }

    fn line(&mut self, of: Subject, drops: &Drops) -> &mut Line {
        let version = drops.versions[1];
        if self.lines.get_index(self.next).is_none_or(|(next, _)| *next != of) {
            let entry = self.lines.entry(of);
            self.next = entry.index();
            let (edges, counters, totals) = Default::default();
            entry.or_insert(Line {
                of,
                edges,
                version,
                is_provisional: false,
                was_coarse: false,
                counters,
                totals,
            });
        }
        let line = &mut self.lines[self.next];
        (line.version, self.next) = (line.version.min(version), self.next + 1);
        line
    }

    pub fn finish(self) -> Sum {
        Sum { edges: self.edges, lines: self.lines.into_values().collect(), pass_to: Vec::new() }
    }
}

fn added(one: &Counter, other: &Counter) -> Counter {
    Counter {
        scope: one.scope,
        added: one.added + other.added,
        early: one.early + other.early,
        rate: one.rate + other.rate,
        backlog: one.backlog + other.backlog,
        risen: one.risen + other.risen,
    }
}
