//! Why an address is or is not blocked.

use std::net::IpAddr;

use axum::Json;
use axum::extract::{Path, State};
use floodwall_model::{ClassLimit, ClassSet, Level, Missing, Mitigation, Plan, Row, Time, Volume};
use floodwall_sketch::{By, Question, Scope};
use floodwall_wire::query::Status;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::customers::{Prefix, owner};
use super::present::some_of;
use super::problems;
use super::rule::{Live, Rate, Rule, Simulated, Stage, limit_name, limited};
use super::rules::{InForce, Suppression, in_force, show_alerts};
use crate::traffic::{Breakdown, Period, Report, View};
use crate::{Api, Error, schema};

/// An undisturbed window settles within this many seconds of its end.
const SETTLING_SECONDS: i64 = 4;

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[schema(value_type = String)]
    pub address: IpAddr,
    /// Whether some edge is known to carry a rule for it, or a part of one.
    pub blocked: bool,
    /// Why, in words.
    pub verdict: String,
    pub owner: Prefix,
    /// The second that `targets` describe, and its status. Null if no recent second can be had.
    pub epoch: Option<i64>,
    #[schema(value_type = Option<String>)]
    pub status: Option<Status>,
    /// What that second lacks.
    #[schema(value_type = Vec<schema::Missing>)]
    pub missing: Vec<Missing>,
    /// What else bears on how soon a flood would be blocked.
    pub notes: Vec<String>,
    /// The address, its subnet and its row, and then the limits on parts of the address's traffic. Last comes its
    /// customer's total, if there is one, under the row's prefix.
    pub targets: Vec<Target>,
    /// The rules and alerts whose targets hold the address.
    pub rules: Vec<Rule>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Target {
    #[schema(value_type = String)]
    pub level: Level,
    #[schema(value_type = String)]
    pub target: IpNet,
    /// The limit's name in the customer file, without the unit: the level, a protocol or `syn`.
    pub name: String,
    pub limit: Rate,
    /// What has been counted, which includes the rows and targets nested in it. More may be missing.
    #[schema(value_type = Option<schema::Volume>)]
    pub seen: Option<Volume>,
    /// The same if nothing is missing, so that it is an upper end. Otherwise null.
    #[schema(value_type = Option<schema::Volume>)]
    pub at_most: Option<Volume>,
    /// `at_most` as a multiple of the limit.
    pub load: Option<f64>,
}

/// An address's owner, limits and present traffic, and why it is or is not blocked.
#[utoipa::path(get, path = "/explain/{address}", tag = "customers", params(("address" = String, Path)),
    responses((status = OK, body = Explanation)))]
pub(super) async fn explain(
    State(api): State<Api>,
    Path(address): Path<IpAddr>,
) -> Result<Json<Explanation>, Error> {
    let plan = api.plan()?;
    let row = owner(&plan, address).map_err(|error| with_unlisted_alert(&api, address, error))?;
    let limits = limits(row, address);
    let view =
        recent_second(&api, &Question::classes(limits.iter().map(|(_, target, _)| *target).collect())).await;
    let doubt = doubt(&api, &view).await;
    let view = view.ok();
    let targets = limits.iter().enumerate().map(|(index, &(level, target, limit))| {
        let by_class = view.as_ref().map(|view| &view.answer.classes[index]);
        let seen = by_class.map(|all| {
            limited(limit, &Vec::from_iter(all.iter().map(|(class, count)| (*class, count.volume()))))
        });
        let at_most = seen.filter(|_| doubt.is_none());
        let load = at_most.map(|second| limit.limit.load(second));
        Target {
            level,
            target,
            name: limit_name(level, limit),
            limit: limit.limit.into(),
            seen,
            at_most,
            load,
        }
    });
    let total = total(&api, row, view.as_ref(), doubt.is_none()).await;
    let targets: Vec<_> = targets.chain(total).collect();

    let (InForce { views, moment, paused, suppressions, .. }, _) =
        in_force(&api, |rule| rule.target().contains(&address), usize::MAX).await?;
    // What is wider than its row is about another row's traffic.
    let is_own = |target: &IpNet| row.prefix.contains(target) && target.contains(&address);
    let takes = |rule: &floodwall_rules::Rule| {
        let untouched = floodwall_rules::policy::untouched(&rule.filter);
        rule.target().contains(&address) && !untouched.iter().any(|range| range.contains(&address))
    };
    let holding = views.iter().filter(|view| takes(&view.rule) || is_own(&view.rule.target()));
    let changed = holding.clone().filter(|view| view.rule.version > view.rule.first_version);
    let changed = changed.map(|view| view.rule.target()).collect();
    let in_part = api.controller.glance(|decider, context| {
        let each = holding.clone().map(|view| decider.dropped_in_part(view.rule.target(), address, context));
        each.fold(ClassSet::NONE, |all, more| all | more)
    });
    let mut rules: Vec<_> =
        holding.map(|view| as_at(address, moment.rule(view, &api.attacks), &view.rule.filter)).collect();
    let around = std::iter::successors(Some(IpNet::from(address)), IpNet::supernet).take_while(is_own);
    let (alerts, lingering) = api.controller.peek(|ledger| {
        let ended = ledger.history().find(|rule| !rule.is_alert() && takes(rule));
        (
            Vec::from_iter(around.filter_map(|net| ledger.alert(net).cloned())),
            ended.and_then(|rule| moment.lingering(rule)),
        )
    });
    rules.extend(show_alerts(&api, &alerts).await);
    let suppressed = suppressions.into_iter().find(|suppression| is_own(&suppression.target));
    let facts = Facts {
        address,
        rules,
        changed,
        in_part: in_part.unwrap_or_default(),
        suppressed,
        paused,
        doubt,
        now: api.controller.now(),
    };
    let (blocked, verdict) = match (facts.blocking(), lingering) {
        (Some((false, verdict)), Some(why)) => {
            (false, format!("{verdict}; an earlier rule has ended, but {why}"))
        }
        (Some(answer), _) => answer,
        (None, Some(why)) => (false, format!("perhaps still blocked: its rule has ended, but {why}")),
        (None, None) => (false, format!("not blocked: {}", facts.excuse(&plan, row.alert_only, &targets))),
    };
    let outbound = Vec::from_iter(api.controller.peek(|ledger| ledger.sighting(address.into()).cloned()));
    let verdict =
        verdict + if outbound.is_empty() { "" } else { "; it has an alert for a flood that it sends" };
    let outbound = show_alerts(&api, &outbound).await;
    Ok(Json(Explanation {
        address,
        blocked,
        verdict,
        owner: Prefix::for_target(row, address.into(), &plan),
        epoch: view.as_ref().map(|view| view.period.epoch()),
        status: view.as_ref().map(|view| view.status),
        missing: view.map(|view| view.missing).unwrap_or_default(),
        notes: [notes(row, super::cluster::sparsest_rate(&api).await), slack_note(&api).await].concat(),
        targets,
        rules: [facts.rules, outbound].concat(),
    }))
}

/// Adds to the answer for an address that no row owns, if its subnet is flooded.
fn with_unlisted_alert(api: &Api, address: IpAddr, error: Error) -> Error {
    let mut around = std::iter::successors(Some(IpNet::from(address)), IpNet::supernet);
    match api.controller.peek(|ledger| around.find_map(|net| ledger.sighting(net).cloned())) {
        Some(alert) => {
            Error::NotFound(format!("{error}; a flood to {} has alert {}", alert.target(), alert.id()))
        }
        None => error,
    }
}

/// The customer's total in the second that `view` is of.
async fn total(api: &Api, row: &Row, view: Option<&View>, is_whole: bool) -> Option<Target> {
    let (limit, level) = (row.limits.total()?, Level::Customer);
    let question = Question::rows(Breakdown {
        by: By::Customer,
        protocol: None,
        scope: Scope::Customer(row.customer.clone()),
        limit: 1,
    });
    let view = match view {
        Some(view) => api.traffic.ask(view.period, &question).await.ok(),
        None => None,
    };
    let is_whole = is_whole && view.as_ref().is_some_and(|view| view.status == Status::Complete);
    let rows = view.map(|view| Report::of_rows(view, api.traffic.now()).rows);
    let seen: Option<Volume> = rows.map(|rows| rows.iter().map(|row| row.count().volume()).sum());
    let (name, at_most) =
        (limit_name(level, ClassLimit { classes: ClassSet::ALL, limit }), seen.filter(|_| is_whole));
    let load = at_most.map(|second| limit.load(second));
    Some(Target { level, target: row.prefix, name, limit: limit.into(), seen, at_most, load })
}

async fn slack_note(api: &Api) -> Vec<String> {
    let Json(heard) = super::cluster::exporters(State(api.clone())).await;
    let cost = crate::slack::cost(heard.exporters.iter().map(|one| &one.health));
    Vec::from_iter(cost.map(|cost| format!("The {cost}.")))
}

fn notes(row: &Row, sampling_rate: Option<u32>) -> Vec<String> {
    let built_in = floodwall_config::built_in_limits(&row.limits);
    let unchosen = (!built_in.is_empty()).then(|| {
        format!("Nobody chose {}, so a flood over those only raises an alert.", built_in.join(", "))
    });
    let slow = sampling_rate.into_iter().flat_map(|rate| crate::advice::slow_limits(row, rate));
    unchosen.into_iter().chain(slow.map(|slow| format!("{slow}."))).collect()
}

fn limits(row: &Row, address: IpAddr) -> Vec<(Level, IpNet, ClassLimit)> {
    let overall = Level::ALL.map(|level| {
        let target = row.target(level, address);
        (level, target, ClassLimit { classes: ClassSet::ALL, limit: row.limit(target) })
    });
    let mut limits = Vec::from(overall);
    limits.dedup_by_key(|(_, target, _)| *target);
    limits.extend(row.limits.by_class.iter().map(|limit| (Level::Host, address.into(), *limit)));
    limits
}

/// An open second reads low. So this is the newest recent second that has settled or is known to lack something, or
/// else the fullest.
async fn recent_second(api: &Api, question: &Question) -> Result<View, Error> {
    let latest = api.traffic.latest_epoch().await?;
    let mut view = api.traffic.ask(Period::Window(latest), question).await?;
    for epoch in (latest - SETTLING_SECONDS..latest).rev() {
        if view.status != Status::Open || !view.missing.is_empty() {
            break;
        }
        let Ok(earlier) = api.traffic.ask(Period::Window(epoch), question).await else { break };
        view = earlier;
    }
    Ok(view)
}

/// Why the present traffic may be more than `view` shows.
async fn doubt(api: &Api, view: &Result<View, Error>) -> Option<String> {
    let view = match view {
        Ok(view) => view,
        Err(error) => return Some(error.to_string()),
    };
    // A fault shows in the cluster's health before it shows in a settled window.
    let hiding = problems::now(api).await.into_iter().filter(|problem| problem.hides_traffic);
    let mut reasons: Vec<_> = hiding.flat_map(|problem| problem.faults).collect();
    if reasons.is_empty() {
        reasons.extend(
            view.missing.iter().map(|one| format!("{} is missing from the count ({})", one.name, one.reason)),
        );
    }
    let age = api.controller.now().epoch() - view.period.epoch();
    match view.status {
        _ if !reasons.is_empty() => Some(some_of(&reasons)),
        _ if age > 2 * SETTLING_SECONDS => Some(format!("the newest count is {age} s old")),
        Status::Complete => None,
        Status::Open | Status::Partial => Some("some routers have yet to export the last few seconds".into()),
    }
}

/// A rule with just the matches that act at an address, which may lie in a row that only some of its orders reach.
fn as_at(address: IpAddr, rule: Rule, filter: &floodwall_model::Filter) -> Rule {
    let Some(reach) = filter.reach().filter(|it| it.prefixes.iter().any(|row| row.contains(&address))) else {
        return rule;
    };
    let matches = reach.matches.iter().copied().map(Into::into).collect();
    Rule {
        matches,
        matches_text: floodwall_config::words::matches(&reach.matches),
        mitigation: Mitigation::Filter,
        ..rule
    }
}

/// What a rule does, which edges lack it, and how it fares.
fn describe(rule: &Rule, live: &Live) -> String {
    let how = match rule.mitigation {
        Mitigation::Filter => format!("which matches {}", rule.matches()),
        Mitigation::Divert => "which diverts it to a scrubbing centre".into(),
        Mitigation::Blackhole => "a blackhole that drops all of its traffic".into(),
    };
    let lacking = match [live.edges_total, live.edges_unreachable, live.edges_installed] {
        [Some(all), Some(away), Some(with)] if all > away + with => {
            format!("; {} of {all} edges lack it", all - away - with)
        }
        _ => String::new(),
    };
    let outlook = match &live.held {
        Some(held) => format!("it stays because {held}"),
        None => {
            format!("it has been quiet for {} of {} s", live.quiet_seconds, live.hold_seconds.unwrap_or(0))
        }
    };
    let simulated = match rule.simulated {
        Some(Simulated::All) => "; every edge is simulated, and drops nothing",
        Some(Simulated::Some) => "; some edges are or were simulated",
        None => "",
    };
    format!("rule {} on {}, {how}{lacking}{simulated}; {outlook}", rule.id, rule.target)
}

struct Facts {
    address: IpAddr,
    rules: Vec<Rule>,
    /// The targets of the rules that have changed. An edge that lacks such a rule may still have its earlier filter.
    changed: Vec<IpNet>,
    /// What some edge drops by a part of a filter.
    in_part: ClassSet,
    suppressed: Option<Suppression>,
    paused: bool,
    doubt: Option<String>,
    now: Time,
}

impl Facts {
    /// Whether an edge carries a rule for the address, and the verdict. Each rule is named, since they can match
    /// different traffic. `None` if there is no rule.
    fn blocking(&self) -> Option<(bool, String)> {
        let applies = |rule: &&Rule| {
            let is_spared = rule.except.iter().any(|range| range.contains(&self.address));
            matches!(rule.state, Stage::Pending | Stage::Installed) && !rule.lifted && !is_spared
        };
        let rules = self.rules.iter().filter(applies).filter_map(|rule| Some((rule, rule.live.as_ref()?)));
        let mut rules: Vec<_> = rules.collect();
        rules.sort_by_key(|(rule, live)| {
            let is_blackhole = rule.mitigation == Mitigation::Blackhole;
            std::cmp::Reverse((live.edges_installed > Some(0), is_blackhole, rule.target.prefix_len()))
        });
        let (_, first) = rules.first()?;
        let (installed, unreachable) = (first.edges_installed?, first.edges_unreachable?);
        let has_changed = rules.iter().any(|(rule, _)| self.changed.contains(&rule.target));
        let protocols = Vec::from_iter(self.in_part.protocols().map(|it| it.name())).join(",");
        let partly = format!("blocked in part ({protocols})");
        let state = match (installed, unreachable) {
            (0, _) if !self.in_part.is_empty() => &partly,
            (0, 0) if has_changed => "perhaps blocked by an earlier filter, and not yet",
            (0, 0) => "not yet blocked",
            (0, _) => "perhaps blocked",
            _ => "blocked",
        };
        let unknown = match unreachable {
            0 => String::new(),
            count => format!(
                "; {count} of {} edges cannot be reached, and what they drop is unknown",
                first.edges_total?
            ),
        };
        let each = Vec::from_iter(rules.iter().map(|(rule, live)| describe(rule, live)));
        Some((
            installed > 0 || !self.in_part.is_empty(),
            format!("{state} by {}{unknown}", each.join("; there is also ")),
        ))
    }

    fn excuse(&self, plan: &Plan, alert_only: bool, targets: &[Target]) -> String {
        if let Some(range) = plan.policy.never_block.iter().find(|range| range.contains(&self.address)) {
            format!("{range} is on the never-block list")
        } else if let Some(Suppression { target, until }) = self.suppressed {
            format!(
                "an operator suppressed blocking of {target} for another {} s",
                until.ms_since(self.now) / 1000
            )
        } else if let Some(alert) = self.rules.iter().find(|rule| rule.state == Stage::Alert) {
            let has_passed =
                alert.live.as_ref().is_some_and(|live| live.seen_complete && live.load < Some(1.0));
            let why = alert.reason.as_deref().unwrap_or_default();
            format!("{} {} flooded, but {why}", alert.target, if has_passed { "was" } else { "is" })
        } else if let Some(rule) = self.rules.iter().find(|rule| rule.lifted) {
            format!("the filter of rule {} is lifted, to see whether its flood goes on", rule.id)
        } else if alert_only || plan.policy.alert_only {
            format!("{}, and a flood would only raise an alert: alert-only is set", self.traffic(targets))
        } else if self.paused {
            format!("{}, and a flood would only raise an alert: blocking is paused", self.traffic(targets))
        } else {
            self.traffic(targets)
        }
    }

    fn traffic(&self, targets: &[Target]) -> String {
        let loads = targets.iter().filter_map(|target| Some((target.load?, target)));
        match loads.max_by(|a, b| a.0.total_cmp(&b.0)) {
            None => format!(
                "whether it is flooded cannot be told, since {}",
                self.doubt.as_deref().unwrap_or_default()
            ),
            Some((load, _)) if load < 1.0 => {
                format!("its traffic is at most {:.0}% of a limit", (load * 100.0).ceil())
            }
            Some((_, Target { level: Level::Customer, .. })) => {
                "its customer may be over its total, for which only the fewest targets that bring it under get rules".into()
            }
            Some((_, Target { target, .. })) => format!(
                "{target} may be over its limit, but no crossing has been proved once narrower targets and trusted sources are left out"
            ),
        }
    }
}
