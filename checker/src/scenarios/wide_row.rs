//! One customer's row that carries a third of all records.

use anyhow::Result;

use crate::check::Report;
use crate::cluster::Disk;
use crate::customers::{HOST_LIMIT, PREFIX_LIMIT, SUBNET_LIMIT, net};
use crate::plan::{Plan, UDP};
use crate::run::{Run, Setting};

/// However a /11 is spread over shards, each flood in it gets the narrowest target, and its counts add up. Floods on
/// hosts lift the row to twice its limit, and a flood on a host also lifts its /24. Then a carpet comes, on top of those.
/// Meanwhile a replica of each shard fails and a shard is added.
pub(super) fn wide_row(setting: &Setting) -> Result<Report> {
    const SECONDS: f64 = 100.0;
    let mut plan = Plan::silent(setting.seed, SECONDS, 8, 4);
    plan.shards = 3;
    plan.background(PREFIX_LIMIT * 1.5, 40);
    let [row, tenant, calm] = ["20.0.0.0/11", "20.9.9.0/24", "21.0.0.0/11"].map(net);
    for (name, prefix) in [("broadband", row), ("tenant", tenant), ("calm", calm)] {
        plan.customers.add(name, prefix, None);
    }
    plan.traffic(row, UDP, PREFIX_LIMIT * 0.5, 0.0..SECONDS).inner = true;
    plan.traffic(calm, UDP, PREFIX_LIMIT * 0.85, 0.0..SECONDS);
    for nth in 0..16 {
        let from = plan.phase(10.0 + f64::from(nth) * 4.0);
        let host = net(&format!("20.{}.{nth}.7", nth * 2));
        plan.flood(host, [HOST_LIMIT * 2.05, PREFIX_LIMIT * 1.5][nth as usize % 2], from..from + 5.0)
            .prompt = true;
        let subnet = net(&format!("20.{}.200.0/24", nth * 2 + 1));
        plan.flood(subnet, SUBNET_LIMIT * 2.05, from..from + 5.0).prompt = true;
    }
    let from = plan.phase(84.0);
    plan.flood(net("20.30.0.9"), PREFIX_LIMIT, from - 3.0..SECONDS);
    let block = plan.flood(row, PREFIX_LIMIT * 1.55, from..SECONDS);
    (block.prompt, block.except) = (true, vec![tenant]);
    let mut run = Run::start(setting, plan)?;
    let replicas = ["aggregator-0-0", "aggregator-1-1", "aggregator-2-2"];
    replicas.iter().try_for_each(|name| run.at(25.0).kill(name))?;
    replicas.iter().try_for_each(|name| run.at(31.0).restart(name, Disk::Empty))?;
    run.at(45.0).add(&["shard"])?;
    run.finish()
}
