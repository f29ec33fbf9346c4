//! The edge's recent reports, which a controller may ask for again.
//!
//! They are seldom wanted, and a storm's take 100 kB each. So all but the newest are moved to files that have no name.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use floodwall_model::Epoch;
use floodwall_node::Disk;
use floodwall_wire::drops::KEPT_SECONDS;
use rangemap::RangeSet;
use redb::StorageBackend;

/// The reports in memory go to a file once they take this much.
const FILE_BYTES: usize = 256 << 10;
/// The most that is kept in memory while the disk takes none, and the most in all.
const MOST_IN_MEMORY: usize = 4 << 20;
const MOST_BYTES: usize = 64 << 20;
/// The rule set must always find room.
const LEAST_FREE_BYTES: u64 = 256 << 20;
/// One request gets about this much, so that edges which return together do not swamp a controller.
const RESENT_BYTES: usize = 256 << 10;

/// It is set once it has been written.
type File = Arc<OnceLock<Box<dyn StorageBackend>>>;

#[derive(Clone)]
struct Report {
    epoch: Epoch,
    length: usize,
    /// `None` once its file has it.
    bytes: Option<Bytes>,
    /// Its file, and where it begins in that.
    place: Option<(File, u64)>,
}

impl Report {
    /// Blocks.
    fn read(&self) -> Option<Bytes> {
        self.bytes.clone().or_else(|| {
            let ((file, offset), mut bytes) = (self.place.as_ref()?, vec![0; self.length]);
            file.get()?.read(*offset, &mut bytes).ok().map(|()| bytes.into())
        })
    }
}

pub(crate) struct Kept {
    disk: Disk,
    /// The oldest first.
    reports: VecDeque<Report>,
}

impl Kept {
    pub(crate) fn new(disk: Disk) -> Self {
        Self { disk, reports: VecDeque::new() }
    }

    pub(crate) fn push(&mut self, epoch: Epoch, bytes: Bytes) {
        // After a step back in time, a second that comes round again is another one.
        while self.reports.pop_back_if(|it| it.epoch >= epoch).is_some() {}
        self.reports.push_back(Report { epoch, length: bytes.len(), bytes: Some(bytes), place: None });
        let (mut all, mut in_memory, mut unfiled) = (0, 0, 0);
        let fitting = self.reports.iter_mut().rev().map_while(|report| {
            report.bytes.take_if(|_| report.place.as_ref().is_some_and(|(file, _)| file.get().is_some()));
            all += report.length;
            in_memory += report.bytes.as_ref().map_or(0, Bytes::len);
            unfiled += if report.place.is_none() { report.length } else { 0 };
            (all <= MOST_BYTES && in_memory <= MOST_IN_MEMORY && report.epoch >= epoch - KEPT_SECONDS)
                .then_some(())
        });
        let fitting = fitting.count().max(1);
        self.reports.drain(..self.reports.len() - fitting);
        if unfiled >= FILE_BYTES {
            self.file(self.reports.partition_point(|it| it.place.is_some())..self.reports.len());
        }
    }

    fn file(&mut self, places: Range<usize>) {
        let (written, mut parts, mut end) = (File::default(), Vec::new(), 0);
        for report in self.reports.range_mut(places) {
            report.place = Some((written.clone(), end));
            parts.extend(report.bytes.clone().map(|bytes| (end, bytes)));
            end += report.length as u64;
        }
        drop(self.disk.with_temporary(LEAST_FREE_BYTES, move |file| -> io::Result<()> {
            file.set_len(end)?;
            parts.iter().try_for_each(|(offset, bytes)| file.write(*offset, bytes))?;
            _ = written.set(file);
            Ok(())
        }));
    }

    /// The first of the wanted reports that is still kept, and its length.
    pub(crate) fn first(&self, wanted: &RangeSet<Epoch>) -> Option<(Epoch, usize)> {
        self.reports.iter().find(|it| wanted.contains(&it.epoch)).map(|it| (it.epoch, it.length))
    }

    /// Sends the first few of them, at once if none is in a file.
    pub(crate) fn resend(&self, wanted: &RangeSet<Epoch>, send: impl Fn(Epoch, Bytes) + Send + 'static) {
        let mut size = 0;
        let found = self.reports.iter().filter(|it| wanted.contains(&it.epoch)).take_while(|it| {
            size += it.length;
            size - it.length < RESENT_BYTES
        });
        let found = Vec::from_iter(found.cloned());
        let is_in_memory = found.iter().all(|it| it.bytes.is_some());
        let send_all =
            move || found.iter().for_each(|it| it.read().into_iter().for_each(|bytes| send(it.epoch, bytes)));
        if is_in_memory { send_all() } else { drop(self.disk.offload(send_all)) }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use floodwall_fakes::{World, member};
    use floodwall_model::Role;

    use super::*;

    /// The seconds that come back as they were, of 200 with 100 kB each, and how many of those were in memory.
    async fn kept_on(is_disk_full: bool) -> (Vec<Epoch>, usize) {
        let world = World::new(1, vec![member("edge", Role::Enforcer, None)]);
        let mut kept = Kept::new(world.env("edge").disk);
        world.set_disk_full("edge", is_disk_full);
        let report = |epoch: Epoch| Bytes::from(vec![epoch as u8; 100_000]);
        for epoch in 0..200 {
            kept.push(epoch, report(epoch));
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let (sender, resent) = mpsc::channel();
        for epoch in 0..200 {
            let sender = sender.clone();
            kept.resend(&std::iter::once(epoch..epoch + 1).collect(), move |epoch, bytes| {
                sender.send((epoch, bytes)).unwrap()
            });
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let sound = resent.try_iter().filter(|(epoch, bytes)| *bytes == report(*epoch));
        (sound.map(|(epoch, _)| epoch).collect(), kept.reports.iter().filter(|it| it.bytes.is_some()).count())
    }

    #[tokio::test(start_paused = true)]
    async fn a_storms_reports_are_all_kept_and_few_are_in_memory() {
        assert_eq!(kept_on(false).await, (Vec::from_iter(29..200), 2));
    }

    #[tokio::test(start_paused = true)]
    async fn on_a_full_disk_the_newest_four_megabytes_are_kept() {
        assert_eq!(kept_on(true).await, (Vec::from_iter(159..200), 41));
    }
}
