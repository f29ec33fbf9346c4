//! A block does not stall, shrink or lapse when the cluster is busy or half back.

use std::collections::{BTreeSet, HashSet};

use anyhow::Result;
use ipnet::IpNet;
use serde_json::json;

use crate::check::{Kind, Report};
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, around, net};
use crate::plan::{Format, Look, Plan, Sample, TCP, UDP};
use crate::run::{Run, Setting};

const VICTIMS: usize = 50_000;

/// 50,000 victims in 2,000 rows, whose covers fit the budget.
pub(super) fn storm_v4(setting: &Setting) -> Result<Report> {
    storm(setting, net("100.64.0.0/10"), 2000, |row, host| {
        let row = format!("100.{}.{}", 64 + row / 256, row % 256);
        (net(&format!("{row}.0/24")), net(&format!("{row}.{}", 1 + host * 10)))
    })
}

/// 50,000 victims in 5,000 rows, which no covers can fit.
pub(super) fn storm_v6(setting: &Setting) -> Result<Report> {
    storm(setting, net("3fff::/20"), 5000, |row, host| {
        let row = format!("3fff:{:x}:{:x}", row / 16, row % 16 * 0x1000);
        (net(&format!("{row}::/40")), net(&format!("{row}:{host:x}::1")))
    })
}

/// The targets in a node's list called `what`, or `None` if it gives none.
fn listed(run: &Run, node: &str, what: &str) -> Option<HashSet<IpNet>> {
    let (_, listing) = run.get(node, &format!("/api/v1/{what}"));
    Some(listing[what].as_array()?.iter().filter_map(|entry| entry["target"].as_str()).map(net).collect())
}

/// The victims that are inside none of `targets`.
fn outside(victims: &[IpNet], targets: &HashSet<IpNet>) -> Vec<IpNet> {
    let lengths: BTreeSet<u8> = targets.iter().map(IpNet::prefix_len).collect();
    let is_inside = |victim: &IpNet| {
        lengths.iter().filter_map(|&length| around(victim.addr(), length)).any(|it| targets.contains(&it))
    };
    victims.iter().copied().filter(|victim| !is_inside(victim)).collect()
}

fn storm(
    setting: &Setting,
    all: IpNet,
    rows: usize,
    place: fn(usize, usize) -> (IpNet, IpNet),
) -> Result<Report> {
    const ONSET: f64 = 10.0;
    let mut plan = Plan::usual(setting.seed, 46.0);
    plan.exempt = Some(all);
    let (mut table, first) = (Vec::new(), plan.customers.rows.len());
    for row in 0..rows {
        plan.customers.add(&format!("storm-{row}"), place(row, 0).0, None);
    }
    for (row, host) in (0..VICTIMS).map(|index| (index % rows, index / rows)) {
        let (to, row) = (place(row, host).1.addr(), Some((first + row) as u32));
        table.push(Sample { to, protocol: UDP, size: 400, row, egress: false, look: Look::Plain });
    }
    let victims: Vec<IpNet> = table.iter().map(|sample| sample.to.into()).collect();
    let is_flow = |&index: &usize| matches!(plan.routers[index].format, Format::Ipfix | Format::V9);
    let routers = (0..plan.routers.len()).filter(is_flow).collect();
    // Five records a second for each victim, which together are 2.05 times its limit.
    let stream = plan.stream(table, VICTIMS as f64 * 5.0, ONSET..46.0);
    (stream.routers, stream.weight) = (routers, (HOST_LIMIT * 2.05 / 5.0).round() as u64);
    plan.host_flood(7.0, 46.0);
    for from in [11.0, 14.0, 20.0, 30.0] {
        let (victim, from) = (plan.victim(), plan.phase(from));
        plan.flood(victim, HOST_LIMIT * 20.0, from..46.0);
    }
    let (fits, mut run) = (rows < plan.budget * 9 / 10, Run::start(setting, plan)?);
    let mut unfiltered: HashSet<IpNet> = victims.iter().copied().collect();
    for time in (0..8).map(|round| ONSET + 10.0 + 3.0 * f64::from(round)) {
        let filters = listed(run.at(time), "enforcer-0", "filters");
        let (Some(filters), Some(alerts)) = (filters, listed(&run, "controller-1", "alerts")) else {
            run.report.add(Kind::Late, "the API answers in a storm", format!("not at {time}"));
            continue;
        };
        let open = outside(&victims, &filters);
        let unheeded = if fits { open.len() } else { outside(&open, &alerts).len() };
        if unheeded > 0 {
            let evidence = format!("{unheeded} were not at {time}, with {} filters", filters.len());
            run.report.add(
                Kind::Late,
                "in 10 s each victim is under a filter, or an alert if none fits",
                evidence,
            );
        }
        let lapsed = open.iter().filter(|victim| !unfiltered.contains(victim)).count();
        run.expect(lapsed == 0, "no filter lapses in a storm", format!("{lapsed} victims lost theirs"));
        run.expect(filters.len() <= 2704, "the budget's last tenth is for large floods", filters.len());
        unfiltered = open.into_iter().collect();
    }
    run.report.figure(format!("{} of {VICTIMS} victims under a filter", VICTIMS - unfiltered.len()));
    run.finish()
}

/// Every controller's disk is full for 30 s. Floods are blocked and widened meanwhile, and stay so afterwards.
pub(super) fn stuck_commits(setting: &Setting) -> Result<Report> {
    let controllers = ["controller-0", "controller-1", "controller-2"];
    let mut plan = Plan::usual(setting.seed, 66.0);
    (plan.small_disks, plan.exempt) = (controllers.to_vec(), Some(net("100.64.0.0/24")));
    plan.customers.add("ballast", net("100.64.0.0/24"), None);
    let switches = [(7.0, 24.0), (20.0, 28.0), (21.0, 45.0)].map(|times| (times, plan.victim()));
    for ((from, switch), victim) in switches {
        plan.flood(victim, HOST_LIMIT * 2.05, from..66.0).protocols = vec!["tcp", "udp"];
        plan.traffic(victim, TCP, HOST_LIMIT * 2.05, switch..66.0);
    }
    let mut run = Run::start(setting, plan)?;
    controllers.iter().try_for_each(|name| run.at(10.0).fill_disk(name))?;
    // An operator's rules use up the room that the logs' files have inside.
    let is_stuck = (0..250).take_while(|_| run.clock.now() < 16.0).any(|host| {
        let rule = json!({ "target": format!("100.64.0.{host}"), "comment": "x".repeat(200) });
        !(200..300).contains(&run.call("controller-0", "POST", "/api/v1/rules", Some(rule)).0)
    });
    if !is_stuck {
        run.report.add(Kind::Vacuous, "the commits are stuck", "every rule was acknowledged".into());
    }
    for ((_, switch), victim) in switches {
        // What the rule leaves is over the limit half a second after the switch.
        run.at(switch + 1.5).expect_widened(victim);
    }
    controllers.iter().try_for_each(|name| run.at(48.0).free_disk(name))?;
    run.record.outages.push(10.0..48.0);
    expect_listed(&mut run, switches.map(|(_, victim)| victim));
    run.finish()
}

fn expect_listed<const N: usize>(run: &mut Run, targets: [IpNet; N]) {
    run.expect_within(10.0, "a filter is listed within 10 s of a leader that can commit", |run| {
        targets.iter().all(|&target| run.rule("controller-0", target).is_object())
    });
}

/// All controllers and aggregators lose power, and those of two machines in three return. Blocking needs no more.
pub(super) fn two_of_three(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 62.0);
    let victims = [7.0, 18.0, 20.0, 30.0].map(|from| plan.host_flood(from, 62.0));
    let mut run = Run::start(setting, plan)?;
    let names = [run.cluster.names("controller"), run.cluster.names("aggregator")].concat();
    let (last, first): (Vec<_>, Vec<_>) = names.iter().partition(|name| name.ends_with("-2"));
    names.iter().try_for_each(|name| run.at(12.0).kill(name))?;
    first.iter().try_for_each(|name| run.at(14.0).restart(name, Disk::Own))?;
    last.iter().try_for_each(|name| run.at(44.0).restart(name, Disk::Own))?;
    run.record.outages.push(12.0..44.0);
    expect_listed(&mut run, victims);
    run.finish()
}

/// Floods return at every quarter of a second around the end of their rules.
pub(super) fn returning_floods(setting: &Setting) -> Result<Report> {
    /// The time that a withdrawal may take to reach an edge.
    const SPREADING: f64 = 0.25;
    let mut plan = Plan::usual(setting.seed, 90.0);
    plan.exempt = Some(net("172.16.0.0/24"));
    let floods: Vec<(IpNet, f64)> =
        (1..40).map(|nth| (net(&format!("172.16.0.{nth}")), 69.0 + f64::from(nth) / 4.0)).collect();
    for &(victim, back) in &floods {
        plan.traffic(victim, UDP, HOST_LIMIT * 2.05, 8.0..11.0);
        plan.traffic(victim, UDP, HOST_LIMIT * 2.05, back..90.0);
    }
    let mut run = Run::start(setting, plan)?;
    let mut held = HashSet::new();
    for time in (68 * 20..89 * 20).map(|step| f64::from(step) / 20.0) {
        let asked = run.at(time).clock.now();
        let Some(filters) = listed(&run, "enforcer-0", "filters") else { continue };
        for &(victim, back) in &floods {
            if filters.contains(&victim) {
                held.extend((asked > back + 1.0 + SPREADING).then_some(victim));
            } else if held.remove(&victim) {
                let evidence = format!("{victim}, back since {back}");
                run.expect(false, "no rule is withdrawn once its flood has been back for a second", evidence);
            } else if asked > back + 3.0 {
                run.report.add(
                    Kind::Late,
                    "P1: blocked in time",
                    format!("{victim} at {asked:.2}, back since {back}"),
                );
            }
        }
    }
    run.finish()
}
