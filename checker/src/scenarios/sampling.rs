//! Routers that change their sampling rates.

use anyhow::Result;

use crate::check::Report;
use crate::customers::HOST_LIMIT;
use crate::plan::{Format, NewSampling, Plan, UDP};
use crate::run::{Run, Setting};

const SECONDS: f64 = 36.0;

/// A router for each change, with a target at 0.85 times its limit, and a flood once all have been announced.
fn changing(seed: u64, changes: &[(Format, u32, u32, f64)]) -> Plan {
    let mut plan = Plan::silent(seed, SECONDS, changes.len(), 4);
    for (index, &(format, old, rate, late)) in changes.iter().enumerate() {
        let from = plan.phase(14.0);
        let router = &mut plan.routers[index];
        (router.format, router.sampling) = (format, old);
        router.new_sampling = Some(NewSampling { rate, from, announced: from + late });
        let innocent = plan.victim();
        if format == Format::Sflow {
            for (weight, during) in [(old / 250, 0.0..from), (rate / 250, from..SECONDS)] {
                let stream = plan.traffic(innocent, UDP, HOST_LIMIT * 0.85 / f64::from(weight), during);
                (stream.routers, stream.weight) = (vec![index], weight.into());
            }
        } else {
            plan.traffic(innocent, UDP, HOST_LIMIT * 0.85, 0.0..SECONDS).routers = vec![index];
        }
    }
    plan.background(10_000.0, 40);
    plan.host_flood(18.0, SECONDS);
    plan
}

/// Each format goes up and down four times over, and says so at once.
pub(super) fn new_rates(setting: &Setting) -> Result<Report> {
    let formats = [Format::Ipfix, Format::V9, Format::V5, Format::Sflow];
    let changes = formats.map(|format| [(format, 250, 1000, 0.0), (format, 1000, 250, 0.0)]).concat();
    let mut run = Run::start(setting, changing(setting.seed, &changes))?;
    run.record.disturbed.push(11.0..17.0);
    run.finish()
}

/// Rates in options are announced up to 1 s after they rise. What read low meanwhile must not be complete.
pub(super) fn late_rates(setting: &Setting) -> Result<Report> {
    let changes =
        [0.2, 0.5, 1.0].map(|late| [Format::Ipfix, Format::V9].map(|format| (format, 250, 1000, late)));
    let mut run = Run::start(setting, changing(setting.seed, &changes.concat()))?;
    run.record.disturbed.push(11.0..18.0);
    run.finish()
}
