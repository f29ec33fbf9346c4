//! The rules and alerts, read once a second for all viewers, and the pages of them that viewers ask for.

use std::cmp::Reverse;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use floodwall_model::{Epoch, Volume};
use floodwall_sketch::Scope;
use serde::{Deserialize, Serialize};

use crate::cache::{Cache, Life};
use crate::routes::rule::{Rule, Source, Stage, Story};
use crate::routes::rules::{self, Rules, Suppression};
use crate::{Api, Error};

const PAGE: usize = 100;
/// Long enough for every feed of one tick.
const READING_LIFE: Life = Life::millis(500, 500);

/// Rules and alerts together, by the second in which they were read.
pub(super) type Readings = Cache<Epoch, Result<Arc<Rules>, Error>>;

async fn read(api: &Api) -> Result<Arc<Rules>, Error> {
    let load = |_| {
        let api = api.clone();
        async move {
            let both = tokio::try_join!(rules::list(State(api.clone())), rules::alerts(State(api.clone())));
            let all = both.map(|(Json(mut all), Json(alerts))| {
                all.rules.extend(alerts.alerts);
                Arc::new(all)
            });
            (all, READING_LIFE)
        }
    };
    api.live.readings.get(&api.controller.now().epoch(), load).await
}

#[derive(Debug, Serialize)]
pub(super) struct Tally {
    rules: usize,
    /// The rules that some edge still lacks.
    pending: usize,
    alerts: usize,
    dropping: Volume,
    budget: u32,
    paused: bool,
}

impl Tally {
    fn of(rules: &[&Rule], all: &Rules) -> Self {
        let count = |stage| rules.iter().filter(|rule| rule.state == stage).count();
        Self {
            rules: count(Stage::Pending) + count(Stage::Installed),
            pending: count(Stage::Pending),
            alerts: count(Stage::Alert),
            dropping: rules.iter().filter_map(|rule| rule.live.as_ref()).map(|live| live.dropping).sum(),
            budget: all.budget,
            paused: all.paused,
        }
    }
}

pub(super) async fn tally(api: &Api) -> Result<Tally, Error> {
    let all = read(api).await?;
    Ok(Tally::of(&all.rules.iter().collect::<Vec<_>>(), &all))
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
    /// Part of a customer's name or of a target, in lower case.
    pub(super) text: String,
    pub(super) only: Option<Only>,
    pub(super) order: Order,
    pub(super) page: usize,
}

#[derive(Debug, Serialize)]
pub(super) struct Page {
    /// Of all that match, on any page.
    tally: Tally,
    page: usize,
    pages: usize,
    rules: Vec<Rule>,
    suppressions: Vec<Suppression>,
}

impl Selection {
    fn matches(&self, rule: &Rule) -> bool {
        let in_scope = match &self.scope {
            Scope::All => true,
            Scope::Customer(name) => rule.customer == *name,
            Scope::Network(network) => network.contains(&rule.target) || rule.target.contains(network),
        };
        let is_of_kind = self.only.is_none_or(|only| match only {
            Only::Alerts => rule.origin == Source::Alert,
            Only::Manual => rule.origin == Source::Operator,
        });
        let has_text = || {
            rule.customer.to_lowercase().contains(&self.text) || rule.target.to_string().contains(&self.text)
        };
        in_scope && is_of_kind && (self.text.is_empty() || has_text())
    }

    pub(super) async fn page(&self, api: &Api) -> Result<Page, Error> {
        let all = read(api).await?;
        let mut rules: Vec<_> = all.rules.iter().filter(|rule| self.matches(rule)).collect();
        // Traffic that is both exported and dropped must count once.
        let size = |rule: &Rule, unit: fn(Volume) -> u64| {
            Reverse(rule.live.as_ref().map(|live| unit(live.seen).max(unit(live.dropping))))
        };
        match self.order {
            Order::Newest => rules.sort_by_key(|rule| Reverse(rule.detected_at)),
            Order::Packets => rules.sort_by_key(|rule| size(rule, |volume| volume.packets)),
            Order::Bits => rules.sort_by_key(|rule| size(rule, |volume| volume.bytes)),
            Order::Target => rules.sort_by_key(|rule| rule.target),
        }
        let pages = rules.len().div_ceil(PAGE).max(1);
        let page = self.page.min(pages - 1);
        let suppressions = all.suppressions.iter().take(PAGE);
        Ok(Page {
            tally: Tally::of(&rules, &all),
            page,
            pages,
            rules: rules.into_iter().skip(page * PAGE).take(PAGE).cloned().collect(),
            suppressions: suppressions.map(|one| Suppression { ..*one }).collect(),
        })
    }
}

/// `None` if there is no such rule.
pub(super) async fn story(api: &Api, id: &str) -> Result<Option<Story>, Error> {
    match rules::show(State(api.clone()), Path(id.into())).await {
        Err(Error::NotFound(_)) => Ok(None),
        story => Ok(Some(story?.0)),
    }
}
