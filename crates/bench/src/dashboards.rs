//! The load of open dashboards: each asks one controller for the latest breakdowns, every second.

use floodwall_model::{Role, Time};

use crate::Api;
use crate::run::Deadline;

const BREAKDOWNS: [&str; 3] = ["customer", "prefix", "protocol"];

/// Plays dashboard `number` of `count`. Returns each request's milliseconds, or `None` where it failed.
pub(crate) fn watch(
    api: &Api,
    number: u32,
    count: u32,
    from: Time,
    until: Time,
    deadline: &Deadline,
) -> Vec<Option<f64>> {
    let controllers: Vec<_> = api.with_role(Role::Controller).collect();
    let controller = controllers[number as usize % controllers.len()];
    let mut timings = Vec::new();
    let mut due = from.plus_ms(i64::from(number) * 1000 / i64::from(count));
    while due < until && deadline.sleep_until(due) {
        for by in BREAKDOWNS {
            let began = std::time::Instant::now();
            let answer = api.call(controller, &format!("/api/v1/windows/latest?by={by}&limit=20"), None);
            timings.push(answer.ok().map(|_| began.elapsed().as_secs_f64() * 1000.0));
        }
        due = due.plus_ms(1000).max(floodwall_traffic::wall_clock());
    }
    timings
}
