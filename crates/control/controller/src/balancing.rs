//! Has the leader measure the shards' loads, and move rows when they stay uneven.

use std::time::Duration;

use floodwall_model::{Epoch, MissingKind, Place};
use floodwall_query::{Period, Reader};
use floodwall_sketch::{Breakdown, By, Key, Question, Scope};
use tokio::time::sleep;

use crate::{Handle, Shards, balance};

const BETWEEN_LOOKS: Duration = Duration::from_secs(15);
/// Rows move only if a second look, this long after the first, finds the shards uneven too.
const CONFIRM_AFTER: Duration = Duration::from_secs(5);
/// Every node fetches each plan, so moves stay rare.
const REST_AFTER_MOVE: Duration = Duration::from_secs(300);
/// A window that is this many seconds old has its prompt exporters' records.
const SETTLED_AFTER: Epoch = 5;

/// It never returns.
pub async fn keep_balanced(controller: Handle) {
    let traffic = Reader::new(Shards(controller.clone()));
    loop {
        sleep(BETWEEN_LOOKS).await;
        if look(&controller, &traffic).await.is_none() {
            continue;
        }
        sleep(CONFIRM_AFTER).await;
        let Some((version, places)) = look(&controller, &traffic).await else { continue };
        let rows = places.len();
        if controller.move_rows(version, places).await.is_ok() {
            tracing::info!(rows, "moving rows to even out the shards' loads");
            sleep(REST_AFTER_MOVE).await;
        }
    }
}

/// A settled second's plan's version and the moves that it calls for, if there are any and this controller leads.
async fn look(controller: &Handle, traffic: &Reader<Shards>) -> Option<(u64, Vec<Place>)> {
    let epoch = controller.now().epoch() - SETTLED_AFTER;
    // The move is refused if that plan has since been replaced, and not just amended.
    let plan = controller.plans()?.at(epoch).clone();
    if plan.shards < 2 || epoch < plan.from || controller.leader()? != *controller.name() {
        return None;
    }
    let subnets = Breakdown { by: By::Subnet, protocol: None, scope: Scope::All, limit: usize::MAX };
    let view = traffic.ask(Period::Window(epoch), &Question::rows(subnets)).await.ok()?;
    // A shard that is behind would look idle.
    if view.missing.iter().any(|missing| missing.kind != MissingKind::Exporter) {
        return None;
    }
    let ruled: Vec<_> = controller.peek(|ledger| ledger.rules().map(|rule| rule.target()).collect());
    let choose = move || {
        let records = view.answer.rows.iter().filter_map(|(key, count)| match key {
            Key::Network(subnet) => Some((*subnet, count.upper.records)),
            _ => None,
        });
        (plan.version, balance(&plan, &records.collect::<Vec<_>>(), &ruled))
    };
    tokio::task::spawn_blocking(choose).await.ok().filter(|(_, places)| !places.is_empty())
}
