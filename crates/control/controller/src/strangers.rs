//! Tells an enforcer that is no member so, whatever plan it holds.
//!
//! After a restore, an enforcer that the restored plan lacks holds a plan that lists it, just as if the controllers had yet to
//! hear of it. Only a controller that has caught up since the enforcer called can tell the two apart.

use crate::Handle;

/// As many as one question to the leader answers.
const AT_ONCE: usize = 1024;

pub(crate) async fn dismiss(handle: &Handle) {
    let (mut callers, mut waiting) = (handle.0.net.strangers(AT_ONCE), Vec::new());
    while callers.recv_many(&mut waiting, AT_ONCE).await > 0 {
        let is_current = handle.catch_up().await.is_ok();
        let plan = handle.registry(|registry| registry.newest().cloned()).filter(|_| is_current);
        for (name, confirm) in waiting.drain(..) {
            if plan.as_ref().is_some_and(|plan| plan.members.iter().all(|member| member.name != name)) {
                _ = confirm.send(());
            }
        }
    }
}
