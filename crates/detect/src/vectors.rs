//! Finds the span that proves a flood, and the classes that carry it.
//!
//! At the moment of crossing, a flood is often not yet the largest class: a server at 0.6 of its limit in TCP
//! crosses it when a UDP flood has reached 0.4. So classes are taken in the order of how far they have risen
//! above the second before, beyond what sampling noise explains, and only until what is left crosses no limit.

use floodwall_model::{Class, ClassLimit, ClassSet, SLICES};

use crate::profile::{Profile, SPANS};

/// A span with fewer sampled packets than this proves nothing unless the one before it crossed too.
const ENOUGH_SAMPLES: f64 = 50.0;
/// Routers' clock faults that nothing shows can lift a span to this many times the steady traffic.
const SWELL: f64 = 1.28;
/// A load that is no such swell of 0.9 times a limit, and that 1.25 times always shows as.
const PLAINLY_OVER: f64 = 1.15;
/// Sums of floats may fall a hair short of a whole number, or pass one.
const ROUNDING: f64 = 1e-6;
/// A class with less of the limit than this is taken only after the others.
const MINOR_LOAD: f64 = 0.1;

/// A span that is over a limit.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Proof {
    pub(crate) limit: ClassLimit,
    pub(crate) end: usize,
    load: f64,
}

/// Whether a load is more than the limit.
pub(crate) fn is_over(load: f64) -> bool {
    load > 1.0 + ROUNDING
}

/// Whether a span that is over its limit may be steady traffic from under it, some of which was misplaced.
///
/// This needs no estimate of any clock. It concerns only a target that was near its limit already, and that is
/// blocked once it rises further, or has been over for three seconds, which is longer than a swell.
fn may_be_a_swell(load_at: impl Fn(usize) -> f64, end: usize) -> bool {
    let (first, before) = (load_at(SLICES), load_at(end - SLICES));
    let has_lasted = end == SPANS.end - 1 && is_over(first.min(before));
    load_at(end) <= PLAINLY_OVER.min(SWELL * first.max(before)) && !has_lasted
}

/// The busiest of the spans that `counts` admits in which the traffic that is not `matched` crosses a limit.
pub(crate) fn prove(
    profile: &Profile,
    limits: &[ClassLimit],
    matched: ClassSet,
    counts: &impl Fn(usize) -> bool,
) -> Option<Proof> {
    let mut best: Option<Proof> = None;
    for limit in limits {
        let (all, left) = (profile.spans(limit.classes), profile.spans(limit.classes.without(matched)));
        for end in SPANS {
            let load = left.span(end).load(limit.limit);
            let load_at = |end| left.span(end).load(limit.limit);
            let believed = || {
                (all.span(end).samples + ROUNDING >= ENOUGH_SAMPLES || is_over(load_at(end - SLICES)))
                    && !(matched.is_empty() && may_be_a_swell(load_at, end))
            };
            if is_over(load)
                && best.is_none_or(|best| load > best.load + ROUNDING)
                && believed()
                && counts(end)
            {
                best = Some(Proof { limit: *limit, end, load });
            }
        }
    }
    best
}

/// What a rule must match, on top of `matched`, to leave no crossing.
pub(crate) fn classes_to_match(
    profile: &Profile,
    limits: &[ClassLimit],
    matched: ClassSet,
    counts: &impl Fn(usize) -> bool,
) -> ClassSet {
    let with = |chosen: &[Class]| (matched | chosen.iter().copied().collect()).as_matched();
    let mut chosen = Vec::new();
    while let Some(proof) = prove(profile, limits, with(&chosen), counts) {
        let candidates = profile
            .classes()
            .without(with(&chosen))
            .iter()
            .filter(|class| proof.limit.classes.contains(*class));
        let ranked = candidates.map(|class| (rank(profile, class, proof), class));
        let Some((_, class)) = ranked.max_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))) else {
            break;
        };
        chosen.push(class);
    }
    // A class that rose by chance may have been taken ahead of one that makes it needless.
    for index in (0..chosen.len()).rev() {
        let class = chosen.remove(index);
        if prove(profile, limits, with(&chosen), counts).is_some() {
            chosen.insert(index, class);
        }
    }
    with(&chosen)
}

/// Whether a class is more than minor in the span, then how far it has risen (or if minor, its load).
fn rank(profile: &Profile, class: Class, proof: Proof) -> (bool, f64) {
    let (spans, limit, end) = (profile.spans(class.into()), proof.limit.limit, proof.end);
    let load = spans.span(end).load(limit);
    if load < MINOR_LOAD {
        return (false, load);
    }
    let earlier = spans.estimate(end - 2 * SLICES..end - SLICES);
    let rise = |length: usize| {
        let expected = earlier * (length as f64 / SLICES as f64);
        let noise = 3.0 / expected.samples.max(1.0).sqrt();
        spans.estimate(end - length..end).load(limit) - expected.load(limit) * (1.0 + noise)
    };
    // The load breaks the tie between classes of which none has risen.
    (true, (1..=SLICES / 4).map(|fifths| rise(fifths * 4)).fold(0.0, f64::max) + load * 0.01)
}
