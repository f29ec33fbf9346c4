//! `floodwall sync --from-gobgp`: gives customers the prefixes that routers announce for them.
//!
//! Each round sends only what is new and what is gone, so it undoes no other writer's change.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use floodwall_api::routes::plans::sync::OwnerList;
use floodwall_config::{Holdings, SourceFile, name_cell};
use floodwall_enforcer::{Peers, read_feed};
use floodwall_model::Time;
use ipnet::IpNet;

use super::Args;
use super::absences::Absences;
use super::claims::Claims;
use super::difference::{Difference, Part, is_announced};
use crate::plan;

const ABSENCES: &str = "missing-from-bgp.json";
const PAUSES: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(30)];
/// A pause is this many times as long as the round before it, within those bounds, so that a large table keeps nobody busy.
const PAUSE_A_ROUND: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(600);

pub(super) fn run(args: &Args, api: SocketAddr) -> Result<()> {
    let mut standing = BTreeSet::new();
    loop {
        let (began, mut warnings) = (Instant::now(), BTreeSet::new());
        let outcome = round(args, api, &mut warnings);
        if let (Err(error), true) = (&outcome, args.follow) {
            warnings.insert(format!("{error:#}"));
        }
        warnings.difference(&standing).for_each(|warning| eprintln!("warning: {warning}"));
        if !args.follow {
            return outcome;
        }
        standing = warnings;
        std::thread::sleep((PAUSE_A_ROUND * began.elapsed()).clamp(PAUSES[0], PAUSES[1]));
    }
}

fn round(args: &Args, api: SocketAddr, warnings: &mut BTreeSet<String>) -> Result<()> {
    let text = plan::files(&args.cluster.connect()?.patient(), None)?.customers;
    let Holdings { owners: rows, defaults } =
        Holdings::read(&SourceFile { path: "the plan in force".into(), text })?;
    let mut claims = Claims::read(&defaults);
    warnings.extend(claims.faults.drain(..));
    ensure!(!claims.is_empty(), "no * row of the plan in force has a `community` or an `origin_as`");
    let peers = look(api, &mut claims).with_context(|| format!("the feed at {api}"))?;
    let matching = claims.all_matching();

    let missing = rows.iter().filter(|(row, customer)| {
        claims.customers.contains(customer.as_str()) && !is_announced(&matching, **row, customer)
    });
    // Trouble with the record of absences holds up only removals.
    let (gone, mut outcome) = match overdue(args, missing, &peers, warnings) {
        Ok(gone) => (gone, Ok(())),
        Err(error) => (BTreeSet::new(), Err(error)),
    };
    let announced = claims.into_announced(&rows);
    let mut difference = |gone: &BTreeSet<IpNet>| {
        let difference = Difference::between(&rows, gone, &announced);
        let conflicts = difference.conflicts.iter();
        warnings.extend(
            conflicts.map(|(prefix, all)| format!("{prefix} keeps its owner, since {all:?} all claim it")),
        );
        difference
    };
    if !gone.is_empty() {
        outcome = send(args, &Vec::from_iter(difference(&gone).listed), gone);
        if outcome.is_ok() {
            return outcome;
        }
    }
    send_allowed(args, &difference(&BTreeSet::new()).into_parts(&rows)).and(outcome)
}

/// Records a look, and returns the rows that have been missing for too long.
fn overdue<'a>(
    args: &Args,
    missing: impl Iterator<Item = (&'a IpNet, &'a String)>,
    peers: &Peers,
    warnings: &mut BTreeSet<String>,
) -> Result<BTreeSet<IpNet>> {
    let path = args.cluster.dir.join(ABSENCES);
    let mut absences = load(&path).with_context(|| format!("cannot read {}", path.display()))?;
    for down in absences.handle_look(missing, peers, Time(jiff::Timestamp::now().as_millisecond())) {
        let mut warning = format!("the session with {down} is down, so no row is removed");
        if !peers.up_since.contains_key(&down) {
            warning += &format!("; if that router has gone for good, delete {}", path.display());
        }
        warnings.insert(warning);
    }
    if !args.dry_run {
        save(&absences, &path).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(absences.overdue(args.keep_missing.as_millis() as i64))
}

/// Sends each part that needs no `--allow-removal`. The parts of a list that is refused for that are sent again in halves.
fn send_allowed(args: &Args, parts: &[Part<'_>]) -> Result<()> {
    match send(args, &parts.concat(), BTreeSet::new()) {
        Err(refusal) if parts.len() > 1 && refusal.to_string().contains("--allow-removal") => {
            let (first, second) = parts.split_at(parts.len() / 2);
            send_allowed(args, first).and(send_allowed(args, second))
        }
        outcome => outcome,
    }
}

fn send(args: &Args, listed: &[(IpNet, &str)], gone: BTreeSet<IpNet>) -> Result<()> {
    if listed.is_empty() && gone.is_empty() && !args.dry_run && !args.cluster.json {
        return Ok(());
    }
    let mut csv = csv::Writer::from_writer(Vec::new());
    csv.write_record(["prefix", "customer"])?;
    listed
        .iter()
        .try_for_each(|(prefix, customer)| csv.write_record([prefix.to_string(), name_cell(customer)]))?;
    super::send(
        args,
        &OwnerList { owners: String::from_utf8(csv.into_inner()?)?, based_on: None, gone: Some(gone) },
    )
}

fn look(api: SocketAddr, claims: &mut Claims<'_>) -> Result<Peers> {
    let reading = read_feed(api, |route| claims.handle_route(&route));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(async { tokio::time::timeout(PATIENCE, reading).await })??)
}

fn load(path: &Path) -> Result<Absences> {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Absences::default()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

fn save(absences: &Absences, path: &Path) -> Result<()> {
    Ok(floodwall_config::write_public(path, &serde_json::to_string(absences)?)?)
}
