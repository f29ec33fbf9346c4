//! Whether more records may be saved. They share a disk with the Raft log, which must never find it full.

use redb::{Database, Error, ReadableTable, TableDefinition};

/// The records may always take this much, and more while they leave as much free.
const SHARE_BYTES: u64 = 2 << 30;
/// What the records took when the disk last had room.
const LAST_HELD: TableDefinition<(), u64> = TableDefinition::new("last held");

/// `before` and `held` are the records' bytes before and after the old ones were deleted.
///
/// A database seldom gives the room of deleted records back, and fills it before it grows. So on a disk that is short, the
/// records may come back to nearly what they took when it became so.
pub(crate) fn has_room(database: &Database, before: u64, held: u64, free_bytes: u64) -> Result<bool, Error> {
    if held < SHARE_BYTES {
        return Ok(true);
    }
    let (transaction, is_short) = (database.begin_write()?, free_bytes < SHARE_BYTES);
    let mut table = transaction.open_table(LAST_HELD)?;
    let last_held = table.get(())?.filter(|_| is_short).map_or(before, |it| it.value());
    table.insert((), last_held)?;
    drop(table);
    transaction.commit()?;
    Ok(!is_short || held < last_held - last_held / 16)
}

#[cfg(test)]
mod tests {
    use redb::backends::InMemoryBackend;

    use super::*;

    /// Each round has the GiB that the records take before and after the deletion, and the disk's free GiB.
    fn rounds<const N: usize>(rounds: [(u64, u64, u64); N]) -> [bool; N] {
        let database = Database::builder().create_with_backend(InMemoryBackend::new()).unwrap();
        rounds.map(|(before, held, free)| has_room(&database, before << 30, held << 30, free << 30).unwrap())
    }

    #[test]
    fn records_stop_growing_only_when_they_are_large_and_their_disk_is_nearly_full() {
        assert_eq!([(1, 1, 0), (500, 500, 3), (3, 3, 1)].map(|it| rounds([it])), [[true], [true], [false]]);
    }

    #[test]
    fn the_room_of_deleted_records_is_filled_again_and_no_more() {
        let seen = rounds([(10, 10, 2), (11, 11, 1), (11, 5, 1), (9, 9, 1), (10, 10, 1)]);
        assert_eq!(seen, [true, false, true, true, false]);
    }

    #[test]
    fn room_that_the_disk_got_back_is_not_counted_twice() {
        assert_eq!(rounds([(10, 5, 2), (5, 5, 7), (5, 5, 1)]), [true, true, false]);
    }
}
