//! Answers for minutes that have not settled, which must be added up from their windows.
//!
//! That is the dearest thing that can be asked of a replica. So it makes one such answer at a time, for all who
//! were waiting when it began. The archive does the work, on another thread.

use std::collections::VecDeque;

use floodwall_archive::{Archive, Inquiry};
use floodwall_model::Epoch;
use floodwall_wire::query::Reply;

use crate::{Now, Replica};

/// More requests than this are refused, and go to another replica.
const MAX_WAITING: usize = 64;

#[derive(Default)]
pub(crate) struct Drafts {
    waiting: VecDeque<(Epoch, Inquiry)>,
}

impl Drafts {
    pub(crate) fn handle_request(&mut self, start: Epoch, inquiry: Inquiry) {
        if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back((start, inquiry));
        } else {
            (inquiry.respond)(Reply::Unavailable("the replica is busy with other minutes".to_owned()));
        }
    }

    pub(crate) fn step(&mut self, replica: &mut Replica, archive: &Archive, now: Now) {
        // The archive may have come to hold a minute while its request waited.
        self.waiting = std::mem::take(&mut self.waiting)
            .into_iter()
            .filter_map(|(start, inquiry)| {
                let has_copied = replica.has_copied(start);
                let inquiry =
                    archive.minute(start, !has_copied || replica.holds_minute(start, now), inquiry)?;
                if !has_copied {
                    (inquiry.respond)(Reply::Unavailable(
                        "the replica has yet to copy that minute".to_owned(),
                    ));
                    return None;
                }
                if replica.leaves_counting_to_a_sibling(now) {
                    (inquiry.respond)(Reply::Unavailable(
                        "the replica is short of processor time".to_owned(),
                    ));
                    return None;
                }
                Some((start, inquiry))
            })
            .collect();
        if !archive.is_rendering()
            && let Some(&(start, _)) = self.waiting.front()
        {
            let (askers, others): (VecDeque<_>, _) =
                self.waiting.drain(..).partition(|(minute, _)| *minute == start);
            self.waiting = others;
            let askers = askers.into_iter().map(|(_, inquiry)| inquiry).collect();
            archive.render(replica.draft(start, now), askers);
        }
    }
}
