//! A subnet's or a row's own traffic: all of it, less that of the narrower targets that explain it.
//!
//! Leaving out those that are over their limits or have a rule is not enough. A flood on one host of a busy
//! subnet lifts the subnet over its limit before the host has had time to cross its own. So a narrower target
//! whose recent rate is on course to cross is a *suspect*, and that recent traffic is set aside too, until a
//! second has shown what became of it.

use std::cmp::Reverse;

use floodwall_model::{ClassLimit, ClassSet, Volume};
use ipnet::IpNet;

use crate::judge::{Judge, highest_load};
use crate::log::bucket_of;
use crate::profile::{Amount, NEARBY_SPANS, Piece};
use crate::vectors::is_over;
use crate::view::ALL_SECONDS;

/// How long a prompt record takes from its router to here.
const TRANSIT_MS: i64 = 30;
/// If some exporter is further behind than this, a host's visible rate may be only part of its real one.
const PROMPT_MS: i64 = 300;
/// The part of its limit at which a rate makes a suspect, when exporters are prompt and when they are not.
const SUSPECT_RATE: [f64; 2] = [0.9, 0.25];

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
    /// Calls `each` with a target's own traffic in each of some subnets.
    pub(crate) fn own(
        &mut self,
        target: IpNet,
        subnets: &[IpNet],
        suspects: Suspects,
        mut each: impl FnMut(&Own),
    ) {
        let mut own = Own::default();
        for subnet in subnets {
            let narrower = |net: &IpNet| net.prefix_len() > target.prefix_len();
            let mut around = std::iter::successors(Some(*subnet), IpNet::supernet).take_while(narrower);
            if around.any(|net| self.rules.contains_key(&net)) {
                continue;
            }
            let inside =
                self.rules.range(*subnet..).map(|(net, _)| *net).take_while(|net| subnet.contains(net));
            self.leave_out_hosts(*subnet, &inside.filter(narrower).collect::<Vec<_>>(), suspects, &mut own);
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

    /// Sets `own` to a subnet's traffic less that of its hosts that are over a limit or inside `ruled`.
    fn leave_out_hosts(&mut self, subnet: IpNet, ruled: &[IpNet], suspects: Suspects, own: &mut Own) {
        let every_host =
            suspects == Suspects::Mark || ruled.iter().any(|net| net.prefix_len() < net.max_prefix_len());
        let mut notable = self.loads(subnet, ALL_SECONDS).0.map(|load| load > 0.99 || every_host);
        ruled.iter().for_each(|host| notable[usize::from(bucket_of(host.addr()))] = true);

        let (mut hosts, mut unlisted) = (Vec::new(), Amount::default());
        own.pieces.clear();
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

    /// Marks one narrower target's pieces from the earliest moment since which it has been on course to cross
    /// a limit. A moment that every exporter has reported a second past is no longer in doubt.
    fn mark_suspect(&self, pieces: &mut [(Piece, Standing)], limits: &[ClassLimit]) {
        let rate = SUSPECT_RATE[usize::from(self.now.ms_since(self.seen_through) > PROMPT_MS)];
        pieces.sort_unstable_by_key(|(piece, _)| Reverse(piece.first));
        for limit in limits {
            let (mut since, mut suspect) = (Amount::default(), 0);
            for (index, (piece, _)) in pieces.iter().enumerate() {
                let start = self.view.time_of(piece.first.into());
                if self.seen_through.ms_since(start) > 1000 {
                    break;
                }
                if limit.classes.contains(piece.class) {
                    since += piece.amount;
                    let seconds = (self.now.ms_since(start) - TRANSIT_MS).clamp(0, 1000) as f64 / 1000.0;
                    suspect = if since.load(limit.limit) > rate * seconds { index + 1 } else { suspect };
                }
            }
            pieces[..suspect].iter_mut().for_each(|(_, standing)| *standing = Standing::Suspect);
        }
    }
}

/// Whether one target's pieces cross a limit in a span that overlaps those being judged.
fn crosses_nearby(pieces: &[(Piece, Standing)], limits: &[ClassLimit]) -> bool {
    let total = pieces.iter().fold(Amount::default(), |sum, (piece, _)| sum + piece.amount);
    limits.iter().any(|limit| is_over(total.load(limit.limit)))
        && is_over(highest_load(pieces.iter().map(|(piece, _)| piece), limits, NEARBY_SPANS))
}
