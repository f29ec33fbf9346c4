use floodwall_config::{SourceFile, parse_customers};
use floodwall_consensus::Machine;
use floodwall_model::{Lineage, Policy};
use floodwall_wire::link::Undated;

use super::*;
use crate::state::{Change, Proposal, Request, State};
use crate::{Actor, Base, Deed, Draft, Files, Route};

fn apply(state: &mut State, second: Epoch, change: Change) {
    state.apply(Proposal { at: Time::start_of(second), change });
}

fn commit(state: &mut State, second: Epoch, rows: &str) {
    let text = format!("customer,prefix,host_pps\nbolt,10.9.0.0/16,\n{rows}");
    let customers = parse_customers(&SourceFile { path: "c.csv".into(), text }, &Default::default()).unwrap();
    let plan = Plan {
        version: 0,
        from: 0,
        customers,
        shards: 1,
        members: Default::default(),
        policy: Policy::default(),
    };
    let texts = Some(crate::PackedTexts::new("", rows));
    let draft = Draft::new(Files { plan, base: Base::Any, texts }, Route::Forced);
    apply(
        state,
        second,
        Change::Asked(Deed::new(&Actor::controllers(), "reload", ""), Request::Reload(draft.into())),
    );
}

/// Returns the id that acme's data then gets.
fn reload(state: &mut State, second: Epoch, rows: &str) -> CustomerId {
    commit(state, second, rows);
    apply(state, second, Change::Date(Undated { version: u64::MAX, from: 0 }));
    state.registry.dated().unwrap().customers.id_of("acme")
}

fn shows(state: &State, minute: Epoch, id: CustomerId) -> bool {
    let held = state.registry.holders.holding_of("acme");
    assert_eq!(
        held.has_minute(minute, &[id].into()),
        minute >= held.since && held.owns_attack(id, minute, minute + 59)
    );
    held.has_minute(minute, &[id].into())
}

const FIRST: &str = "acme,10.0.0.0/16,";
const OTHER: &str = "acme,10.1.0.0/16,";

#[test]
fn a_restored_customer_keeps_all_of_its_own_data_and_gets_none_of_a_namesakes() {
    let mut state = State::default();
    let first = reload(&mut state, 600, FIRST);
    let mut backup = state.clone();
    assert_eq!(reload(&mut state, 1200, "acme,10.0.0.0/16,5k\nacme,10.2.0.0/16,"), first);
    let second = reload(&mut state, 1800, OTHER);
    assert!(shows(&state, 1860, second) && !shows(&state, 1860, first) && !shows(&state, 660, second));

    // The old disks go on for a while, under the same numbers, before the restore is declared.
    reload(&mut backup, 2000, "acme,10.0.0.0/16,7k");
    let mut again = backup.clone();
    assert!(![first, second].contains(&reload(&mut again, 2100, OTHER)));
    apply(&mut backup, 2400, Change::Begin(Lineage(9), true));
    assert_eq!(backup.registry.dated().unwrap().customers.id_of("acme"), first);
    for minute in [660, 1260, 1860, 2460] {
        assert_eq!(
            [first, second, CustomerId::NOBODY].map(|id| shows(&backup, minute, id)),
            [true, false, false]
        );
    }
}

#[test]
fn a_customer_with_no_prefix_stays_the_same_only_while_the_file_has_its_defaults() {
    let defaults = "acme,*,5k";
    let is_kept = |between: &[&str], waits: bool| {
        let mut state = State::default();
        let first = reload(&mut state, 600, &format!("{defaults}\n{FIRST}"));
        between.iter().for_each(|rows| {
            if waits { commit(&mut state, 1200, rows) } else { _ = reload(&mut state, 1200, rows) }
        });
        first == reload(&mut state, 1800, &format!("{defaults}\n{OTHER}"))
    };
    for waits in [false, true] {
        assert!(is_kept(&[defaults], waits) && is_kept(&[defaults, "acme,*,6k"], waits));
        for between in [&[][..], &[""], &[defaults, ""], &["", defaults], &[defaults, "", defaults]] {
            assert!(!is_kept(between, waits), "{between:?}");
        }
    }
}

#[test]
fn what_an_earlier_release_stored_is_kept_through_a_restore_unless_the_backup_may_be_from_before_the_upgrade()
{
    for is_confirmed in [true, false] {
        let mut state = State::default();
        reload(&mut state, 600, FIRST);
        state.registry.holders = Holders { unconfirmed_from: Some(1200), ..Holders::default() };
        apply(
            &mut state,
            1500,
            if is_confirmed { Change::ConfirmUpgrade } else { Change::Rules(Vec::new()) },
        );
        apply(&mut state, 2400, Change::Begin(Lineage(9), true));
        let shown = [660, 1260, 2460].map(|minute| shows(&state, minute, CustomerId::INHERITED));
        assert_eq!(shown, [true, is_confirmed, is_confirmed]);
        assert!(shows(&state, 2460, state.registry.dated().unwrap().customers.id_of("acme")));
    }
}

#[test]
fn changes_that_wait_for_one_date_keep_or_end_a_customer_as_they_would_one_by_one() {
    let both = format!("{FIRST}\n{OTHER}");
    for (between, last, is_kept) in [("", FIRST, false), (OTHER, FIRST, false), (&*both, OTHER, true)] {
        let mut state = State::default();
        let first = reload(&mut state, 600, FIRST);
        commit(&mut state, 1200, between);
        assert_eq!(first == reload(&mut state, 1200, last), is_kept, "{between:?}");
        let since = if is_kept { 0 } else { state.registry.dated().unwrap().from };
        assert_eq!(state.registry.holders.holding_of("acme").since, since, "{between:?}");
    }
}
