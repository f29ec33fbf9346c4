//! How a target that has a rule fared in one second.

use std::collections::BTreeMap;

use floodwall_model::{Class, ClassLimit, ClassSet, Level, SLICES, Volume};
use ipnet::IpNet;

use crate::judge::Judge;
use crate::own::Suspects;
use crate::profile::{Amount, JUDGED, Piece, Profile, SPANS};
use crate::view::SPAN_SECONDS;

/// A target's own traffic: its untrusted traffic, less that of narrower targets that are over their limits or
/// have a rule.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// The upper end in the busiest span that ends in the second, so a pulse across two seconds shows whole.
    pub classes: Vec<(Class, Volume)>,
    /// What each collector saw in the second itself. A compacted window has lost this.
    pub collectors: Vec<(u16, Volume)>,
}

/// Reads a host, a subnet or a row. Any other target is read as the part of its row that it covers.
pub(crate) fn read(judge: &mut Judge<'_>, target: IpNet) -> Seen {
    let (mut profile, mut collectors) = (Profile::default(), BTreeMap::<u16, Amount>::new());
    let mut add = |piece: &Piece| {
        profile.add(piece);
        if let Some((collector, _)) = piece.source.filter(|_| usize::from(piece.first) / SLICES == JUDGED) {
            *collectors.entry(collector).or_default() += piece.amount;
        }
    };
    let row = judge.view.row;
    let subnet = row.target(Level::Subnet, target.addr());
    let mut limits = vec![ClassLimit { classes: ClassSet::ALL, limit: row.limit(target) }];
    let mut unlisted = Volume::ZERO;
    if target.prefix_len() == target.max_prefix_len() {
        judge.view.host_pieces(target.addr(), SPAN_SECONDS).iter().for_each(&mut add);
        judge.view.pieces(
            subnet,
            SPAN_SECONDS,
            |bucket| bucket.is_none(),
            |piece| unlisted += piece.amount.volume(),
        );
        limits = judge.host_limits();
    } else {
        let inside = |piece: &&Piece| piece.host.is_none_or(|host| target.contains(&host));
        judge.own(target, Suspects::Ignore, |own| {
            own.pieces.iter().map(|(piece, _)| piece).filter(inside).for_each(&mut add)
        });
    }
    let loads = limits.iter().flat_map(|limit| {
        let spans = profile.spans(limit.classes);
        SPANS.map(move |end| (spans.span(end).load(limit.limit), end))
    });
    let busiest = loads.max_by(|a, b| a.0.total_cmp(&b.0)).map_or(SPANS.end - 1, |(_, end)| end);
    let mut classes = profile.by_class(busiest);
    // A host with nothing listed is under its floor, which is far under its limit.
    if let Some((_, heaviest)) = classes.iter_mut().max_by_key(|(_, volume)| volume.packets) {
        *heaviest += judge.host_floor(subnet).zip(unlisted, u64::min);
    }
    Seen {
        classes,
        collectors: collectors.into_iter().map(|(collector, amount)| (collector, amount.volume())).collect(),
    }
}
