//! Plans that reach a collector through the replicas, when it hears no controller that has them.
//!
//! One breached replica must not be able to change a collector's plan. So a controller must have
//! [signed](super::vouchers) it. Or two must offer it, and both must send the same bytes, since a digest is easy to forge.

use std::collections::BTreeMap;

use bytes::Bytes;
use floodwall_model::{NodeName, Plans, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanDigest, PlanId};

use super::Publisher;
use crate::{Disk, Net};

/// A replica's side.
#[derive(Default)]
pub(crate) struct Relay {
    publisher: Publisher,
    /// What the collectors have been offered.
    offered: Vec<PlanId>,
}

impl Relay {
    pub(crate) fn set_plans(&mut self, disk: &Disk, plans: Plans) {
        self.publisher.publish(disk, plans);
    }

    /// Waits until there is more to offer. Dropping the future loses nothing.
    pub(crate) async fn changed(&mut self) {
        self.publisher.changed().await;
    }

    /// Offers its plans only while a controller offers it the same.
    pub(crate) fn update(&mut self, net: &Net, is_offered: impl FnOnce(&[PlanId]) -> bool) {
        let offer = Some(self.publisher.ids()).filter(|ids| is_offered(ids)).unwrap_or_default();
        if self.offered != offer {
            self.offered = offer;
            net.broadcast_role(Role::Collector, &self.offer());
        }
    }

    pub(crate) fn handle_up(&self, net: &Net, collector: &str) {
        if !self.offered.is_empty() {
            net.send(collector, &self.offer());
        }
    }

    pub(crate) fn handle_want(&self, net: &Net, collector: &str, held: Option<PlanDigest>, until: PlanId) {
        net.send_bulk(collector, &self.publisher.steps(held, until, true).frame());
    }

    /// For a controller that has missed plans.
    pub(crate) fn handle_want_after(&self, net: &Net, controller: &str, version: u64, held: PlanDigest) {
        if let Some(next) = self.publisher.first_after(version) {
            net.send_bulk(controller, &self.publisher.steps(Some(held), next, false).frame());
        }
    }

    fn offer(&self) -> Message {
        Message::FromController(FromController::Offer(self.offered.clone(), 0))
    }
}

/// A collector's side.
#[derive(Default)]
pub(super) struct Relayed {
    pub(super) offers: BTreeMap<NodeName, Vec<PlanId>>,
    pub(super) copies: Copies,
}

impl Relayed {
    /// The offers that two replicas make, each with those two.
    pub(super) fn agreed(&self) -> impl Iterator<Item = (Vec<NodeName>, &Vec<PlanId>)> {
        let mut first = BTreeMap::new();
        self.offers.iter().filter_map(move |(name, offer)| {
            Some((vec![first.insert(offer, name)?.clone(), name.clone()], offer))
        })
    }
}

/// The first of a plan's two copies, and who sent it.
#[derive(Default)]
pub(super) struct Copies(Option<(NodeName, Bytes)>);

impl Copies {
    /// Returns a plan's bytes once a second replica has sent the same.
    pub(super) fn confirm(&mut self, from: &NodeName, bytes: Bytes) -> Option<Bytes> {
        let confirmed = self.0.take_if(|(sender, copy)| sender != from && *copy == bytes);
        if confirmed.is_none() {
            self.0 = Some((from.clone(), bytes));
        }
        confirmed.map(|(_, bytes)| bytes)
    }
}
