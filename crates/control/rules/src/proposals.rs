//! What a decider wants committed.

use std::time::Duration;

use crate::budget::{self, Allotment};
use crate::{Command, Context, Decider, Decisions};

const SETTLE_EVERY: Duration = Duration::from_secs(1);
/// The most alerts that one command ends.
const ANSWERED_AT_ONCE: usize = 16_384;

impl Decider {
    /// What the leader should propose now.
    pub fn poll_commands(&mut self, context: Context<'_>) -> Vec<Command> {
        let recounted = std::mem::take(&mut self.recounted);
        // This goes first, so that a target's next attack begins where the last really ended.
        let mut commands = Vec::from_iter(self.late_ends.commands(context));
        commands.extend(self.decisions(recounted, context));
        commands.extend(self.dismissals(context));
        if recounted {
            let records = [
                Self::datings,
                Self::installations,
                Self::later_installations,
                Self::abilities,
                Self::enlargements,
                Self::answered_alerts,
            ];
            commands.extend(records.into_iter().filter_map(|record| record(self, context)));
            commands.extend(self.unnoted.command(context));
            commands.extend(context.ledger.attacks().is_due(context.now).then_some(Command::HandOver));
            commands.extend(self.expiries(context));
            commands.extend(self.sightings.poll_commands(&self.heard, context));
        }
        if recounted || !self.calling.is_empty() {
            commands.extend(self.poll_counted(context));
        }
        commands
    }

    fn decisions(&mut self, recounted: bool, context: Context<'_>) -> Vec<Command> {
        let Context { ledger, plan, instant, .. } = context;
        let may_settle = recounted && instant >= self.settle_at && self.edges.has_overdue_filters(instant);
        let free_routes = self.edges.free_routes(instant);
        let (mut allotment, is_whole) = self.pending.decide(may_settle, free_routes, context);
        let is_idle = allotment.decisions.is_empty() && allotment.evicted.is_empty();
        if is_idle && ledger.rules().len() > budget::places(&plan.policy, true) {
            allotment = budget::allot(&[], Vec::new(), &[], None, context);
        }
        let Allotment { decisions: mut list, evicted, .. } = allotment;
        // In a storm there are always new floods, so a full edge's covers go ahead of them. Any decision that this overtakes
        // does not stand, and is made again.
        let room_for = self.edges.room_for(instant).filter(|_| recounted && evicted.is_empty());
        let fitting = room_for.map_or(Vec::new(), |it| budget::fit(it as usize, &mut list, context));
        let settles = may_settle && is_whole;
        if settles {
            self.settle_at = instant + SETTLE_EVERY;
        }
        let decide = |list: Vec<_>, settles: bool| {
            (settles || !list.is_empty())
                .then(|| Command::Decide(Decisions { judged: ledger.version(), list, settles }))
        };
        let evict = (!evicted.is_empty()).then_some(Command::Evict(evicted));
        [decide(fitting, false), decide(list, settles), evict].into_iter().flatten().collect()
    }

    fn abilities(&self, Context { ledger, .. }: Context<'_>) -> Option<Command> {
        let abilities = self.edges.abilities(ledger.abilities());
        (abilities != ledger.abilities()).then_some(Command::Abilities(abilities))
    }

    fn answered_alerts(&self, Context { ledger, .. }: Context<'_>) -> Option<Command> {
        let blocked = self.answered.iter().filter_map(|target| ledger.alert(*target)).take(ANSWERED_AT_ONCE);
        let alerts: Vec<_> = blocked.map(|alert| (alert.target(), alert.id().clone())).collect();
        (!alerts.is_empty()).then_some(Command::Answered(alerts))
    }
}
