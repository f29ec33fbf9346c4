//! How far the samples of one second may be believed.
//!
//! A reading has every sample in its likely place, doubted or not, which suits an upper bound. A lower bound or a step up needs
//! to know which of them are evidence, how heavy those are, and how far they may be from their true times.

use std::ops::Range;

use floodwall_model::{ByClass, Class, ClassSet};
use floodwall_wire::reading::Undoubted;

use super::series::{Amount, Share, Slice};
use crate::SECOND;

/// Slack that changes by no more than this many seconds misplaces about as much into a second as out of it.
const STEADY_SLACK: f64 = 0.05;

/// The samples of one second.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sampled {
    pub evidence: Vec<Undoubted>,
    pub doubted: ByClass,
    /// The part of the evidence that its slack may have brought from other seconds.
    pub loose: ByClass,
}

/// The seconds of slack of a share that is evidence, and those by which an even spread may misplace its packets as well.
fn slack_of(share: &Share) -> Option<[f64; 2]> {
    let own = (!share.tag.is_doubted()).then(|| (share.slack.into(), share.thin.is_flows()));
    let (slack, is_thin) = own.or(share.grade.as_total())?;
    Some([slack, if is_thin { f64::from(share.length) / 2.0 } else { 0.0 }].map(|it| it / f64::from(SECOND)))
}

/// Whether the samples of a second have the same slack as those of the second before. A window counts a sample at the time
/// that it is given, and a reading spreads it over its slack, so only then do the two agree.
pub(super) fn is_steady(shares: &[Share], second: &Range<Slice>) -> bool {
    let mean = |span: Range<Slice>| {
        let each = shares.iter().filter_map(|it| Some((slack_of(it)?[0], it.within(&span).0[0].sum)));
        let (slacks, all) =
            each.fold((0.0, 0.0), |(slacks, all), (slack, sum)| (slacks + slack * sum, all + sum));
        (all > 0.0).then(|| slacks / all)
    };
    shares.iter().filter_map(slack_of).all(|[slack, _]| slack <= STEADY_SLACK)
        || (mean(second.start - SECOND..second.start).zip(mean(second.clone())))
            .is_none_or(|(before, own)| (own - before).abs() <= STEADY_SLACK)
}

impl Sampled {
    pub(super) fn of<'a>(shares: impl Iterator<Item = &'a Share>, second: &Range<Slice>) -> Self {
        let mut parts = [[(Amount::default(), 0.0); 2]; Class::ALL.len()];
        let [mut doubted, mut loose] = [[Amount::default(); Class::ALL.len()]; 2];
        for share in shares {
            let (amount, class) = (share.within(second), share.tag.class() as usize);
            let Some([slack, spread]) = slack_of(share) else {
                doubted[class] += amount;
                continue;
            };
            let (sum, slacks) = &mut parts[class][usize::from(share.tag.is_hit())];
            (*sum, *slacks) = (*sum + amount, *slacks + amount.0[0].sum * (slack + spread));
            loose[class] += amount * (slack / (1.0 + slack));
        }
        let each = Class::ALL.into_iter().zip(parts).flat_map(|(class, parts)| {
            let filled = [false, true].into_iter().zip(parts).filter(|(_, (sum, _))| sum.0[0].sum > 0.0);
            filled.map(move |(is_hit, (sum, slacks))| Undoubted {
                class,
                is_hit,
                volume: sum.volume(),
                squares: sum.0.map(|it| it.squares as f32),
                slack_seconds: (slacks / sum.0[0].sum) as f32,
            })
        });
        let [doubted, loose] =
            [doubted, loose].map(|it| Class::ALL.into_iter().zip(it.map(Amount::volume)).collect());
        Self { evidence: each.collect(), doubted, loose }
    }

    /// Those of some classes.
    pub fn only(&self, classes: ClassSet) -> Self {
        let only = |all: &ByClass| all.iter().filter(|(class, _)| classes.contains(*class)).collect();
        let evidence = self.evidence.iter().copied().filter(|it| classes.contains(it.class)).collect();
        Self { evidence, doubted: only(&self.doubted), loose: only(&self.loose) }
    }
}
