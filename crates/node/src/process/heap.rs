//! Gives freed memory back to the system.
//!
//! glibc does so only from the top of its heap. A collector's start needs more than twice the memory of its
//! steady state, for a plan being decoded and for records held while clocks settle, and it would keep it all.
//! So does an aggregator's, while its first windows stay open.
//!
//! The walk through a large heap can delay a block. Each node therefore keeps its own random times, so that a shard's
//! three replicas do not stop together. Controllers are left alone.

use std::ops::Range;
use std::time::Duration;

const EVERY_MS: Range<u64> = 5_000..15_000;

pub(super) async fn trim_now_and_then() {
    loop {
        tokio::time::sleep(Duration::from_millis(rand::random_range(EVERY_MS))).await;
        // SAFETY: it takes no pointer, and may be called from any thread at any time.
        #[expect(unsafe_code, reason = "no safe wrapper offers it")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
