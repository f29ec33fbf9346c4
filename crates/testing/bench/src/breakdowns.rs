//! Times whole breakdowns of windows that no controller has reason to have loaded.

use std::time::Instant;

use floodwall_model::{Epoch, Role, Time};
use floodwall_traffic::{World, wall_clock};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use crate::Api;
use crate::deadline::Deadline;
use crate::windows::{settled, steady_windows};

const ASK_EVERY_MS: i64 = 1500;
const BREAKDOWNS: [&str; 4] = ["subnet", "prefix", "customer", "host"];
/// A window is asked for between this long after it settled, when the other questions about it are over...
const YOUNGEST_MS: i64 = 3000;
/// ...and this long after its start, before it may be gone.
const OLDEST_MS: i64 = 110_000;

/// Asks the controllers in turn, each time about another window at random. Returns how many milliseconds
/// each answer took, and `None` for each that did not come.
pub(crate) fn watch(api: &Api, world: &World, start: Time, deadline: &Deadline) -> Vec<Option<f64>> {
    let scenario = world.scenario();
    let mut rng = SmallRng::seed_from_u64(scenario.seed);
    let mut unasked: Vec<Epoch> =
        steady_windows(start, scenario).filter(|epoch| !world.is_audited(*epoch)).collect();
    let controllers: Vec<_> = api.with_role(Role::Controller).collect();
    let (mut due, end) = (start, start.plus_ms(i64::from(scenario.seconds) * 1000));
    let mut timings = Vec::new();
    while due < end && deadline.sleep_until(due) {
        unasked.retain(|epoch| due.ms_since(Time::start_of(*epoch)) < OLDEST_MS);
        let ready = unasked.partition_point(|epoch| due.ms_since(settled(*epoch, scenario)) >= YOUNGEST_MS);
        if let Some(position) = (0..ready).choose(&mut rng) {
            let (epoch, turn) = (unasked.remove(position), timings.len());
            let path = format!("/api/v1/windows/{epoch}?by={}&limit=0", BREAKDOWNS[turn % BREAKDOWNS.len()]);
            let began = Instant::now();
            let answer = api.call(controllers[turn % controllers.len()], &path, None);
            timings.push(answer.ok().map(|_| began.elapsed().as_secs_f64() * 1000.0));
        }
        due = due.plus_ms(ASK_EVERY_MS).max(wall_clock());
    }
    timings
}
