//! When each flood's matches are looked at, and how much work may go into matches.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use floodwall_fingerprint::{Answer, Follower};
use floodwall_model::{Row, Time};
use floodwall_wire::alarm::Description;
use ipnet::IpNet;

use super::fitting::{Fitting, Sighting};
use crate::detector::blur::Blur;

/// The matches that may be tried in a second, which take about a quarter of a core, and at once.
const WORK: (f32, f32) = (8e6, 2e6);
/// A replica that is behind has this part of the former.
const WHEN_BEHIND: f32 = 0.25;
/// A flood that needs a new description is looked at this much later each time, until it has one.
pub(super) const LOOK_AGAIN_MS: i64 = 100;
/// So many first choices are offered to the next floods of a storm.
const LENT: usize = 8;

/// What a choice or a review has cost, and what it leaves for the next.
#[derive(Default)]
pub(super) struct Receipt {
    pub(super) work: usize,
    pub(super) has_searched_first: bool,
    pub(super) lent: Option<Answer>,
    /// The collectors are to describe the target, with what its rule hits.
    pub(super) wants_drops: bool,
    /// A review that has been put off is due then.
    pub(super) again_by: Option<Time>,
}

#[derive(Default)]
pub(in crate::detector) struct Reviews {
    /// An entry counts only if its fitting is still due then.
    pub(super) coming: BinaryHeap<Reverse<(Time, IpNet)>>,
    /// The work that has not been made up for, as of some time.
    debt: (f32, Time),
    /// The latest first choices. A storm's victims mostly get the same flood.
    pub(super) answers: VecDeque<Answer>,
    /// How many have been searched for in this storm.
    pub(super) searched: usize,
    /// Some of its victims have yet to be proved.
    pub(super) is_taking_in: bool,
    blur: Blur,
}

impl Reviews {
    /// Has a rule give up its lengths if the means that they hold may hide a wider target's flood.
    pub(in crate::detector) fn weigh_means(
        &mut self,
        description: &Description,
        fitting: &mut Fitting,
        row: &Row,
        now: Time,
    ) {
        if self.blur.handle_description(description, &fitting.fingerprint.selectors, row, now) {
            fitting.hides_carpet = true;
            self.plan_by(description.target, fitting, now);
        }
    }

    pub(in crate::detector) fn plan(&mut self, target: IpNet, fitting: &mut Fitting) {
        let review = fitting.follower.as_ref().and_then(Follower::due);
        let sighting =
            (fitting.sighting != Sighting::Current).then_some(fitting.not_before.plus_ms(LOOK_AGAIN_MS));
        if let Some(due) = [review, sighting, fitting.repeat.map(|(at, _)| at)].into_iter().flatten().min() {
            self.plan_by(target, fitting, due);
        }
    }

    pub(super) fn plan_by(&mut self, target: IpNet, fitting: &mut Fitting, due: Time) {
        let due = due.max(fitting.not_before);
        if fitting.due.is_none_or(|planned| due < planned) {
            fitting.due = Some(due);
            self.coming.push(Reverse((due, target)));
        }
    }

    pub(in crate::detector) fn due(&self) -> Option<Time> {
        self.coming.peek().map(|Reverse((due, _))| *due)
    }

    pub(super) fn enter(&mut self, Receipt { work, has_searched_first, lent, .. }: Receipt) {
        self.debt.0 += work as f32;
        self.searched += usize::from(has_searched_first);
        if let Some(answer) = lent.filter(|it| !self.answers.contains(it)) {
            self.answers.truncate(LENT - 1);
            self.answers.push_front(answer);
        }
    }

    /// Makes up for the work of the time since this was last called.
    pub(super) fn handle_time(&mut self, is_behind: bool, now: Time) {
        let (debt, since) = self.debt;
        let per_ms = WORK.0 / 1000.0 * if is_behind { WHEN_BEHIND } else { 1.0 };
        self.debt = ((debt - per_ms * now.ms_since(since).max(0) as f32).max(0.0), now);
    }

    /// Whether a flood that is getting through may have a search.
    pub(super) fn has_time(&self) -> bool {
        self.debt.0 < WORK.1
    }

    /// The same for one that is stopped already.
    pub(super) fn has_time_to_spare(&self) -> bool {
        self.debt.0 < WORK.1 / 2.0 && !self.is_taking_in
    }
}
