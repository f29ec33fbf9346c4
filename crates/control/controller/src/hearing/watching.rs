//! Keeps the record up to date, and asks it on an operator's behalf.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_model::{NodeName, Plan, Reception, Role};
use floodwall_wire::dual::Comparison;
use serde::Deserialize;
use tokio::time::{Instant, sleep};

use super::survey::{Report, Survey};
use super::{Departures, Hearing, Unheard};
use crate::Handle;
use crate::state::Change;

const BETWEEN_SURVEYS: Duration = Duration::from_millis(500);
/// A new export has been compared by then, and so have all by a replica that has just started.
const PROVED_WITHIN: Duration = Duration::from_secs(9);

/// The last of each connected replica.
#[derive(Default)]
pub(crate) struct Comparisons(Mutex<BTreeMap<NodeName, Arc<Comparison>>>);

impl Comparisons {
    pub(crate) fn insert(&self, replica: NodeName, comparison: Comparison) {
        self.0.lock().unwrap().insert(replica, comparison.into());
    }

    pub(crate) fn remove(&self, replica: &NodeName) {
        self.0.lock().unwrap().remove(replica);
    }
}

/// The part of a collector's health that a survey reads.
#[derive(Deserialize)]
struct Detail {
    receptions: BTreeMap<IpAddr, Reception>,
}

/// Has the leader commit what changes.
pub(crate) async fn keep_recorded(handle: &Handle) -> Infallible {
    loop {
        sleep(BETWEEN_SURVEYS).await;
        if handle.leader().as_ref() == Some(handle.name())
            && let Some(news) = handle.survey(|survey, record| survey.news(record)).await
            && !news.is_empty()
        {
            // The next survey finds it again.
            drop(handle.propose(Change::Heard(news)).await);
        }
    }
}

impl Handle {
    /// The routers that export to a collector, if those are known.
    pub fn routers_of(&self, collector: &str) -> Option<BTreeSet<IpAddr>> {
        self.0.state.borrow().hearing.routers_of(collector)
    }

    /// The routers' addresses, each with a collector in whose export some replica finds less than in another's.
    pub fn lesser_exports(&self) -> BTreeSet<(IpAddr, NodeName)> {
        self.0.comparisons.0.lock().unwrap().values().flat_map(|it| it.lesser.iter().cloned()).collect()
    }

    /// Who would be unheard without some nodes.
    pub async fn unheard_without(&self, nodes: &BTreeSet<NodeName>) -> Unheard {
        self.unheard_after(Departures::of_nodes(self.plans_or_files().newest(), nodes)).await
    }

    /// Who would be unheard without the collectors that a plan retires.
    pub async fn unheard_under(&self, plan: &Plan) -> Unheard {
        self.unheard_after(self.departures_under(plan)).await
    }

    /// The running collectors that a plan retires while some shard is down, or does not hear them. They may have the only
    /// copy of their counts.
    pub async fn stranded_under(&self, plan: &Plan) -> Vec<NodeName> {
        let leaving = Some(self.departures_under(plan).leaving).filter(|it| !it.is_empty());
        let Some(leaving) = leaving else { return Vec::new() };
        let stranded = move |survey: &Survey, _: &Hearing| {
            leaving.into_iter().filter(|it| survey.is_stranded(it)).collect()
        };
        self.survey(stranded).await.unwrap_or_default()
    }

    fn departures_under(&self, plan: &Plan) -> Departures {
        let state = self.0.state.borrow();
        state.registry.newest().map(|newest| Departures::between(newest, plan)).unwrap_or_default()
    }

    /// It goes by the record and by the present health of its stand-ins, and waits for a proof that is on its way. The log
    /// decides again as it commits, by the record alone.
    async fn unheard_after(&self, departures: Departures) -> Unheard {
        let leaving = &departures.leaving;
        let until = Instant::now() + PROVED_WITHIN;
        while !leaving.is_empty() {
            let (asked, drains, now) = (departures.clone(), self.drains(), self.now());
            let judge = move |survey: &Survey, record: &Hearing| {
                let is_drained = |name: &str| drains.until(name, now).is_some();
                let stays = |name: &NodeName| asked.spare(name) && !is_drained(name);
                let unheard = survey.doubt(record).unheard(&asked, is_drained);
                let may_pass = unheard.iter().all(|(name, routers)| {
                    routers.iter().flatten().all(|router| survey.may_change(name, *router, stays))
                });
                (unheard, may_pass)
            };
            let unknown = || (leaving.iter().map(|name| (name.clone(), None)).collect(), true);
            let (unheard, may_pass) = self.survey(judge).await.unwrap_or_else(unknown);
            if unheard.is_empty() || !may_pass || Instant::now() >= until {
                return unheard;
            }
            sleep(BETWEEN_SURVEYS / 2).await;
        }
        Unheard::new()
    }

    /// `None` until this controller has caught up. The reports of thousands of routers are read on another thread.
    async fn survey<T: Send + 'static>(
        &self,
        look: impl FnOnce(&Survey, &Hearing) -> T + Send + 'static,
    ) -> Option<T> {
        self.plans()?;
        let (plan, record) = {
            let state = self.0.state.borrow();
            (state.registry.newest()?.clone(), state.hearing.clone())
        };
        let (nodes, now) = (self.roster().nodes(), self.now());
        let comparisons = self.0.comparisons.0.lock().unwrap().clone();
        let work = move || {
            let reports = plan.with_role(Role::Collector).filter_map(|member| {
                let health = nodes.get(&member.name)?;
                let Detail { receptions } = serde_json::from_str(&health.detail).ok()?;
                let up_for_ms = health.ready.then(|| now.ms_since(health.since));
                Some((member.name.clone(), Report { up_for_ms, routers: receptions }))
            });
            look(&Survey::new(plan.clone(), reports.collect(), &comparisons), &record)
        };
        Some(self.0.disk.compute(work).await)
    }
}
