//! The loops that feed the recorder and save its records.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use floodwall_account::Reader;
use floodwall_controller::{Handle, Peers};
use floodwall_rules::Command;
use tokio::task::yield_now;
use tokio::time::sleep;

use crate::peers::Attacks;
use crate::recorder::{BATCH, Tell};
use crate::{Atlas, Portraits, inquiries, newer, store, upkeep, watch};

pub(crate) const LISTEN_EVERY: Duration = Duration::from_millis(100);
const SAVE_EVERY: Duration = Duration::from_millis(800);
/// About the most records in one write.
const WRITTEN_AT_ONCE: usize = 2000;

/// Keeps a controller's records on a thread of their own, so that neither a block nor a request waits for that.
pub fn start(controller: Handle, tell: Tell, atlas: Atlas) -> std::io::Result<Arc<Attacks>> {
    let (attacks, record) = keep(controller, tell, atlas);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("attacks".into()).spawn(move || runtime.block_on(record))?;
    Ok(attacks)
}

/// Keeps them for as long as the future is polled.
pub fn keep(controller: Handle, tell: Tell, atlas: Atlas) -> (Arc<Attacks>, impl Future<Output = ()> + Send) {
    let peers = controller.peers();
    let atlas = Arc::new(Mutex::new(atlas));
    let attacks = Attacks::new(controller.clone(), &peers, tell, Portraits::new(controller, atlas.clone()));
    (attacks.clone(), async move {
        attacks.open(&*attacks.database.lock().await).await;
        attacks.on_disk(store::unfinished).await;
        // The others copy old records only once, so they get no answer until it has them all.
        let share = async {
            newer::take_over(&attacks).await;
            tokio::join!(answer(&attacks, peers), upkeep::run(&attacks), crate::standing::run(&attacks))
        };
        tokio::join!(share, listen(&attacks), save(&attacks), inquiries::run(&attacks.controller, atlas));
    })
}

async fn answer(attacks: &Arc<Attacks>, mut peers: Peers) {
    while let Some((from, bytes)) = peers.messages.recv().await {
        attacks.handle_peer(from, &bytes);
    }
}

/// Until the controller has caught up, its ledger may be an old one.
pub(crate) async fn follow_ledger(attacks: &Attacks) {
    let controller = &attacks.controller;
    let follow = || {
        let mut recorder = attacks.recorder();
        controller.peek(|ledger| recorder.follow(ledger, controller.now()))
    };
    while controller.plans().is_some() && !follow() {
        yield_now().await;
    }
}

async fn listen(attacks: &Attacks) {
    loop {
        follow_ledger(attacks).await;
        let changes = attacks.controller.account().take_changes(Reader::Records, BATCH);
        changes.iter().for_each(|(target, epochs)| attacks.recorder().handle_changes(*target, epochs));
        if changes.len() < BATCH { sleep(LISTEN_EVERY).await } else { yield_now().await }
    }
}

/// What cannot be written is given up. The other controllers have it, and it is fetched once the attack has ended.
async fn save(attacks: &Attacks) {
    let controller = &attacks.controller;
    loop {
        sleep(SAVE_EVERY).await;
        if attacks.recorder().is_idle() {
            continue;
        }
        let asked_at = controller.now();
        if controller.read(|_, _| ()).await.is_err() {
            while !attacks.with_sources(|recorder, sources| recorder.rescue(sources)) {
                yield_now().await;
            }
            continue;
        }
        follow_ledger(attacks).await;
        attacks.recorder().handle_current(asked_at);
        let (mut records, mut is_done) = (Vec::new(), false);
        while !is_done {
            {
                let mut recorder = attacks.recorder();
                controller.peek(|ledger| recorder.refresh(ledger));
            }
            is_done = attacks.with_sources(|recorder, sources| recorder.poll_records(sources, &mut records));
            if is_done || records.len() >= WRITTEN_AT_ONCE {
                let outlived = attacks.save(std::mem::take(&mut records)).await.unwrap_or_default();
                if !outlived.is_empty() {
                    // If this fails, their next save tries again.
                    _ = controller.command(Command::Renew(outlived)).await;
                }
            }
            yield_now().await;
        }
    }
}

impl Attacks {
    /// For a backup, or a controller that is stopping. The others may be too, and would then all lack the same seconds.
    pub async fn save_last(&self) {
        let mut records = Vec::new();
        self.with_sources(|recorder, sources| {
            recorder.hurry();
            while !recorder.poll_records(sources, &mut records) {}
        });
        let now = self.controller.now().epoch();
        if self.is_recording()
            && let Some(watched) = self.on_disk(watch::read).await
        {
            let last = [self.since_last_note(&watched, now)].into_iter().collect();
            self.on_disk(|database| watch::add(database, last)).await;
        }
        self.save(records).await;
    }
}
