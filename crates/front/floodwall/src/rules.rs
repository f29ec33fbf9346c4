//! `floodwall rules`: lists, adds and withdraws rules.

use std::num::NonZeroU64;

use anyhow::{Result, bail};
use floodwall_api::routes::review::Review;
use floodwall_api::routes::rule::{Live, Rule, Share, Simulated, Stage, Story};
use floodwall_api::routes::rules::{Alerts, History, NewRule, Pause, Rules, Suppression};
use floodwall_config::parse_network;
use floodwall_config::rate::{self, Unit};
use floodwall_model::{Class, Mitigation, Protocol, Volume};
use ipnet::IpNet;
use jiff::SignedDuration;
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Exit, Table, or_dash, print, section};
use crate::units::{self, moment};

/// A load is shown as a range if its ends differ by more than this share.
const SHOWN_DOUBT: f64 = 0.1;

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
        #[arg(long, value_name = "DURATION", value_parser = units::parse_duration)]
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
    /// Take the place of another operator's rule for the target, even if that unblocks some traffic
    #[arg(long)]
    replace: bool,
    /// Only say whose the target is, what the rule would spare, and whether it would be refused
    #[arg(long)]
    dry_run: bool,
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
            print(json, client.get(route)?, |History { rules }| {
                table(&rules)?;
                output::line("`floodwall attacks` has their peaks and volumes, and any earlier ones.")
            })
        }
        Action::Show { rule } => print(json, client.get(route_of(&client, &rule)?)?, story),
        Action::Add(Add { target, dry_run: true, .. }) => {
            print(json, client.get(Route::new("rules/review").with("target", target))?, review)
        }
        Action::Add(Add { target, protocols, signatures, rate_limit, replace, comment, .. }) => {
            let rate_limit_bps = rate_limit.and_then(NonZeroU64::new);
            let new = NewRule {
                target: target.to_string(),
                protocols,
                signatures,
                rate_limit_bps,
                by: user,
                comment,
                replace,
            };
            print(json, client.send(Method::POST, Route::new("rules"), &new)?, |rule: Rule| table(&[rule]))
        }
        Action::Withdraw { rule, suppress, comment } => {
            let route = route_of(&client, &rule)?.maybe("by", user).maybe("comment", comment);
            let route = route.maybe("suppress_seconds", suppress.map(|time| time.as_secs()));
            print(json, client.delete(route)?, |rule: Rule| {
                output::line(format!(
                    "Withdrew {}. {} is suppressed until {}.",
                    rule.id,
                    rule.target,
                    or_dash(rule.suppressed_until.map(moment))
                ))?;
                rule.still_dropped.iter().try_for_each(|why| output::line(format!("But {why}.")))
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
    let mut table = Table::new(&[
        "ID", "TARGET", "CUSTOMER", "MATCHES", "STATE", "SINCE", "SEEN", "DROPPING", "LOAD", "NOTE",
    ]);
    for rule in rules {
        let live = rule.live.as_ref();
        table.row([
            rule.id.to_string(),
            rule.target.to_string(),
            rule.customer.clone(),
            rule.matches(),
            state(rule),
            moment(rule.detected_at),
            or_dash(live.map(|live| units::bounded(live.seen, live.seen_complete, units::traffic))),
            or_dash(live.map(|live| units::bounded(live.dropping, live.dropping_complete, units::traffic))),
            or_dash(live.and_then(present_load)),
            note(rule),
        ]);
    }
    table.print()
}

/// `installed` alone means a filter at every edge, so anything else is added to it.
pub(crate) fn state(rule: &Rule) -> String {
    let unreachable =
        rule.live.as_ref().filter(|_| rule.state != Stage::Alert).map_or(0, |live| live.edges_unreachable);
    let stage = if rule.lifted { "lifted".into() } else { units::name(rule.state) };
    let mut words = vec![stage];
    words
        .extend((rule.mitigation != Mitigation::Filter).then(|| units::name(rule.mitigation).to_uppercase()));
    words.extend(
        rule.simulated.map(|it| if it == Simulated::All { "simulated" } else { "partly simulated" }.into()),
    );
    words.extend(rule.dropped_by.map(|wider| format!("under the rule on {wider}")));
    words.extend((unreachable > 0).then(|| format!("unknown at {unreachable} edge(s)")));
    words.extend((!rule.still_dropped.is_empty()).then(|| "still dropped".into()));
    words.join(", ")
}

fn note(rule: &Rule) -> String {
    let outlook = rule.live.as_ref().map(|live| {
        live.held.clone().unwrap_or_else(|| {
            format!("quiet for {} of {} s", live.quiet_seconds, or_dash(live.hold_seconds))
        })
    });
    let first = rule.ended_because.clone().or(rule.reason.clone()).or(outlook);
    let suppression = rule.suppressed_until.map(|until| format!("suppressed until {}", moment(until)));
    first.iter().chain(&suppression).chain(&rule.still_dropped).cloned().collect::<Vec<_>>().join("; ")
}

/// Such as `3.2× syn`, `1.5 to 2.5× host` or `≥ 1.5× host`.
fn present_load(live: &Live) -> Option<String> {
    let (least, name) = (live.load?, live.load_limit_name.as_deref().unwrap_or("limit"));
    match live.load_at_most {
        Some(most) if most - least > SHOWN_DOUBT * least.max(1.0) => {
            Some(format!("{least:.1} to {most:.1}× {name}"))
        }
        Some(_) => Some(format!("{least:.1}× {name}")),
        None => (least > 0.0).then(|| format!("≥ {least:.1}× {name}")),
    }
}

fn review(Review { target, owner, mitigation, except, existing }: Review) -> Result<()> {
    output::line(format!("{target} belongs to {} by {}, and can be blocked.", owner.customer, owner.prefix))?;
    match mitigation {
        Mitigation::Filter => {}
        Mitigation::Divert => output::line("The block would divert its traffic to a scrubbing centre.")?,
        Mitigation::Blackhole => {
            output::line("The block would be a blackhole, which drops all of its traffic.")?
        }
    }
    spares(&except)?;
    existing.map_or(Ok(()), |rule| {
        output::line(format!("The block would take over rule {}, which matches {}.", rule.id, rule.matches()))
    })
}

fn spares(except: &[IpNet]) -> Result<()> {
    let ranges: Vec<_> = except.iter().map(IpNet::to_string).collect();
    if ranges.is_empty() { Ok(()) } else { output::line(format!("Spares {}.", ranges.join(", "))) }
}

fn story(story: Story) -> Result<()> {
    let rule = &story.rule;
    table(std::slice::from_ref(rule))?;
    if let (Some(measured), Some(crossed)) = (rule.measured, rule.crossed) {
        output::line(format!(
            "\nProved at {}, which was {} the {} limit of {}.",
            units::traffic(measured),
            or_dash(rule.measured_load.map(|load| format!("{load:.1}×"))),
            or_dash(rule.crossed_limit.as_ref()),
            units::limit(crossed)
        ))?;
    }
    story.totals.iter().try_for_each(|totals| output::line(units::in_words(totals)))?;
    spares(&rule.except)?;
    let steps = story.timeline.iter().map(|step| {
        vec![moment(step.at), format!("{:+} ms", step.at.ms_since(rule.detected_at)), step.what.clone()]
    });
    section(&["TIME", "AFTER DETECTION", "STEP"], steps)?;
    let edges = story.edges.iter().map(|edge| {
        let dropped = or_dash(edge.dropped.map(|dropped| units::scaled(dropped.packets as f64, "packets")));
        let state = units::name(edge.state) + if edge.simulated { " (simulated)" } else { "" };
        vec![edge.name.to_string(), state, dropped, or_dash(edge.trouble.as_ref())]
    });
    section(&["EDGE", "STATE", "DROPPED", "TROUBLE"], edges)?;
    shares([
        story.classes,
        story.exporters,
        story.source_ports,
        story.destination_ports,
        story.source_networks,
    ])
}

pub(crate) fn shares(lists: [Vec<Share>; 5]) -> Result<()> {
    for (heading, shares) in
        ["CLASS", "ROUTER", "SOURCE PORT", "DESTINATION PORT", "SOURCE NETWORK"].into_iter().zip(lists)
    {
        let row = |Share { key, packets, bytes }| vec![key, units::traffic(Volume { packets, bytes })];
        section(&[heading, "TRAFFIC"], shares.into_iter().map(row))?;
    }
    Ok(())
}
