//! Sketches a run of long flows through which several plans pass.
//!
//! A sketch is counted under one plan, and plans can come every second. But each changes few rows. So only the traffic to those is
//! sketched for each plan. The rest is sketched once, and those sketches go again under each later plan.

use std::ops::Range;

use floodwall_model::{Count, Epoch, Plan, Plans, ShardId, outermost};

use crate::Sketch;
use crate::encoder::Encode;
use crate::log::Log;

/// `log` has what the run adds to each of its windows.
pub(crate) fn sketch(
    encoder: &mut impl Encode,
    log: &mut Log,
    (epochs, plans): (Range<Epoch>, &Plans),
    out: &mut Vec<(ShardId, Sketch)>,
) {
    let parts = parts(epochs, plans);
    let changed = outermost(parts.windows(2).flat_map(|pair| encoder.changed(pair[0].1, pair[1].1)));
    let (mut touched, before) = (log.split_off(&changed), out.len());
    let mut encode = |log: &mut Log, part: &(Range<Epoch>, &Plan), out: &mut _| {
        if log.len() > 0 {
            encoder.encode(log, part.clone(), (Count::ZERO, |all| all), out);
        }
    };
    encode(log, &parts[0], out);
    let untouched = before..out.len();
    encode(&mut touched, &parts[0], out);
    for part @ (epochs, plan) in &parts[1..] {
        for place in untouched.clone() {
            let (shard, sketch) = &out[place];
            out.push((*shard, sketch.repeated(epochs.clone(), plan.version)));
        }
        encode(&mut touched, part, out);
    }
}

/// Cuts some windows wherever a plan begins.
fn parts(Range { mut start, end }: Range<Epoch>, plans: &Plans) -> Vec<(Range<Epoch>, &Plan)> {
    let mut parts = Vec::new();
    while start < end {
        let next =
            plans.iter().map(|plan| plan.from).find(|from| *from > start).map_or(end, |it| it.min(end));
        parts.push((start..next, &**plans.at(start)));
        start = next;
    }
    parts
}
