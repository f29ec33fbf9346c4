//! Dashboards and operators, who put their questions to any controller.

use std::sync::Arc;

use floodwall_api::Error;
use floodwall_api::traffic::{Breakdown, Period, Report, Row};
use floodwall_model::{ClassSet, Epoch, NodeName, Protocol, Role, Time};
use floodwall_rules::{Block, Command, Context, Decider, Rule, Withdrawal};
use floodwall_sketch::{By, Question, Scope};
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;

use crate::cluster::{Api, Cluster};
use crate::record::{Call, Record, Shown, Span};
use crate::script::{Script, pick};

const ROUND_MS: i64 = 500;
const IN_TURN_AGE_SECONDS: i64 = 20;
/// The least time after the calm in which everything is seen to converge.
const AFTERMATH_MS: i64 = 30_000;
/// By then every automatic rule must have gone: its hold, and time for the last node to come back.
const LAST_RULE_MS: i64 = 80_000;

pub(crate) struct Clients {
    rng: StdRng,
    next_round: Time,
    rounds: u64,
    /// Besides those picked at random, every window is asked about in turn.
    next_window: Epoch,
    first_minute: Epoch,
    calm: Time,
    /// `LAST_RULE_MS`, and the wait for the floods' last flows.
    last_rule_ms: i64,
    /// The floods' targets and some ordinary hosts.
    targets: Arc<[IpNet]>,
    /// What operators block.
    spare_targets: Vec<IpNet>,
}

impl Clients {
    pub(crate) fn new(script: &Script, rng: StdRng) -> Self {
        let floods = script.traffic.floods().iter().map(|flood| flood.target);
        Self {
            rng,
            next_round: script.routers_start,
            rounds: 0,
            next_window: script.routers_start.epoch(),
            first_minute: script.boot.epoch() / 60,
            calm: script.calm,
            last_rule_ms: LAST_RULE_MS + script.longest_flow_ms(),
            targets: floods.chain(script.traffic.sample_hosts(8).into_iter().map(IpNet::from)).collect(),
            spare_targets: spare_targets(script),
        }
    }

    /// Whether the cluster has converged, or has had all its time to.
    pub(crate) fn are_done(&self, cluster: &Cluster) -> bool {
        let calm_ms = cluster.world.now().ms_since(self.calm);
        let record = cluster.log.lock();
        let mut recent = record.rules().rev().take(4).flat_map(|(_, rules)| rules);
        calm_ms > self.last_rule_ms
            || (calm_ms > AFTERMATH_MS && recent.all(|rule| rule.hold_seconds.is_none()))
    }

    pub(crate) fn step(&mut self, cluster: &mut Cluster) {
        let now = cluster.world.now();
        if now < self.next_round {
            return;
        }
        self.next_round = now.plus_ms(self.rng.random_range(ROUND_MS - 100..ROUND_MS + 100));
        self.rounds += 1;
        self.ask(
            cluster,
            |record| &mut record.listings,
            |api| async move { Some(api.controller.read(list_rules).await.ok()) },
        );
        // The newest that must have settled, or any other that must still exist.
        let any_age = self.rng.random_range(0..115);
        let epoch = now.epoch() - pick(&mut self.rng, &[5, 5, any_age % 10, any_age]);
        self.ask_about(cluster, Period::Window(epoch));
        if now.epoch() - self.next_window >= IN_TURN_AGE_SECONDS {
            self.ask_about(cluster, Period::Window(self.next_window));
            self.next_window += 1;
        }
        if now.epoch() / 60 > self.first_minute && (now.epoch() % 60 < 12 || self.rounds.is_multiple_of(4)) {
            let any = self.rng.random_range(self.first_minute..now.epoch() / 60);
            let minute = pick(&mut self.rng, &[any, now.epoch() / 60 - 1]);
            self.ask_about(cluster, Period::Minute(minute * 60));
        }
        if self.rounds.is_multiple_of(3) {
            self.ask(
                cluster,
                |record| &mut record.latest,
                |api| async move { Some(show(&api, None, By::Protocol, None, &[]).await) },
            );
        }
        if now < self.calm && self.rng.random_bool(0.05) {
            self.operate(cluster);
        }
    }

    fn ask_about(&mut self, cluster: &mut Cluster, period: Period) {
        let targets = self.targets.clone();
        let by = pick(&mut self.rng, &[By::Host, By::Prefix, By::Subnet, By::Protocol]);
        let protocol = pick(&mut self.rng, &[None, None, Some(Protocol::Udp)]);
        let is_minute = matches!(period, Period::Minute(_));
        let list: fn(&mut Record) -> &mut Vec<_> =
            if is_minute { |record| &mut record.minutes } else { |record| &mut record.windows };
        self.ask(cluster, list, move |api| async move {
            Some((period.epoch(), show(&api, Some(period), by, protocol, &targets).await))
        });
    }

    /// Blocks a spare target, or withdraws such a block.
    fn operate(&mut self, cluster: &mut Cluster) {
        let (by, comment) = ("operator".to_owned(), String::new());
        let blocked = cluster.log.lock().blocks.last().map(|call| call.answer.id().clone());
        if let Some(id) = blocked.filter(|_| self.rng.random()) {
            cluster.log.lock().withdrawals_asked.entry(id.clone()).or_insert(cluster.world.now());
            let withdrawal = Command::Withdraw(Withdrawal {
                id: id.clone(),
                suppress_seconds: 10,
                revision: None,
                by,
                comment,
            });
            self.ask(
                cluster,
                |record| &mut record.withdrawals,
                |api| async move { api.controller.command(withdrawal).await.ok().map(|_| id) },
            );
        } else if let Some(target) = self.spare_targets.pop() {
            let block = Command::Block(Block::new(target, ClassSet::ALL, None, "operator"));
            self.ask(
                cluster,
                |record| &mut record.blocks,
                |api| async move { api.controller.command(block).await.ok()? },
            );
        }
    }

    /// Puts a question to some controller, and adds the answer, if there is one, to a list of the record.
    fn ask<T: 'static, F>(
        &mut self,
        cluster: &mut Cluster,
        list: fn(&mut Record) -> &mut Vec<Call<T>>,
        question: impl FnOnce(Api) -> F + Send + 'static,
    ) where
        F: Future<Output = Option<T>> + Send + 'static,
    {
        let name: NodeName = pick(&mut self.rng, &cluster.names(|member| member.role == Role::Controller));
        let (world, log, controller) = (cluster.world.clone(), cluster.log.clone(), name.clone());
        let from = world.now();
        cluster.request(&name, |api| async move {
            if let Some(answer) = question(api).await {
                list(&mut log.lock()).push(Call { controller, span: Span { from, to: world.now() }, answer });
            }
        });
    }
}

/// The first address of each customer's IPv4 prefix, to which nothing is ever sent.
pub(crate) fn spare_targets(script: &Script) -> Vec<IpNet> {
    let rows = script.plan.customers.rows().iter().filter(|row| row.customer.starts_with("customer"));
    let prefixes = rows.map(|row| row.prefix).filter(|prefix| prefix.prefix_len() < 32);
    prefixes.map(|prefix| prefix.addr().into()).collect()
}

fn list_rules(decider: &Decider, context: Context<'_>) -> Vec<Arc<Rule>> {
    for rule in context.ledger.rules() {
        tracing::debug!("{} is held: {:?}", rule.target(), decider.view(rule, context).held);
    }
    context.ledger.rules().cloned().collect()
}

/// The handlers of windows begin with this.
fn caught_up(api: &Api) -> Result<(), Error> {
    api.controller.plans().map(drop).ok_or_else(|| Error::Unavailable("catching up".into()))
}

/// Asks about a period, or else about the latest second.
async fn show(
    api: &Api,
    period: Option<Period>,
    by: By,
    protocol: Option<Protocol>,
    targets: &[IpNet],
) -> Result<Shown, Error> {
    if !matches!(period, Some(Period::Minute(_))) {
        caught_up(api)?;
    }
    let breakdown = Some(Breakdown { by, protocol, scope: Scope::All, limit: usize::MAX });
    let question = Question { breakdown, ..Question::counts(targets.iter().copied(), protocol) };
    let view = match period {
        Some(period) => api.traffic.ask(period, &question).await?,
        None => api.traffic.latest(&question).await?,
    };
    let counts = Report::of_counts(view.clone(), targets, api.traffic.now())?.rows;
    let report = Report::of_rows(view, api.traffic.now());
    tracing::debug!(report.epoch, ?report.status, ?report.total, ?report.missing, "answer");
    Ok(Shown {
        epoch: report.epoch,
        status: report.status,
        missing: report.missing,
        saved: report.saved == Some(true),
        stale: report.stale,
        total: report.total,
        by,
        protocol,
        rows: report.rows,
        counts: targets.iter().copied().zip(counts.iter().map(Row::count)).collect(),
    })
}
