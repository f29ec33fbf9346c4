//! The giving side of the handing out of plans.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use floodwall_keys::signing::Signer;
use floodwall_model::{Plan, Plans};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanDigest, PlanId};

use super::steps::{Hash, Steps, encode_step, id_of, root_of};
use crate::{Disk, Frame, Offloaded};

/// A plan that is ready to send: whole if it is the oldest, and otherwise as its difference from the one before.
#[derive(Clone)]
struct Encoded {
    plan: Arc<Plan>,
    id: PlanId,
    after: Option<PlanId>,
    bytes: Bytes,
    hash: Hash,
}

/// Holds each plan encoded once, however many nodes ask for it.
#[derive(Default)]
pub(crate) struct Publisher {
    offered: Vec<Encoded>,
    /// The answer to a node that has none of them. Thousands of nodes may be waiting for it at once.
    all: OnceLock<Frame>,
    encoding: Option<Offloaded<Vec<Encoded>>>,
    /// What is encoded next.
    waiting: Option<(Disk, Plans)>,
}

impl Publisher {
    /// Starts encoding those of `plans` that are new.
    pub(crate) fn publish(&mut self, disk: &Disk, plans: Plans) {
        if self.encoding.is_some() {
            self.waiting = Some((disk.clone(), plans));
            return;
        }
        let known = BTreeMap::from_iter(self.offered.iter().map(|it| (it.id.version, it.clone())));
        let encode = move |all: &mut Vec<Encoded>, plan: &Arc<Plan>| {
            let (earlier, after) = all.last().map(|it| (&*it.plan, it.id)).unzip();
            let known =
                known.get(&plan.version).filter(|it| Arc::ptr_eq(&it.plan, plan) && it.after == after);
            all.push(known.cloned().unwrap_or_else(|| {
                let bytes = Bytes::from(encode_step(earlier, plan));
                Encoded {
                    plan: plan.clone(),
                    id: id_of(plan),
                    after,
                    hash: floodwall_keys::sha256(&bytes),
                    bytes,
                }
            }));
        };
        self.encoding = Some(disk.compute(move || {
            let mut all = Vec::new();
            plans.iter().for_each(|plan| encode(&mut all, plan));
            all
        }));
    }

    /// Waits until there is a new offer. Dropping the future loses nothing.
    pub(crate) async fn changed(&mut self) {
        let Some(encoding) = &mut self.encoding else { return std::future::pending().await };
        self.offered = encoding.await;
        (self.encoding, self.all) = Default::default();
        if let Some((disk, plans)) = self.waiting.take() {
            self.publish(&disk, plans);
        }
    }

    /// The oldest plan and the newest.
    pub(super) fn ids(&self) -> Vec<PlanId> {
        [self.offered.first(), self.offered.last()].into_iter().flatten().map(|it| it.id).collect()
    }

    pub(crate) fn offer(&self, closed: u64) -> Option<Message> {
        let ids = self.ids();
        (!ids.is_empty()).then_some(Message::FromController(FromController::Offer(ids, closed)))
    }

    pub(crate) fn voucher(&self, signer: &Signer) -> Message {
        super::vouchers::sign(
            self.ids(),
            root_of(&Vec::from_iter(self.offered.iter().map(|it| it.hash))),
            signer,
        )
    }

    pub(super) fn first_after(&self, version: u64) -> Option<PlanId> {
        self.offered.iter().map(|it| it.id).find(|id| id.version > version)
    }

    /// What leads from the plan that a node holds to the one that it wants. There are no steps if that is not on offer.
    pub(super) fn steps(&self, held: Option<PlanDigest>, until: PlanId, with_hashes: bool) -> Steps {
        let chain =
            &self.offered[..self.offered.iter().rposition(|it| it.id == until).map_or(0, |at| at + 1)];
        let lacking =
            &chain[chain.iter().rposition(|it| Some(it.id.digest) == held).map_or(0, |at| at + 1)..];
        let hashes = chain.iter().filter(|_| with_hashes).map(|it| it.hash).collect();
        Steps { until, steps: lacking.iter().map(|it| it.bytes.clone()).collect(), hashes }
    }

    /// A controller's answer, which leads to its newest plan.
    pub(crate) fn frame(&self, held: Option<PlanDigest>) -> Option<Frame> {
        let newest = self.offered.last()?.id;
        let answer = || self.steps(held, newest, false).frame();
        let is_known = self.offered.iter().rev().any(|it| Some(it.id.digest) == held);
        Some(if is_known { answer() } else { self.all.get_or_init(answer).clone() })
    }
}

impl Steps {
    pub(super) fn frame(&self) -> Frame {
        Frame::new(&Message::FromController(FromController::Plan(self.encode())))
    }
}
