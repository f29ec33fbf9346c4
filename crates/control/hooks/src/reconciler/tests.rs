use floodwall_model::{
    Action, ClassLimit, ClassSet, Crossing, Filter, Level, Limit, Limits, Lineage, Member, Plan, Policy,
    Role, Row,
};
use floodwall_rules::{Block, Command, Decision, Decisions, Floods, HookNews, Progress, Withdrawal};

use ipnet::IpNet;

use super::*;

const HOST: &str = "198.18.0.7/32";
const SUBNET: &str = "198.18.0.0/24";

struct Rig {
    ledger: Ledger,
    plan: Plan,
    reconciler: Reconciler,
    style: Box<dyn Fn() -> Style>,
    now: Time,
}

impl Rig {
    fn new(takes_cidr: bool) -> Self {
        Self::of(move || Style::Bans(Bans::new(takes_cidr)))
    }

    fn of(style: impl Fn() -> Style + 'static) -> Self {
        let (customer, prefix) = ("acme".into(), "198.18.0.0/16".parse().unwrap());
        let row = Row {
            customer,
            prefix,
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            by_protocol: false,
            escalation: Default::default(),
        };
        let plan = Plan {
            version: 1,
            from: 0,
            customers: vec![row].into(),
            shards: 1,
            members: Default::default(),
            policy: Policy::default(),
        };
        Self {
            ledger: Ledger::default(),
            plan,
            reconciler: Reconciler::new("script", style()),
            style: Box::new(style),
            now: Time(1_000_000),
        }
    }

    fn apply(&mut self, command: Command) {
        self.ledger.apply(&command, self.now, &self.plan).unwrap();
    }

    fn block(&mut self, target: &str) {
        self.apply(Command::Block(Block::new(target.parse().unwrap(), ClassSet::ALL, None, "operator")));
    }

    fn evidence(&self, target: &str) -> Crossing {
        let (target, classes, now) = (target.parse().unwrap(), ClassSet::ALL, self.now);
        Crossing {
            target,
            level: Level::Host,
            limit: ClassLimit { classes, limit: Limit { pps: 1, bps: 1 } },
            plan: 1,
            built_in: false,
            stopped_by: None,
            span_end: now,
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes,
            arrived_at: now,
            detected_at: now,
            fingerprint: None,
        }
    }

    /// Starts an automatic rule, which is a cover if it replaces others.
    fn flood(&mut self, target: &str, replaced: &[&str]) {
        let evidence = self.evidence(target);
        let Crossing { target, classes, .. } = evidence;
        let rule_id = target.to_string().into();
        let filter = Filter { classes, ..Filter::dropping(rule_id, target) };
        let rules: Vec<_> = replaced.iter().map(|target| target.parse().unwrap()).collect();
        let floods = Floods { is_cover: !rules.is_empty(), rules, ..Floods::default() };
        let list =
            vec![Decision::Start { filter, customer: "acme".into(), evidence, hold_seconds: 60, floods }];
        self.apply(Command::Decide(Decisions { judged: self.ledger.version(), list, settles: false }));
    }

    fn withdraw(&mut self, target: &str) {
        let (id, (by, comment)) =
            (self.ledger.rule(target.parse().unwrap()).unwrap().id().clone(), Default::default());
        self.apply(Command::Withdraw(Withdrawal { id, suppress_seconds: 0, revision: None, by, comment }));
    }

    fn spare(&mut self, ranges: &[&str]) {
        self.plan.policy.never_block = ranges.iter().map(|range| range.parse().unwrap()).collect();
        self.ledger.apply_plan(&self.plan, self.now);
    }

    fn fail_over(&mut self) {
        self.reconciler = Reconciler::new("script", (self.style)());
    }

    /// The calls that begin in the next tenth of a second. They end at once, or else never.
    fn step(&mut self, do_end: bool) -> Vec<Call> {
        self.now = self.now.plus_ms(100);
        let calls = self.reconciler.poll_calls(&self.ledger, self.now);
        for call in &calls {
            self.reconciler.handle_begun(call);
            let end = do_end.then(|| self.reconciler.handle_done(call)).flatten();
            if let Call::Switch(Switch { subject, record, .. }) = call {
                self.apply(Command::Hooked(HookNews::Calls(
                    "script".into(),
                    vec![(subject.clone(), *record)],
                )));
                let ends = Vec::from_iter(end.map(|end| (subject.clone(), end)));
                self.apply(Command::Hooked(HookNews::Ends("script".into(), ends)));
            }
            if do_end {
                self.reconciler.handle_settled(call);
            }
        }
        calls
    }

    fn commit_progress(&mut self) {
        let progress =
            crate::courier::progress(&self.ledger, [("script".into(), self.reconciler.place())].into());
        progress.into_iter().for_each(|progress| self.apply(Command::Delivered(progress)));
    }

    /// Those of so many steps, in words.
    fn calls(&mut self, tenths: u32, do_end: bool) -> Vec<String> {
        let words = |call| match call {
            Call::Switch(Switch { subject, rule, .. }) => {
                let verbs = if matches!(subject, Subject::Target(_)) {
                    ["unban", "ban"]
                } else {
                    ["resolve", "trigger"]
                };
                format!("{} {subject}", verbs[usize::from(rule.is_some())])
            }
            Call::Events(events) => format!("{:?} {}", events[0].kind, events[0].rule.target()),
            Call::Sync(gap) => {
                format!("sync {}", String::from_iter(gap.open.iter().map(|it| it.target().to_string())))
            }
        };
        (0..tenths).flat_map(|_| self.step(do_end)).map(words).collect()
    }

    #[track_caller]
    fn expect(&mut self, calls: &[(&str, &str)]) {
        assert_eq!(
            self.calls(20, true),
            calls.iter().map(|(verb, target)| format!("{verb} {target}")).collect::<Vec<_>>()
        );
    }
}

#[test]
fn a_prefix_is_banned_just_while_it_spares_nothing() {
    let mut rig = Rig::new(true);
    rig.block(SUBNET);
    rig.expect(&[("ban", SUBNET)]);
    rig.spare(&["198.18.0.53/32"]);
    rig.expect(&[("unban", SUBNET)]);
    rig.spare(&[]);
    rig.expect(&[("ban", SUBNET)]);
    rig.spare(&["198.18.0.53/32"]);
    rig.expect(&[("unban", SUBNET)]);
    rig.withdraw(SUBNET);
    rig.expect(&[]);
}

#[test]
fn a_target_is_unbanned_while_its_filter_is_lifted_and_never_twice() {
    let mut rig = Rig::new(false);
    rig.flood(HOST, &[]);
    rig.expect(&[("ban", HOST)]);
    for (command, verb) in
        [(Command::Lift as fn(_) -> _, "unban"), (Command::Restore, "ban"), (Command::Lift, "unban")]
    {
        let rule = rig.ledger.rule(HOST.parse().unwrap()).unwrap();
        rig.apply(command(vec![(rule.target(), rule.id().clone(), rule.version)]));
        rig.expect(&[(verb, HOST)]);
    }
    rig.withdraw(HOST);
    rig.expect(&[]);
}

#[test]
fn a_cover_takes_no_ban_away_until_it_has_its_own_or_has_ended() {
    for takes_cidr in [false, true] {
        let mut rig = Rig::new(takes_cidr);
        rig.flood(HOST, &[]);
        rig.expect(&[("ban", HOST)]);
        rig.flood(SUBNET, &[HOST]);
        rig.expect(if takes_cidr { &[("ban", SUBNET), ("unban", HOST)] } else { &[] });
        rig.withdraw(SUBNET);
        rig.expect(&[("unban", if takes_cidr { SUBNET } else { HOST })]);
    }
}

#[test]
fn a_script_that_comes_late_bans_what_has_a_rule_and_no_old_attack() {
    let mut rig = Rig::new(false);
    rig.block("198.18.0.1/32");
    rig.withdraw("198.18.0.1/32");
    rig.block(HOST);
    rig.now = rig.now.plus_ms(60_000);
    rig.expect(&[("ban", HOST)]);
}

#[test]
fn an_unban_that_a_former_leaders_ban_may_overtake_is_repeated_and_no_finished_call_is() {
    let mut rig = Rig::new(false);
    rig.block("198.18.0.1/32");
    rig.expect(&[("ban", "198.18.0.1/32")]);
    rig.block(HOST);
    assert_eq!(rig.calls(1, false).len(), 1);
    rig.withdraw(HOST);
    rig.expect(&[]);
    rig.fail_over();
    rig.expect(&[("unban", HOST)]);
    rig.calls(6000 - 50, true);
    assert_eq!(rig.calls(12_000, true), [format!("unban {HOST}")]);
    assert_eq!(rig.ledger.hooks().told["script"].len(), 1);
}

#[test]
fn no_ban_waits_much_over_a_second_for_others() {
    let mut rig = Rig::new(false);
    (0..40).for_each(|host| rig.block(&format!("198.18.1.{host}/32")));
    assert_eq!(rig.calls(11, true).len(), 40);
}

#[test]
fn a_scripts_first_rule_gets_its_ban_though_it_ends_just_after_its_start_is_read() {
    let mut rig = Rig::new(false);
    rig.apply(Command::Delivered(Progress { hooks: [("script".into(), 0)].into(), others: 0 }));
    rig.block(HOST);
    rig.reconciler.poll_calls(&rig.ledger, rig.now);
    rig.withdraw(HOST);
    rig.expect(&[("ban", HOST), ("unban", HOST)]);
}

#[test]
fn a_hook_that_is_added_begins_at_the_present_however_far_behind_another_is() {
    let mut rig = Rig::new(false);
    rig.block(HOST);
    rig.withdraw(HOST);
    rig.apply(Command::Delivered(
        crate::courier::progress(&rig.ledger, [("failing".into(), 0)].into()).unwrap(),
    ));
    assert_eq!(["failing", "new"].map(|hook| rig.ledger.progress().of(hook)), [0, 2]);
}

#[test]
fn a_hook_loses_its_place_once_no_controller_has_it() {
    let mut rig = Rig::new(false);
    let controller = |name: &str| Member {
        name: name.into(),
        role: Role::Controller,
        peer: String::new(),
        http: String::new(),
        shard: None,
        key_generation: 0,
        edge: None,
    };
    rig.plan.members = ["a", "b"].map(controller).into();
    rig.apply(Command::Delivered(Progress { hooks: [("old".into(), 0)].into(), others: 0 }));
    rig.block(HOST);
    rig.apply(Command::Delivered(Progress { hooks: [].into(), others: 1 }));
    for (controller, place) in [("a", 0), ("b", 1)] {
        rig.apply(Command::Hooked(HookNews::Configured(controller.into(), [].into())));
        assert_eq!(rig.ledger.progress().of("old"), place);
    }
}

#[test]
fn a_ban_outlasts_its_rule_just_if_a_cover_replaced_that_whoever_takes_the_cover_over() {
    let mut rig = Rig::new(false);
    rig.flood(HOST, &[]);
    rig.expect(&[("ban", HOST)]);
    rig.flood("198.18.0.0/28", &[HOST]);
    rig.flood(SUBNET, &["198.18.0.0/28"]);
    rig.block("198.18.0.9/32");
    rig.expect(&[("ban", "198.18.0.9/32")]);
    rig.withdraw("198.18.0.9/32");
    rig.expect(&[("unban", "198.18.0.9/32")]);
    rig.block(SUBNET);
    rig.expect(&[]);
    rig.withdraw(SUBNET);
    rig.expect(&[("unban", HOST)]);
}

#[test]
fn the_hosts_of_a_cover_that_comes_to_spare_a_range_are_banned_in_its_place() {
    let mut rig = Rig::new(true);
    rig.flood(HOST, &[]);
    rig.expect(&[("ban", HOST)]);
    rig.flood(SUBNET, &[HOST]);
    rig.expect(&[("ban", SUBNET), ("unban", HOST)]);
    rig.spare(&["198.18.0.53/32"]);
    rig.expect(&[("unban", SUBNET), ("ban", HOST)]);
    rig.spare(&["198.18.0.4/30"]);
    rig.expect(&[("unban", HOST)]);
}

#[test]
fn the_hosts_of_a_cover_are_banned_again_when_its_lifted_filter_is_put_back() {
    let mut rig = Rig::new(false);
    rig.flood(HOST, &[]);
    rig.expect(&[("ban", HOST)]);
    rig.flood(SUBNET, &[HOST]);
    for (command, verb) in [(Command::Lift as fn(_) -> _, "unban"), (Command::Restore, "ban")] {
        let rule = rig.ledger.rule(SUBNET.parse().unwrap()).unwrap();
        rig.apply(command(vec![(rule.target(), rule.id().clone(), rule.version)]));
        rig.expect(&[(verb, HOST)]);
    }
}

#[test]
fn a_flood_that_goes_straight_into_a_cover_is_banned_as_if_it_had_had_a_rule() {
    const OTHER: &str = "198.18.0.9/32";
    let mut rig = Rig::new(false);
    rig.block(HOST);
    rig.withdraw(HOST);
    rig.flood("198.18.0.1/32", &[]);
    rig.calls(20, true);
    rig.flood("198.18.0.0/28", &["198.18.0.1/32"]);
    let list = [HOST, OTHER, "198.18.0.99/32"].map(|host| Decision::Covered(rig.evidence(host))).into();
    rig.apply(Command::Decide(Decisions { judged: rig.ledger.version(), list, settles: false }));
    rig.expect(&[("ban", HOST), ("ban", OTHER)]);
    rig.flood(SUBNET, &["198.18.0.0/28"]);
    rig.fail_over();
    rig.expect(&[]);
    rig.block(OTHER);
    rig.withdraw(OTHER);
    rig.expect(&[("unban", OTHER)]);
    rig.withdraw(SUBNET);
    rig.expect(&[("unban", "198.18.0.1/32"), ("unban", HOST)]);
}

#[test]
fn floods_that_begin_inside_a_cover_in_force_are_banned_until_it_ends() {
    let mut rig = Rig::new(false);
    rig.flood(HOST, &[]);
    rig.flood("198.18.0.0/20", &[HOST]);
    rig.expect(&[("ban", HOST)]);
    for third in 1..=2 {
        let hosts = Vec::from_iter((0..200).map(|last| format!("198.18.{third}.{last}/32")));
        let list = hosts.iter().map(|host| Decision::Covered(rig.evidence(host))).collect();
        rig.apply(Command::Decide(Decisions { judged: rig.ledger.version(), list, settles: false }));
        rig.expect(&Vec::from_iter(hosts.iter().map(|host| ("ban", &**host))));
    }
    rig.withdraw("198.18.0.0/20");
    assert_eq!(rig.calls(20, true).iter().filter(|call| call.starts_with("unban")).count(), 401);
}

#[test]
fn a_call_is_repeated_though_a_later_one_than_its_opposite_was_left_running_too() {
    for is_blocked_again in [false, true] {
        let mut rig = Rig::new(false);
        for change in [Rig::block, Rig::withdraw] {
            change(&mut rig, HOST);
            assert_eq!(rig.calls(10, false).len(), 1);
            rig.fail_over();
        }
        rig.expect(&[("unban", HOST)]);
        if is_blocked_again {
            rig.block(HOST);
            rig.expect(&[("ban", HOST)]);
        }
        let repeat = format!("{} {HOST}", if is_blocked_again { "ban" } else { "unban" });
        assert_eq!(rig.calls(200, true), [repeat.as_str(); 2]);
        rig.calls(15_000, true);
        assert!(rig.calls(30_000, true).is_empty());
    }
}

#[test]
fn a_stray_unban_is_remembered_for_a_later_ban_and_then_forgotten() {
    for is_blocked_again in [false, true] {
        let mut rig = Rig::new(false);
        rig.block(HOST);
        rig.expect(&[("ban", HOST)]);
        rig.withdraw(HOST);
        assert_eq!(rig.calls(1, false), [format!("unban {HOST}")]);
        rig.fail_over();
        rig.expect(&[("unban", HOST)]);
        if is_blocked_again {
            rig.block(HOST);
            assert_eq!(rig.calls(60, true), [format!("ban {HOST}"), format!("ban {HOST}")]);
        } else {
            assert_eq!(rig.calls(13_000, true), [format!("unban {HOST}")]);
            assert!(rig.ledger.hooks().told["script"].is_empty());
        }
    }
}

#[test]
fn a_ban_that_is_only_presumed_gets_its_unban_if_the_script_takes_such_targets() {
    let mut rig = Rig::new(false);
    let presumed = Told {
        is_on: true,
        called_at: Time(0),
        has_ended: true,
        packets: 0,
        stray: None,
        heard: None,
        kept_through: 0,
    };
    let calls = [HOST, SUBNET].map(|target| (Subject::Target(target.parse().unwrap()), presumed));
    rig.apply(Command::Hooked(HookNews::Calls("script".into(), calls.into())));
    rig.expect(&[("unban", HOST)]);
}

#[test]
fn a_script_that_takes_only_addresses_is_given_none_for_a_subnet_and_says_so() {
    let mut rig = Rig::new(false);
    rig.flood(SUBNET, &[]);
    rig.expect(&[]);
    assert!(rig.reconciler.passed_over(&rig.ledger).unwrap().contains(SUBNET));
    rig.withdraw(SUBNET);
    rig.expect(&[]);
    assert_eq!(rig.reconciler.passed_over(&rig.ledger), None);
}

#[test]
fn a_host_whose_only_order_a_ban_would_undo_is_named_too() {
    let mut rig = Rig::new(false);
    let selector = "udp dst-port 443".parse().unwrap();
    let measures = vec![floodwall_rules::Measure::Match { selector, action: None }];
    rig.apply(Command::Block(Block {
        measures,
        ..Block::new(HOST.parse().unwrap(), ClassSet::NONE, None, "bob")
    }));
    rig.expect(&[]);
    assert!(rig.reconciler.passed_over(&rig.ledger).unwrap().contains(HOST));
    rig.withdraw(HOST);
    rig.expect(&[]);
    assert_eq!(rig.reconciler.passed_over(&rig.ledger), None);
}

fn behind_by(rules: usize) -> Rig {
    let mut rig = Rig::of(|| Style::Events(50));
    rig.commit_progress();
    for _ in 0..rules {
        rig.now = rig.now.plus_ms(7);
        rig.block(HOST);
        rig.withdraw(HOST);
    }
    rig.commit_progress();
    rig
}

#[test]
fn a_hook_that_is_far_behind_still_hears_every_event() {
    let mut rig = behind_by(15_000);
    rig.ledger = postcard::from_bytes(&postcard::to_stdvec(&rig.ledger).unwrap()).unwrap();
    let mut heard = Vec::new();
    while let [Call::Events(events)] = &rig.step(true)[..] {
        heard.extend(events.iter().map(|event| (event.sequence, event.kind)));
        rig.commit_progress();
        assert_eq!(rig.ledger.count_events_after(rig.reconciler.place()), 30_000 - heard.len());
    }
    assert!(heard.into_iter().eq((1..=30_000).zip([EventKind::Start, EventKind::End].into_iter().cycle())));
    assert_eq!(rig.ledger.events_after(0).count(), 0);
}

#[test]
fn a_hook_that_is_over_a_million_events_behind_is_told_what_is_in_force() {
    let mut rig = behind_by(505_000);
    rig.block(SUBNET);
    assert_eq!(rig.calls(2, true), [format!("sync {SUBNET}"), format!("Start {HOST}")]);
    assert_eq!(rig.reconciler.poll_lost(), 6000);
}

#[test]
fn after_a_restore_each_kind_of_hook_is_told_what_is_in_force() {
    let bans = || Style::Bans(Bans::new(false));
    for (style, verb) in
        [(bans as fn() -> Style, "ban"), (|| Style::Incidents, "trigger"), (|| Style::Events(1), "sync")]
    {
        let mut rig = Rig::of(style);
        rig.block(HOST);
        rig.calls(20, true);
        rig.commit_progress();
        rig.fail_over();
        rig.ledger.begin_lineage(Lineage(7), rig.now, None);
        rig.expect(&[(verb, HOST)]);
        assert_eq!(rig.reconciler.poll_lost(), 0);
    }
}

#[test]
fn a_pager_that_is_behind_hears_of_what_is_in_force_first_and_of_each_past_rule_once() {
    const PAST: &str = "198.18.0.1/32";
    let mut rig = Rig::of(|| Style::Incidents);
    rig.block(PAST);
    rig.withdraw(PAST);
    rig.block(HOST);
    rig.expect(&[("trigger", HOST), ("trigger", PAST), ("resolve", PAST)]);
    rig.withdraw(HOST);
    rig.expect(&[("resolve", HOST)]);
    rig.fail_over();
    rig.expect(&[]);
    rig.commit_progress();
    assert!(rig.ledger.hooks().told["script"].is_empty());
}

/// Leaders die in mid-call, and what they had sent takes effect up to a minute later.
#[test]
fn a_receiver_ends_in_step_whatever_becomes_of_the_leaders() {
    use rand::{Rng, SeedableRng};
    for seed in 0..300 {
        let (mut rng, is_pager) = (rand::rngs::StdRng::seed_from_u64(seed), seed % 2 == 0);
        let mut rig = if is_pager { Rig::of(|| Style::Incidents) } else { Rig::new(false) };
        let name = |rule: &Arc<Rule>| {
            if is_pager { Subject::page(rule) } else { Subject::Target(rule.target()) }
        };
        let mut effects = Vec::new();
        for step in 0..3000 {
            let target = IpNet::from(std::net::IpAddr::from([198, 18, 0, rng.random_range(0..5)]));
            let is_stormy = step < 300;
            match rig.ledger.rule(target) {
                _ if !is_stormy || rng.random_bool(0.6) => {}
                Some(_) => rig.withdraw(&target.to_string()),
                None => rig.block(&target.to_string()),
            }
            let dies = is_stormy && rng.random_bool(0.1);
            for call in rig.step(!dies) {
                let Call::Switch(Switch { subject, rule, .. }) = call else { unreachable!() };
                if !dies || rng.random() {
                    effects.push((
                        step + if dies { rng.random_range(0..600) } else { 0 },
                        subject,
                        rule.is_some(),
                    ));
                }
            }
            if dies {
                rig.fail_over();
            } else if step % 3 == 0 {
                rig.commit_progress();
            }
        }
        effects.sort_by_key(|(step, ..)| *step);
        let state = BTreeMap::from_iter(effects.iter().map(|(_, subject, is_on)| (subject.clone(), *is_on)));
        let on =
            BTreeSet::from_iter(state.into_iter().filter(|(_, is_on)| *is_on).map(|(subject, _)| subject));
        assert_eq!(on, rig.ledger.rules().map(name).collect(), "seed {seed}");
        let was_on = |rule| effects.iter().any(|(_, subject, is_on)| *is_on && *subject == name(rule));
        assert!(!is_pager || rig.ledger.history().all(was_on), "seed {seed}");
    }
}

mod incidents;

#[test]
fn an_end_that_is_held_back_is_told_with_the_date_of_its_commit() {
    let mut rig = Rig::of(|| Style::Events(1));
    rig.flood(HOST, &[]);
    rig.withdraw(HOST);
    rig.step(true);
    let mut calls = rig.reconciler.poll_calls(&rig.ledger, rig.now);
    rig.reconciler.hold_back(&mut calls, rig.ledger.version());
    assert!(calls.is_empty());
    let committed_at = rig.now.plus_ms(25_000);
    rig.apply(Command::StoodUntil(vec![HOST.into()], committed_at));
    let [Call::Events(events)] = &rig.step(true)[..] else { panic!("no end") };
    let json = crate::notice::Notice::of(&events[0], |_| serde_json::Value::Null).json();
    assert!(json.contains(&format!(r#""event":"rule.end","at":{}"#, committed_at.0)), "{json}");
}

#[test]
fn an_order_for_a_signature_or_a_rate_limit_bans_nothing() {
    let (mut rig, limit) = (Rig::new(true), Some(Action::RateLimit { bps: 1_000_000 }));
    for (target, classes, action) in
        [(HOST, floodwall_model::Class::Ntp.into(), None), (SUBNET, ClassSet::ALL, limit)]
    {
        rig.apply(Command::Block(Block::new(target.parse().unwrap(), classes, action, "operator")));
    }
    rig.expect(&[]);
}
