//! What versions 0.3.0 and 0.4.0 stored.

use floodwall_model::{Filter, Plan, Time};
use floodwall_rules::v030::StoredLedger;
use floodwall_rules::*;

/// Written by 0.3.0: a plan, a ledger, 300 random commands of every kind under a budget of six, and the ledger after them.
const STORED: &[u8] = include_bytes!("stored/0.3.0.postcard");

#[test]
fn its_snapshot_and_log_give_the_rules_alerts_history_and_events_that_they_gave_it() {
    let (plan, first, log, last): (Plan, StoredLedger, Vec<(Time, Command)>, StoredLedger) =
        postcard::from_bytes(STORED).unwrap();
    let (mut replayed, last) = (Ledger::from(first), Ledger::from(last));
    log.iter().for_each(|(at, command)| drop(replayed.apply(command, *at, &plan)));

    let all = |ledger: &Ledger| {
        ledger.rules().chain(ledger.alerts()).chain(ledger.history()).cloned().collect::<Vec<_>>()
    };
    assert_eq!(all(&replayed), all(&last));
    assert!(replayed.events_after(0).eq(last.events_after(0)));
    assert_eq!(replayed.update(None), last.update(None));
    let has = |wanted: fn(&Rule) -> bool| all(&last).iter().any(|rule| wanted(rule));
    assert!(
        has(|rule| rule.origin == Origin::Cover)
            && has(|rule| rule.origin == Origin::Alert(Unblocked::Budget))
    );
    assert!(has(|rule| rule.lifting.times > 0) && has(|rule| rule.peak != rule.measured()));
}

#[test]
fn the_ledgers_of_version_0_4_0_open_whole_with_and_without_a_key() {
    let (keyless, keyed, filters): (Ledger, Ledger, Vec<Filter>) =
        postcard::from_bytes(include_bytes!("stored/0.4.0.postcard")).unwrap();
    assert_eq!(keyless, Ledger::default());
    assert_eq!(keyed.seal_key(), Some(&SealKey([7; 32])));
    assert!(filters.len() == 2 && keyed.filters().eq(filters));
    assert_eq!((keyed.alerts().len(), keyed.history().count()), (1, 1));
}
