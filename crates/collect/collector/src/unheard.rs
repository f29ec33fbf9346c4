//! The signs that no replica of their shard has confirmed.
//!
//! Sums can be asked for again, since the samples are kept. But nobody asks unless signs have shown a target to be warm. So the signs
//! that a lost connection may have swallowed, as after a pause or a cut, go again with the next connection's first alarm.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use floodwall_model::{Instant, NodeName, ShardId};
use floodwall_wire::alarm::{Alarm, Signs};

/// An older crossing starts no rule.
const KEPT_FOR: Duration = Duration::from_secs(10);

struct Sent {
    sequence: u32,
    at: Instant,
    signs: Box<(Signs<4>, Signs<16>)>,
}

#[derive(Default)]
pub(crate) struct Unheard {
    sent: BTreeMap<ShardId, VecDeque<Sent>>,
    /// The replicas whose connection has had no alarm yet.
    newcomers: BTreeSet<NodeName>,
}

impl Unheard {
    pub(crate) fn handle_up(&mut self, replica: NodeName) {
        self.newcomers.insert(replica);
    }

    pub(crate) fn handle_sent(&mut self, shard: ShardId, Alarm { sequence, signs, .. }: Alarm, now: Instant) {
        let sent = self.sent.entry(shard).or_default();
        while sent.pop_front_if(|it| now - it.at > KEPT_FOR).is_some() {}
        sent.push_back(Sent { sequence, at: now, signs });
    }

    /// A replica has taken an alarm in, and with it all the earlier ones' signs that were still here.
    pub(crate) fn handle_taken(&mut self, shard: ShardId, sequence: u32) {
        let sent = self.sent.entry(shard).or_default();
        sent.drain(..sent.iter().position(|it| it.sequence == sequence).map_or(0, |last| last + 1));
    }

    /// What a replica gets in place of a new alarm, if that is its connection's first.
    pub(crate) fn first_alarm(&mut self, shard: ShardId, replica: &NodeName, alarm: &Alarm) -> Option<Alarm> {
        let mut first = self.newcomers.remove(replica).then(|| alarm.clone())?;
        for Sent { signs, .. } in self.sent.get(&shard).into_iter().flatten() {
            signs.0.for_each(|sign| first.signs.0.push(sign));
            signs.1.for_each(|sign| first.signs.1.push(sign));
        }
        Some(first)
    }
}

#[cfg(test)]
mod tests {
    use floodwall_wire::alarm::Sign;

    use super::*;

    /// The signs in a replica's first alarm, after one with a sign has been sent in each of so many seconds.
    fn first_signs(seconds: u32, taken: Option<u32>) -> usize {
        let (mut unheard, replica) = (Unheard::default(), NodeName::from("a"));
        for second in 0..seconds {
            let mut alarm = Alarm { sequence: second.wrapping_sub(2), ..Alarm::default() };
            alarm.signs.0.push(Sign { host: [10, 0, 0, 1], quarter: 0, weights: [1, 0, 0], row_length: 0 });
            unheard.handle_sent(0, alarm, Instant(1_000_000 * i64::from(second)));
        }
        taken.into_iter().for_each(|sequence| unheard.handle_taken(0, sequence));
        unheard.handle_up(replica.clone());
        let first = unheard.first_alarm(0, &replica, &Alarm::default());
        assert_eq!(unheard.first_alarm(0, &replica, &Alarm::default()), None);
        first.unwrap().sign_count()
    }

    #[test]
    fn a_new_connection_gets_the_signs_that_no_replica_has_taken_for_as_long_as_they_can_start_a_rule() {
        let cases = [(5, None), (5, Some(0)), (5, Some(2)), (5, Some(99)), (60, None)];
        assert_eq!(cases.map(|(seconds, taken)| first_signs(seconds, taken)), [5, 2, 0, 5, 11]);
    }
}
