use bytes::Bytes;

use super::{flagged, histories, own_snapshot, parts};
use crate::log::state_060;
use crate::tables::{Result, decode, encode};
use crate::v060::controller::Deed;
use crate::v060::model::Time;
use crate::v060::rules::EventKind;

/// As a controller that was upgraded straight from 0.6.0 has it.
fn replay(snapshot: Option<&[u8]>, commands: &[Bytes]) -> Result<Vec<u8>> {
    let snapshot = snapshot.map(|it| encode(&(true, Some(it), Vec::<Bytes>::new())));
    super::replay_inherited(snapshot.as_deref(), &flagged(true, commands))
}

#[test]
fn its_logs_lead_to_its_snapshots_and_all_of_those_is_kept() {
    let histories = histories(include_bytes!("histories-0.6.0.zst"));
    assert!(histories.len() >= 100);
    for (seed, (log, snapshot)) in histories.iter().enumerate() {
        let log = flagged(false, log);
        assert!(encode(&state_060(None, &log).unwrap()) == *snapshot, "history {seed}");
        assert!(replay(None, &log).unwrap() == replay(Some(&own_snapshot(snapshot)), &[]).unwrap());
    }
}

#[test]
fn a_log_that_it_inherited_goes_on_with_its_own_commands_wherever_its_snapshot_fell() {
    let older = histories(include_bytes!("histories-0.5.0.zst"));
    for ((first, _), (then, _)) in older.iter().zip(histories(include_bytes!("histories-0.6.0.zst"))).take(20)
    {
        let whole = [flagged(true, first), flagged(false, &then)].concat();
        let early = encode(&(true, None::<Bytes>, &first[..40]));
        let late = own_snapshot(&encode(&state_060(None, &whole[..140]).unwrap()));
        let state = replay(None, &whole).unwrap();
        assert!(state == replay(Some(&early), &whole[40..]).unwrap());
        assert!(state == replay(Some(&late), &whole[140..]).unwrap());
        assert!(replay(Some(&late), &whole[..1]).is_err());
    }
}

#[test]
fn its_compressed_events_and_audit_entries_can_be_read() {
    let histories = histories(include_bytes!("histories-0.6.0.zst"));
    let mut states = histories.iter().map(|(log, _)| state_060(None, &flagged(false, log)).unwrap());
    let mut old = states.find(|state| !state.ledger.journal.history.is_empty()).unwrap();
    let (rule, first) = (old.ledger.journal.history[0].clone(), old.ledger.journal.sequence);
    let deed: Deed = decode(&encode(&(("ana", None::<String>), "packed", "", ""))).unwrap();
    (0..5000).for_each(|at| old.ledger.journal.record(EventKind::Change, Time(at), &rule));
    (0..52_000).for_each(|at| old.access.record(deed.clone(), Time(at)));
    assert!(!old.ledger.journal.pages.is_empty() && !old.access.log.pages.is_empty());
    let (_, ledger, access) = parts(&replay(Some(&own_snapshot(&encode(&old))), &[]).unwrap());
    assert_eq!(ledger.events_after(first).filter(|event| event.rule.id() == rule.id()).count(), 5000);
    assert_eq!(access.log().filter(|entry| entry.action == "packed").count(), 52_000);
}
