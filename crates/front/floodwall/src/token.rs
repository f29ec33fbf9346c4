//! `floodwall token`: prints the tokens of a cluster's folder, and manages the named ones.

use anyhow::{Result, ensure};
use floodwall_api::routes::access::{Holder, NewToken, Revoked, Tokens};
use floodwall_config::Config;
use floodwall_model::{Privilege, Role};
use ureq::http::Method;

use crate::client::{Cluster, Route};
use crate::output::{self, Table};
use crate::{reload, units};

#[derive(clap::Args)]
pub(crate) struct Args {
    #[command(flatten)]
    cluster: Cluster,
    #[command(subcommand)]
    action: Option<Action>,
    /// Print the token that can look but change nothing
    #[arg(long)]
    read_only: bool,
    /// Print the token with which to post drops to this enforcer. No other node takes it
    #[arg(long, value_name = "ENFORCER", conflicts_with_all = ["read_only", "renew"])]
    edge: Option<String>,
    /// Replace both tokens first. Every node takes them once one controller has restarted with its new bundle
    #[arg(long)]
    renew: bool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Make a token for one person or program, and print it this once
    Add {
        name: String,
        /// viewer reads; responder also blocks, withdraws and pauses; admin also changes plans and tokens
        #[arg(long, value_parser = units::parse_name::<Privilege>, required_unless_present = "customer")]
        role: Option<Privilege>,
        /// Limit it to this customer's traffic and attacks, as a viewer
        #[arg(long, value_name = "NAME")]
        customer: Option<String>,
        /// Let it expire after this long, such as 12h or 90d
        #[arg(long = "for", value_name = "TIME", value_parser = parse_life)]
        life_s: Option<u32>,
        /// Make it a sign-in proxy's, whose users in this group get a role or customer:NAME. Repeat it for each group
        #[arg(long = "group", value_name = "GROUP=GRANT", value_parser = parse_group)]
        groups: Vec<(String, String)>,
    },
    /// The named tokens
    List,
    /// Revoke a named token
    Revoke { name: String },
}

fn parse_life(text: &str) -> Result<u32, String> {
    units::parse_duration(text)?.as_secs().try_into().map_err(|_| "it is negative, or too long".into())
}

fn parse_group(text: &str) -> Result<(String, String), String> {
    let (group, grant) =
        text.split_once('=').ok_or("write it like noc=responder or acme-staff=customer:acme")?;
    Ok((group.into(), grant.into()))
}

fn manage(cluster: &Cluster, action: Action) -> Result<()> {
    let (client, route) = (cluster.connect()?, Route::new("tokens"));
    match action {
        Action::Add { name, role, customer, life_s, groups } => {
            let (count, groups) = (groups.len(), std::collections::BTreeMap::from_iter(groups));
            ensure!(groups.len() == count, "a group is named twice");
            let role = role.unwrap_or(Privilege::Viewer);
            let new: NewToken = client.send(
                Method::POST,
                route,
                &Holder { name, role, customer, expires_in_s: life_s, groups },
            )?;
            if cluster.json { output::json(&new) } else { output::line(new.token) }
        }
        Action::Revoke { name } => {
            let revoked: Revoked = client.delete(route.item(&name))?;
            if cluster.json { output::json(&revoked) } else { output::line(format!("Revoked {name}.")) }
        }
        Action::List => {
            let all: Tokens = client.get(route)?;
            let mut table = Table::new(&["NAME", "ROLE", "CREATED", "BY", "EXPIRES", "ONLY FOR"]);
            for it in &all.tokens {
                let ends = if it.expired {
                    "expired".into()
                } else {
                    output::or_dash(it.expires_at.map(units::moment))
                };
                let groups = it.groups.iter().map(|(group, grant)| format!("{group}={grant}"));
                let only = output::or_dash(
                    it.customer.iter().cloned().chain(groups).reduce(|all, it| all + ", " + &it),
                );
                table.row(
                    [&it.name, it.role.name(), &units::moment(it.created_at), &it.created_by, &ends, &only]
                        .map(String::from),
                );
            }
            if cluster.json { output::json(&all) } else { table.print() }
        }
    }
}

pub(crate) fn run(args: Args) -> Result<()> {
    if let Some(action) = args.action {
        let is_plain = !(args.read_only || args.renew || args.edge.is_some());
        ensure!(is_plain, "--read-only, --edge and --renew are for the folder's tokens, not for named ones");
        return manage(&args.cluster, action);
    }
    let config = Config::load(&args.cluster.dir)?;
    let secrets = config.secrets();
    if args.renew {
        let (config, _turn) = Config::load_to_change(config.dir())?;
        let plans = reload::check_files_based(&config)?;
        let (key_generations, in_force) =
            plans.map(|it| (it.key_generations, it.folder_tokens)).unwrap_or_default();
        config.check_shippable(&key_generations)?;
        secrets.renew_tokens(&in_force)?;
        if let Some(bundles) = config.refresh_bundles()? {
            eprintln!("Copy the folders in {} to their hosts again.", bundles.display());
        }
        eprintln!(
            "Restart the controllers and enforcers in turn. Every controller changes to the new tokens with the first restart, and each enforcer with its own."
        );
    }
    let token = match args.edge {
        Some(name) => {
            let node = config.node(&name)?;
            ensure!(node.role == Role::Enforcer, "{name} is not an enforcer");
            secrets.edge_token(node)?
        }
        None if args.read_only => secrets.read_only_token()?,
        None => secrets.operator_token()?,
    };
    if args.cluster.json { output::json(&serde_json::json!({ "token": token })) } else { output::line(token) }
}
