//! Work that is too long for an async thread.

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::task::JoinSet;

/// Runs work that is too long for an async thread, unless the future is dropped before it begins. A runtime of one
/// thread is a simulation's, whose seed would not replay with a second.
pub(crate) async fn offload<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    if Handle::current().runtime_flavor() == RuntimeFlavor::CurrentThread {
        return work();
    }
    let mut task = JoinSet::new();
    task.spawn_blocking(work);
    task.join_next()
        .await
        .and_then(Result::ok)
        .expect("the work does not panic, and the runtime outlives its tasks")
}
