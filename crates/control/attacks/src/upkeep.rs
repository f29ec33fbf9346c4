//! Copies what the other controllers have recorded and this one lacks, and deletes what is old.
//!
//! An incomplete record is also copied once from each, when all have done adding to it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use tokio::time::{Instant, sleep};

use crate::copying::{OVERLAP_MS, Pass};
use crate::driver::{LISTEN_EVERY, follow_ledger};
use crate::peers::Attacks;
use crate::record::Record;
use crate::{retention, returning, room, store, watch};

pub(crate) const ROUND: Duration = Duration::from_secs(30);
/// The records of the rules that it removed should not wait for a whole round.
const ROUND_AFTER_RESTORE: Duration = Duration::from_secs(2);

pub(crate) async fn run(attacks: &Attacks) {
    let (mut noted_at, mut asked_days, mut was_recording) = (None, None, false);
    loop {
        attacks.has_caught_up.store(false, Ordering::Relaxed);
        attacks.may_serve.store(false, Ordering::Relaxed);
        attacks.copied_before().clear();
        let mut copied_to = returning::catch_up(attacks).await;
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

async fn tidy(attacks: &Attacks, copied_to: &mut BTreeMap<NodeName, Time>) -> Option<()> {
    let plans = attacks.controller.plans().filter(|_| attacks.controller.has_true_time())?;
    let (retention_days, now) = (retention::follow(attacks, &plans).await, attacks.controller.now());
    let mut has_heard_all = true;
    for peer in attacks.peers() {
        let since = copied_to.get(&peer).map(|time| now.min(*time).plus_ms(-OVERLAP_MS));
        let mut pass = Pass::since(since, since.is_none());
        match pass.run(attacks, &peer, || {}).await {
            None => has_heard_all = false,
            Some(()) if since.is_none() && pass.was_new => {}
            Some(()) => _ = copied_to.insert(peer, now),
        }
    }
    if attacks.has_caught_up() {
        let copied_to = copied_to.clone();
        attacks.on_disk(move |database| store::set_copied_to(database, &copied_to)).await;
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
