//! How many updates a router must work through before each new block, while drops are cut around a trusted source.

use super::trusted::{host, is_dropped_by_any};
use super::*;

struct Run {
    bench: Bench,
    speaker: Speaker,
    floods: usize,
}

fn trusted_to(number: usize) -> Packet {
    Packet::to(&host(number).addr().to_string())
}

impl Run {
    fn new(budget: usize) -> Self {
        let mut bench = Bench::new(budget);
        bench.trusted.push(trusted_to(0).src.into());
        Self { speaker: Speaker::new(bench.settings.clone()), bench, floods: 0 }
    }

    fn round(&mut self) -> Vec<changes::Change> {
        self.speaker.compile(&self.bench.filters, self.bench.terms());
        let sent = changes::between(&self.speaker.held, &self.speaker.wanted, self.bench.budget, |_| true);
        self.speaker.note_sending(&sent);
        self.speaker.held = self.speaker.wanted.clone();
        sent
    }

    /// Commits floods, so many at a time. Returns how many other updates than their own came before the last block.
    fn burst(&mut self, commits: usize, each: usize) -> usize {
        let (first, mut sent) = (host(self.floods), Vec::new());
        for _ in 0..commits {
            for _ in 0..each {
                self.bench.put(filter(host(self.floods), &[Class::Udp]));
                self.floods += 1;
            }
            sent.extend(self.round());
        }
        let is_new = |(_, route): &changes::Change| route.as_ref().is_some_and(|it| it.destination >= first);
        sent.iter().rposition(is_new).unwrap() + 1 - 2 * commits * each
    }

    /// The most updates that one of so many inspections sends.
    async fn rest(&mut self, inspections: usize) -> usize {
        let mut most = 0;
        for _ in 0..inspections {
            tokio::time::advance(INSPECT_EVERY).await;
            most = most.max(self.round().len());
        }
        most
    }

    fn is_settled(&self) -> bool {
        self.speaker.held == self.bench.fit().1
    }
}

#[tokio::test(start_paused = true)]
async fn no_block_of_a_burst_waits_for_a_cut_and_those_with_room_are_cut_afterwards() {
    for (commits, each) in [(80, 1), (1, 80)] {
        let mut run = Run::new(3000);
        assert_eq!(run.burst(commits, each), 0);
        assert_eq!(run.round(), [], "the router is still busy");
        assert_eq!(run.rest(82).await, 33);
        assert!(run.is_settled() && !is_dropped_by_any(&run.speaker.held, trusted_to(78)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_storm_takes_the_free_places_first_and_then_one_route_of_a_cut_for_each_of_its_own() {
    let mut run = Run::new(1000);
    run.burst(1, 26);
    run.rest(27).await;
    assert_eq!(run.speaker.held.len(), 26 * 33);
    assert_eq!(run.burst(40, 1), 0);
    assert!(run.burst(10, 10) <= 200 + 200_usize.div_ceil(32));
    assert!(run.rest(10).await <= 34);
    assert!(run.is_settled());
}

#[tokio::test(start_paused = true)]
async fn a_block_comes_before_the_withdrawals_of_cuts_that_end_or_change_with_it() {
    let mut run = Run::new(1000);
    run.burst(1, 2);
    run.rest(3).await;
    run.bench.filters.remove(&host(0));
    run.bench.put(filter(host(1), &Class::ALL));
    assert_eq!(run.burst(1, 1), 1, "only the wider block is ahead");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the block is behind 2640 updates")]
async fn known_issue_a_block_does_not_wait_for_the_withdrawals_of_cuts_that_have_just_ended() {
    let mut run = Run::new(4000);
    run.burst(1, 80);
    run.rest(90).await;
    assert!(run.is_settled());
    run.bench.filters.clear();
    let ahead = run.round().len() + run.burst(1, 1);
    // A router at 250 routes a second works through so many in the three seconds that a block may take.
    assert!(ahead < 750, "the block is behind {ahead} updates");
}

/// A router whose session returns may get any one route first.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a route of the new drop takes the trusted source")]
async fn known_issue_a_new_drop_leaves_a_trusted_source_out_from_the_start_if_there_is_room() {
    let mut run = Run::new(3000);
    run.burst(1, 1);
    let at_first = run.speaker.held.clone();
    run.rest(3).await;
    assert!(!is_dropped_by_any(&run.speaker.held, trusted_to(0)));
    assert!(!is_dropped_by_any(&at_first, trusted_to(0)), "a route of the new drop takes the trusted source");
}

#[tokio::test(start_paused = true)]
async fn a_long_cut_takes_several_steps_and_a_restart_of_the_enforcer_undoes_none() {
    let mut run = Run::new(1000);
    run.bench.trusted.push(net("fd00::53/128"));
    run.bench.put(filter(net("2001:db8::7/128"), &[Class::Udp]));
    assert_eq!(run.round().len(), 2);
    for updates in [32, 32, 32, 32, 1] {
        assert_eq!(run.rest(1).await, updates);
        let held = std::mem::take(&mut run.speaker.held);
        run.speaker = Speaker { held, ..Speaker::new(run.bench.settings.clone()) };
        assert_eq!(run.round(), []);
    }
    assert!(run.is_settled());
    run.speaker.held.clear();
    assert_eq!(run.rest(1).await, 2, "a GoBGP that has restarted gets the whole drop first");
}

#[tokio::test(start_paused = true)]
async fn however_far_cuts_have_come_no_update_lets_a_flood_through_or_drops_the_trusted_source() {
    for seed in 0..6 {
        let (mut run, dice) = (Run::new(150), &mut Dice(seed));
        for _ in 0..40 {
            let (held, had) = (run.speaker.held.clone(), run.floods);
            run.floods = dice.pick(&[had, had, had, had, 3, 5, 20, 40, 67]);
            run.bench.filters.retain(|target, _| *target < host(run.floods));
            (had..run.floods).for_each(|it| _ = run.bench.put(filter(host(it), &[Class::Udp])));
            run.rest(1).await;
            let routers = routers_between(&held, &run.speaker.held, 150);
            for (router, packet) in
                itertools::iproduct!(&routers, (0..had.min(run.floods).min(5)).map(trusted_to))
            {
                let flood = Packet { src: [203, 0, 113, 1].into(), ..packet };
                assert_eq!([packet, flood].map(|it| router.verdict(it)), [Verdict::Pass, Verdict::Allow(0)]);
            }
        }
    }
}
