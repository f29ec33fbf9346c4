//! Deletion by age on a disk that has few blocks left. The database needs some even to delete.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Mutex;

use redb::{BackendError, Database, StorageBackend};

use super::*;

const BLOCK: u64 = 4096;

#[derive(Debug, Default)]
struct Blocks {
    length: u64,
    held: BTreeMap<u64, Vec<u8>>,
    most: Option<usize>,
}

/// A sparse file. The blocks that it has can be written to even when the disk is full.
#[derive(Clone, Debug, Default)]
struct Sparse(Arc<Mutex<Blocks>>);

/// Each block of a range, with the place of its part in the block and in the range.
fn parts(offset: u64, length: usize) -> impl Iterator<Item = (u64, usize, std::ops::Range<usize>)> {
    let end = offset + length as u64;
    (offset / BLOCK..end.div_ceil(BLOCK)).map(move |block| {
        let (from, to) = (offset.max(block * BLOCK), end.min((block + 1) * BLOCK));
        (block, (from % BLOCK) as usize, (from - offset) as usize..(to - offset) as usize)
    })
}

impl StorageBackend for Sparse {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().unwrap().length)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let blocks = self.0.lock().unwrap();
        for (block, at, part) in parts(offset, out.len()) {
            let held = blocks.held.get(&block).map_or(&[0; BLOCK as usize][..], |held| held);
            out[part.clone()].copy_from_slice(&held[at..][..part.len()]);
        }
        Ok(())
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        let mut blocks = self.0.lock().unwrap();
        blocks.length = length;
        blocks.held.split_off(&length.div_ceil(BLOCK));
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut blocks = self.0.lock().unwrap();
        for (block, at, part) in parts(offset, data.len()) {
            if !blocks.held.contains_key(&block) && blocks.most.is_some_and(|most| blocks.held.len() >= most)
            {
                return Err(io::Error::from(ErrorKind::StorageFull).into());
            }
            let held = blocks.held.entry(block).or_insert_with(|| vec![0; BLOCK as usize]);
            held[at..][..part.len()].copy_from_slice(&data[part]);
        }
        Ok(())
    }
}

fn open(file: &Sparse) -> Result<(Store, crate::store::Contents), redb::Error> {
    Store::open(Database::builder().create_with_backend(file.clone())?.into())
}

/// A minute of a few pages.
fn large(start: Epoch) -> bytes::Bytes {
    let (mut minute, most) = (minute(start), Volume::default());
    let (customer, row) = ("acme".repeat(2000), "10.0.0.0/8".parse().unwrap());
    minute.peaks.push(Peak { customer, row, host: most, subnet: most, prefix: most });
    minute.into_candidate().value
}

#[test]
fn a_little_room_on_a_full_disk_goes_to_deletion_before_the_minutes_that_wait() {
    let (file, mut end) = (Sparse::default(), 0);
    let (store, _) = open(&file).unwrap();
    store.mark_filled().unwrap();
    while store.save(end, &large(end), &plan(2)).is_ok() {
        end += 60;
        if end == 86_400 + 3 * 3600 {
            let mut blocks = file.0.lock().unwrap();
            blocks.most = Some(blocks.held.len());
        }
    }
    drop(store);
    *file.0.lock().unwrap().most.as_mut().unwrap() += 100;
    let (mut keeper, time) = (Keeper::new("a".into(), 0, plan(1), Instant(0)), Time::start_of(end + 7200));
    keeper.date_start(time);
    tell_plans(&mut keeper, &[(0, 2), (end, 1)]);
    for second in 0..20 {
        if keeper.is_closed() {
            let (store, contents) = open(&file).unwrap();
            keeper.handle_opened(store, contents, true);
            keeper.delete_expired(time);
        }
        minutes_in(end..end + 3600).for_each(|start| give(&mut keeper, start, large(start)));
        keeper.handle_tick(Instant(0) + Duration::from_secs(second), time);
    }
    let saved = keeper.view(time).inventory.saved;
    assert_eq!(saved, std::iter::once(end + 3600 - 86_400..end + 3600).collect());
}
