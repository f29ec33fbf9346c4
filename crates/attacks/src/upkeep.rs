//! Copies what the other controllers have recorded and this one lacks, and deletes what is old.
//!
//! A controller has caught up once it has copied from one other. On a new disk it must have copied from both, since
//! either may hold the only other copy of a record.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use tokio::time::{Instant, sleep};

use crate::curve::Steps;
use crate::driver::LISTEN_EVERY;
use crate::peers::{Attacks, Question, span};
use crate::record::{Head, Record, Search};
use crate::store;

const ROUND: Duration = Duration::from_secs(30);
/// Peers are asked about the attacks that ended since they were last asked, and for this long before.
const OVERLAP_MS: i64 = 150_000;
/// The records share a disk with the Raft log. They may always take this much, and more while they leave as much free.
const SHARE_BYTES: u64 = 2 << 30;
/// How many records are compared at a time.
const PAGE: usize = 200;

pub(crate) async fn run(attacks: &Attacks) {
    loop {
        let mut copied_to = catch_up(attacks).await;
        attacks.has_caught_up.store(true, Ordering::Relaxed);
        let mut next_round = Instant::now();
        while attacks.has_caught_up() {
            if Instant::now() >= next_round {
                tidy(attacks, &mut copied_to).await;
                next_round = Instant::now() + ROUND;
            }
            if attacks.recorder().take_missed_reports() {
                for peer in peers(attacks) {
                    copy(attacks, &peer, Some(attacks.controller.now()), true).await;
                }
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
    loop {
        sleep(LISTEN_EVERY).await;
        // The recorder must know of the attacks that go on before it is given their running sums.
        if attacks.controller.plans().is_none() {
            continue;
        }
        let Some(is_new) = attacks.on_disk(store::is_new).await else {
            sleep(10 * LISTEN_EVERY).await;
            continue;
        };
        let mut awaited = Vec::new();
        for peer in peers(attacks) {
            let now = attacks.controller.now();
            if copied_to.contains_key(&peer) || copy(attacks, &peer, None, true).await.is_some() {
                copied_to.entry(peer).or_insert(now);
            } else {
                awaited.push(peer);
            }
        }
        if !is_new && (awaited.is_empty() || !copied_to.is_empty()) {
            return copied_to;
        }
        if awaited.is_empty() && attacks.on_disk(|database| store::set_new(database, false)).await.is_some() {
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
    let (now, retention_days) = (attacks.controller.now(), plans.newest().policy.retention_days);
    for peer in peers(attacks) {
        let since = copied_to.get(&peer).map(|time| now.min(*time).plus_ms(-OVERLAP_MS));
        if copy(attacks, &peer, since, since.is_none()).await.is_some() {
            copied_to.insert(peer, now);
        }
    }
    let expire = move |database: &_| {
        let oldest = store::age_to(database, now, retention_days)?;
        store::expire(database, oldest.unwrap_or(Time(0)))
    };
    let is_full = !has_room(attacks.on_disk(expire).await?, attacks.disk.free_bytes().await);
    if is_full {
        tracing::error!("the disk is nearly full; recording no more attacks until there is room");
    }
    attacks.full.set(is_full.into());
    Some(())
}

pub(crate) fn has_room(held_bytes: u64, free_bytes: u64) -> bool {
    held_bytes < SHARE_BYTES || free_bytes >= SHARE_BYTES
}

/// Copies what a peer knows better of the attacks that have ended `since`, or else of all, and `with_lasting` of
/// those that go on. `None` if that broke off.
async fn copy(attacks: &Attacks, peer: &NodeName, since: Option<Time>, with_lasting: bool) -> Option<()> {
    let mut search = Search { from: since, limit: PAGE, ..Search::default() };
    loop {
        let page = attacks.ask(peer, Question::Search(search.clone())).await?;
        let Some(last) = page.last() else { return Some(()) };
        search.before = Some(last.head.key());
        let (ended, mut heads): (Vec<_>, Vec<_>) =
            page.into_iter().map(|record| record.head).partition(|head| head.ended_at.is_some());
        heads.retain(|_| with_lasting);
        heads.extend(attacks.on_disk(|database| store::news_among(database, ended)).await?);
        let (mut copies, mut going_on) = (Vec::new(), Vec::new());
        for head in heads {
            for steps in pieces(&head) {
                copies.extend(attacks.ask(peer, Question::Get(head.id.clone(), steps)).await?);
                let lasting = copies.last().filter(|copy| copy.head.ended_at.is_none());
                going_on.extend(lasting.map(|copy| Record { curve: Default::default(), ..copy.clone() }));
                if copies.len() >= PAGE / 10 {
                    attacks.save(std::mem::take(&mut copies)).await?;
                }
            }
        }
        attacks.save(copies).await?;
        if !going_on.is_empty() {
            // A report that is in the peer's sums, and still on its way to this recorder, would count twice.
            sleep(3 * LISTEN_EVERY).await;
            going_on.iter().for_each(|record| attacks.recorder().raise_drops(record));
        }
    }
}

/// The questions that cover an attack's curve. The head of one that goes on is up to a minute behind its recorder.
fn pieces(head: &Head) -> impl Iterator<Item = Steps> + use<> {
    let span = span(head);
    let end = span.end + if head.ended_at.is_some() { 0 } else { 60 };
    let starts = (span.start..end).step_by(Steps::MOST as usize);
    starts.map(move |start| Steps { epochs: start..end.min(start + Steps::MOST), step: 1 })
}
