//! Answers for minutes that have not settled, which must be added up from their windows.
//!
//! That is the dearest thing that can be asked of a replica. So it makes one such answer at a time, for all who
//! were waiting when it began. The windows are summarised one in each turn of the event loop, with detection in
//! between, and the archive adds them up on another thread.

use std::collections::VecDeque;

use floodwall_archive::{Archive, Draft, Respond};
use floodwall_model::Epoch;
use floodwall_wire::query::Reply;

use crate::{Now, Replica};

/// More requests than this are refused, and go to another replica.
const MAX_WAITING: usize = 64;

struct Job {
    draft: Draft,
    next: Epoch,
    askers: Vec<Respond>,
}

#[derive(Default)]
pub(crate) struct Drafts {
    waiting: VecDeque<(Epoch, Respond)>,
    job: Option<Job>,
}

impl Drafts {
    pub(crate) fn handle_request(&mut self, start: Epoch, respond: Respond) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((start, respond));
        } else {
            respond(Reply::Unavailable("the replica is busy with other minutes".to_owned()));
        }
    }

    /// Whether `step` has more to do at once.
    pub(crate) fn is_gathering(&self) -> bool {
        self.job.is_some()
    }

    /// Summarises one window at most.
    pub(crate) fn step(&mut self, replica: &mut Replica, archive: &Archive, now: Now) {
        // The archive may have come to hold a minute while its request waited.
        self.waiting = std::mem::take(&mut self.waiting)
            .into_iter()
            .filter_map(|(start, respond)| {
                Some((start, archive.minute(start, replica.holds_minute(start, now), respond)?))
            })
            .collect();
        if self.job.is_none()
            && !archive.is_rendering()
            && let Some(&(start, _)) = self.waiting.front()
        {
            let (askers, others): (VecDeque<_>, _) =
                self.waiting.drain(..).partition(|(minute, _)| *minute == start);
            self.waiting = others;
            let askers = askers.into_iter().map(|(_, respond)| respond).collect();
            self.job = Some(Job { draft: replica.begin_draft(start, now), next: start, askers });
        }
        let Some(job) = &mut self.job else { return };
        while job.next < job.draft.start + 60 {
            let was_cheap = replica.has_summary(job.next);
            replica.extend_draft(&mut job.draft, job.next, now);
            job.next += 1;
            if !was_cheap {
                return;
            }
        }
        if let Some(Job { draft, askers, .. }) = self.job.take() {
            archive.render(draft, askers);
        }
    }
}
