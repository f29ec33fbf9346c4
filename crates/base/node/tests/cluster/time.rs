use std::time::Duration;

use floodwall_fakes::{Conditions, DiskImage, member};
use floodwall_model::Role;

use crate::{CONTROLLERS, Cluster, EDGES, wait_ms};

const HOUR_MS: i64 = 3_600_000;

impl Cluster {
    fn with_clock_errors(seed: u64, errors_ms: &[(&str, i64)]) -> Self {
        let cluster = Self::new(seed);
        let delay = Duration::from_millis(1);
        cluster.world.set_conditions(Conditions { delay, ..Conditions::default() });
        errors_ms.iter().for_each(|(name, error)| cluster.world.step_clock(name, *error));
        cluster
    }

    /// Checks that every running node takes true time to be a right clock plus `ahead_ms`.
    #[track_caller]
    fn assert_time(&self, ahead_ms: i64, within_ms: i64) {
        for (name, node) in &self.nodes {
            let error = node.clock.now().ms_since(self.world.now()) - ahead_ms;
            assert!(node.clock.is_synced(), "{name} has no time");
            assert!(error.abs() <= within_ms, "{name} is {error} ms off");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_node_has_the_median_soon_after_starting_whatever_its_own_error() {
    let errors = [("ctl-a", -HOUR_MS), ("ctl-b", 300), ("ctl-c", 900), ("edge-1", 99_999 * HOUR_MS)];
    let mut cluster = Cluster::with_clock_errors(1, &errors);
    cluster.start_all();
    wait_ms(250).await;
    cluster.assert_time(300, 2);
}

#[tokio::test(start_paused = true)]
async fn between_sites_with_jitter_and_loss_time_stays_within_a_few_milliseconds() {
    for seed in 0..20 {
        let mut cluster =
            Cluster::with_clock_errors(seed, &[("ctl-a", -300), ("ctl-b", 300), ("edge-2", 300)]);
        let (delay, jitter) = (Duration::from_millis(40), Duration::from_millis(10));
        cluster.world.set_conditions(Conditions { delay, jitter, loss: 0.001 });
        cluster.start_all();
        wait_ms(1500).await;
        for _ in 0..60 {
            cluster.assert_time(0, 8);
            wait_ms(500).await;
        }
        [CONTROLLERS, EDGES].concat().iter().for_each(|name| cluster.crash(name));
    }
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_jumps_while_another_controller_is_down_drags_nobody() {
    for (down, bad, jump) in [("ctl-a", "ctl-b", HOUR_MS), ("ctl-c", "ctl-a", -HOUR_MS)] {
        let mut cluster = Cluster::with_clock_errors(1, &[]);
        cluster.start_all();
        wait_ms(1000).await;
        cluster.crash(down);
        cluster.world.step_clock(bad, jump);
        for _ in 0..100 {
            wait_ms(50).await;
            cluster.assert_time(0, 2);
        }
        // Nodes that restart now have never heard the controller that is down.
        cluster.start(&[bad, "edge-1", "edge-2", "edge-3"]);
        wait_ms(400).await;
        cluster.assert_time(0, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn with_one_controller_never_started_the_other_nodes_outvote_a_bad_clock() {
    for error in [-HOUR_MS, HOUR_MS] {
        let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", error), ("edge-1", error)]);
        cluster.start(&[&["ctl-a", "ctl-b"], &EDGES[..]].concat());
        wait_ms(1500).await;
        cluster.assert_time(0, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_broken_tie_stays_broken_when_the_other_nodes_are_gone() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", -HOUR_MS)]);
    cluster.start(&[&["ctl-a", "ctl-b"], &EDGES[..]].concat());
    wait_ms(1500).await;
    EDGES.iter().for_each(|name| cluster.crash(name));
    wait_ms(1500).await;
    cluster.assert_time(0, 2);
    cluster.start(&["ctl-a"]);
    wait_ms(1500).await;
    cluster.assert_time(0, 2);
}

#[tokio::test(start_paused = true)]
async fn a_lone_controller_takes_no_time_from_nodes_that_have_only_their_own_clocks() {
    for wrong in [&["edge-1"][..], &["ctl-a"], &["ctl-a", "edge-1"]] {
        let errors: Vec<_> = wrong.iter().map(|name| (*name, -2 * HOUR_MS)).collect();
        let mut cluster = Cluster::with_clock_errors(1, &errors);
        cluster.start(&["ctl-a", "edge-1"]);
        wait_ms(10_000).await;
        assert!(cluster.nodes.values().all(|node| !node.clock.is_synced()));
        cluster.start(&["ctl-b", "ctl-c"]);
        wait_ms(1000).await;
        cluster.assert_time(0, 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_tie_is_not_broken_by_the_first_node_that_is_heard() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", HOUR_MS), ("edge-1", HOUR_MS)]);
    cluster.start(&["ctl-a", "ctl-b"]);
    wait_ms(5000).await;
    cluster.start(&["edge-1"]);
    wait_ms(500).await;
    assert!(!cluster.nodes["ctl-b"].clock.is_synced());
    cluster.start(&["edge-2", "edge-3"]);
    wait_ms(2000).await;
    cluster.assert_time(0, 4);
}

#[tokio::test(start_paused = true)]
async fn distant_nodes_with_true_time_outvote_a_controller_that_is_300_ms_slow() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", -300)]);
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(80), ..Conditions::default() });
    cluster.start_all();
    wait_ms(3000).await;
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.start(&["ctl-a", "ctl-b"]);
    wait_ms(3000).await;
    cluster.start(&["edge-1"]);
    wait_ms(3000).await;
    cluster.assert_time(0, 2);
}

#[tokio::test(start_paused = true)]
async fn a_wrong_guess_does_not_come_back_from_the_nodes_as_true_time() {
    let errors = ["ctl-a", "edge-1", "edge-2"].map(|name| (name, HOUR_MS));
    let mut cluster = Cluster::with_clock_errors(1, &errors);
    cluster.start(&[&["ctl-a", "ctl-b"], &EDGES[..]].concat());
    wait_ms(3000).await;
    cluster.assert_time(HOUR_MS, 2);
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.start(&["ctl-c"]);
    wait_ms(5000).await;
    assert!(!cluster.nodes["ctl-c"].clock.is_synced());
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_restarts_alone_with_a_bad_clock_takes_the_nodes_time() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", HOUR_MS), ("edge-1", 300), ("edge-2", 300)]);
    cluster.start_all();
    wait_ms(1000).await;
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.start(&["ctl-a"]);
    wait_ms(60_000).await;
    cluster.assert_time(0, 4);
}

#[tokio::test(start_paused = true)]
async fn a_controller_that_restarts_alone_far_away_does_not_set_the_nodes_back_by_the_delay() {
    let mut cluster = Cluster::with_clock_errors(1, &[]);
    cluster.world.set_conditions(Conditions { delay: Duration::from_millis(90), ..Conditions::default() });
    cluster.start_all();
    wait_ms(3000).await;
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    cluster.start(&["ctl-a"]);
    wait_ms(10_000).await;
    for name in EDGES {
        let clock = &cluster.nodes[name].clock;
        let error = clock.now().ms_since(cluster.world.now());
        assert!(error.abs() <= 2 && !clock.is_doubtful(), "{name} is {error} ms off");
    }
}

#[tokio::test(start_paused = true)]
async fn time_is_in_doubt_after_a_cold_start_until_a_majority_of_controllers_agrees() {
    let errors = ["ctl-a", "edge-1", "edge-2"].map(|name| (name, -300));
    let mut cluster = Cluster::with_clock_errors(1, &errors);
    cluster.start(&[&["ctl-a"], &EDGES[..]].concat());
    for (controller, in_doubt) in [("ctl-b", true), ("ctl-c", false)] {
        cluster.start(&[controller]);
        wait_ms(5000).await;
        for name in EDGES {
            let clock = &cluster.nodes[name].clock;
            assert!(clock.is_synced());
            assert_eq!(clock.is_doubtful(), in_doubt, "{name}, after {controller} started");
        }
    }
    cluster.assert_time(0, 2);
}

#[tokio::test(start_paused = true)]
async fn two_controllers_that_agree_leave_no_doubt_about_the_time() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", 10), ("edge-1", HOUR_MS)]);
    cluster.start(&[&["ctl-a", "ctl-b"], &EDGES[..]].concat());
    wait_ms(2000).await;
    cluster.assert_time(0, 2);
    assert!(cluster.nodes.values().all(|node| !node.clock.is_doubtful()));
}

#[tokio::test(start_paused = true)]
async fn a_step_of_the_median_is_followed_and_one_of_a_node_s_own_clock_is_not() {
    let mut cluster = Cluster::with_clock_errors(1, &[]);
    cluster.start_all();
    wait_ms(1000).await;
    cluster.world.step_clock("edge-1", -HOUR_MS);
    cluster.assert_time(0, 2);
    cluster.world.step_clock("ctl-b", -5000);
    cluster.world.step_clock("ctl-c", -7000);
    wait_ms(1200).await;
    cluster.assert_time(-5000, 2);
    let shown = cluster.roster("ctl-a").get("edge-1").unwrap().clock_error_ms;
    assert!((shown + HOUR_MS - 5000).abs() <= 3, "{shown}");
}

#[tokio::test(start_paused = true)]
async fn drifting_clocks_are_followed_and_a_remembered_vote_does_not_part_the_controllers() {
    let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", -5000), ("ctl-b", 5000)]);
    for (name, ppm) in [("ctl-a", 200), ("ctl-b", -200), ("edge-1", 500), ("edge-2", -5000)] {
        cluster.world.set_drift(name, ppm);
    }
    cluster.start_all();
    wait_ms(300_000).await;
    cluster.assert_time(0, 5);
    cluster.crash("ctl-c");
    wait_ms(600_000).await;
    // The silent controller's vote now runs on ctl-a's oscillator: 200 ppm of ten minutes.
    cluster.assert_time(120, 6);
}

#[tokio::test(start_paused = true)]
async fn a_collector_with_cached_plans_does_not_start_until_it_has_true_time() {
    let mut cluster = Cluster::with_clock_errors(1, &[]);
    cluster.start_all();
    wait_ms(1000).await;
    CONTROLLERS.iter().for_each(|name| cluster.crash(name));
    let image = cluster.world.disk_image("edge-1");
    cluster.world.add(member("collector", Role::Collector, None));
    cluster.world.restore_disk("collector", image);
    cluster.start(&["collector", "edge-1"]);
    wait_ms(30_000).await;
    assert!(cluster.seen("edge-1").plans.is_some());
    assert!(cluster.seen("collector").plans.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_clock_that_was_known_to_be_wrong_loses_the_tie_after_a_cold_start_whatever_the_nodes_say() {
    for (error, wiped) in [(-2 * HOUR_MS, None), (2 * HOUR_MS, None), (HOUR_MS, Some("ctl-a"))] {
        let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", error), ("edge-1", error)]);
        cluster.start_all();
        wait_ms(3000).await;
        [CONTROLLERS, EDGES].concat().iter().for_each(|name| cluster.crash(name));
        wiped.inspect(|name| cluster.world.restore_disk(name, DiskImage::default()));
        cluster.start(&["ctl-a", "ctl-b", "edge-1"]);
        wait_ms(5000).await;
        cluster.assert_time(0, 4);
    }
}

#[tokio::test(start_paused = true)]
async fn what_was_known_of_the_clocks_is_ignored_once_they_have_changed() {
    for error in [-2 * HOUR_MS, 2 * HOUR_MS] {
        let mut cluster = Cluster::with_clock_errors(1, &[("ctl-a", error)]);
        cluster.start_all();
        wait_ms(3000).await;
        [CONTROLLERS, EDGES].concat().iter().for_each(|name| cluster.crash(name));
        cluster.world.step_clock("ctl-a", -error);
        cluster.world.step_clock("ctl-b", HOUR_MS);
        cluster.start(&["ctl-a", "ctl-b", "edge-1"]);
        wait_ms(5000).await;
        cluster.assert_time(0, 4);
    }
}
