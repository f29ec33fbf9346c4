//! A subnet's or a row's own traffic: all of it, less that of the narrower targets that explain it.
//!
//! Leaving out those that are over their limits or have a rule is not enough. A flood on one host of a busy
//! subnet lifts the subnet over its limit before the host has had time to cross its own. So a narrower target
//! whose recent rate is on course to cross is a *suspect*, and that recent traffic is set aside too, until a
//! second has shown what became of it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use floodwall_model::{ClassLimit, ClassSet, Level, Volume};
use ipnet::IpNet;

use crate::judge::{Judge, highest_load};
use crate::packed::bucket_of;
use crate::profile::{Amount, NEARBY_SPANS, Piece};
use crate::vectors::is_over;
use crate::view::{ALL_SECONDS, Part};

/// How long a prompt record takes from its router to here.
const TRANSIT_MS: i64 = 30;
/// If some exporter is further behind than this, a host's visible rate may be only part of its real one.
const PROMPT_MS: i64 = 300;
/// The part of its limit at which a rate makes a suspect, when exporters are prompt and when they are not.
const SUSPECT_RATE: [f64; 2] = [0.9, 0.25];
/// A subnet is light if no part of it has more than this of a host's limit, when suspects are ignored and when they
/// are marked. A span has four parts at most, and a light subnet's suspects are marked crudely.
const LIGHT: [f64; 2] = [0.24, 0.1];
const LIGHT_ENTRIES: usize = 64;

/// Whether to look for suspects, which means looking at every host and not only the heavy ones.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Suspects {
    Ignore,
    Mark,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Standing {
    Clear,
    Suspect,
}

/// One subnet's share of a wide target's own traffic.
#[derive(Default)]
pub(crate) struct Own {
    pub(crate) pieces: Vec<(Piece, Standing)>,
    /// The most that the unlisted traffic among the pieces holds of the hosts that were left out.
    pub(crate) hidden: Amount,
}

impl Judge<'_> {
    /// Calls `each` with a target's own traffic, a subnet at a time.
    pub(crate) fn own(&mut self, target: IpNet, suspects: Suspects, mut each: impl FnMut(&Own)) {
        let narrower = |net: &IpNet| net.prefix_len() > target.prefix_len();
        let inside = |outer: IpNet| {
            let rules = self.rules.range(outer..).take_while(move |(net, _)| outer.contains(*net));
            rules.filter(|(_, matched)| !matched.is_empty()).map(|(net, _)| *net)
        };
        let ruled: Vec<IpNet> = IpNet::aggregate(&inside(target).filter(narrower).collect());
        // The rules that overlap a subnet: one that holds it, or some inside it.
        let overlapping = |subnet: IpNet| {
            let first = ruled.partition_point(|net| net.broadcast() < subnet.network());
            &ruled[first..ruled.partition_point(|net| net.network() <= subnet.broadcast()).max(first)]
        };
        let only = self.view.row.target(Level::Subnet, target.addr());
        let subnets = if only.contains(&target) {
            vec![only]
        } else {
            self.pass_light_subnets(target, suspects, |subnet| !overlapping(subnet).is_empty(), &mut each)
        };
        let mut own = Own::default();
        for subnet in &subnets {
            self.leave_out_hosts(*subnet, overlapping(*subnet), suspects, &mut own);
            if narrower(subnet) {
                let limits = [ClassLimit { classes: ClassSet::ALL, limit: self.view.row.limit(*subnet) }];
                if crosses_nearby(&own.pieces, &limits) {
                    continue;
                } else if suspects == Suspects::Mark {
                    self.mark_suspect(&mut own.pieces, &limits);
                }
            }
            each(&own);
        }
    }

    /// Calls `each` with the subnets of `target` that are too light for anything in them to be over a limit, and
    /// returns the others. A spray has tens of thousands, too many to look at across seconds.
    fn pass_light_subnets(
        &mut self,
        target: IpNet,
        suspects: Suspects,
        has_rule: impl Fn(IpNet) -> bool,
        mut each: impl FnMut(&Own),
    ) -> Vec<IpNet> {
        let limits = &self.view.row.limits;
        let (limit, light) = (limits.tightest_for_host().tighter(limits.subnet), LIGHT[suspects as usize]);
        let parts =
            || ALL_SECONDS.flat_map(|second| self.view.row_parts(second).map(move |part| (second, part)));
        let parts = || parts().filter(|(_, part)| target.contains(&part.subnet()));
        let mut own = Own::default();
        let read = |own: &mut Own, second, part: &Part<'_>| {
            own.pieces.clear();
            self.view.read(part, second, |_| true, |piece| own.pieces.push((piece, Standing::Clear)));
            total(&own.pieces).load(limit)
        };
        let (mut heavy, mut work) = (BTreeSet::new(), 0);
        for (second, part) in parts() {
            // A spray's cell, which is wider than a subnet, holds only subnets that were light.
            let is_subnet = part.subnet() == self.view.row.target(Level::Subnet, part.subnet().addr());
            if is_subnet
                && (part.len() > LIGHT_ENTRIES
                    || has_rule(part.subnet())
                    || read(&mut own, second, &part) > light)
            {
                heavy.insert(part.subnet());
            }
            work += 4;
        }
        for (second, part) in parts().filter(|(_, part)| !heavy.contains(&part.subnet())) {
            // The subnet may have had as much again in the second before or after.
            let load = 2.0 * read(&mut own, second, &part);
            for (piece, standing) in own.pieces.iter_mut().filter(|_| suspects == Suspects::Mark) {
                if self.pace_since(piece).is_some_and(|pace| load > pace) {
                    *standing = Standing::Suspect;
                }
            }
            each(&own);
        }
        self.found.work += work;
        heavy.into_iter().collect()
    }

    /// Sets `own` to a subnet's traffic less that of its hosts that are over a limit or inside `ruled`.
    fn leave_out_hosts(&mut self, subnet: IpNet, ruled: &[IpNet], suspects: Suspects, own: &mut Own) {
        let every_host =
            suspects == Suspects::Mark || ruled.iter().any(|net| net.prefix_len() < net.max_prefix_len());
        let mut notable = self.loads(subnet, ALL_SECONDS).0.map(|load| load > 0.99 || every_host);
        ruled.iter().for_each(|host| notable[usize::from(bucket_of(host.addr()))] = true);

        let (mut hosts, mut unlisted) = (Vec::new(), Amount::default());
        own.pieces.clear();
        if ruled.iter().any(|net| net.contains(&subnet)) {
            return own.hidden = Amount::default();
        }
        self.view.pieces(
            subnet,
            ALL_SECONDS,
            |_| true,
            |piece| match piece.host {
                Some(host) if notable[usize::from(bucket_of(host))] => hosts.push((piece, Standing::Clear)),
                host => {
                    unlisted += if host.is_none() { piece.amount } else { Amount::default() };
                    own.pieces.push((piece, Standing::Clear));
                }
            },
        );
        self.found.work += hosts.len() + own.pieces.len() / 2;

        hosts.sort_unstable_by_key(|(piece, _)| piece.host);
        let (limits, mut left_out) = (self.host_limits(), 0.0);
        for pieces in hosts.chunk_by_mut(|a, b| a.0.host == b.0.host) {
            let has_rule = pieces[0].0.host.is_some_and(|host| ruled.iter().any(|net| net.contains(&host)));
            if has_rule || crosses_nearby(pieces, &limits) {
                left_out += 1.0;
                continue;
            } else if suspects == Suspects::Mark {
                self.mark_suspect(pieces, &limits);
            }
            own.pieces.extend_from_slice(pieces);
        }
        let floor = if left_out > 0.0 { self.host_floor(subnet) } else { Volume::ZERO };
        own.hidden.packets = unlisted.packets.min(floor.packets as f64 * left_out);
        own.hidden.bytes = unlisted.bytes.min(floor.bytes as f64 * left_out);
    }

    /// The load that a target must have had since a piece began, to be a suspect. `None` once every exporter has
    /// reported a second past that moment, when it is no longer in doubt.
    fn pace_since(&self, piece: &Piece) -> Option<f64> {
        let start = self.view.time_of(piece.first.into());
        let rate = SUSPECT_RATE[usize::from(self.now.ms_since(self.seen_through) > PROMPT_MS)];
        let seconds = (self.now.ms_since(start) - TRANSIT_MS).clamp(0, 1000) as f64 / 1000.0;
        (self.seen_through.ms_since(start) <= 1000).then_some(rate * seconds)
    }

    /// Marks one narrower target's pieces from the earliest moment since which it has been on course to cross
    /// a limit.
    fn mark_suspect(&self, pieces: &mut [(Piece, Standing)], limits: &[ClassLimit]) {
        pieces.sort_unstable_by_key(|(piece, _)| Reverse(piece.first));
        for limit in limits {
            let (mut since, mut suspect) = (Amount::default(), 0);
            for (index, (piece, _)) in pieces.iter().enumerate() {
                let Some(pace) = self.pace_since(piece) else { break };
                if limit.classes.contains(piece.class) {
                    since += piece.amount;
                    suspect = if since.load(limit.limit) > pace { index + 1 } else { suspect };
                }
            }
            pieces[..suspect].iter_mut().for_each(|(_, standing)| *standing = Standing::Suspect);
        }
    }
}

fn total(pieces: &[(Piece, Standing)]) -> Amount {
    pieces.iter().fold(Amount::default(), |sum, (piece, _)| sum + piece.amount)
}

/// Whether one target's pieces cross a limit in a span that overlaps those being judged.
fn crosses_nearby(pieces: &[(Piece, Standing)], limits: &[ClassLimit]) -> bool {
    let total = total(pieces);
    limits.iter().any(|limit| is_over(total.load(limit.limit)))
        && is_over(highest_load(pieces.iter().map(|(piece, _)| piece), limits, NEARBY_SPANS))
}
