//! A large change enters the log in pieces.
//!
//! Entries are committed in order, so a whole plan in one would hold up every rule and alert while it crosses a slow link, and
//! would outlast its own timeout. Its pieces are committed one after another instead, with other entries between them. They
//! have no effect until a last, short entry names them all.

use std::collections::VecDeque;

use bytes::Bytes;
use floodwall_consensus::Unavailable;
use floodwall_model::Time;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Handle;
use crate::state::{Change, Proposal};

/// A link of 10 Mbit/s carries one in under a second.
pub(crate) const PIECE_BYTES: usize = 1 << 20;
/// An upload that has had no piece for this long has been given up.
const KEPT_MS: i64 = 60_000;
const MOST_UPLOADS: usize = 8;

/// Names the first so many pieces of one change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pieces {
    id: u64,
    count: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Upload {
    id: u64,
    at: Time,
    pieces: Vec<Bytes>,
}

/// The changes that are arriving, the one with the oldest last piece first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Uploads(VecDeque<Upload>);

impl Uploads {
    /// A piece that does not follow `before` ends its upload.
    pub(crate) fn add(&mut self, before: Pieces, piece: Bytes, at: Time) {
        let mut pieces = self.remove(before).unwrap_or_default();
        if pieces.len() == before.count {
            pieces.push(piece);
            self.0.push_back(Upload { id: before.id, at, pieces });
            self.0.drain(..self.0.len().saturating_sub(MOST_UPLOADS));
        }
    }

    pub(crate) fn remove(&mut self, Pieces { id, .. }: Pieces) -> Option<Vec<Bytes>> {
        Some(self.0.remove(self.0.iter().position(|it| it.id == id)?)?.pieces)
    }

    pub(crate) fn forget_old(&mut self, at: Time) {
        self.0.retain(|it| at.ms_since(it.at) < KEPT_MS);
    }

    /// `None` unless all its pieces are here. It takes a while.
    pub(crate) fn assemble(&self, Pieces { id, count }: Pieces) -> Option<Change> {
        let upload = self.0.iter().find(|it| it.id == id && it.pieces.len() == count)?;
        postcard::from_bytes(&zstd::decode_all(&*upload.pieces.concat()).ok()?).ok()
    }
}

fn pack(change: &Change) -> Bytes {
    let bytes = postcard::to_stdvec(change).expect("replicated types have a postcard form");
    zstd::encode_all(&*bytes, 0).expect("compressing into memory cannot fail").into()
}

/// Commits a change's pieces, and returns the entry that makes it take effect.
pub(crate) async fn upload(handle: &Handle, change: Change) -> Result<Change, Unavailable> {
    let packed = handle.0.disk.compute(move || pack(&change)).await;
    let id = xxh3_64_with_seed(handle.name().as_bytes(), handle.now().0.cast_unsigned());
    let mut sent = Pieces { id: xxh3_64_with_seed(&packed, id), count: 0 };
    for piece in packed.chunks(PIECE_BYTES) {
        let proposal = || Proposal { at: handle.now(), change: Change::Piece(sent, packed.slice_ref(piece)) };
        // Whatever became of the piece, the change has not been made.
        let certain = |error| if error == Unavailable::Interrupted { Unavailable::NoLeader } else { error };
        handle.0.consensus.propose(proposal).await.map_err(certain)?;
        sent.count += 1;
    }
    Ok(Change::Uploaded(sent, None))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add(uploads: &mut Uploads, id: u64, count: usize, at: i64) {
        let packed = pack(&Change::ConfirmUpgrade);
        uploads.add(Pieces { id, count }, [packed.slice(..3), packed.slice(3..)][count].clone(), Time(at));
        uploads.forget_old(Time(at));
    }

    fn is_whole(uploads: &Uploads, id: u64) -> bool {
        matches!(uploads.assemble(Pieces { id, count: 2 }), Some(Change::ConfirmUpgrade))
    }

    #[test]
    fn changes_whose_pieces_alternate_are_each_whole_once_they_have_all() {
        let mut uploads = Uploads::default();
        [(1, 0), (2, 0), (1, 1)].into_iter().for_each(|(id, count)| add(&mut uploads, id, count, 0));
        assert_eq!([1, 2].map(|id| is_whole(&uploads, id)), [true, false]);
    }

    #[test]
    fn an_upload_that_was_given_up_is_forgotten_and_a_later_piece_does_not_revive_it() {
        let mut uploads = Uploads::default();
        add(&mut uploads, 1, 0, 0);
        add(&mut uploads, 2, 0, KEPT_MS);
        add(&mut uploads, 1, 1, KEPT_MS);
        assert_eq!(Vec::from_iter(uploads.0.iter().map(|it| it.id)), [2]);
        (3..30).for_each(|id| add(&mut uploads, id, 0, KEPT_MS));
        assert_eq!(uploads.0.len(), MOST_UPLOADS);
    }
}
