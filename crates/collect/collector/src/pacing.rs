//! What each replica has asked to be spared, since its alarms are late.
//!
//! The bulk lane gives way only once the sockets' buffers are full, and those hold seconds. So new deltas wait here, in order, and go
//! when the replica asks for their time. It asks all collectors for the same, which keeps two copies of an export in step.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use floodwall_model::{NodeName, Time};
use floodwall_node::Frame;
use floodwall_wire::alarm::Places;
use floodwall_wire::delta::Ack;

/// Beyond so many bytes for one replica, its oldest deltas are left out.
const MOST_BYTES: usize = 32 << 20;

#[derive(Default)]
struct Wishes {
    is_late: bool,
    leaves: Places,
    only_read_in: Option<Range<Time>>,
    /// Each with its `read_at`. The outbox has them too, and resends any that is left out.
    waiting: VecDeque<(Time, Frame)>,
    bytes: usize,
}

/// It knows the replicas that are in reach and have acknowledged anything.
#[derive(Default)]
pub(crate) struct Pacing(BTreeMap<NodeName, Wishes>);

impl Pacing {
    /// Returns whether the replica has just come into reach.
    pub(crate) fn handle_ack(&mut self, replica: &NodeName, ack: &Ack) -> bool {
        let is_first = !self.0.contains_key(replica);
        let wishes = self.0.entry(replica.clone()).or_default();
        (wishes.is_late, wishes.leaves) = (ack.is_late, ack.leaves);
        wishes.only_read_in.clone_from(&ack.only_read_in);
        is_first
    }

    pub(crate) fn handle_down(&mut self, replica: &NodeName) {
        self.0.remove(replica);
    }

    pub(crate) fn reaches_none(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn are_most_late(&self) -> bool {
        2 * self.0.values().filter(|it| it.is_late || it.leaves.contains(&true)).count() > self.0.len()
    }

    /// Whether a replica is late, and whose rows it leaves, if it leaves any.
    pub(crate) fn division(&self, replica: &NodeName) -> Option<(bool, Places)> {
        self.0.get(replica).filter(|it| it.leaves.contains(&true)).map(|it| (it.is_late, it.leaves))
    }

    /// While this holds, no delta may be sent to a replica except by [`Self::poll_deltas`].
    pub(crate) fn defers(&self, replica: &str) -> bool {
        self.0.get(replica).is_some_and(|it| it.only_read_in.is_some() || !it.waiting.is_empty())
    }

    /// Gives a new delta back, unless it has to wait.
    pub(crate) fn pass<'a>(
        &mut self,
        replica: &NodeName,
        read_at: Time,
        frame: &'a Frame,
    ) -> Option<&'a Frame> {
        let defers = self.defers(replica);
        let Some(wishes) = self.0.get_mut(replica).filter(|_| defers) else { return Some(frame) };
        wishes.bytes += frame.0.len();
        wishes.waiting.push_back((read_at, frame.clone()));
        None
    }

    /// Sends the deltas whose time has come.
    pub(crate) fn poll_deltas(&mut self, mut send: impl FnMut(&NodeName, &Frame)) {
        for (replica, Wishes { only_read_in, waiting, bytes, .. }) in &mut self.0 {
            let wanted = only_read_in.clone().unwrap_or(Time(i64::MIN)..Time(i64::MAX));
            while let Some((read_at, frame)) =
                waiting.pop_front_if(|(at, _)| *at < wanted.end || *bytes > MOST_BYTES)
            {
                *bytes -= frame.0.len();
                if wanted.contains(&read_at) {
                    send(replica, &frame);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica asks for some times in turn, while the deltas of times 0 to 9 wait. Returns those that it gets after each.
    fn sent<const N: usize>(bytes: usize, wishes: [Option<Range<i64>>; N]) -> [Vec<u8>; N] {
        let (mut pacing, replica) = (Pacing::default(), NodeName::from("a"));
        let frame = |nth| Frame(vec![nth; bytes].into());
        assert!(pacing.handle_ack(&replica, &Ack { only_read_in: Some(Time(0)..Time(0)), ..Ack::default() }));
        assert!((0..10).all(|nth| pacing.pass(&replica, Time(nth.into()), &frame(nth)).is_none()));
        let all = wishes.map(|wish| {
            let (only_read_in, mut sent) = (wish.map(|it| Time(it.start)..Time(it.end)), Vec::new());
            pacing.handle_ack(&replica, &Ack { only_read_in, ..Ack::default() });
            assert!(pacing.defers(&replica) && !pacing.defers("b"));
            pacing.poll_deltas(|_, frame| sent.push(frame.0[0]));
            sent
        });
        assert!(pacing.pass(&replica, Time(10), &frame(10)).is_some());
        all
    }

    #[test]
    fn deltas_go_in_order_as_their_times_are_asked_for_and_those_that_are_passed_over_are_left_out() {
        let wishes = [Some(0..0), Some(0..3), Some(6..8), None];
        assert_eq!(sent(1, wishes), [vec![], vec![0, 1, 2], vec![6, 7], vec![8, 9]]);
    }

    #[test]
    fn the_oldest_are_left_out_when_too_much_waits() {
        assert_eq!(sent(MOST_BYTES / 3, [Some(0..0), None]), [vec![], vec![7, 8, 9]]);
    }
}
