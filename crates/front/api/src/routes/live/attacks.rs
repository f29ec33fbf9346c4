//! The rules and alerts, read once a second for all viewers, and the pages of them that viewers ask for.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::extract::{Path, State};
use floodwall_attacks::{Present, is_found_by};
use floodwall_model::{Bounds, Epoch, Plans, Volume};
use floodwall_rules::{Origin, RuleView, State as Stage};
use floodwall_sketch::Scope;
use serde::{Deserialize, Serialize};

use crate::cache::{Cache, Life};
use crate::confine::{Tenant, is_behind_live};
use crate::offload::offload;
use crate::routes::rule::{Rule, Story, known};
use crate::routes::rules::{self, InForce, Suppression};
use crate::{Api, Error};

const PAGE: usize = 100;
/// Long enough for every feed of one tick.
const READING_LIFE: Life = Life::millis(500, 500);

/// There may be 100,000 alerts, so only those on a page are made into JSON.
pub(super) struct Listing {
    in_force: InForce,
    entries: Vec<Entry>,
    plans: Plans,
    read_in: Epoch,
}

impl Listing {
    /// The second from which a rule has been the viewer's. An operator has always had them all.
    fn has_held(&self, viewer: Option<&Tenant>, Entry { rule, .. }: &Entry) -> Option<Epoch> {
        let Some(tenant) = viewer else { return Some(0) };
        (rule.customer == tenant.name).then(|| tenant.has_held(rule.target(), &self.plans, self.read_in))?
    }
}

struct Entry {
    rule: Arc<floodwall_rules::Rule>,
    /// An alert has none.
    view: Option<Box<RuleView>>,
    present: Present,
}

/// By the second in which they were read.
pub(super) type Readings = Cache<Epoch, Result<Arc<Listing>, Error>>;

async fn load(api: Api) -> Result<Arc<Listing>, Error> {
    let mut in_force = rules::view_all(&api).await?;
    let (plans, read_in) = (api.controller.plans_or_files(), api.controller.now().epoch());
    let join = move || {
        let alerts: Vec<_> = api.controller.peek(|ledger| ledger.unanswered_alerts().cloned().collect());
        let rules = std::mem::take(&mut in_force.views)
            .into_iter()
            .map(|view| (view.rule.clone(), Some(view.into())));
        let entries = rules.chain(alerts.into_iter().map(|alert| (alert, None)));
        let entries = entries.map(|(rule, view)| Entry { present: api.attacks.present(&rule), rule, view });
        Arc::new(Listing { entries: entries.collect(), in_force, plans, read_in })
    };
    Ok(offload(join).await)
}

async fn read(api: &Api) -> Result<Arc<Listing>, Error> {
    let load = |_| {
        let api = api.clone();
        async move { (load(api).await, READING_LIFE) }
    };
    api.live.readings.get(&api.controller.now().epoch(), load).await
}

#[derive(Debug, Serialize)]
pub(super) struct RuleCounts {
    rules: usize,
    /// The rules that some edge still lacks.
    pending: usize,
    alerts: usize,
    /// Null if there are rules, and no edge has counted for any.
    dropping: Option<Volume>,
    dropping_complete: bool,
    budget: u32,
    paused: bool,
    suppressions: usize,
}

impl RuleCounts {
    fn of(entries: &[&Entry], listing: &Listing, viewer: Option<&Tenant>) -> Self {
        let all = &listing.in_force;
        let stage = |entry: &&Entry| entry.view.as_ref().map_or(Stage::Alert, |view| view.state);
        let count = |wanted| entries.iter().filter(|entry| stage(entry) == wanted).count();
        let in_force =
            entries.iter().filter(|entry| matches!(stage(entry), Stage::Pending | Stage::Installed));
        let is_own =
            |entry| listing.has_held(viewer, entry).is_some_and(|it| is_behind_live(it, listing.read_in));
        let drops =
            Vec::from_iter(in_force.map(|it| if is_own(it) { it.present.dropping } else { Bounds::UNKNOWN }));
        let is_known = drops.is_empty() || drops.iter().any(|it| known(*it).is_some());
        Self {
            rules: drops.len(),
            pending: count(Stage::Pending),
            alerts: count(Stage::Alert),
            dropping: is_known.then(|| drops.iter().map(|it| it.least).sum()),
            dropping_complete: drops.iter().all(|it| it.most.is_some()),
            budget: all.budget,
            paused: all.paused,
            suppressions: all.suppressions.len(),
        }
    }
}

pub(super) async fn tally(api: &Api, customer: Option<&Tenant>) -> Result<RuleCounts, Error> {
    let all = read(api).await?;
    let wanted = all.entries.iter().filter(|it| all.has_held(customer, it).is_some());
    Ok(RuleCounts::of(&Vec::from_iter(wanted), &all, customer))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Order {
    #[default]
    Newest,
    Packets,
    Bits,
    Target,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Only {
    Alerts,
    Manual,
}

/// Which rules a viewer wants.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Selection {
    pub(super) scope: Scope,
    /// Set for a customer's token.
    pub(super) tenant: Option<Tenant>,
    /// As for [`is_found_by`].
    pub(super) text: String,
    pub(super) only: Option<Only>,
    pub(super) order: Order,
    pub(super) page: usize,
}

#[derive(Debug, Serialize)]
pub(super) struct Page {
    /// Of all that match, on any page.
    tally: RuleCounts,
    page: usize,
    pages: usize,
    rules: Vec<Rule>,
    /// The first hundred that match the network and the text, and how many do.
    suppressions: Vec<Suppression>,
    matching_suppressions: usize,
}

impl Selection {
    fn matches(&self, rule: &floodwall_rules::Rule) -> bool {
        let in_scope = self.scope.overlaps(&rule.customer, rule.target());
        let is_of_kind = self.only.is_none_or(|only| match only {
            Only::Alerts => rule.is_alert(),
            Only::Manual => matches!(rule.origin, Origin::Operator { .. }),
        });
        in_scope && is_of_kind && self.has_text(&rule.customer, rule.target())
    }

    fn has_text(&self, customer: &str, target: ipnet::IpNet) -> bool {
        is_found_by(&self.text, customer, target)
    }

    /// The page, without its rules, and their places among the entries.
    fn select(&self, all: &Listing, plan: &floodwall_model::Plan) -> (Page, Vec<usize>) {
        let mut wanted: Vec<_> = all
            .entries
            .iter()
            .enumerate()
            .filter(|(_, entry)| {
                self.matches(&entry.rule) && all.has_held(self.tenant.as_ref(), entry).is_some()
            })
            .collect();
        let size = |entry: &Entry, unit: fn(Volume) -> u64| Reverse(unit(entry.present.offered.least));
        match self.order {
            Order::Newest => wanted.sort_by_cached_key(|(_, entry)| Reverse(entry.rule.detected_at)),
            Order::Packets => wanted.sort_by_cached_key(|(_, entry)| size(entry, |volume| volume.packets)),
            Order::Bits => wanted.sort_by_cached_key(|(_, entry)| size(entry, |volume| volume.bytes)),
            Order::Target => wanted.sort_by_cached_key(|(_, entry)| entry.rule.target()),
        }
        let (places, entries): (Vec<_>, Vec<_>) = wanted.into_iter().unzip();
        let suppressions = all.in_force.suppressions.iter().filter(|Suppression { target, .. }| {
            let owner = plan.customers.covering(*target).map_or("", |row| &plan.customers.row(row).customer);
            self.has_text(owner, *target) && self.scope.overlaps(owner, *target)
        });
        let pages = places.len().div_ceil(PAGE).max(1);
        let page = Page {
            tally: RuleCounts::of(&entries, all, self.tenant.as_ref()),
            page: self.page.min(pages - 1),
            pages,
            rules: Vec::new(),
            matching_suppressions: suppressions.clone().count(),
            suppressions: suppressions.take(PAGE).copied().collect(),
        };
        let places = places.into_iter().skip(page.page * PAGE).take(PAGE).collect();
        (page, places)
    }

    pub(super) async fn page(&self, api: &Api) -> Result<Page, Error> {
        let (all, selection, plan) = (read(api).await?, self.clone(), api.plan()?);
        let (all, (mut page, places)) = offload(move || (all.clone(), selection.select(&all, &plan))).await;
        let entries = places.iter().map(|place| &all.entries[*place]);
        let alerts: Vec<_> =
            entries.clone().filter(|entry| entry.view.is_none()).map(|entry| entry.rule.clone()).collect();
        let mut alerts = rules::show_alerts(api, &alerts).await.into_iter();
        let show = |entry: &Entry| match &entry.view {
            Some(view) => Some(all.in_force.moment.rule(view, &api.attacks)),
            None => alerts.next(),
        };
        page.rules = entries.filter_map(show).collect();
        Ok(page)
    }
}

/// `None` if there is no such rule.
pub(super) async fn story(api: &Api, id: &str) -> Result<Option<Story>, Error> {
    match rules::show(State(api.clone()), Path(id.into())).await {
        Err(Error::NotFound(_)) => Ok(None),
        story => Ok(Some(story?.0)),
    }
}
