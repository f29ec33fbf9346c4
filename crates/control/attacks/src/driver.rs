//! The loops that feed the recorder and save its records.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use floodwall_controller::Tap;
use floodwall_model::{Epoch, NodeName, Role, Time};
use floodwall_wire::Message;
use floodwall_wire::evidence::Evidence;
use ipnet::IpNet;
use tokio::time::sleep;

use crate::peers::Attacks;
use crate::recorder::Attack;
use crate::windows::WindowCounts;
use crate::{store, upkeep};

pub(crate) const LISTEN_EVERY: Duration = Duration::from_millis(100);
/// Adding up the drops takes a pass over all attacks, so it is done at every fifth turn of listening.
const TURNS_TO_A_SUM: u32 = 5;
const SAVE_EVERY: Duration = Duration::from_millis(800);

/// Where the recorder learns what the tap does not carry.
pub trait Sources {
    /// The rules and alerts that are new, have changed or have ended since the last call.
    fn changes(&self) -> impl Future<Output = Vec<Attack>> + Send;
    /// `None` if the window cannot be had.
    fn count(&self, epoch: Epoch, targets: Vec<IpNet>) -> impl Future<Output = Option<WindowCounts>> + Send;
}

/// Keeps the record for as long as the future is polled.
pub async fn run(attacks: Arc<Attacks>, tap: Tap, sources: impl Sources) {
    attacks.open(&*attacks.database.lock().await).await;
    if let Some(unfinished) = attacks.on_disk(store::open).await {
        attacks.recorder().resume(unfinished);
    }
    tokio::join!(
        listen(&attacks, tap, &sources),
        follow_windows(&attacks, &sources),
        save(&attacks),
        upkeep::run(&attacks)
    );
}

async fn listen(attacks: &Arc<Attacks>, mut tap: Tap, sources: &impl Sources) {
    let mut ticker = tokio::time::interval(LISTEN_EVERY);
    ticker.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    // The ledger is read before the messages, which may be about a rule that is new.
    let (mut messages, mut turn) = (Vec::new(), 0);
    loop {
        tokio::select! {
            biased;
            _ = ticker.tick() => {
                let (changes, now) = (sources.changes().await, attacks.controller.now());
                let mut recorder = attacks.recorder();
                changes.iter().for_each(|attack| recorder.handle_attack(attack, now));
                if recorder.take_needs_peers() {
                    attacks.has_caught_up.store(false, Ordering::Relaxed);
                } else if attacks.has_caught_up() {
                    recorder.handle_caught_up();
                }
                drop(recorder);
                messages.drain(..).for_each(|(from, message)| handle(attacks, &from, message, now));
                turn = (turn + 1) % TURNS_TO_A_SUM;
                if turn == 0 {
                    let plans = attacks.controller.plans_or_files();
                    attacks.recorder().handle_tick(now.epoch(), plans.newest().with_role(Role::Enforcer).count());
                }
            }
            Some((from, message)) = tap.messages.recv() => match message {
                Message::Attacks(bytes) => attacks.handle_peer(from, &bytes),
                message => messages.push((from, message)),
            }
        }
    }
}

fn handle(attacks: &Attacks, from: &NodeName, message: Message, now: Time) {
    let (mut recorder, edge) =
        (attacks.recorder(), if let Message::PassedEdge(edge, _) = &message { edge } else { from });
    match &message {
        Message::Evidence(Evidence::Readings { epoch, readings, .. }) if *epoch <= now.epoch() => {
            for reading in readings {
                let is_complete = reading.missing.is_empty() && reading.allowance.is_some();
                recorder.handle_reading(reading.target, *epoch, &reading.in_second, is_complete);
            }
        }
        Message::Edge(report) | Message::PassedEdge(_, report) => {
            report.drops.iter().for_each(|drops| recorder.handle_drops(edge, drops));
        }
        _ => {}
    }
}

/// Each window says whether its second lacks anything, and holds the traffic that readings lack: that of alerts, that
/// before a detection or after an end, and that which a collector had to send again.
async fn follow_windows(attacks: &Attacks, sources: &impl Sources) {
    let now = || attacks.controller.now().epoch();
    loop {
        let due = attacks.recorder().poll_window(now());
        let Some((epoch, targets)) = due else {
            sleep(LISTEN_EVERY).await;
            continue;
        };
        let window = sources.count(epoch, targets).await;
        attacks.recorder().handle_window(epoch, window, now());
    }
}

/// What cannot be written is given up. The other controllers have it, and it is fetched once the attack has ended.
async fn save(attacks: &Attacks) {
    loop {
        sleep(SAVE_EVERY).await;
        // A figure that is saved is never taken back, so the recorder must first have heard of every end.
        if attacks.recorder().is_idle() || attacks.controller.read(|_, _| ()).await.is_err() {
            continue;
        }
        sleep(2 * LISTEN_EVERY).await;
        *attacks.current_at.lock().unwrap() = Some(tokio::time::Instant::now());
        let records = attacks.recorder().poll_records(attacks.controller.now());
        attacks.save(records).await;
    }
}
