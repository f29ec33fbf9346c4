//! When an alert ends.
//!
//! An alert ends as a rule does. But replicas read only the first few thousand, and nobody knows who carries the other
//! floods. So a second is also quiet for an alert if its flood was not proved, and its shard heard everything.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use floodwall_account::DOUBTED_SECONDS;
use floodwall_model::{Epoch, Plan};
use ipnet::IpNet;
use rangemap::RangeSet;

use super::Heard;
use super::count::run;
use crate::ledger::HOLD_SECONDS;
use crate::{Context, Ledger, Rule};

/// The most alerts that are looked at in one go, so that a storm's hold up no new flood.
const AT_ONCE: usize = 4000;

#[derive(Debug)]
struct Course {
    /// The last second in which its flood was proved or read, or in which this controller learned of it.
    over_in: Epoch,
    quiet: RangeSet<Epoch>,
    due_in: Epoch,
}

#[derive(Debug, Default)]
pub(crate) struct Alerts {
    courses: BTreeMap<IpNet, Course>,
    /// By the first second in which each may end.
    due: BTreeSet<(Epoch, IpNet)>,
}

impl Alerts {
    /// A target has an alert, which may be new.
    pub(crate) fn begin(&mut self, target: IpNet, now: Epoch) {
        self.courses.entry(target).or_insert_with(|| {
            self.due.insert((now + Epoch::from(HOLD_SECONDS), target));
            Course { over_in: now, quiet: RangeSet::new(), due_in: now + Epoch::from(HOLD_SECONDS) }
        });
    }

    pub(crate) fn end(&mut self, target: IpNet) {
        self.courses
            .remove(&target)
            .into_iter()
            .for_each(|course| _ = self.due.remove(&(course.due_in, target)));
    }

    pub(crate) fn retain(&mut self, stands: impl Fn(IpNet) -> bool) {
        self.courses.retain(|target, _| stands(*target));
        self.due.retain(|(_, target)| self.courses.contains_key(target));
    }

    pub(crate) fn start_over(&mut self, now: Epoch) {
        std::mem::take(self).courses.into_keys().for_each(|target| self.begin(target, now));
    }

    pub(crate) fn handle_flood(&mut self, target: IpNet, epoch: Epoch) {
        self.courses.entry(target).and_modify(|course| course.over_in = course.over_in.max(epoch));
    }

    pub(crate) fn handle_quiet(&mut self, target: IpNet, quiet: RangeSet<Epoch>) {
        self.courses.entry(target).and_modify(|course| course.quiet = quiet);
    }

    pub(crate) fn quiet_seconds(&self, target: IpNet, heard: &Heard, plan: &Plan, now: Epoch) -> u32 {
        let Some(&Course { over_in, ref quiet, .. }) = self.courses.get(&target) else { return 0 };
        let mut quiet = quiet.clone();
        let of_shard = heard.shards.get(&plan.shard_for(target).unwrap_or(0)).into_iter().flatten();
        for (seconds, from) in of_shard.zip([over_in, over_in + DOUBTED_SECONDS]) {
            quiet.extend(seconds.overlapping(from..Epoch::MAX).map(|run| run.start.max(from)..run.end));
        }
        let run = run(&quiet, over_in, HOLD_SECONDS, now);
        (run.end - run.start) as u32
    }

    /// Alerts that have been quiet for long enough. Each is given again every second until it has ended.
    pub(crate) fn poll_ends<'a>(
        &mut self,
        heard: &Heard,
        find: fn(&Ledger, IpNet) -> Option<&Arc<Rule>>,
        context: Context<'a>,
    ) -> Vec<&'a Rule> {
        let (now, mut ends) = (context.now.epoch(), Vec::new());
        let due = self.due.iter().take_while(|(due_in, _)| *due_in <= now).take(AT_ONCE);
        for (due_in, target) in Vec::from_iter(due.copied()) {
            if self.quiet_seconds(target, heard, context.plan, now) >= HOLD_SECONDS {
                ends.extend(find(context.ledger, target).map(|alert| &**alert));
            }
            self.due.remove(&(due_in, target));
            if let Some(course) = self.courses.get_mut(&target) {
                course.due_in = (course.over_in + Epoch::from(HOLD_SECONDS)).max(now + 1);
                self.due.insert((course.due_in, target));
            }
        }
        ends
    }
}
