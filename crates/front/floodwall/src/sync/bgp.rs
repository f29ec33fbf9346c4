//! `floodwall sync --from-gobgp`: gives customers the prefixes that routers announce for them.
//!
//! Each round sends only what is new and what is gone, so it undoes no other writer's change.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use floodwall_api::routes::plans::sync::OwnerList;
use floodwall_config::{Holdings, SourceFile, name_cell};
use floodwall_enforcer::read_feed;
use floodwall_model::Time;
use ipnet::IpNet;

use super::Args;
use super::absences::Absences;
use super::claims::Claims;
use super::difference::{Announced, Difference, is_announced};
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
    let claims = Claims::read(&defaults)?;
    let (announced, lost) = look(api, &claims).with_context(|| format!("the feed at {api}"))?;
    warnings.extend(lost.iter().map(|it| format!("the session with {it} is down, so no row is removed")));

    let path = args.cluster.dir.join(ABSENCES);
    let mut absences = load(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let missing = rows.iter().filter(|(row, customer)| {
        claims.customers.contains(customer.as_str()) && !is_announced(&announced, **row, customer)
    });
    absences.handle_look(missing, lost.is_empty(), Time(jiff::Timestamp::now().as_millisecond()));
    if !args.dry_run {
        save(&absences, &path).with_context(|| format!("cannot write {}", path.display()))?;
    }

    let mut send = |gone: BTreeSet<IpNet>| -> Result<()> {
        let Difference { listed, conflicts } = Difference::between(&rows, &gone, &announced);
        warnings.extend(
            conflicts
                .iter()
                .map(|(prefix, all)| format!("{prefix} keeps its owner, since {all:?} all claim it")),
        );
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
    };
    let gone = absences.overdue(args.keep_missing.as_millis() as i64);
    if gone.is_empty() {
        return send(gone);
    }
    // A removal that is refused holds up no new prefix.
    send(gone).or_else(|refusal| send(BTreeSet::new()).and(Err(refusal)))
}

/// The customers' routes, and the neighbours whose sessions are down.
fn look<'a>(api: SocketAddr, claims: &Claims<'a>) -> Result<(Announced<'a>, Vec<String>)> {
    let mut routes = Vec::new();
    let reading =
        read_feed(api, |route| routes.extend(claims.of(&route).map(|customer| (route.prefix, customer))));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let lost = runtime.block_on(async { tokio::time::timeout(PATIENCE, reading).await })??;
    Ok((routes.into_iter().collect(), lost))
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
