//! Takes the pulses out of a flooded target's traffic, which leaves what has shown that it lasts.

use std::ops::Range;

use floodwall_fingerprint::pulse;
use floodwall_model::{ClassLimit, ClassSet};
use itertools::{Itertools, iproduct};

use super::history::Known;
use crate::SECOND;
use crate::detector::series::{Amount, Series, Slice, units};

const _: () = assert!(pulse::STEP_MS as Slice * SECOND == 1000);

pub(super) struct Pulses {
    /// The classes that have one.
    pub(super) pulsing: ClassSet,
    /// All traffic, less the records that are centred in them.
    pub(super) lasting: Vec<Known>,
    /// The other classes have a third of their samples outside each. Until then, a vector would look the same.
    pub(super) is_outlasted: bool,
}

impl Pulses {
    /// Looks among the classes that seem to carry a flood. One that is only as uneven as the others has none.
    pub(super) fn find(
        traffic: &[Known],
        among: ClassSet,
        flood: &Range<Slice>,
        limit: &ClassLimit,
    ) -> Option<Self> {
        // A pulse may fill a short span, and shows only against the time before.
        let span = flood.start.min(flood.end - 2 * pulse::SHORTEST_FLOOD as Slice)..flood.end;
        let shares = traffic.iter().map(|it| &it.share).filter(|it| {
            it.last >= span.start && !it.tag.is_doubted() && it.tag.needs().without(among) != it.tag.needs()
        });
        let all = Series::new(span.clone(), shares.clone());
        let (mut pulses, mut is_outlasted) = (Vec::new(), true);
        for classes in shares.clone().map(|it| it.tag.needs()).sorted_unstable().dedup() {
            let own = Series::new(span.clone(), shares.clone().filter(|it| it.tag.needs() == classes));
            let steps = own.ends().map(|end| own.span(end, 1).load(units(limit.limit)) as f32);
            let Some(found) = pulse::find(&steps.collect_vec(), sum(&own, &span).samples() as f32) else {
                continue;
            };
            let pulse = span.start + found.start as Slice..span.start + found.end as Slice;
            let both = flood.start.min(pulse.start)..flood.end;
            let [own, all] = [&own, &all].map(|it| [sum(it, &pulse), sum(it, &both) - sum(it, &pulse)]);
            let others = [all[0] - own[0], all[1] - own[1]].map(Amount::samples);
            let go_on = 2.0 * others[1] >= others[0];
            if !go_on || !go_together([own.map(Amount::samples), others]) {
                is_outlasted &= go_on;
                // Its ends may lie in the slices beside it.
                pulses.push((classes, pulse.start - 1..pulse.end + 1));
            }
        }
        let pulsing = pulses.iter().map(|(classes, _)| *classes).reduce(|all, it| all | it)?;
        let lasts = |Known { share, .. }: &Known| {
            let middle = share.first().midpoint(share.last);
            !pulses.iter().any(|(classes, pulse)| share.tag.needs() == *classes && pulse.contains(&middle))
        };
        Some(Self { pulsing, lasting: traffic.iter().copied().filter(lasts).collect(), is_outlasted })
    }
}

fn sum(series: &Series, span: &Range<Slice>) -> Amount {
    series.span(span.end, span.len() as Slice)
}

/// Whether a class and some others, which are more than a trickle beside it, differ only by chance in how their samples lie inside
/// a span and outside it.
fn go_together(samples: [[f64; 2]; 2]) -> bool {
    let [own, others] = samples.map(|[inside, outside]| inside + outside);
    let evidence = iproduct!(0..2, 0..2).map(|(whose, side)| {
        let expected = [own, others][whose] * (samples[0][side] + samples[1][side]) / (own + others);
        samples[whose][side] * (samples[whose][side] / expected).ln()
    });
    others >= own / 4.0 && evidence.sum::<f64>() < pulse::UNEVEN.into()
}
