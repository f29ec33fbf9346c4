//! Incidents, as the records of their attacks give them. They need no leader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use floodwall_attacks::{Head, Search};
use floodwall_model::{Bounds, Epoch, NodeName, RuleId, Time};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::access::Caller;
use super::by_hand::BlockedByHand;
use super::most;
use super::summary::{Brief, Digest, Digester, Sum, keep_first};
use crate::{Api, Error};

const MOST_ATTACKS: usize = 1000;

/// A customer's attacks that overlap, or follow within five minutes.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Incident {
    #[schema(value_type = String)]
    pub id: RuleId,
    /// Empty for floods outside customer space.
    pub customer: String,
    #[schema(value_type = String)]
    pub first_target: IpNet,
    #[schema(value_type = i64)]
    pub began_at: Time,
    /// When its last attack ended. Null while one goes on.
    #[schema(value_type = Option<i64>)]
    pub ended_at: Option<Time>,
    /// A new attack on the customer would join it.
    pub open: bool,
}

impl Incident {
    fn begun_by(id: RuleId, attack: &Brief) -> Self {
        let Brief { target: first_target, began_at, ended_at, .. } = *attack;
        Self { id, customer: attack.customer.clone(), first_target, began_at, ended_at, open: false }
    }

    fn add(&mut self, attack: &Brief) {
        (self.began_at, self.first_target) =
            (self.began_at, self.first_target).min((attack.began_at, attack.target));
        self.ended_at = self.ended_at.zip(attack.ended_at).map(|(own, theirs)| own.max(theirs));
    }
}

/// Takes an incident's records in any order, and gives its attacks.
#[derive(Default)]
struct Gathering {
    by_hand: BlockedByHand,
    /// The records that are no attacks.
    others: Vec<Brief>,
    /// What those of them dropped that operators made for its alerts.
    drops: Vec<Bounds>,
    /// The targets of its rules, and of its alerts that a wider rule answered.
    ruled: HashSet<IpNet>,
    answered: HashSet<IpNet>,
}

impl Gathering {
    /// Returns an attack that need not wait for the others.
    fn sift(&mut self, head: Head) -> Option<Brief> {
        self.ruled.extend((!head.gist.is_alert).then_some(head.target));
        self.answered.extend((head.gist.is_alert && head.gist.is_answered).then_some(head.target));
        if head.is_attack() {
            return self.by_hand.sift(head);
        }
        let (is_by_hand, other) = (!head.gist.was_proved, Brief::new(head));
        self.drops.extend(is_by_hand.then(|| other.figures()[2]));
        self.others.push(other);
        None
    }

    /// What the edges dropped beyond its attacks' own drops. That is not known for a wider rule of some other incident's.
    fn other_drops(&self) -> Vec<Bounds> {
        let is_ruled = |target: &IpNet| {
            std::iter::successors(Some(*target), IpNet::supernet).any(|it| self.ruled.contains(&it))
        };
        let unknown = (!self.answered.iter().all(is_ruled)).then_some(Bounds::UNKNOWN);
        self.drops.iter().copied().chain(unknown).collect()
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ListedIncident {
    #[serde(flatten)]
    pub incident: Incident,
    pub summary: Sum,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Incidents {
    /// The latest first.
    pub incidents: Vec<ListedIncident>,
    /// How many there are, whatever the limit.
    pub matching: usize,
    /// The controllers that did not answer, and the one asked while it is still copying the records. There may then be more.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct WholeIncident {
    #[serde(flatten)]
    pub incident: Incident,
    pub summary: Digest,
    /// The first 1,000, in order. `/attacks?incident=` has them all.
    pub attacks: Vec<Brief>,
    /// The id of the one with the highest peak in bytes. A flood that the customer sent comes last.
    #[schema(value_type = String)]
    pub largest: RuleId,
    /// The controllers that did not answer, and the one asked while it is still copying the records. There may then be more.
    #[schema(value_type = Vec<String>)]
    pub unheard: Vec<NodeName>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct IncidentsQuery {
    /// Only those that had not ended by this Unix second.
    from: Option<Epoch>,
    /// Only those that began before this Unix second.
    to: Option<Epoch>,
    /// Only those of the customer with exactly this name.
    customer: Option<String>,
    /// The most to list, or 0 for all. By default 100.
    limit: Option<usize>,
}

/// The incidents, present and past, for as long as their attacks' records are kept.
#[utoipa::path(get, path = "/incidents", tag = "attacks", params(IncidentsQuery), responses((status = OK, body = Incidents)))]
pub(super) async fn incidents(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(query): Query<IncidentsQuery>,
) -> Result<Json<Incidents>, Error> {
    let IncidentsQuery { from, to, customer, limit } = query;
    if from.zip(to).is_some_and(|(from, to)| from > to) {
        return Err(Error::Invalid("the period ends before it begins".into()));
    }
    // One that reaches into the period is shown whole, so the period cannot narrow the search.
    let mut by_id = HashMap::<RuleId, (Gathering, Option<ListedIncident>)>::new();
    let add = |listed: &mut Option<ListedIncident>, id: &RuleId, attack: Brief| {
        let ListedIncident { incident, summary } = listed.get_or_insert_with(|| ListedIncident {
            incident: Incident::begun_by(id.clone(), &attack),
            summary: Sum::default(),
        });
        incident.add(&attack);
        summary.add(&attack);
    };
    let survey = api.attacks.survey(Search { customer, held: caller.held, ..Search::default() }, |head| {
        let Some(id) = head.gist.incident.clone() else { return };
        let (gathering, listed) = by_id.entry(id.clone()).or_default();
        gathering.sift(head).into_iter().for_each(|attack| add(listed, &id, attack));
    });
    let unheard = survey.await?;
    let all = by_id.into_iter().filter_map(|(id, (gathering, mut listed))| {
        let other_drops = gathering.other_drops();
        gathering.by_hand.finish().for_each(|attack| add(&mut listed, &id, attack));
        listed.as_mut()?.summary.add_drops(other_drops);
        listed
    });
    let mut incidents = Vec::from_iter(all.filter(|ListedIncident { incident, .. }| {
        from.zip(incident.ended_at).is_none_or(|(from, end)| end.epoch() >= from)
            && to.is_none_or(|to| incident.began_at.epoch() < to)
    }));
    incidents.sort_by_cached_key(|it| Reverse((it.incident.began_at, it.incident.id.clone())));
    let matching = incidents.len();
    incidents.truncate(most(limit));
    api.controller.peek(|ledger| {
        incidents.iter_mut().for_each(|it| it.incident.open = ledger.is_incident_open(&it.incident.id));
    });
    Ok(Json(Incidents { incidents, matching, unheard }))
}

/// One incident, with its attacks and what they come to.
#[utoipa::path(get, path = "/incidents/{id}", tag = "attacks", params(("id" = String, Path)),
    responses((status = OK, body = WholeIncident)))]
pub(super) async fn incident(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Result<Json<WholeIncident>, Error> {
    Ok(Json(find(&api, &id, &caller).await?))
}

pub(super) async fn find(api: &Api, id: &str, caller: &Caller) -> Result<WholeIncident, Error> {
    let held = &caller.held;
    let (mut incident, mut all) = (None, Digester::default());
    let (mut first, mut largest) = (BTreeMap::new(), BTreeMap::new());
    let mut add = |attack: Brief, is_attack: bool| {
        // An operator's rule that has met no flood can stand for years.
        if is_attack || attack.ended_at.is_some() || incident.is_none() {
            incident.get_or_insert_with(|| Incident::begun_by(id.into(), &attack)).add(&attack);
        }
        if is_attack {
            all.add(&attack);
        }
        keep_first(&mut largest, 1, attack.rank(), attack.id.clone());
        keep_first(&mut first, MOST_ATTACKS, (attack.began_at, attack.id.clone()), attack);
    };
    let search = Search { incident: Some(id.into()), held: held.clone(), ..Search::default() };
    let mut gathering = Gathering::default();
    let survey =
        api.attacks.survey(search, |head| gathering.sift(head).into_iter().for_each(|it| add(it, true)));
    let (unheard, other_drops) = (survey.await?, gathering.other_drops());
    gathering.by_hand.finish().for_each(|it| add(it, true));
    gathering.others.into_iter().for_each(|it| add(it, false));
    let mut summary = all.finish();
    summary.sum.add_drops(other_drops);
    let is_open = || api.controller.peek(|ledger| ledger.is_incident_open(id));
    let Some((incident, largest)) = incident.zip(largest.into_values().next()) else {
        // A controller that is cut off, or has just come back, would not have heard of it.
        api.controller.catch_up().await?;
        let is_own =
            |name: &String| api.controller.peek(|it| it.incident(id).is_some_and(|it| it.customer == *name));
        return Err(
            match is_open()
                && caller.customer.as_ref().is_none_or(is_own)
                && floodwall_rules::Incident::time_in(id).is_none_or(|at| at.epoch() >= held.since)
            {
                true => Error::Unavailable(format!("the attacks of incident {id} have no records yet")),
                false => Error::NotFound(format!("there is no record of an incident {id}")),
            },
        );
    };
    let (incident, attacks) = (Incident { open: is_open(), ..incident }, first.into_values().collect());
    Ok(WholeIncident { incident, summary, attacks, largest, unheard })
}
