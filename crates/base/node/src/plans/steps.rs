//! Plans as they travel and are cached: each as its difference from the one before, in postcard form and compressed.

use std::io::Read;
use std::sync::Arc;

use bytes::Bytes;
use floodwall_model::{Difference, Plan};
use floodwall_wire::link::PlanId;
use serde::{Deserialize, Serialize};

pub(crate) type Hash = [u8; 32];

pub(crate) fn id_of(plan: &Plan) -> PlanId {
    PlanId { version: plan.version, digest: plan.digest() }
}

/// A whole plan.
pub fn encode(plan: &Plan) -> Vec<u8> {
    encode_step(None, plan)
}

pub(crate) fn encode_step(earlier: Option<&Plan>, plan: &Plan) -> Vec<u8> {
    let bytes =
        postcard::to_stdvec(&Difference::between(earlier, plan)).expect("every plan has a postcard form");
    zstd::bulk::compress(&bytes, 0).expect("compressing into memory cannot fail")
}

pub(crate) fn decode_step(bytes: &[u8]) -> Option<Difference> {
    postcard::from_bytes(&zstd::decode_all(bytes).ok()?).ok()
}

/// The plan that a step makes of the last of some.
pub(crate) fn apply(step: Difference, held: &[Arc<Plan>], is_edge: bool) -> Option<Plan> {
    let last = held.last().map(|it| &**it);
    if is_edge { step.apply_in_outline(last) } else { step.apply(last) }
}

/// Whether a step is a whole plan. It reads only the first bytes.
pub(crate) fn begins_whole(step: &[u8]) -> bool {
    let mut head = Vec::new();
    drop(zstd::Decoder::new(step).and_then(|all| all.take(32).read_to_end(&mut head)));
    matches!(postcard::from_bytes::<(u64, Option<u64>)>(&head), Ok((_, None)))
}

/// What stands for some steps in a voucher. A digest would be easy to forge.
pub(crate) fn root_of(hashes: &[Hash]) -> Hash {
    floodwall_keys::sha256(hashes.as_flattened())
}

/// The answer to a request for plans.
#[derive(Serialize, Deserialize)]
pub struct Steps {
    /// The plan that they lead to.
    pub until: PlanId,
    /// They follow the plan that the node has, unless the first is a whole one.
    pub steps: Vec<Bytes>,
    /// From a replica, the hash of every step in its offer up to that plan.
    pub hashes: Vec<Hash>,
}

impl Steps {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("bytes have a postcard form").into()
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }

    /// Whether they are among the steps that a voucher stands for.
    pub(crate) fn are_under(&self, root: Hash) -> bool {
        let hashes = Vec::from_iter(self.steps.iter().map(|step| floodwall_keys::sha256(step)));
        root_of(&self.hashes) == root && self.hashes.ends_with(&hashes)
    }

    /// Adds the plans that they make to those that are held. A whole plan takes the place of those. `None` unless the
    /// last has the very rows that the sender's has. An edge keeps only the newest, and that in outline.
    pub(crate) fn follow(&self, mut held: Vec<Arc<Plan>>, is_edge: bool) -> Option<Vec<Arc<Plan>>> {
        for step in &self.steps {
            let step = decode_step(step)?;
            if step.after.is_none() {
                held.clear();
            }
            let plan = apply(step, &held, is_edge)?;
            held.truncate(if is_edge { 0 } else { usize::MAX });
            held.push(plan.into());
        }
        (id_of(held.last()?) == self.until).then_some(held)
    }
}
