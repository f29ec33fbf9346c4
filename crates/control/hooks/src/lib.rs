//! Tells webhooks and scripts when rules and alerts start, change and end.
//!
//! A hook that is called where a rule is decided can delay a block, and is forgotten if the leader dies
//! just then. So events are part of the replicated ledger, in one numbered sequence, beside the number that
//! each hook has reached. On the leader, a courier for each hook reads on from that number, and the
//! couriers' positions are committed a few times a second. A new leader starts from the last commit, which
//! may repeat a few events and skips none. One [reconciler] works out every hook's calls.
//!
//! Hooks come from the controller's own files and never from a plan, so that the API's token cannot make a
//! controller run a program.

mod audit;
mod bans;
mod connection;
mod courier;
mod members;
mod message;
mod metrics;
mod notice;
mod pace;
mod queue;
mod reconciler;
mod script;
mod syslog;
mod warning;
mod webhook;

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use floodwall_attacks::{Attacks, Search};
use floodwall_config::{Config, Hook, HookFormat, HookKind, edge};
use floodwall_controller::Handle;
use floodwall_model::{RuleId, Volume};
use floodwall_node::Monitor;
use floodwall_rules::{EdgeState, Event, EventKind};
use tokio::time::Instant;

use crate::bans::Bans;
use crate::message::{News, Reach};
pub use crate::notice::Describe;
use crate::reconciler::{Call, Style};
use crate::script::Script;
use crate::syslog::Syslog;
use crate::webhook::Webhook;

/// A message for people waits this long for the edges to confirm its rule, and for its flood to be described.
const INSTALLED_WITHIN_MS: i64 = 3000;
const PEERS_ANSWER_WITHIN: Duration = Duration::from_secs(1);
const DISK_ANSWERS_WITHIN: Duration = Duration::from_millis(200);
/// That is longer than a silent controller is waited for.
const SURVEYED_WITHIN: Duration = Duration::from_secs(4);
/// The most events in one message to Slack.
const SLACK_EVENTS: usize = 50;

/// Starts delivering whenever this controller leads. That has a thread and a runtime to itself, so a
/// stuck hook holds nothing that a rule needs.
pub fn start(
    controller: Handle,
    attacks: Arc<Attacks>,
    config: &Config,
    monitor: &Monitor,
    describe: Describe,
) -> io::Result<()> {
    let families = metrics::Families::register(monitor);
    let dashboard = config.node(controller.name()).map_err(io::Error::other)?.member().http;
    let has_real_edge =
        config.nodes().any(|node| node.edge.as_ref().and_then(edge::Settings::device).is_some());
    let sender = Arc::new(Sender {
        describe,
        has_real_edge,
        dashboard,
        attacks,
        controller: controller.clone(),
        followed_at: Instant::now().into(),
    });
    let courier = |hook: &Hook| {
        courier::Courier::new(
            hook,
            Receiver::new(hook, config, controller.name()),
            sender.clone(),
            families.of(&hook.name),
        )
    };
    let couriers = config.file.hooks.iter().map(courier).collect();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let deliver = move || runtime.block_on(courier::run(controller, couriers));
    std::thread::Builder::new().name("hooks".into()).spawn(deliver).map(drop)
}

/// What would keep each hook from working, as far as can be seen without calling it.
pub fn problems(config: &Config) -> Vec<String> {
    let problem = |hook: &Hook| {
        Receiver::new(hook, config, "-")
            .check()
            .err()
            .map(|failure| format!("hook {:?}: {failure}", hook.name))
    };
    config.file.hooks.iter().filter_map(problem).collect()
}

/// What messages need from the controller that sends them.
struct Sender {
    describe: Describe,
    /// Otherwise a script that bans is all that blocks.
    has_real_edge: bool,
    /// The base URL at which it serves the dashboard.
    dashboard: String,
    attacks: Arc<Attacks>,
    controller: Handle,
    /// When this controller was last seen not to lead.
    followed_at: Mutex<Instant>,
}

impl Sender {
    /// A rule keeps the rate at which it was proved, which is near the limit however large the flood grew, and can stand
    /// through several attacks. So the peak is taken from the record of the event's attack.
    async fn news(&self, event: Event, reach: Reach) -> News {
        if event.rule.warning.is_some() {
            return News { event, reach, record: None, peak: Volume::ZERO };
        }
        let attack = self.controller.peek(|ledger| ledger.attacks().of_event(&event).cloned());
        let mut news = News::new(event, reach, attack.as_deref());
        let recorded = match &news.record {
            Some(id) if news.event.kind == EventKind::End => self.peak(id).await,
            // A page waits for no other controller, and hardly for the disk.
            Some(id) => tokio::time::timeout(DISK_ANSWERS_WITHIN, self.attacks.peak(id)).await.ok().flatten(),
            None => None,
        };
        news.peak = news.peak.larger(recorded.unwrap_or_default());
        news
    }

    /// Another controller's record can be a second ahead of this one's, but no message waits long for it.
    async fn peak(&self, id: &str) -> Option<Volume> {
        let merged = async {
            Some(self.attacks.get(id, |_| Default::default()).await.ok()?.value?.0.head.totals.peak)
        };
        match tokio::time::timeout(PEERS_ANSWER_WITHIN, merged).await {
            Ok(Some(peak)) => Some(peak),
            _ => self.attacks.peak(id).await,
        }
    }

    /// An incident as the ledger has it, if it still does, and its largest attack's recorded peak.
    async fn ended(&self, id: &RuleId) -> message::Ended {
        let (search, mut peak) = (Search { incident: Some(id.clone()), ..Search::default() }, Volume::ZERO);
        let survey = self.attacks.survey(search, |head| peak = peak.larger(head.totals.peak));
        _ = tokio::time::timeout(SURVEYED_WITHIN, survey).await;
        message::Ended {
            id: id.clone(),
            incident: self.controller.peek(|ledger| ledger.incident(id).cloned()),
            peak,
        }
    }

    /// A rule that began before the ledger had heard of any edge does not say whether they are simulated.
    fn with_kinds_of_edge(&self, mut event: Event) -> Event {
        let known = event.rule.edge_kinds;
        if !known.simulated && !known.real && !event.rule.is_alert() {
            let edges = self.controller.glance(|decider, context| decider.edges(&event.rule, context));
            let kinds = &mut Arc::make_mut(&mut event.rule).edge_kinds;
            for edge in edges.iter().flatten().filter(|edge| edge.state == EdgeState::Installed) {
                kinds.simulated |= edge.simulated;
                kinds.real |= !edge.simulated;
            }
        }
        event
    }

    /// Gives an event the latest description of its flood, once there is one or that has had its time.
    async fn with_description(&self, mut event: Event) -> Event {
        let target = event.rule.target();
        loop {
            let latest = self.controller.peek(|ledger| {
                let mut there = ledger.rule(target).into_iter().chain(ledger.alert(target));
                there.find(|it| it.id() == event.rule.id()).map(|it| it.description.clone())
            });
            let age_ms = self.controller.now().ms_since(event.rule.proved_at());
            match latest {
                Some(Some(description)) => Arc::make_mut(&mut event.rule).description = Some(description),
                Some(None) if event.rule.evidence.is_some() && (0..INSTALLED_WITHIN_MS).contains(&age_ms) => {
                    tokio::time::sleep(courier::LOOK_EVERY).await;
                    continue;
                }
                _ => {}
            }
            return event;
        }
    }

    /// A read needs a majority, so a leader that wakes from a pause learns by one that it is deposed.
    async fn check_lead(&self) -> Result<(), Failure> {
        match self.controller.read(|_, _| courier::leads(&self.controller)).await {
            Ok(true) => Ok(()),
            _ => Err(Failure::Undelivered("this controller may no longer lead".into())),
        }
    }

    fn followed_at(&self) -> MutexGuard<'_, Instant> {
        self.followed_at.lock().expect("a panic ends the process")
    }

    /// How many edges have an event's rule, once all do or they have had their time to tell this leader.
    async fn reach(&self, event: &Event) -> Reach {
        let id = event.rule.id();
        // It is read once, or a deposed leader would hold the message until it leads again.
        let followed_at = *self.followed_at();
        loop {
            let drains = self.controller.drains();
            let reach = self.controller.glance(|decider, context| {
                let Some(rule) = context.ledger.rule(event.rule.target()).filter(|rule| rule.id() == id)
                else {
                    let ended = context.ledger.history().find(|rule| rule.id() == id);
                    return if ended.is_some_and(|rule| rule.installed_at.is_some()) {
                        Reach::All
                    } else {
                        Reach::Unknown
                    };
                };
                let edges = decider.edges(rule, context).into_iter();
                Reach::of(edges.map(|edge| (edge.state, drains.until(&edge.name, context.now).is_some())))
            });
            let reach = reach.unwrap_or(Reach::Unknown);
            let may_wait = (0..INSTALLED_WITHIN_MS).contains(&self.controller.now().ms_since(event.at))
                || followed_at.elapsed() < Duration::from_millis(INSTALLED_WITHIN_MS as u64);
            if matches!(reach, Reach::All | Reach::Undrained | Reach::Unknown) || !may_wait {
                return reach;
            }
            tokio::time::sleep(courier::LOOK_EVERY).await;
        }
    }
}

enum Receiver {
    Webhook(Webhook),
    Script(Script),
    Syslog(Syslog),
}

impl Receiver {
    fn new(hook: &Hook, config: &Config, controller: &str) -> Self {
        match &hook.kind {
            HookKind::Syslog(settings) => Self::Syslog(Syslog::new(settings.clone(), controller)),
            HookKind::Webhook(settings) => Self::Webhook(Webhook::new(settings.clone(), config.secrets())),
            HookKind::Script(settings) => Self::Script(Script::new(settings.clone(), config.dir())),
        }
    }

    fn format(&self) -> HookFormat {
        match self {
            Self::Webhook(webhook) => webhook.settings.format,
            Self::Script(script) => script.settings.format,
            Self::Syslog(_) => HookFormat::Syslog,
        }
    }

    fn style(&self) -> Style {
        match self.format() {
            HookFormat::Json => Style::Events(1),
            HookFormat::Syslog => Style::Events(syslog::BATCH),
            HookFormat::Slack => Style::Chat(SLACK_EVENTS),
            HookFormat::Pagerduty => Style::Incidents,
            HookFormat::Fastnetmon => Style::Bans(Bans::new(false)),
            HookFormat::FastnetmonCidr => Style::Bans(Bans::new(true)),
        }
    }

    fn check(&self) -> Result<(), Failure> {
        match self {
            Self::Webhook(webhook) => webhook.request().map(drop),
            Self::Script(script) => script.check(),
            Self::Syslog(_) => Ok(()),
        }
    }

    /// There is one call, or for a chat several switches.
    async fn deliver(&self, calls: &[Call], sender: &Sender) -> Result<(), Failure> {
        match self {
            Self::Webhook(webhook) => webhook.deliver(calls, sender).await,
            Self::Script(script) => script.deliver(&calls[0], sender).await,
            Self::Syslog(syslog) => syslog.deliver(&calls[0]).await,
        }
    }
}

/// Why an attempt did not succeed. The text is logged, so it never holds a URL, a token or a hook's output.
#[derive(Debug, thiserror::Error)]
enum Failure {
    /// The receiver has the event and objects to it. Repeating it would only hold up the later ones.
    #[error("{0}")]
    Rejected(String),
    #[error("{0}")]
    Undelivered(String),
    /// The receiver has said when to try again.
    #[error("{0}")]
    Deferred(String, Duration),
}
