//! A subnet's or a row's own traffic: all of it, less that of the narrower targets that explain it.
//!
//! Leaving out those that are over their limits or have a rule is not enough. A flood on one host of a busy
//! subnet lifts the subnet over its limit before the host has had time to cross its own. So a narrower target
//! whose recent rate is on course to cross is a *suspect*, and that recent traffic is set aside too, until a
//! second has shown what became of it.

use std::cmp::Reverse;

use floodwall_model::{ClassLimit, ClassSet, Level, Volume};
use ipnet::IpNet;

use crate::judge::{Judge, highest_load};
use crate::log::bucket_of;
use crate::profile::{Amount, NEARBY_SPANS, Piece, SPANS};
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
    /// Calls `each` with the own traffic of a subnet, or of a row, a subnet at a time.
    pub(crate) fn own(
        &mut self,
        subnets: &[IpNet],
        level: Level,
        suspects: Suspects,
        mut each: impl FnMut(&Own),
    ) {
        let mut own = Own::default();
        for subnet in subnets {
            if level == Level::Prefix && self.rules.contains_key(subnet) {
                continue;
            }
            self.leave_out_hosts(*subnet, suspects, &mut own);
            if level == Level::Prefix {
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

    /// Sets `own` to a subnet's traffic less that of its hosts that are over a limit or have a rule.
    fn leave_out_hosts(&mut self, subnet: IpNet, suspects: Suspects, own: &mut Own) {
        let mut notable =
            self.loads(subnet, ALL_SECONDS).0.map(|load| load > 0.99 || suspects == Suspects::Mark);
        let ruled = self.rules.range(subnet..).take_while(|(target, _)| subnet.contains(*target));
        ruled.for_each(|(target, _)| notable[usize::from(bucket_of(target.addr()))] = true);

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
            let ruled = pieces[0].0.host.is_some_and(|host| self.rules.contains_key(&host.into()));
            if ruled || crosses_nearby(pieces, &limits) {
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
        let judged_end = self.view.time_of(SPANS.end - 1).min(self.now);
        let rate = SUSPECT_RATE[usize::from(judged_end.ms_since(self.seen_through) > PROMPT_MS)];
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
