//! Random logs that the releases applied, each with the snapshot that it led to.
//!
//! `experiments/histories-of-VERSION.patch` made them.

use bytes::Bytes;
use ciborium::Value;
use floodwall_controller::stored::State;
use floodwall_controller::{Access, Registry};
use floodwall_model::{Class, ClassSet, Filter, Selector};
use floodwall_rules::{Ledger, Origin, Rule, SealKey, Unblocked};

use crate::frozen::{self, StoredLedger};
use crate::tables::{decode, encode};
use crate::to_v060::{ledger, log};
use crate::to_v070;
use crate::unchanged::same;

mod v060;
mod v070;
mod v080;

fn histories(packed: &[u8]) -> Vec<(Vec<Bytes>, Bytes)> {
    decode(&zstd::decode_all(packed).unwrap()).unwrap()
}

fn flagged(is_inherited: bool, log: &[Bytes]) -> Vec<Bytes> {
    log.iter().map(|command| encode(&(is_inherited, command)).into()).collect()
}

fn own_snapshot(state: &[u8]) -> Vec<u8> {
    [&encode(&false), state].concat()
}

/// Today's encoded state after a snapshot and commands as 0.8.0 inherited them.
fn replay_inherited(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<Vec<u8>, redb::Error> {
    let snapshot = snapshot.map(|it| encode(&(true, Some(Bytes::copy_from_slice(it)), Vec::<Bytes>::new())));
    crate::log::replay(snapshot.as_deref(), &flagged(true, commands))
}

fn todays_state(old: &frozen::State) -> State {
    decode(&encode(&crate::state::state(to_v070::state::state(log::state(old))))).unwrap()
}

/// The first fields of an encoded state.
fn parts(state: &[u8]) -> (Registry, Ledger, Access) {
    decode(state).unwrap()
}

fn todays_ledger(old: &frozen::Ledger, plan: Option<&frozen::Plan>) -> Ledger {
    let state = crate::v060::controller::State { ledger: ledger::ledger(old, plan), ..Default::default() };
    parts(&encode(&crate::state::state(to_v070::state::state(state)))).1
}

fn todays_filter(old: &frozen::Filter) -> Filter {
    same(&ledger::filter(old))
}

/// `unkept` names the parts of a state that the release's snapshots lacked.
fn assert_replayed_as_released(packed: &[u8], unkept: &[&str]) {
    let histories = histories(packed);
    assert!(histories.len() >= 100);
    let state = |snapshot, commands| {
        let mut old = log::released_state(snapshot, commands).unwrap();
        // They say which of an operator's matches a flood added.
        old.ledger.tail.notes.retain(|_, _| !unkept.contains(&"notes"));
        Value::serialized(&todays_state(&old)).unwrap()
    };
    for (seed, (log, snapshot)) in histories.iter().enumerate() {
        assert_alike(&state(None, log), &state(Some(snapshot), &[]), unkept, &format!("history {seed}"));
    }
}

fn assert_alike(replayed: &Value, released: &Value, unkept: &[&str], path: &str) {
    match (replayed, released) {
        (Value::Map(replayed), Value::Map(released)) if replayed.len() == released.len() => {
            for ((name, replayed), (key, released)) in replayed.iter().zip(released) {
                assert_eq!(name, key, "{path}");
                if !name.as_text().is_some_and(|name| unkept.contains(&name)) {
                    assert_alike(replayed, released, unkept, &format!("{path}, {name:?}"));
                }
            }
        }
        (Value::Array(replayed), Value::Array(released)) if replayed.len() == released.len() => {
            replayed
                .iter()
                .zip(released)
                .for_each(|(replayed, released)| assert_alike(replayed, released, unkept, path));
        }
        _ => assert_eq!(replayed, released, "{path}"),
    }
}

#[test]
fn the_logs_of_0_3_0_lead_to_its_snapshots() {
    assert_replayed_as_released(
        include_bytes!("histories-0.3.0.zst"),
        &["notes", "tenure", "namesakes", "reused_from", "barrier"],
    );
}

#[test]
fn the_logs_of_0_4_0_lead_to_its_snapshots() {
    assert_replayed_as_released(
        include_bytes!("histories-0.4.0.zst"),
        &["notes", "tenure", "namesakes", "reused_from", "revoked"],
    );
}

#[test]
fn the_logs_of_0_5_0_lead_to_its_snapshots() {
    assert_replayed_as_released(include_bytes!("histories-0.5.0.zst"), &[]);
}

/// The file has a plan, a ledger, 300 random commands of every kind under a budget of six, and the ledger after them.
#[test]
fn the_evidence_in_a_log_of_0_3_0_gives_the_rules_and_covers_that_it_gave_then() {
    let (plan, first, log, last): (
        frozen::Plan,
        StoredLedger,
        Vec<(frozen::Time, frozen::Command)>,
        StoredLedger,
    ) = decode(include_bytes!("ledger-0.3.0.postcard")).unwrap();
    let mut replayed = frozen::Ledger::from(first);
    log.iter().for_each(|(at, command)| drop(replayed.apply(command, *at, &plan)));
    replayed.tail.notes.clear();
    let [replayed, last] = [replayed, last.into()].map(|old| todays_ledger(&old, Some(&plan)));
    let tree = |ledger| Value::serialized(ledger).unwrap();
    assert_alike(&tree(&replayed), &tree(&last), &["notes", "barrier"], "the ledger");

    let has = |wanted: fn(&Rule) -> bool| {
        last.rules().chain(last.alerts()).chain(last.history()).any(|it| wanted(it))
    };
    assert!(
        has(|rule| rule.origin == Origin::Cover)
            && has(|rule| rule.origin == Origin::Alert(Unblocked::Budget))
    );
    assert!(has(|rule| rule.lifting.times > 0) && has(|rule| rule.peak != rule.measured()));
}

#[test]
fn the_ledgers_of_0_4_0_open_whole_with_and_without_a_key() {
    let (ledgers, filters): ([frozen::Ledger; 2], Vec<frozen::Filter>) =
        decode(include_bytes!("ledger-0.4.0.postcard")).unwrap();
    let [keyless, keyed] = ledgers.each_ref().map(|old| todays_ledger(old, None));
    assert_eq!(keyless, Default::default());
    assert_eq!(keyed.seal_key(), Some(&SealKey([7; 32])));
    assert!(keyed.rules().all(|rule| rule.filter.seniority.grants[0].version == rule.first_version));
    let effect = |it: Filter| (it.shown_matches(), it.rule_id, it.target, it.except, it.mitigation);
    assert!(
        filters.len() == 2 && keyed.filters().map(effect).eq(filters.iter().map(todays_filter).map(effect))
    );
    assert_eq!((keyed.alerts().len(), keyed.history().count()), (1, 1));
}

#[test]
fn what_a_flood_added_to_an_operators_rule_stays_the_floods() {
    let histories: Vec<(Vec<Bytes>, Bytes)> =
        decode(&zstd::decode_all(&include_bytes!("histories-0.5.0.zst")[..]).unwrap()).unwrap();
    // The releases' signature `syn` hit less than today's does. An order for it goes on dropping just that.
    let [old_syn, syn] = ["tcp flags syn,!ack", "tcp flags !ack"].map(|it| it.parse::<Selector>().unwrap());
    let whole = |filter: &Filter| {
        let has_syn = filter.matches().any(|it| it.selector == old_syn);
        filter.whole() | ClassSet::from_iter(has_syn.then_some(Class::Syn))
    };
    let (mut widened, mut for_syn) = (0, 0);
    for (_, snapshot) in &histories {
        let old = log::released_state(Some(snapshot), &[]).unwrap().ledger;
        for rule in todays_ledger(&old, None).rules() {
            let (before, target) = (todays_filter(&old.rules[&rule.target()].filter), rule.target());
            let own = old.tail.notes.get(&target).and_then(|notes| notes.own);
            assert_eq!((whole(&rule.filter), rule.filter.actions()), (before.whole(), before.actions()));
            assert!(rule.filter.manual_matches().all(|it| it.selector != syn));
            for_syn += rule.filter.manual_matches().filter(|it| it.selector == old_syn).count();
            assert_eq!(rule.filter.classes.is_empty(), !rule.orders.is_empty() && own.is_none());
            widened += usize::from(own.is_some());
        }
    }
    assert!(widened > 0 && for_syn > 0);
}

#[test]
fn the_attack_records_that_a_restore_takes_over_are_converted_too() {
    for stamp in 1..=3 {
        assert!(crate::step_for("attacks", stamp).is_some());
    }
}
