//! What the edges' [sums](floodwall_wire::sum) say of the floods that have a filter and no rule yet.

use std::collections::BTreeMap;
use std::sync::Arc;

use floodwall_model::{Epoch, Volume};
use floodwall_wire::sum::{Line, Places, Sum};
use ipnet::IpNet;

use crate::{Context, Decider};

/// One edge's part in the last sum that named it.
#[derive(Debug)]
pub(crate) struct Summed {
    epoch: Epoch,
    place: usize,
    /// For each such flood's lines, the edges that dropped some and their mean rate.
    lines: Arc<BTreeMap<IpNet, Vec<(Places, Volume)>>>,
}

impl Summed {
    pub(crate) fn dropped_ahead(&self, target: IpNet) -> Option<Volume> {
        self.lines.get(&target)?.iter().find(|(edges, _)| edges.contains(self.place)).map(|(_, mean)| *mean)
    }
}

impl Decider {
    /// Takes a sum, unless it has had that second or a later one from any of its edges.
    pub fn handle_sum(&mut self, Sum { edges, lines, .. }: &Sum, context: Context<'_>) {
        self.edges.follow(context.plan);
        let Some(epoch) = edges.first().map(|(_, head)| head.epoch) else { return };
        let mut known = edges.iter().filter_map(|(name, _)| self.edges.by_name.get(name)?.summed.as_ref());
        if epoch > context.now.epoch() || known.any(|it| it.epoch >= epoch) {
            return;
        }
        let (mut ahead, is_unruled) = (BTreeMap::<_, Vec<_>>::new(), |it: &&Line| {
            (it.is_provisional || it.of.rule.is_none()) && !self.watches.contains_key(&it.of.target)
        });
        for Line { of, edges, counters, .. } in Vec::from_iter(lines.iter().filter(is_unruled)) {
            if of.rule.is_none() {
                self.handle_uncounted(of.target, context.instant);
                continue;
            }
            let flood = self.pending.flood_mut(of.target).into_iter();
            let rate: Volume = counters.iter().map(|(it, _)| it.rate).sum();
            flood.for_each(|flood| flood.handle_drops(epoch, rate, context.instant));
            let mean = rate.times(1.0 / f64::from(edges.count().max(1)));
            ahead.entry(of.target).or_default().push((edges.clone(), mean));
        }
        let lines = Arc::new(ahead);
        for (place, (name, _)) in edges.iter().enumerate() {
            if let Some(edge) = self.edges.by_name.get_mut(name) {
                edge.summed = Some(Summed { epoch, place, lines: lines.clone() });
            }
        }
    }
}
