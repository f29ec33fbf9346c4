//! Controllers' signatures on their offers, which make a single replica's word enough for a collector.

use std::collections::BTreeMap;

use floodwall_keys::signing::{Signer, is_signed};
use floodwall_model::{NodeName, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanId, Voucher};

use super::steps::Hash;
use crate::Peer;

pub(super) fn sign(offer: Vec<PlanId>, root: Hash, signer: &Signer) -> Message {
    let signature = signer.sign(&signed_bytes(&offer, root));
    Message::FromController(FromController::Voucher(Voucher {
        offer,
        root,
        key: signer.public_key(),
        signature,
    }))
}

fn signed_bytes(offer: &[PlanId], root: Hash) -> Vec<u8> {
    postcard::to_stdvec(&(offer, root)).expect("ids and hashes have a postcard form")
}

/// The newest voucher of each controller that this node has heard since it started.
#[derive(Default)]
pub(crate) struct Vouchers(BTreeMap<NodeName, Voucher>);

impl Vouchers {
    /// A replica's counts only under a key that a controller itself has given.
    pub(crate) fn handle_voucher(&mut self, from: &Peer, new: Voucher) {
        let rank = |voucher: &Voucher| super::rank(&voucher.offer);
        if from.role == Role::Controller {
            self.0.insert(from.name.clone(), new);
        } else if let Some(known) = self.0.values_mut().find(|known| known.key == new.key)
            && rank(&new) > rank(known)
            && is_signed(&signed_bytes(&new.offer, new.root), &new.signature, &new.key)
        {
            *known = new;
        }
    }

    pub(crate) fn messages(&self) -> impl Iterator<Item = Message> {
        self.0.values().map(|voucher| Message::FromController(FromController::Voucher(voucher.clone())))
    }

    /// What the steps of an offer must hash to, if a controller has signed it.
    pub(super) fn root_of(&self, offer: &[PlanId]) -> Option<Hash> {
        self.0.values().find(|voucher| voucher.offer == offer).map(|voucher| voucher.root)
    }
}
