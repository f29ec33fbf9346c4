//! Makes the calls that [`Bans`] asks for, and has the ledger note each before it begins and when it has ended.

use floodwall_controller::Handle;
use floodwall_rules::{Command, HookNews, Ledger};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::Failure;
use crate::bans::Bans;
use crate::courier::{Courier, LOOK_EVERY, leads};
use crate::script::Script;

pub(crate) async fn run(courier: &Courier, script: &Script, takes_cidr: bool, controller: &Handle) {
    let commit =
        async |calls| controller.command(Command::Hooked(HookNews::Calls(courier.name.clone(), calls))).await;
    let (mut bans, mut running, mut ended) =
        (Bans::new(&courier.name, takes_cidr), JoinSet::new(), Vec::new());
    let (mut failures, mut has_doubted, mut lost_seen) = (0, false, 0);
    loop {
        let mut joined = tokio::select! {
            Some(joined) = running.join_next() => Some(joined),
            () = sleep(LOOK_EVERY) => None,
        };
        while let Some(Ok((target, record, outcome))) = joined.take().or_else(|| running.try_join_next()) {
            // FastNetMon never repeats a call, so its scripts' exit codes do not ask for that.
            let outcome = Result::map_err(outcome, |failure: Failure| Failure::Rejected(failure.to_string()));
            courier.handle_outcome(outcome, &mut failures).await;
            ended.extend(bans.ending(target, record));
        }
        // A successor has taken these calls for strays, and its record stands.
        let is_deposed = controller.leader().is_some() && !leads(controller);
        if !ended.is_empty() && (is_deposed || commit(ended.clone()).await.is_ok()) {
            ended.drain(..).for_each(|(target, _)| bans.handle_recorded(target));
        }

        // The controller that learns of a restore need not lead by now.
        let (is_stale, lost) =
            (!has_doubted && controller.refills_most(), controller.lost_targets(lost_seen));
        if (is_stale || !lost.is_empty())
            && let Ok(doubts) =
                controller.read(|_, context| bans.doubts(context.ledger, is_stale, &lost)).await
            && controller.command(Command::Hooked(doubts)).await.is_ok()
        {
            (has_doubted, lost_seen) = (has_doubted || is_stale, lost_seen + lost.len());
        }

        let mut poll = |ledger: &Ledger| {
            bans.handle_events(ledger, courier.position(ledger), controller.now());
            courier.advance_to(ledger.last_event());
            bans.poll_calls(ledger, controller.now())
        };
        if !leads(controller) || controller.peek(&mut poll).is_empty() {
            continue;
        }
        if let Err(failure) = script.check() {
            courier.handle_outcome(Err(failure), &mut failures).await;
            continue;
        }
        // A read needs a majority, so a leader that wakes from a pause learns here that it is deposed.
        let calls = controller.read(|_, context| leads(controller).then(|| poll(context.ledger))).await;
        let calls = calls.ok().flatten().unwrap_or_default();
        if calls.is_empty()
            || commit(calls.iter().map(|call| (call.target, Some(call.record))).collect()).await.is_err()
        {
            continue;
        }
        for call in calls {
            match script.begin(&call) {
                Ok(end) => {
                    bans.handle_begun(&call);
                    running.spawn(async move { (call.target, call.record, end.await) });
                }
                // The ledger has these as calls whose ends nobody saw, so they are made again.
                Err(failure) => {
                    courier.handle_outcome(Err(failure), &mut failures).await;
                    break;
                }
            }
        }
    }
}
