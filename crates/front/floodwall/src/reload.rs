//! `floodwall reload`: sends the folder's files to the running cluster, and waits until they are in effect.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use floodwall_api::routes::cluster::Status;
use floodwall_api::routes::plans::Plans;
use floodwall_api::routes::plans::diff::{Difference, Differences, Setting, Verb};
use floodwall_api::routes::plans::reload::{NewFiles, PlanName, Reloaded};
use floodwall_config::{Config, keeps_changes, split_download};
use floodwall_model::Time;
use ureq::http::Method;

use crate::client::{Client, Cluster, Conflict, Route, Unauthorized};
use crate::{check, output, plan, units};

/// How many differences a reload lists. A dry run lists as many as it is given.
const MOST_SHOWN: usize = 20;
const WAYS_OUT: &str = "`floodwall plan DIR diff` shows the differences, `floodwall plan DIR pull` brings the \
                        folder up to date, `floodwall reload DIR --merge` applies only its own edits, and \
                        `floodwall reload DIR --force` replaces the plan anyway";

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    /// Only show what would change
    #[arg(long)]
    dry_run: bool,
    /// Replace the plan in force even if this folder is not based on it
    #[arg(long, conflicts_with = "dry_run")]
    force: bool,
    /// If this folder is not based on the plan in force, apply only its own edits, and then pull
    #[arg(long, conflicts_with_all = ["dry_run", "force"])]
    merge: bool,
    /// Confirm a customer file that leaves the addresses of many rows without an owner, or retiring a collector that alone
    /// hears a router
    #[arg(long)]
    allow_removal: bool,
}

pub(crate) fn run(args: Args) -> Result<()> {
    if args.dry_run {
        let config = Config::load(&args.cluster.dir)?;
        return dry_run(&args.cluster, &config, &Client::new(&config)?.patient());
    }
    let (mut config, turn) = Config::load_to_change(&args.cluster.dir)?;
    let client = Client::new(&config)?.patient();
    let plans = client.get(Route::new("plans"))?;
    plan::check_current(&config, &plans)?;
    take_download(&config, &client, &plans, args.force)?;
    // A follower whose key the plan revokes is cut off before it hears of the commit.
    if let Ok(Status { leader: Some(leader), .. }) = client.get(Route::new("status")) {
        client.prefer(&leader);
    }
    let route = Route::new("reload")
        .with("force", args.force)
        .with("merge", args.merge)
        .with("allow_removal", args.allow_removal)
        .with("limit", MOST_SHOWN);
    let mut reloaded: Reloaded = client
        .send(Method::POST, route, &files(&config)?)
        .map_err(|error| if error.is::<Conflict>() { anyhow!("{error}.\n{WAYS_OUT}.") } else { error })?;
    if args.merge {
        let pulled = plan::bring_up(&mut config, &client, false).and_then(|(.., set_aside)| {
            set_aside
                .iter()
                .for_each(|copy| eprintln!("note: the file as you edited it is kept in {}", copy.display()));
            Ok(config.refresh_bundles()?)
        });
        pulled.err().into_iter().for_each(warn_of_stale_folder);
        drop(turn);
        return report(&args.cluster, &client, &reloaded);
    }
    // If an answer was lost, the second try found the first one's plan.
    reloaded.changed |= reloaded.digest != plans.digest;
    if let Err(error) = config.set_base(digest(&reloaded.digest)?).and_then(|()| config.refresh_bundles()) {
        warn_of_stale_folder(error.into());
    }
    drop(turn);
    report(&args.cluster, &client, &reloaded)
}

/// A file from the dashboard names its own base. The line is removed, since it would not hold for the next edit.
fn take_download(config: &Config, client: &Client, plans: &Plans, is_forced: bool) -> Result<()> {
    let customers = config.customers_source()?;
    let Some((version, rest)) = split_download(&customers.text) else { return Ok(()) };
    let last_edit = plans.plans.iter().find(|plan| !plan.route.keeps_files()).map_or(0, |plan| plan.version);
    // The numbers between two plans may be those of a lineage that a restore has abandoned.
    let is_listed = plans.plans.iter().any(|plan| plan.version == version);
    let is_current = version == plans.version || is_listed && version >= last_edit;
    // A file that came by another way than this has kept its line in the plan.
    let in_force = plan::files(client, None)?.customers;
    let downloaded = || plan::files(client, Some(version)).map(|it| it.customers).unwrap_or_default();
    let is_edit = split_download(&in_force).is_some_and(|(kept, _)| kept == version)
        && keeps_changes(&downloaded(), &in_force, &customers.text);
    ensure!(
        is_forced || is_current || is_edit,
        "{} was downloaded from plan {version}, and is not based on plan {}, which is in force. Download it again, \
         delete the line that says so if it is an edit of the file in force, or replace the plan anyway with `floodwall reload DIR --force`",
        customers.path.display(),
        plans.version
    );
    config.plan_with(&customers)?;
    Ok(config.write_customers(&rest)?)
}

/// For a command that is about to write bundles, which carry the folder's edges and hooks to every machine. Fails if the
/// cluster says that they would undo a change. After a loss it cannot answer, and the command must work all the same.
pub(crate) fn check_based(config: &Config) -> Result<Option<Plans>> {
    let plans = check_files_based(config)?;
    if config.has_bundles() {
        config.secrets().check_tokens()?;
    }
    plans.iter().try_for_each(|plans| config.secrets().check_succeeds(&plans.folder_tokens))?;
    Ok(plans)
}

/// The same for a command that replaces the folder's tokens, which may therefore be revoked ones.
pub(crate) fn check_files_based(config: &Config) -> Result<Option<Plans>> {
    if !config.has_bundles() {
        return Ok(None);
    }
    let ask = || {
        let client = Client::new(config)?;
        anyhow::Ok((plan::listed(config, &client)?, differences(config, &client)?))
    };
    let answer = ask();
    ensure!(
        !answer.as_ref().is_err_and(anyhow::Error::is::<Unauthorized>),
        "the controllers refuse this token, so this folder may be out of date, and its bundles could undo changes; copy \
         `secrets/` from the folder that renewed the tokens, finish a renewal by restarting the controllers, or put an \
         admin token in FLOODWALL_TOKEN"
    );
    let Ok((plans, tried)) = answer else {
        eprintln!(
            "note: no controller said whether this folder is up to date, and a stale folder's bundles undo changes"
        );
        return Ok(None);
    };
    config.secrets().note_revoked(&plans.revoked_tokens)?;
    // No node takes its rows from a bundle that is out of date, and a program may change them faster than a folder can follow.
    ensure!(
        !tried.stale || plan::lacks_only_rows(config, &plans),
        "this folder is not based on plan {}, which is in force, so its bundles could undo what was changed since; run \
         `floodwall plan DIR pull` first, or for a restore, stop the controllers and run `floodwall restore DIR`",
        tried.version
    );
    Ok(Some(plans))
}

/// A command whose change is committed does not fail.
pub(crate) fn warn_of_stale_folder(error: anyhow::Error) {
    eprintln!("warning: the change is made, but this folder could not be brought up to date: {error:#}");
}

pub(crate) fn digest(text: &str) -> Result<u64> {
    Ok(u64::from_str_radix(text, 16)?)
}

fn files(config: &Config) -> Result<NewFiles> {
    let customers = config.customers_source()?;
    // The controller checks them too, but its errors could not name these files.
    config.plan_with(&customers)?;
    check::warn_of_unread_columns(&customers)?;
    config.older_copy(&customers).into_iter().for_each(|why| eprintln!("warning: {why}"));
    Ok(NewFiles {
        config: Some(config.source().text.clone()),
        based_on: Some(PlanName::base_of(config, &customers)),
        customers: Some(customers.text),
        alert_only: None,
    })
}

/// How the folder's files differ from the plan in force.
pub(crate) fn differences(config: &Config, client: &Client) -> Result<Reloaded> {
    client.send(Method::POST, Route::new("reload").with("dry_run", true).with("limit", 0), &files(config)?)
}

pub(crate) fn dry_run(cluster: &Cluster, config: &Config, client: &Client) -> Result<()> {
    let tried = differences(config, client)?;
    if cluster.json {
        return output::json(&tried);
    }
    print_differences(&tried.differences)?;
    print_orders(&tried)?;
    if let Some(removal) = &tried.removal {
        output::line(format!("A reload needs --allow-removal: {removal}."))?;
    }
    match tried {
        Reloaded { stale: true, version, .. } => output::line(format!(
            "This folder is not based on plan {version}, which is in force, so a reload would be refused."
        )),
        Reloaded { version, files_differ: true, differences, .. } if differences.total() == 0 => {
            output::line(format!("Against plan {version}: only notes or settings outside the plan differ."))
        }
        Reloaded { version, differences, .. } => {
            output::line(format!("Against plan {version}: {differences}."))
        }
    }
}

pub(crate) fn await_effect(client: &Client, reloaded: &Reloaded) {
    let from = Time::start_of(reloaded.from);
    // A plan that replaces every controller's key leaves none that can answer.
    let wait_ms = client.get::<Status>(Route::new("status")).map_or(0, |status| from.ms_since(status.now));
    std::thread::sleep(Duration::from_millis(wait_ms.try_into().unwrap_or(0)));
}

/// Waits until a new plan is in effect, and says what it changed.
pub(crate) fn report(cluster: &Cluster, client: &Client, reloaded: &Reloaded) -> Result<()> {
    if !cluster.json {
        print_differences(&reloaded.differences)?;
        print_orders(reloaded)?;
    }
    let from = Time::start_of(reloaded.from);
    await_effect(client, reloaded);
    match reloaded {
        _ if cluster.json => output::json(reloaded),
        Reloaded { changed: true, version, .. } => {
            output::line(format!("Plan {version} is in effect since {}.", units::moment(from)))
        }
        Reloaded { version, .. } => {
            output::line(format!("Nothing changed: the cluster has these files as plan {version}."))
        }
    }
}

fn print_orders(Reloaded { orders, .. }: &Reloaded) -> Result<()> {
    orders.iter().try_for_each(|order| output::line(format!("note: in the rule on {order}")))
}

pub(crate) fn print_differences(all: &Differences) -> Result<()> {
    for Difference { change, subject, settings } in &all.differences {
        let settings = settings.iter().filter(|it| *change == Verb::Changed || it.name != "customer");
        let settings = settings.map(|Setting { name, before, after }| {
            let [before, after] = [before, after].map(|value| value.as_deref().unwrap_or("unset"));
            match change {
                Verb::Added => format!("{name} {after}"),
                Verb::Removed => format!("{name} {before}"),
                Verb::Changed => format!("{name} {before} -> {after}"),
            }
        });
        let (mark, settings) = (["+", "-", "~"][*change as usize], settings.collect::<Vec<_>>().join(", "));
        output::line(format!("{mark} {subject}{}{settings}", if settings.is_empty() { "" } else { ": " }))?;
    }
    match all.total() - all.differences.len() {
        0 => Ok(()),
        more => output::line(format!("and {more} more")),
    }
}
