//! What was counted under a plan that had already been replaced.
//!
//! Collectors and replicas that are all cut off from the controllers cannot know of a reload, and go on completing
//! windows. When the plan comes at last, those are marked. A window that has been shown as complete stays so, since that
//! is final, and says that it is revised. The archive marks the minutes, each of which notes the plans that it went by.

use std::sync::Arc;

use floodwall_model::{Epoch, Plan, Plans};
use floodwall_wire::query::{Backing, Status};
use floodwall_wire::replica::WindowCopy;

use super::Replica;

impl Replica {
    /// Call it before `plans` take the place of those that the windows were judged by.
    pub(super) fn mark_outdated(&mut self, plans: &Plans) {
        let (known, now) = (self.plans.newest(), self.ticked);
        let Some(from) = plans.newest().outdates(known.version, known.from) else { return };
        for (_, window) in self.windows.ledgers.range_mut(from..) {
            if window.status == Status::Complete {
                if window.was_shown_complete {
                    window.revised = true;
                } else {
                    (window.status, window.backing) = (Status::Partial, Backing::Unknown);
                    (window.edition, window.was_taken_back) = (0, true);
                }
                window.touch(now.instant);
            }
        }
    }

    /// Whether a sibling calls a window complete only because it has yet to get its plan. Otherwise it says revised.
    pub(super) fn is_outdated_copy(&self, epoch: Epoch, copy: &WindowCopy) -> bool {
        let (due, closes) =
            (self.plans.at(epoch), copy.streams.iter().filter_map(|it| it.contribution.close.as_ref()));
        let under = closes.map(|(_, close)| close.plan).max().and_then(|version| self.plans.version(version));
        copy.complete
            && !copy.revised
            && under.is_some_and(|plan| plan.version < due.version && plan.counting() != due.counting())
    }

    /// The plan by which a window has its status. For one that is complete, that is the one under which it was closed.
    pub(super) fn judged_by(&self, epoch: Epoch) -> &Arc<Plan> {
        let window = self.windows.ledgers.get(&epoch).filter(|window| window.status == Status::Complete);
        let closed_under = window.and_then(|window| {
            let closes = window.contributions.values().filter_map(|held| held.close.as_ref());
            self.plans.version(closes.map(|(_, close)| close.plan).max()?)
        });
        closed_under.unwrap_or(self.plans.at(epoch))
    }
}
