//! Keeps a sum small, however many hosts or subnets its parts have named.

use std::collections::{BTreeMap, HashMap};

use floodwall_model::{Class, Count, Epoch, Plan, Row, subnet_of};
use ipnet::IpNet;

use super::{Entry, SEVERAL_PLANS, Sketch, Writer};

/// So few listed hosts all stay listed, and so do one for so many counters. To take any off, the whole sum is written twice more.
const FEW_HOSTS: (u32, u32) = (4096, 8);
/// So does a host with over one part in this many of its limit.
const LIMIT_SHARE: u64 = 4;
/// The most subnets of one row that are kept apart: all those of an IPv6 /32 or an IPv4 /8. In a wider spray
/// the light ones are counted together.
const ROW_SUBNETS: u32 = 1 << 16;

impl Sketch {
    /// Takes the hosts within `allowed` off the list of a sum of so many seconds, and counts such subnets of a spray
    /// together. A sum that was all counted under another plan stays as it is, to be read when that plan is known.
    pub fn thinned(mut self, plan: &Plan, allowed: Count, seconds: u64) -> Self {
        if self.plan != plan.version && self.plan != SEVERAL_PLANS {
            return self;
        }
        let row_of = |entry: &Entry| plan.customers.rows().around(entry.target);
        let is_light = |entry: &Entry| entry.sum.within(allowed);
        if self.hosts > FEW_HOSTS.0.max(self.counters / FEW_HOSTS.1) {
            self = self.folded(|entry| {
                let row = (entry.floor.is_none() && is_light(entry)).then(|| row_of(entry))??;
                is_far_from_limit(entry.sum, row.cells(), seconds).then(|| entry.subnet_in(row.prefix))
            });
        }
        if self.counters > ROW_SUBNETS && self.may_have_spray(plan) {
            let is_subnet = |entry: &Entry| entry.target == subnet_of(entry.target.addr());
            let mut subnets = HashMap::<_, u32>::new();
            self.for_each(|entry| {
                if let Some(row) = row_of(&entry).filter(|_| is_subnet(&entry)) {
                    *subnets.entry(row.prefix).or_default() += 1;
                }
            });
            subnets.retain(|_, count| *count > ROW_SUBNETS);
            if !subnets.is_empty() {
                self = self.folded(|entry| {
                    let row = (is_subnet(entry) && is_light(entry)).then(|| row_of(entry))??;
                    Some(row.prefix).filter(|prefix| subnets.contains_key(prefix))
                });
            }
        }
        self
    }

    /// The same counts for one window, as if they had been made under another plan.
    pub fn relabelled(&self, epoch: Epoch, plan: u64) -> Self {
        self.repeated(epoch..epoch + 1, plan)
    }

    /// For one window, the entries that pass a test, and the links if they are wanted. It is of no one plan.
    pub fn sifted(&self, epoch: Epoch, keeps: impl Fn(&Entry) -> bool, has_links: bool) -> Self {
        let mut kept = Writer::new(self.layout);
        self.for_each(|entry| {
            if keeps(&entry) {
                kept.push_any(entry.target, entry.floor, entry.lines);
            }
        });
        kept.finish(epoch..epoch + 1, SEVERAL_PLANS).with_links(self.links.clone().filter(|_| has_links))
    }

    /// The entries whose targets pass a test, and the others with the links. Those may be added to any plan's.
    pub(crate) fn parted(&self, is_own: impl Fn(IpNet) -> bool) -> [Self; 2] {
        let [mut own, mut others] = [(); 2].map(|()| Writer::new(self.layout));
        self.for_each(|Entry { target, floor, lines, .. }| {
            if is_own(target) { &mut own } else { &mut others }.push_any(target, floor, lines);
        });
        let others = others.finish(self.epochs.clone(), SEVERAL_PLANS).with_links(self.links.clone());
        [own.finish(self.epochs.clone(), self.plan), others]
    }

    /// Whether a row may have more than [`ROW_SUBNETS`] here. It would be wide enough for them, and entries are in order, so it
    /// would lie around one in every so many.
    fn may_have_spray(&self, plan: &Plan) -> bool {
        let (mut entries, mut may_have) = (0, false);
        self.for_each(|entry| {
            entries += 1;
            if entries % ROW_SUBNETS == 0 {
                let len = subnet_of(entry.target.addr()).prefix_len() - ROW_SUBNETS.ilog2() as u8 - 1;
                may_have |= plan
                    .customers
                    .rows()
                    .around(IpNet::new_assert(entry.target.addr(), len).trunc())
                    .is_some();
            }
        });
        may_have
    }

    /// Moves each entry for which `into` names a counter there, and raises its floor by the largest of them.
    fn folded(&self, into: impl Fn(&Entry) -> Option<IpNet>) -> Self {
        let (mut writer, mut counters) =
            (Writer::new(self.layout), BTreeMap::<_, (Count, Vec<(Class, Count)>)>::new());
        self.for_each(|entry| {
            let Some(target) = into(&entry) else {
                return writer.push_any(entry.target, entry.floor, entry.lines);
            };
            let (floor, lines) = counters.entry(target).or_default();
            *floor = floor.zip(entry.sum, u64::max);
            for &(class, count) in entry.lines {
                match lines.iter_mut().find(|line| line.0 == class) {
                    Some(line) => line.1 += count,
                    None => lines.push((class, count)),
                }
            }
        });
        let kept = writer.finish(self.epochs.clone(), self.plan).with_links(self.links.clone());
        counters.iter().for_each(|(target, (floor, lines))| writer.push_any(*target, Some(*floor), lines));
        Self::sum(&[&kept, &writer.finish(self.epochs.clone(), self.plan)])
    }
}

fn is_far_from_limit(host: Count, row: &Row, seconds: u64) -> bool {
    let limit = row.limits.tightest_for_host();
    host.packets / seconds <= limit.pps / LIMIT_SHARE && host.bytes / seconds <= limit.bps / 8 / LIMIT_SHARE
}
