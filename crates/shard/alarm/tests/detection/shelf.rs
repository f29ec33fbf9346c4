//! Collectors that keep their older records on a shelf.

use std::collections::BTreeMap;

use bytes::Bytes;
use floodwall_alarm::Blocks;
use floodwall_model::Class::{Tcp, Udp};
use floodwall_model::Time;

use crate::rig::*;

/// Takes what is due at once, and gives it back after a while.
#[derive(Clone, Default)]
pub(crate) struct Shelf {
    blocks: BTreeMap<u64, Bytes>,
    recall_ms: i64,
    asked_at: Option<Time>,
    recalled: usize,
}

impl Shelf {
    /// Call it before each tick and after.
    pub(crate) fn exchange(&mut self, blocks: &mut Blocks, now: Time) {
        for (number, body) in blocks.due_for_shelf() {
            self.blocks.insert(number, body);
            blocks.handle_shelved(number);
        }
        let due = Vec::from_iter(blocks.due_for_recall());
        self.asked_at = due.first().map(|_| self.asked_at.unwrap_or(now));
        if self.asked_at.is_some_and(|at| now.ms_since(at) >= self.recall_ms) {
            self.recalled += due.len();
            due.into_iter()
                .for_each(|number| blocks.handle_recalled(number, Some(self.blocks[&number].clone())));
        }
    }
}

/// One busy collector has half of a burst, and the rest twenty seconds later. Another host is flooded just after that.
fn play(recall_ms: Option<i64>) -> (Shard, BTreeMap<String, i64>) {
    let rows = vec![row("10.1.0.0/16", [100, 1000, 20_000]), row("10.64.0.0/12", [100, 1000, 1 << 20])];
    let mut shard = Shard::with_collectors(rows, 1);
    shard.shelves = Vec::from_iter(recall_ms.map(|recall_ms| Shelf { recall_ms, ..Shelf::default() }));
    shard.sample_at_random(&hosts("10.64.0.0/14"), sample(victim()[0], Tcp, START), 30e6, 0..22_000);
    shard.send(&victim(), Udp, 75, 1000..2000);
    shard.send_late(&victim(), Udp, 75, 1000..2000, 20_000);
    shard.send(&hosts("10.1.9.9/32"), Udp, 200, 21_500..24_000);
    let proofs = shard.play().iter().map(|it| (it.target.addr().to_string(), delay(it, 0))).collect();
    (shard, proofs)
}

#[test]
fn the_late_half_of_a_burst_meets_the_first_on_the_shelf_at_the_cost_of_a_tick() {
    let ((_, in_memory), (shard, shelved)) = (play(None), play(Some(TICK_MS)));
    assert!(shard.shelves[0].recalled > 0 && shard.too_late == 0);
    assert_eq!([in_memory.len(), shelved.len()], [2; 2]);
    for (usual, (target, at)) in in_memory.into_iter().zip(shelved) {
        assert!(usual.0 == target && at <= usual.1 + TICK_MS, "{usual:?}, and {target} at {at}");
    }
}

#[test]
fn a_shelf_that_hangs_delays_no_other_flood() {
    let [in_memory, shelved] = [None, Some(i64::MAX)].map(|recall_ms| play(recall_ms).1["10.1.9.9"]);
    assert!(shelved <= in_memory, "{shelved} against {in_memory}");
}
