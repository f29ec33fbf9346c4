//! Random sampling alone blocks nothing, and hides no flood.

use anyhow::Result;

use crate::check::Report;
use crate::customers::{PREFIX_LIMIT, SUBNET_LIMIT, net, seconds_to_prove};
use crate::plan::{Format, Plan, Stream, TCP, UDP};
use crate::run::{Run, Setting};
use crate::untidy::{Pace, RATES};

const SECONDS: f64 = 612.0;
const HOSTS: usize = 1000;
/// Limits in thousands of packets a second, the rates that sample their hosts, and the part of the limit that is
/// innocent. The worths are 5, 20, 49, 100, 105, 150, 150, 151 and 400.
const KINDS: [(f64, &[u32], f64); 9] = [
    (20.0, &[4096], 0.75),
    (20.0, &[1000], 0.75),
    (200.0, &[4096], 0.75),
    (100.0, &[1000], 0.85),
    (200.0, &RATES, 0.85),
    (150.0, &[1000], 0.9),
    (75.0, &[500], 0.9),
    (288.0, &RATES, 0.9),
    (200.0, &[500], 0.95),
];

/// For ten minutes 1,000 hosts are just innocent, in all four formats. Every other second another such host is flooded.
pub(super) fn chance(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::silent(setting.seed, SECONDS, 32, 4);
    plan.untidy_routers(&[Format::Ipfix, Format::V9, Format::V5, Format::Sflow]);
    let ticking = plan.traffic(net("192.0.2.0/24"), UDP, 3200.0, 0.0..SECONDS);
    *ticking = Stream { scale: 4096, ..ticking.clone() };
    for index in 0..HOSTS + 290 {
        let (limit, rates, innocent) = KINDS[index % KINDS.len()];
        let row = net(&format!("10.{}.{}.0/24", index / 256, index % 256));
        plan.customers.add(&format!("customer-{index}"), row, Some([limit, SUBNET_LIMIT, PREFIX_LIMIT]));
        let (host, protocol) = (row.addr().into(), if index < HOSTS { [TCP, UDP][index % 2] } else { UDP });
        plan.wire(host, &[protocol], limit * innocent, 0.0..SECONDS, rates, Pace::Random);
        if let Some(nth) = index.checked_sub(HOSTS) {
            let from = plan.phase(10.0 + 2.0 * nth as f64);
            let until = SECONDS.min(from + 30.0);
            plan.wire(host, &[UDP], limit * (2.0 - innocent), from..until, rates, Pace::Random);
            let worth = limit * 1000.0 * rates.len() as f64 / f64::from(rates.iter().sum::<u32>());
            // Luck may slow a flood's samples, so it has three times an even flood's time, and never under 3 s.
            let block = plan.block(host, from..until);
            block.due = Some(from + (3.0 * seconds_to_prove(2.0, worth) + 1.0).max(3.0));
            // What is left of the host's own traffic crosses the limit by chance, which restarts the quiet count.
            (block.prompt, block.lingers) = (worth >= 150.0, true);
        }
    }
    Run::start(setting, plan)?.finish()
}

/// `check`, `explain` and `status` say how long a flood takes at a limit that is worth 5 samples, and it takes no longer.
pub(super) fn low_worth(setting: &Setting) -> Result<Report> {
    let (mut plan, victim) = (Plan::usual(setting.seed, 26.0), net("100.64.0.1"));
    plan.routers.iter_mut().for_each(|router| router.sampling = 1000);
    plan.customers.add("small", net("100.64.0.0/24"), Some([5.0, SUBNET_LIMIT, PREFIX_LIMIT]));
    let seconds = seconds_to_prove(2.0, 5.0);
    plan.flood(victim, 10.0, 14.0..26.0).due = Some(14.0 + seconds + 1.0);
    let mut run = Run::start(setting, plan)?;
    for (verb, argument) in [("check", None), ("explain", Some("100.64.0.1")), ("status", None)] {
        let output = run.at(10.0).cluster.command(verb).args(argument).output()?;
        let text = String::from_utf8([output.stdout, output.stderr].concat())?;
        // The next span that is tested may be a little longer than the flood needs.
        run.expect(
            (0..=5).any(|tenths| text.contains(&format!("{:.1} s", seconds + f64::from(tenths) / 10.0))),
            "a limit of low worth is named with its time",
            text,
        );
    }
    run.finish()
}
