//! Reads the links' windows: each once while it is new, and again when it has settled.
//!
//! The first reading is what makes an alert prompt. The second is the only one that sees the flows which a router held back.
//! Replicas give only the links that are near their share or have an alert, since nearly all are neither.

use std::time::Duration;

use floodwall_model::{Epoch, Plan};
use floodwall_query::{Error, Period};
use floodwall_rules::{Concern, Finding};
use floodwall_sketch::{Breakdown, By, Question, Scope};
use floodwall_wire::draw::Draw;
use floodwall_wire::query::Status;

use crate::Watcher;
use crate::full_links::{FullLinks, Second, link_of};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);
/// A new leader goes back so far, and no cursor falls further behind than windows are kept.
const BEHIND_SECONDS: [Epoch; 2] = [10, 115];
/// The most windows that one cursor reads in a round.
const WINDOWS_A_ROUND: Epoch = 10;
/// A full link is described from so many seconds, which its alert has waited for.
const DESCRIBED_SECONDS: u16 = 5;

struct Cursors {
    /// The next window to read while it is new, and the next to read when it has settled.
    new: Epoch,
    settled: Epoch,
    links: FullLinks,
}

pub(crate) async fn run(watcher: &Watcher) {
    let mut cursors = None;
    loop {
        tokio::time::sleep(BETWEEN_ROUNDS).await;
        let Some(plan) = watcher.plan() else {
            cursors = None;
            continue;
        };
        if plan.policy.link_alert.is_none() {
            cursors = None;
            if watcher.warnings().all().all(|it| link_of(it).is_none()) {
                continue;
            }
        } else if let Ok(latest) = watcher.reader.latest_epoch().await {
            // True time can step back.
            cursors.take_if(|it: &mut Cursors| it.new > latest + BEHIND_SECONDS[0]);
            let first = latest - BEHIND_SECONDS[0];
            let new = || Cursors { new: first, settled: first, links: FullLinks::default() };
            cursors.get_or_insert_with(new).advance(watcher, &plan, latest).await;
        }
        let unwatched = FullLinks::default();
        let links = cursors.as_ref().map_or(&unwatched, |it| &it.links);
        let news = links.news(&plan, &watcher.warnings());
        let draw = |finding: &Finding, plan: &Plan| {
            let Concern::Link(id) = finding.warning.concern else { return None };
            Some(Draw::of_link(&plan.policy.exporters.link_finder()(id)?, Vec::new(), DESCRIBED_SECONDS))
        };
        watcher.report(news, draw).await;
    }
}

impl Cursors {
    async fn advance(&mut self, watcher: &Watcher, plan: &Plan, latest: Epoch) {
        self.new = self.new.max(latest - BEHIND_SECONDS[0]);
        self.settled = self.settled.max(latest - BEHIND_SECONDS[1]);
        // The latest itself lacks what the routers export a little late.
        while self.new < latest {
            _ = self.read(watcher, plan, self.new, false).await;
            self.new += 1;
        }
        for epoch in self.settled..latest.min(self.settled + WINDOWS_A_ROUND) {
            let is_done = match watcher.reader.ask(Period::Window(epoch), &Question::default()).await {
                Ok(view) => {
                    view.status != Status::Open && self.read(watcher, plan, epoch, true).await.is_ok()
                }
                Err(error) => matches!(error, Error::NotFound(_)),
            };
            if !is_done {
                break;
            }
            self.settled += 1;
        }
        self.links.forget_before(self.settled, &watcher.warnings());
    }

    async fn read(
        &mut self,
        watcher: &Watcher,
        plan: &Plan,
        epoch: Epoch,
        is_settled: bool,
    ) -> Result<(), Error> {
        let (Some(share), warnings) = (plan.policy.link_alert, watcher.warnings()) else { return Ok(()) };
        let mut alerted = Vec::from_iter(warnings.all().filter_map(|it| link_of(it)));
        alerted.sort_unstable();
        let scope = Scope::BusyLinks(share.of(1000), alerted);
        let all = Breakdown { by: By::Interface, protocol: None, scope, limit: usize::MAX };
        let view = watcher.reader.ask(Period::Window(epoch), &Question::rows(all)).await?;
        let second = Second { epoch, is_settled, missing: &view.missing, rows: &view.answer.rows };
        self.links.handle_second(&second, plan, &warnings);
        Ok(())
    }
}
