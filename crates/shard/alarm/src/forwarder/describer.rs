//! Sends the specimens of watched targets: those of the last ten seconds when a watch starts, and then each tick's.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, Ipv6Addr};

use floodwall_fingerprint::thin;
use floodwall_model::{Role, Time, subnet_of};
use floodwall_wire::alarm::{Description, SLICE_MS, Specimen, Watch};
use foldhash::HashMap;
use ipnet::IpNet;
use itertools::Itertools;

use super::address::Address;
use super::outgoing::Outgoing;
use super::recent::Tick;
use super::signs::Weighing;
use super::specimens::{KEPT, Pace, Specimens};
use super::watched::Watched;
use crate::{SECOND, slice_of};

/// All collectors together send a shard about this many a second at most. A storm's targets each get fewer.
const PER_SECOND: f32 = 400_000.0;
/// Replicas that are taking excerpts get this part of that, until so long after the last. Proofs come first.
const BESIDE_EXCERPTS: (f32, i64) = (0.1, 1500);
/// A description has at most so many of each tag: if it is of a tick, and of the last two seconds or of those before.
const MOST: [usize; 2] = [32, 96];
/// A tick describes the past of new targets until it has read so many specimens, and each target counts as some more.
const READ_PER_TICK: (usize, usize) = (1_600_000, 2000);
/// The replicas ask for the same past within this time, and all get the one answer.
const SAME_MS: i64 = 1000;
/// After a longer step of true time, the ages of the specimens are not known.
const JUMP_MS: i64 = KEPT * SLICE_MS;

#[derive(Default)]
pub(super) struct Describer {
    /// The targets whose past is wanted, in order.
    waiting: VecDeque<IpNet>,
    /// Those, and the ones whose past has lately gone, with when it did.
    asked: HashMap<IpNet, Option<Time>>,
    sent: VecDeque<(Time, IpNet)>,
    /// The first tick and the last.
    ticks: Option<[Time; 2]>,
    pace: Pace,
    excerpted_at: Time,
    /// The version of a plan, and how many specimens a second this collector may send under it.
    allowance: (u64, f32),
}

impl Describer {
    pub(super) fn handle_watch(&mut self, watch: &Watch) {
        if let Some([_, now]) = self.ticks.filter(|_| !watch.excerpts.is_empty()) {
            self.excerpted_at = now;
        }
        for target in watch.described().filter(|target| target.prefix_len() > 0) {
            // A new connection has missed what went on the last.
            if self.asked.get(&target).is_none_or(|sent| sent.is_some() && watch.replaces) {
                self.asked.insert(target, None);
                self.waiting.push_back(target);
            }
        }
    }

    pub(super) fn describe(
        &mut self,
        (v4, v6): (&mut Specimens<Ipv4Addr>, &mut Specimens<Ipv6Addr>),
        watched: &Watched,
        &Tick { read_at, .. }: &Tick,
        out: &mut Outgoing,
    ) {
        let kept = self.ticks.filter(|[_, last]| read_at.ms_since(*last).abs() < JUMP_MS);
        let (first, present) = (kept.map_or(read_at, |[first, _]| first), slice_of(read_at));
        let (has_jumped, reach) =
            (self.ticks.is_some() && kept.is_none(), (present - slice_of(first) + 1).clamp(1, KEPT));
        self.ticks = Some([first, read_at]);
        let mut work = 0;
        while work < READ_PER_TICK.0
            && let Some(target) = self.waiting.pop_front()
        {
            let (mut specimens, times) = (Vec::new(), (present, reach as u16));
            work += READ_PER_TICK.1
                + past(v4, target, times, &mut specimens, out)
                + past(v6, target, times, &mut specimens, out);
            self.send(Description { target, reach: Some(reach as u16), specimens }, out);
            self.asked.insert(target, Some(read_at));
            self.sent.push_back((read_at, target));
        }

        let mut fresh = Vec::new();
        let is_wanted = |target| {
            watched.is_described(target)
                && self.asked.get(&target).is_none_or(|sent| sent.is_some_and(|at| at != read_at))
        };
        address_fresh(v4, is_wanted, present, &mut fresh, out);
        address_fresh(v6, is_wanted, present, &mut fresh, out);
        fresh.sort_by_key(|(target, _)| *target);
        for own in fresh.chunk_by(|one, other| one.0 == other.0) {
            let specimens = own.iter().map(|(_, specimen)| *specimen).collect();
            self.send(Description { target: own[0].0, reach: None, specimens }, out);
        }

        while let Some((at, target)) =
            self.sent.pop_front_if(|(at, _)| read_at.ms_since(*at).abs() >= SAME_MS)
        {
            if self.asked.get(&target) == Some(&Some(at)) {
                self.asked.remove(&target);
            }
        }
        let plan = &out.routes.plan;
        if self.allowance.0 != plan.version || self.allowance.1 == 0.0 {
            let collectors = plan.with_role(Role::Collector).count().max(1);
            self.allowance = (plan.version, PER_SECOND * f32::from(plan.shards) / collectors as f32);
        }
        let is_storm = (0..BESIDE_EXCERPTS.1).contains(&read_at.ms_since(self.excerpted_at));
        self.pace.review(present, self.allowance.1 * if is_storm { BESIDE_EXCERPTS.0 } else { 1.0 });
        v4.end_tick(present, has_jumped);
        v6.end_tick(present, has_jumped);
    }

    fn send(&mut self, mut description: Description, out: &mut Outgoing) {
        let (specimens, most) = (&mut description.specimens, MOST[usize::from(description.reach.is_some())]);
        if specimens.len() > most {
            let kinds = specimens.drain(..).into_group_map_by(|it| (it.tag, i32::from(it.age) >= 2 * SECOND));
            for (_, mut kind) in kinds.into_iter().sorted_unstable_by_key(|(kind, _)| *kind) {
                thin(&mut kind, most, |it| &mut it.portion);
                specimens.append(&mut kind);
            }
        }
        specimens.retain_mut(|specimen| {
            specimen.portion = specimen.portion.drawn(self.pace.share.recip());
            self.pace.admits(out.random.f32())
        });
        if description.reach.is_some() || !description.specimens.is_empty() {
            out.add_description(description);
        }
    }
}

/// A specimen, if it is drawn again with some chance.
fn redrawn(specimen: Specimen, chance: f32, out: &mut Outgoing) -> Option<Specimen> {
    (out.random.f32() < chance)
        .then(|| Specimen { portion: specimen.portion.drawn(chance.min(1.0).recip()), ..specimen })
}

/// Adds the kept specimens of a target, less those of the rows inside it. Returns how many it has read.
fn past<A: Address>(
    kept: &Specimens<A>,
    target: IpNet,
    times: (i64, u16),
    found: &mut Vec<Specimen>,
    out: &mut Outgoing,
) -> usize {
    let plan = out.routes.plan.clone();
    let Some(row) = plan.customers.row_around(target).filter(|_| A::first_of(target).is_some()) else {
        return 0;
    };
    // A wide target has a higher limit than its hosts, and so needs fewer of their specimens.
    let (subnet, (_, chances)) = (subnet_of(target.addr()).prefix_len(), Weighing::of(row));
    let is_host = target.prefix_len() == target.max_prefix_len();
    let level = if target == row.prefix { 2 } else { usize::from(target.prefix_len() <= subnet) };
    kept.inside(target, times, |kept| {
        let chance =
            if level == 0 || is_host { 1.0 } else { chances.by_level({ kept.portion }.amounts)[level] };
        let is_own = |it: &Specimen| {
            is_host
                || plan.customers.owner(it.host).is_some_and(|id| plan.customers.row(id).prefix == row.prefix)
        };
        found.extend(redrawn(kept.specimen(times.0), chance, out).filter(is_own));
    })
}

/// Gives this tick's specimens to each wanted target that holds them.
fn address_fresh<A: Address>(
    kept: &Specimens<A>,
    is_wanted: impl Fn(IpNet) -> bool,
    present: i64,
    found: &mut Vec<(IpNet, Specimen)>,
    out: &mut Outgoing,
) {
    for (kept, route) in &kept.fresh {
        let (specimen, Some(row_length)) =
            (kept.specimen(present), out.routes.kind(*route).map(|it| it.row_length))
        else {
            continue;
        };
        let [_, of_subnet, of_row] = route.chances.by_level(specimen.portion.amounts);
        for (length, chance) in [(A::LENGTHS[0], 1.0), (A::LENGTHS[1], of_subnet), (row_length, of_row)] {
            let target = IpNet::new_assert(specimen.host, length).trunc();
            if chance > 0.0 && is_wanted(target) {
                found.extend(redrawn(specimen, chance, out).map(|specimen| (target, specimen)));
            }
        }
    }
}
