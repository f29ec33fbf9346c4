//! Random floods, orders, changes of plan and faults, for as long and at as high a load as is asked.

mod changes;
mod clients;
mod devices;
mod faults;
mod orders;
mod shapes;
mod workload;

use std::thread::{JoinHandle, spawn};

use anyhow::{Result, anyhow, ensure};
use serde::{Deserialize, Serialize};

use self::clients::Client;
pub(crate) use self::faults::{Trouble, trouble};
use self::workload::Workload;
use crate::check::{Kind, Report};
use crate::dealings::{Dealings, SIMULATED_EDGE};
use crate::run::{Run, Setting};

/// The last part of the run, which has no faults, so that the rules can be seen to go.
pub(crate) const CALM: f64 = 85.0;

#[derive(Clone, Copy, clap::Args)]
#[group(id = "soak")]
#[command(next_help_heading = "Soak")]
pub(crate) struct Options {
    #[command(flatten)]
    pub load: Load,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(4..))]
    collectors: u16,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    enforcers: u16,
}

#[derive(Clone, Copy, clap::Args, Serialize, Deserialize)]
pub(crate) struct Load {
    /// How long floods and faults go on. 85 calm seconds follow.
    #[arg(long, default_value_t = 120)]
    pub seconds: u32,
    /// Everyday records a second.
    #[arg(long, default_value_t = 50_000)]
    pub rate: u32,
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u16).range(8..))]
    pub routers: u16,
    #[arg(long, default_value_t = 2)]
    pub shards: u16,
    /// Customers of 400 addresses each.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..=32_768))]
    pub customers: u16,
    /// New floods a minute.
    #[arg(long, default_value_t = 60)]
    pub floods: u32,
    /// On several machines, the second from which one victim has 40% of the records, for a minute.
    #[arg(long)]
    pub hot_victim: Option<u32>,
}

pub(super) fn soak(setting: &Setting) -> Result<Report> {
    ensure!(setting.soak.load.seconds >= 60, "a soak needs --seconds of 60 or more");
    let end = 10.0 + f64::from(setting.soak.load.seconds);
    let Workload { mut plan, orders, changes, dropping, .. } = Workload::new(setting, end);
    plan.settings.extend(devices::SETTINGS.into_iter().chain([clients::HOOK]));
    let subjects = devices::subjects(&plan, &orders);
    let (_daemon, router) = devices::prepare(&setting.folder)?;
    let mut run = Run::start(setting, plan)?;

    // The last rules have gone by then.
    let closing = end + CALM - 4.0;
    let (clock, seed) = (run.clock, setting.seed);
    let [operator, planner, edge, clerk] = [(); 4].map(|()| Client::of(&run));
    let customer = clerk.for_customer(workload::TENANT)?;
    let (edge_url, planned) = (run.cluster.node(SIMULATED_EDGE).http.clone(), changes.clone());
    let probing = spawn(move || devices::probe(&subjects, &router, clock, seed, end + CALM));
    let ordering = spawn(move || orders::give(&operator, orders));
    let changing = spawn(move || changes::make(&planner, &planned, closing));
    let posting = spawn(move || edge.post_drops(&edge_url, &dropping, closing));
    let glimpsing = spawn(move || customer.glimpse(closing));
    if let Err(error) = faults::harm(&mut run, setting, end) {
        run.report.add(Kind::Wrong, "every fault can be done and undone", format!("{error:#}"));
    }
    run.report.figure(format!("{} faults", run.record.faults.len()));

    let mut changed = join(changing)?;
    run.at(closing);
    changes::read_back(&clerk, &mut changed);
    let (attacks, events) = (clerk.attacks(), clients::events(&setting.folder));
    let ((probes, tables), posts) = (join(probing)??, join(posting)?);
    let seconds: Vec<_> = changed.iter().map(|it| it.from).collect();
    run.record.dealings = Some(Dealings {
        orders: join(ordering)?,
        changes: changed,
        probes,
        tables,
        posts,
        customer: workload::TENANT.into(),
        glimpses: join(glimpsing)?,
        closing,
        attacks,
        events,
    });
    Ok(run.finish_amended(|plan| changes::amend(plan, &changes, &seconds))?.0)
}

fn join<T>(thread: JoinHandle<T>) -> Result<T> {
    thread.join().map_err(|_| anyhow!("a thread of the checker panicked"))
}
