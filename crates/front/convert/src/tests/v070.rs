use bytes::Bytes;
use floodwall_attacks::packing::{unpack, unseal};
use floodwall_attacks::{Curve, Details, Head};
use floodwall_controller::{Draft, Route};
use redb::{ReadableTable, StorageBackend};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{flagged, histories, own_snapshot, parts, replay_inherited as replay};
use crate::attacks::Key;
use crate::log::state_070;
use crate::tables::{decode, encode, open};
use crate::unchanged::same;
use crate::v070::model::{Class, Volume};

const HISTORIES: &[u8] = include_bytes!("histories-0.7.0.zst");

#[test]
fn its_logs_lead_to_its_snapshots_and_all_of_those_is_kept() {
    let histories = histories(HISTORIES);
    assert!(histories.len() >= 100);
    for (seed, (log, snapshot)) in histories.iter().enumerate() {
        let log = flagged(false, log);
        assert!(encode(&state_070(None, &log).unwrap()) == *snapshot, "history {seed}");
        let state = replay(None, &log).unwrap();
        assert!(state == replay(Some(&own_snapshot(snapshot)), &[]).unwrap());
        decode::<floodwall_controller::stored::State>(&state).unwrap();
    }
}

#[test]
fn a_log_that_it_inherited_goes_on_with_its_own_commands_wherever_its_snapshot_fell() {
    let older = histories(include_bytes!("histories-0.6.0.zst"));
    for ((first, _), (then, _)) in older.iter().zip(histories(HISTORIES)).take(20) {
        let first = flagged(false, first);
        let whole = [flagged(true, &first), flagged(false, &then)].concat();
        let early = encode(&(true, None::<Bytes>, &first[..40]));
        let late = own_snapshot(&encode(&state_070(None, &whole[..140]).unwrap()));
        let state = replay(None, &whole).unwrap();
        assert!(state == replay(Some(&early), &whole[40..]).unwrap());
        assert!(state == replay(Some(&late), &whole[140..]).unwrap());
    }
}

#[test]
fn files_that_have_not_changed_are_still_those_of_the_plan_in_force() {
    let (oldest, latest) = (histories(include_bytes!("histories-0.3.0.zst")), histories(HISTORIES));
    let inherited = oldest.iter().map(|(log, _)| flagged(true, &flagged(true, &log[..3])));
    let mut held = 0;
    // Later on, most plans have a key from other files than their own.
    for log in inherited.chain(latest.iter().map(|(log, _)| flagged(false, &log[..3]))) {
        let (old, (registry, ..)) =
            (state_070(None, &log).unwrap().registry, parts(&replay(None, &log).unwrap()));
        let files = crate::state::as_in_files(&old).unwrap();
        assert!(registry.holds(Draft::new(crate::plan::plan(&files).into(), Route::Checked).meaning()));
        held += usize::from(xxhash_rust::xxh3::xxh3_64(&encode(&files)) == old.meaning);
    }
    assert!(held >= 190, "only {held} had that meaning in the release");
}

/// The file is a controller's, after two filtered floods and an alert.
#[test]
fn its_attack_records_keep_their_totals_and_their_seconds() {
    let bytes = zstd::decode_all(&include_bytes!("attacks-0.7.0.zst")[..]).unwrap();
    let memory = redb::backends::InMemoryBackend::new();
    memory.set_len(bytes.len() as u64).and_then(|()| memory.write(0, &bytes)).unwrap();
    let database = redb::Database::builder().create_with_backend(memory).unwrap();
    let transaction = database.begin_write().unwrap();
    crate::attacks::convert(&transaction).unwrap();
    let rows = |name| {
        let table = open::<Key<'static>>(&transaction, name).unwrap();
        let all = table.iter().unwrap().map(Result::unwrap);
        Vec::from_iter(all.map(|(key, it)| (key.value().0, key.value().1.to_owned(), it.value().to_vec())))
    };
    let heads = rows("heads").into_iter().map(|(at, id, it)| unseal::<Head>((at, &id), &it).unwrap());
    let totals = heads.map(|it| (it.totals.peak.packets, it.totals.volume().packets, it.is_complete()));
    assert_eq!(Vec::from_iter(totals), [(400_000, 2_400_000, true); 3]);
    let details = rows("details").into_iter().map(|(at, id, it)| unpack::<Details>((at, &id), &it).unwrap());
    assert_eq!(details.filter(|it| it.story.contains("198.")).count(), 3);
    let seconds =
        rows("curves").into_iter().flat_map(|(at, id, it)| unpack::<Curve>((at, &id), &it).unwrap().0);
    assert_eq!(seconds.map(|(_, it)| it.seen.least.packets).sum::<u64>(), 3 * 2_400_000);
}

#[test]
fn a_records_details_and_curve_need_no_step() {
    fn assert_unchanged<T: Serialize + DeserializeOwned>(old: &impl Serialize) {
        assert_eq!(encode(&same::<T>(old)), encode(old));
    }
    let (story, vectors) = ("{}".into(), [(Class::Udp, Volume::ZERO)].into());
    let edges = decode(&encode(&vec![("edge", [1u8, 2, 3, 4])])).unwrap();
    assert_unchanged::<Details>(&crate::frozen::attacks::Details { story, vectors, edges });
    assert_unchanged::<Curve>(&crate::v070::attacks::Curve::from([(0, Default::default())]));
}
