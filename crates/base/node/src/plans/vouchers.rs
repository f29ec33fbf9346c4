//! Controllers' signatures on their offers, which make a single replica's word enough for a collector.

use std::collections::BTreeMap;

use floodwall_keys::signing::{Signer, is_signed};
use floodwall_model::{NodeName, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanId, Voucher};

use crate::Peer;

pub(super) fn sign(plans: Vec<(PlanId, [u8; 32])>, signer: &Signer) -> Message {
    let voucher = Voucher { key: signer.public_key(), signature: signer.sign(&signed_bytes(&plans)), plans };
    Message::FromController(FromController::Voucher(voucher))
}

fn signed_bytes(plans: &[(PlanId, [u8; 32])]) -> Vec<u8> {
    postcard::to_stdvec(plans).expect("ids and hashes have a postcard form")
}

/// The newest voucher of each controller that this node has heard since it started.
#[derive(Default)]
pub(crate) struct Vouchers(BTreeMap<NodeName, Voucher>);

impl Vouchers {
    /// A replica's counts only under a key that a controller itself has given.
    pub(crate) fn handle_voucher(&mut self, from: &Peer, new: Voucher) {
        let rank = |voucher: &Voucher| super::rank(&ids(voucher));
        if from.role == Role::Controller {
            self.0.insert(from.name.clone(), new);
        } else if let Some(known) = self.0.values_mut().find(|known| known.key == new.key)
            && rank(&new) > rank(known)
            && is_signed(&signed_bytes(&new.plans), &new.signature, &new.key)
        {
            *known = new;
        }
    }

    pub(crate) fn messages(&self) -> impl Iterator<Item = Message> {
        self.0.values().map(|voucher| Message::FromController(FromController::Voucher(voucher.clone())))
    }

    pub(super) fn has_offer(&self, offer: &[PlanId]) -> bool {
        self.0.values().any(|voucher| voucher.plans.iter().map(|(id, _)| id).eq(offer))
    }

    pub(super) fn has_plan(&self, bytes: &[u8]) -> bool {
        let hash = floodwall_keys::sha256(bytes);
        self.0.values().flat_map(|voucher| &voucher.plans).any(|(_, known)| *known == hash)
    }
}

fn ids(voucher: &Voucher) -> Vec<PlanId> {
    voucher.plans.iter().map(|(id, _)| *id).collect()
}
