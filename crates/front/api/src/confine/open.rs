//! The routes, topics and fields that are open to a customer's token.

use axum::http::Method;

/// The fields that may be shown, at any depth of an answer, in groups of names with spaces between.
pub(super) type Fields = &'static [&'static str];

pub(super) enum Answer {
    Json(Fields),
    Stream,
    /// A report that is written for the customer.
    Page,
}

const AMOUNTS: &str = "key records packets bytes exact pps bps";
const TRAFFIC: &str = "epoch status revised saved superseded precision_ms stale age_ms total covered rows step points count uncounted";
const USAGE: &str = "network note summary seconds minutes saved_minutes partial_minutes last_minute mean peak percentile_95 baseline_bps";
const ROWS: &str = "rows more matching network customer prefix limits built_in rate_limit_bps alert_only filter hold_s warnings \
    divert divert_above blackhole blackhole_above shard";
const RULE: &str = "id target customer kind direction top_sources incident mitigation protocols signatures matches protocol src \
    src_port dst_port length tcp_flags set clear fragment matches_text collateral separable expires_at revision \
    rate_limit_bps state simulated lifted origin dropped_by level crossed crossed_limit measured measured_load \
    detected_at acknowledged_at installed_at ended_at suppressed_until";
const LIVE: &str = "live attack_id limit seen seen_complete dropping dropping_complete offered offered_at_most load \
    load_at_most load_limit load_limit_name dropped quiet_seconds hold_seconds unconfirmed overridden";
const TOTALS: &str = "totals peak peak_at_most volume volume_at_most dropped dropped_complete flood_from flood_seconds \
    flood_seconds_at_most complete answers from until rule_id stopped";
const STORY: &str = "span_end timeline at what changes_filter classes source_asns source_countries source_networks \
    source_ports destination_ports lengths label share described traffic samples margin rates_complete others unknown";
const RECORD: &str = "vectors edges_complete step curve epoch seen dropped_at_most";
const TALLY: &str = "tally rules pending alerts dropping dropping_complete paused";
const SUMS: &str = "incidents matching id customer first_target target incident began_at ended_at open summary attacks \
    largest going_on not_blocked at_least at_most outcome outcomes sizes may_be_larger vectors time_to_block ms \
    ms_at_most time_to_block_ms time_to_block_ms_at_most to recorded_from has_gaps days epoch outbound";

/// The fields whose own keys are data, and which pass whole.
pub(super) const TABLES: [&str; 3] = ["limits", "warnings", "outcomes"];
/// The fields that give a number for each of an attack's lists. Those of the closed lists are left out.
pub(super) const BY_LIST: [&str; 2] = ["others", "unknown"];
/// What a rule keeps of the flood that an earlier owner of its target got.
pub(super) const OF_FIRST_OWNER: Fields = &[
    STORY,
    "measured measured_load crossed crossed_limit level collateral separable top_sources incident tcp_flags",
];
/// The live figures that are of a second which has passed.
pub(super) const MEASURED: Fields = &[
    "seen seen_complete dropping dropping_complete offered offered_at_most load load_at_most load_limit load_limit_name",
];

/// Whether a route is narrowed by its `customer` parameter, and what it answers.
pub(super) fn route(method: &Method, route: &str) -> Option<(bool, Answer)> {
    use Answer::{Json, Page, Stream};
    Some(match route {
        "/windows/{epoch}/counts" => (true, Json(&[AMOUNTS, TRAFFIC])),
        _ if method != Method::GET => return None,
        "/whoami" => (false, Json(&["name role customer"])),
        "/windows/{epoch}" | "/minutes/{epoch}" | "/series/seconds" => (true, Json(&[AMOUNTS, TRAFFIC])),
        "/series/minutes" => (true, Json(&[AMOUNTS, TRAFFIC, USAGE])),
        "/describe" => (true, Json(&[AMOUNTS, STORY, "seconds complete kinds destinations tcp_flags"])),
        "/customers" => (true, Json(&[AMOUNTS, ROWS])),
        "/lookup/{address}" => (false, Json(&[AMOUNTS, ROWS])),
        "/rules" | "/alerts" => (
            true,
            Json(&[AMOUNTS, RULE, LIVE, "rules alerts paused warning name since at traffic unit reference"]),
        ),
        "/attacks" => (true, Json(&[AMOUNTS, RULE, TOTALS, "attacks next"])),
        "/attacks/{id}" => (false, Json(&[AMOUNTS, RULE, TOTALS, STORY, RECORD])),
        "/incidents" | "/summary" => (true, Json(&[AMOUNTS, TOTALS, SUMS])),
        "/incidents/{id}" => (false, Json(&[AMOUNTS, TOTALS, SUMS])),
        "/attacks/{id}/report" | "/incidents/{id}/report" => (false, Page),
        "/summary/report" => (true, Page),
        "/live" => (true, Stream),
        _ => return None,
    })
}

pub(super) fn topic(name: &str) -> Option<Fields> {
    Some(match name {
        "hello" => &["operator customer"],
        "pulse" => &[AMOUNTS, TALLY, "alert_only problems faults consequence hides_traffic"],
        "traffic" | "protocols" => &[AMOUNTS, TRAFFIC],
        "rules" => &[AMOUNTS, RULE, LIVE, TALLY, "page pages"],
        "rule" => &[AMOUNTS, RULE, LIVE, STORY, "complete"],
        _ => return None,
    })
}
