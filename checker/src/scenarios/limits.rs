//! The limits on a customer's total, on what its addresses send, and on subnets that no row owns.

use anyhow::Result;
use serde_json::json;

use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, net};
use crate::plan::{Look, Plan, UDP};
use crate::run::{Run, Setting};

/// Two of a customer's six rows carry a flood on its total, and only their hosts are blocked, as the leader dies. Both
/// rules stay until the total is quiet. A customer at 0.85 times its total is spared.
pub(super) fn totals(setting: &Setting) -> Result<Report> {
    let mut plan = Plan::usual(setting.seed, 104.0);
    for nth in 0..12 {
        let (customer, rate) = if nth < 6 { ("flooded", 70.0) } else { ("busy", 850.0 / 6.0) };
        let row =
            plan.customers.add(customer, net(&format!("100.{}.0.0/24", 64 + nth)), Some([PREFIX_LIMIT; 3]));
        row.more.insert("customer_pps", "1M");
        plan.traffic(net(&format!("100.{}.0.7", 64 + nth)), UDP, rate, 0.0..104.0);
    }
    for (host, until) in [("100.64.0.7", 18.0), ("100.67.0.7", 32.0)] {
        plan.flood(net(host), 850.0, 12.0..until).during.end = 32.0;
    }
    let mut run = Run::start(setting, plan)?;
    let [leader, ..] = run.at(11.0).controllers::<3>()?;
    run.at(12.2).kill(&leader)?;
    run.at(16.0).restart(&leader, Disk::Empty)?;
    run.finish()
}

/// Floods that leave a customer, or go to nobody's subnet, get alerts and no rule. At 0.85 times they get neither.
pub(super) fn outbound_and_unlisted(setting: &Setting) -> Result<Report> {
    const UNLISTED: f64 = 2000.0;
    let mut plan = Plan::usual(setting.seed, 20.0);
    plan.settings.push(("# unlisted_bps = \"10G\"", "unlisted_pps = '2M'"));
    plan.customers.add("sender", net("198.18.0.0/24"), None).more.insert("outbound_pps", "200k");
    for (nth, load, from) in [(1, 2.05, 9.0), (2, 0.85, 0.0)] {
        let look = Look::Header { sender: nth, src_port: 40_000, dst_port: 80, flags: 0 };
        plan.traffic(net("100.64.0.0/24"), UDP, HOST_LIMIT * load, from..20.0).looks(look);
        plan.traffic(net(&format!("100.64.{nth}.0/24")), UDP, UNLISTED * load, from..20.0);
    }
    let mut run = Run::start(setting, plan)?;
    let wanted = [json!(["198.18.0.1/32", "outbound"]), json!(["100.64.1.0/24", "inbound"])];
    for time in [12.0, 18.0] {
        run.at(time).expect_within(0.0, "outbound and unlisted floods alert, and nothing else does", |run| {
            let (_, listing) = run.get("controller-1", "/api/v1/alerts");
            let alerts = listing["alerts"].as_array().into_iter().flatten();
            let alerts: Vec<_> = alerts.map(|it| json!([it["target"], it["direction"]])).collect();
            alerts.len() == wanted.len() && wanted.iter().all(|it| alerts.contains(it))
        });
    }
    run.finish()
}
