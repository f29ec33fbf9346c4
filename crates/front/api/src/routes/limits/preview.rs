//! What proposed files would have blocked in the saved period, and what they would block now.
//!
//! It goes by whole seconds, and does not apply the test of chance. So it names traffic that only just crosses a limit.
//!
//! It has two sources. The account of an attack holds what detection judges, with what the edges dropped, so it says what is
//! surely over a limit, and what its drops may have put over one. The counts of all other traffic also hold trusted sources, so they can say only what may be. Where
//! the limits in force are no looser and raised no attack, it was not.

mod past;
mod present;
mod total;

use std::collections::BTreeSet;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use floodwall_model::{ClassSet, Epoch, Level, Limit, Plan, Row, RowId, Volume};
use floodwall_rules::policy;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use self::past::Replay;
use super::{Period, rows_with_exempt_traffic};
use crate::offload::offload;
use crate::routes::plans::texts::InForce;
use crate::routes::{json, most};
use crate::{Api, Error, schema};

const MAY_BE_EXEMPT: &str = "it may be from trusted sources or to never-block addresses";
const MAY_BE_NEIGHBOURS: &str = "the count of a light host may include its neighbours";
const MAY_BE_NARROWER: &str = "it may be the traffic of narrower targets that are over their own limits";
const MAY_BE_HIDDEN: &str =
    "the edges dropped traffic that was not exported, and their counters leave its size open";
/// What stands for drops that nobody counted. It is over every limit that is set.
const ANY_AMOUNT: Volume = Volume { packets: 1 << 48, bytes: 1 << 52 };
const WAS_PROVED: &str =
    "it was proved over this limit then, in packets or in bits, and the saved peaks lack that second";
const ALERT_ONLY: &str = "the row is alert-only";
const NOT_CHOSEN: &str = "nobody chose this limit";

/// Files to try. One that is left out is as in the plan in force.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Proposed {
    pub config: Option<String>,
    pub customers: Option<String>,
}

#[derive(Deserialize, IntoParams)]
pub(in crate::routes) struct PreviewQuery {
    /// A Unix second. By default a week before `to`.
    from: Option<Epoch>,
    /// By default the present.
    to: Option<Epoch>,
    /// The most findings in each list: 100 by default, and 0 for all.
    limit: Option<usize>,
}

/// The policy's `alert_only` is taken to be off.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Preview {
    /// The start of the first slice with saved traffic. Null if there is none.
    pub from: Option<Epoch>,
    pub to: Epoch,
    /// How many slices of the period have saved traffic, and how long each is.
    pub slices: usize,
    pub slice_seconds: i64,
    /// What the preview cannot tell.
    pub warnings: Vec<String>,
    pub past: Findings,
    pub now: Findings,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Findings {
    pub blocks: usize,
    pub alerts: usize,
    /// The blocks first, and among them those in the most slices. It may be shorter than the counts say.
    pub findings: Vec<Finding>,
    /// What the counts leave open, and is not counted above. It may be shorter than `doubts` says.
    #[serde(default)]
    pub doubted: Vec<Finding>,
    #[serde(default)]
    pub doubts: usize,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub customer: String,
    /// The target. Where that is not known, the row or the subnet that holds it. For a total, one of its rows.
    #[schema(value_type = String)]
    pub target: IpNet,
    #[schema(value_type = String)]
    pub level: Level,
    /// The least that the busiest second had. A light host's may include its neighbours.
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
    /// The most that it had. Null if that is not known.
    #[schema(value_type = Option<schema::Volume>)]
    pub peak_at_most: Option<Volume>,
    #[schema(value_type = crate::schema::Limit)]
    pub limit: Limit,
    /// Why it would only raise an alert. Null if it would be blocked.
    pub alert: Option<String>,
    /// For one of `doubted`, why it may not be over the limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// Why it is sure, where its `peak` does not show that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub note: Option<String>,
    /// How many slices its floods touched, and the starts of the first and the last.
    pub slices: usize,
    pub first: Epoch,
    pub last: Epoch,
}

impl Finding {
    /// `target` stands for any of the row's targets at its level.
    fn judge(row: &Row, level: Level, target: IpNet, peak: Volume, at: Epoch) -> Option<Self> {
        let (limit, alert) = match (row.chosen_limit(target), row.limit(target)) {
            (chosen, _) if chosen.load(peak) > 1.0 => (chosen, row.alert_only.then_some(ALERT_ONLY)),
            (_, limit) if limit.load(peak) > 1.0 => (limit, Some(NOT_CHOSEN)),
            _ => return None,
        };
        Some(Self::once(row, level, target, (peak, limit), alert, at))
    }

    /// The first of its row's limits by protocol that a host is over.
    fn judge_classes(row: &Row, target: IpNet, of: impl Fn(ClassSet) -> Volume, at: Epoch) -> Option<Self> {
        let mut peaks = row.limits.by_class.iter().map(|it| (it.limit, of(it.classes)));
        let (limit, peak) = peaks.find(|(limit, peak)| limit.load(*peak) > 1.0)?;
        let alert = row.alert_only.then_some(ALERT_ONLY);
        Some(Self::once(row, Level::Host, target, (peak, limit), alert, at))
    }

    fn once(
        row: &Row,
        level: Level,
        target: IpNet,
        (peak, limit): (Volume, Limit),
        alert: Option<&str>,
        at: Epoch,
    ) -> Self {
        let (customer, alert) = (row.customer.clone(), alert.map(String::from));
        let (peak_at_most, first, last) = (Some(peak), at, at);
        Self {
            customer,
            target,
            level,
            peak,
            peak_at_most,
            limit,
            alert,
            doubt: None,
            note: None,
            slices: 1,
            first,
            last,
        }
    }

    /// Whether it is a flood of its own, which its customer's total may leave out.
    fn is_over_chosen_limit(&self) -> bool {
        self.alert.as_deref() != Some(NOT_CHOSEN)
    }

    /// Whether a host is over its limit only if the doubt in its count, a thousandth of all traffic, is its own.
    fn rests_on_doubt(&self, total: Volume) -> bool {
        self.level == Level::Host && self.limit.load(self.peak.less(total.times(0.001))) <= 1.0
    }

    fn under_policy(mut self, plan: &Plan) -> Self {
        self.alert =
            self.alert.or_else(|| policy::permit(plan, self.target).err().map(|why| why.to_string()));
        self
    }
}

impl Findings {
    fn new(mut findings: Vec<Finding>, most: usize) -> Self {
        findings.sort_by_key(|it| (it.alert.is_some(), std::cmp::Reverse((it.slices, it.peak.bytes))));
        let mut doubted = Vec::from_iter(findings.extract_if(.., |finding| finding.doubt.is_some()));
        for sure in findings.iter_mut().filter(|it| it.limit.load(it.peak) <= 1.0) {
            sure.note = Some(WAS_PROVED.into());
        }
        let doubts = doubted.len();
        doubted.truncate(most);
        let blocks = findings.partition_point(|finding| finding.alert.is_none());
        let alerts = findings.len() - blocks;
        findings.truncate(most);
        Self { blocks, alerts, findings, doubted, doubts }
    }
}

/// A proposed plan, beside the one in force.
struct Trial {
    plan: Plan,
    in_force: Arc<Plan>,
    /// The proposed rows whose counts may hold traffic that detection leaves out.
    with_exempt: BTreeSet<RowId>,
    /// The customers with totals who would lose addresses.
    shrunk: BTreeSet<String>,
}

impl Trial {
    fn new(plan: Plan, in_force: Arc<Plan>) -> Self {
        let prefixes = [&plan, &*in_force].into_iter().flat_map(|it| it.customers.rows()).map(|it| it.prefix);
        let losers = prefixes.filter_map(|prefix| {
            let was = in_force.customers.row_around(prefix).filter(|was| was.limits.total().is_some())?;
            let is_lost = plan.customers.row_around(prefix).is_none_or(|row| row.customer != was.customer);
            is_lost.then(|| was.customer.clone())
        });
        Self { with_exempt: rows_with_exempt_traffic(&plan), shrunk: losers.collect(), plan, in_force }
    }

    fn is_spared(&self, target: IpNet) -> bool {
        self.plan.policy.never_block.iter().any(|range| range.contains(&target))
    }

    /// Whether any traffic that is over a limit of a proposed row is an attack under the plan in force too.
    fn is_no_stricter(&self, row: &Row) -> bool {
        self.all_limits(row, |new, old| new.tighter(old) == old)
    }

    /// The same for one level. A looser limit on a host leaves more for its subnet, and so is stricter there.
    fn is_no_stricter_at(&self, row: &Row, level: Level) -> bool {
        if level == Level::Host {
            self.is_no_stricter(row)
        } else {
            self.all_limits(row, |new, old| new == old)
        }
    }

    /// Records hold all that counts now, so they prove nothing where the proposal trusts more sources.
    fn doubt_newly_trusted(&self, mut findings: Vec<Finding>) -> Vec<Finding> {
        let (new, old) = (&self.plan.policy, &self.in_force.policy);
        let added = |new: &[IpNet], old: &[IpNet]| {
            &BTreeSet::from_iter(new.iter().copied()) - &old.iter().copied().collect()
        };
        let trusted = added(&new.trusted, &old.trusted);
        let families = BTreeSet::from_iter(trusted.iter().map(|it| it.addr().is_ipv4()));
        for Finding { target, doubt, .. } in &mut findings {
            if families.contains(&target.addr().is_ipv4()) {
                doubt.get_or_insert_with(|| MAY_BE_EXEMPT.into());
            }
        }
        findings
    }

    /// Whether a proposed row counts what it does now, and each of its own limits compares so with the one in force.
    fn all_limits(&self, row: &Row, compare: fn(Limit, Limit) -> bool) -> bool {
        let (new, old) = (&self.plan.policy, &self.in_force.policy);
        let Some(was) = self.in_force.customers.row_around(row.prefix).filter(|was| was.prefix == row.prefix)
        else {
            return false;
        };
        let on = |row: &Row, classes| {
            row.limits.by_class.iter().find(|it| it.classes == classes).map_or(Limit::NONE, |it| it.limit)
        };
        let by_class = row.limits.by_class.iter().chain(&was.limits.by_class);
        let by_class = by_class.map(|it| (on(row, it.classes), on(was, it.classes)));
        let mut limits =
            Level::ALL.map(|level| (row.limits.at(level), was.limits.at(level))).into_iter().chain(by_class);
        (&new.trusted, &new.never_block) == (&old.trusted, &old.never_block)
            && limits.all(|(new, old)| compare(new, old))
    }

    /// Whether neither a row's limits nor its customer's total are stricter.
    fn is_total_no_stricter(&self, row: &Row) -> bool {
        let was = self.in_force.customers.row_around(row.prefix).filter(|was| was.customer == row.customer);
        let totals = row.limits.total().zip(was.and_then(|was| was.limits.total()));
        totals.is_some_and(|(new, old)| new.tighter(old) == old) && self.is_no_stricter(row)
    }
}

/// What proposed files would have blocked in the saved period, and what they would block now. Nothing is changed.
#[utoipa::path(post, path = "/preview", tag = "limits", params(PreviewQuery), request_body = Option<Proposed>,
    responses((status = OK, body = Preview)))]
pub(in crate::routes) async fn preview(
    State(api): State<Api>,
    Query(query): Query<PreviewQuery>,
    body: Bytes,
) -> Result<Json<Preview>, Error> {
    let (period, most) = (Period::new(&api, query.from, query.to)?, most(query.limit));
    let lane = api.history_lane.clone();
    let work = async move {
        let in_force = InForce::read(&api).await?;
        let read = offload(move || {
            let Proposed { config, customers } =
                if body.is_empty() { Proposed::default() } else { json(&body)? };
            drop(body);
            let plan = in_force.with(config, customers)?.plan()?;
            Ok((blind_spots(&plan, &in_force.plan), Arc::new(Trial::new(plan, in_force.plan.clone()))))
        });
        let (mut warnings, trial) = api.plan_lane.run(read).await?;
        let now = present::judge(&api, &trial, &mut warnings).await?;
        let mut replay = Replay::new(trial.clone(), api.attacks.unwatched().await);
        let add = |record: &_| replay.handle_attack(record, &period);
        period.attacks(&api, add).await?;
        let (replay, saved) = period.read(&api, replay).await?;
        warnings.extend(saved.warnings(&trial.plan.customers));
        let saved = saved.slices;
        warnings.extend(saved.is_empty().then(|| "no traffic is saved in the period".into()));
        Ok(Preview {
            from: saved.first().copied(),
            to: period.epochs.end,
            slices: saved.len(),
            slice_seconds: period.slice_seconds,
            warnings,
            past: Findings::new(trial.doubt_newly_trusted(replay.into_findings()), most),
            now: Findings::new(trial.doubt_newly_trusted(now), most),
        })
    };
    lane.run(work).await.map(Json)
}

fn blind_spots(plan: &Plan, in_force: &Plan) -> Vec<String> {
    let rows = || plan.customers.rows().iter();
    let is_new =
        |row: &&Row| in_force.customers.inside(row.prefix).next().is_none_or(|old| old.prefix != row.prefix);
    let count = Some(rows().filter(is_new).count()).filter(|count| *count > 0);
    let new = count.map(|count| format!("{count} row(s) are new, and have no saved traffic to try"));
    let untried = (plan.policy.unlisted.is_some() || rows().any(|row| row.limits.outbound().is_some()))
        .then(|| "outbound and unlisted limits are not tried, since that traffic is not saved".into());
    new.into_iter().chain(untried).collect()
}
