//! Tells the simulated edges what their filters dropped.
//!
//! A flood is spread over all routers, so every edge drops its share of every one.

use floodwall_traffic::DropCounters;
use serde_json::{Value, json};

use crate::api::ask_each;
use crate::{Api, Node};

/// More would pass the limit on a request's size.
const DROPS_AT_ONCE: usize = 10_000;

/// How often so many edges are told. An edge that is told once a second has some of it in nearly every second.
pub(crate) fn report_every_ms(edges: usize) -> i64 {
    (25 * edges as i64).clamp(250, 1000)
}

/// Shares what has been dropped since the last report among some edges. The first gets what does not divide.
pub(crate) fn report(api: &Api, counters: &DropCounters, edges: &[&Node]) {
    let (drops, count) = (Vec::from_iter(counters.take()), edges.len() as u64);
    for drops in drops.chunks(DROPS_AT_ONCE) {
        let [first, others] = [true, false].map(|is_first| {
            let share = |all: u64| all / count + if is_first { all % count } else { 0 };
            let lines = drops.iter().map(|(target, dropped)| {
                json!({"target": target, "packets": share(dropped.packets), "bytes": share(dropped.bytes)})
            });
            json!({"drops": lines.collect::<Value>()}).to_string()
        });
        // An edge that is down loses its counters, as a real one would.
        ask_each(edges, |edge| {
            let body = if edge.name == edges[0].name { &first } else { &others };
            _ = api.send(edge, "POST", "/api/v1/drops", body);
        });
    }
}
