//! `floodwall plan`: reads back the plan in force and earlier ones.

use anyhow::{Context, Result};
use floodwall_api::routes::plans::diff::Differences;
use floodwall_api::routes::plans::reload::{NewFiles, PlanName, Reloaded};
use floodwall_api::routes::plans::{PlanFiles, PlanRecord, Plans};
use floodwall_config::{Config, History, SourceFile, Turn};
use floodwall_model::Time;
use serde_json::json;
use ureq::http::Method;

use crate::client::{Client, Cluster, Route};
use crate::output::{self, Table};
use crate::{reload, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// The plan in force and those before it (the default)
    List,
    /// Print a plan's customer file
    Show {
        /// Its number [default: the plan in force]
        version: Option<u64>,
        /// Print its floodwall.toml instead
        #[arg(long)]
        config: bool,
    },
    /// What a reload of this folder would change, or what a plan changed
    Diff {
        version: Option<u64>,
        /// The plan to compare that one with [default: the one before]
        #[arg(long, value_name = "VERSION", requires = "version")]
        since: Option<u64>,
    },
    /// Bring this folder's files up to the plan in force
    Pull,
    /// Stop blocking for every customer, and only raise alerts
    AlertOnly,
    /// End that, and block floods
    GoLive,
}

pub(crate) fn run(Args { cluster, action }: Args) -> Result<()> {
    let config = Config::load(&cluster.dir)?;
    let client = Client::new(&config)?.patient();
    match action.unwrap_or(Action::List) {
        Action::List => list(&cluster, &config, &client),
        Action::Show { version, config: wants_config } => match files(&client, version)? {
            files if cluster.json => output::json(&files),
            files if wants_config => output::line(files.config.context(NO_CONFIG)?.trim_end()),
            files => output::line(files.customers.trim_end()),
        },
        Action::Diff { version: None, .. } => reload::dry_run(&cluster, &config, &client),
        Action::Diff { version: Some(version), since } => {
            let route = Route::new(format!("plans/{version}/changes")).maybe("since", since).with("limit", 0);
            let differences: Differences = client.get(route)?;
            if cluster.json { output::json(&differences) } else { reload::print_differences(&differences) }
        }
        Action::Pull => match pull(&config, &client)?.0 {
            version if cluster.json => output::json(&json!({ "version": version })),
            version => output::line(format!("{} is now based on plan {version}.", cluster.dir.display())),
        },
        Action::AlertOnly => set_alert_only(&cluster, &config, &client, true),
        Action::GoLive => set_alert_only(&cluster, &config, &client, false),
    }
}

/// A pull tells this many of the latest plans apart, and takes the changes of any before them as one.
const MOST_STEPS: usize = 10;

const NO_CONFIG: &str = "the cluster gave no floodwall.toml: that takes an admin's token, and a plan from version \
                         0.3.0 must be reloaded once, from its own files or with --force";

pub(crate) fn files(client: &Client, version: Option<u64>) -> Result<PlanFiles> {
    client.get(Route::new(format!("plans/{}", version.map_or("current".into(), |it| it.to_string()))))
}

/// The plans, among which is the one that the folder is based on, if that is on record.
pub(crate) fn listed(config: &Config, client: &Client) -> Result<Plans> {
    client.get(Route::new("plans").maybe("with", config.base().map(|digest| format!("{digest:016x}"))))
}

/// The version of the plan that the folder is based on, if it is on record.
fn base<'a>(config: &Config, plans: &'a Plans) -> Option<&'a PlanRecord> {
    plans.plans.iter().find(|plan| match config.base() {
        Some(digest) => reload::digest(&plan.digest).ok() == Some(digest),
        None => plan.version == 1,
    })
}

/// Whether nothing but single rows has changed since that plan.
pub(crate) fn lacks_only_rows(config: &Config, plans: &Plans) -> bool {
    let since = |base: u64| plans.plans.iter().filter(move |it| it.version > base);
    base(config, plans).is_some_and(|base| since(base.version).all(|it| it.only_rows))
}

/// That plan's files, if they are kept.
fn base_texts(config: &Config, client: &Client, plans: &Plans) -> Result<Option<[String; 2]>> {
    let kept = base(config, plans).filter(|plan| plan.kept);
    kept.map(|plan| texts(files(client, Some(plan.version))?)).transpose()
}

/// The same, and those of the plans around it, before the one of version `newest`, as far as they are kept.
fn history(config: &Config, client: &Client, plans: &Plans, newest: u64) -> Result<History> {
    let Some(base) = base(config, plans).filter(|plan| plan.kept) else { return Ok(History::default()) };
    let edits = || plans.plans.iter().filter(|plan| plan.kept);
    let pulled = config.last_pulled().map(Some);
    let pulled = (plans.plans.iter())
        .find(|plan| plan.version <= base.version && Some(reload::digest(&plan.digest).ok()) == pulled)
        .map_or(0, |plan| plan.version);
    let between = |first, end| -> Result<Vec<_>> {
        let latest = edits().filter(|plan| (first..end).contains(&plan.version)).take(MOST_STEPS);
        let versions = Vec::from_iter(latest.map(|plan| plan.version));
        versions.into_iter().rev().map(|version| texts(files(client, Some(version))?)).collect()
    };
    Ok(History {
        before: between(pulled, base.version)?,
        base: base_texts(config, client, plans)?,
        after: between(base.version + 1, newest)?,
        sets_edits_aside: false,
    })
}

fn texts(files: PlanFiles) -> Result<[String; 2]> {
    Ok([files.config.context(NO_CONFIG)?, files.customers])
}

fn list(cluster: &Cluster, config: &Config, client: &Client) -> Result<()> {
    let plans = listed(config, client)?;
    if cluster.json {
        return output::json(&plans);
    }
    let mut table = Table::new(&["PLAN", "COMMITTED", "BY", "HOW", "ROWS", "FILES"]);
    for plan in &plans.plans {
        let by = output::or_dash(Some(&plan.by).filter(|by| !by.is_empty()));
        let (at, kept) = (units::moment(plan.at), if plan.kept { "kept" } else { "-" });
        table.row([
            plan.version.to_string(),
            at,
            by,
            units::name(plan.route),
            plan.rows.to_string(),
            kept.into(),
        ]);
    }
    table.print()?;
    let mode = if plans.policy.alert_only { "It only raises alerts" } else { "Blocking is on" };
    let from = units::moment(Time::start_of(plans.from));
    output::line(format!("Plan {} is in force from {from}. {mode}.", plans.version))?;
    if base(config, &plans).is_none_or(|base| base.digest != plans.digest) {
        output::line("This folder is not based on it; `floodwall plan DIR pull` brings it up to date.")?;
    }
    Ok(())
}

/// Brings the folder up to the plan in force. Returns that plan's version, and keeps others from the folder meanwhile.
pub(crate) fn pull(config: &Config, client: &Client) -> Result<(u64, Turn)> {
    let (mut config, turn) = Config::load_to_change(config.dir())?;
    let (version, plans, set_aside) = bring_up(&mut config, client, false)?;
    for copy in set_aside {
        eprintln!("warning: this folder's own edits are set aside in {}; make them again", copy.display());
    }
    match check_current(&config, &plans) {
        Ok(()) => drop(config.refresh_bundles()?),
        Err(error) => eprintln!("warning: this folder cannot reload or write bundles yet: {error}"),
    }
    Ok((version, turn))
}

/// The part of a pull that changes the two files. Returns the plan's version, all plans, and where any edits are set aside.
pub(crate) fn bring_up(
    config: &mut Config,
    client: &Client,
    sets_edits_aside: bool,
) -> Result<(u64, Plans, Vec<std::path::PathBuf>)> {
    let plans = listed(config, client)?;
    let new = files(client, None)?;
    let (version, digest) = (new.version, reload::digest(&new.digest)?);
    let history = History { sets_edits_aside, ..history(config, client, &plans, version)? };
    let set_aside = config.pull(history, texts(new)?, digest)?;
    Ok((version, plans, set_aside))
}

/// Fails if the folder lacks hooks, keys or tokens that are in force.
pub(crate) fn check_current(config: &Config, plans: &Plans) -> Result<()> {
    config.secrets().note_revoked(&plans.revoked_tokens)?;
    config.check_hooks()?;
    config.check_shippable(&plans.key_generations)?;
    config.secrets().check_tokens()?;
    Ok(config.secrets().check_succeeds(&plans.folder_tokens)?)
}

/// After a change that did not come from the folder's files: has the folder follow it, and reports it.
pub(crate) fn follow(cluster: &Cluster, config: &Config, client: &Client, reloaded: &Reloaded) -> Result<()> {
    if let Err(error) = pull(config, client) {
        reload::warn_of_stale_folder(error);
    }
    reload::report(cluster, client, reloaded)
}

fn set_alert_only(cluster: &Cluster, config: &Config, client: &Client, alert_only: bool) -> Result<()> {
    let mut files = NewFiles { alert_only: Some(alert_only), ..NewFiles::default() };
    if !alert_only {
        // Going live before the new limits are reloaded would block under the old ones.
        let unsent = reload::differences(config, client)?;
        anyhow::ensure!(
            unsent.differences.total() == 0 || unsent.stale && is_unedited(config, client)?,
            "this folder has edits that are not in force ({}); {}reload them first",
            unsent.differences,
            if unsent.stale { "pull, and " } else { "" }
        );
        files.based_on = Some(PlanName::Version(unsent.version));
    }
    // Programs may have changed customers since.
    let route = Route::new("reload").with("merge", !alert_only);
    follow(cluster, config, client, &client.send(Method::POST, route, &files)?)
}

/// Whether the folder's files are known to make the plan that they are based on.
fn is_unedited(config: &Config, client: &Client) -> Result<bool> {
    let Some([text, customers]) = base_texts(config, client, &listed(config, client)?)? else {
        return Ok(false);
    };
    let base = Config::parse(SourceFile { path: config.source().path.clone(), text })?;
    Ok(base.plan_with(&SourceFile { path: config.customers_path(), text: customers })? == config.plan()?)
}
