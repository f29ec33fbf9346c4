//! How much of a ruled flood's second may raise the rule a step.
//!
//! A reading has every sample in its likely place, doubted or not. A step needs what a block would need if its size were a
//! limit: a span that surely holds more than that, in samples that are not doubted, and that beats chance.

use floodwall_model::{Epoch, Volume};
use ipnet::IpNet;

use super::Detector;
use super::series::{Amount, Piece, Share, Slice};
use super::sure::Sure;
use super::track::Test;
use crate::SECOND;

/// The longest span of a first look, which is enough for most floods, and of a second one. No span reaches back to the
/// flood that a rule has stepped down from.
const LOOKS: [Slice; 2] = [3, 30];

impl Detector {
    /// The part of a second's reading that no span proves. `None` if the reading is far from every size of its row, or
    /// rests on totals, which cannot be tested.
    pub fn unproved(&self, target: IpNet, epoch: Epoch, read: Volume) -> Option<Volume> {
        let row = self.plan.customers.row_around(target)?;
        let steps = row.escalation;
        steps.sizes().find(|size| size.load(read) > 0.5)?;
        let second = self.slices_of(epoch);
        if self.tree.nodes.get(&target).is_some_and(|node| node.totalled.1 > second.start) {
            return None;
        }
        let matched = self.tree.rules.get(&target).copied().unwrap_or_default().as_matched();
        let mut unproved = read;
        for seconds in LOOKS {
            let (mut all, mut past, mut has_totals) = (Vec::new(), Vec::new(), false);
            self.tree.own(
                (target, row, Test::Chosen),
                second.end - seconds * SECOND..second.end,
                |it| {
                    has_totals |= it.source == Piece::TOTAL && it.share.last >= second.start;
                    all.push(&it.share);
                },
                |_, it| past.push(it),
            );
            if has_totals {
                return None;
            }
            all.append(&mut past);
            // Usual traffic must not lend its weight to the proof of what the rule hits.
            let is_hit = |it: &&Share| it.tag.is_hit() || it.tag.is_answered_by(matched);
            let hit = Vec::from_iter(all.iter().copied().filter(is_hit));
            let [all, hit] = [all, hit].map(|shares| {
                let likely = shares.iter().fold(Amount::default(), |sum, it| sum + it.within(&second));
                (likely.volume(), likely.volume().less(proved(&shares, second.end, seconds)))
            });
            unproved = all.1.larger(hit.1);
            if steps.step_for(hit.0.less(unproved)) == steps.step_for(all.0) {
                break;
            }
        }
        Some(unproved)
    }
}

/// The highest rate that is proved by a span of up to so many seconds which ends at `end`.
fn proved(shares: &[&Share], end: Slice, seconds: Slice) -> Volume {
    let evidence = shares.iter().copied().filter(|it| !it.tag.is_doubted());
    let sure = Sure::new(end - seconds * SECOND..end, evidence);
    let each = (1..=seconds).map(|length| {
        let [packets, bytes] =
            sure.span(end, length * SECOND).0.map(|it| it.proved_rate(length.into()).round() as u64);
        Volume { packets, bytes }
    });
    each.fold(Volume::ZERO, Volume::larger)
}
