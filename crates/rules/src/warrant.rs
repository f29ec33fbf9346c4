//! Warrants: the proof of a flood, which an edge keeps beside its provisional filter.
//!
//! A working filter hides its flood, and every controller that knew of the flood may restart or be cut off before it is
//! committed. So the filter carries its own proof, and the edge presents that to the controllers if no commit comes.
//! They adopt the flood as if they had proved it, or dismiss the filter by name. Nothing else removes an orphan.
//!
//! A warrant is sealed with a key that only controllers have, so an edge's own word starts no rule.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{ClassLimit, ClassSet, Crossing, Instant, RuleId, Time};
use floodwall_wire::edge::{Drops, Orphan};
use floodwall_wire::rules::Dismissal;
use ipnet::IpNet;
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::flood::Flood;
use crate::pending::is_crowded_out;
use crate::verdict::judge;
use crate::{Context, Decider, is_fresh};

const SEAL_BYTES: usize = 32;
/// An orphan is dismissed only after every edge has had its turn to report. Another edge may have the flood's drops.
const HEARING: Duration = Duration::from_millis(1500);
/// A hearing is forgotten once no edge has presented its target for this long.
const ADJOURNED: Duration = Duration::from_secs(3);

/// When a target's orphans were first and last presented.
#[derive(Debug)]
pub(crate) struct Hearing {
    began: Instant,
    last: Instant,
}

impl Hearing {
    pub(crate) fn is_open(&self, now: Instant) -> bool {
        now - self.last < ADJOURNED
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealKey(pub [u8; 32]);

impl fmt::Debug for SealKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("SealKey(..)")
    }
}

impl SealKey {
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
    pub(crate) classes: ClassSet,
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
        let mut bytes = postcard::to_stdvec(self).expect("a warrant has a postcard form");
        let seal = hmac::sign(&key.hmac(), &bytes);
        bytes.extend_from_slice(seal.as_ref());
        bytes.into()
    }

    fn open(sealed: &[u8], key: &SealKey) -> Option<Self> {
        let (bytes, seal) = sealed.split_last_chunk::<SEAL_BYTES>()?;
        hmac::verify(&key.hmac(), bytes, seal).ok()?;
        postcard::from_bytes(bytes).ok()
    }

    /// Whether the target's rule has since ended, been lifted, or been restated by an operator.
    fn is_overtaken(&self, Context { ledger, .. }: Context<'_>) -> bool {
        let target = self.target;
        ledger.past(target).is_some_and(|past| past.generation > self.judged)
            || (ledger.rule(target))
                .is_some_and(|rule| rule.version > self.judged && (rule.is_lifted() || !rule.is_automatic()))
    }
}

impl Decider {
    /// Adopts the floods behind an edge's orphans where it can, and returns the orphans that the edge should remove.
    /// `drops` are from the same report.
    pub(crate) fn handle_orphans(
        &mut self,
        orphans: &[Orphan],
        drops: Option<&Drops>,
        context: Context<'_>,
    ) -> Vec<Dismissal> {
        let ledger = context.ledger;
        let mut dismissals = Vec::new();
        // A controller that knows less than the edge cannot tell what is allowed.
        for orphan in orphans.iter().filter(|it| !context.is_tentative && it.version <= ledger.version()) {
            let is_blind = drops.is_none_or(|drops| drops.uncounted.binary_search(&orphan.target).is_ok());
            let warrants = orphan.warrants.iter().filter_map(|it| Warrant::open(it, ledger.seal_key()?));
            let mut flooded = vec![orphan.target];
            for warrant in warrants.filter(|it| it.target == orphan.target) {
                flooded.push(warrant.evidence.target);
                self.adopt(warrant, orphan.has_dropped, is_blind, context);
            }
            let is_coming = (ledger.answering(orphan.target))
                .is_some_and(|rule| rule.version > orphan.version)
                || flooded.into_iter().any(|target| self.pending.will_block(target, context));
            let now = context.instant;
            let hearing = self.hearings.entry(orphan.target).or_insert(Hearing { began: now, last: now });
            hearing.last = now;
            if !is_coming && now - hearing.began >= HEARING {
                dismissals.push(Dismissal { target: orphan.target, serial: orphan.serial });
            }
        }
        dismissals
    }

    /// An old proof alone starts no rule. If the filter has dropped something, or a controller still stands behind it, it
    /// is good for as long as its rule would have stood. Past that, the edges must be dropping more than the limit, or be
    /// unable to tell.
    fn adopt(&mut self, warrant: Warrant, has_dropped: bool, is_blind: bool, context: Context<'_>) {
        if warrant.is_overtaken(context) {
            return;
        }
        let (ledger, target, limit) = (context.ledger, warrant.evidence.target, warrant.evidence.limit.limit);
        let is_widening = ledger.rule(warrant.target).is_some();
        let is_vouched_for = is_fresh(warrant.sealed_at, context.now);
        let mut flood = Flood::adopted(warrant, context);
        if !has_dropped && !is_vouched_for {
            flood.disown(context.instant);
        }
        if !flood.is_alive(context)
            && (is_blind
                || is_widening
                || limit.load(self.edges.dropped_ahead(target, context.instant)) > 1.0)
        {
            flood.seen_at = context.instant;
        }
        if judge(&flood, context).blocks() && !is_crowded_out(&flood, context) {
            let matched = ledger.answering(target).map(|rule| rule.matched());
            self.pending.handle_flood(flood, matched.unwrap_or_default(), context);
        }
    }
}
