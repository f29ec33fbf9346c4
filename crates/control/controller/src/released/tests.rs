//! Random logs that the released versions applied, each with the snapshot that it led to.
//!
//! `experiments/histories-of-VERSION.patch` made them. If a test here fails, a change has altered what an old entry
//! does, and an upgrade would alter what a cluster holds. Make the change for new kinds of entry only.

use floodwall_consensus::Machine;

use crate::state::State;

/// The encoded entries, and the encoded state after them.
type History = (Vec<Vec<u8>>, Vec<u8>);

fn assert_replayed_as_released(packed: &[u8]) {
    let histories: Vec<History> = postcard::from_bytes(&zstd::decode_all(packed).unwrap()).unwrap();
    assert!(histories.len() >= 100);
    for (seed, (log, snapshot)) in histories.iter().enumerate() {
        let mut replayed = State::default();
        log.iter().for_each(|entry| drop(replayed.apply(postcard::from_bytes(entry).unwrap())));
        let released: State = postcard::from_bytes(snapshot).unwrap();
        let (replayed, released) = (facts(&replayed), facts(&released));
        for (replayed, released) in replayed.iter().zip(&released) {
            assert_eq!(replayed, released, "history {seed}");
        }
        assert_eq!(replayed.len(), released.len(), "history {seed}");
    }
}

/// All that operators and other nodes can see of a state, a line for each thing.
fn facts(state: &State) -> Vec<String> {
    let State { registry, ledger, access, .. } = state;
    let plans = state.plans().into_iter().flat_map(|plans| plans.iter());
    let rules = ledger.rules().chain(ledger.alerts()).chain(ledger.history());
    let switches = (ledger.version(), ledger.is_paused(), ledger.abilities(), ledger.seal_key());
    (plans.map(|plan| format!("{:?}", postcard::to_stdvec(plan))))
        .chain(registry.revisions().map(|revision| format!("{revision:?}")))
        .chain(rules.map(|rule| format!("{rule:?}")))
        .chain(ledger.events_after(0).map(|event| format!("{event:?}")))
        .chain(ledger.suppressions(Default::default()).map(|until| format!("{until:?}")))
        .chain(access.tokens().map(|token| format!("{token:?}")))
        .chain(access.log().map(|entry| format!("{entry:?}")))
        .chain([format!("{switches:?}")])
        .collect()
}

#[test]
fn the_logs_of_version_0_3_0_lead_to_its_snapshots() {
    assert_replayed_as_released(include_bytes!("histories-0.3.0.zst"));
}

#[test]
fn the_logs_of_version_0_4_0_lead_to_its_snapshots() {
    assert_replayed_as_released(include_bytes!("histories-0.4.0.zst"));
}
