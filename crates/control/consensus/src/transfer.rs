//! A snapshot travels in pieces, since the state can be larger than the longest message.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::types::{SnapshotMeta, Vote};

const PIECE_BYTES: usize = 4 << 20;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub(crate) bytes: Bytes,
    offset: usize,
    /// The whole snapshot's digest. Two snapshots of one position need not have the same bytes.
    digest: u64,
    is_last: bool,
}

/// Even an empty snapshot has one.
pub(crate) fn pieces(whole: Bytes) -> impl Iterator<Item = Piece> {
    let digest = xxhash_rust::xxh3::xxh3_64(&whole);
    (0..whole.len().max(1)).step_by(PIECE_BYTES).map(move |offset| {
        let end = whole.len().min(offset + PIECE_BYTES);
        Piece { bytes: whole.slice(offset..end), offset, digest, is_last: end == whole.len() }
    })
}

/// The snapshot that is arriving. A first piece replaces it.
#[derive(Default)]
pub(crate) struct Assembly {
    of: Option<(Vote, SnapshotMeta, u64)>,
    bytes: Vec<u8>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Progress {
    Kept,
    Whole(Bytes),
    /// It does not follow the last piece, so its sender must start again.
    Refused,
}

impl Assembly {
    pub(crate) fn handle_piece(&mut self, vote: Vote, meta: &SnapshotMeta, piece: Piece) -> Progress {
        let of = Some((vote, meta.clone(), piece.digest));
        if piece.offset == 0 {
            *self = Self { of, bytes: Vec::new() };
        } else if self.of != of || self.bytes.len() != piece.offset {
            return Progress::Refused;
        }
        self.bytes.extend_from_slice(&piece.bytes);
        if piece.is_last { Progress::Whole(std::mem::take(self).bytes.into()) } else { Progress::Kept }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn snapshot(length: usize, salt: u8) -> Bytes {
        (0..length).map(|at| (at % 251) as u8 ^ salt).collect()
    }

    fn take(assembly: &mut Assembly, piece: Piece) -> Progress {
        assembly.handle_piece(Vote::new(1, 1), &SnapshotMeta::default(), piece)
    }

    #[test]
    fn a_snapshot_of_any_size_arrives_whole() {
        let mut assembly = Assembly::default();
        for length in [0, 1, PIECE_BYTES, 2 * PIECE_BYTES + 1] {
            let mut outcomes = Vec::from_iter(pieces(snapshot(length, 0)).map(|it| take(&mut assembly, it)));
            assert!(outcomes.pop() == Some(Progress::Whole(snapshot(length, 0))), "{length}");
            assert!(outcomes.iter().all(|it| *it == Progress::Kept));
        }
    }

    #[test]
    fn a_piece_after_a_gap_or_of_another_snapshot_is_refused() {
        let piece = |salt, number| pieces(snapshot(2 * PIECE_BYTES + 1, salt)).nth(number).unwrap();
        let mut assembly = Assembly::default();
        for (salt, number, outcome) in [
            (0, 1, Progress::Refused),
            (0, 0, Progress::Kept),
            (0, 2, Progress::Refused),
            (1, 0, Progress::Kept),
            (0, 1, Progress::Refused),
            (1, 1, Progress::Kept),
        ] {
            assert_eq!(take(&mut assembly, piece(salt, number)), outcome, "{salt} {number}");
        }
    }
}
