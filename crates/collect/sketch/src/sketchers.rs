//! Counts a sample under its host, and under its link if it came in by one.
//!
//! Links have a [`Sketcher`] of their own, in which each link's number stands for a host. So a record lies in the same seconds
//! for both, however long its flow.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;

use floodwall_model::{Class, Count, EVERYWHERE, Epoch, LinkId, Plan, Plans, ShardId};
use foldhash::HashMap;
use ipnet::IpNet;

use crate::encoder::Encode;
use crate::held::Held;
use crate::links::ByProtocol;
use crate::log::Log;
use crate::{Sample, Sketch, Sketcher};

pub struct Sketchers {
    hosts: Sketcher,
    links: Sketcher<LinkEncoder>,
    /// By each address of a router that has links, their numbers by SNMP index.
    routers: HashMap<IpAddr, HashMap<u32, u32>>,
    /// The digests of the routers' settings that those are from.
    digests: BTreeSet<u64>,
}

/// Traffic that is to be sketched by itself: that of the hosts, and that of the links.
#[derive(Default)]
pub struct Part(Held, Held);

impl Sketchers {
    pub fn new(plans: Plans) -> Self {
        let (hosts, links) = (Sketcher::new(plans.clone()), Sketcher::with_encoder(plans.clone()));
        let mut new = Self { hosts, links, routers: HashMap::default(), digests: BTreeSet::new() };
        new.set_plans(plans);
        new
    }

    /// The links of all the plans are logged, and each window then keeps those of its own.
    pub fn set_plans(&mut self, plans: Plans) {
        let digest = |plan: &Plan| plan.policy.exporters.routers.digest();
        let digests = BTreeSet::from_iter(plans.iter().map(|plan| digest(plan)));
        if digests != self.digests {
            self.routers.clear();
            let mut unread = digests.clone();
            for router in plans
                .iter()
                .filter(|it| unread.remove(&digest(it)))
                .flat_map(|it| &it.policy.exporters.routers)
            {
                let unknown = router.links().take(1).map(|link| link.id.unknown());
                let ids = unknown.chain(router.links().map(|link| link.id));
                let numbers = Vec::from_iter(ids.map(|id| (id.index, self.links.encoder.number(id))));
                for address in router.addresses().filter(|_| !numbers.is_empty()) {
                    self.routers.entry(address).or_default().extend(numbers.iter().copied());
                }
            }
            self.digests = digests;
        }
        self.hosts.set_plans(plans.clone());
        self.links.set_plans(plans);
    }

    /// Counts some samples of one router.
    #[inline]
    pub fn add(&mut self, exporter: IpAddr, samples: &[Sample]) {
        self.hosts.add_with(|held| add_to_hosts(held, samples));
        if let Some(numbers) = self.routers.get(&exporter) {
            self.links.add_with(|held| add_to_links(held, numbers, samples));
        }
    }

    /// The same for a part, which takes memory until [`Self::take_part`].
    #[inline]
    pub fn add_to_part(&self, part: &mut Part, exporter: IpAddr, samples: &[Sample]) {
        add_to_hosts(&mut part.0, samples);
        if let Some(numbers) = self.routers.get(&exporter) {
            add_to_links(&mut part.1, numbers, samples);
        }
    }

    /// Sketches all of a part, which can then be used again.
    pub fn take_part(&mut self, part: &mut Part) -> impl Iterator<Item = (ShardId, Sketch)> + use<> {
        self.hosts.take_all_of(&mut part.0).into_iter().chain(self.links.take_all_of(&mut part.1))
    }

    /// See [`Sketcher::oldest_held`].
    pub fn oldest_held(&self) -> Option<Epoch> {
        self.hosts.oldest_held().into_iter().chain(self.links.oldest_held()).min()
    }

    /// See [`Sketcher::take`].
    pub fn take(&mut self, ended: Epoch, closed: Epoch) -> impl Iterator<Item = (ShardId, Sketch)> + use<> {
        self.hosts.take(ended, closed).into_iter().chain(self.links.take(ended, closed))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = (ShardId, Sketch)> + use<> {
        self.hosts.take_all().into_iter().chain(self.links.take_all())
    }
}

#[inline(never)]
fn add_to_hosts(held: &mut Held, samples: &[Sample]) {
    held.add_all(samples.iter().map(|sample| (sample.dst, sample)));
}

#[inline(never)]
fn add_to_links(held: &mut Held, numbers: &HashMap<u32, u32>, samples: &[Sample]) {
    held.add_all(samples.iter().filter_map(|sample| {
        let number = numbers.get(&sample.shape.headers().interface.unwrap_or(0))?;
        Some((Ipv4Addr::from_bits(*number).into(), sample))
    }));
}

#[derive(Default)]
pub(crate) struct LinkEncoder {
    /// A link keeps its number for good, since a long flow waits in the logs for up to an hour.
    numbers: HashMap<LinkId, u32>,
    /// By number, each with its place in `sums` if it has one.
    links: Vec<(LinkId, Option<u32>)>,
    sums: Vec<(u32, ByProtocol)>,
    /// By number, the shard of each link that the last plan has. They come with what was read of that plan.
    shards: (Option<(u64, ShardId)>, Vec<Option<ShardId>>),
}

/// All that the links' sketches depend on.
fn read_of(plan: &Plan) -> (u64, ShardId) {
    (plan.policy.exporters.routers.digest(), plan.shards)
}

impl LinkEncoder {
    fn number(&mut self, id: LinkId) -> u32 {
        *self.numbers.entry(id).or_insert_with(|| {
            self.links.push((id, None));
            self.shards.0 = None;
            self.links.len() as u32 - 1
        })
    }

    fn follow(&mut self, plan: &Plan) {
        let read = Some(read_of(plan));
        if self.shards.0 == read {
            return;
        }
        self.shards = (read, vec![None; self.links.len()]);
        for router in &plan.policy.exporters.routers {
            let Some(unknown) = router.links().next().map(|link| link.id.unknown()) else { continue };
            let shard = Some(unknown.shard(plan.shards));
            let ids = router.links().map(|link| link.id).chain([unknown]);
            ids.filter_map(|id| self.numbers.get(&id)).for_each(|it| self.shards.1[*it as usize] = shard);
        }
    }
}

impl Encode for LinkEncoder {
    fn encode(
        &mut self,
        log: &mut Log,
        (epochs, plan): (Range<Epoch>, &Plan),
        _: (Count, fn(u64) -> u64),
        out: &mut Vec<(ShardId, Sketch)>,
    ) -> Count {
        self.follow(plan);
        for &(number, piece) in &log.v4 {
            let place = *self.links[number as usize].1.get_or_insert_with(|| {
                self.sums.push((number, ByProtocol::default()));
                self.sums.len() as u32 - 1
            });
            self.sums[place as usize].1[Class::ALL[piece.class()].protocol() as usize] +=
                piece.count(&log.large);
        }
        let mut order = Vec::new();
        for (place, (number, _)) in self.sums.iter().enumerate() {
            let (id, own_place) = &mut self.links[*number as usize];
            order.extend(self.shards.1[*number as usize].map(|shard| (shard, *id, place)));
            *own_place = None;
        }
        order.sort_unstable();
        for own in order.chunk_by(|one, next| one.0 == next.0) {
            let links = own.iter().map(|&(_, id, place)| (id, self.sums[place].1)).collect();
            out.push((own[0].0, Sketch::with_only(epochs.clone(), plan.version, links)));
        }
        self.sums.clear();
        Count::ZERO
    }

    fn changed(&self, earlier: &Plan, later: &Plan) -> Vec<IpNet> {
        if read_of(earlier) == read_of(later) { Vec::new() } else { EVERYWHERE.into() }
    }
}
