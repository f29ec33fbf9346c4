//! Decides what to read back at the start, and when to write. One write runs at a time, off the event loop.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::time::Duration;

use floodwall_exporters::Roster;
use floodwall_model::{Instant, Time};
use floodwall_node::{Disk, DiskError, Frame};
use floodwall_wire::Message;
use floodwall_wire::delta::Delta;

use crate::collector::{Collector, Learned};
use crate::intake::Moment;
use crate::outbox::{DeltaId, Outbox, SpoolChanges};
use crate::splitting::split;
use crate::store::{Saved, Store};

const BETWEEN_WRITES: Duration = Duration::from_millis(250);
const AFTER_FAILURE: Duration = Duration::from_secs(5);
/// Older templates and rates are not used. Routers may have changed since, and a stale rate is a false count.
const LEARNED_LASTS_MS: i64 = 3_600_000;
/// They are saved this often even if unchanged, to show that they are current.
const LEARNED_RENEWED_MS: i64 = 10_000;
/// No replica takes a message of this length from a collector.
const LONGEST_SENT: usize = 16 << 20;

type Write = Pin<Box<dyn Future<Output = Result<Store, DiskError>> + Send>>;

pub(crate) struct Saver {
    disk: Disk,
    /// `None` after a failure.
    store: Option<Store>,
    write: Option<Write>,
    next_write: Instant,
    /// The decoder's revision and the roster that are on disk, and when they were saved.
    learned: Option<(u64, Roster, Time)>,
}

/// What a collector has learned by `now`, as it is saved.
pub(crate) fn learned(collector: &Collector, now: Time) -> (Time, Vec<u8>) {
    let both = (collector.exporters().decoder(), collector.exporters().roster());
    (now, postcard::to_stdvec(&both).expect("both have a postcard form"))
}

impl Saver {
    /// Puts the spool back in `outbox`, and returns what had been learned.
    pub(crate) fn start(
        disk: Disk,
        stored: Result<(Option<Store>, Saved), DiskError>,
        outbox: &mut Outbox,
        now: Moment,
    ) -> (Self, Learned) {
        let (store, saved) = match stored {
            Ok(loaded) => loaded,
            Err(error) => {
                tracing::error!(?error, "starting without saved templates or spooled deltas");
                (None, Saved::default())
            }
        };
        outbox.restore_saved(saved.minutes);
        let ids = BTreeSet::from_iter(saved.spool.iter().map(|(id, _)| *id));
        for (id, frame) in saved.spool {
            let is_last = ids.range(id..=DeltaId { sequence: u64::MAX, ..id }).nth(1).is_none();
            let mut frames = vec![frame];
            let age = match frames[0].decode() {
                Ok(Message::Delta(delta))
                    if (delta.incarnation, delta.sequence) == (id.incarnation, id.sequence) =>
                {
                    let age = now.time.ms_since(delta.read_at).max(0);
                    // 0.8.0 could end a stream with a delta that is too long to send.
                    if is_last && frames[0].0.len() >= LONGEST_SENT {
                        let parts = split(Delta::clone(&delta)).into_iter();
                        frames = Vec::from_iter(parts.map(|it| Frame::new(&Message::Delta(it.into()))));
                    }
                    age
                }
                _ => i64::MAX,
            };
            let made = Instant(now.instant.0.saturating_sub(age.saturating_mul(1000)));
            for (sequence, frame) in (id.sequence..).zip(frames) {
                outbox.restore(DeltaId { sequence, ..id }, frame, made);
            }
        }
        outbox.enforce_bounds(now.instant);

        let fresh = saved.learned.filter(|(saved_at, _)| now.time.ms_since(*saved_at) < LEARNED_LASTS_MS);
        let saved_at = fresh.as_ref().map(|(saved_at, _)| *saved_at);
        let parsed = fresh.map_or(Ok(Default::default()), |(_, bytes)| postcard::from_bytes(&bytes));
        let parsed = parsed.inspect_err(|error| tracing::error!(%error, "the saved templates are damaged"));
        let (decoder, roster) = parsed.unwrap_or_default();
        (
            Self { disk, store, write: None, next_write: now.instant, learned: None },
            Learned { decoder, roster, saved_at },
        )
    }

    /// Starts a write, if there is something to write and it is time.
    pub(crate) fn handle_tick(&mut self, collector: &Collector, outbox: &mut Outbox, now: Moment) {
        if self.write.is_some() || now.instant < self.next_write {
            return;
        }
        self.next_write = now.instant + BETWEEN_WRITES;
        let (decoder, roster) = (collector.exporters().decoder(), collector.exporters().roster());
        let current = self.learned.as_ref().is_some_and(|(revision, saved_roster, saved_at)| {
            (*revision, saved_roster) == (decoder.revision(), &roster)
                && (0..LEARNED_RENEWED_MS).contains(&now.time.ms_since(*saved_at))
        });
        let learned = (!current).then(|| {
            self.learned = Some((decoder.revision(), roster, now.time));
            learned(collector, now.time)
        });
        let spool = outbox.poll_spool(now.instant);
        if learned.is_none() && spool == SpoolChanges::default() {
            return;
        }
        let (disk, store) = (self.disk.clone(), self.store.clone());
        self.write = Some(Box::pin(async move {
            let store = match store {
                Some(store) => store,
                None => Store::open(&disk).await?,
            };
            store.save(&disk, learned, spool).await
        }));
    }

    /// Completes when the write in progress does. Dropping the future loses nothing.
    pub(crate) async fn written(&mut self) -> Result<(), DiskError> {
        let Some(write) = &mut self.write else { return std::future::pending().await };
        let result = write.await;
        (self.write, self.store) = (None, None);
        self.store = Some(result?);
        Ok(())
    }

    /// For a collector that is stopping. It blocks.
    pub(crate) fn write_last(&self, learned: (Time, Vec<u8>), outbox: Outbox) {
        if let Some(Err(error)) =
            self.store.as_ref().map(|store| store.write(Some(learned), outbox.into_bequest()))
        {
            tracing::error!(%error, "cannot keep the counts whose minutes are not saved yet");
        }
    }

    /// After a failed write, everything is written afresh, but not at once.
    pub(crate) fn handle_failure(&mut self, outbox: &mut Outbox, now: Instant) {
        self.learned = None;
        self.next_write = now + AFTER_FAILURE;
        outbox.handle_spool_lost();
    }
}
