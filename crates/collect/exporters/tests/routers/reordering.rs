//! An sFlow agent whose datagrams overtake one another, or are lost.

use floodwall_flow::Format;

use crate::rig::{Rig, noise};

/// An agent with a datagram every 5 ms. `delay` gives each one's, from its number and when it was sent.
fn agent(delay: impl Fn(i64, i64) -> Option<i64> + 'static) -> Rig {
    let mut rig = Rig::with(Format::Sflow, |router| router.period = 5);
    let mut number = 0;
    rig.network(move |sent| {
        number += 1;
        delay(number, sent).into_iter().collect()
    });
    rig
}

/// It sends nothing from 10 s to 11 s, and then at most `most` samples at a time.
fn stall(rig: &mut Rig, most: usize) -> &mut Rig {
    rig.run_to(10_000).router().sending = false;
    let router = rig.run_to(11_000).router();
    (router.sending, router.most_at_once) = (true, most);
    rig.run_to(18_000)
}

#[test]
fn a_stall_is_found_in_a_queue_that_is_released_in_no_order() {
    for run in 0..20 {
        let released = |sent| if (9_000..12_000).contains(&sent) { 12_000 - sent } else { 1 };
        let mut rig = agent(move |number, sent| Some(released(sent) + noise(run << 32 | number, 15)));
        stall(&mut rig, 2).assert_innocent();
        rig.assert_never_silently_wrong(50);
        assert!(rig.counted.len() >= rig.truth.len() - 10);
    }
}

#[test]
fn a_backlog_is_no_burst_on_a_path_that_holds_some_datagrams_for_a_fifth_of_a_second() {
    for most in [2, 1_000] {
        let mut rig = agent(|number, _| Some(1 + noise(number, 200)));
        stall(&mut rig, most).assert_innocent();
        rig.assert_never_silently_wrong(50);
    }
}

#[test]
fn the_part_of_a_backlog_that_is_overtaken_is_no_burst() {
    let mut rig = agent(|number, sent| Some(if sent == 11_003 && number % 2 == 0 { 400 } else { 1 }));
    stall(&mut rig, 1_000).assert_innocent();
    rig.assert_never_silently_wrong(50);
    assert!(rig.counted.len() >= rig.truth.len() - 2);
}

#[test]
fn a_backlog_that_drains_slowly_is_not_explained_by_a_loss_within_it() {
    let mut rig = agent(|_, sent| (!(11_005..11_400).contains(&sent)).then_some(1));
    stall(&mut rig, 2).assert_no_burst();
}

#[test]
fn a_stall_that_follows_an_outage_is_owed() {
    let mut rig = agent(|_, sent| (!(9_000..10_000).contains(&sent)).then_some(1));
    stall(&mut rig, 1_000).assert_no_burst();
}

#[test]
fn a_lost_datagram_does_not_hold_up_those_behind_it() {
    let mut rig = agent(|_, sent| (sent != 10_003).then_some(1));
    rig.run_to(15_000).assert_partial(10..11, "sequence gap");
    for flow in rig.counted.iter().filter(|flow| flow.at > 5_000) {
        assert!(flow.at - rig.truth[flow.number] <= 2, "at {}", flow.at);
    }
}

#[test]
fn datagrams_that_wait_for_a_lost_one_are_counted_when_their_agent_restarts() {
    let mut rig = agent(|_, sent| (sent != 10_003).then_some(1));
    let router = rig.run_to(10_030).router();
    (router.head.sequence, router.uptime) = (1, -10_000);
    rig.run_to(15_000).assert_sound();
    assert_eq!(rig.counted.len(), rig.truth.len() - 1);
}
