//! The links that the plan declares, and an admin's order that relieves one.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;

use axum::body::Bytes;
use axum::extract::{Query, State};
use axum::{Extension, Json};
use floodwall_controller::Actor;
use floodwall_model::{Action, Class, Link, LinkId, Plan, Privilege, Protocol, Volume, bits_on_link};
use floodwall_rules::{Block, Command, Measure, Refusal, policy};
use floodwall_sketch::{By, Question, Scope};
use floodwall_warnings::relief;
use floodwall_wire::draw::Draw;
use floodwall_wire::query::Status;
use futures_util::{StreamExt, TryStreamExt, stream};
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::{IntoParams, ToSchema};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::new_rule::NewRule;
use super::rule::Rule;
use super::{json, most, rules};
use crate::traffic::{Breakdown, Period};
use crate::{Api, Error, schema};

/// A link's load is the mean of so many seconds, and its rows are weighed over the second number.
const SECONDS: (i64, u16) = (3, 4);
/// How far before the latest second a settled one is looked for.
const LAGS: [i64; 6] = [1, 4, 16, 32, 64, 110];
const ORDERED_AT_ONCE: usize = 16;
/// A refusal names so many of the links that a name fits.
const NAMED: usize = 5;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
pub(super) struct LinksQuery {
    /// A link's key, or a part of its label.
    q: Option<String>,
    /// The most to list: 100 by default, and 0 for all.
    limit: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Links {
    pub links: Vec<Declared>,
    /// The share of its speed over which a link has an alert, from 0 to 1.
    pub link_alert: Option<f64>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Declared {
    /// Its router's address, `#` and its SNMP index.
    pub key: String,
    /// Its router's name, and its own.
    pub label: String,
    pub speed_bps: u64,
}

impl From<Link<'_>> for Declared {
    fn from(link: Link<'_>) -> Self {
        Self { key: link.id.to_string(), label: link.label(), speed_bps: link.speed }
    }
}

/// The interfaces that have a speed. `by=interface` gives their traffic.
#[utoipa::path(get, path = "/links", tag = "traffic", operation_id = "links", params(LinksQuery),
    responses((status = OK, body = Links)))]
pub(super) async fn list(
    State(api): State<Api>,
    Query(query): Query<LinksQuery>,
) -> Result<Json<Links>, Error> {
    let (plan, text) = (api.plan()?, query.q.unwrap_or_default().trim().to_lowercase());
    let key = text.parse::<LinkId>().ok();
    let is_wanted =
        |link: &Link<'_>| key.map_or_else(|| link.label().to_lowercase().contains(&text), |it| it == link.id);
    let links = plan.policy.exporters.links().filter(is_wanted).take(most(query.limit)).map(Declared::from);
    Ok(Json(Links { links: links.collect(), link_alert: plan.policy.link_alert.map(|it| it.fraction()) }))
}

/// A link by its key, by its label, or by its own name if no other has that.
pub(super) fn named<'a>(name: &str, plan: &'a Plan) -> Result<Link<'a>, Error> {
    let key = name.parse::<LinkId>().ok();
    let fits = |it: &Link<'_>| {
        key == Some(it.id) || it.name == name || (name.ends_with(it.name) && it.label() == name)
    };
    match &Vec::from_iter(plan.policy.exporters.links().filter(fits).take(NAMED))[..] {
        [link] => Ok(*link),
        [] => Err(Error::NotFound(format!("{name:?} is no link; an interface is one if it has a speed"))),
        several => {
            let each = Vec::from_iter(several.iter().map(|it| format!("{} ({})", it.id, it.label())));
            Err(Error::Invalid(format!("several links are named {name:?}, such as {}", each.join(", "))))
        }
    }
}

/// A key needs no link now, since it may have had one in the time that is asked about.
pub(super) fn id_of(name: &str, api: &Api) -> Result<LinkId, Error> {
    name.parse().or_else(|()| Ok(named(name, &*api.plan()?)?.id))
}

/// It needs one of `matches`, `protocols` and `signatures`, which are as in a new rule, and drops what they match.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct LinkOrder {
    /// Its key, its label or its name.
    pub link: String,
    #[schema(value_type = Option<Vec<schema::MatchOrText>>)]
    pub matches: Option<Vec<Value>>,
    #[schema(value_type = Option<Vec<String>>)]
    pub protocols: Option<Vec<Protocol>>,
    #[schema(value_type = Option<Vec<String>>)]
    pub signatures: Option<Vec<Class>>,
    #[schema(value_type = Option<u32>)]
    pub expires_in_s: Option<NonZeroU32>,
    pub by: Option<String>,
    pub comment: Option<String>,
    /// Only list the rows.
    #[serde(default)]
    pub dry_run: bool,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Relief {
    pub link: Declared,
    /// Shares of its speed: the one to get under, what it takes in now, and about what it would without the rows' matched traffic.
    pub link_alert: f64,
    pub load: f64,
    pub load_after: f64,
    /// The heaviest first. There are none if the link is under its share.
    pub rows: Vec<Relieved>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Relieved {
    #[schema(value_type = String)]
    pub target: IpNet,
    pub customer: String,
    /// About a second of what it gets by the link, of what is matched.
    #[schema(value_type = schema::Volume)]
    pub traffic: Volume,
    /// Its rule, or else why it has none. A dry run has neither.
    pub rule: Option<Rule>,
    pub error: Option<String>,
}

/// Gives some matches to the fewest rows that bring a link under `link_alert`, as ordinary rules. It is refused if no rows can.
#[utoipa::path(post, path = "/links/rules", tag = "rules", request_body = LinkOrder,
    responses((status = OK, body = Relief)))]
pub(super) async fn relieve(
    State(api): State<Api>,
    Extension(actor): Extension<Actor>,
    body: Bytes,
) -> Result<Json<Relief>, Error> {
    let LinkOrder { link, matches, protocols, signatures, expires_in_s, by, comment, dry_run } = json(&body)?;
    if matches.is_none() && protocols.is_none() && signatures.is_none() {
        return Err(Error::Invalid(
            "an order for a link needs matches, or it would drop all of its rows' traffic".into(),
        ));
    }
    let new = NewRule { matches, protocols, signatures, drop: true, ..NewRule::default() };
    let measures = new.measures(Privilege::Admin)?;
    let (by, comment) = rules::remarks(&actor, by, comment)?;
    let is_limit = |it: &Measure| it.as_match(Action::Drop).is_some_and(|it| it.action != Action::Drop);
    if measures.iter().any(is_limit) {
        return Err(Error::Invalid(
            "an order for a link drops what it matches, so it takes no rate limit".into(),
        ));
    }
    // Each row is a change of its own. One is made after all the others, under the request's own key, which so says that all is made.
    api.controller.read(|_, _| ()).await?;
    let is_repeat = !dry_run && actor.key.is_some_and(|key| api.controller.has_answered(key));
    let mut relief = choose(&api, &link, &measures, is_repeat).await?;
    if dry_run || is_repeat {
        return Ok(Json(relief));
    }
    let comment = if comment.is_empty() { format!("for the link {}", relief.link.label) } else { comment };
    let order = async |row: &mut Relieved, key: Option<u64>| {
        let (lasts_seconds, target) = (expires_in_s.map(NonZeroU32::get), row.target);
        let (measures, by, comment) = (for_row(&measures, target).collect(), by.clone(), comment.clone());
        let deed = rules::deed(&Actor { key, ..actor.clone() }, "block", String::new(), &by, &comment);
        let communities = Default::default();
        let block = Block { target, measures, lasts_seconds, revision: None, by, comment, communities };
        match rules::command(&api, deed, Command::Block(block)).await {
            Ok(Json(rule)) if rule.target == target => row.rule = Some(rule),
            Ok(_) => {
                row.error = Some("another try of this request has taken another row in its place".into())
            }
            Err(error @ Error::Unavailable(_)) => return Err(error),
            Err(error) => row.error = Some(error.to_string()),
        }
        Ok(())
    };
    if let Some((last, others)) = relief.rows.split_last_mut() {
        let key_of = |row: IpNet| actor.key.map(|key| xxh3_64_with_seed(row.to_string().as_bytes(), key));
        let orders = Vec::from_iter(
            others.iter_mut().map(|row| (key_of(row.target), row)).map(|(key, row)| order(row, key)),
        );
        stream::iter(orders).buffer_unordered(ORDERED_AT_ONCE).try_collect::<()>().await?;
        order(last, actor.key).await?;
    }
    let failed = relief.rows.iter().filter(|it| it.rule.is_none()).map(|it| bits_on_link(it.traffic));
    relief.load_after =
        relief.load.min(relief.load_after + failed.sum::<u64>() as f64 / relief.link.speed_bps as f64);
    Ok(Json(relief))
}

/// Those that name no source of the other address family.
fn for_row(measures: &[Measure], row: IpNet) -> impl Iterator<Item = Measure> {
    let source = |it: &Measure| it.as_match(Action::Drop)?.selector.src;
    measures
        .iter()
        .copied()
        .filter(move |it| source(it).is_none_or(|src| src.addr().is_ipv4() == row.addr().is_ipv4()))
}

/// For an order that `is_made` already, it gives the rows that have it.
async fn choose(api: &Api, name: &str, measures: &[Measure], is_made: bool) -> Result<Relief, Error> {
    let plan = api.plan()?;
    let link = named(name, &plan)?;
    let unset = || Error::Refused("set link_alert under [limits], which is the share to get under".into());
    let share = plan.policy.link_alert.ok_or_else(unset)?;
    let selectors =
        Vec::from_iter(measures.iter().filter_map(|it| Some(it.as_match(Action::Drop)?.selector)));
    if selectors.is_empty() {
        return Err(Error::Refused(Refusal::MatchesNothing.to_string()));
    }
    let draw = api.attacks.portraits.draw(&plan, Draw::of_link(&link, selectors, SECONDS.1));
    let (bits, drawing) = tokio::join!(present_bits(api, link.id), draw);
    let (bits, mut rows) = (bits?, drawing?.rows);
    rows.retain(|it| for_row(measures, it.row).next().is_some() && policy::permit(&plan, it.row).is_ok());

    let in_force: Vec<_> = api.controller.peek(|ledger| ledger.rules().cloned().collect());
    let has_orders = |rule: &floodwall_rules::Rule| {
        let mut own = for_row(measures, rule.target()).peekable();
        own.peek().is_some() && own.all(|new| rule.orders.iter().any(|it| it.measure == new))
    };
    let ordered =
        BTreeMap::from_iter(in_force.iter().filter(|it| has_orders(it)).map(|it| (it.target(), it)));
    let excess = bits.saturating_sub(share.of(link.speed));
    let picked = if is_made {
        relief::of(
            ordered
                .keys()
                .copied()
                .filter(|it| plan.customers.row_around(*it).is_some_and(|row| row.prefix == *it)),
            &rows,
        )
    } else {
        relief::pick(rows, excess, |row| ordered.contains_key(&row))
    };
    let [load, load_after] = [bits, bits.saturating_sub(picked.bits)].map(|it| it as f64 / link.speed as f64);
    if picked.bits < excess && !is_made {
        let [now, after] = [load, load_after].map(|it| 100.0 * it);
        return Err(Error::Refused(format!(
            "the link is at {now:.0}%, and these matches on every row would leave it at about {after:.0}%, which is not under {share}"
        )));
    }
    let ruled = BTreeSet::from_iter(in_force.iter().map(|it| it.target()));
    let needed = picked.rows.iter().filter(|(row, _)| !ruled.contains(row)).count();
    let room = (plan.policy.budget as usize).saturating_sub(ruled.len());
    if needed > room {
        return Err(Error::Refused(format!(
            "it takes {needed} more rules, and the budget has room for {room}"
        )));
    }
    let rows = picked.rows.into_iter().map(|(target, traffic)| {
        let customer = plan.customers.row_around(target).map(|row| row.customer.clone()).unwrap_or_default();
        let rule = ordered.get(&target).filter(|_| is_made).map(|it| Rule::recorded(it));
        Relieved { target, customer, traffic, rule, error: None }
    });
    Ok(Relief { link: link.into(), link_alert: share.fraction(), load, load_after, rows: rows.collect() })
}

/// What a link takes in. The newest seconds lack what its router holds back, so the newest that have settled may show more.
async fn present_bits(api: &Api, id: LinkId) -> Result<u64, Error> {
    let question =
        Question::rows(Breakdown { by: By::Interface, protocol: None, scope: Scope::Link(id), limit: 1 });
    let (latest, mut most) = (api.traffic.latest_epoch().await?, 0);
    for lag in LAGS {
        let (mut sum, mut is_settled) = (Volume::ZERO, true);
        for back in lag..lag + SECONDS.0 {
            let view = match api.traffic.ask(Period::Window(latest - back), &question).await {
                Err(Error::NotFound(_)) if lag > LAGS[0] => return Ok(most),
                view => view?,
            };
            sum += view.answer.covered.upper.volume().less(view.answer.covered.doubt.volume());
            is_settled &= view.status != Status::Open;
        }
        most = most.max(bits_on_link(sum) / SECONDS.0 as u64);
        if is_settled {
            break;
        }
    }
    Ok(most)
}
