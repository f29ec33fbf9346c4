//! The giving side of the handing out of plans.

use std::sync::Arc;

use floodwall_keys::signing::Signer;
use floodwall_model::{Plan, Plans};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanDigest, PlanId};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Disk, Frame, Offloaded};

/// A plan that is ready to send.
#[derive(Clone)]
pub(crate) struct Encoded {
    plan: Arc<Plan>,
    id: PlanId,
    hash: [u8; 32],
    frame: Frame,
}

impl Encoded {
    fn new(plan: &Arc<Plan>) -> Self {
        let bytes = super::encode(plan);
        let id = PlanId { version: plan.version, digest: xxh3_64(&bytes) };
        let hash = floodwall_keys::sha256(&bytes);
        let frame = Frame::new(&Message::FromController(FromController::Plan(bytes.into())));
        Self { plan: plan.clone(), id, hash, frame }
    }
}

/// Holds each plan encoded once, however many nodes ask for it.
#[derive(Default)]
pub(crate) struct Publisher {
    offered: Vec<Encoded>,
    encoding: Option<Offloaded<Vec<Encoded>>>,
}

impl Publisher {
    /// Starts encoding those of `plans` that are new.
    pub(crate) fn publish(&mut self, disk: &Disk, plans: Plans) {
        let offered = self.offered.clone();
        let encode = move |plan: &Arc<Plan>| {
            let known = offered.iter().find(|encoded| Arc::ptr_eq(&encoded.plan, plan));
            known.cloned().unwrap_or_else(|| Encoded::new(plan))
        };
        self.encoding = Some(disk.compute(move || plans.iter().map(encode).collect()));
    }

    /// Waits until there is a new offer. Dropping the future loses nothing.
    pub(crate) async fn changed(&mut self) {
        let Some(encoding) = &mut self.encoding else { return std::future::pending().await };
        self.offered = encoding.await;
        self.encoding = None;
    }

    pub(super) fn ids(&self) -> Vec<PlanId> {
        self.offered.iter().map(|encoded| encoded.id).collect()
    }

    pub(crate) fn offer(&self) -> Option<Message> {
        let ids = self.ids();
        (!ids.is_empty()).then_some(Message::FromController(FromController::Offer(ids)))
    }

    pub(crate) fn voucher(&self, signer: &Signer) -> Message {
        super::vouchers::sign(self.offered.iter().map(|encoded| (encoded.id, encoded.hash)).collect(), signer)
    }

    pub(crate) fn frame(&self, digest: PlanDigest) -> Option<&Frame> {
        self.offered.iter().find(|encoded| encoded.id.digest == digest).map(|encoded| &encoded.frame)
    }
}
