//! Tells a service from a probe that came shortly before its flood. A service is there all through the past.

use floodwall_model::{Fingerprint, Portion, Selector};
use itertools::Itertools;

use crate::{RISEN, Timeline, unlikeness};

/// So many samples are kept of each end.
const KEPT: usize = 48;

/// The oldest samples of a target's past, and the last before its flood.
#[derive(Default)]
pub(crate) struct Ends([Box<[Portion]>; 2]);

impl Ends {
    pub(crate) fn of(Timeline { traffic, ago }: Timeline<'_>) -> Self {
        let past = traffic.iter().filter(|it| it.ago[1] >= ago[0]);
        let past = past.sorted_by(|one, other| one.ago[1].total_cmp(&other.ago[1])).map(|it| it.portion);
        Self([past.clone().rev().take(KEPT).collect(), past.take(KEPT).collect()])
    }

    /// Takes the part of the whole past that some selectors hit. It is false if they plainly hit under half as much of either end.
    pub(crate) fn bear_out(&self, selectors: &[Selector], collateral: u16) -> bool {
        let whole = f32::from(collateral) / f32::from(Fingerprint::WHOLE_SHARE);
        !self.0.iter().any(|end| {
            let [mut hit, mut all, mut squares] = [0.0; 3];
            for &Portion { shape, amounts: [packets, _], .. } in end {
                let is_hit = selectors.iter().any(|it| shape.headers().are_hit_by(it) != Some(false));
                (hit, all, squares) =
                    (hit + packets * f32::from(is_hit), all + packets, squares + packets * packets);
            }
            hit / all < whole / 2.0 && unlikeness(all * all / squares, hit / all, whole) >= RISEN
        })
    }
}
