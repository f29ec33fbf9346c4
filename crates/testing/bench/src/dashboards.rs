//! The load of open dashboards: each holds the stream that the page's first view holds.

use std::time::Duration;

use anyhow::Result;
use floodwall_model::{Epoch, Role, Time};
use floodwall_traffic::wall_clock;
use serde::Deserialize;

use crate::deadline::Deadline;
use crate::{Api, Node};

const BREAKDOWNS: [&str; 3] = ["customer", "prefix", "subnet"];
const RETRY_MS: i64 = 500;
/// How long past the end a connection may wait for the event that lets it notice.
const GRACE: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
struct Event {
    value: Option<ShownSecond>,
}

#[derive(Deserialize)]
struct ShownSecond {
    epoch: Epoch,
    status: Option<String>,
}

/// Plays dashboard `number` of `count`. Returns how old each second had grown when a newer one replaced it,
/// in milliseconds, and a `None` for each connection lost.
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
    let by = BREAKDOWNS[number as usize / controllers.len() % BREAKDOWNS.len()];
    let mut viewer = Viewer { api, controller, by, newest: None, ages: Vec::new() };
    let mut due = from.plus_ms(i64::from(number) * 1000 / i64::from(count));
    while due < until && deadline.sleep_until(due) {
        if viewer.listen(until, deadline).is_err() {
            viewer.ages.push(None);
        }
        due = wall_clock().plus_ms(RETRY_MS);
    }
    viewer.ages
}

struct Viewer<'a> {
    api: &'a Api,
    controller: &'a Node,
    by: &'a str,
    newest: Option<Epoch>,
    ages: Vec<Option<f64>>,
}

impl Viewer<'_> {
    fn listen(&mut self, until: Time, deadline: &Deadline) -> Result<()> {
        let path = format!("/api/v1/live?topics=pulse,traffic,protocols,rules&order=packets&by={}", self.by);
        let span = Duration::from_millis(until.ms_since(wall_clock()).unsigned_abs()) + GRACE;
        let opened = wall_clock().epoch();
        let mut is_traffic = false;
        for line in self.api.stream(self.controller, &path, span)? {
            let (line, now) = (line?, wall_clock());
            if now >= until || !deadline.sleep_until(now) {
                break;
            }
            if let Some(data) = line.strip_prefix("data: ").filter(|_| is_traffic)
                && let Some(ShownSecond { epoch, status: Some(_) }) =
                    serde_json::from_str::<Event>(data)?.value
                && epoch >= opened
                && Some(epoch) > self.newest
                && let Some(replaced) = self.newest.replace(epoch)
            {
                self.ages.push(Some(now.ms_since(Time::start_of(replaced + 1)) as f64));
            }
            is_traffic = line == "event: traffic";
        }
        Ok(())
    }
}
