//! Goes through the heads of any number of records, as the controllers know them together.
//!
//! A month's heads are too many to fetch from three controllers. But each has copied the others' ended attacks, so it reads
//! its own, and asks the others only for those that it may not have copied yet.

use std::collections::BTreeMap;
use std::sync::{MutexGuard, PoisonError};

use floodwall_model::{NodeName, Time};
use futures_util::future::join_all;

use crate::peers::{Attacks, Question};
use crate::{Head, Search, Unanswered, store};

/// So many heads are read or sent at a time, so that saves get their turn.
pub(crate) const PAGE: usize = 2000;

impl Attacks {
    /// Visits every head that a search finds, once and in no order, whatever its limit. Returns the controllers that did not
    /// answer.
    pub async fn survey(
        &self,
        search: Search,
        mut visit: impl FnMut(Head),
    ) -> Result<Vec<NodeName>, Unanswered> {
        let peers = self.peers();
        let answers = join_all(peers.iter().map(|peer| self.uncopied(peer, search.clone()))).await;
        let (mut theirs, mut unheard) = (BTreeMap::<_, Head>::new(), Vec::new());
        for (peer, answer) in peers.into_iter().zip(answers) {
            unheard.extend(answer.is_none().then_some(peer));
            for mut head in answer.into_iter().flatten() {
                theirs.remove(&head.key()).into_iter().for_each(|other| head.merge(other));
                theirs.insert(head.key(), head);
            }
        }
        let mut next = Some(Search { limit: usize::MAX, ..search });
        while let Some(search) = next {
            let (page, rest) = self
                .on_disk(move |database| store::heads(database, &search, PAGE))
                .await
                .ok_or(Unanswered)?;
            for mut head in page {
                theirs.remove(&head.key()).into_iter().for_each(|other| head.merge(other));
                visit(head);
            }
            next = rest;
        }
        theirs.into_values().for_each(visit);
        Ok(self.owning_up(unheard))
    }

    async fn uncopied(&self, peer: &NodeName, search: Search) -> Option<Vec<Head>> {
        let from = search.from.max(self.copied_before().get(peer).copied());
        let (mut search, mut heads) = (Search { from, limit: PAGE, ..search }, Vec::new());
        loop {
            let page = self.ask(peer, Question::Heads(search.clone())).await?;
            let is_last = page.len() < PAGE;
            heads.extend(page.into_iter().map(|record| record.head));
            if is_last {
                return Some(heads);
            }
            search.before = heads.last().map(Head::key);
        }
    }

    pub(crate) fn copied_before(&self) -> MutexGuard<'_, BTreeMap<NodeName, Time>> {
        self.copied_before.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
