//! Adopts or dismisses the provisional filters that no commit has followed, by their [warrants](crate::warrant).

use std::time::Duration;

use floodwall_account::{DOUBTED_SECONDS, DUE_SECONDS};
use floodwall_model::{Epoch, Instant, Time};
use floodwall_wire::edge::EdgeReport;
use ipnet::IpNet;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::flood::Flood;
use crate::pending::is_crowded_out;
use crate::verdict::judge;
use crate::warrant::Warrant;
use crate::{Command, Context, Decider, is_fresh};

/// An orphan is dismissed only after every edge has had its turn to report. Another edge may have the flood's drops.
const HEARING: Duration = Duration::from_millis(1500);
/// It takes this much longer while some edge lists only a sample, since that edge may have to be asked for the rest.
const FOR_ASKING: Duration = Duration::from_millis(1500);
/// The most edges that are asked in a second.
const ASKED_A_SECOND: usize = 16;
/// A hearing is forgotten once no edge has presented its target for this long.
const ADJOURNED: Duration = Duration::from_secs(3);
/// An orphan whose rule is coming is not heard again for this long, however many edges present it alike.
const HEARD_FOR: Duration = Duration::from_millis(500);

/// An edge that was last met this many seconds before a flood was detected may still have got its filter.
const SLACK: Epoch = 2;

/// The most dismissals in one entry of the log.
const DISMISSALS_AT_ONCE: usize = 4096;

/// When a target's orphans were first and last presented.
#[derive(Debug)]
pub(crate) struct Hearing {
    began: Instant,
    last: Instant,
    /// When an orphan that has dropped nothing, and one that has dropped something, was last in an edge's whole list.
    listed_at: [Option<Instant>; 2],
    /// A replica or an edge has said that the flood may be going on unseen.
    pub(crate) is_unseen: bool,
    /// For orphans that have dropped nothing and something: a digest of the last whose rule was coming, and when that was heard.
    coming: [Option<(u64, Instant)>; 2],
    /// Set while its orphans should go: when their newest proof arrived, and the targets of their floods.
    dismissal: Option<(Time, Vec<IpNet>)>,
}

impl Hearing {
    pub(crate) fn is_open(&self, now: Instant) -> bool {
        now - self.last < ADJOURNED
    }
}

/// The edges that list only samples of their orphans. Most have the same ones, so one whole list stands for theirs.
#[derive(Debug, Default)]
pub(crate) struct Samplers {
    heard_at: Option<Instant>,
    /// How many have been asked for all in which second.
    asked: (Epoch, usize),
}

impl Samplers {
    fn hearing(&self, now: Instant) -> Duration {
        HEARING + FOR_ASKING * u32::from(self.heard_at.is_some_and(|at| now - at < HEARING))
    }

    fn may_ask(&mut self, now: Epoch) -> bool {
        self.asked = (now, if self.asked.0 == now { self.asked.1 + 1 } else { 1 });
        self.asked.1 <= ASKED_A_SECOND
    }
}

impl Decider {
    /// Adopts the floods behind an edge's orphans where it can, and notes the others for dismissal. Returns whether to ask the edge
    /// for all that it has.
    pub(crate) fn handle_orphans(&mut self, report: &EdgeReport, context: Context<'_>) -> bool {
        let (ledger, orphans, drops) = (context.ledger, &report.orphans, report.drops.as_ref());
        if report.has_more_orphans {
            self.samplers.heard_at = Some(context.instant);
        }
        let (takes, mut has_news) = (self.samplers.hearing(context.instant), false);
        // A controller that knows less than the edge cannot tell what is allowed.
        for orphan in orphans.iter().filter(|it| !context.is_tentative && it.version <= ledger.version()) {
            let is_blind = drops
                .is_none_or(|drops| !drops.is_whole || drops.uncounted.binary_search(&orphan.target).is_ok());
            let warrants = orphan.warrants.iter().filter_map(|it| Warrant::open(it, ledger.seal_key()?));
            let now = context.instant;
            let hearing = self.hearings.entry(orphan.target).or_insert(Hearing {
                began: now,
                last: now,
                listed_at: [None; 2],
                is_unseen: false,
                coming: [None; 2],
                dismissal: None,
            });
            let alike = usize::from(orphan.has_dropped);
            hearing.last = now;
            if report.has_more_orphans {
                has_news |= hearing.listed_at[alike].is_none_or(|at| now - at >= HEARING);
            } else {
                hearing.listed_at[alike] = Some(now);
            }
            let is_blind = is_blind || hearing.is_unseen;
            let is_heard_out = now - hearing.began >= takes;
            let terms = orphan.version << 1 | u64::from(is_blind);
            let digest = orphan.warrants.iter().fold(terms, |seed, it| xxh3_64_with_seed(it, seed));
            if hearing.coming[alike].is_some_and(|(heard, at)| heard == digest && now - at < HEARD_FOR) {
                continue;
            }
            let mut flooded = vec![orphan.target];
            for warrant in warrants.filter(|it| it.target == orphan.target) {
                flooded.push(warrant.evidence.target);
                let is_blind = is_blind || (is_heard_out && self.may_be_dropped_unheard(&warrant, context));
                self.adopt(warrant, orphan.has_dropped, is_blind, context);
            }
            let is_coming = (ledger.answering(orphan.target))
                .is_some_and(|rule| rule.version > orphan.version)
                || flooded.iter().any(|target| self.pending.will_block(*target, context));
            // An edge's word cannot void a proof that is still on its way here.
            let arrived_at = orphan.arrived_at.min(context.now.plus_ms(-(HEARING.as_millis() as i64)));
            let hearing = self.hearings.get_mut(&orphan.target).expect("it was entered above");
            match is_coming {
                true => hearing.coming[alike] = Some((digest, now)),
                false => hearing.coming = [None; 2],
            }
            let earlier = hearing.dismissal.take().map_or(arrived_at, |(at, _)| at);
            hearing.dismissal = (!is_coming && is_heard_out).then(|| (arrived_at.max(earlier), flooded));
        }
        has_news && self.samplers.may_ask(context.now.epoch())
    }

    /// Some edge cannot count what it drops with a target's filter, and so may hide its flood.
    pub(crate) fn handle_uncounted(&mut self, target: IpNet, now: Instant) {
        self.pending.flood_mut(target).into_iter().for_each(|flood| flood.seen_at = now);
        self.hearings.entry(target).and_modify(|hearing| hearing.is_unseen = true);
    }

    /// Dismissals are committed, or a controller that had judged an orphan otherwise would put its filter back.
    pub(crate) fn dismissals(&mut self, context: Context<'_>) -> Option<Command> {
        let due = self.hearings.iter_mut().filter_map(|(target, hearing)| {
            let (arrived_at, flooded) = hearing.dismissal.take()?;
            let is_coming = flooded.into_iter().any(|target| self.pending.will_block(target, context));
            (!is_coming).then_some((*target, arrived_at))
        });
        let due: Vec<_> = due.take(DISMISSALS_AT_ONCE).collect();
        (!due.is_empty()).then_some(Command::Dismiss(due))
    }

    /// Whether an edge that does not report may have got the warrant's filter, and may be dropping its flood.
    fn may_be_dropped_unheard(&self, warrant: &Warrant, context: Context<'_>) -> bool {
        let (now, sealed) = (context.now.epoch(), warrant.sealed_at.epoch());
        let had_filter = warrant.evidence.detected_at.epoch() - SLACK..=sealed + DUE_SECONDS;
        now - sealed < DOUBTED_SECONDS
            && self.heard.silent_edges.iter().any(|(name, met_in)| {
                let edge = self.edges.by_name.get(name);
                let was_near =
                    met_in.map_or(self.since > *had_filter.start(), |last| had_filter.contains(&last));
                edge.is_some_and(|edge| {
                    !(now - SLACK..=now).any(|epoch| edge.has_reported(epoch))
                        && (was_near || edge.dropped_ahead(warrant.target).is_some())
                })
            })
    }

    /// An old proof alone starts no rule. If the filter has dropped something, or a controller still stands behind it, it
    /// is good for as long as its rule would have stood. Past that, the edges must be dropping more than the limit, or they or the
    /// replicas must be unable to tell.
    fn adopt(&mut self, warrant: Warrant, has_dropped: bool, is_blind: bool, context: Context<'_>) {
        if warrant.is_overtaken(context) {
            return;
        }
        let (ledger, target, limit) = (context.ledger, warrant.evidence.target, warrant.evidence.limit.limit);
        let (filtered, is_widening) = (warrant.target, ledger.rule(warrant.target).is_some());
        let is_vouched_for = is_fresh(warrant.sealed_at, context.now);
        let mut flood = Flood::adopted(warrant, context);
        let ruled =
            ledger.rule(target).map(|rule| rule.filter.matching()).filter(|it| it.overlooks(&flood.matching));
        if let Some(both) = ruled.and_then(|it| it.join(&flood.matching).with_rival(&flood.matching)) {
            flood.matching = both;
        }
        if !has_dropped && !is_vouched_for {
            flood.disown(context.instant);
        }
        if !flood.is_alive(context)
            && (is_blind
                || is_widening
                || limit.load(self.edges.dropped_ahead(filtered, context.instant)) > 1.0)
        {
            flood.seen_at = context.instant;
        }
        if judge(&flood, context).blocks() && !is_crowded_out(&flood, context) {
            if filtered != target && !is_widening {
                self.pending.storm.adopt(filtered, context);
            }
            let matched = ledger.answering(target).map(|rule| rule.matched().classes);
            self.pending.handle_flood(flood, matched.unwrap_or_default(), context);
        }
    }
}
