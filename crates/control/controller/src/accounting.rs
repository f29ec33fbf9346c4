//! Feeds the controller's account of every attack's traffic, and counts quiet seconds in it.
//!
//! That is a task of its own, with its own queue and lock, so no new flood waits for it. It hands the decider its results a few
//! at a time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, MutexGuard, PoisonError};
use std::time::Duration;

use floodwall_account::Account;
use floodwall_model::{Epoch, Instant, NodeName, Plan};
use floodwall_rules::{Context, Counts};
use floodwall_wire::Message;
use floodwall_wire::drops::Drops;
use floodwall_wire::reading::{Mark, Readings, exporter_mark};
use floodwall_wire::sum::Sum;
use ipnet::IpNet;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinSet, yield_now};

use crate::Handle;

const COUNT_EVERY: Duration = Duration::from_millis(250);
/// The most attacks that are judged, and the most lines that are entered, before other tasks have a turn.
const ATTACKS_AT_ONCE: usize = 128;
const LINES_AT_ONCE: usize = 2048;
/// Readings and reports beyond this many lines, or about 150 MB, are shed. Their seconds are then unknown, which holds rules,
/// and the edges are asked for them again.
const MOST_WAITING: usize = 1 << 20;
/// A reading takes as much room as this many lines of a report.
const LINES_A_READING: usize = 3;
/// So many of the totals in a sum take as much room as one line.
const TOTALS_A_LINE: usize = 3;

pub(crate) enum Input {
    Readings(NodeName, Readings),
    /// `None` if they were shed.
    Drops(NodeName, Option<Box<Drops>>),
    /// The edge has given this second to a replica.
    Shared(NodeName, Epoch),
    Sum(Box<Sum>),
    /// A controller was last in touch with these edges at these moments, and has named all others.
    Met(NodeName, Vec<(NodeName, Instant)>),
    LostController(NodeName),
}

impl Input {
    fn lines(&self) -> usize {
        match self {
            Self::Readings(_, readings) => 1 + LINES_A_READING * readings.readings.len(),
            Self::Drops(_, drops) => 1 + drops.as_ref().map_or(0, |it| it.filters.len() + it.uncounted.len()),
            Self::Shared(..) => 1,
            Self::Sum(sum) => {
                let totals: usize = sum.lines.iter().map(|line| line.totals.len()).sum();
                sum.edges.len() + sum.lines.len() + totals / TOTALS_A_LINE
            }
            Self::Met(..) | Self::LostController(_) => 0,
        }
    }
}

/// The task ends when this is dropped.
pub(crate) struct Accountant {
    queue: UnboundedSender<Input>,
    waiting: Arc<AtomicUsize>,
    shed: AtomicUsize,
    _task: JoinSet<Option<()>>,
}

impl Accountant {
    pub(crate) fn start(handle: Handle) -> Self {
        let ((queue, inputs), waiting, mut task) =
            (unbounded_channel(), Arc::<AtomicUsize>::default(), JoinSet::new());
        task.spawn(Task { handle, counts: Counts::default(), waiting: waiting.clone() }.run(inputs));
        Self { queue, waiting, shed: AtomicUsize::new(0), _task: task }
    }

    pub(crate) fn send(&self, mut input: Input) {
        let waiting = self.waiting.load(Relaxed);
        let lines = input.lines();
        if let Input::Readings(_, readings) = &mut input {
            thin_out(readings, waiting);
        }
        self.shed.fetch_add(if waiting > MOST_WAITING { lines } else { lines - input.lines() }, Relaxed);
        match &mut input {
            Input::Readings(..) | Input::Sum(_) if waiting > MOST_WAITING => return,
            Input::Drops(..) | Input::Shared(..) if waiting > 2 * MOST_WAITING => return,
            // That the edge is in touch must still be known, since it may have got a filter.
            Input::Drops(_, drops) if waiting > MOST_WAITING => *drops = None,
            _ => {}
        }
        self.waiting.fetch_add(input.lines(), Relaxed);
        _ = self.queue.send(input);
    }

    /// How many lines have been shed since the last call.
    pub(crate) fn take_shed(&self) -> usize {
        self.shed.swap(0, Relaxed)
    }

    pub(crate) fn send_met(&self, by: &NodeName, met: Vec<(NodeName, Duration)>, now: Instant) {
        let met =
            met.into_iter().map(|(edge, ago)| (edge, Instant(now.0 - ago.as_micros().min(1 << 60) as i64)));
        self.send(Input::Met(by.clone(), met.collect()));
    }
}

/// Once the queue is half full, ever fewer targets' readings are kept, and always the same ones'. Their rules go on ending,
/// which makes room for the others. Shedding whole messages would cost every rule a second of each minute, and end none.
fn thin_out(readings: &mut Readings, waiting: usize) {
    let room = MOST_WAITING.saturating_sub(waiting);
    if room < MOST_WAITING / 2 {
        let rank = |target: IpNet| {
            usize::from(exporter_mark(target.addr())) * (MOST_WAITING / 2) / (1 << Mark::BITS)
        };
        readings.readings.retain(|reading| rank(reading.target) < room);
    }
}

struct Task {
    handle: Handle,
    counts: Counts,
    waiting: Arc<AtomicUsize>,
}

impl Task {
    async fn run(mut self, mut inputs: UnboundedReceiver<Input>) -> Option<()> {
        self.handle.0.plans.subscribe().wait_for(Option::is_some).await.ok()?;
        let mut ticker = self.handle.0.clock.ticker(COUNT_EVERY);
        loop {
            let first = tokio::select! {
                biased;
                _ = ticker.tick() => None,
                input = inputs.recv() => Some(input?),
            };
            let (is_count_due, queued, mut lines) = (first.is_none(), inputs.len(), 0);
            for input in first.into_iter().chain(std::iter::from_fn(|| inputs.try_recv().ok()).take(queued)) {
                lines += input.lines();
                self.enter(input)?;
                if lines >= LINES_AT_ONCE {
                    lines = 0;
                    yield_now().await;
                }
            }
            let (began, mut room) = (self.handle.0.clock.instant(), 0_isize);
            while is_count_due && !self.count()? {
                yield_now().await;
                // Each second brings every rule up again, so a slow count never ends. Entering then takes turns with it.
                if self.handle.0.clock.instant() - began > COUNT_EVERY {
                    room = room.min(0) + LINES_AT_ONCE as isize;
                }
                while room > 0
                    && let Ok(input) = inputs.try_recv()
                {
                    room -= input.lines() as isize;
                    self.enter(input)?;
                }
            }
        }
    }

    fn plan(&self) -> Option<Arc<Plan>> {
        Some(self.handle.0.plans.borrow().as_ref()?.newest().clone())
    }

    fn enter(&mut self, input: Input) -> Option<()> {
        self.waiting.fetch_sub(input.lines(), Relaxed);
        let (plan, clock, net) = (self.plan()?, &self.handle.0.clock, &self.handle.0.net);
        let (mut account, now, instant) = (self.handle.account(), clock.now(), clock.instant());
        self.counts.handle_time(&mut account, &plan, now, instant);
        match input {
            Input::Readings(replica, readings) => {
                let shard =
                    plan.members.iter().find_map(|member| member.shard.filter(|_| member.name == replica));
                let carriers =
                    shard.map(|shard| account.handle_readings(shard, readings)).unwrap_or_default();
                if !carriers.is_empty() {
                    net.send(&replica, &Message::Carriers(carriers));
                }
            }
            Input::Drops(edge, drops) => {
                drops.iter().for_each(|drops| account.handle_drops(&edge, drops));
                self.meet(&mut account, &edge, now.epoch());
            }
            Input::Shared(edge, epoch) => {
                account.handle_shared(&edge, epoch);
                self.meet(&mut account, &edge, now.epoch());
            }
            Input::Sum(sum) => account.handle_sum(&sum),
            Input::Met(by, met) => {
                for (edge, at) in met {
                    account
                        .handle_contact(&edge, now.epoch().saturating_sub_unsigned((instant - at).as_secs()));
                }
                account.handle_controller(&by, false);
            }
            Input::LostController(controller) => account.handle_controller(&controller, true),
        }
        Some(())
    }

    /// An edge has reported, and is asked for the seconds that have not come.
    fn meet(&self, account: &mut Account, edge: &NodeName, now: Epoch) {
        account.handle_contact(edge, now - 1);
        if self.waiting.load(Relaxed) < MOST_WAITING / 2
            && let Some(seconds) = account.poll_wanted(edge)
        {
            self.handle.0.net.send(edge, &Message::WantDrops(seconds));
        }
    }

    /// Judges a few attacks, and returns whether none is left.
    fn count(&mut self) -> Option<bool> {
        let (plan, clock) = (self.plan()?, &self.handle.0.clock);
        let (mut account, now, instant) = (self.handle.account(), clock.now(), clock.instant());
        self.counts.handle_time(&mut account, &plan, now, instant);
        let state = self.handle.0.state.borrow();
        let context = Context {
            ledger: &state.ledger,
            plan: &plan,
            plans: state.plans()?,
            is_tentative: false,
            now,
            instant,
        };
        let mut counted = self.counts.poll(&mut account, ATTACKS_AT_ONCE, context);
        drop((state, account));
        // Readings that wait here, or were shed here, have not been forgotten by the replicas.
        if self.waiting.load(Relaxed) > MOST_WAITING / 4 {
            counted.unread.clear();
        }
        for (target, carriers) in std::mem::take(&mut counted.unread) {
            let message = Message::Carriers(vec![(target, carriers)]);
            plan.replicas(plan.shard_for(target).unwrap_or(0))
                .for_each(|it| _ = self.handle.0.net.send(&it.name, &message));
        }
        for (shard, targets) in std::mem::take(&mut counted.ruled_for_totals) {
            let message = Message::RuledForTotals(targets);
            plan.replicas(shard).for_each(|it| _ = self.handle.0.net.send(&it.name, &message));
        }
        let is_all = counted.is_all;
        self.handle.decide(|decider, context| decider.handle_counted(counted, context));
        Some(is_all)
    }
}

impl Handle {
    /// What this controller knows of each attack's recent seconds. Counting waits while it is held, and blocking does not.
    /// Do not call it while reading the decider or the ledger.
    pub fn account(&self) -> MutexGuard<'_, Account> {
        self.0.account.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::reading::Reading;

    use super::*;

    #[test]
    fn a_filling_queue_keeps_every_second_of_some_targets() {
        let kept = |eighths: usize| {
            let hosts = "10.0.0.0/22".parse::<IpNet>().unwrap().hosts();
            let readings = hosts.map(|host| Reading { target: host.into(), ..Reading::default() }).collect();
            let mut readings = Readings { readings, ..Readings::default() };
            thin_out(&mut readings, MOST_WAITING / 8 * eighths);
            Vec::from_iter(readings.readings.into_iter().map(|reading| reading.target))
        };
        let [all, half, quarter, none] = [4, 6, 7, 8].map(kept);
        assert_eq!([&all, &half, &quarter, &none].map(|kept| (kept.len() + 128) / 256), [4, 2, 1, 0]);
        assert!(quarter.iter().all(|target| half.contains(target)));
    }
}
