//! Reads the links' windows: each while it is new, and then again until it has settled.
//!
//! The first reading is what makes an alert prompt. Only later ones see the flows which a router held back.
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
use crate::rates::Rates;
use crate::unsettled::{Reading, Unsettled};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(250);
/// A new leader goes back so far, and no cursor falls further behind than windows are kept.
const BEHIND_SECONDS: [Epoch; 2] = [10, 115];
/// The most windows that are read in a round as they settle, and in their turns.
const WINDOWS_A_ROUND: [usize; 2] = [10, 3];
/// With prompt routers, a window settles within this.
const PROMPT_SECONDS: Epoch = 5;
const RATES_HOLD_SECONDS: u64 = 3;
/// A full link is described from so many seconds, which its alert has waited for.
const DESCRIBED_SECONDS: u16 = 5;

#[derive(Default)]
struct Cursors {
    /// The next window to read while it is new.
    new: Epoch,
    unsettled: Unsettled,
    rates_read_in: Epoch,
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
            let new = || Cursors { new: latest - BEHIND_SECONDS[0], ..Cursors::default() };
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
        if latest.abs_diff(self.rates_read_in) >= RATES_HOLD_SECONDS {
            (self.links.rates, self.rates_read_in) = (Rates::read(&watcher.controller, plan), latest);
        }
        let (oldest, fresh) = (latest - BEHIND_SECONDS[1], latest - BEHIND_SECONDS[0]);
        // The latest itself lacks what the routers export a little late.
        for epoch in self.new.max(oldest)..latest {
            self.new = epoch + 1;
            match epoch < fresh {
                true => self.unsettled.note(epoch, Reading::Open),
                false => _ = self.read(watcher, plan, epoch).await,
            }
        }
        for _ in 0..WINDOWS_A_ROUND[0] {
            let Some(epoch) = self.unsettled.oldest_open() else { break };
            if self.read(watcher, plan, epoch).await != Reading::Settled {
                break;
            }
        }
        for _ in 0..WINDOWS_A_ROUND[1] {
            let Some(epoch) = self.unsettled.take_turn(latest - PROMPT_SECONDS) else { break };
            self.read(watcher, plan, epoch).await;
        }
        self.links.forget_before(self.unsettled.keep_from(oldest).unwrap_or(latest), &watcher.warnings());
    }

    async fn read(&mut self, watcher: &Watcher, plan: &Plan, epoch: Epoch) -> Reading {
        let (Some(share), warnings) = (plan.policy.link_alert, watcher.warnings()) else {
            return Reading::Refused;
        };
        let mut alerted = Vec::from_iter(warnings.all().filter_map(|it| link_of(it)));
        alerted.sort_unstable();
        let scope = Scope::BusyLinks(share.of(1000), alerted);
        let all = Breakdown { by: By::Interface, protocol: None, scope, limit: usize::MAX };
        let reading = match watcher.reader.ask(Period::Window(epoch), &Question::rows(all)).await {
            Ok(view) => {
                let is_settled = view.status != Status::Open;
                let second = Second { epoch, is_settled, missing: &view.missing, rows: &view.answer.rows };
                self.links.handle_second(&second, plan, &warnings);
                if is_settled { Reading::Settled } else { Reading::Open }
            }
            Err(Error::NotFound(_)) => Reading::Settled,
            Err(_) => Reading::Refused,
        };
        self.unsettled.note(epoch, reading);
        reading
    }
}
