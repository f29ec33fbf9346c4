//! A node's side of the handing out of plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, NodeName, Plan, Plans, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{PlanId, ToController};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::cache::{Addition, Cache};
use super::rank;
use super::relay::Relayed;
use super::steps::{Hash, Steps, id_of};
use super::vouchers::Vouchers;
use crate::{Clock, Disk, Env, Net, Offloaded, Peer};

/// A request that a connected controller has left unanswered for this long is made again.
const RETRY: Duration = Duration::from_secs(10);
/// The same if its answer was of no use.
const RETRY_SOON: Duration = Duration::from_millis(200);

/// The plans that are held once an answer has been followed, and what the cache needs for them.
pub(crate) type Decoded = Option<(Vec<Arc<Plan>>, Addition)>;

struct Request {
    of: Vec<NodeName>,
    /// What a controller has vouched for, if the request is for just that.
    root: Option<Hash>,
    retry_at: Instant,
}

/// Gets the plans of the newest offer.
pub(crate) struct Fetcher {
    net: Net,
    disk: Disk,
    clock: Clock,
    pub(crate) cache: Cache,
    /// The node needs no plan but the newest, and that only in outline.
    is_edge: bool,
    offers: BTreeMap<NodeName, Vec<PlanId>>,
    relayed: Relayed,
    pub(crate) vouchers: Vouchers,
    /// Plans in a row.
    held: Vec<Arc<Plan>>,
    /// The last answer did not fit them, so a whole plan is asked for.
    is_astray: bool,
    /// They have been fetched, and not yet handed on.
    are_news: bool,
    /// The oldest and the newest plan in use. Plans from the cache are not: any controller's word outranks them.
    adopted: Vec<PlanId>,
    /// The version of the newest plan of this lineage that the cache had, or else of the first that was adopted.
    pub(crate) first_version: u64,
    /// Chooses the controller that is asked for a whole plan.
    lot: u64,
    /// There is one at a time.
    asked: Option<Request>,
    decoding: Option<Offloaded<Decoded>>,
}

impl Fetcher {
    pub(crate) async fn open(env: &Env, is_edge: bool) -> Self {
        let (cache, lineage, mut held) = Cache::open(env.disk.clone(), env.lineage, is_edge).await;
        let first_version = held.last().filter(|_| lineage == env.lineage).map_or(0, |plan| plan.version);
        if lineage != env.lineage {
            // An enforcer needs some plan to go on filtering until the restored controllers answer.
            held.retain(|_| env.me.role == Role::Enforcer);
            for plan in &mut held {
                Arc::make_mut(plan).members.iter_mut().for_each(|member| member.key_generation = 0);
            }
        }
        Self {
            net: env.net.clone(),
            disk: env.disk.clone(),
            clock: env.clock.clone(),
            cache,
            is_edge,
            offers: BTreeMap::new(),
            relayed: Relayed::default(),
            vouchers: Vouchers::default(),
            held,
            is_astray: lineage != env.lineage,
            are_news: false,
            adopted: Vec::new(),
            first_version,
            lot: xxh3_64(env.me.name.as_bytes()) / 2,
            asked: None,
            decoding: None,
        }
    }

    /// The plans from the cache, unless a controller is offering some.
    pub(crate) fn cached(&self) -> Option<Plans> {
        Plans::of(self.held.iter().filter(|_| self.offers.is_empty()).cloned())
    }

    pub(crate) fn handle_offer(&mut self, from: &Peer, mut offer: Vec<PlanId>) {
        if self.is_edge {
            offer.drain(..offer.len().saturating_sub(1));
        }
        let offers = if from.role == Role::Controller { &mut self.offers } else { &mut self.relayed.offers };
        offers.insert(from.name.clone(), offer);
    }

    /// Whether a controller is offering just these plans.
    pub(crate) fn is_offered(&self, plans: &[PlanId]) -> bool {
        self.offers.values().any(|offer| offer == plans)
    }

    pub(crate) fn handle_down(&mut self, peer: &NodeName) {
        self.offers.remove(peer);
        self.relayed.offers.remove(peer);
        self.asked.take_if(|asked| asked.of.contains(peer));
    }

    pub(crate) fn handle_plan(&mut self, from: &Peer, bytes: Bytes) {
        let Some(steps) = Steps::decode(&bytes).filter(|_| self.decoding.is_none()) else { return };
        // It has been asked for twice, and the first answer has come.
        if self.adopted.last().is_some_and(|held| steps.until.version < held.version) {
            return;
        }
        let asked = self.asked.as_mut().filter(|asked| asked.of.contains(&from.name));
        if steps.steps.is_empty() {
            return asked.into_iter().for_each(|asked| asked.retry_at = self.clock.instant() + RETRY_SOON);
        }
        if from.role == Role::Controller
            || asked.and_then(|asked| asked.root).is_some_and(|root| steps.are_under(root))
            || self.relayed.copies.confirm(&from.name, bytes).is_some()
        {
            let (held, is_edge, is_full) = (self.held.clone(), self.is_edge, self.cache.is_full());
            self.decoding = Some(self.disk.compute(move || {
                let plans = steps.follow(held, is_edge)?;
                let addition = Addition::new(&plans, steps.steps, is_full);
                Some((plans, addition))
            }));
        }
    }

    /// Waits for fetched plans to be decoded. Dropping the future loses nothing.
    pub(crate) async fn decoded(&mut self) -> Decoded {
        match &mut self.decoding {
            Some(decoding) => decoding.await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn try_decoded(&mut self) -> Option<Decoded> {
        self.decoding.as_mut()?.try_take()
    }

    pub(crate) fn handle_decoded(&mut self, decoded: Decoded) {
        self.decoding = None;
        match decoded {
            // A late answer to an earlier request.
            Some((plans, _))
                if plans.last().map(|it| it.version) < self.adopted.last().map(|it| it.version) => {}
            Some((plans, addition)) => {
                (self.held, self.asked, self.is_astray, self.are_news) = (plans, None, false, true);
                self.cache.save(addition);
            }
            None if std::mem::replace(&mut self.is_astray, true) => {
                tracing::error!("a controller sent a plan that cannot be read");
            }
            None => self.asked = None,
        }
    }

    /// The highest version that a plan of this lineage has had here, or one more if a controller gives it to another.
    pub(crate) fn seen(&self) -> u64 {
        let Some(held) = self.adopted.last() else { return self.first_version };
        let is_reused = |id: &PlanId| id.version == held.version && id.digest != held.digest;
        self.first_version.max(held.version + u64::from(self.offers.values().flatten().any(is_reused)))
    }

    fn place_of(&self, id: &PlanId) -> Option<usize> {
        self.held.iter().position(|plan| plan.version == id.version && plan.digest() == id.digest)
    }

    /// Asks for what the newest offer has and this node lacks. Returns the plans whenever they have changed.
    pub(crate) fn poll_plans(&mut self) -> Option<Plans> {
        // Of equal offers the last wins, which is a controller's.
        let vouched = self.relayed.offers.iter().filter(|(_, offer)| self.vouchers.root_of(offer).is_some());
        let single = vouched.chain(&self.offers).map(|(name, offer)| (vec![name.clone()], offer));
        let best = self.relayed.agreed().chain(single).max_by_key(|(_, offer)| rank(offer));
        if let Some((from, offer)) = best.filter(|(_, offer)| rank(offer) > rank(&self.adopted)) {
            let (first, last) = (self.place_of(offer.first()?), self.place_of(offer.last()?));
            let now = self.clock.instant();
            if let Some((first, last)) = first.zip(last).filter(|_| self.decoding.is_none()) {
                // What has just been fetched may go beyond the offer. What the cache had gives way to it.
                self.held.truncate(if self.are_news { usize::MAX } else { last + 1 });
                self.held.drain(..first);
                self.are_news = true;
            } else if !self.are_news
                && self.decoding.is_none()
                && self.asked.as_ref().is_none_or(|it| now > it.retry_at)
            {
                let is_joined = !self.is_astray && (self.is_edge || first.is_some());
                let held = self.held.last().filter(|_| is_joined).map(|plan| plan.digest());
                // A whole site may want a whole plan at once, and the leader is always the first with an offer.
                let able =
                    self.offers.iter().filter(|(_, its)| held.is_none() && rank(its) > rank(&self.adopted));
                let drawn = able.max_by_key(|(name, _)| xxh3_64_with_seed(name.as_bytes(), self.lot));
                let from = drawn.map_or(from, |(name, _)| vec![name.clone()]);
                let patience = if held.is_none() && self.asked.is_some() { 3 * RETRY } else { RETRY };
                self.lot += 1;
                self.net
                    .broadcast(&from, &Message::ToController(ToController::WantPlans(held, *offer.last()?)));
                self.asked =
                    Some(Request { of: from, root: self.vouchers.root_of(offer), retry_at: now + patience });
            } else if let Some(first) = first.filter(|_| self.are_news) {
                self.held.drain(..first);
            }
        }
        if !std::mem::take(&mut self.are_news) {
            return None;
        }
        self.adopted = vec![id_of(self.held.first()?), id_of(self.held.last()?)];
        if self.first_version == 0 {
            self.first_version = self.held.last()?.version;
        }
        Plans::of(self.held.clone())
    }
}
