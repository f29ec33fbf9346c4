//! `floodwall rules`: lists, adds and withdraws rules.

use anyhow::{Result, bail, ensure};
use floodwall_api::routes::makeup::Makeup;
use floodwall_api::routes::rule::{Direction, Live, Rule, Share, Simulated, Stage, Story};
use floodwall_api::routes::rules::{Alerts, History, Pause, Rules, Suppression};
use floodwall_config::parse_network;
use floodwall_model::{Level, Mitigation};
use ipnet::IpNet;
use jiff::SignedDuration;
use ureq::http::Method;

use crate::add_rule::{self, Add};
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
    /// The floods that are going on and not blocked, and the warnings of trouble under every limit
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
    /// Block a target or some of its traffic, for a time or until you withdraw the rule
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
    /// Stop blocking new floods; they raise alerts, and the rules in force stay, with the matches that they have
    Pause,
    /// Block new floods again
    Resume,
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
        Action::Add(add) => add_rule::run(add, &client, user, json),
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
    let Ok(target) = parse_network(id_or_target) else {
        // Every id has digits, and a plain word could name another of the API's routes.
        let could_be_id = id_or_target.contains(|c: char| c.is_ascii_digit());
        ensure!(could_be_id, Exit::NotFound(format!("there is no rule {id_or_target}")));
        return Ok(Route::new("rules").item(id_or_target));
    };
    let Rules { rules, .. } = client.get(Route::new("rules"))?;
    match rules
        .iter()
        .filter(|rule| rule.target.contains(&target))
        .max_by_key(|rule| rule.target.prefix_len())
    {
        Some(rule) if rule.target == target => Ok(Route::new("rules").item(&rule.id)),
        Some(Rule { id, target: wider, .. }) => {
            bail!(Exit::NotFound(format!(
                "no rule has the target {target}, but it lies inside rule {id} on {wider}"
            )))
        }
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
            rule.warning.as_ref().and_then(|it| it.link.clone()).unwrap_or_else(|| rule.target.to_string()),
            rule.customer.clone(),
            or_dash(rule.warning.is_none().then(|| rule.matches())),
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
        rule.live.as_ref().filter(|_| rule.state != Stage::Alert).and_then(|live| live.edges_unreachable);
    let stage = if rule.lifted { "lifted".into() } else { units::name(rule.state) };
    let mut words = vec![stage];
    words.extend(rule.warning.as_ref().and(rule.kind).map(units::name));
    words.extend((rule.direction == Direction::Outbound).then(|| units::name(rule.direction)));
    words
        .extend((rule.mitigation != Mitigation::Filter).then(|| units::name(rule.mitigation).to_uppercase()));
    words.extend(
        rule.simulated.map(|it| if it == Simulated::All { "simulated" } else { "partly simulated" }.into()),
    );
    words.extend(rule.dropped_by.map(|wider| format!("under the rule on {wider}")));
    words.extend(match unreachable {
        Some(count) => (count > 0).then(|| format!("unknown at {count} edge(s)")),
        None => rule.live.as_ref().is_some_and(|live| live.unconfirmed).then(|| "unconfirmed".into()),
    });
    words.extend((!rule.still_dropped.is_empty()).then(|| "still dropped".into()));
    words.extend(rule.live.iter().filter(|it| !it.overridden.is_empty()).map(|_| "overridden".into()));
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
    let expiry =
        rule.expires_at.filter(|_| rule.ended_at.is_none()).map(|at| format!("until {}", moment(at)));
    let hits = rule.collateral.filter(|_| rule.state != Stage::Alert);
    let hits = hits.map(|share| format!("hits {:.1}% of the usual traffic", 100.0 * share));
    let mimic = (rule.separable == Some(false)).then(|| "the flood imitates the service".into());
    let senders = Vec::from_iter(rule.top_sources.iter().take(3).map(|source| &*source.key));
    let senders = (!senders.is_empty()).then(|| format!("top sources: {}", senders.join(", ")));
    let notes = [first, senders, expiry, hits, mimic, suppression].into_iter().flatten();
    let overridden = rule.live.iter().flat_map(|it| it.overridden.clone());
    notes.chain(overridden).chain(rule.still_dropped.clone()).collect::<Vec<_>>().join("; ")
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

pub(crate) fn spares(except: &[IpNet]) -> Result<()> {
    let ranges: Vec<_> = except.iter().map(IpNet::to_string).collect();
    if ranges.is_empty() { Ok(()) } else { output::line(format!("Spares {}.", ranges.join(", "))) }
}

fn story(story: Story) -> Result<()> {
    let rule = &story.rule;
    table(std::slice::from_ref(rule))?;
    if let (Some(measured), Some(crossed)) = (rule.measured, rule.crossed) {
        let (measured, limit) = (units::traffic(measured), units::limit(crossed));
        output::line(if rule.level == Some(Level::Customer) {
            format!(
                "\nThe customer's total was proved over its limit of {limit}. This target's part was {measured}."
            )
        } else {
            format!(
                "\nProved at {measured}, which was {} the {} limit of {limit}.",
                or_dash(rule.measured_load.map(|load| format!("{load:.1}×"))),
                or_dash(rule.crossed_limit.as_ref()),
            )
        })?;
    }
    story.totals.iter().try_for_each(|totals| output::line(units::in_words(totals)))?;
    spares(&rule.except)?;
    for row in &rule.only_ordered {
        output::line(format!("In {row}, only the orders that drop or limit by themselves apply."))?;
    }
    section(
        &["TOP SOURCE", "PEAK"],
        rule.top_sources.iter().map(|it| vec![it.key.clone(), units::traffic(it.volume())]),
    )?;
    let orders = rule.orders.iter().map(|order| {
        let limit = order.rate_limit_bps.map(|bps| units::scaled(bps as f64, "bps"));
        let until = or_dash(order.expires_at.map(moment));
        vec![order.what.clone(), or_dash(limit), order.by.clone(), until, order.comment.clone()]
    });
    section(&["ORDER", "RATE LIMIT", "BY", "UNTIL", "REASON"], orders)?;
    let steps = story.timeline.iter().map(|step| {
        vec![moment(step.at), format!("{:+} ms", step.at.ms_since(rule.detected_at)), step.what.clone()]
    });
    section(&["TIME", "AFTER DETECTION", "STEP"], steps)?;
    let edges = story.edges.iter().map(|edge| {
        let dropped = or_dash(edge.dropped.map(|dropped| units::scaled(dropped.packets as f64, "packets")));
        let state = units::name(edge.state) + if edge.simulated { " (simulated)" } else { "" };
        let state =
            state + if edge.coarse { " (whole protocols and signatures, for lack of routes)" } else { "" };
        vec![edge.name.to_string(), state, dropped, or_dash(edge.trouble.as_ref())]
    });
    section(&["EDGE", "STATE", "DROPPED", "TROUBLE"], edges)?;
    shares(&story.classes, &story.makeup)
}

pub(crate) fn shares(classes: &[Share], makeup: &Makeup) -> Result<()> {
    section(
        &["CLASS", "TRAFFIC"],
        classes.iter().map(|it| vec![it.key.clone(), format!("≥ {}", units::traffic(it.volume()))]),
    )?;
    tables(makeup)?;
    makeup.described.iter().try_for_each(|it| output::line(format!("\n{}", it.caveat(units::moment))))
}

pub(crate) fn tables(makeup: &Makeup) -> Result<()> {
    let name = |it: &Share| it.label.as_ref().map_or(it.key.clone(), |label| format!("{} ({label})", it.key));
    for (facet, lines) in makeup.tables() {
        let rows = lines.iter().map(|line| line.cells(name, units::traffic).into());
        section(&[&facet.heading().to_uppercase(), "SHARE", "TRAFFIC"], rows)?;
    }
    Ok(())
}
