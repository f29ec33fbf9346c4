//! Paces the answers to controllers that ask what some traffic is made of, so that no number of questions delays an alarm.
//!
//! One is answered at a tick, once that tick's alarms have left. The collector then rests in proportion to its work.

use std::collections::VecDeque;
use std::time::Duration;

use floodwall_model::{Instant, NodeName};
use floodwall_wire::draw::Draw;

const MOST_WAITING: usize = 16;
/// By then its controller has given up.
const PATIENCE: Duration = Duration::from_millis(700);
/// The rest for each specimen that was read, which is about thirty times what reading it takes.
const REST_PER_SPECIMEN: Duration = Duration::from_nanos(400);

pub(crate) struct Asked {
    pub(crate) from: NodeName,
    pub(crate) id: u64,
    pub(crate) draw: Draw,
}

#[derive(Default)]
pub(crate) struct Draws {
    waiting: VecDeque<(Instant, Asked)>,
    rests_until: Option<Instant>,
}

impl Draws {
    pub(crate) fn handle_question(&mut self, asked: Asked, now: Instant) {
        self.waiting.extend((self.waiting.len() < MOST_WAITING).then_some((now, asked)));
    }

    /// The question to answer now. Then call [`Self::handle_answered`].
    pub(crate) fn poll_question(&mut self, is_short_of_time: bool, now: Instant) -> Option<Asked> {
        self.waiting.retain(|(at, _)| now - *at < PATIENCE);
        let may_work = !is_short_of_time && self.rests_until.is_none_or(|until| until <= now);
        self.waiting.pop_front_if(|_| may_work).map(|(_, asked)| asked)
    }

    pub(crate) fn handle_answered(&mut self, specimens_read: usize, now: Instant) {
        self.rests_until = Some(now + REST_PER_SPECIMEN * specimens_read as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a question at every tick are answered in ten seconds.
    fn answered(specimens_read: usize, is_short_of_time: bool) -> usize {
        let mut draws = Draws::default();
        let tick = |&tick: &u32| {
            let now = Instant(0) + Duration::from_millis(25) * tick;
            draws.handle_question(Asked { from: "c".into(), id: tick.into(), draw: Draw::default() }, now);
            let asked = draws.poll_question(is_short_of_time, now);
            asked.inspect(|_| draws.handle_answered(specimens_read, now)).is_some_and(|it| {
                assert!(u64::from(tick) - it.id < 28, "nobody waits for it any more");
                true
            })
        };
        (0..400).filter(tick).count()
    }

    #[test]
    fn a_stream_of_questions_gets_a_bounded_share_of_the_time_and_none_in_a_shortage() {
        assert_eq!(answered(2000, false), 400);
        assert_eq!(answered(500_000, false), 50);
        assert_eq!(answered(2000, true), 0);
    }
}
