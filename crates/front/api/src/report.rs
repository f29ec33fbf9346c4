//! The report on one attack that an operator sends to the customer.
//!
//! It names no other customer, no operator and no router's address, and it holds nobody's remarks.

pub mod summaries;

use floodwall_config::rate::scaled;
use floodwall_model::{Customers, Level, Mitigation, Time, Volume};
use itertools::Itertools;
use jiff::Timestamp;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::routes::attacks::{CurvePoint, Record};
use crate::routes::makeup::{Facet, Makeup};
use crate::routes::rule::{Answer, Direction, Share, Simulated, Source};

/// The plot is about this many pixels wide.
pub const POINTS: i64 = 720;
pub(crate) const POLICY: &str = "default-src 'none'; style-src 'unsafe-inline'";

const STYLE: &str = include_str!("report.css");
/// The plot's area, and the margin to its left.
const WIDTH: f64 = POINTS as f64;
const HEIGHT: f64 = 180.0;
const LEFT: f64 = 80.0;
const MOST_ROWS: usize = 10;

fn utc(time: Time, format: &str) -> String {
    Timestamp::from_second(time.epoch()).map(|time| time.strftime(format).to_string()).unwrap_or_default()
}

fn moment(time: Time) -> String {
    utc(time, "%Y-%m-%d %H:%M:%S UTC")
}

fn bits(volume: Volume) -> f64 {
    volume.bytes as f64 * 8.0
}

fn packets(volume: Volume) -> f64 {
    volume.packets as f64
}

fn rates(second: Volume) -> String {
    format!("{}, {}", scaled(bits(second), "bit/s"), scaled(packets(second), "pps"))
}

fn amounts(volume: Volume) -> String {
    format!("{}, {} packets", scaled(volume.bytes as f64, "B"), scaled(packets(volume), "").trim_end())
}

/// A text's words in lower case, each with a space on both sides.
fn in_words(text: &str) -> String {
    format!(
        " {} ",
        text.to_lowercase().split(|c: char| !c.is_alphanumeric()).filter(|it| !it.is_empty()).join(" ")
    )
}

/// Leaves out the source networks that overlap another customer's row, from the matches too, and the labels that could
/// tell of another customer.
pub(crate) fn hide_other_customers(record: &mut Record, customers: &Customers) {
    let customer = record.attack.rule.customer.clone();
    let may_show = |network: &str| {
        network.parse().is_ok_and(|network| crate::confine::is_no_others(network, &customer, customers))
    };
    let Makeup { source_networks, described, exporters, interfaces, .. } = &mut record.makeup;
    let others = customers.rows().names().filter(|name| *name != customer);
    let others = Vec::from_iter(others.unique().map(in_words));
    for share in exporters.iter_mut().chain(&mut *interfaces) {
        let label = share.label.as_deref().map(in_words).unwrap_or_default();
        share.label.take_if(|_| others.iter().any(|name| label.contains(name)));
    }
    for hidden in source_networks.extract_if(.., |share| !may_show(&share.key)) {
        // Any of the ports may be that customer's own.
        interfaces.iter_mut().for_each(|port| port.label = None);
        if let Some((described, share)) = described.as_mut().zip(hidden.share) {
            *described.others.entry(Facet::SourceNetworks).or_default() += share;
        }
    }
    let answers = record.attack.answers.iter_mut().map(|answer| &mut answer.stopped);
    let steps = record.timeline.iter_mut().map(|step| &mut step.what);
    for text in answers.chain(steps).chain([&mut record.attack.rule.matches_text]) {
        let mut parts = text.split(" src ");
        let first = parts.next().unwrap_or_default().to_owned();
        *text = parts.fold(first, |shown, part| {
            let (network, rest) = part.split_at(part.find([' ', ';']).unwrap_or(part.len()));
            format!("{shown} src {}{rest}", if may_show(network) { network } else { "(withheld)" })
        });
    }
}

/// One period of what was done.
fn period(Answer { from, until, target, mitigation, stopped, .. }: &Answer) -> String {
    let what = match mitigation {
        Mitigation::Filter => format!("a filter for {}", stopped.replace(',', ", ")),
        Mitigation::Divert => "a diversion to a scrubbing centre".into(),
        Mitigation::Blackhole => "a blackhole, which drops all traffic,".into(),
    };
    let until = until.map_or("now".into(), moment);
    format!("{} to {until}: {what} on {target}", moment(*from))
}

/// What was done about the flood. Only a rule that every edge confirmed is said to have worked.
fn response(record: &Record) -> String {
    let (rule, matches) = (&record.attack.rule, record.attack.rule.matches().replace(',', ", "));
    if rule.origin == Source::Alert {
        return match &record.attack.answers[..] {
            [] => "The flood was reported, and not blocked by a rule of its own.".into(),
            _ => {
                "The flood got no rule of its own. What another rule matched of it is in that rule's report."
                    .into()
            }
        };
    }
    let (done, meant) = match (rule.mitigation, rule.rate_limit_bps) {
        (Mitigation::Blackhole, _) => (
            "All traffic to the target was dropped at the edge (blackhole).".into(),
            "drop all traffic to the target (blackhole)".into(),
        ),
        (Mitigation::Divert, _) => (
            "Traffic to the target was diverted to a scrubbing centre.".into(),
            "divert traffic to the target to a scrubbing centre".into(),
        ),
        (Mitigation::Filter, None) => (
            format!("The edge routers filtered this traffic: {matches}."),
            format!("filter this traffic: {matches}"),
        ),
        (Mitigation::Filter, Some(_)) => (
            format!("Each edge dropped this traffic, and let the rest of it through: {matches}."),
            format!("drop this traffic at each edge, and let the rest of it through: {matches}"),
        ),
    };
    let outcome = match (rule.installed_at, record.attack.totals.dropped.unwrap_or_default() == Volume::ZERO)
    {
        (Some(_), _) if rule.simulated == Some(Simulated::All) => format!("A rule was made to {meant}."),
        (Some(_), _) => done,
        (None, false) => format!("A rule was made to {meant}. Only some edges are known to have applied it."),
        (None, true) => format!(
            "A rule was made to {meant}. It was never confirmed at every edge, and none reported a drop."
        ),
    };
    let outcome = match (rule.separable, rule.collateral) {
        _ if rule.mitigation != Mitigation::Filter => outcome,
        (Some(false), _) => {
            format!("{outcome} The flood imitated the service, so no filter could stop it and spare that.")
        }
        (_, Some(share)) => {
            format!("{outcome} The filter matched about {:.1}% of the usual traffic.", 100.0 * share)
        }
        _ => outcome,
    };
    let simulation = match rule.simulated {
        Some(Simulated::All) => " Every edge was simulated, so none dropped any traffic.",
        Some(Simulated::Some) => {
            " Some edges were simulated for some or all of that time, and dropped nothing."
        }
        None => "",
    };
    outcome + simulation
}

pub fn render(record: &Record, now: Time) -> String {
    let (rule, totals) = (&record.attack.rule, &record.attack.totals);
    let known = |volume: Option<Volume>, is_complete: bool, show: fn(Volume) -> String| {
        let at_least = if is_complete { "" } else { "at least " };
        volume.map_or("unknown".into(), |volume| format!("{at_least}{}", show(volume)))
    };
    let limit =
        rule.crossed.filter(|_| matches!(rule.crossed_limit.as_deref(), Some("host" | "subnet" | "prefix")));
    let edges = record.edges.iter().map(|edge| (edge.name.to_string(), amounts(edge.dropped))).collect();
    let shares = |shares: &[Share]| {
        shares
            .iter()
            .map(|one| (one.key.clone(), rates(Volume { packets: one.packets, bytes: one.bytes })))
            .collect()
    };
    let is_attack = rule.measured.is_some() || totals.flood_from.is_some() || rule.origin == Source::Alert;
    let attack = if rule.direction == Direction::Outbound { "Flood sent by" } else { "Attack on" };
    let heading = format!("{} {}", if is_attack { attack } else { "Block of" }, rule.target);
    let body = html! {
        body {
            h1 { (heading) }
            p.muted { (rule.customer) " · " (moment(rule.detected_at)) }
            dl {
                @if rule.level == Some(Level::Customer) {
                    dt { "Cause" } dd { "The customer's total was over its limit, and this target was picked to bring it under." }
                }
                dt { "Peak" } dd {
                    (known(totals.peak, totals.has_all() && totals.peak_at_most.is_none(), rates))
                    @if let Some(most) = totals.peak_at_most { br; "at most " (rates(most)) }
                }
                dt { "Volume" } dd {
                    (known(totals.volume, totals.has_all() && totals.volume_at_most.is_none(), amounts))
                    @if let Some(most) = totals.volume_at_most {
                        br; "at most " (amounts(most))
                    }
                }
                dt { "Duration" }
                dd {
                    @match totals.flood_from.zip(totals.lasted("at least ")) {
                        Some((from, lasted)) => { (lasted) ", from " (moment(Time::start_of(from))) }
                        None => "no second was measured over the limit",
                    }
                    @if totals.flood_seconds_at_most.is_some() {
                        br; "The edges' counters do not show exactly which seconds were over a limit."
                    }
                }
                dt { "Response" }
                dd {
                    (response(record))
                    @for step in record.timeline.iter().filter(|step| step.mitigation.is_some() || step.changes_filter) {
                        br; (moment(step.at)) ": " (step.what)
                    }
                    @if rule.origin == Source::Alert || record.attack.answers.len() > 1 {
                        @for answer in &record.attack.answers { br; (period(answer)) }
                    }
                }
                @if rule.origin != Source::Alert {
                    dt { "Dropped" @if rule.simulated == Some(Simulated::All) { " (simulated)" } } dd { (known(totals.dropped, totals.dropped_complete, amounts)) }
                }
                @if let Some(at) = rule.installed_at {
                    dt { "In place" }
                    dd { (moment(at)) @if rule.measured.is_some() { ", " (at.ms_since(rule.detected_at)) " ms after detection" } }
                }
                dt { "Ended" } dd { (rule.ended_at.map_or("not yet".into(), moment)) }
            }
            (plot(record, "Bits a second", "bit/s", bits, limit.and_then(|limit| limit.bps)))
            (plot(record, "Packets a second", "pps", packets, limit.and_then(|limit| limit.pps)))
            p.keys {
                i.seen {} "seen by the routers"
                @if rule.origin != Source::Alert { i.dropped {} "dropped at the edge" }
                i.incomplete {} "incomplete or not measured"
            }
            .tables {
                (table("Vector", "Peak, at least", shares(&record.vectors)))
                (table("Sender", "Peak, at least", shares(&rule.top_sources)))
                (table("Edge", if record.edges_complete { "Dropped" } else { "Dropped, at least" }, edges))
            }
            (makeup(&record.makeup))
            p.muted {
                "Traffic seen is estimated from the routers' samples, and may leave out what they dropped. "
                "Source addresses may be forged. Reference " (rule.id) ", written " (moment(now)) "."
            }
        }
    };
    page(&format!("{heading}, {}", utc(rule.detected_at, "%Y-%m-%d")), body)
}

fn page(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (title) }
                style { (PreEscaped(STYLE)) }
            }
            (body)
        }
    };
    page.into_string()
}

/// Routers and interfaces go by their labels alone.
fn makeup(makeup: &Makeup) -> Markup {
    let name = |facet, share: &Share| match (facet, &share.label) {
        (Facet::Exporters | Facet::Interfaces, label) => label.clone().unwrap_or("unnamed".into()),
        (_, Some(label)) => format!("{} {label}", share.key),
        (_, None) => share.key.clone(),
    };
    html! {
        @if makeup.tables().next().is_some() { h2 { "Where it came from, and what it looked like" } }
        .tables {
            @for (facet, lines) in makeup.tables() {
                table {
                    tr { th { (facet.heading()) } th { "Share" } th { "In one second" } }
                    @for line in lines { tr { @for cell in line.cells(|it| name(facet, it), rates) { td { (cell) } } } }
                }
            }
        }
        @if let Some(described) = &makeup.described { p.muted { (described.caveat(moment)) } }
    }
}

fn table(name: &str, figure: &str, rows: Vec<(String, String)>) -> Markup {
    html! {
        @if !rows.is_empty() {
            table {
                tr { th { (name) } th { (figure) } }
                @for (key, value) in rows.iter().take(MOST_ROWS) { tr { td { (key) } td { (value) } } }
                @if rows.len() > MOST_ROWS { tr { td.muted colspan="2" { "and " (rows.len() - MOST_ROWS) " more" } } }
            }
        }
    }
}

/// The least of 1, 2 and 5 times a power of ten that is no less than `amount`.
fn round_up(amount: f64) -> f64 {
    let power = 10f64.powf(amount.max(1.0).log10().floor());
    [1.0, 2.0, 5.0]
        .into_iter()
        .map(|digit| digit * power)
        .find(|round| *round >= amount)
        .unwrap_or(10.0 * power)
}

fn plot(record: &Record, title: &str, unit: &str, amount: fn(Volume) -> f64, limit: Option<u64>) -> Markup {
    let curve = &record.curve;
    let most =
        curve.iter().flat_map(|point| [point.seen, point.dropped]).flatten().map(amount).fold(1.0, f64::max);
    let tick = round_up(most / 4.0);
    let ticks = (most / tick).ceil() as u32;
    let (width, top) = (WIDTH / curve.len().max(1) as f64, tick * f64::from(ticks));
    let (x, y) = (|index: usize| LEFT + index as f64 * width, |value: f64| HEIGHT * (1.0 - value / top));
    let columns = |height: &dyn Fn(&CurvePoint) -> Option<f64>| -> String {
        let column = |(index, point)| {
            Some(format!("M{:.1} {HEIGHT}V{:.1}H{:.1}V{HEIGHT}", x(index), y(height(point)?), x(index + 1)))
        };
        curve.iter().enumerate().filter_map(column).collect()
    };
    let format = if curve.len() as i64 * record.step > 86_400 { "%m-%d %H:%M" } else { "%H:%M:%S" };
    html! {
        h2 { (title) }
        svg viewBox={ "0 -10 " (LEFT + WIDTH + 30.0) " " (HEIGHT + 34.0) } role="img" aria-label=(title) {
            path.incomplete d=(columns(&|point| (!point.complete || point.dropped_at_most.is_some()).then_some(top))) {}
            path.dropped d=(columns(&|point| point.dropped.map(amount))) {}
            path.seen d=(columns(&|point| point.seen.map(amount))) {}
            @for value in (0..=ticks).map(|number| tick * f64::from(number)) {
                path.grid d={ "M" (LEFT) " " (y(value)) "h" (WIDTH) } {}
                text x=(LEFT - 6.0) y=(y(value) + 4.0) text-anchor="end" { (scaled(value, unit)) }
            }
            @if let Some(limit) = limit.map(|limit| limit as f64).filter(|limit| *limit <= top) {
                path.limit d={ "M" (LEFT) " " (y(limit)) "h" (WIDTH) } {}
                text x=(LEFT + WIDTH - 4.0) y=(y(limit) - 4.0) text-anchor="end" { "limit" }
            }
            @for (index, point) in curve.iter().enumerate().step_by(curve.len().div_ceil(6).max(1)) {
                text x=(x(index)) y=(HEIGHT + 18.0) text-anchor="middle" { (utc(Time::start_of(point.epoch), format)) }
            }
        }
    }
}
