//! Sends the audit log to a hook that takes it.
//!
//! As with events, the leader reads on from the last entry that the ledger has noted for the hook. So a new leader may repeat a few
//! entries, and skips none.

use std::sync::Arc;

use floodwall_controller::{Entry, Handle};
use floodwall_model::Time;
use floodwall_rules::{Command, HookNews};
use tokio::time::{Instant, sleep};

use crate::Failure;
use crate::courier::{LOOK_EVERY, leads};
use crate::syslog::{BATCH, Syslog};

/// `settle` is given the outcome of each attempt, and says how long to wait before a failed one is made again.
pub(crate) async fn deliver(
    hook: &str,
    syslog: &Syslog,
    controller: &Handle,
    mut settle: impl FnMut(Result<(), Failure>) -> Option<std::time::Duration>,
) {
    let started = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        let place = || controller.peek(|ledger| ledger.hooks().audited.get(hook).copied());
        if !leads(controller) || place() >= Some(controller.access(|it| it.last_entry())) {
            continue;
        }
        let since = controller.now().plus_ms(-(started.elapsed().as_millis() as i64));
        let (mut through, due) = due(controller.access(|it| it.log()), place(), since);
        let mut batches = due.chunks(BATCH);
        while place() >= Some(through)
            || controller.command(Command::Hooked(HookNews::Audited(hook.into(), through))).await.is_ok()
        {
            let Some(batch) = batches.next() else { break };
            // A read needs a majority, so a deposed leader sends nothing.
            if !controller.read(|_, _| ()).await.is_ok_and(|()| leads(controller)) {
                break;
            }
            if let Some(wait) = settle(syslog.deliver_entries(batch).await) {
                sleep(wait).await;
                break;
            }
            through = batch[batch.len() - 1].number;
        }
    }
}

/// The last entry that needs no sending, and those after it, oldest first. A new hook begins with those that came `since` it was started.
fn due(
    latest_first: impl Iterator<Item = Arc<Entry>>,
    place: Option<u64>,
    since: Time,
) -> (u64, Vec<Arc<Entry>>) {
    let mut log = latest_first.peekable();
    let is_due = |it: &Arc<Entry>| place.map_or(it.at >= since, |place| it.number > place);
    let mut due = Vec::from_iter(std::iter::from_fn(|| log.next_if(is_due)));
    due.reverse();
    (log.next().map_or(0, |it| it.number), due)
}

#[test]
fn a_known_hook_goes_on_from_its_place_and_a_new_one_from_its_start() {
    let entry = |number: u64| {
        let (by, action, subject, comment) = Default::default();
        Arc::new(Entry { number, at: Time(10 * number as i64), by, action, subject, comment })
    };
    for (place, since, through) in
        [(Some(1), 99, 1), (Some(4), 0, 4), (None, 25, 2), (None, 0, 0), (None, 99, 4)]
    {
        let (found, due) = due((1..=4).rev().map(entry), place, Time(since));
        assert!(found == through && due.iter().map(|it| it.number).eq(through + 1..=4), "{place:?} {since}");
    }
}
