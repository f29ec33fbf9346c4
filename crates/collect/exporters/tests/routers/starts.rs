//! A collector that starts under more load than it can hold back while it measures its routers' clocks.

use floodwall_flow::Format;

use crate::rig::Rig;

fn started(records_a_second: usize, phase: i64, lag: i64) -> Rig {
    let mut rig = Rig::with(Format::Ipfix, |router| {
        (router.packets, router.lag, router.wall) = (records_a_second / 200, lag, router.wall + phase);
    });
    rig.run_to(3_000);
    rig
}

#[track_caller]
fn assert_in_place(rig: &Rig) {
    let errors = rig.counted.iter().map(|counted| (counted.end - rig.truth[counted.number]).abs());
    let worst = errors.max().unwrap();
    assert!(worst <= 25, "{worst} ms off");
}

#[test]
fn a_carriers_first_records_wait_for_the_clock_whatever_their_lag() {
    for (phase, lag) in [(600, 0), (900, 0), (900, 700)] {
        assert_in_place(&started(300_000, phase, lag));
    }
}

#[test]
fn prompt_records_that_cannot_be_held_are_placed_by_their_own_ends() {
    let rig = started(1_000_000, 800, 0);
    assert!(rig.counted[0].at < 1_100, "they were held until the tick");
    assert_in_place(&rig);
}

#[test]
fn lagging_records_that_cannot_be_held_are_no_burst() {
    let rig = started(1_000_000, 100, 700);
    rig.assert_no_burst_of(5_000);
}

#[test]
fn a_tick_that_is_lost_with_a_routers_first_datagrams_is_made_up_for_within_five_seconds() {
    for lag in [0, 700] {
        for (lost_from, phase) in
            [450, 600, 800].into_iter().flat_map(|from| (0..10).map(move |n| (from, n * 100)))
        {
            let mut rig = Rig::with(Format::Ipfix, |router| {
                (router.packets, router.period, router.lag) = (10, 10, lag);
                (router.wall, router.sending, router.most_at_once) = (router.wall + phase, false, 20);
            });
            let lost = lost_from + lag..lost_from + lag + 400;
            let recovered = lost.end;
            rig.network(move |sent| if lost.contains(&sent) { vec![] } else { vec![1] });
            // It starts behind, as after a power cut, and catches up once the loss is over.
            rig.run_to(830).router().sending = true;
            rig.run_to(recovered).router().most_at_once = 60;
            rig.run_to(5_830).counted.clear();
            assert_in_place(rig.run_to(7_000));
        }
    }
}

#[test]
fn an_agent_that_was_stalled_when_its_collector_started_afresh_leaves_the_waiting_windows_partial() {
    let mut rig = Rig::with(Format::Sflow, |router| router.sending = false);
    rig.run_to(3_600).router().sending = true;
    rig.run_to(15_000).assert_partial(1..3, "silent since its collector restarted");
    rig.assert_complete(10..12);
}
