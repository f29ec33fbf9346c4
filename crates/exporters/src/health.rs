//! An exporter's health, as operators see it.

use std::collections::BTreeSet;

use floodwall_model::{ExporterHealth, ExporterState};

use crate::clock::EXACT;
use crate::exporter::Exporter;
use crate::span::{Ms, SECOND};
use crate::stream::{Stream, WARM_UP};
use crate::windows::SHORTEST_WAIT;

/// With more lag than this, a flood that needs half a second to prove itself cannot be blocked within three.
pub(crate) const PROMPT: Ms = 2_200;

/// `shift` is true time less monotonic time.
pub(crate) fn health(exporter: &Exporter, now: Ms, shift: Ms) -> ExporterHealth {
    let (router, local) = (&exporter.router, exporter.local(now));
    // Streams that have ended say nothing of how it is doing now.
    let streams = || exporter.awaited().filter(|stream| stream.expected_until > local);
    let live = || streams().filter(|stream| !stream.is_silent(local));
    let most = |of: &dyn Fn(&Stream) -> Ms| streams().map(of).max();

    let state = if exporter.is_gone(now) {
        ExporterState::Gone
    } else if live().next().is_none() {
        ExporterState::Silent
    } else if now - exporter.first_heard < WARM_UP {
        ExporterState::WarmingUp
    } else {
        ExporterState::Live
    };
    let formats: BTreeSet<_> = exporter.streams.keys().map(|id| id.format.name()).collect();
    let wall_offset =
        streams().max_by_key(|stream| stream.pace.last_heard).and_then(|s| s.timeline.wall_offset());
    let mut health = ExporterHealth {
        address: router.address.to_canonical(),
        state,
        formats: formats.into_iter().map(str::to_owned).collect(),
        last_heard_ms_ago: (now - exporter.last_heard).max(0),
        records_per_second: live().map(|stream| stream.pace.per_second().records).sum::<f32>().round() as u64,
        sampling_rates: exporter.rates.current(exporter.last_heard),
        sampling_rate_overridden: router.sampling_rate.is_some(),
        clock_error_ms: wall_offset.map(|offset| -offset - shift),
        clock_precision_ms: most(&|stream| stream.timeline.precision()).unwrap_or(SECOND),
        export_lag_ms: most(&|stream| stream.lags.seen()).unwrap_or(0),
        wait_ms: most(&|stream| stream.wait(router)).unwrap_or(SHORTEST_WAIT),
        fast_enough: most(&|stream| stream.lag(router)).is_some_and(|lag| lag <= PROMPT),
        loss_known: streams().all(|stream| !stream.sequence.is_broken()),
        counters: exporter.counters.clone(),
        warnings: Vec::new(),
        faults: Vec::new(),
    };
    health.warnings = warnings(&health, exporter, local);
    health.warnings.extend(exporter.rates.warning(local));
    let needs_options = router.sampling_rate.is_none() && streams().any(|stream| stream.needs_options);
    health.warnings.extend(exporter.rate_changes.warning(local).filter(|_| needs_options));
    health
}

fn warnings(health: &ExporterHealth, exporter: &Exporter, now: Ms) -> Vec<String> {
    let seconds = |ms: Ms| ms as f64 / SECOND as f64;
    let mut warnings = Vec::new();
    if matches!(health.state, ExporterState::Silent | ExporterState::Gone) {
        warnings.push(format!("nothing heard for {:.0} s", seconds(health.last_heard_ms_ago)));
        return warnings;
    }
    let is_missed = |stream: &Stream| stream.carries_flows && stream.is_missed(now);
    if let Some((id, stream)) = exporter.streams.iter().find(|(_, stream)| is_missed(stream)) {
        let (domain, port, silence) = (id.domain, id.source.port(), seconds(now - stream.pace.last_heard));
        warnings.push(format!("nothing heard for {silence:.0} s of its domain {domain} from port {port}"));
    }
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
    if !health.loss_known {
        warnings.push("breaks its format's sequence rule, so loss is unknown".to_owned());
    }
    if exporter.held.awaits_template() {
        warnings.push("sends data whose template has not arrived".to_owned());
    }
    if health.counters.records == 0 && health.counters.filtered_records > 0 {
        warnings.push("every record is left out: check count_egress and external_interfaces".to_owned());
    }
    warnings
}
