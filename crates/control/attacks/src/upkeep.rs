//! Copies what the other controllers have recorded and this one lacks, and deletes what is old.
//!
//! A controller has caught up once it has copied from one other. On a new disk it must have copied from both, since
//! either may hold the only other copy of a record. An incomplete record is also copied once from each, when all have
//! done adding to it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use tokio::time::{Instant, sleep};

use crate::curve::Steps;
use crate::driver::{LISTEN_EVERY, follow_ledger};
use crate::peers::{Attacks, Part, Question};
use crate::record::{Head, Record};
use crate::{Search, retention, room, store, watch};

const ROUND: Duration = Duration::from_secs(30);
/// The records of the rules that it removed should not wait for a whole round.
const ROUND_AFTER_RESTORE: Duration = Duration::from_secs(2);
/// Peers are asked about the attacks that ended since they were last asked, and for this long before.
const OVERLAP_MS: i64 = 150_000;
/// How many records are compared at a time.
const PAGE: usize = 200;
/// How many seconds of curves are asked for at a time.
const SECONDS_ASKED: i64 = 4 * Steps::MOST;
/// A record's details can take as many bytes as so many seconds.
const DETAILS_SECONDS: i64 = 300;

pub(crate) async fn run(attacks: &Attacks) {
    let (mut noted_at, mut asked_days, mut was_recording) = (None, None, false);
    loop {
        attacks.has_caught_up.store(false, Ordering::Relaxed);
        attacks.copied_before().clear();
        let mut copied_to = catch_up(attacks).await;
        attacks.has_caught_up.store(true, Ordering::Relaxed);
        let mut next_round = Instant::now();
        while attacks.has_caught_up() {
            let is_recording = attacks.is_recording();
            if is_recording != std::mem::replace(&mut was_recording, is_recording) {
                watch::note(attacks, &mut noted_at).await;
                noted_at = noted_at.filter(|_| is_recording);
            }
            let days = attacks.controller.plans().map(|plans| plans.newest().policy.retention_days);
            if std::mem::replace(&mut asked_days, days) != days || Instant::now() >= next_round {
                if is_recording {
                    watch::note(attacks, &mut noted_at).await;
                }
                tidy(attacks, &mut copied_to).await;
                *attacks.copied_before() =
                    copied_to.iter().map(|(peer, at)| (peer.clone(), at.plus_ms(-2 * OVERLAP_MS))).collect();
                let since_restore_ms =
                    attacks.controller.restored_at().map(|at| attacks.controller.now().ms_since(at));
                let is_just_restored =
                    since_restore_ms.is_some_and(|ms| (0..ROUND.as_millis() as i64).contains(&ms));
                next_round = Instant::now() + if is_just_restored { ROUND_AFTER_RESTORE } else { ROUND };
            }
            sleep(LISTEN_EVERY).await;
        }
    }
}

fn peers(attacks: &Attacks) -> Vec<NodeName> {
    attacks.controllers().into_iter().filter(|name| name != attacks.controller.name()).collect()
}

/// Returns the peers that it has copied from, and when.
async fn catch_up(attacks: &Attacks) -> BTreeMap<NodeName, Time> {
    let (mut copied_to, mut next_reminder) = (BTreeMap::new(), Instant::now() + ROUND);
    // When the copying from each peer began, and how far it has got.
    let mut under_way = BTreeMap::new();
    loop {
        sleep(LISTEN_EVERY).await;
        if attacks.has_lost.swap(false, Ordering::Relaxed) {
            (copied_to, under_way) = Default::default();
        }
        // Until then it does not know who the others are.
        if attacks.controller.plans().is_none() {
            continue;
        }
        let Some(is_new) = attacks.on_disk(store::is_new).await else {
            sleep(10 * LISTEN_EVERY).await;
            continue;
        };
        let mut awaited = Vec::new();
        for peer in peers(attacks) {
            let (began_at, search) = under_way
                .entry(peer.clone())
                .or_insert_with(|| (attacks.controller.now(), ended_since(None)));
            if copied_to.contains_key(&peer) || copy(attacks, &peer, search, true).await.is_some() {
                copied_to.insert(peer, *began_at);
            } else {
                awaited.push(peer);
            }
        }
        if attacks.has_lost.load(Ordering::Relaxed) {
            continue;
        }
        if !is_new && (awaited.is_empty() || !copied_to.is_empty()) {
            return copied_to;
        }
        // A majority records each attack, so a majority of the others has them all. `tidy` hears the rest later.
        let has_all = awaited.is_empty() || copied_to.len() > attacks.controllers().len() / 2;
        if has_all && attacks.on_disk(|database| store::set_new(database, false)).await.is_some() {
            return copied_to;
        }
        if Instant::now() >= next_reminder {
            tracing::warn!(?awaited, "not ready until the record of attacks has been copied");
            next_reminder = Instant::now() + ROUND;
        }
    }
}

async fn tidy(attacks: &Attacks, copied_to: &mut BTreeMap<NodeName, Time>) -> Option<()> {
    let plans = attacks.controller.plans().filter(|_| attacks.controller.has_true_time())?;
    let (retention_days, now) = (retention::follow(attacks, &plans).await, attacks.controller.now());
    let mut has_heard_all = true;
    for peer in peers(attacks) {
        let since = copied_to.get(&peer).map(|time| now.min(*time).plus_ms(-OVERLAP_MS));
        if copy(attacks, &peer, &mut ended_since(since), since.is_none()).await.is_some() {
            copied_to.insert(peer, now);
        } else {
            has_heard_all = false;
        }
    }
    if has_heard_all {
        end_abandoned(attacks, now).await;
    }
    let retention_days = retention_days?;
    let free_bytes = attacks.disk.free_bytes().await;
    let make_room = move |database: &_| {
        let oldest = store::age_to(database, now, retention_days)?;
        let (before, held) = store::expire(database, oldest.unwrap_or(Time(0)))?;
        room::has_room(database, before, held, free_bytes)
    };
    let is_full = !attacks.on_disk(make_room).await?;
    if is_full {
        tracing::error!("the disk is nearly full; recording no more attacks until there is room");
    }
    attacks.is_full.store(is_full, Ordering::Relaxed);
    Some(())
}

/// Ends the records that no controller knows an end of, and whose attacks the ledger does not know. They come
/// with a backup from a history that a restore has abandoned, and would go on for ever.
async fn end_abandoned(attacks: &Attacks, now: Time) -> Option<()> {
    let mut records = attacks.on_disk(store::unfinished).await?;
    // No end that was committed before a restore can still be on its way.
    let settled_before = attacks.controller.restored_at().max(Some(now.plus_ms(-OVERLAP_MS)));
    records.retain(|record| Some(record.head.updated_at) < settled_before);
    if records.is_empty() {
        return Some(());
    }
    attacks.controller.read(|_, _| ()).await.ok()?;
    follow_ledger(attacks).await;
    records.retain_mut(|Record { head, .. }| {
        (head.ended_at, head.is_abandoned) = (Some(head.updated_at.max(head.began_at)), true);
        !attacks.recorder().has(head)
    });
    attacks.save(records).await.map(drop)
}

/// The attacks that have ended since then or go on, or else all.
pub(crate) fn ended_since(from: Option<Time>) -> Search {
    Search { from, limit: PAGE, ..Search::default() }
}

/// Copies what a peer knows better of the ended attacks that a search finds, and `with_lasting` of those that go on.
/// `None` if that broke off, and the search is then for what is left.
async fn copy(attacks: &Attacks, peer: &NodeName, search: &mut Search, with_lasting: bool) -> Option<()> {
    // The next round will not find the attacks that ended before this.
    let due_before = search.from.map(|_| attacks.controller.now().plus_ms(-OVERLAP_MS));
    let is_due = move |head: &Head| due_before.is_some_and(|time| head.last_known() < time);
    loop {
        let page = attacks.ask(peer, Question::List(search.clone())).await?;
        let Some(last) = page.last().map(|record| record.head.key()) else { return Some(()) };
        let (ended, mut heads): (Vec<_>, Vec<_>) =
            page.into_iter().map(|record| record.head).partition(|head| head.ended_at.is_some());
        heads.retain(|_| with_lasting);
        heads.extend(attacks.on_disk(move |database| store::news_among(database, ended, is_due)).await?);
        let mut batches = batches(&heads).into_iter().peekable();
        while let Some(parts) = batches.next() {
            let mut copies = attacks.ask(peer, Question::Copy(parts)).await?;
            let unfinished = batches.peek().map(|next| &next[0].0);
            for copy in copies.iter_mut().filter(|copy| Some(&copy.head.id) == unfinished) {
                copy.head.mark_as_part();
            }
            attacks.save(copies).await?;
        }
        search.before = Some(last);
    }
}

/// The pieces of some attacks' curves, in as few questions as keep the answers small.
pub(crate) fn batches(heads: &[Head]) -> Vec<Vec<Part>> {
    let (mut batches, mut room) = (Vec::<Vec<_>>::new(), 0);
    for (head, steps) in heads.iter().flat_map(|head| pieces(head).map(move |steps| (head, steps))) {
        let seconds = steps.epochs.end - steps.epochs.start + DETAILS_SECONDS;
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
