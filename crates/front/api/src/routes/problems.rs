//! What needs an operator's attention, and what follows from it. The dashboard and `floodwall status` both show this.

use axum::Json;
use axum::extract::State;
use floodwall_model::Role;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::cluster::{self, Exporter, Node, Status};
use super::hearing::Hearing;
use crate::offload::offload;
use crate::{Api, advice};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Problems {
    /// The gravest first.
    pub problems: Vec<Problem>,
    /// What the plan makes slow to block, or never blocks. These are choices, and not faults.
    pub notes: Vec<String>,
}

/// Some faults that have the same consequence.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Such as `collector-0 is down`.
    pub faults: Vec<String>,
    pub consequence: String,
    /// Some traffic is not being counted, so every figure of the present is a lower bound.
    pub hides_traffic: bool,
}

/// Everything that needs attention, as this controller sees it. It needs no leader.
#[utoipa::path(get, path = "/problems", tag = "cluster", operation_id = "problems",
    responses((status = OK, body = Problems)))]
pub(super) async fn list(State(api): State<Api>) -> Json<Problems> {
    Json(Problems { problems: now(&api).await, notes: notes(&api).await })
}

pub(super) async fn now(api: &Api) -> Vec<Problem> {
    let (status, exporters) =
        (cluster::status(State(api.clone())).await, cluster::exporters(State(api.clone())).await);
    of(api, &status, &exporters.exporters)
}

async fn notes(api: &Api) -> Vec<String> {
    let Ok(plan) = api.plan() else { return Vec::new() };
    let sampling_rate = cluster::sparsest_rate(api).await;
    let simulated = simulated_edges(&cluster::status(State(api.clone())).await.nodes);
    let single = single_exports(&cluster::exporters(State(api.clone())).await.exporters);
    offload(move || {
        let alert_only = plan.policy.alert_only.then(|| "alert_only is set, so no flood is blocked".into());
        let slow =
            sampling_rate.into_iter().flat_map(|rate| advice::slowest_limits(plan.customers.rows(), rate));
        alert_only
            .into_iter()
            .chain(advice::unchosen(plan.customers.rows()))
            .chain(slow)
            .chain(simulated)
            .chain(single)
            .collect()
    })
    .await
}

fn simulated_edges(nodes: &[Node]) -> Option<String> {
    let is_simulated =
        |node: &&Node| node.detail.as_ref().is_some_and(|detail| detail["edge"] == "simulated");
    let names: Vec<_> = nodes.iter().filter(is_simulated).map(|node| node.name.to_string()).collect();
    (!names.is_empty())
        .then(|| format!("these edges are simulated, and drop nothing: {}", super::present::some_of(&names)))
}

fn single_exports(exporters: &[Exporter]) -> Option<String> {
    let single = exporters.iter().filter(|one| one.only_collector);
    let names = Vec::from_iter(single.map(|one| format!("{} to {}", one.health.title(), one.collector)));
    (!names.is_empty()).then(|| {
        format!(
            "these routers export to only one collector, and are unheard while it is down: {}",
            super::present::some_of(&names)
        )
    })
}

/// A drained node's faults are no problem, unless nobody is left to do its job.
fn is_undrained(node: &&Node) -> bool {
    node.drained_until.is_none()
}

fn not_serving<'a>(nodes: impl Iterator<Item = &'a Node>) -> Vec<String> {
    let words = |node: &Node| match node.detail.as_ref().and_then(|detail| detail["trouble"].as_str()) {
        Some(trouble) if node.role == Role::Controller => format!("{} is not serving ({trouble})", node.name),
        _ => format!("{} is {}", node.name, if node.up { "catching up" } else { "down" }),
    };
    nodes.filter(|node| !node.ready).map(words).collect()
}

/// The replicas that say that they have no time to spare.
fn behind<'a>(replicas: impl Iterator<Item = &'a Node>) -> Vec<String> {
    let is_behind = |node: &&Node| node.detail.as_ref().is_some_and(|detail| detail["behind"] == true);
    replicas.filter(is_behind).map(|node| format!("{} is short of processor time", node.name)).collect()
}

pub(crate) fn of(api: &Api, status: &Status, exporters: &[Exporter]) -> Vec<Problem> {
    let mut problems = Vec::new();
    let mut add = |faults: Vec<String>, consequence: &str, hides_traffic| {
        problems.extend((!faults.is_empty()).then(|| Problem {
            faults,
            consequence: consequence.into(),
            hides_traffic,
        }));
    };
    let with_role = |role| status.nodes.iter().filter(move |node| node.role == role);
    let reported = |role, field: &str| -> Vec<_> {
        let words =
            |node: &Node| Some(format!("{}: {}", node.name, node.detail.as_ref()?.pointer(field)?.as_str()?));
        with_role(role).filter(is_undrained).filter_map(words).collect()
    };

    let mut controllers =
        not_serving(with_role(Role::Controller).filter(|it| status.leader.is_none() || is_undrained(it)));
    if status.leader.is_none() {
        let faults =
            ["the controllers have no leader".into()].into_iter().chain(controllers.drain(..)).collect();
        add(faults, "no rule can be read, changed or ended, and the edges keep their filters", false);
    }
    let each = |names: Vec<floodwall_model::NodeName>, fault| {
        names.iter().map(|name| format!("{name} {fault}")).collect()
    };
    add(
        each(api.controller.nodes_ahead(), "has seen changes that the controllers lack"),
        "those nodes may follow no new plan or rule; if the controllers' data is from a backup, stop them and run \
         `floodwall restore DIR`, and otherwise empty those nodes' data folders",
        false,
    );
    add(
        each(api.controller.outsiders(), "calls with keys from before a restore, or of another cluster"),
        "those nodes take no part, and their edges keep old filters, until they restart with a new bundle",
        false,
    );
    add(
        api.controller
            .other_releases()
            .iter()
            .map(|(name, release)| format!("{name} runs {release}"))
            .collect(),
        "those nodes take no part until all speak one protocol, so install the newest program everywhere and run `floodwall upgrade DIR`",
        false,
    );
    let (mut spare, mut replicas) = (Vec::new(), with_role(Role::Aggregator).collect::<Vec<_>>());
    replicas.sort_by_key(|node| node.shard);
    for shard in replicas.chunk_by(|a, b| a.shard == b.shard) {
        let (faults, number) = (not_serving(shard.iter().copied()), shard[0].shard.unwrap_or_default());
        match shard.len() - faults.len() {
            0 => add(
                faults,
                &format!(
                    "floods on the customers of shard {number} are not detected, and their traffic is neither shown nor saved"
                ),
                true,
            ),
            ready if ready <= shard.len() / 2 => {
                add(
                    faults,
                    &format!(
                        "shard {number} has no majority, so its minutes are not saved and floods on its customers may be blocked late"
                    ),
                    true,
                );
            }
            _ => spare.extend(not_serving(shard.iter().copied().filter(is_undrained))),
        }
    }
    if with_role(Role::Enforcer).next().is_none() {
        add(vec!["the cluster has no enforcer".into()], "no edge blocks any flood", false);
    }
    let unstopped = api.controller.glance(|decider, context| decider.unstopped(context)).unwrap_or_default();
    let unstopped = Vec::from_iter(unstopped.iter().map(ToString::to_string));
    add(
        Vec::from_iter((!unstopped.is_empty()).then(|| {
            format!(
                "the edges drop far less than the routers export of the floods on {}",
                super::present::some_of(&unstopped)
            )
        })),
        "those floods are getting past their rules, so check that their traffic crosses an edge",
        false,
    );
    add(
        behind(with_role(Role::Aggregator).filter(is_undrained)),
        "those replicas detect floods late and may miss short ones, so add a shard if it lasts",
        false,
    );
    let has_an_edge = with_role(Role::Enforcer).any(|it| it.ready);
    add(
        not_serving(with_role(Role::Enforcer).filter(|it| !has_an_edge || is_undrained(it))),
        "no filter is added or removed at those edges, and what they drop is unknown",
        false,
    );
    let hook = |(name, why): (&String, &String)| format!("hook {name}: {why}");
    let hooks = api.controller.peek(|ledger| ledger.hooks().trouble.iter().map(hook).collect());
    add(hooks, "those hooks have not heard of every rule and alert", false);
    add(reported(Role::Enforcer, "/trouble"), "those edges may not hold the filters that they should", false);
    let heard = Hearing::of(api, exporters);
    let (covered, alone): (Vec<_>, Vec<_>) =
        with_role(Role::Collector).filter(|it| !it.ready).partition(|node| {
            let routers = api
                .controller
                .routers_of(&node.name)
                .filter(|it| !is_undrained(node) || (!node.up && !it.is_empty()));
            routers.is_some_and(|all| all.into_iter().all(|it| heard.has(it)))
        });
    add(
        not_serving(alone.into_iter()),
        "traffic through the routers that export only there is neither counted nor protected",
        true,
    );
    let silence = |Exporter { collector, health, .. }: &Exporter| {
        format!(
            "router {} has sent {collector} nothing for {} s",
            health.title(),
            health.last_heard_ms_ago / 1000
        )
    };
    let (elsewhere, silent): (Vec<_>, Vec<_>) =
        exporters.iter().filter(|one| !one.is_live()).partition(|one| heard.has(one.health.address));
    add(
        silent.into_iter().map(silence).collect(),
        "any traffic through those routers is neither counted nor protected",
        true,
    );
    let faulty = exporters.iter().filter(|one| one.is_live() && !one.health.faults.is_empty());
    let faults = faulty.clone().flat_map(|Exporter { health, .. }| {
        let verdict = if health.sampling_rates.is_empty() { " is not counted" } else { "" };
        health.faults.iter().map(move |fault| format!("router {}{verdict}: {fault}", health.title()))
    });
    add(
        faults.collect(),
        "some traffic through those routers is not counted, or could not be blocked",
        faulty.clone().any(|one| one.health.sampling_rates.is_empty()),
    );
    add(reported(Role::Aggregator, "/archive/failure"), "those replicas save no minutes", false);
    let ignored: Vec<_> = api.controller.registry(|registry| registry.ignored().cloned().collect());
    add(
        ignored
            .iter()
            .map(|name| {
                format!(
                    "{name} started with edited files that are not based on the plan in force, were taken back, or are faulty"
                )
            })
            .collect(),
        "those files are not used, and `floodwall plan DIR diff` shows how they differ",
        false,
    );
    add(controllers, "the other controllers carry on, with fewer to spare", false);
    add(spare, "the other replicas carry on, and a shard that loses another has no majority", false);
    add(
        not_serving(covered.into_iter().filter(is_undrained)),
        "other collectors still hear all of their routers, with fewer to spare",
        false,
    );
    add(elsewhere.into_iter().map(silence).collect(), "another collector still hears those routers", false);
    let failed_backup = api.failed_backup.unless_mended(api.controller.backed_up_at());
    add(Vec::from_iter(failed_backup), "what has changed since the last sound one is in no backup", false);
    problems
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_replica_that_reports_being_behind_is_named() {
        let replica = |(name, detail)| -> Node {
            let node = json!({ "name": name, "role": "aggregator", "http": "", "up": true, "ready": true, "detail": detail });
            serde_json::from_value(node).unwrap()
        };
        let replicas =
            [("a", json!({ "behind": false })), ("b", json!({ "behind": true })), ("c", json!(null))];
        assert_eq!(behind(replicas.map(replica).iter()), ["b is short of processor time"]);
    }
}
