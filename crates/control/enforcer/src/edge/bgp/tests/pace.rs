//! How many updates a router must work through before each new block, while drops are cut around a trusted source.

use super::super::pace::ALLOWANCE;
use super::trusted::{host, is_dropped_by_any};
use super::*;

/// What a router at 250 routes a second works through in the two seconds that detection leaves of a block's three.
const IN_TIME: usize = 500;

struct Run {
    bench: Bench,
    speaker: Speaker,
    floods: usize,
    is_current: bool,
}

fn trusted_to(number: usize) -> Packet {
    Packet::to(&host(number).addr().to_string())
}

impl Run {
    fn new(budget: usize) -> Self {
        let mut bench = Bench::new(budget);
        bench.trusted.push(trusted_to(0).src.into());
        Self { speaker: Speaker::new(bench.settings.clone()), bench, floods: 0, is_current: true }
    }

    fn round(&mut self) -> Vec<changes::Change> {
        let terms = Terms { prune: self.is_current, ..self.bench.terms() };
        self.speaker.compile(&self.bench.filters, terms);
        let sent = self.speaker.changes(terms, &BTreeSet::new());
        self.speaker.note_sending(&sent);
        self.speaker.held.extend(sent.iter().cloned().filter_map(|(key, route)| Some((key, route?))));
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

    /// The floods with a route that drops the trusted source. A router whose session returns may get that one first.
    fn exposed(&self) -> usize {
        let is_exposed = |number: &usize| {
            let own = self.speaker.held.iter().filter(|(_, route)| route.destination == host(*number));
            is_dropped_by_any(&own.map(|(key, it)| (key.clone(), it.clone())).collect(), trusted_to(*number))
        };
        (0..self.floods).filter(is_exposed).count()
    }

    async fn with_cuts(budget: usize, floods: usize) -> Self {
        let mut run = Self::new(budget);
        run.burst(1, floods);
        run.rest(16).await;
        assert!(run.is_settled() && run.exposed() == 0);
        run
    }

    fn is_settled(&self) -> bool {
        self.speaker.held == self.bench.settled()
    }
}

#[tokio::test(start_paused = true)]
async fn a_burst_whose_cuts_would_miss_the_deadline_is_blocked_in_time_and_cut_afterwards() {
    for (commits, each, cut_at_once) in [(80, 1, 6), (1, 80, 1)] {
        let mut run = Run::new(4000);
        let ahead = run.burst(commits, each);
        assert!(ahead <= ALLOWANCE && ahead + 2 * 80 <= IN_TIME);
        assert!(run.bench.fit().1.len() > 5 * IN_TIME);
        assert_eq!(run.exposed(), 80 - cut_at_once);
        assert_eq!(run.round(), [], "the router is still busy");
        assert!(run.rest(14).await <= ALLOWANCE + ALLOWANCE.div_ceil(32));
        assert!(run.is_settled() && run.exposed() == 0);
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
    assert!(run.rest(2).await <= ALLOWANCE + ALLOWANCE.div_ceil(32));
    assert!(run.is_settled());
}

#[tokio::test(start_paused = true)]
async fn a_block_comes_before_the_withdrawals_of_cuts_that_end_or_change_with_it() {
    let mut run = Run::new(1000);
    run.burst(1, 2);
    run.rest(3).await;
    run.bench.filters.remove(&host(0));
    run.bench.put(filter(host(1), &Class::ALL));
    run.bench.put(filter(host(2), &[Class::Udp]));
    let sent = run.round();
    assert!(sent.is_sorted_by_key(|(_, route)| route.is_none()) && run.is_settled());
}

/// The edge stops listing a filter in that round, and the controllers then take its rule for withdrawn.
#[tokio::test(start_paused = true)]
async fn however_many_cut_drops_end_or_are_narrowed_none_drops_more_after_that_round() {
    for ends in [1, 18, 80] {
        let mut run = Run::with_cuts(4000, ends).await;
        (0..ends).for_each(|it| _ = run.bench.put(filter(host(it), &[Class::Ntp])));
        run.round();
        let usual = |it| Packet { src: [203, 0, 113, 1].into(), ..trusted_to(it) };
        assert!(!(0..ends).any(|it| is_dropped_by_any(&run.speaker.held, usual(it))), "{ends} narrowed");
        run.rest(30).await;
        assert!(run.is_settled());
        run.bench.filters.clear();
        run.round();
        assert!(run.speaker.held.is_empty(), "{ends} ended");
    }
}

/// Ends so many cut drops, and returns the length of the queue up to the next block.
async fn queue_after_ends(ends: usize) -> usize {
    let mut run = Run::with_cuts(4000, ends).await;
    run.bench.filters.clear();
    run.round().len() + run.burst(1, 1) + 2
}

#[tokio::test(start_paused = true)]
async fn a_block_behind_the_withdrawals_of_fifteen_cuts_is_in_time_at_a_slow_router() {
    assert!(queue_after_ends(15).await <= IN_TIME);
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the block is update 2642")]
async fn known_issue_a_block_does_not_wait_for_the_withdrawals_of_cuts_that_have_just_ended() {
    let queue = queue_after_ends(80).await;
    assert!(queue <= IN_TIME, "the block is update {queue}");
}

#[tokio::test(start_paused = true)]
async fn a_new_or_changed_drop_leaves_a_trusted_source_out_from_the_start() {
    let mut run = Run::new(3000);
    for _ in 0..10 {
        run.burst(6, 1);
        assert_eq!(run.exposed(), 0);
        run.rest(1).await;
    }
    let wider = filter(host(0), &[Class::Udp, Class::Syn]);
    let limit = Filter { action: Action::RateLimit { bps: 8000 }, ..wider.clone() };
    for changed in [wider.clone(), limit, wider, filter(host(0), &Class::ALL)] {
        run.bench.put(changed);
        run.rest(1).await;
        assert!(run.is_settled() && run.exposed() == 0);
    }
    run.bench.trusted.push(net("fd00::53/128"));
    run.bench.put(filter(net("2001:db8::7/128"), &[Class::Udp]));
    assert!(run.rest(1).await == 129 && run.is_settled());
}

#[tokio::test(start_paused = true)]
async fn a_set_that_may_be_stale_has_its_new_drops_cut_and_their_places_still_go_to_floods() {
    let mut run = Run { is_current: false, ..Run::new(150) };
    run.burst(3, 1);
    assert_eq!(run.exposed(), 0);
    run.burst(8, 8);
    let router = Router::new(&run.speaker.held);
    let floods = (0..67).map(|it| Packet { src: [203, 0, 113, 1].into(), ..trusted_to(it) });
    assert!(floods.map(|it| router.verdict(it)).eq([Verdict::Allow(0); 67]));
}

#[tokio::test(start_paused = true)]
async fn a_long_cut_takes_several_steps_and_a_restart_of_the_enforcer_undoes_none() {
    let mut run = Run::new(1000);
    run.bench.trusted.push(net("fd00::53/128"));
    run.bench.put(filter(net("2001:db8::7/128"), &[Class::Udp]));
    run.bench.trusted.push(net("2001:db8:1::53/128"));
    assert_eq!(run.round().len(), 3);
    for updates in [ALLOWANCE, 254 - ALLOWANCE, 1] {
        assert_eq!(run.rest(1).await, updates);
        let held = std::mem::take(&mut run.speaker.held);
        run.speaker = Speaker { held, ..Speaker::new(run.bench.settings.clone()) };
        assert_eq!(run.round(), []);
    }
    assert!(run.is_settled());
    run.speaker.held.clear();
    assert_eq!(run.rest(1).await, 3, "a GoBGP that has restarted gets the whole drop first");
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

#[tokio::test(start_paused = true)]
async fn drops_that_change_and_end_at_any_pace_leave_no_gap_for_any_source() {
    let forms = [&[Class::Udp][..], &[Class::Udp, Class::Syn, Class::Gre], &Class::ALL];
    for seed in 0..6 {
        let (mut run, dice) = (Run::new(300), &mut Dice(seed));
        for step in 0..40 {
            let (held, had) = (run.speaker.held.clone(), run.floods);
            run.floods = dice.pick(&[had, had, had, 2, 4, 8, 50]);
            run.bench.filters.retain(|target, _| *target < host(run.floods));
            for number in (had..run.floods).chain(0..dice.below(3).min(run.floods)) {
                run.bench.put(filter(host(number), dice.pick(&forms)));
            }
            tokio::time::advance(Duration::from_millis(dice.pick(&[0, 200, 1000]))).await;
            run.round();
            let routers = routers_between(&held, &run.speaker.held, 300);
            let lasting = (0..had.min(run.floods).min(3)).map(trusted_to);
            for (router, packet) in itertools::iproduct!(&routers, lasting) {
                assert_eq!(router.verdict(packet), Verdict::Pass);
                for source in remainder(net("0.0.0.0/0"), &run.bench.trusted) {
                    let verdict = router.verdict(Packet { src: source.addr(), ..packet });
                    assert_eq!(verdict, Verdict::Allow(0), "seed {seed}, step {step}");
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn new_communities_go_out_at_the_stated_pace_and_a_block_does_not_wait_for_them() {
    let mut run = Run::new(3000);
    run.bench.trusted.clear();
    run.bench.settings.routes_per_second = 250.try_into().ok();
    run.speaker = Speaker::new(run.bench.settings.clone());
    (0..1000).for_each(|number| _ = run.bench.put(filter(host(number), &[Class::Udp])));
    assert_eq!(run.round().len(), 1000);
    run.rest(5).await;
    run.bench.settings.flowspec.as_mut().unwrap().communities.push("64500:100".parse().unwrap());
    run.speaker.settings = run.bench.settings.clone();
    assert_eq!(run.round().len(), 125);
    run.bench.put(filter(host(1000), &[Class::Udp]));
    assert_eq!(run.round().len(), 1);
    assert!(run.rest(7).await == 125 && run.is_settled());
}

#[tokio::test(start_paused = true)]
async fn changes_of_the_trusted_sources_go_out_at_the_stated_pace_and_a_block_does_not_wait_for_them() {
    for floods in [40, 1000] {
        let mut run = Run::new(3000);
        run.bench.settings.routes_per_second = 250.try_into().ok();
        run.speaker = Speaker::new(run.bench.settings.clone());
        (0..floods).for_each(|number| _ = run.bench.put(filter(host(number), &[Class::Udp])));
        run.rest(40).await;
        for (added, trusted) in [vec![net("192.0.2.77/32")], Vec::new()].into_iter().enumerate() {
            run.bench.trusted = trusted;
            assert!(run.round().len() < 200);
            run.bench.put(filter(host(floods + added), &[Class::Udp]));
            let sent = run.round();
            assert!(
                sent.len() < 40
                    && sent.iter().flat_map(|it| &it.1).any(|it| it.destination == host(floods + added))
            );
            assert!(run.rest(90).await < 2 * ALLOWANCE && run.is_settled());
        }
    }
}
