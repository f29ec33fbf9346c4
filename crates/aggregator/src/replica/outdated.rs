//! What was counted under a plan that had already been replaced.
//!
//! Collectors and replicas that are all cut off from the controllers cannot know of a reload, and go on completing
//! windows and saving minutes. When the plan comes at last, those are marked. A window that has been shown as
//! complete stays so, since that is final, and says that it is revised.

use std::time::Duration;

use floodwall_archive::Late;
use floodwall_model::{Plan, Plans};
use floodwall_wire::query::{Backing, Status};

use super::{Output, Replica};
use crate::{Now, minute_of};

/// A minute that is being agreed on cannot be marked yet, so each is named twice.
const NAMED_AFTER: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(20)];

impl Replica {
    /// Call it before `plans` take the place of those that the windows were judged by.
    pub(super) fn mark_outdated(&mut self, plans: &Plans) {
        let (known, now) = (self.plans.newest(), self.ticked);
        let was_missed =
            |plan: &Plan| plan.version > known.version && (known.from..now.time.epoch()).contains(&plan.from);
        let Some(missed) = plans.iter().find(|plan| was_missed(plan) && !plan.counts_like(known)) else {
            return;
        };
        let mut last = None;
        for (epoch, window) in self.windows.ledgers.range_mut(missed.from..) {
            if window.status == Status::Complete {
                if window.was_shown_complete {
                    window.revised = true;
                } else {
                    (window.status, window.backing) = (Status::Partial, Backing::Unknown);
                }
                last = Some(*epoch);
                window.touch(now.instant);
            }
        }
        // The collectors still had the old plan then, so they had it in the windows that are gone too.
        let first = minute_of(missed.from.max(self.started.time.epoch()));
        for after in NAMED_AFTER {
            self.outdated.extend(last.map(|last| (now.instant + after, first..=last)));
        }
    }

    pub(super) fn supersede_outdated(&mut self, now: Now) {
        for (_, epochs) in self.outdated.extract_if(.., |(due, _)| *due <= now.instant) {
            let late = |minute| Late {
                minute,
                collector: self.me.clone(),
                read_at: now.time,
                is_past_keeping: false,
            };
            self.outputs.extend(epochs.step_by(60).map(late).map(Output::Late));
        }
    }
}
