//! Copies what one other controller knows better.
//!
//! The controllers may be far apart, so no step waits for a round trip of its own. The next page of heads is fetched while this
//! one's records are, and those are asked for in many batches at once.

use floodwall_model::{NodeName, Role, Time};
use futures_util::{StreamExt, stream};
use redb::{Database, Error};
use serde::{Deserialize, Serialize};

use crate::curve::Steps;
use crate::peers::{Attacks, Part};
use crate::record::Head;
use crate::{Search, store};

/// Peers are asked about the attacks that ended since they were last asked, and for this long before.
pub(crate) const OVERLAP_MS: i64 = 150_000;
/// How many records are compared at a time, and how many a peer looks through to find them.
pub(crate) const PAGE: usize = 2000;
const READ_AT_ONCE: usize = 50_000;
/// How many seconds of curves are asked for in one batch, and how many batches at a time.
const SECONDS_ASKED: i64 = 4 * Steps::MOST;
const BATCHES_AT_ONCE: usize = 12;
/// How many batches are saved with one sync.
const BATCHES_A_SAVE: usize = 32;
/// A record's details take as many bytes as so many seconds, and as one more for each edge.
const DETAILS_SECONDS: i64 = 40;

/// Some of the heads that a search finds.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Page {
    heads: Vec<Head>,
    /// The search for the others.
    rest: Option<Search>,
    /// The controller has yet to be filled, and may get old records later.
    is_new: bool,
}

impl Page {
    pub(crate) fn read(database: &Database, search: &Search) -> Result<Self, Error> {
        let (heads, rest) = store::heads(database, search, READ_AT_ONCE)?;
        let after_last = heads
            .get(search.limit.saturating_sub(1))
            .map(|last| Search { before: Some(last.key()), ..search.clone() });
        Ok(Self { heads, rest: after_last.or(rest), is_new: store::is_new(database)? })
    }
}

/// The attacks that have ended since then or go on, or else all.
pub(crate) fn ended_since(from: Option<Time>) -> Search {
    Search { from, limit: PAGE, ..Search::default() }
}

/// One pass over a peer's records. If it breaks off, it can go on from where it was.
pub(crate) struct Pass {
    /// `None` once it is over.
    rest: Option<Search>,
    /// It takes the attacks that go on too.
    with_lasting: bool,
    /// It leaves out those that an earlier pass has taken, which went back to this time.
    pub(crate) below: Option<Time>,
    /// The peer was not whole when it listed some of them.
    pub(crate) was_new: bool,
}

impl Pass {
    pub(crate) fn since(from: Option<Time>, with_lasting: bool) -> Self {
        Self { rest: Some(ended_since(from)), with_lasting, below: None, was_new: false }
    }

    pub(crate) fn is_over(&self) -> bool {
        self.rest.is_none()
    }

    /// `None` if it broke off. `is_long` is called whenever more than a page is left.
    pub(crate) async fn run(&mut self, attacks: &Attacks, peer: &NodeName, is_long: impl Fn()) -> Option<()> {
        let Some(search) = self.rest.clone() else { return Some(()) };
        // The next round will not find the attacks that ended before this.
        let due_before =
            search.from.filter(|_| !self.with_lasting).map(|_| attacks.controller.now().plus_ms(-OVERLAP_MS));
        let mut next = Some(attacks.page(peer, search).await?);
        while let Some(Page { heads, rest, is_new }) = next {
            self.was_new |= is_new;
            let fetch = async {
                rest.as_ref()?;
                is_long();
                attacks.page(peer, rest.clone()?).await
            };
            let copied;
            (copied, next) = tokio::join!(biased; self.copy(attacks, peer, heads, due_before), fetch);
            copied?;
            self.rest = rest;
        }
        self.rest.is_none().then_some(())
    }

    async fn copy(
        &self,
        attacks: &Attacks,
        peer: &NodeName,
        mut heads: Vec<Head>,
        due_before: Option<Time>,
    ) -> Option<()> {
        heads.retain(|head| self.below.is_none_or(|below| head.ended_at.is_some_and(|at| at < below)));
        let (ended, mut heads): (Vec<_>, Vec<_>) =
            heads.into_iter().partition(|head| head.ended_at.is_some());
        heads.retain(|_| self.with_lasting);
        if !ended.is_empty() {
            let is_due = move |head: &Head| due_before.is_some_and(|time| head.last_known() < time);
            heads.extend(attacks.on_disk(move |database| store::news_among(database, ended, is_due)).await?);
        }
        tracing::debug!(%peer, records = heads.len(), "copying records of attacks");
        let edges = attacks.controller.plans_or_files().newest().with_role(Role::Enforcer).count();
        let batches = batches(&heads, edges);
        let unfinished = Vec::from_iter(batches.iter().skip(1).map(|next| next[0].0.clone()));
        let mut unfinished = unfinished.into_iter();
        let answers =
            stream::iter(batches).map(|parts| attacks.copies(peer, parts)).buffered(BATCHES_AT_ONCE);
        let (mut answers, mut unsaved) = (answers.enumerate(), Vec::new());
        while let Some((nth, copies)) = answers.next().await {
            let (is_broken, unfinished) = (copies.is_none(), unfinished.next());
            for mut copy in copies.into_iter().flatten() {
                if Some(&copy.head.id) == unfinished.as_ref() {
                    copy.head.mark_as_part();
                }
                unsaved.push(copy);
            }
            if is_broken || unfinished.is_none() || (nth + 1) % BATCHES_A_SAVE == 0 {
                attacks.save(std::mem::take(&mut unsaved)).await.filter(|_| !is_broken)?;
            }
        }
        Some(())
    }
}

/// The pieces of some attacks' curves, in as few questions as keep the answers small in a cluster of so many edges.
pub(crate) fn batches(heads: &[Head], edges: usize) -> Vec<Vec<Part>> {
    let (mut batches, mut room) = (Vec::<Vec<_>>::new(), 0);
    for (head, steps) in heads.iter().flat_map(|head| pieces(head).map(move |steps| (head, steps))) {
        let seconds = steps.epochs.end - steps.epochs.start + DETAILS_SECONDS + edges as i64;
        if seconds > room {
            batches.push(Vec::new());
            room = SECONDS_ASKED;
        }
        room -= seconds;
        batches.last_mut().expect("there was no room at first").push((head.id.clone(), head.began_at, steps));
    }
    batches
}

/// The pieces that cover an attack's curve. The head of one that goes on is up to a minute behind its recorder.
fn pieces(head: &Head) -> impl Iterator<Item = Steps> + use<> {
    let span = head.span();
    let end = span.end + if head.ended_at.is_some() { 0 } else { 60 };
    let starts = (span.start..end).step_by(Steps::MOST as usize);
    starts.map(move |start| Steps { epochs: start..end.min(start + Steps::MOST), step: 1 })
}
