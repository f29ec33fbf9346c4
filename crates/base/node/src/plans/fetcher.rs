//! A node's side of the handing out of plans.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use floodwall_model::{Instant, NodeName, Plan, Plans, Role};
use floodwall_wire::Message;
use floodwall_wire::link::{PlanDigest, PlanId, ToController};
use xxhash_rust::xxh3::xxh3_64;

use super::cache::Cache;
use super::rank;
use super::relay::Relayed;
use super::vouchers::Vouchers;
use crate::{Clock, Disk, Env, Net, Offloaded, Peer};

/// A request that a connected controller has left unanswered for this long is made again.
const RETRY: Duration = Duration::from_secs(10);

/// A fetched plan's digest and bytes, and what they decode to.
pub(crate) type Decoded = (PlanDigest, Bytes, std::io::Result<Arc<Plan>>);

/// Gets the plans of the newest offer.
pub(crate) struct Fetcher {
    net: Net,
    disk: Disk,
    clock: Clock,
    pub(crate) cache: Cache,
    /// The node keeps no plan, and so needs only each newest one.
    forgets: bool,
    offers: BTreeMap<NodeName, Vec<PlanId>>,
    relayed: Relayed,
    pub(crate) vouchers: Vouchers,
    held: BTreeMap<PlanDigest, Arc<Plan>>,
    /// The offer in use. Plans from the cache are no offer: any controller's word outranks them.
    adopted: Vec<PlanId>,
    /// The version of the newest plan of this lineage that the cache had, or else of the first that was adopted.
    pub(crate) first_version: u64,
    /// One plan is fetched at a time: from whom, which, and since when.
    asked: Option<(Vec<NodeName>, PlanDigest, Instant)>,
    decoding: Option<Offloaded<Decoded>>,
}

impl Fetcher {
    pub(crate) async fn open(env: &Env) -> Self {
        let (cache, lineage, mut held) = Cache::open(env.disk.clone(), env.lineage).await;
        let own = held.iter().filter(|_| lineage == env.lineage);
        let first_version = own.map(|(_, plan)| plan.version).max().unwrap_or(0);
        if lineage != env.lineage {
            // An enforcer needs some plan to go on filtering until the restored controllers answer.
            held.retain(|_| env.me.role == Role::Enforcer);
            for (_, plan) in &mut held {
                Arc::make_mut(plan).members.iter_mut().for_each(|member| member.key_generation = 0);
            }
        }
        Self {
            net: env.net.clone(),
            disk: env.disk.clone(),
            clock: env.clock.clone(),
            cache,
            forgets: false,
            offers: BTreeMap::new(),
            relayed: Relayed::default(),
            vouchers: Vouchers::default(),
            held: held.into_iter().collect(),
            adopted: Vec::new(),
            first_version,
            asked: None,
            decoding: None,
        }
    }

    /// The plans from the cache, unless a controller is offering some.
    pub(crate) fn cached(&self) -> Option<Plans> {
        let mut plans: Vec<_> = self.held.values().filter(|_| self.offers.is_empty()).cloned().collect();
        plans.sort_by_key(|plan| plan.version);
        collect(plans)
    }

    pub(crate) fn handle_offer(&mut self, from: &Peer, mut offer: Vec<PlanId>) {
        if self.forgets {
            keep_newest(&mut offer);
        }
        self.asked.take_if(|(asked, digest, _)| {
            asked.contains(&from.name) && offer.iter().all(|id| id.digest != *digest)
        });
        let offers = if from.role == Role::Controller { &mut self.offers } else { &mut self.relayed.offers };
        offers.insert(from.name.clone(), offer);
    }

    /// Whether a controller is offering just these plans.
    pub(crate) fn is_offered(&self, plans: &[PlanId]) -> bool {
        self.offers.values().any(|offer| offer == plans)
    }

    /// Lets go of the plans in memory. From now on, only the newest plan of an offer counts.
    pub(crate) fn forget(&mut self) {
        self.forgets = true;
        self.held.clear();
        self.offers.values_mut().chain([&mut self.adopted]).for_each(keep_newest);
    }

    pub(crate) fn handle_down(&mut self, peer: &NodeName) {
        self.offers.remove(peer);
        self.relayed.offers.remove(peer);
        self.asked.take_if(|(asked, ..)| asked.contains(peer));
    }

    pub(crate) fn handle_plan(&mut self, from: &Peer, bytes: Bytes) {
        let is_trusted = from.role == Role::Controller || self.vouchers.has_plan(&bytes);
        let bytes = if is_trusted { Some(bytes) } else { self.relayed.copies.confirm(&from.name, bytes) };
        if let Some(bytes) = bytes.filter(|_| self.decoding.is_none()) {
            let decode = move || (xxh3_64(&bytes), bytes.clone(), super::decode(&bytes));
            self.decoding = Some(self.disk.compute(decode));
        }
    }

    /// Waits for a fetched plan to be decoded. Dropping the future loses nothing.
    pub(crate) async fn decoded(&mut self) -> Decoded {
        match &mut self.decoding {
            Some(decoding) => decoding.await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn try_decoded(&mut self) -> Option<Decoded> {
        self.decoding.as_mut()?.try_take()
    }

    pub(crate) fn handle_decoded(&mut self, (digest, bytes, plan): Decoded) {
        self.decoding = None;
        match plan {
            Ok(plan) => {
                self.asked = None;
                self.held.insert(digest, plan);
                let offered =
                    self.offers.values().chain(self.relayed.offers.values()).flatten().map(|id| id.digest);
                self.cache.save(digest, bytes, offered.collect());
            }
            Err(error) => tracing::error!(%error, "a controller sent a plan that cannot be read"),
        }
    }

    /// The highest version that a plan of this lineage has had here, or one more if a controller gives it to another.
    pub(crate) fn seen(&self) -> u64 {
        let Some(held) = self.adopted.last() else { return self.first_version };
        let is_reused = |id: &PlanId| id.version == held.version && id.digest != held.digest;
        self.first_version.max(held.version + u64::from(self.offers.values().flatten().any(is_reused)))
    }

    /// Asks for what the newest offer lacks. Once nothing is lacking, returns its plans, once.
    pub(crate) fn poll_plans(&mut self) -> Option<Plans> {
        // Of equal offers the last wins, which is a controller's.
        let vouched = self.relayed.offers.iter().filter(|(_, offer)| self.vouchers.has_offer(offer));
        let single = vouched.chain(&self.offers).map(|(name, offer)| (vec![name.clone()], offer));
        let (from, offer) = self.relayed.agreed().chain(single).max_by_key(|(_, offer)| rank(offer))?;
        if rank(offer) <= rank(&self.adopted) {
            return None;
        }
        if let Some(lacking) = offer.iter().find(|id| !self.held.contains_key(&id.digest)) {
            let now = self.clock.instant();
            if self.decoding.is_none() && self.asked.as_ref().is_none_or(|(.., at)| now - *at > RETRY) {
                self.net.broadcast(&from, &Message::ToController(ToController::WantPlan(lacking.digest)));
                self.asked = Some((from, lacking.digest, now));
            }
            return None;
        }
        if self.first_version == 0 {
            self.first_version = offer.last()?.version;
        }
        self.adopted = offer.clone();
        self.held.retain(|digest, _| offer.iter().any(|id| id.digest == *digest));
        collect(offer.iter().map(|id| self.held[&id.digest].clone()))
    }
}

fn keep_newest(offer: &mut Vec<PlanId>) {
    offer.drain(..offer.len().saturating_sub(1));
}

fn collect(oldest_first: impl IntoIterator<Item = Arc<Plan>>) -> Option<Plans> {
    let mut rest = oldest_first.into_iter();
    let mut plans = Plans::new(rest.next()?);
    rest.for_each(|plan| plans.push(plan));
    Some(plans)
}
