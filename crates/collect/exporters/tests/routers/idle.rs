//! A faultless sFlow agent that has next to nothing to send between floods.

use floodwall_flow::Format;

use crate::detector::blocked_at;
use crate::mix::Dice;
use crate::mixes::for_each_seed;
use crate::rig::{Counted, Rig, Router};
use crate::wire::{Head, Item, VICTIM, encode};

/// Four hosts or subnets get short floods in turn.
pub(crate) fn check_floods_in_turn(dice: &mut Dice) -> Result<(), String> {
    let (timer, usual, width) = (dice.pick(&[10, 20]), dice.pick(&[0, 1, 1, 3, 10]), dice.pick(&[1, 1, 200]));
    let (worth, times, length) =
        dice.pick(&[(100, 23, 3_000), (50, 23, 3_000), (20, 20, 2_000), (200, 15, 1_000)]);
    let (every, has_counters) = (length + dice.roll(500..6_000), dice.roll(0..3) == 0);
    let (mut rig, mut router) = (Rig::new([]), Router::new(Format::Sflow));
    for now in (500..22_000 + 4 * every).step_by(timer as usize) {
        let others = if now < 8_000 && (usual > 0 || has_counters) {
            2
        } else {
            i64::from(dice.roll(0..1_000) < usual * timer)
        };
        let mut hosts = Vec::from_iter((0..others).map(|_| 2_048 + dice.roll(0..2_000)));
        if let Some(flood) = (0..4).find(|flood| (0..length).contains(&(now - 19_000 - flood * every))) {
            let until = |time: i64| time * worth * times / 10_000;
            hosts.extend((until(now)..until(now + timer)).map(|nth| 256 * flood + nth % width));
        }
        if !hosts.is_empty() || (has_counters && now % 1_000 == 0) || now % 10_000 == 500 {
            let items = Vec::from_iter(hosts.iter().map(|host| Item::single(now, *host as u64, 0)));
            let head = Head { uptime_ms: (router.uptime + now) as u32, ..router.head };
            rig.run_to(now).inject(router.source, encode(Format::Sflow, &head, &items));
            router.count_sent(1);
        }
    }
    let counted = &rig.run_to(23_000 + 4 * every).counted;
    let is_missed = |flood: &u16| {
        let own = counted.iter().filter(|it| (it.host - VICTIM as u16) / 256 == *flood && it.is_evidence);
        blocked_at(own.map(Counted::evidence).collect(), worth as f64).is_none()
    };
    match Vec::from_iter((0..4).filter(is_missed)) {
        missed if missed.is_empty() => Ok(()),
        missed => Err(format!(
            "missed {missed:?}: {:?}",
            (timer, usual, width, worth, every - length, has_counters)
        )),
    }
}

#[test]
fn the_end_of_one_flood_is_no_stall_and_hides_no_other() {
    for_each_seed((0..200).chain([771_000_175]), check_floods_in_turn);
}
