//! The clients of a run on several machines.
//!
//! Half an hour of breakdowns at the carrier load is gigabytes of rows. So each answer is held against the truth
//! as it comes, and recorded with a digest in place of its rows. All other judging waits for the whole record.

use std::path::Path;
use std::sync::Mutex;
use std::sync::mpsc::sync_channel;

use anyhow::Result;

use super::events::{Event, Writer};
use super::{Setup, stages};
use crate::check::{Auditor, Kind};
use crate::cluster::Node;
use crate::record::{Answer, Clock};
use crate::watch::{Watcher, targets};

const DASHBOARDS: usize = 50;
const AUDITORS: usize = 7;
/// How many answers may wait for an auditor before the clients do.
const WAITING: usize = 512;
/// Each controller is asked for one in so many of the breakdowns in detail.
const WINDOW_STRIDE: usize = 23;
const MINUTE_STRIDE: usize = 13;
/// The seconds between two listings by one node.
const RULES_GAP: f64 = 1.0;
const FILTERS_GAP: f64 = 0.25;

pub(super) fn observe(setup: &Setup, start: i64, out: &Path) -> Result<()> {
    let (plan, clock, record) = (setup.plan(), Clock { origin: start }, &Writer::append(out)?);
    let targets = targets(&plan);
    let auditor = Auditor::new(&plan, start, &targets);
    let watcher = |node: &Node| -> Result<Watcher> {
        Ok(Watcher {
            api: setup.api()?,
            node: node.clone(),
            clock,
            until: plan.seconds,
            targets: targets.clone(),
        })
    };
    let (sender, answers) = sync_channel::<Answer>(WAITING);
    let answers = Mutex::new(answers);
    let next = || answers.lock().ok()?.recv().ok();
    record.write(&Event::Observing { origin: start });
    clock.sleep_until(0.0);
    std::thread::scope(|scope| -> Result<()> {
        for _ in 0..AUDITORS {
            scope.spawn(|| {
                while let Some(mut answer) = next() {
                    if let Some((promise, evidence)) = auditor.audit(&mut answer) {
                        record.finding(Kind::Wrong, promise, evidence);
                    }
                    record.write(&Event::Answer(answer));
                }
            });
        }
        if let Some(at) = setup.stages.reload {
            let plan = &plan;
            scope.spawn(move || {
                clock.sleep_until(at.into());
                if let Err(error) = stages::reload(setup, plan) {
                    record.finding(Kind::Wrong, "a reload is taken", format!("{error:#}"));
                }
            });
        }
        let keep = move |answer| sender.send(answer).expect("the auditors outlive the clients");
        for (turn, node) in setup.role("controller").enumerate() {
            let (windows, minutes, keeps) = (watcher(node)?, watcher(node)?, (keep.clone(), keep.clone()));
            scope.spawn(move || windows.windows(turn, WINDOW_STRIDE, keeps.0));
            scope.spawn(move || minutes.minutes(MINUTE_STRIDE, keeps.1));
        }
        let controllers: Vec<&Node> = setup.role("controller").collect();
        for node in controllers.iter().cycle().take(DASHBOARDS) {
            let (dashboard, keep) = (watcher(node)?, keep.clone());
            scope.spawn(move || dashboard.dashboard(keep));
        }
        let edges = setup.edges().into_iter().map(|node| (node, FILTERS_GAP));
        for (node, gap) in setup.role("controller").map(|node| (node, RULES_GAP)).chain(edges) {
            let (lister, keep) =
                (watcher(node)?, |change| record.write(&Event::Listing { node: node.name.clone(), change }));
            scope.spawn(move || lister.listings(gap, keep));
        }
        Ok(())
    })?;
    record.write(&Event::Finished { host: None });
    Ok(())
}
