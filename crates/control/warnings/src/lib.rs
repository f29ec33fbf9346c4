//! Finds trouble that is under every limit, and raises alerts for it. Nothing here blocks.
//!
//! It runs on the leader, on threads of its own, and reads only what any client of the API could. The alerts are in the ledger.
//! All else is read again by a new leader.
//!
//! [`full_links`] judges the links' seconds, which [`link_watch`] reads. [`relief`] picks the rows of an order for a link.
//! [`minutes`] judges what [`minute_watch`] reads: by [`unusual`], against a [`baseline`], and by [`near_limit`].

pub mod baseline;
mod episodes;
mod full_links;
mod link_watch;
mod minute_watch;
mod minutes;
mod near_limit;
mod rates;
pub mod relief;
mod unsettled;
mod unusual;

use std::sync::Arc;

use floodwall_attacks::Attacks;
use floodwall_controller::{Handle, Shards};
use floodwall_model::Plan;
use floodwall_query::Reader;
use floodwall_rules::{Command, Finding, WarningNews, Warnings};
use floodwall_wire::draw::Draw;
use futures_util::future::join_all;
pub use minute_watch::{tenures, troubles};

/// So many alerts are described at a time. The others are raised at once, and take turns.
const DESCRIBED_AT_ONCE: usize = 4;
/// The most in one entry of the log.
const COMMITTED_AT_ONCE: usize = 500;

struct Watcher {
    controller: Handle,
    attacks: Arc<Attacks>,
    reader: Reader<Shards>,
}

/// Watches whenever this controller leads. A minute can take a second to judge, so the links have another thread.
pub fn start(controller: Handle, attacks: Arc<Attacks>) -> std::io::Result<()> {
    let watcher = Arc::new(Watcher { reader: Reader::new(Shards(controller.clone())), controller, attacks });
    spawn("links", watcher.clone(), link_watch::run)?;
    spawn("minutes", watcher, minute_watch::run)
}

fn spawn(
    name: &str,
    watcher: Arc<Watcher>,
    run: impl AsyncFnOnce(&Watcher) + Send + 'static,
) -> std::io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(run(&watcher))).map(drop)
}

impl Watcher {
    /// The plan in force, while this controller leads.
    fn plan(&self) -> Option<Arc<Plan>> {
        let leads = self.controller.leader().as_ref() == Some(self.controller.name());
        Some(self.controller.plans().filter(|_| leads)?.at(self.controller.now().epoch()).clone())
    }

    fn warnings(&self) -> Arc<Warnings> {
        self.controller.peek(|ledger| ledger.warnings().clone())
    }

    /// Commits some news, after describing the traffic of the first findings for which `draw` has a question. Says whether the
    /// ledger has it all.
    async fn report(
        &self,
        mut news: Vec<WarningNews>,
        draw: impl Fn(&Finding, &Plan) -> Option<Draw>,
    ) -> bool {
        // An earlier plan may give a customer what has since become another's.
        let Some(plan) = &self.plan() else { return false };
        let findings = news.iter_mut().filter_map(|it| match it {
            WarningNews::Found(finding) => Some((draw(finding, plan)?, finding)),
            WarningNews::Ended(..) => None,
        });
        let describe = async |(draw, finding): (Draw, &mut Box<Finding>)| {
            let Ok(drawing) = self.attacks.portraits.draw(plan, draw).await else { return };
            let seconds = drawing.seconds;
            finding.description =
                self.attacks.portraits.describe(drawing, plan).map(|it| it.per_second(seconds));
        };
        join_all(findings.take(DESCRIBED_AT_ONCE).map(describe)).await;
        for some in news.chunks(COMMITTED_AT_ONCE) {
            if self.controller.command(Command::Warn(some.into())).await.is_err() {
                return false;
            }
        }
        true
    }
}
