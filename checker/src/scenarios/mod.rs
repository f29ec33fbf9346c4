//! The scenarios. Each makes a plan, does its harm on time, and leaves most of the judging to `check`.

mod chance;
mod collectors;
mod commands;
mod controllers;
mod detection;
mod edges;
mod escalation;
mod files;
mod fleet;
mod history;
mod hooks;
mod interface;
mod lifecycle;
mod limits;
mod matching;
mod members;
mod overload;
mod plans;
mod policy;
mod records;
mod routers;
mod sampling;
mod shards;
pub(crate) mod soak;
mod strain;
mod timing;
mod upgrade;
mod wide_row;

use anyhow::{Context, Result};

use crate::check::Report;
use crate::run::Setting;

type Scenario = fn(&Setting) -> Result<Report>;

/// The longest come first, so that a parallel run ends early.
pub(crate) const SCRIPTED: &[(&str, Scenario)] = &[
    ("fleet", fleet::fleet),
    ("staged-fleet", fleet::staged_fleet),
    ("full-disks", shards::full_disks),
    ("attack-records", records::attack_records),
    ("escalation", escalation::escalation),
    ("restore", records::restore),
    ("wide-row", wide_row::wide_row),
    ("tokens-and-audit", records::tokens_and_audit),
    ("saved-minutes", shards::saved_minutes),
    ("returning-floods", strain::returning_floods),
    ("stuck-commits", strain::stuck_commits),
    ("two-of-three", strain::two_of_three),
    ("storm-v4", strain::storm_v4),
    ("storm-v6", strain::storm_v6),
    ("second-rule", plans::second_rule),
    ("go-live", plans::go_live),
    ("first-week", plans::first_week),
    ("stale-files", plans::stale_files),
    ("unchosen-limits", plans::unchosen_limits),
    ("bgp-edge", edges::bgp),
    ("reports", history::reports),
    ("suggest", history::suggest),
    ("retention", history::retention),
    ("one-node-cut", overload::one_node_cut),
    ("overload", overload::starved_replicas),
    ("tight-recovery", overload::tight_recovery),
    ("nftables-edge", edges::nftables),
    ("rate-limits", matching::rate_limits),
    ("trusted-sources", matching::trusted_sources),
    ("damaged-disks", shards::damaged_disks),
    ("totals", limits::totals),
    ("retire", members::retire),
    ("long-flows", detection::long_flows),
    ("dual-old-shard", routers::dual_old_shard),
    ("hidden-flood", lifecycle::hidden_flood),
    ("withdrawal", lifecycle::withdrawal),
    ("dead-collector", lifecycle::dead_collector),
    ("minor-collectors", lifecycle::minor_collectors),
    ("lossy-withdrawal", lifecycle::lossy_withdrawal),
    ("leader-faults", controllers::leader_faults),
    ("collector-restarts", collectors::restarts),
    ("busy-minutes", shards::busy_minutes),
    ("replica-faults", shards::replica_faults),
    ("pauses", shards::pauses),
    ("shard-outage", shards::outage),
    ("coming-back", controllers::coming_back),
    ("reload-failover", controllers::reload_failover),
    ("edges", controllers::edges),
    ("power-cut", controllers::power_cut),
    ("collector-cut", collectors::cut_off),
    ("clock-steps", collectors::clock_steps),
    ("exporters-come-and-go", collectors::come_and_go),
    ("bad-datagrams", collectors::bad_datagrams),
    ("surges", collectors::surges),
    ("socket-drops", collectors::socket_drops),
    ("unruly-routers", interface::unruly_routers),
    ("one-second-timeouts", interface::one_second_timeouts),
    ("dual-export", routers::dual_export),
    ("late-templates", collectors::late_templates),
    ("five-controllers", controllers::five_controllers),
    ("dual-growth", routers::dual_growth),
    ("dual-loss", routers::dual_loss),
    ("unordered-steps", routers::unordered_steps),
    ("restamped-backlog", routers::restamped_backlog),
    ("line-cards", routers::line_cards),
    ("short-stalls", routers::short_stalls),
    ("slow-path", routers::slow_path),
    ("late-records", routers::late_records),
    ("bursty-exporters", routers::bursty_exporters),
    ("moving-edges", edges::moving),
    ("replace", members::replace),
    ("drains", members::drains),
    ("declared-routers", routers::declared),
    ("hooks", hooks::hooks),
    ("new-rates", sampling::new_rates),
    ("late-rates", sampling::late_rates),
    ("ending-delays", timing::ending_delays),
    ("wandering-delays", timing::wandering_delays),
    ("floods-in-doubt", timing::floods_in_doubt),
    ("slow-backlogs", timing::slow_backlogs),
    ("rare-backlogs", timing::rare_backlogs),
    ("bursty-steps", timing::bursty_steps),
    ("lagging-timers", timing::lagging_timers),
    ("dual-long-flows", timing::dual_long_flows),
    ("dual-long-innocents", timing::dual_long_innocents),
    ("unpinned-timers", timing::unpinned_timers),
    ("warming-collectors", timing::warming_collectors),
    ("widening", controllers::widening),
    ("new-limits", lifecycle::new_limits),
    ("growth", commands::growth),
    ("route-budget", edges::route_budget),
    ("policy", lifecycle::policy),
    ("services", matching::services),
    ("signatures", matching::signatures),
    ("class-limits", policy::class_limits),
    ("outbound-and-unlisted", limits::outbound_and_unlisted),
    ("alerts", policy::alerts),
    ("corrections", policy::corrections),
    ("budget", lifecycle::budget),
    ("thousand-floods", detection::thousand_floods),
    ("operator", lifecycle::operator),
    ("hot-victim", detection::hot_victim),
    ("skewed-bursts", detection::skewed_bursts),
    ("late-bursts", detection::late_bursts),
    ("stalled-exporter", detection::stalled_exporter),
    ("thresholds", detection::thresholds),
    ("low-worth", chance::low_worth),
    ("rising-floods", detection::rising_floods),
    ("carpets", detection::carpets),
    ("nesting", detection::nesting),
    ("protocols", detection::protocols),
    ("cold-start", detection::cold_start),
    ("tiny-load", interface::tiny_load),
    ("coarse-exporter", interface::coarse_exporter),
    ("no-exporter", interface::no_exporter),
    ("commands", commands::commands),
    ("api", interface::api),
    ("decode", files::decode),
    ("customer-files", files::customer_files),
];

/// These take many minutes or need another binary, and run only when named.
const LONG: [(&str, Scenario); 5] = [
    ("upgrade", upgrade::upgrade),
    ("soak", soak::soak),
    ("chance", chance::chance),
    ("ten-minutes", lifecycle::ten_minutes),
    ("long-hold", edges::long_hold),
];

pub(crate) fn find(name: &str) -> Result<Scenario> {
    let all = || SCRIPTED.iter().copied().chain(LONG);
    let names = || all().map(|(name, _)| name).collect::<Vec<_>>().join(", ");
    let found = all().find(|(known, _)| *known == name).map(|(_, scenario)| scenario);
    found.with_context(|| format!("no scenario is called {name}; there are {}", names()))
}
