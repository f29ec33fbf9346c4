//! A collector's core with no socket, disk or cluster, for measuring it.

use floodwall_model::{Filter, Instant, NodeName, Plans, Time};
use floodwall_node::Frame;
use floodwall_wire::Message;
use floodwall_wire::alarm::{Alarm, Watch};

use crate::Received;
use crate::collector::{Collector, Learned};
use crate::intake::Moment;

/// Its instants are true time, in microseconds.
pub struct Offline(Collector);

fn moment(time: Time) -> Moment {
    Moment { instant: Instant(time.0 * 1000), time }
}

impl Offline {
    pub fn new(plans: Plans, since: Time) -> Self {
        Self(Collector::new(plans, Learned::default(), 1, moment(since)))
    }

    pub fn set_plans(&mut self, plans: Plans) {
        self.0.set_plans(plans);
    }

    pub fn handle_watch(&mut self, replica: &NodeName, watch: &Watch) {
        self.0.forwarder().handle_watch(replica, watch);
    }

    /// A replica says that no source has a copy.
    pub fn handle_ack(&mut self, replica: &NodeName) {
        self.0.handle_shared(replica, &[]);
    }

    pub fn add_filters(&mut self, version: u64, filters: &[Filter]) {
        self.0.forwarder().change_filters(version, filters.iter().map(|it| (it.target, Some(it))));
    }

    /// An alarm as each of three replicas gets it, while they divide their rows.
    pub fn divide(&mut self, alarm: &Alarm) -> [Frame; 3] {
        [0, 1, 2].map(|own| {
            let left = (false, [0, 1, 2].map(|place| place != own));
            Frame::new(&Message::Alarm(self.0.forwarder().without_rows(alarm.clone(), left)))
        })
    }

    /// Reads some datagrams as under a heavy load, on several threads.
    pub fn read_beside_lanes<'a>(&mut self, now: Time, datagrams: impl Iterator<Item = Received<'a>>) {
        self.0.handle_clock(moment(now));
        self.0.read_beside_lanes(|handle| datagrams.for_each(|datagram| _ = handle(datagram)));
    }

    /// Reads some datagrams and ends a tick. Returns its alarms and its deltas.
    pub fn tick_for_frames<'a>(
        &mut self,
        now: Time,
        datagrams: impl Iterator<Item = Received<'a>>,
    ) -> [Vec<Frame>; 2] {
        let (collector, now) = (&mut self.0, moment(now));
        collector.handle_clock(now);
        datagrams.for_each(|datagram| _ = collector.handle_datagram(datagram));
        collector.handle_empty(now.instant..now.instant, 0);
        collector.handle_tick();
        collector.count();
        let frame = |message| Frame::new(&message);
        [
            std::iter::from_fn(|| collector.poll_alarm()).map(|it| frame(Message::Alarm(it.1))).collect(),
            std::iter::from_fn(|| collector.poll_delta())
                .map(|it| frame(Message::Delta(it.1.into())))
                .collect(),
        ]
    }
}
