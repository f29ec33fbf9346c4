//! Warrants: the proof of a flood, which an edge keeps beside its provisional filter.
//!
//! A working filter hides its flood, and every controller that knew of the flood may restart or be cut off before it is
//! committed. So the filter carries its own proof, and the edge presents that to the controllers if no commit comes.
//! They adopt the flood as if they had proved it, or commit the filter's dismissal. Nothing else removes an orphan.
//!
//! A warrant is sealed with a key that only controllers have, so an edge's own word starts no rule.

use std::fmt;

use bytes::Bytes;
use floodwall_model::{ClassLimit, Crossing, Matching, RuleId, Time};
use ipnet::IpNet;
use ring::hmac;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Context;

const SEAL_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 32]);

impl fmt::Debug for SealKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("SealKey(..)")
    }
}

impl SealKey {
    /// A value as other nodes can keep it, but not alter it.
    pub fn seal(&self, value: &impl Serialize) -> Bytes {
        let mut bytes = postcard::to_stdvec(value).expect("sealed values have a postcard form");
        let seal = hmac::sign(&self.hmac(), &bytes);
        bytes.extend_from_slice(seal.as_ref());
        bytes.into()
    }

    pub fn open<T: DeserializeOwned>(&self, sealed: &[u8]) -> Option<T> {
        let (bytes, seal) = sealed.split_last_chunk::<SEAL_BYTES>()?;
        hmac::verify(&self.hmac(), bytes, seal).ok()?;
        postcard::from_bytes(bytes).ok()
    }

    fn hmac(&self) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.0)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Warrant {
    /// That of its filter: the flood's own, or a cover's.
    pub(crate) target: IpNet,
    pub(crate) evidence: Crossing,
    /// What its filter matches.
    pub(crate) matching: Matching,
    /// The id of its filter, if that is for a new rule.
    pub(crate) id: Option<RuleId>,
    pub(crate) crossed: Vec<ClassLimit>,
    /// The most that the flood has been, in multiples of its limit.
    pub(crate) load: f64,
    /// When the newest record behind its evidence arrived.
    pub(crate) arrived_at: Time,
    /// When the flood was last known to be over its limit.
    pub(crate) seen_at: Time,
    /// A controller renews the warrant for as long as it waits to commit the flood.
    pub(crate) sealed_at: Time,
    /// The version of the rule set against which it was judged.
    pub(crate) judged: u64,
}

impl Warrant {
    pub(crate) fn seal(&self, key: &SealKey) -> Bytes {
        key.seal(self)
    }

    pub(crate) fn open(sealed: &[u8], key: &SealKey) -> Option<Self> {
        key.open(sealed)
    }

    /// Whether its proof has since been vetoed, or the target's rule has been lifted or restated by an operator.
    pub(crate) fn is_overtaken(&self, Context { ledger, .. }: Context<'_>) -> bool {
        let target = self.target;
        let is_vetoed = match ledger.vetoes().by_target.get(&target) {
            Some(veto) => veto.forbids(self.judged, self.arrived_at),
            None => ledger.past(target).is_some_and(|past| past.generation > self.judged),
        };
        is_vetoed
            || (ledger.rule(target)).is_some_and(|rule| {
                rule.version > self.judged && (rule.is_lifted() || rule.ordered_in() > Some(self.judged))
            })
    }
}
