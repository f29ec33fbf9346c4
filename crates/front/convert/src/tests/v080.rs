use floodwall_controller::stored::State;

use super::{flagged, histories, own_snapshot};
use crate::log::replay;
use crate::tables::{decode, encode};

const HISTORIES: &[u8] = include_bytes!("histories-0.8.0.zst");

#[test]
fn its_logs_lead_to_its_snapshots_and_todays_state_has_the_same_bytes() {
    let histories = histories(HISTORIES);
    assert!(histories.len() >= 100);
    for (seed, (log, snapshot)) in histories.iter().enumerate() {
        assert!(replay(None, &flagged(false, log)).unwrap() == *snapshot, "history {seed}");
        assert!(replay(Some(&own_snapshot(snapshot)), &[]).unwrap() == *snapshot, "history {seed}");
        assert!(encode(&decode::<State>(snapshot).unwrap()) == *snapshot, "history {seed}");
    }
}

#[test]
fn a_log_comes_to_the_same_state_wherever_its_snapshot_fell() {
    for (seed, (log, snapshot)) in histories(HISTORIES).iter().enumerate() {
        let log = flagged(false, log);
        let (before, after) = log.split_at(1 + seed % 100);
        let early = own_snapshot(&replay(None, before).unwrap());
        assert!(replay(Some(&early), after).unwrap() == *snapshot, "history {seed}");
    }
}
