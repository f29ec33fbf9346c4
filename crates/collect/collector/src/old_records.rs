//! Keeps the alarm lane's older records on a shelf, which saves a busy collector a third of its memory.

use std::collections::BTreeMap;
use std::io;

use bytes::Bytes;
use floodwall_alarm::{Blocks, Forwarder};
use floodwall_model::Instant;
use floodwall_node::Disk;

use crate::shelf::{Place, Shelf, Shelver};

/// Each address family has its own files, since the rarer one's records are kept for longer.
pub(crate) struct OldRecords([(Shelf<u64>, BTreeMap<u64, Place>); 2]);

impl OldRecords {
    pub(crate) fn new(disk: &Disk, now: Instant) -> Self {
        Self([(); 2].map(|()| (Shelf::new(disk.clone(), now), BTreeMap::new())))
    }

    /// Call it just before a tick, so that recalled records go with that, and just after, to recall what that has asked for.
    pub(crate) fn exchange(&mut self, forwarder: &mut Forwarder, now: Instant) -> io::Result<()> {
        let each = self.0.iter_mut().zip(forwarder.blocks()).map(|((shelf, places), blocks)| {
            places.extract_if(..blocks.first(), |_, _| true).for_each(drop);
            shelf.handle_tick(&mut Family { blocks, places }, now)
        });
        each.fold(Ok(()), Result::and)
    }
}

struct Family<'a> {
    blocks: &'a mut Blocks,
    places: &'a mut BTreeMap<u64, Place>,
}

impl Shelver for Family<'_> {
    type Id = u64;

    fn due_for_shelf(&self) -> Vec<(u64, Bytes)> {
        self.blocks.due_for_shelf()
    }

    fn handle_shelved(&mut self, places: Vec<(u64, Place)>) {
        places.iter().for_each(|(number, _)| self.blocks.handle_shelved(*number));
        self.places.extend(places);
    }

    fn due_for_recall(&self) -> Vec<(u64, Place)> {
        self.blocks.due_for_recall().map(|number| (number, self.places[&number].clone())).collect()
    }

    fn handle_recalled(&mut self, number: u64, body: Option<Bytes>) {
        self.blocks.handle_recalled(number, body);
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::sync::Arc;
    use std::time::Duration;

    use floodwall_fakes::{World, member};
    use floodwall_model::*;
    use floodwall_sketch::{Sample, Treatment};
    use floodwall_wire::alarm::Watch;

    use super::*;

    const START: Time = Time(1_800_000_000_000);

    /// A subnet's hosts each get ten records at every tick for 30 s, and then one host is watched from the start. Returns the
    /// packets that come with the answer or before it, the most blocks that were on the shelf, and whether the disk failed.
    async fn backfill(is_disk_full: bool) -> (u64, usize, bool) {
        let world = World::new(1, vec![member("collector", Role::Collector, None)]);
        world.set_disk_full("collector", is_disk_full);
        let (customer, action, escalation) = Default::default();
        let (prefix, limits) = ("10.0.0.0/16".parse().unwrap(), Limits::NONE);
        let row = Row { customer, prefix, limits, action, alert_only: false, by_protocol: false, escalation };
        let (customers, members) = (vec![row].into(), vec![member("a", Role::Aggregator, Some(0))]);
        let plan = Plan {
            version: 1,
            from: 0,
            customers,
            shards: 1,
            members: members.into(),
            policy: Policy::default(),
        };
        let mut forwarder = Forwarder::new(Plans::new(Arc::new(plan)), 1, START);
        let mut old = OldRecords::new(&world.env("collector").disk, Instant(0));
        let (mut packets, mut shelved, mut has_failed, mut is_answered) = (0, 0, false, false);
        for ms in (0..).step_by(100) {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let (now, instant) = (START.plus_ms(ms), Instant(ms * 1000));
            forwarder.begin(1, now, now);
            for nth in (0..2560).filter(|_| ms < 30_000) {
                forwarder.add(&Sample {
                    dst: Ipv4Addr::new(10, 0, 0, nth as u8).into(),
                    class: Class::Udp,
                    shape: Shape::UNKNOWN,
                    treatment: Treatment::Evidence,
                    protocol_unknown: false,
                    is_rest: false,
                    print: Default::default(),
                    start: now,
                    end: now,
                    slack: Slack::NONE,
                    packets: 1,
                    bytes: 100,
                    rate: 1,
                });
            }
            if ms == 30_000 {
                let start = vec![("10.0.0.7/32".parse().unwrap(), START)];
                forwarder.handle_watch(&"a".into(), &Watch { start, ..Watch::default() });
            }
            has_failed |= old.exchange(&mut forwarder, instant).is_err();
            forwarder.poll_alarms(instant, now, |_, alarm| {
                packets += alarm.runs.iter().flat_map(|run| &run.sums.v4).map(|sum| sum.packets).sum::<u64>();
                is_answered |= !alarm.answered.is_empty();
            });
            has_failed |= old.exchange(&mut forwarder, instant).is_err();
            shelved = shelved.max(old.0[0].1.len());
            if is_answered {
                break;
            }
        }
        (packets, shelved, has_failed)
    }

    #[tokio::test(start_paused = true)]
    async fn a_watch_is_answered_with_every_old_record_once_whether_or_not_the_disk_has_room() {
        let (packets, shelved, has_failed) = backfill(false).await;
        assert!(packets == 3000 && shelved > 150 && !has_failed, "{packets} {shelved}");
        assert_eq!(backfill(true).await, (3000, 0, true));
    }
}
