//! A node's part in an upgrade: it answers the controllers' questions, and finds the moment to stop.

use std::time::Duration;

use floodwall_node::{Clock, Net};
use floodwall_wire::upgrade::{Order, Release, Verdict};
use tokio::time::{Instant, sleep};

/// A node that cannot follow an order looks for another file this often, and gives the same file another trial this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(30);
/// No order gives longer notice, whatever a wrong clock makes of it.
const LONGEST_NOTICE_MS: i64 = 3000;

/// The machine on which a node runs.
pub(crate) trait Machine {
    /// Tells one installed file from another.
    type File: PartialEq;

    /// The installed program, unless it is the one that runs.
    fn new_file(&self) -> Option<Self::File>;
    async fn trial(&self) -> Verdict;
    /// Keeps an order for the node's next start.
    async fn save(&self, order: &Order);
}

struct Tried<File> {
    file: Option<File>,
    verdict: Verdict,
    at: Instant,
}

struct Follower<'a, M: Machine> {
    machine: &'a M,
    clock: &'a Clock,
    own: Release,
    tried: Option<Tried<M::File>>,
}

enum Step {
    /// The order asks nothing of this node.
    Done,
    /// The node lacks the ordered program, or that refuses its files.
    Stuck,
    Change,
}

/// Returns when the node is to stop and execute the installed program.
pub(crate) async fn until_due<M: Machine>(machine: &M, net: &Net, clock: &Clock) {
    let own = net.upgrades().own().expect("a process knows its release").release;
    let mut follower = Follower { machine, clock, own, tried: None };
    let (mut orders, mut pending) = (net.upgrades().orders(), None);
    orders.mark_changed();
    loop {
        tokio::select! {
            biased;
            _ = orders.changed() => {
                pending = orders.borrow_and_update().clone();
                if let Some(order) = &pending {
                    net.pass_order_on(order);
                    machine.save(order).await;
                }
            }
            questions = net.upgrades().questions() => net.answer(questions, follower.try_again().await),
            () = sleep(LOOK_EVERY), if pending.is_some() => {}
        }
        let Some(order) = &pending else { continue };
        match follower.step(order).await {
            Step::Done => net.report_followed(&pending.take().expect("it was just looked at")),
            Step::Stuck => {}
            Step::Change => return,
        }
    }
}

impl<M: Machine> Follower<'_, M> {
    async fn try_again(&mut self) -> &Verdict {
        let (file, verdict) = (self.machine.new_file(), self.machine.trial().await);
        &self.tried.insert(Tried { file, verdict, at: Instant::now() }).verdict
    }

    fn accepts(&self, order: &Order) -> bool {
        let is_ordered = |verdict: &Verdict| verdict.as_ref().is_ok_and(|it| it.release == order.release);
        self.tried.as_ref().is_some_and(|it| is_ordered(&it.verdict) && it.file == self.machine.new_file())
    }

    async fn step(&mut self, order: &Order) -> Step {
        let file = self.machine.new_file();
        if order.release < self.own || (order.release == self.own && file.is_none()) {
            return Step::Done;
        }
        let is_known = self.tried.as_ref().is_some_and(|it| it.file == file && it.at.elapsed() < RETRY_AFTER);
        if !is_known && !self.accepts(order) {
            match self.try_again().await {
                Ok(it) if it.release == order.release => {}
                Ok(it) => tracing::error!(
                    "the cluster changes to {}, but {} is installed here",
                    order.release,
                    it.release
                ),
                Err(why) => {
                    tracing::error!("the cluster changes to {}, but this node cannot: {why}", order.release)
                }
            }
        }
        if self.accepts(order) {
            let notice_ms = order.at.ms_since(self.clock.now()).clamp(0, LONGEST_NOTICE_MS);
            sleep(Duration::from_millis(notice_ms.cast_unsigned())).await;
        }
        match self.accepts(order) {
            true => Step::Change,
            // Whatever is installed now was not meant by an order for the release that runs.
            false if order.release == self.own => Step::Done,
            false => Step::Stuck,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use floodwall_fakes::{World, member};
    use floodwall_model::Role;
    use floodwall_node::{Env, Upgrades};
    use floodwall_wire::upgrade::Installed;
    use tokio::time::timeout;

    use super::*;

    fn release(minor: u64) -> Release {
        Release { version: format!("0.{minor}.0").parse().unwrap(), protocol: 6 }
    }

    /// A node of 0.8.0. A file is the minor version of its program.
    struct Rig {
        installed: Cell<Option<u64>>,
        refuses: Cell<bool>,
        net: Net,
        clock: Clock,
    }

    impl Machine for Rig {
        type File = u64;

        fn new_file(&self) -> Option<u64> {
            self.installed.get()
        }

        async fn trial(&self) -> Verdict {
            let installed =
                Installed { release: release(self.installed.get().unwrap_or(8)), build: 0, is_new: true };
            if self.refuses.get() { Err("no".into()) } else { Ok(installed) }
        }

        async fn save(&self, _: &Order) {}
    }

    impl Rig {
        fn new(installed: Option<u64>) -> Self {
            let world = World::new(0, vec![member("edge", Role::Enforcer, None)]);
            let Env { net, clock, .. } =
                world.env_with("edge", Upgrades::new(release(8), None, Default::default()));
            Self { installed: installed.into(), refuses: false.into(), net, clock }
        }

        /// For how many seconds the node runs on after an order for two seconds from now, if `then` happens after so many.
        async fn runs_for(&self, minor: u64, seconds: u64, then: impl FnOnce()) -> Option<u64> {
            self.net
                .upgrades()
                .handle_order(Order { release: release(minor), at: self.clock.now().plus_ms(2000) });
            let (began, mut due) = (Instant::now(), std::pin::pin!(until_due(self, &self.net, &self.clock)));
            if timeout(Duration::from_secs(seconds), &mut due).await.is_err() {
                then();
                timeout(Duration::from_secs(600), due).await.ok()?;
            }
            Some(began.elapsed().as_secs())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_changes_at_the_ordered_moment_and_only_to_the_ordered_release() {
        for (installed, ordered, seconds) in
            [(9, 9, Some(2)), (8, 8, Some(2)), (10, 9, None), (9, 8, None), (7, 7, None)]
        {
            assert_eq!(Rig::new(Some(installed)).runs_for(ordered, 9, || ()).await, seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_file_that_is_replaced_after_its_trial_is_not_executed() {
        let rig = Rig::new(Some(9));
        assert_eq!(rig.runs_for(9, 1, || rig.installed.set(Some(10))).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_was_left_behind_changes_once_it_can() {
        let rig = Rig::new(None);
        assert_eq!(rig.runs_for(9, 100, || rig.installed.set(Some(9))).await, Some(101));
        let rig = Rig::new(Some(9));
        rig.refuses.set(true);
        assert_eq!(rig.runs_for(9, 100, || rig.refuses.set(false)).await, Some(120));
    }

    #[tokio::test(start_paused = true)]
    async fn an_order_that_has_been_followed_does_not_start_a_build_that_is_installed_later() {
        let rig = Rig::new(None);
        assert_eq!(rig.runs_for(8, 1, || rig.installed.set(Some(8))).await, None);
        assert!(rig.net.upgrades().own().unwrap().followed.is_some());
    }
}
