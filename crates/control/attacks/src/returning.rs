//! What a controller copies as it starts, and when it may call itself ready.
//!
//! It has caught up once it has copied from one other. On a new disk it must have copied from both, since either may hold the
//! only other copy of a record. That takes as long as the history is long, so a controller with a long one is ready sooner: once it
//! has all that the next controller's loss could take. That leaves out the attacks which ended before it last copied from that
//! peer, and those which the other controllers have copied from each other. A controller that is still copying vouches for
//! none, so if disks are replaced in turn, the next one is not ready while only one is whole.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use floodwall_model::{NodeName, Time};
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::copying::{OVERLAP_MS, Pass};
use crate::driver::LISTEN_EVERY;
use crate::peers::Attacks;
use crate::store;
use crate::upkeep::ROUND;

/// Even a few attacks take longer than this to copy if they have gone on for hours, or the disks are slow.
const LONG: Duration = Duration::from_secs(2);

/// The copying from one peer.
struct Progress {
    began_at: Time,
    /// What it must have before it is ready, if that is not all.
    recent: Option<Pass>,
    /// The peers were all whole, and had copied from each other.
    is_vouched_for: bool,
    rest: Pass,
}

impl Progress {
    fn new(safe_before: Option<Time>, is_vouched_for: bool, now: Time) -> Self {
        let mut rest = Pass::since(None, true);
        rest.below = safe_before;
        Self {
            began_at: now,
            recent: safe_before.map(|from| Pass::since(Some(from), true)),
            is_vouched_for,
            rest,
        }
    }
}

/// Returns the peers that it has copied from, and when. One that was itself being filled is left out, and so is gone through again.
pub(crate) async fn catch_up(attacks: &Attacks) -> BTreeMap<NodeName, Time> {
    let (mut under_way, mut next_reminder) = (BTreeMap::<_, Progress>::new(), Instant::now() + ROUND);
    loop {
        sleep(LISTEN_EVERY).await;
        if attacks.has_lost.load(Relaxed) {
            attacks.may_serve.store(false, Relaxed);
            attacks.has_lost.store(false, Relaxed);
            under_way.clear();
        }
        // Until it has caught up with the log, it knows of the others only from its files, and of no restore.
        let knows_log = attacks.controller.plans().is_some();
        if !knows_log && !attacks.controller.has_true_time() {
            continue;
        }
        let Some((is_new, copied_to)) =
            attacks.on_disk(|it| Ok((store::is_new(it)?, store::copied_to(it)?))).await
        else {
            sleep(10 * LISTEN_EVERY).await;
            continue;
        };
        if !knows_log && !is_new {
            continue;
        }
        let peers = attacks.peers();
        under_way.retain(|peer, _| peers.contains(peer));
        if under_way.len() < peers.len() {
            let (doubled_before, now) = (doubled_before(attacks, &peers).await, attacks.controller.now());
            for peer in &peers {
                // A restore can give any controller old records.
                let own = copied_to.get(peer).filter(|at| Some(**at) > attacks.controller.restored_at());
                let safe_before = own.map(|at| now.min(*at).plus_ms(-2 * OVERLAP_MS)).max(doubled_before);
                under_way
                    .entry(peer.clone())
                    .or_insert_with(|| Progress::new(safe_before, doubled_before.is_some(), now));
            }
        }
        // A majority records each attack, so a majority of the others has them all. The rest are heard later.
        let is_enough =
            |heard: usize| heard == peers.len() || heard > if is_new { peers.len().div_ceil(2) } else { 0 };
        let mut heard = 0;
        for (peer, progress) in &mut under_way {
            if let Some(recent) = &mut progress.recent {
                // One that has its disk has lost nothing, so while the others are whole it need not wait for a storm's records.
                let serve_meanwhile =
                    || _ = attacks.may_serve.fetch_or(!is_new && progress.is_vouched_for, Relaxed);
                let mut run = std::pin::pin!(recent.run(attacks, peer, serve_meanwhile));
                let outcome = match timeout(LONG, &mut run).await {
                    Ok(outcome) => outcome,
                    Err(_) => {
                        serve_meanwhile();
                        run.await
                    }
                };
                heard += usize::from(outcome.is_some());
            }
        }
        let are_peers_known = || attacks.controller.plans().is_some() && attacks.peers() == peers;
        let serve_meanwhile =
            || _ = attacks.may_serve.fetch_or(is_enough(heard) && are_peers_known(), Relaxed);
        let (mut copied, mut awaited) = (BTreeMap::new(), Vec::new());
        for (peer, Progress { began_at, recent, rest, .. }) in &mut under_way {
            if recent.as_ref().is_none_or(Pass::is_over)
                && rest.run(attacks, peer, serve_meanwhile).await.is_some()
            {
                copied.extend((!rest.was_new).then(|| (peer.clone(), *began_at)));
            } else {
                awaited.push(peer);
            }
        }
        if attacks.has_lost.load(Relaxed) || !are_peers_known() {
            continue;
        }
        if is_enough(peers.len() - awaited.len())
            && (!is_new || attacks.on_disk(|database| store::set_new(database, false)).await.is_some())
        {
            return copied;
        }
        if Instant::now() >= next_reminder {
            tracing::warn!(?awaited, "the record of attacks has yet to be copied");
            next_reminder = Instant::now() + ROUND;
        }
    }
}

/// Whatever ended before this time, and is on one peer's disk, is on another's too.
async fn doubled_before(attacks: &Attacks, peers: &[NodeName]) -> Option<Time> {
    // After a start, a peer's connection may be a moment behind the leader's.
    for _ in (0..5).take_while(|_| !peers.iter().all(|peer| attacks.controller.is_up(peer))) {
        sleep(LISTEN_EVERY).await;
    }
    let claims = join_all(peers.iter().map(|peer| attacks.copied_before_at(peer))).await;
    let doubled = |peer| claims.iter().flatten().filter_map(|claim| claim.get(peer).copied()).max();
    peers.iter().map(doubled).min()?
}
