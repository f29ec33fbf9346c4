//! A window's summary, to be made when and where it suits.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;

use super::{Frozen, Summary};

type Making = Box<dyn FnOnce() -> Frozen + Send>;

/// A window as it was at one moment. Taking one is quick. Its summary takes milliseconds to make on a busy
/// shard, so that is done once, by the first thread that asks any clone for it.
#[derive(Clone, Debug)]
pub struct Snapshot(Arc<LazyLock<Frozen, Making>>);

impl Default for Snapshot {
    fn default() -> Self {
        Self::ready(Frozen::new(&Summary::default()))
    }
}

impl Snapshot {
    pub fn new(make: impl FnOnce() -> Frozen + Send + 'static) -> Self {
        Self(Arc::new(LazyLock::new(Box::new(make))))
    }

    pub fn ready(frozen: Frozen) -> Self {
        let snapshot = Self::new(|| frozen);
        snapshot.frozen();
        snapshot
    }

    /// Whether the two are clones of one.
    pub fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Whether the summary has been made.
    pub fn is_ready(&self) -> bool {
        LazyLock::get(&self.0).is_some()
    }

    /// The encoded [`Summary`].
    pub fn summary(&self) -> Bytes {
        self.frozen().bytes().clone()
    }

    pub fn frozen(&self) -> &Frozen {
        &self.0
    }
}
