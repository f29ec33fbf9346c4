//! Gives freed memory back to the system.
//!
//! glibc does so only from the top of its heap. A collector's start needs more than twice the memory of its
//! steady state, for a plan being decoded and for records held while clocks settle, and it would keep it all.
//! Aggregators and controllers are left alone: they soon use again what they free, and their heaps are large
//! enough for the walk through them to delay a block.

use std::time::Duration;

const EVERY: Duration = Duration::from_secs(10);

pub(super) async fn trim_now_and_then() {
    loop {
        tokio::time::sleep(EVERY).await;
        // SAFETY: it takes no pointer, and may be called from any thread at any time.
        #[expect(unsafe_code, reason = "no safe wrapper offers it")]
        unsafe {
            libc::malloc_trim(0);
        }
    }
}
