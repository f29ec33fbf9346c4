//! An exporter's health, as operators see it.

use std::collections::BTreeSet;

use floodwall_model::{ExporterHealth, ExporterState};

use crate::clock::EXACT;
use crate::exporter::Exporter;
use crate::gaps::Reason;
use crate::lags::LONGEST_LAG;
use crate::sequence::REORDERING;
use crate::span::{Ms, SECOND, Span};
use crate::stream::{Stream, WARM_UP};
use crate::windows::SHORTEST_WAIT;

/// With more lag than this, a flood that needs half a second to prove itself cannot be blocked within three.
pub(crate) const PROMPT: Ms = 2_200;

/// How long a loss stays in an exporter's health.
const LATELY: Ms = 12 * SECOND;
/// A loss is a fault from this many seconds' worth of export in that time, which is one part in a hundred.
const GRAVE: f32 = 0.1;
/// The ways in which a router that is sending can go uncounted.
const LOSSES: [(Reason, &str); 6] = [
    (
        Reason::SequenceGap,
        "its sequence numbers show that export is being lost; if they mean nothing, set no_sequence for it",
    ),
    (
        Reason::NoSequence,
        "its sequence numbers follow no known rule, are those of several routers that cannot be told apart, or skip what a replicator filters out; if they mean nothing, set no_sequence for it",
    ),
    (Reason::UnknownTemplate, ExporterHealth::NO_TEMPLATE),
    (
        Reason::Unusable,
        "sends records that are malformed, or lack a destination or a counter that can be read; `floodwall decode` says which",
    ),
    (
        Reason::Impossible,
        "sends records that no network can carry, such as packets under 20 bytes or flows that end before they start",
    ),
    (Reason::AgentDrops, "its sFlow agent loses samples before it sends them: sample less often"),
];

/// `shift` is true time less monotonic time.
pub(crate) fn health(exporter: &Exporter, now: Ms, shift: Ms) -> ExporterHealth {
    let (router, local) = (&exporter.router, exporter.local(now));
    // Streams that have ended say nothing of how it is doing now.
    let streams = || exporter.awaited().filter(|stream| stream.expected_until > local);
    let live = || streams().filter(|stream| !stream.is_silent(local));
    let most = |of: &dyn Fn(&Stream) -> Ms| streams().map(of).max();

    let state = if exporter.is_gone(now) {
        ExporterState::Gone
    } else if live().next().is_none() && (exporter.is_heard() || now - exporter.last_heard >= WARM_UP) {
        ExporterState::Silent
    } else if !exporter.is_heard() || now - exporter.first_heard < WARM_UP {
        ExporterState::WarmingUp
    } else {
        ExporterState::Live
    };
    let formats: BTreeSet<_> = exporter.streams.keys().map(|id| id.format.name()).collect();
    let wall_offset =
        streams().max_by_key(|stream| stream.pace.last_heard).and_then(|s| s.timeline.wall_offset());
    let mut health = ExporterHealth {
        address: router.address.to_canonical(),
        name: router.name.clone(),
        state,
        formats: formats.into_iter().map(str::to_owned).collect(),
        last_heard_ms_ago: (now - exporter.last_heard).max(0),
        records_per_second: live().map(|stream| stream.pace.per_second().records).sum::<f32>().round() as u64,
        sampling_rates: exporter.rates.current(exporter.last_heard),
        sampling_rate_overridden: router.sampling_rate.is_some(),
        clock_error_ms: wall_offset.map(|offset| -offset - shift),
        clock_precision_ms: most(&|stream| stream.timeline.precision()).unwrap_or(SECOND),
        slack_ms: most(&|stream| stream.slack.get()).unwrap_or(0),
        export_lag_ms: most(&|stream| stream.lags.seen()).unwrap_or(0),
        wait_ms: most(&|stream| stream.wait(router)).unwrap_or(SHORTEST_WAIT),
        fast_enough: most(&|stream| stream.lag(router)).is_some_and(|lag| lag <= PROMPT),
        loss_known: streams().all(|stream| !stream.sequence.is_broken()),
        counters: exporter.counters.clone(),
        warnings: Vec::new(),
        faults: Vec::new(),
    };
    if matches!(state, ExporterState::Silent | ExporterState::Gone) {
        health.warnings.push(format!("nothing heard for {:.0} s", seconds(health.last_heard_ms_ago)));
    } else if exporter.is_heard() {
        let lacks = exporter.lack_lately(Span { from: local - LATELY, to: local - REORDERING });
        let (faults, lesser): (Vec<_>, Vec<_>) = LOSSES
            .iter()
            .filter_map(|(reason, text)| Some((*reason, lacks.part(*reason)?, *text)))
            .partition(|(reason, part, _)| *part >= GRAVE || *reason == Reason::NoSequence);
        health.faults = other_faults(&health, exporter, local);
        health.faults.extend(faults.iter().map(|(.., text)| (*text).to_owned()));
        health.warnings = health.faults.clone();
        health.warnings.extend(lesser.iter().map(|(.., text)| (*text).to_owned()));
        health.warnings.extend(warnings(&health, exporter));
        health.warnings.extend(exporter.rates.warning(local));
        let needs_options = router.sampling_rate.is_none() && streams().any(|stream| stream.needs_options);
        health.warnings.extend(exporter.rate_changes.warning(local).filter(|_| needs_options));
        health.warnings.extend(exporter.repeats.warning(local).filter(|_| needs_options));
    }
    health
}

fn seconds(ms: Ms) -> f64 {
    ms as f64 / SECOND as f64
}

fn other_faults(health: &ExporterHealth, exporter: &Exporter, now: Ms) -> Vec<String> {
    let mut faults = Vec::from_iter(exporter.rates.fault(now));
    let is_missed = |stream: &Stream| stream.carries_flows && stream.is_missed(now);
    let missed =
        exporter.streams.iter().filter(|(_, it)| is_missed(it)).map(|(id, it)| (*id, it.pace.last_heard));
    let absent = exporter.absent_streams(now).filter(|(_, last_heard)| now - last_heard > WARM_UP);
    if let Some((id, last_heard)) = missed.chain(absent).next() {
        let (domain, port, silence) = (id.domain, id.source.port(), seconds(now - last_heard));
        faults.push(format!("nothing heard for {silence:.0} s of its domain {domain} from port {port}"));
    }
    if let Some([one, other]) =
        exporter.rate_changes.alternating().filter(|_| !health.sampling_rate_overridden)
    {
        faults.push(format!("announces 1 in {one} and 1 in {other} by turns, so it may be two routers that cannot be told apart: give each its own observation domain"));
    }
    if exporter.streams.values().any(|stream| now - stream.unbounded_at < LONGEST_LAG) {
        faults.push("sends flows that do not say how long they lasted, which prove no flood: export both of their times, or set active_timeout_s for it".to_owned());
    }
    if exporter.rates.fault(now).is_none()
        && health.counters.records == 0
        && health.counters.filtered_records > 0
    {
        faults.push("every record is left out: check count_egress and external_interfaces".to_owned());
    }
    faults
}

fn warnings(health: &ExporterHealth, exporter: &Exporter) -> Vec<String> {
    let mut warnings = Vec::new();
    if !health.fast_enough {
        let lag = seconds(exporter.lag());
        warnings
            .push(format!("records are sent up to {lag:.1} s after their traffic, too slow to block in 3 s"));
    }
    if health.state == ExporterState::Live && health.clock_precision_ms > EXACT {
        let precision = health.clock_precision_ms;
        warnings
            .push(format!("its times are coarse or rare, so records are placed to within {precision} ms"));
    }
    if exporter.awaited().any(|stream| stream.timeline.lacks_boot_time()) {
        warnings.push("has given no boot time since its clock was set, so its flows are placed by the promptest of them".to_owned());
    }
    if !health.loss_known {
        warnings.push("keeps no usable sequence numbers, so loss is unknown".to_owned());
    }
    warnings
}
