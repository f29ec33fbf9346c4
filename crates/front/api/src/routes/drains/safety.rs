//! Whether the cluster keeps its majorities without some nodes, beside those that are down or drained already.

use std::collections::{BTreeMap, BTreeSet};

use floodwall_model::{NodeName, Role};

use crate::routes::cluster::Node;
use crate::routes::present::some_of;

pub(super) fn objections(nodes: &[Node], leaving: &BTreeSet<NodeName>) -> Vec<String> {
    let leaves = |node: &Node| leaving.contains(&node.name);
    let staying = nodes.iter().filter(|node| node.ready && node.drained_until.is_none() && !leaves(node));
    let staying = BTreeSet::from_iter(staying.map(|node| &node.name));
    let (mut objections, mut quorums) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for node in nodes.iter().filter(|node| matches!(node.role, Role::Controller | Role::Aggregator)) {
        quorums.entry(node.shard).or_default().push(node);
    }
    // With a controller away, commits need a shard's majority as their witnesses.
    let needs_witnesses = nodes.iter().any(|node| node.role == Role::Controller && leaves(node));
    for (shard, members) in quorums {
        let away = Vec::from_iter(members.iter().filter(|node| !staying.contains(&node.name)));
        if 2 * away.len() >= members.len() && (needs_witnesses || away.iter().any(|node| leaves(node))) {
            let quorum = shard.map_or("the controllers".into(), |shard| format!("shard {shard}"));
            let words = away.iter().map(|node| match node.drained_until {
                _ if leaves(node) => node.name.to_string(),
                Some(_) => format!("{} (drained)", node.name),
                None => format!("{} (not serving)", node.name),
            });
            objections.push(format!(
                "{quorum} would have no majority without {}",
                Vec::from_iter(words).join(", ")
            ));
        }
    }
    objections
}

/// No node stands in for an enforcer, so refusing would mean that none could ever be drained.
pub(super) fn edges_left_behind(nodes: &[Node], leaving: &BTreeSet<NodeName>) -> Option<String> {
    let enforcers = nodes.iter().filter(|node| node.role == Role::Enforcer).map(|node| &node.name);
    let names = Vec::from_iter(enforcers.filter(|name| leaving.contains(*name)));
    (!names.is_empty()).then(|| {
        format!("a stopped enforcer's edge keeps its filters and blocks no new flood: {}", some_of(&names))
    })
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// Controllers `a` to `c`, replicas `k` to `m`, and collectors `x` and `y`.
    fn objections_to(leaving: &str, drained: &str, down: &str) -> Vec<String> {
        let roles = [("abc", "controller", None), ("klm", "aggregator", Some(0)), ("xy", "collector", None)];
        let nodes = roles.into_iter().flat_map(|(names, role, shard)| {
            names.chars().map(move |name| {
                let (up, until) = (!down.contains(name), drained.contains(name).then_some(1));
                json!({ "name": name, "role": role, "shard": shard, "http": "", "up": up, "ready": up, "drained_until": until })
            })
        });
        let nodes: Vec<Node> = serde_json::from_value(nodes.collect()).unwrap();
        objections(&nodes, &leaving.chars().map(|it| it.to_string().into()).collect())
    }

    #[test]
    fn nodes_that_are_drained_or_down_count_towards_no_majority() {
        for (leaving, drained, down) in [("akx", "", ""), ("akx", "akx", "akx"), ("x", "k", "l")] {
            assert_eq!(objections_to(leaving, drained, down), [""; 0]);
        }
        assert_eq!(objections_to("a", "k", "l").len(), 1);
        assert_eq!(objections_to("abxy", "", "").len(), 1);
        assert_eq!(
            objections_to("akx", "by", "m"),
            [
                "the controllers would have no majority without a, b (drained)",
                "shard 0 would have no majority without k, m (not serving)",
            ]
        );
    }
}
