//! Whether matches part a flood from its service, or only seem to.
//!
//! A quiet service has a dozen usual samples, and ranges that fit between those hit half of it. If the flood imitates the service,
//! such matches take the same share of both. So matches count as sparing only if the usual samples rule that out.
//! `journal/mimics-and-first-filters.md` has the measurements.

use floodwall_model::{Portion, Selector};

use crate::burden::CHEAP;
use crate::choice::seems_hit;
use crate::search::range_ends;
use crate::{RISEN, unlikeness};

/// Each end of a range is one more thing for luck to choose, and adds this to the log-likelihood ratio that is needed.
const PER_END: f32 = 1.5;

/// What some matches hit, as shares of the usual traffic and of the traffic under the flood.
#[derive(Clone, Copy)]
pub(crate) struct Parting<'a> {
    pub(crate) matches: &'a [Selector],
    pub(crate) of_usual: f32,
    pub(crate) of_flood: f32,
    pub(crate) usual_samples: usize,
}

impl<'a> Parting<'a> {
    /// It goes by the part of each traffic that `is_open` to the matches.
    pub(crate) fn of(
        matches: &'a [Selector],
        [usual, flood]: [&[Portion]; 2],
        is_open: impl Fn(&Portion) -> bool,
    ) -> Self {
        let [(of_usual, usual_samples), (of_flood, _)] = [usual, flood].map(|all| {
            let (mut hit, mut packets, mut samples) = (0.0, 0.0, 0);
            for portion in all.iter().filter(|it| is_open(it)) {
                hit += if seems_hit(portion, matches) { portion.amounts[0] } else { 0.0 };
                (packets, samples) = (packets + portion.amounts[0], samples + 1);
            }
            (if packets > 0.0 { hit / packets } else { 0.0 }, samples)
        });
        Self { matches, of_usual, of_flood, usual_samples }
    }

    /// Whether the usual samples show that the matches hit less of the service than of the flood.
    fn is_shown(self) -> bool {
        let Self { matches, of_usual, of_flood, usual_samples } = self;
        of_usual < of_flood
            && unlikeness(usual_samples as f32, of_usual, of_flood) >= RISEN + PER_END * range_ends(matches)
    }

    /// Whether they may hit much of the service, however little of it they seem to.
    pub(crate) fn may_be_dear(self) -> bool {
        self.of_flood > CHEAP && !self.is_shown()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_be_dear(texts: &[&str], of_flood: f32, usual_samples: usize) -> bool {
        let matches = Vec::from_iter(texts.iter().map(|it| it.parse().unwrap()));
        Parting { matches: &matches, of_usual: 0.0, of_flood, usual_samples }.may_be_dear()
    }

    #[test]
    fn ranges_need_more_usual_samples_than_one_value() {
        let ranges = ["udp src-port 16384-32767", "udp src-port 53248-65535"];
        assert!(!may_be_dear(&["udp length 1200"], 0.45, 12));
        assert_eq!([12, 30].map(|samples| may_be_dear(&ranges, 0.45, samples)), [true, false]);
    }

    #[test]
    fn matches_that_hit_little_of_a_flood_are_cheap_even_if_it_imitates_the_service() {
        assert_eq!([0.1, 0.2].map(|share| may_be_dear(&["udp length 96-127"], share, 12)), [false, true]);
    }

    #[test]
    fn no_samples_show_nothing_and_a_few_show_that_a_whole_flood_is_another_kind() {
        assert_eq!([0, 3].map(|samples| may_be_dear(&["udp length 1200"], 1.0, samples)), [true, false]);
    }
}
