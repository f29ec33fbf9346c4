use std::collections::VecDeque;

use bytes::Bytes;
use floodwall_model::Time;
use serde::{Deserialize, Serialize};

use crate::v080::controller::state::Change;
const KEPT_MS: i64 = 60_000;
const MOST_UPLOADS: usize = 8;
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

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Uploads(VecDeque<Upload>);

impl Uploads {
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

    pub(crate) fn assemble(&self, Pieces { id, count }: Pieces) -> Option<Change> {
        let upload = self.0.iter().find(|it| it.id == id && it.pieces.len() == count)?;
        postcard::from_bytes(&zstd::decode_all(&*upload.pieces.concat()).ok()?).ok()
    }
}
