//! `floodwall rules add`: an operator's own block.

use std::num::NonZeroU32;

use anyhow::Result;
use floodwall_api::routes::hits::Hits;
use floodwall_api::routes::new_rule::NewRule;
use floodwall_api::routes::review::Review;
use floodwall_api::routes::rule::Rule;
use floodwall_config::parse_network;
use floodwall_config::rate::{self, Unit};
use floodwall_model::{Action, Class, Community, Mitigation, Protocol, Selector};
use ipnet::IpNet;
use ureq::http::Method;

use crate::client::{Client, Route};
use crate::output::{self, print};
use crate::rules::{spares, table};
use crate::units;

const FILTERING: [&str; 5] = ["matches", "protocols", "signatures", "drop", "rate_limit"];

#[derive(clap::Args)]
pub(crate) struct Add {
    /// An address or a network
    #[arg(value_parser = parse_network, required_unless_present = "link")]
    target: Option<IpNet>,
    /// In place of a target, drop what is matched on the fewest rows that bring this link under `link_alert`
    #[arg(long, value_name = "NAME", conflicts_with_all = ["target", "rate_limit", "divert", "blackhole", "replace", "communities"])]
    link: Option<String>,
    /// Match these packets: a protocol, and any of src, src-port, dst-port, length, flags and fragment, such as
    /// 'udp src-port 53 length 1024-1535' or 'tcp flags syn,!ack'. It may be repeated [default: everything]
    #[arg(long = "match", value_name = "MATCH")]
    matches: Option<Vec<Selector>>,
    /// Match these protocols whole: tcp, udp, icmp, gre, esp, other
    #[arg(long = "protocol", value_name = "LIST", value_delimiter = ',', value_parser = units::parse_name::<Protocol>)]
    protocols: Option<Vec<Protocol>>,
    /// Match these parts of protocols: syn, fragment, dns, ntp, memcached, ssdp and so on
    #[arg(long = "signature", value_name = "LIST", value_delimiter = ',', value_parser = units::parse_name::<Class>)]
    signatures: Option<Vec<Class>>,
    /// Drop what is matched, whatever the customer's action [default for --match]
    #[arg(long, conflicts_with = "rate_limit")]
    drop: bool,
    /// Let this many bits a second of it through at each edge, such as 100M
    #[arg(long, value_name = "RATE", value_parser = parse_rate_limit)]
    rate_limit: Option<u64>,
    /// Send all of the target's traffic to the scrubbing centre
    #[arg(long, conflicts_with_all = FILTERING, conflicts_with = "blackhole")]
    divert: bool,
    /// Drop all of the target's traffic with a blackhole route
    #[arg(long, conflicts_with_all = FILTERING)]
    blackhole: bool,
    /// Add these BGP communities to its routes, such as 64500:666. It may be repeated
    #[arg(long = "community", value_name = "LIST", value_delimiter = ',')]
    communities: Vec<Community>,
    /// End it after this long, such as 2h [default: when the rule is withdrawn]
    #[arg(long = "for", value_name = "DURATION", value_parser = parse_seconds)]
    seconds: Option<NonZeroU32>,
    /// Take the place of what operators have asked for on the target, even if that unblocks some traffic
    #[arg(long)]
    replace: bool,
    /// Only say how much of the flood and of the usual traffic it would hit, and whether it would be refused
    #[arg(long)]
    dry_run: bool,
    /// Why, for the history
    #[arg(long)]
    comment: Option<String>,
}

fn parse_rate_limit(text: &str) -> Result<u64, String> {
    let bps = rate::parse(text, Unit::Bits, '.').ok().filter(|bps| Action::rate_limit(*bps).is_ok());
    bps.ok_or_else(|| {
        "write a rate in bits a second, such as 100M; to let nothing through, use --drop".into()
    })
}

fn parse_seconds(text: &str) -> Result<NonZeroU32, String> {
    let seconds = units::parse_duration(text).map_err(|why| why.to_string())?.as_secs();
    u32::try_from(seconds).ok().and_then(NonZeroU32::new).ok_or_else(|| "write from 1s to a century".into())
}

pub(crate) fn run(add: Add, client: &Client, by: Option<String>, json: bool) -> Result<()> {
    let new = NewRule {
        target: add.target.map(|it| it.to_string()).unwrap_or_default(),
        matches: add.matches.map(|all| all.iter().map(|selector| selector.to_string().into()).collect()),
        protocols: add.protocols,
        signatures: add.signatures,
        rate_limit_bps: add.rate_limit,
        drop: add.drop,
        mitigation: match (add.divert, add.blackhole) {
            (true, _) => Mitigation::Divert,
            (_, true) => Mitigation::Blackhole,
            _ => Mitigation::Filter,
        },
        communities: add.communities,
        expires_in_s: add.seconds,
        by,
        comment: add.comment,
        replace: add.replace,
        revision: None,
    };
    if let Some(link) = add.link {
        return crate::link_order::run(link, new, add.dry_run, client, json);
    }
    if add.dry_run {
        return print(json, client.send(Method::POST, Route::new("rules/review"), &new)?, review);
    }
    print(json, client.send(Method::POST, Route::new("rules"), &new)?, |rule: Rule| table(&[rule]))
}

fn review(review: Review) -> Result<()> {
    let Review { target, owner, mitigation, matches_text, except, existing, hits, .. } = review;
    output::line(format!("{target} belongs to {} by {}, and can be blocked.", owner.customer, owner.prefix))?;
    output::line(match mitigation {
        Mitigation::Filter => format!("The rule would match {matches_text}."),
        Mitigation::Divert => "The block would divert its traffic to a scrubbing centre.".into(),
        Mitigation::Blackhole => "The block would be a blackhole, which drops all of its traffic.".into(),
    })?;
    review.overridden.iter().try_for_each(|why| output::line(format!("But {why}.")))?;
    hits.iter().try_for_each(|hits| output::line(in_words(hits)))?;
    spares(&except)?;
    if let Some(until) = review.suppressed_until {
        output::line(format!(
            "Floods on it would still raise only an alert until {}.",
            units::moment(until)
        ))?;
    }
    existing.map_or(Ok(()), |rule| {
        output::line(format!("The block would take over rule {}, which matches {}.", rule.id, rule.matches()))
    })
}

fn in_words(Hits { now, flood, usual, margin, doubt, .. }: &Hits) -> String {
    let shares = [(flood, "the flood"), (usual, "the usual traffic"), (now, "what the routers export now")];
    let known =
        shares.iter().filter_map(|(share, what)| Some(format!("{:.1}% of {what}", 100.0 * (**share)?)));
    let said = match Vec::from_iter(known).join(", ") {
        shares if shares.is_empty() => "How much these matches would hit is not known".into(),
        shares => format!("By the samples, these matches would hit {shares}"),
    };
    let said =
        margin.iter().fold(said, |said, it| format!("{said}, to within {} points", (100.0 * it).ceil()));
    doubt.iter().fold(said, |said, doubt| format!("{said}; {doubt}")) + "."
}
