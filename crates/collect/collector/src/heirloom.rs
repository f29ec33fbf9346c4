//! Carries the alarm lane's [`Heirloom`] through an upgrade, in a file that is never synced. A note vouches for that.

use std::io;

use floodwall_alarm::{Forwarder, Heirloom};
use floodwall_node::Env;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The name of both.
const NAME: &str = "records";

#[derive(PartialEq, Serialize, Deserialize)]
struct Note {
    layout: u64,
    length: usize,
    checksum: u64,
}

impl Note {
    fn of(bytes: &[u8]) -> Self {
        Self { layout: Heirloom::layout(), length: bytes.len(), checksum: xxh3_64(bytes) }
    }
}

/// For a collector that stops. It blocks.
pub(crate) fn leave(env: &Env, forwarder: &Forwarder) {
    if !env.net.upgrades().is_changing() {
        return;
    }
    let bytes = postcard::to_stdvec(&forwarder.bequeath()).expect("it has a postcard form");
    match env.disk.unsynced(NAME).and_then(|file| Ok(file.write(0, &bytes)?)) {
        Ok(()) => env.net.upgrades().leave(NAME, Note::of(&bytes)),
        Err(error) => tracing::error!(%error, "cannot hand over the records of the last seconds"),
    }
}

pub(crate) async fn take(env: &Env) -> Option<Heirloom> {
    let note = env.net.upgrades().inherited::<Note>(NAME)?;
    let read = env.disk.with_unsynced(NAME.into(), move |file| {
        let mut bytes = vec![0; note.length];
        let outcome = file.read(0, &mut bytes);
        outcome.and(file.set_len(0))?;
        let heirloom = (Note::of(&bytes) == note).then(|| postcard::from_bytes(&bytes).ok()).flatten();
        heirloom.ok_or_else(|| io::Error::other("they are damaged, or packed in another way"))
    });
    read.await
        .inspect_err(|error| tracing::error!(%error, "starting without the last program's records"))
        .ok()
}
