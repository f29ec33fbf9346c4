//! Why an address is or is not blocked.

use std::net::IpAddr;

use axum::Json;
use axum::extract::{Path, State};
use floodwall_model::{Level, Plan, Time, Volume};
use floodwall_rules::RuleView;
use floodwall_sketch::Question;
use floodwall_wire::query::Status;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::customers::{Prefix, owner};
use super::rule::{Rate, Rule};
use crate::traffic::Period;
use crate::{Api, Error, schema};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[schema(value_type = String)]
    pub address: IpAddr,
    pub blocked: bool,
    /// Why, in words.
    pub verdict: String,
    pub owner: Prefix,
    /// The second that `targets` describe, and its status. Null if no recent second can be had.
    pub epoch: Option<i64>,
    #[schema(value_type = Option<String>)]
    pub status: Option<Status>,
    /// The address, its subnet and its row.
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
    pub limit: Rate,
    /// An upper end, which includes the rows and targets nested in it.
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
    let row = owner(&plan, address)?;
    // The latest second is still filling, so the one before it is shown.
    let levels = [Level::Host, Level::Subnet, Level::Prefix];
    let question = Question::counts(levels.map(|level| row.target(level, address)), None);
    let view =
        async { api.traffic.ask(Period::Window(api.traffic.latest_epoch().await? - 1), &question).await };
    let view = view.await.ok();
    let mut targets: Vec<_> = levels
        .map(|level| {
            let target = row.target(level, address);
            let at_most = view
                .as_ref()
                .and_then(|view| view.answer.counts[level as usize])
                .map(|count| count.upper.volume());
            let limit = row.limit(target);
            Target {
                level,
                target,
                limit: limit.into(),
                at_most,
                load: at_most.map(|second| limit.load(second)),
            }
        })
        .into();
    targets.dedup_by_key(|target| target.target);

    let read = api.controller.read(|decider, context| Facts {
        views: (decider.rules(context).into_iter().chain(decider.alerts(context)))
            .filter(|view| view.rule.target().contains(&address))
            .collect(),
        suppressed: context.ledger.suppressions(context.now).find(|(target, _)| target.contains(&address)),
        paused: context.ledger.is_paused(),
        now: context.now,
    });
    let facts = read.await?;
    let (blocked, verdict) = match facts.blocking(address) {
        Some(verdict) => (true, verdict),
        None => (false, format!("not blocked: {}", facts.excuse(address, &plan, row.alert_only, &targets))),
    };
    Ok(Json(Explanation {
        address,
        blocked,
        verdict,
        owner: Prefix::new(row, &plan),
        epoch: view.as_ref().map(|view| view.period.epoch()),
        status: view.as_ref().map(|view| view.status),
        targets,
        rules: facts.views.into_iter().map(Rule::from).collect(),
    }))
}

struct Facts {
    views: Vec<RuleView>,
    suppressed: Option<(IpNet, Time)>,
    paused: bool,
    now: Time,
}

impl Facts {
    fn blocking(&self, address: IpAddr) -> Option<String> {
        let applies = |view: &&RuleView| {
            let spared = view.rule.filter.except.iter().any(|range| range.contains(&address));
            !view.rule.is_alert() && view.rule.ending.is_none() && !view.rule.is_lifted() && !spared
        };
        let view = self.views.iter().filter(applies).max_by_key(|view| view.rule.target().prefix_len())?;
        let outlook = match (&view.held, view.rule.hold_seconds) {
            (Some(held), _) => format!("it stays because {held}"),
            (None, hold) => {
                format!("it has been quiet for {} of {} s", view.quiet_seconds, hold.unwrap_or(0))
            }
        };
        Some(format!("blocked by rule {} on {}; {outlook}", view.rule.id(), view.rule.target()))
    }

    fn excuse(&self, address: IpAddr, plan: &Plan, alert_only: bool, targets: &[Target]) -> String {
        let busiest = targets.iter().filter_map(|target| Some((target.load?, target.target)));
        if let Some(range) = plan.policy.never_block.iter().find(|range| range.contains(&address)) {
            format!("{range} is on the never-block list")
        } else if let Some((target, until)) = self.suppressed {
            format!(
                "an operator suppressed blocking of {target} for another {} s",
                until.ms_since(self.now) / 1000
            )
        } else if let Some(alert) = self.views.iter().find(|view| view.rule.is_alert()) {
            let why = Rule::recorded(&alert.rule).reason.unwrap_or_default();
            format!("{} is flooded, but {why}", alert.rule.target())
        } else if let Some(view) = self.views.iter().find(|view| view.rule.is_lifted()) {
            format!("the filter of rule {} is lifted, to see whether its flood goes on", view.rule.id())
        } else if alert_only || plan.policy.alert_only {
            "no flood is seen, and one would only raise an alert: alert-only is set".into()
        } else if self.paused {
            "no flood is seen, and one would only raise an alert: blocking is paused".into()
        } else {
            match busiest.max_by(|a, b| a.0.total_cmp(&b.0)) {
                None => "no crossing has been proved, and its present traffic cannot be had".into(),
                Some((load, _)) if load < 1.0 => {
                    format!("its traffic is at most {:.0}% of a limit", (load * 100.0).ceil())
                }
                Some((_, target)) => format!(
                    "{target} may be over its limit, but no crossing has been proved once narrower targets and trusted sources are left out"
                ),
            }
        }
    }
}
