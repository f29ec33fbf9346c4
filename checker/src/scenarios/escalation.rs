//! A rule's steps from a filter to a diversion and a blackhole, and back, as a router receives them.

use anyhow::Result;

use super::edges::start_with_bgp;
use crate::check::{Kind, Report};
use crate::cluster::Disk;
use crate::customers::net;
use crate::plan::{Plan, UDP};
use crate::run::Setting;

const DIVERTING: (&str, &str) = (
    "flowspec = {},",
    "flowspec = {}, exports_discarded = true, \
     divert = { next_hop_v4 = '192.0.2.77', next_hop_v6 = '100::7', communities = ['64500:777'], exports_diverted = true },",
);
/// From when the flood has so many thousand packets a second, and the step that this calls for.
const SIZES: [(f64, f64, &str); 5] = [
    (12.0, 410.0, "filter"),
    (22.0, 1500.0, "divert"),
    (40.0, 4000.0, "blackhole"),
    (58.0, 1500.0, "divert"),
    (110.0, 410.0, "filter"),
];
const SECONDS: u32 = 160;
/// A step up comes in about five seconds, and a step down after thirty. A failover may add to both.
const UP: f64 = 10.0;
const DOWN: std::ops::Range<f64> = 29.0..48.0;

/// The leader dies as each of three steps falls due. A customer who gave no sizes has the same flood.
pub(super) fn escalation(setting: &Setting) -> Result<Report> {
    let [willing, unwilling] = ["100.64.0.7", "100.64.1.7"].map(net);
    let mut plan = Plan::usual(setting.seed, SECONDS.into());
    plan.customers.add("willing", net("100.64.0.0/24"), None);
    plan.customers.add("unwilling", net("100.64.1.0/24"), None);
    plan.exempt = Some(willing);
    for (nth, (from, rate, _)) in SIZES.into_iter().enumerate() {
        for target in [willing, unwilling] {
            plan.traffic(target, UDP, rate, from..SIZES.get(nth + 1).map_or(SECONDS.into(), |next| next.0));
        }
    }
    plan.block(unwilling, SIZES[0].0..SECONDS.into());
    plan.settings.push(DIVERTING);
    let (mut run, _daemon, router) = start_with_bgp(setting, plan)?;
    run.operate("customer set willing 100.64.0.0/24 divert_pps=1M blackhole_pps=3M")?;
    let id = run.at(15.0).rule("controller-0", willing)["id"].clone();
    let mut dead = String::new();
    for second in 15..SECONDS - 2 {
        let now = run.at(second.into()).clock.now();
        match second {
            25 | 44 | 70 => {
                [dead, _, _] = run.controllers()?;
                run.kill(&dead)?;
            }
            28 | 47 | 73 => run.restart(&dead, if second == 47 { Disk::Empty } else { Disk::Own })?,
            _ => {}
        }
        let routes = router.routes("ipv4");
        let has = |key: &str, hop: &str| routes.iter().any(|route| route.0 == key && route.1.contains(hop));
        let step = match (has("100.64.0.7/32", "192.0.2.1"), has("100.64.0.0/24", "192.0.2.77")) {
            (true, _) => "blackhole",
            (_, true) => "divert",
            _ => "filter",
        };
        let is_stopped = step == "blackhole" || router.discards(willing) || !router.routes("ipv4").is_empty();
        run.expect(is_stopped, "a flood stays blocked through every step", step);
        let is_own = routes.iter().all(|route| route.0.starts_with("100.64.0."));
        run.expect(is_own, "only a customer who opts in is diverted or blackholed", format!("{routes:?}"));
        let nth = SIZES.iter().rposition(|size| size.0 <= now).unwrap_or(0);
        let (before, (from, rate, wanted)) = (SIZES[nth.saturating_sub(1)], SIZES[nth]);
        let changing = if rate >= before.1 { 0.0..UP } else { DOWN };
        let evidence =
            format!("at {now:.2}: {step}, {:.1} s after the flood called for {wanted}", now - from);
        if step != before.2 && (step != wanted || now - from < changing.start) {
            run.report.add(
                Kind::Wrong,
                "a rule takes only the step that its flood's size calls for",
                evidence,
            );
        } else if step != wanted && now - from > changing.end {
            run.report.add(Kind::Late, "a rule steps up and down in time", evidence);
        } else if now - from > changing.end + 1.0 {
            let rule = run.rule("controller-0", willing);
            let holds = rule.is_null() || rule["id"] == id && rule["mitigation"] == step;
            run.expect(holds, "a rule keeps its id, and names its step", rule);
        }
    }
    run.finish()
}
