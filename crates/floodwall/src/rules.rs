//! `floodwall rules`: lists, adds and withdraws rules.

use std::num::NonZeroU64;

use anyhow::{Result, bail};
use floodwall_api::routes::rule::{Rule, Share, Story};
use floodwall_api::routes::rules::{Alerts, History, NewRule, Pause, Rules, Suppression, Withdrawn};
use floodwall_config::parse_network;
use floodwall_config::rate::{self, Unit};
use floodwall_model::{Class, Protocol, Volume};
use ipnet::IpNet;
use jiff::SignedDuration;
use serde::Serialize;
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table, or_dash};
use crate::units::{self, moment};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// The rules in force (the default)
    List,
    /// The floods that are going on and not blocked
    Alerts,
    /// The rules and alerts that have ended, the latest first
    History {
        /// Only this customer's
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// The most to show, or 0 for all
        #[arg(long, short = 'n', value_name = "N", default_value_t = 20)]
        limit: usize,
    },
    /// One rule's timeline, evidence and state at each edge
    Show {
        /// Its id, or the target of a rule in force
        rule: String,
    },
    /// Block a target until you withdraw the rule
    Add(Add),
    /// End a rule now, and keep its target from being blocked again for a while
    Withdraw {
        /// Its id or its target
        rule: String,
        /// For how long floods on the target raise only an alert [default: 5m]
        #[arg(long, value_name = "DURATION")]
        suppress: Option<SignedDuration>,
        /// Why, for the history
        #[arg(long)]
        comment: Option<String>,
    },
    /// Let a suppressed target be blocked again
    Unsuppress {
        #[arg(value_parser = parse_network)]
        target: IpNet,
    },
    /// Stop blocking new floods; they raise alerts, and the rules in force stay
    Pause,
    /// Block new floods again
    Resume,
}

#[derive(clap::Args)]
struct Add {
    /// An address or a network
    #[arg(value_parser = parse_network)]
    target: IpNet,
    /// Match these protocols whole: tcp, udp, icmp, gre, esp, other [default: everything]
    #[arg(long = "protocol", value_name = "LIST", value_delimiter = ',', value_parser = units::parse_name::<Protocol>)]
    protocols: Option<Vec<Protocol>>,
    /// Match these parts of protocols: syn, fragment, dns, ntp, memcached, ssdp and so on
    #[arg(long = "signature", value_name = "LIST", value_delimiter = ',', value_parser = units::parse_name::<Class>)]
    signatures: Option<Vec<Class>>,
    /// Let this many bits a second through at each edge, such as 100M
    #[arg(long, value_name = "RATE", value_parser = |text: &str| rate::parse(text, Unit::Bits, '.'))]
    rate_limit: Option<u64>,
    /// Why, for the history
    #[arg(long)]
    comment: Option<String>,
}

pub(crate) fn run(args: Args) -> Result<()> {
    let (client, json) = (args.cluster.connect()?, args.cluster.json);
    let user = std::env::var("USER").ok();
    match args.action.unwrap_or(Action::List) {
        Action::List => print(json, client.get(Route::new("rules"))?, list),
        Action::Alerts => print(json, client.get(Route::new("alerts"))?, |Alerts { alerts }| table(&alerts)),
        Action::History { customer, limit } => {
            let route = Route::new("rules/history").with("limit", limit).maybe("customer", customer);
            print(json, client.get(route)?, |History { rules }| table(&rules))
        }
        Action::Show { rule } => print(json, client.get(route_of(&client, &rule)?)?, story),
        Action::Add(Add { target, protocols, signatures, rate_limit, comment }) => {
            let rate_limit_bps = rate_limit.and_then(NonZeroU64::new);
            let new = NewRule {
                target: target.to_string(),
                protocols,
                signatures,
                rate_limit_bps,
                by: user,
                comment,
            };
            print(json, client.send(Method::POST, Route::new("rules"), &new)?, |rule: Rule| table(&[rule]))
        }
        Action::Withdraw { rule, suppress, comment } => {
            let route = route_of(&client, &rule)?.maybe("by", user).maybe("comment", comment);
            let route = route.maybe("suppress_seconds", suppress.map(|time| time.as_secs()));
            print(json, client.delete(route)?, |Withdrawn { rule, suppressed_until }| {
                output::line(format!(
                    "Withdrew {}. {} is suppressed until {}.",
                    rule.id,
                    rule.target,
                    moment(suppressed_until)
                ))
            })
        }
        Action::Unsuppress { target } => {
            let lifted = client.delete(Route::new("suppressions").with("target", target))?;
            print(json, lifted, |Suppression { target, .. }| {
                output::line(format!("{target} can be blocked again."))
            })
        }
        action @ (Action::Pause | Action::Resume) => {
            let wanted = Pause { paused: matches!(action, Action::Pause) };
            print(json, client.send(Method::PUT, Route::new("pause"), &wanted)?, |Pause { paused }| {
                output::line(if paused { "Blocking is paused." } else { "Blocking is on." })
            })
        }
    }
}

fn print<T: Serialize>(json: bool, answer: T, for_people: impl FnOnce(T) -> Result<()>) -> Result<()> {
    if json { output::json(&answer) } else { for_people(answer) }
}

fn route_of(client: &Client, id_or_target: &str) -> Result<Route> {
    let Ok(target) = parse_network(id_or_target) else { return Ok(Route::new("rules").item(id_or_target)) };
    match client.get::<Rules>(Route::new("rules"))?.rules.iter().find(|rule| rule.target == target) {
        Some(rule) => Ok(Route::new("rules").item(&rule.id)),
        None => bail!(Exit::NotFound(format!("no rule has the target {target}"))),
    }
}

fn list(rules: Rules) -> Result<()> {
    table(&rules.rules)?;
    for Suppression { target, until } in rules.suppressions {
        output::line(format!("{target} is suppressed until {}.", moment(until)))?;
    }
    if rules.paused { output::line("Blocking is paused.") } else { Ok(()) }
}

pub(crate) fn table(rules: &[Rule]) -> Result<()> {
    if rules.is_empty() {
        return output::line("None.");
    }
    let mut table =
        Table::new(&["ID", "TARGET", "CUSTOMER", "MATCHES", "STATE", "SINCE", "SEEN", "DROPPING", "NOTE"]);
    for rule in rules {
        let live = rule.live.as_ref();
        table.row([
            rule.id.to_string(),
            rule.target.to_string(),
            rule.customer.clone(),
            matches(rule),
            if rule.lifted { "lifted".into() } else { units::name(rule.state) },
            moment(rule.detected_at),
            or_dash(live.map(|live| live.seen).or(rule.measured).map(units::traffic)),
            or_dash(live.map(|live| units::traffic(live.dropping))),
            note(rule),
        ]);
    }
    table.print()
}

fn matches(rule: &Rule) -> String {
    let whole = rule
        .protocols
        .iter()
        .filter(|protocol| rule.signatures.iter().all(|one| one.protocol() != **protocol));
    let names: Vec<_> = whole.map(units::name).chain(rule.signatures.iter().map(units::name)).collect();
    let everything = rule.signatures.is_empty() && names.len() == Protocol::ALL.len();
    let limited = rule.rate_limit_bps.map(|bps| format!(" over {}", units::scaled(bps as f64, "bps")));
    format!("{}{}", if everything { "all".into() } else { names.join(",") }, limited.unwrap_or_default())
}

fn note(rule: &Rule) -> String {
    let outlook = rule.live.as_ref().map(|live| {
        live.held.clone().unwrap_or_else(|| {
            format!("quiet for {} of {} s", live.quiet_seconds, or_dash(live.hold_seconds))
        })
    });
    rule.ended_because.clone().or(rule.reason.clone()).or(outlook).unwrap_or_default()
}

fn story(story: Story) -> Result<()> {
    let rule = &story.rule;
    table(std::slice::from_ref(rule))?;
    if let (Some(measured), Some(crossed)) = (rule.measured, rule.crossed) {
        output::line(format!(
            "\nProved by {}, against a limit of {}.",
            units::traffic(measured),
            units::limit(crossed)
        ))?;
    }
    if !rule.except.is_empty() {
        output::line(format!(
            "Spares {}.",
            rule.except.iter().map(IpNet::to_string).collect::<Vec<_>>().join(", ")
        ))?;
    }
    let steps = story.timeline.iter().map(|step| {
        vec![moment(step.at), format!("{:+} ms", step.at.ms_since(rule.detected_at)), step.what.clone()]
    });
    section(&["TIME", "AFTER DETECTION", "STEP"], steps)?;
    let edges = story.edges.iter().map(|edge| {
        let dropped = or_dash(edge.dropped.map(|dropped| units::scaled(dropped.packets as f64, "packets")));
        vec![edge.name.to_string(), units::name(edge.state), dropped, or_dash(edge.trouble.as_ref())]
    });
    section(&["EDGE", "STATE", "DROPPED", "TROUBLE"], edges)?;
    for (heading, shares) in [
        ("CLASS", story.classes),
        ("ROUTER", story.exporters),
        ("SOURCE PORT", story.source_ports),
        ("DESTINATION PORT", story.destination_ports),
        ("SOURCE NETWORK", story.source_networks),
    ] {
        let row = |Share { key, packets, bytes }| vec![key, units::traffic(Volume { packets, bytes })];
        section(&[heading, "TRAFFIC"], shares.into_iter().map(row))?;
    }
    Ok(())
}

fn section(headings: &[&str], rows: impl ExactSizeIterator<Item = Vec<String>>) -> Result<()> {
    if rows.len() == 0 {
        return Ok(());
    }
    let mut table = Table::new(headings);
    rows.for_each(|row| table.row(row));
    output::line("")?;
    table.print()
}
