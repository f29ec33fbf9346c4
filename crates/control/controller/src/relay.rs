//! What controllers tell one another of the other nodes, so that a cut link blinds none of them.
//!
//! A leader that hears no replica could make no cover or alert and end no rule, so the others pass it their evidence.
//! And an edge that any controller has met may have got filters from it, though it never reported.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_model::{Instant, NodeName, Plan, Role};
use floodwall_node::Net;
use floodwall_wire::Message;
use floodwall_wire::evidence::Evidence;

#[derive(Default)]
pub(crate) struct Relay {
    /// The replicas that this controller has said it does not hear.
    unheard: Vec<NodeName>,
    /// The same from each of the others.
    wanted: BTreeMap<NodeName, Vec<NodeName>>,
    /// When each enforcer last connected or reported.
    met: BTreeMap<NodeName, Instant>,
}

impl Relay {
    pub(crate) fn handle_tick(&mut self, plan: &Plan, net: &Net) {
        let replicas = plan.with_role(Role::Aggregator).map(|member| &member.name);
        let unheard: Vec<_> = replicas.filter(|name| net.backlog(name).is_none()).cloned().collect();
        if unheard != self.unheard {
            net.broadcast_role(Role::Controller, &Message::Unheard(unheard.clone()));
            self.unheard = unheard;
        }
    }

    pub(crate) fn handle_new_controller(&self, controller: &NodeName, net: &Net, now: Instant) {
        net.send(controller, &Message::Unheard(self.unheard.clone()));
        let met = self.met.iter().map(|(enforcer, at)| (enforcer.clone(), now - *at));
        net.send(controller, &Message::EdgesMet(met.collect()));
    }

    pub(crate) fn handle_unheard(&mut self, controller: NodeName, replicas: Vec<NodeName>) {
        self.wanted.insert(controller, replicas);
    }

    pub(crate) fn handle_evidence(&self, replica: &NodeName, evidence: &Evidence, net: &Net) {
        for (controller, _) in self.wanted.iter().filter(|(_, unheard)| unheard.contains(replica)) {
            net.send(controller, &Message::PassedEvidence(replica.clone(), evidence.clone()));
        }
    }

    /// Returns what it has told the other controllers.
    pub(crate) fn handle_new_edge(
        &mut self,
        enforcer: &NodeName,
        net: &Net,
        now: Instant,
    ) -> Vec<(NodeName, Duration)> {
        self.handle_report(enforcer, now);
        let met = vec![(enforcer.clone(), Duration::ZERO)];
        net.broadcast_role(Role::Controller, &Message::EdgesMet(met.clone()));
        met
    }

    pub(crate) fn handle_report(&mut self, enforcer: &NodeName, now: Instant) {
        self.met.insert(enforcer.clone(), now);
    }
}
