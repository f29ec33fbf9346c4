use floodwall_model::{
    Action, ClassLimit, ClassSet, Crossing, Filter, Level, Limit, Limits, Member, Plan, Policy, Role, Row,
};
use floodwall_rules::{Block, Command, Decision, Decisions, Event, Floods, Progress, Withdrawal};

use super::*;

const HOST: &str = "198.18.0.7/32";
const SUBNET: &str = "198.18.0.0/24";

struct Rig {
    ledger: Ledger,
    plan: Plan,
    bans: Bans,
    read: u64,
    now: Time,
}

impl Rig {
    fn new(takes_cidr: bool) -> Self {
        let (customer, prefix) = ("acme".into(), "198.18.0.0/16".parse().unwrap());
        let row = Row {
            customer,
            prefix,
            limits: Limits::NONE,
            action: Action::Drop,
            alert_only: false,
            escalation: Default::default(),
        };
        let plan = Plan {
            version: 1,
            from: 0,
            customers: vec![row].into(),
            shards: 1,
            members: Vec::new(),
            policy: Policy::default(),
        };
        Self {
            ledger: Ledger::default(),
            plan,
            bans: Bans::new("script", takes_cidr),
            read: 0,
            now: Time(1_000_000),
        }
    }

    fn apply(&mut self, command: Command) {
        self.ledger.apply(&command, self.now, &self.plan).unwrap();
    }

    fn block(&mut self, target: &str) {
        let (by, comment) = Default::default();
        self.apply(Command::Block(Block {
            target: target.parse().unwrap(),
            classes: ClassSet::ALL,
            action: None,
            by,
            comment,
        }));
    }

    fn evidence(&self, target: &str) -> Crossing {
        let (target, classes, now) = (target.parse().unwrap(), ClassSet::ALL, self.now);
        Crossing {
            target,
            level: Level::Host,
            limit: ClassLimit { classes, limit: Limit { pps: 1, bps: 1 } },
            plan: 1,
            built_in: false,
            span_end: now,
            traffic: Vec::new(),
            matched: ClassSet::NONE,
            classes,
            arrived_at: now,
            detected_at: now,
        }
    }

    /// Starts an automatic rule, which is a cover if it replaces others.
    fn flood(&mut self, target: &str, replaced: &[&str]) {
        let evidence = self.evidence(target);
        let Crossing { target, classes, .. } = evidence;
        let rule_id = target.to_string().into();
        let filter = Filter {
            rule_id,
            target,
            classes,
            except: Vec::new(),
            action: Action::Drop,
            mitigation: Default::default(),
            seniority: Default::default(),
        };
        let rules: Vec<_> = replaced.iter().map(|target| target.parse().unwrap()).collect();
        let floods = Floods { is_cover: !rules.is_empty(), rules, ..Floods::default() };
        let list =
            vec![Decision::Start { filter, customer: "acme".into(), evidence, hold_seconds: 60, floods }];
        self.apply(Command::Decide(Decisions { judged: self.ledger.version(), list, settles: false }));
    }

    fn withdraw(&mut self, target: &str) {
        let (id, (by, comment)) =
            (self.ledger.rule(target.parse().unwrap()).unwrap().id().clone(), Default::default());
        self.apply(Command::Withdraw(Withdrawal { id, suppress_seconds: 0, by, comment }));
    }

    fn spare(&mut self, ranges: &[&str]) {
        self.plan.policy.never_block = ranges.iter().map(|range| range.parse().unwrap()).collect();
        self.ledger.apply_plan(&self.plan, self.now);
    }

    fn doubt(&mut self, is_stale: bool, lost: &[&str]) {
        let lost = Vec::from_iter(lost.iter().map(|target| target.parse().unwrap()));
        self.apply(Command::Hooked(self.bans.doubts(&self.ledger, is_stale, &lost)));
    }

    fn fail_over(&mut self) {
        self.bans = Bans::new("script", self.bans.takes_cidr);
    }

    /// The calls that begin in so many tenths of a second. They end at once, or else never.
    fn calls(&mut self, tenths: u32, do_end: bool) -> Vec<String> {
        let mut made = Vec::new();
        for _ in 0..tenths {
            self.now = self.now.plus_ms(100);
            self.bans.handle_events(
                &self.ledger,
                std::mem::replace(&mut self.read, self.ledger.last_event()),
                self.now,
            );
            for call in self.bans.poll_calls(&self.ledger, self.now) {
                self.bans.handle_begun(&call);
                let ending = self.bans.ending(call.target, call.record).filter(|_| do_end);
                let calls = vec![ending.unwrap_or((call.target, Some(call.record)))];
                self.apply(Command::Hooked(HookNews::Calls("script".into(), calls)));
                ending.into_iter().for_each(|(target, _)| self.bans.handle_recorded(target));
                made.push(format!("{} {}", if call.rule.is_some() { "ban" } else { "unban" }, call.target));
            }
        }
        made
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
    assert_eq!(rig.ledger.hooks().bans["script"].len(), 1);
}

#[test]
fn no_ban_waits_much_over_a_second_for_others() {
    let mut rig = Rig::new(false);
    (0..40).for_each(|host| rig.block(&format!("198.18.1.{host}/32")));
    assert_eq!(rig.calls(11, true).len(), 40);
}

#[test]
fn a_ban_from_before_there_was_a_record_still_gets_its_unban() {
    let mut rig = Rig::new(false);
    rig.block(HOST);
    rig.read = rig.ledger.last_event();
    rig.apply(Command::Delivered(Progress { hooks: [("script".into(), rig.read)].into(), others: rig.read }));
    rig.withdraw(HOST);
    rig.expect(&[("unban", HOST)]);
}

#[test]
fn a_scripts_first_rule_gets_its_ban_though_it_ends_just_after_its_start_is_read() {
    let mut rig = Rig::new(false);
    rig.apply(Command::Delivered(Progress { hooks: [("script".into(), 0)].into(), others: 0 }));
    rig.block(HOST);
    rig.bans.handle_events(&rig.ledger, 0, rig.now);
    rig.read = rig.ledger.last_event();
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
#[should_panic(expected = "events are gone")]
fn known_issue_a_hook_that_is_far_behind_still_hears_every_event() {
    let mut rig = Rig::new(false);
    rig.apply(Command::Delivered(Progress { hooks: [("failing".into(), 0)].into(), others: 0 }));
    for _ in 0..15_000 {
        rig.block(HOST);
        rig.withdraw(HOST);
    }
    assert_eq!(rig.ledger.events_after(0).len(), 30_000, "events are gone");
}

#[test]
fn hooks_that_are_far_behind_end_in_step_and_their_queue_stays_short() {
    let mut rig = Rig::new(false);
    let mut heard = [("dead", Vec::new()), ("slow", Vec::new())];
    let mut hear = |rig: &mut Rig, counts: [usize; 2], is_committed: bool| {
        let mut hooks = BTreeMap::new();
        for ((hook, events), count) in heard.iter_mut().zip(counts) {
            let position = |events: &[Event]| events.last().map_or(0, |event| event.sequence);
            events.extend(rig.ledger.events_after(position(events)).take(count).cloned());
            hooks.extend(is_committed.then(|| (hook.to_string(), position(events))));
        }
        if is_committed {
            rig.apply(Command::Delivered(Progress { hooks, others: rig.ledger.last_event() }));
        }
        heard.clone()
    };
    rig.block("198.18.1.1/32");
    rig.block("198.18.1.2/32");
    hear(&mut rig, [2, 2], true);
    rig.withdraw("198.18.1.1/32");
    for round in 0..15_000 {
        rig.block(HOST);
        rig.block("198.18.1.2/32");
        rig.withdraw(HOST);
        match round {
            2000 => rig.block("198.18.1.3/32"),
            3000 => drop(hear(&mut rig, [0, 5000], true)),
            // Its start is heard, and the ledger does not know that.
            3001 => drop(hear(&mut rig, [2, 0], false)),
            _ => {}
        }
    }
    assert!(rig.ledger.events_after(0).len() < 22_000);
    for (hook, events) in hear(&mut rig, [usize::MAX; 2], true) {
        let mut open = BTreeMap::new();
        for Event { kind, rule, .. } in events {
            let was_open = match kind {
                EventKind::End => open.remove(rule.id()),
                _ => open.insert(rule.id().clone(), rule.version),
            };
            assert_eq!(was_open.is_none(), kind == EventKind::Start, "{hook} hears {kind:?} out of turn");
        }
        assert_eq!(
            open,
            rig.ledger.rules().map(|rule| (rule.id().clone(), rule.version)).collect(),
            "{hook}"
        );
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
fn a_restored_rule_is_banned_again_once_a_node_shows_the_restore() {
    let mut rig = Rig::new(false);
    rig.block(HOST);
    rig.expect(&[("ban", HOST)]);
    let backup = (rig.ledger.clone(), rig.read);
    rig.withdraw(HOST);
    rig.expect(&[("unban", HOST)]);
    let version = rig.ledger.version();
    (rig.ledger, rig.read) = backup;
    rig.fail_over();
    rig.apply(Command::Outrank(version));
    rig.expect(&[("ban", HOST)]);
    rig.expect(&[]);
}

#[test]
fn a_lost_rules_host_is_unbanned_once_and_a_restored_ones_is_banned() {
    const LOST: &str = "198.18.0.8/32";
    let mut rig = Rig::new(false);
    rig.block(HOST);
    rig.expect(&[("ban", HOST)]);
    for (is_stale, lost, call) in [(true, &[][..], ("ban", HOST)), (false, &[LOST], ("unban", LOST))] {
        rig.doubt(is_stale, lost);
        rig.expect(&[call]);
        rig.now = rig.now.plus_ms(2 * FIRST_REPEAT_MS);
        rig.expect(&[]);
    }
}

#[test]
fn a_lost_rules_host_is_not_unbanned_while_a_rule_in_force_stands_for_it() {
    const OTHER: &str = "198.18.1.1/32";
    let mut rig = Rig::new(false);
    rig.flood(HOST, &[]);
    rig.expect(&[("ban", HOST)]);
    rig.flood(SUBNET, &[HOST]);
    rig.doubt(true, &[HOST, "198.18.0.8/32"]);
    rig.expect(&[("ban", HOST)]);
    rig.doubt(false, &[OTHER]);
    rig.block(OTHER);
    rig.expect(&[("ban", OTHER)]);
    rig.now = rig.now.plus_ms(2 * FIRST_REPEAT_MS);
    rig.expect(&[]);
}

#[test]
fn a_lost_target_that_the_script_could_not_ban_makes_no_call() {
    let mut rig = Rig::new(false);
    rig.spare(&[HOST]);
    rig.doubt(true, &[HOST, SUBNET, "192.0.2.1/32"]);
    rig.expect(&[]);
}

#[test]
#[should_panic(expected = "nothing is banned")]
fn known_issue_a_flood_that_only_a_subnets_rule_stands_for_is_banned() {
    let mut rig = Rig::new(false);
    rig.flood(SUBNET, &[]);
    assert!(!rig.calls(20, true).is_empty(), "nothing is banned");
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
            assert!(rig.ledger.hooks().bans["script"].is_empty());
        }
    }
}
