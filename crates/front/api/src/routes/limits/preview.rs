//! What proposed files would have blocked in the saved period, and what they would block now.
//!
//! It goes by whole seconds, and does not apply the test of chance. So it names traffic that only just crosses a
//! limit. Saved peaks are of all protocols together, so limits such as `syn_pps` are tried only on the present.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use floodwall_model::{Class, Count, Customers, Epoch, Level, Limit, Plan, Row, RowId, Volume};
use floodwall_rules::policy;
use floodwall_sketch::{By, Question, Scope};
use floodwall_wire::query::Status;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{Peaks, Period, Reader, rows_with_exempt_traffic};
use crate::offload::offload;
use crate::routes::plans::texts::InForce;
use crate::routes::rule::limited;
use crate::routes::{json, most, network};
use crate::traffic::{self, Breakdown, Report};
use crate::{Api, Error, schema};

/// An open second reads low. So the present is the first that has settled of these, counted back from the latest.
const SECONDS_AGO: [i64; 8] = [3, 4, 6, 12, 20, 35, 70, 100];
/// With prompt routers, a second has settled by this age.
const PROMPT_SECONDS: i64 = 6;
const MOST_SUBNETS: usize = 10_000;
const ALERT_ONLY: &str = "the row is alert-only";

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
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Finding {
    pub customer: String,
    /// The target. Where that is not known, the row or the subnet that holds it.
    #[schema(value_type = String)]
    pub target: IpNet,
    #[schema(value_type = String)]
    pub level: Level,
    /// The busiest second. For a host it is an upper bound.
    #[schema(value_type = schema::Volume)]
    pub peak: Volume,
    #[schema(value_type = Object)]
    pub limit: Limit,
    /// Why it would only raise an alert. Null if it would be blocked.
    pub alert: Option<String>,
    /// In how many slices it was over the limit, and the starts of the first and the last.
    pub slices: usize,
    pub first: Epoch,
    pub last: Epoch,
}

impl Finding {
    /// `target` stands for any of the row's targets at its level.
    fn judge(row: &Row, level: Level, target: IpNet, peak: Volume, at: Epoch) -> Option<Self> {
        let (limit, alert) = match (row.chosen_limit(target), row.limit(target)) {
            (chosen, _) if chosen.load(peak) > 1.0 => (chosen, row.alert_only.then_some(ALERT_ONLY)),
            (_, limit) if limit.load(peak) > 1.0 => (limit, Some("nobody chose this limit")),
            _ => return None,
        };
        Some(Self::once(row, level, target, (peak, limit), alert, at))
    }

    /// The first of its row's limits by protocol that a host is over.
    fn judge_classes(row: &Row, target: IpNet, by_class: &[(Class, Count)], at: Epoch) -> Option<Self> {
        let by_class = Vec::from_iter(by_class.iter().map(|(class, count)| (*class, count.volume())));
        let mut peaks = row.limits.by_class.iter().map(|it| (it.limit, limited(*it, &by_class)));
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
        Self { customer, target, level, peak, limit, alert, slices: 1, first: at, last: at }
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
        let blocks = findings.partition_point(|finding| finding.alert.is_none());
        let alerts = findings.len() - blocks;
        findings.truncate(most);
        Self { blocks, alerts, findings }
    }
}

struct Replay {
    plan: Arc<Plan>,
    /// By row, level, and whether it is only an alert.
    found: BTreeMap<(RowId, Level, bool), Finding>,
}

impl Reader for Replay {
    fn customers(&self) -> &Customers {
        &self.plan.customers
    }

    /// A flood gets the narrowest target that may be blocked.
    fn handle_peaks(&mut self, id: RowId, slice: &Range<Epoch>, peaks: Peaks) {
        let row = self.plan.customers.row(id);
        let over = Level::ALL.into_iter().zip(peaks).filter_map(|(level, peak)| {
            let mut finding =
                Finding::judge(row, level, row.target(level, row.prefix.addr()), peak, slice.start)?;
            finding.target = row.prefix;
            let is_spared = self.plan.policy.never_block.iter().any(|net| net.contains(&row.prefix));
            Some(if is_spared || level == Level::Prefix { finding.under_policy(&self.plan) } else { finding })
        });
        let Some(new) = over.min_by_key(|finding| finding.alert.is_some()) else { return };
        let (peak, key) = (new.peak, (id, new.level, new.alert.is_some()));
        let held = self.found.entry(key).or_insert(Finding { slices: 0, ..new });
        (held.peak, held.slices, held.last) = (held.peak.zip(peak, u64::max), held.slices + 1, slice.start);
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
            Ok((blind_spots(&plan, &in_force.plan), Arc::new(plan)))
        });
        let (mut warnings, plan) = api.plan_lane.run(read).await?;
        let now = present(&api, &plan, &mut warnings).await?;
        let (replay, saved) = period.read(&api, Replay { plan, found: BTreeMap::new() }).await?;
        warnings.extend(saved.warnings(&replay.plan.customers));
        let saved = saved.slices;
        warnings.extend(saved.is_empty().then(|| "no traffic is saved in the period".into()));
        Ok(Preview {
            from: saved.first().copied(),
            to: period.epochs.end,
            slices: saved.len(),
            slice_seconds: period.slice_seconds,
            warnings,
            past: Findings::new(replay.found.into_values().collect(), most),
            now: Findings::new(now, most),
        })
    };
    lane.run(work).await.map(Json)
}

fn blind_spots(plan: &Plan, in_force: &Plan) -> Vec<String> {
    let rows = || plan.customers.rows().iter();
    let is_new =
        |row: &&Row| in_force.customers.inside(row.prefix).next().is_none_or(|old| old.prefix != row.prefix);
    let counts = [
        (rows().filter(is_new).count(), "are new, and have no saved traffic to try"),
        (
            rows().filter(|row| !row.limits.by_class.is_empty()).count(),
            "have limits by protocol, which are tried only on the present second",
        ),
        (
            rows_with_exempt_traffic(plan).len(),
            "may be listed for traffic from trusted sources or to never-block addresses, which is not blocked",
        ),
    ];
    counts
        .into_iter()
        .filter(|(count, _)| *count > 0)
        .map(|(count, what)| format!("{count} row(s) {what}"))
        .collect()
}

/// How many seconds before the latest the present is, and a warning if that is a poor stand-in.
async fn settled_age<F: Future<Output = bool>>(has_settled: impl Fn(i64) -> F) -> (i64, Option<String>) {
    for age in SECONDS_AGO {
        if has_settled(age).await {
            let warning = || format!("routers export late, so the present is the traffic of {age} s ago");
            return (age, (age > PROMPT_SECONDS).then(warning));
        }
    }
    (
        SECONDS_AGO[0],
        Some("routers have yet to export the present second, so more may be over a limit now".into()),
    )
}

/// Rows' counts, with those of rows that are gone added to the row around them.
fn under_new_rows(rows: &[traffic::Row], plan: &Plan) -> Vec<traffic::Row> {
    let mut sums = BTreeMap::<IpNet, Count>::new();
    for row in rows {
        if let Some(id) = network(&row.key).ok().and_then(|prefix| plan.customers.covering(prefix)) {
            *sums.entry(plan.customers.row(id).prefix).or_default() += row.count();
        }
    }
    sums.into_iter().map(|(prefix, count)| (prefix.to_string(), count).into()).collect()
}

/// One second's traffic under a proposed plan.
struct Second {
    plan: Arc<Plan>,
    epoch: Epoch,
    /// In the order of `Level::ALL`. A subnet's count holds the rows inside it, and a row's does not.
    counts: [Vec<traffic::Row>; 3],
}

impl Second {
    fn volumes(&self, level: Level) -> impl Iterator<Item = (IpNet, Volume)> {
        let counts = self.counts[level as usize].iter();
        counts.filter_map(|count| Some((network(&count.key).ok()?, count.count().volume())))
    }

    /// Adds a level's findings to those of the narrower levels.
    fn judge(&self, level: Level, mut found: Vec<Finding>) -> Vec<Finding> {
        let Plan { customers, policy, .. } = &*self.plan;
        let is_spared = |host: &IpNet| policy.never_block.iter().any(|range| range.contains(host));
        // Each has its traffic, and whether that is sure to count towards no wider block.
        let mut narrower =
            BTreeMap::from_iter(found.iter().map(|it| (it.target, (it.peak, it.alert.is_none()))));
        let spared = self.volumes(Level::Host).filter(|(host, _)| level != Level::Host && is_spared(host));
        narrower.extend(spared.map(|(host, volume)| (host, (volume, true))));
        let rows = BTreeMap::from_iter(self.volumes(Level::Prefix).take_while(|_| level == Level::Subnet));
        found.extend(self.volumes(level).filter_map(|(target, volume)| {
            let row = customers.row_around(target).filter(|_| !narrower.contains_key(&target))?;
            let nested = within(&rows, target).filter(|(inner, _)| **inner != target);
            let volume = volume.zip(nested.map(|(_, volume)| *volume).sum(), u64::saturating_sub);
            let less = |sure_only: bool| {
                let gone = within(&narrower, target).filter(|(inner, (_, is_sure))| {
                    (*is_sure || !sure_only) && customers.covering(**inner) == customers.covering(target)
                });
                let own = volume.zip(gone.map(|(_, (peak, _))| *peak).sum(), u64::saturating_sub);
                Some(Finding::judge(row, level, target, own, self.epoch)?.under_policy(&self.plan))
            };
            less(true).filter(|finding| finding.alert.is_none()).or_else(|| less(false))
        }));
        found
    }
}

fn within<T>(networks: &BTreeMap<IpNet, T>, target: IpNet) -> impl Iterator<Item = (&IpNet, &T)> {
    networks.range(target..).take_while(move |(inner, _)| target.contains(*inner))
}

/// Judges a recent second's hosts, then its subnets and rows, each less what is blocked inside it.
async fn present(api: &Api, plan: &Arc<Plan>, warnings: &mut Vec<String>) -> Result<Vec<Finding>, Error> {
    let latest = api.traffic.latest_epoch().await?;
    let has_settled = |age| async move {
        let view = api.traffic.ask(traffic::Period::Window(latest - age), &Question::default()).await;
        view.is_ok_and(|view| view.status != Status::Open)
    };
    let (age, warning) = settled_age(has_settled).await;
    warnings.extend(warning);
    let epoch = latest - age;
    let report_by = |by| async move {
        let question = Question::rows(Breakdown { by, protocol: None, scope: Scope::All, limit: usize::MAX });
        let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await;
        view.map(|view| Report::of_rows(view, api.traffic.now()))
    };
    let Report { rows: hosts, missing, .. } = report_by(By::Host).await?;
    if !missing.is_empty() {
        warnings.push("the present second lacks some records, so more may be over a limit now".into());
    }
    let (subnets, rows) = (report_by(By::Subnet).await?.rows, report_by(By::Prefix).await?.rows);
    let shared = plan.clone();
    let rows = offload(move || under_new_rows(&rows, &shared)).await;
    let (second, mut found) =
        (Arc::new(Second { plan: plan.clone(), epoch, counts: [hosts, subnets, rows] }), Vec::new());
    for level in Level::ALL {
        let hosts = second.volumes(Level::Host).take_while(|_| level == Level::Host);
        let (mut hosts, second) = (BTreeSet::from_iter(hosts.map(|(host, _)| host)), second.clone());
        found = offload(move || second.judge(level, found)).await;
        found.iter().filter(|it| it.alert.is_none()).for_each(|it| _ = hosts.remove(&it.target));
        found.extend(over_limits_by_protocol(api, plan, epoch, hosts.into_iter().collect()).await?);
    }
    let targets = found.iter().map(|finding| finding.target).collect();
    let busy =
        offload(move || busy_subnets(&second.plan, &second.counts[Level::Subnet as usize], &targets)).await;
    if busy.len() > MOST_SUBNETS {
        warnings.push(format!("only the {MOST_SUBNETS} busiest subnets are searched for light hosts now"));
    }
    // A window lists only the hosts that are heavy in the whole network. The others share one upper bound in each subnet.
    let question = Question::counts(busy.iter().take(MOST_SUBNETS).map(|subnet| subnet.addr().into()), None);
    let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await?;
    let mut by_protocol =
        over_limits_by_protocol(api, plan, epoch, busy[..busy.len().min(MOST_SUBNETS)].into()).await?;
    by_protocol.sort_by_key(|finding| finding.target);
    found.extend(busy.iter().zip(&view.answer.counts).filter_map(|(subnet, bounds)| {
        by_protocol.binary_search_by_key(subnet, |finding| finding.target).err()?;
        let row = plan.customers.row_around(*subnet)?;
        let finding =
            Finding::judge(row, Level::Host, subnet.addr().into(), (*bounds)?.upper.volume(), epoch)?;
        Some(Finding { target: *subnet, ..finding }.under_policy(plan))
    }));
    found.extend(by_protocol);
    Ok(found)
}

/// Judges each target's first address by its row's limits by protocol.
async fn over_limits_by_protocol(
    api: &Api,
    plan: &Plan,
    epoch: Epoch,
    targets: Vec<IpNet>,
) -> Result<Vec<Finding>, Error> {
    let with_row = |target| Some((target, plan.customers.row_around(target)?));
    let limited = Vec::from_iter(
        targets.into_iter().filter_map(with_row).filter(|(_, row)| !row.limits.by_class.is_empty()),
    );
    if limited.is_empty() {
        return Ok(Vec::new());
    }
    let question = Question::classes(limited.iter().map(|(target, _)| target.addr().into()).collect());
    let view = api.traffic.ask(traffic::Period::Window(epoch), &question).await?;
    let judged = limited.into_iter().zip(view.answer.classes).filter_map(|((target, row), by_class)| {
        Some(Finding::judge_classes(row, target, &by_class, epoch)?.under_policy(plan))
    });
    Ok(judged.collect())
}

/// The subnets that carry enough for one host to be over its limit, and in which nothing has been found.
fn busy_subnets(plan: &Plan, subnets: &[traffic::Row], found: &BTreeSet<IpNet>) -> Vec<IpNet> {
    let busy = subnets.iter().filter_map(|count| {
        let subnet = network(&count.key).ok()?;
        let row = plan.customers.row_around(subnet)?;
        let is_found = found.range(subnet..).next().is_some_and(|first| subnet.contains(first));
        (!is_found && row.limits.tightest_for_host().load(count.count().volume()) > 1.0).then_some(subnet)
    });
    busy.collect()
}

#[cfg(test)]
mod tests {
    use floodwall_config::{LimitTable, SourceFile, parse_customers};
    use floodwall_model::Policy;

    use super::*;

    /// Saved peaks are of all protocols together.
    #[test]
    #[should_panic(expected = "not tried")]
    fn known_issue_saved_udp_traffic_is_tried_against_a_limit_on_udp() {
        let text = "customer,prefix,host_pps,udp_pps\nacme,10.0.0.0/24,1M,100k".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let (customers, policy) =
            (parse_customers(&file, &LimitTable::default()).unwrap(), Policy::default());
        let plan = Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy });
        let mut replay = Replay { plan, found: BTreeMap::new() };
        replay.handle_peaks(0, &(0..60), [Volume { packets: 150_000, bytes: 0 }; 3]);
        assert_eq!(replay.found.len(), 1, "not tried");
    }

    #[test]
    fn a_subnet_is_judged_without_the_rows_and_the_never_block_hosts_inside_it() {
        let text = "customer,prefix,subnet_pps\nouter,10.0.0.0/22,300k\ninner,10.0.0.128/25,5M".into();
        let file = SourceFile { path: "customers.csv".into(), text };
        let customers = parse_customers(&file, &LimitTable::default()).unwrap();
        let policy = Policy { never_block: vec!["10.0.1.7/32".parse().unwrap()], ..Policy::default() };
        let plan = Arc::new(Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy });
        let count =
            |key: &str, packets| traffic::Row::from((key.to_owned(), Count { packets, ..Count::ZERO }));
        for (own, blocks) in [(290_000, 0), (310_000, 2)] {
            let subnets = vec![count("10.0.0.0/24", 800_000 + own), count("10.0.1.0/24", 500_000 + own)];
            let counts = [vec![count("10.0.1.7", 500_000)], subnets, vec![count("10.0.0.128/25", 800_000)]];
            let second = Second { plan: plan.clone(), epoch: 0, counts };
            let found = second.judge(Level::Subnet, second.judge(Level::Host, Vec::new()));
            assert_eq!(Findings::new(found, 9).blocks, blocks);
        }
    }

    #[tokio::test]
    async fn the_present_is_a_settled_second_and_a_late_or_an_open_one_is_warned_of() {
        for (settles_at, expected) in [(2, (3, false)), (4, (4, false)), (17, (20, true)), (300, (3, true))] {
            let (age, warning) = settled_age(|age| std::future::ready(age >= settles_at)).await;
            assert_eq!((age, warning.is_some()), expected);
        }
    }
}
