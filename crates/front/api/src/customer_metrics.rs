//! `/metrics/customers`: each customer's traffic, for Prometheus.
//!
//! These are rates and not counters. No node adds a customer's traffic up over time, and a sum that skipped a gap would read as a lull.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::header;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use floodwall_model::{Count, Epoch};
use floodwall_node::http::{OPEN_METRICS, Scrapers, Shown};
use floodwall_sketch::{By, Question, Scope};
use floodwall_wire::query::Status;

use crate::cache::{Cache, Life};
use crate::offload::offload;
use crate::traffic::{Breakdown, Period, Report};
use crate::{Api, Error};

/// Rates are means over so many seconds, which is the manual's interval between scrapes.
const SECONDS: Epoch = 10;
/// How far before the latest second the last of those may lie. A second stays open until the slowest flow cache has reported on it.
const LAGS: [Epoch; 10] = [0, 1, 2, 4, 8, 15, 25, 40, 65, 100];
/// However many scrape, the replicas are asked no more often than this.
const SHARED_FOR: Life = Life::millis(2000, 2000);

type Page = Arc<Cache<(), Result<Bytes, Error>>>;

pub(crate) fn route() -> MethodRouter<Api> {
    let page: Page = Cache::new(1, 1).into();
    get(move |State(api), request| serve(api, page.clone(), request))
}

async fn serve(api: Api, page: Page, request: Parts) -> Response {
    let load = |_| {
        let api = api.clone();
        async move { (read(api).await, SHARED_FOR) }
    };
    // A proxy on this machine can send the same request as a local scraper, so that needs a token too.
    match api.gate.admit(&request.headers).await {
        Ok(Shown::All) => page
            .get(&(), load)
            .await
            .map(|text| ([(header::CONTENT_TYPE, OPEN_METRICS)], text))
            .into_response(),
        Ok(Shown::Only(_)) => crate::auth::unsure().into_response(),
        Err(refusal) => refusal,
    }
}

async fn read(api: Api) -> Result<Bytes, Error> {
    let (plan, latest) = (api.plan()?, api.traffic.latest_epoch().await?);
    let window = async |epoch, limit| {
        let question =
            Question::rows(Breakdown { by: By::Customer, protocol: None, scope: Scope::All, limit });
        api.traffic.ask(Period::Window(epoch), &question).await
    };
    let mut last = latest;
    for lag in LAGS {
        if window(latest - lag, 1).await.is_ok_and(|it| it.status != Status::Open) {
            last = latest - lag;
            break;
        }
    }
    let mut views = vec![window(last, usize::MAX).await?];
    for epoch in last + 1 - SECONDS..last {
        views.extend(window(epoch, usize::MAX).await.ok());
    }
    let mut rules = BTreeMap::<String, u64>::new();
    let is_current = api.controller.leader().is_some();
    api.controller
        .peek(|ledger| ledger.rules().for_each(|it| *rules.entry(it.customer.clone()).or_default() += 1));
    let now = api.traffic.now();
    let write = move || {
        let seconds = Vec::from_iter(views.into_iter().map(|view| Report::of_rows(view, now)));
        let names = plan.customers.rows().names();
        text(&seconds, names, is_current.then_some(&rules))
    };
    api.memory.keep(offload(write).await.into())
}

/// The latest of the `seconds` comes first. A customer whose traffic is not known is left out.
fn text<'a>(
    seconds: &'a [Report],
    names: impl Iterator<Item = &'a str>,
    rules: Option<&BTreeMap<String, u64>>,
) -> String {
    let mut sums = BTreeMap::<&str, Count>::new();
    for row in seconds.iter().flat_map(|it| &it.rows) {
        *sums.entry(&row.key).or_default() += row.count();
    }
    let is_complete =
        seconds.len() as Epoch == SECONDS && seconds.iter().all(|it| it.status == Status::Complete);
    let names = std::collections::BTreeSet::from_iter(names);
    for name in names.iter().filter(|_| is_complete) {
        sums.entry(name).or_default();
    }
    let mut text = String::new();
    let mut gauge = |name: &str, help: &str, values: &mut dyn Iterator<Item = (Option<&str>, f64)>| {
        _ = writeln!(text, "# HELP floodwall_{name} {help}\n# TYPE floodwall_{name} gauge");
        for (customer, value) in values {
            let escaped =
                customer.map(|it| it.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"));
            let label = escaped.map(|it| format!("{{customer=\"{it}\"}}")).unwrap_or_default();
            _ = writeln!(text, "floodwall_{name}{label} {value}");
        }
    };
    let rates = |of: fn(&Count) -> f64| {
        sums.iter().map(move |(name, sum)| (Some(*name), of(sum) / seconds.len() as f64))
    };
    let help = "The mean of ten seconds, as the routers export it.";
    gauge("customer_bits_per_second", help, &mut rates(|it| 8.0 * it.bytes as f64));
    gauge("customer_packets_per_second", help, &mut rates(|it| it.packets as f64));
    let mut counts =
        names.iter().filter_map(|name| Some((Some(*name), rules?.get(*name).map_or(0.0, |it| *it as f64))));
    gauge("customer_rules", "The rules in force. They are left out while there is no leader.", &mut counts);
    let help = "Whether all of those seconds are complete. If not, the rates may be low.";
    gauge("customers_complete", help, &mut [(None, f64::from(is_complete))].into_iter());
    let age = seconds[0].age_ms as f64 / 1000.0;
    gauge(
        "customers_age_seconds",
        "The time since the last of those seconds ended.",
        &mut [(None, age)].into_iter(),
    );
    text + "# EOF\n"
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    const NAME: &str = "a\"} 1\\ é";

    fn samples(missing: &[&str]) -> Vec<String> {
        let missing =
            Vec::from_iter(missing.iter().map(|kind| json!({ "kind": kind, "name": "", "reason": "" })));
        let second = |packets: u64| {
            let status = if missing.is_empty() { "complete" } else { "partial" };
            let row = json!({ "key": NAME, "records": 1, "packets": packets, "bytes": 100 * packets, "exact": true });
            let second = json!({
                "epoch": 0, "status": status, "missing": missing, "revised": false, "stale": false, "age_ms": 1500,
                "total": Count::ZERO, "rows": [row],
            });
            serde_json::from_value(second).unwrap()
        };
        let text = text(&Vec::from_iter((1..=10).map(second)), [NAME, "idle"].into_iter(), None);
        text.lines().filter_map(|it| Some(it.strip_prefix("floodwall_customer")?.into())).collect()
    }

    #[test]
    fn names_stay_text_and_only_traffic_that_is_known_is_called_zero() {
        let all = [
            r#"_bits_per_second{customer="a\"} 1\\ é"} 4400"#,
            r#"_bits_per_second{customer="idle"} 0"#,
            r#"_packets_per_second{customer="a\"} 1\\ é"} 5.5"#,
            r#"_packets_per_second{customer="idle"} 0"#,
            "s_complete 1",
            "s_age_seconds 1.5",
        ];
        assert_eq!(samples(&[]), all);
        assert_eq!(samples(&["exporter"]), [all[0], all[2], "s_complete 0", all[5]]);
    }
}
