//! The account, fed as a controller feeds it.

use floodwall_account::{Account, Answer, Ceiling, Effect, Terms, Verdict, Wide};
use floodwall_model::*;
use floodwall_wire::drops::{Counter, Dropped, Drops, Scope, Total, rule_mark};
use floodwall_wire::edge::Counting;
use floodwall_wire::reading::{Carrier, CarrierNews, Carriers, Export, Framing, Reading, Readings};
use ipnet::IpNet;
use proptest::prelude::*;

const HOST: &str = "10.0.0.7/32";
const SERVER: &str = "10.0.0.53/32";
const SUBNET: &str = "10.0.0.0/24";
const NOW: Epoch = 20;

fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

fn packets(packets: u64) -> Volume {
    Volume { packets, bytes: 100 * packets }
}

fn edge(number: usize) -> NodeName {
    format!("edge-{number}").into()
}

/// It has a rule for UDP on the host, inside one for TCP on the subnet, which also hits the server's row.
fn account(edges: usize) -> Account {
    account_with(edges, |protocol| Effect::coarse(protocol.classes(), Action::Drop, Mitigation::Filter))
}

fn account_with(edges: usize, effect: impl Fn(Protocol) -> Effect) -> Account {
    let members =
        (0..edges).map(|number| floodwall_fakes::member(&edge(number), Role::Enforcer, None)).collect();
    let plan = Plan {
        version: 1,
        from: 0,
        customers: Vec::new().into(),
        shards: 1,
        members,
        policy: Policy { trusted: vec![net("192.0.2.0/24")].into(), ..Policy::default() },
    };
    let mut account = Account::default();
    account.handle_time(NOW, &plan);
    let [inner_limit, limit] = [2000, 1000].map(|pps| Limit { pps, ..Limit::NONE });
    let wide = Wide { except: Vec::new(), inner_rows: vec![net(SERVER)], inner_limit, limit };
    for (target, protocol, wide) in [(HOST, Protocol::Udp, None), (SUBNET, Protocol::Tcp, Some(wide))] {
        account.handle_rule(
            net(target),
            Answer { version: 1, began: 0, anywhere_from: None, effect: effect(protocol) },
            wide,
        );
    }
    account
}

fn fingerprinted(protocol: Protocol) -> Effect {
    let selectors = [format!("{protocol} length 100").parse().unwrap()].into_iter().collect();
    let fingerprint =
        Fingerprint { generation: 1, selectors, collateral: None, is_separable: true, only_adds: false };
    Effect::of(&Filter {
        classes: protocol.classes(),
        fingerprint: Some(fingerprint.into()),
        ..Filter::dropping("rule".into(), net(SUBNET))
    })
}

fn line(target: &str, scope: Scope, count: u64, total: u64) -> Dropped {
    let counter = Counter {
        scope,
        added: packets(count),
        rate: packets(count),
        backlog: Volume::ZERO,
        risen: packets(count),
        early: Volume::ZERO,
    };
    let total = Total { rule: rule_mark(target), since: 0, volume: packets(total), peak: Volume::ZERO };
    Dropped { target: net(target), is_provisional: false, total, counters: [counter].into() }
}

fn scope(protocol: Protocol, cell: Option<&str>) -> Scope {
    Scope { classes: protocol.classes(), cell: cell.map(net), ..Scope::WHOLE }
}

fn drops(epoch: Epoch, filters: Vec<Dropped>) -> Drops {
    Drops { epoch, is_whole: true, versions: [1; 2], has_every_filter: true, filters, ..Drops::default() }
}

/// Judges one second of one edge against a limit on all of a target's traffic.
fn judge((target, pps): (&str, u64), filters: Vec<Dropped>, in_inner_rows: u64) -> Verdict {
    judge_each(None, (target, pps), filters, in_inner_rows)
}

fn judge_each(
    each: Option<Level>,
    (target, pps): (&str, u64),
    filters: Vec<Dropped>,
    in_inner_rows: u64,
) -> Verdict {
    let mut account = account(1);
    account.handle_drops(&edge(0), &drops(5, filters));
    // Two shards have half of that each, and every replica of them says so.
    for shard in [0, 1, 1, 0] {
        let (half, load) = (packets(in_inner_rows / 2), in_inner_rows as f32 / 2.0 / pps as f32);
        let inner_rows = vec![(net(target), ByClass::from_iter([(Class::Tcp, half)]), load)];
        account.handle_readings(shard, Readings { epoch: 5, inner_rows, ..Readings::default() });
    }
    let export = Export { more: Some(Volume::ZERO), lacking: Some(0.0), ..Export::default() };
    let readings = vec![Reading { target: net(target), export, ..Reading::default() }];
    account.handle_readings(0, Readings { epoch: 5, readings, ..Readings::default() });
    let on = ClassLimit { classes: ClassSet::ALL, limit: Limit { pps, ..Limit::NONE } };
    let ceilings = vec![Ceiling { on, each, is_crossed: true }];
    account.judge(net(target), 5, &Terms { ceilings, flooded: ClassSet::ALL, peak: Volume::ZERO })
}

proptest! {
    #[test]
    fn reports_that_are_lost_late_or_repeated_change_no_total(
        counts in prop::collection::vec(1..1000_u64, 10),
        arrivals in prop::collection::vec(0..10_usize, 0..25),
    ) {
        let (mut account, all) = (account(1), packets(counts.iter().sum()));
        let report = |second: usize| {
            let line = line(HOST, scope(Protocol::Udp, None), counts[second], counts[..=second].iter().sum());
            drops(second as Epoch, vec![line])
        };
        let sum = |account: &Account| (0..10).map(|epoch| account.second(net(HOST), epoch).dropped()).sum::<Bounds>();
        [9].iter().chain(&arrivals).for_each(|second| account.handle_drops(&edge(0), &report(*second)));
        prop_assert_eq!(account.dropped(net(HOST), HOST), all);
        let wanted = account.poll_wanted(&edge(0));
        prop_assert_eq!(sum(&account).most.is_none(), wanted.is_some());
        wanted.into_iter().flatten().flatten().for_each(|epoch| account.handle_drops(&edge(0), &report(epoch as usize)));
        prop_assert_eq!((sum(&account), account.dropped(net(HOST), HOST)), (Bounds::exactly(all), all));
    }

    #[test]
    fn edges_whose_reports_are_added_up_on_the_way_give_the_same_account(counts in prop::collection::vec(1..1000_u64, 1..20)) {
        let report = |count| drops(5, vec![line(HOST, scope(Protocol::Udp, None), count, count)]);
        let (mut direct, mut relayed) = (account(counts.len()), account(1));
        counts.iter().enumerate().for_each(|(number, count)| direct.handle_drops(&edge(number), &report(*count)));
        relayed.handle_drops(&edge(0), &report(counts.iter().sum()));
        let [direct, relayed] = [direct, relayed].map(|account| {
            let second = account.second(net(HOST), 5);
            (second.dropped(), second.dropping(), second.offered(ClassSet::ALL), account.dropped(net(HOST), HOST))
        });
        prop_assert_eq!(direct, relayed);
    }
}

/// A filter that was dismissed had the id that its target's next rule gets.
#[test]
fn a_rule_has_none_of_the_drops_of_a_dismissed_filter_whenever_those_are_reported() {
    for is_resent in [false, true] {
        let (mut account, effect) = (account(1), Effect::default());
        let dismissed = drops(3, vec![line(SERVER, Scope::WHOLE, 100, 300)]);
        let mut own = line(SERVER, Scope::WHOLE, 50, 50);
        own.total.since = 15;
        if !is_resent {
            account.handle_drops(&edge(0), &dismissed);
        }
        account.handle_drops(&edge(0), &drops(15, vec![own]));
        account.handle_rule(net(SERVER), Answer { version: 2, began: 15, anywhere_from: None, effect }, None);
        account.handle_drops(&edge(0), &dismissed);
        assert_eq!(account.dropped(net(SERVER), SERVER), packets(50), "{is_resent}");
    }
}

#[test]
fn a_counter_for_a_whole_target_is_no_vectors_figure() {
    for (classes, vectors) in
        [(Protocol::Tcp.classes(), vec![]), (Class::Syn.into(), vec![(Class::Syn, packets(700))])]
    {
        let mut account = account(1);
        account.handle_drops(
            &edge(0),
            &drops(5, vec![line(SUBNET, Scope { classes, ..Scope::WHOLE }, 700, 700)]),
        );
        let second = account.second(net(SUBNET), 5);
        assert_eq!((second.offered(ClassSet::ALL).least, second.vectors()), (packets(700), vectors));
    }
}

/// A counter that is posted for the subnet is the same whether its packets went to the server or were a carpet.
#[test]
fn an_inner_rows_drops_hold_a_rule_only_if_nothing_tells_them_from_a_carpet() {
    let judge = |cell, exported| {
        judge((SUBNET, 1000), vec![line(SUBNET, scope(Protocol::Tcp, cell), 1500, 1500)], exported)
    };
    assert_eq!([judge(Some(SERVER), 0), judge(None, 1500)], [Verdict::Quiet, Verdict::Quiet]);
    assert_eq!([judge(Some(SUBNET), 0), judge(None, 0)], [Verdict::Flood, Verdict::Neighbours]);
}

#[test]
fn an_inner_rows_own_limit_is_compared_only_with_drops_that_may_be_hiding_its_flood() {
    let judge = |cell, exported| {
        let filters = vec![line(SUBNET, scope(Protocol::Tcp, cell), 1500, 1500)];
        judge_each(Some(Level::Prefix), (SUBNET, 1000), filters, exported)
    };
    assert_eq!([judge(Some(SERVER), 0), judge(None, 0)], [const { Verdict::Neighbours }; 2]);
    let shown = [judge(Some(SUBNET), 0), judge(Some(SERVER), 1500), judge(None, 1500)];
    assert_eq!(shown, [const { Verdict::Quiet }; 3]);
}

/// Each of two hosts is seen to get 600, against a limit of 1,000.
#[test]
fn an_inner_rows_flood_that_is_partly_exported_and_partly_hidden_is_not_quiet() {
    let judge = |hidden: u64| {
        let filters = vec![line(SUBNET, scope(Protocol::Tcp, None), 1200 + hidden, 1200 + hidden)];
        judge_each(Some(Level::Prefix), (SUBNET, 1000), filters, 1200)
    };
    assert_eq!([judge(300), judge(600)], [Verdict::Quiet, Verdict::Neighbours]);
}

/// A posted counter is also the same for a wider rule's packets to the host and to its neighbours.
#[test]
fn a_wider_rules_drops_hold_a_hosts_rule_only_if_they_may_be_the_hosts() {
    let judge = |cell, own| {
        let own = (own > 0).then(|| line(HOST, scope(Protocol::Udp, None), own, own));
        judge(
            (HOST, 200),
            own.into_iter().chain([line(SUBNET, scope(Protocol::Tcp, cell), 150, 150)]).collect(),
            0,
        )
    };
    assert_eq!([judge(Some(SUBNET), 150), judge(None, 40), judge(None, 0)], [const { Verdict::Quiet }; 3]);
    assert_eq!(
        [judge(Some(HOST), 150), judge(None, 150)],
        [Verdict::Flood, Verdict::UnderWider(net(SUBNET))]
    );
}

/// The subnet's fingerprint drops 150 packets of usual TCP, which the routers export too, and the host's drops 100 of UDP.
#[test]
fn usual_traffic_that_a_fingerprint_hits_is_taken_for_no_other_class_and_no_other_target() {
    let verdicts = |hit| {
        let mut account = account_with(1, fingerprinted);
        let lines = [(HOST, Protocol::Udp, 100), (SUBNET, Protocol::Tcp, 150)]
            .map(|(target, protocol, count)| line(target, scope(protocol, None), count, count));
        account.handle_drops(&edge(0), &drops(5, lines.into()));
        let tcp = |count| ByClass::from_iter([(Class::Tcp, packets(count))]);
        let readings = [(HOST, 0, 0), (SUBNET, 150, hit)].map(|(target, seen, hit)| {
            let export = Export {
                own: tcp(seen),
                judged: tcp(seen),
                hit: tcp(hit),
                more: Some(Volume::ZERO),
                lacking: Some(0.0),
                ..Export::default()
            };
            Reading { target: net(target), export, ..Reading::default() }
        });
        account.handle_readings(0, Readings { epoch: 5, readings: readings.into(), ..Readings::default() });
        [(SUBNET, Class::Syn.into(), 100), (HOST, ClassSet::ALL, 200)].map(|(target, classes, pps)| {
            let on = ClassLimit { classes, limit: Limit { pps, ..Limit::NONE } };
            let ceilings = vec![Ceiling { on, each: None, is_crossed: true }];
            account.judge(net(target), 5, &Terms { ceilings, flooded: classes, peak: Volume::ZERO })
        })
    };
    assert_eq!(verdicts(150), [Verdict::Quiet, Verdict::Quiet]);
    assert_eq!(verdicts(0), [Verdict::Neighbours, Verdict::UnderWider(net(SUBNET))]);
}

#[test]
fn exported_drops_count_once_in_a_span_that_is_busier_than_its_second() {
    for (hit_in_span, verdict) in [(650, Verdict::Quiet), (0, Verdict::InPart)] {
        let (mut account, udp) =
            (account_with(1, fingerprinted), |count| ByClass::from_iter([(Class::Udp, packets(count))]));
        account.handle_drops(&edge(0), &drops(5, vec![line(HOST, scope(Protocol::Udp, None), 650, 650)]));
        let [own, hit, judged, judged_hit] = [250, 250, 650, hit_in_span].map(udp);
        let export = Export { own, hit, judged, judged_hit, lacking: Some(0.0), ..Export::default() };
        let readings = vec![Reading { target: net(HOST), export, ..Reading::default() }];
        account.handle_readings(0, Readings { epoch: 5, readings, ..Readings::default() });
        let on = ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 1000, ..Limit::NONE } };
        let ceilings = vec![Ceiling { on, each: None, is_crossed: true }];
        assert_eq!(
            account.judge(net(HOST), 5, &Terms { ceilings, flooded: on.classes, peak: Volume::ZERO }),
            verdict
        );
    }
}

#[test]
fn drops_that_may_be_an_inner_rows_usual_traffic_are_no_sure_load() {
    let on = ClassLimit { classes: ClassSet::ALL, limit: Limit { pps: 1000, ..Limit::NONE } };
    for (cell, count, least) in [(None, 1500, 0.0), (None, 3500, 1.5), (Some(SUBNET), 1500, 1.5)] {
        let mut account = account(1);
        let line = line(SUBNET, scope(Protocol::Tcp, cell), count, count);
        account.handle_drops(&edge(0), &drops(5, vec![line]));
        assert_eq!(account.second(net(SUBNET), 5).load(&[on]).unwrap().least, least, "{count} in {cell:?}");
    }
}

#[test]
fn a_rule_that_becomes_a_cover_takes_the_carriers_of_the_rules_that_it_replaces() {
    let mut account = account(1);
    let readings = [(HOST, 7), (SUBNET, 9)].map(|(target, router)| {
        let carriers = CarrierNews::Known(
            Carriers { exporters: vec![Carrier::new(router, packets(1))], ..Carriers::default() }.into(),
        );
        Reading { target: net(target), carriers, ..Reading::default() }
    });
    account.handle_readings(0, Readings { epoch: 5, readings: readings.into(), ..Readings::default() });
    account.handle_replacement(net(HOST), net(SUBNET));
    account.handle_end(net(HOST), HOST, 2);
    assert_eq!(
        account.carriers(net(SUBNET)).unwrap().exporters,
        [7, 9].map(|it| Carrier::new(it, packets(1)))
    );
}

type Played = (Option<(Class, u64)>, [u64; 2]);

/// Each second from 1 on has what the host's routers export, and what two edges post of one protocol, once a second. A
/// second with no export lacks a collector that did not carry the flood.
fn play(account: &mut Account, (target, protocol): (&str, Protocol), counting: Counting, seconds: &[Played]) {
    let mut before = [0; 2];
    for (epoch, (seen, posted)) in (1..).zip(seconds.iter().copied()) {
        for (number, count) in posted.into_iter().enumerate() {
            let mut lines = vec![line(target, scope(protocol, None), count, count)];
            let counter = &mut lines[0].counters[0];
            (counter.early, counter.risen) = (packets(count), packets(count.saturating_sub(before[number])));
            lines.retain(|_| count > 0);
            lines.extend((target != HOST).then(|| line(HOST, scope(Protocol::Udp, None), 5, 5)));
            account.handle_drops(&edge(number), &Drops { counting, ..drops(epoch, lines) });
        }
        before = posted;
        let (more, lacks_senders) = (seen.map(|_| Volume::ZERO), seen.is_none());
        let quiet = Export { more, lacking: Some(0.0), lacks_senders, ..Export::default() };
        let own = ByClass::from_iter(seen.map(|(class, count)| (class, packets(count))));
        let exports = [(HOST, quiet.clone()), (target, Export { judged: own.clone(), own, ..quiet })];
        let readings = exports.into_iter().skip(usize::from(target == HOST));
        let readings = readings.map(|(it, export)| Reading { target: net(it), export, ..Reading::default() });
        account.handle_readings(0, Readings { epoch, readings: readings.collect(), ..Readings::default() });
    }
}

fn verdict(account: &Account, (target, epoch): (&str, Epoch), classes: ClassSet, pps: u64) -> Verdict {
    let on = ClassLimit { classes, limit: Limit { pps, ..Limit::NONE } };
    let ceilings = vec![Ceiling { on, each: None, is_crossed: true }];
    account.judge(net(target), epoch, &Terms { ceilings, flooded: classes, peak: Volume::ZERO })
}

/// The host gets 400 packets a second throughout.
#[test]
fn traffic_that_moves_to_another_class_or_edge_is_not_in_a_lower_bound_twice() {
    let [nothing, icmp] = [0, 400].map(|count| Some((Class::Icmp, count)));
    for moved in [(icmp, [130, 0]), (nothing, [400, 300])] {
        let mut account = account(2);
        play(&mut account, (HOST, Protocol::Udp), Counting::Device, &[(nothing, [400, 0]), moved]);
        let second = account.second(net(HOST), 2);
        let Bounds { least, most } = second.offered(ClassSet::ALL);
        assert_eq!(least, packets(400));
        assert!(most.unwrap().packets > 400 && second.dropping().least.packets <= 400);
    }
}

#[test]
fn steady_traffic_of_two_classes_and_edges_adds_up_exactly() {
    let mut account = account(2);
    play(&mut account, (HOST, Protocol::Udp), Counting::Device, &[(Some((Class::Icmp, 200)), [400, 300]); 2]);
    assert_eq!(account.second(net(HOST), 2).offered(ClassSet::ALL), Bounds::exactly(packets(900)));
}

/// The usual TCP that the rule drops is exported too, and its last drops are posted in a second that has no export.
#[test]
fn the_last_drops_of_exported_traffic_are_no_hidden_flood_unless_other_routers_may_have_them() {
    for (counting, last, is_quiet) in [
        (Counting::Device, [330, 0], true),
        (Counting::Device, [0, 330], false),
        (Counting::Routers, [330, 0], false),
    ] {
        let (mut account, tcp) = (account(2), |count| Some((Class::Tcp, count)));
        let seconds = [(tcp(400), [400, 0]), (tcp(400), [400, 0]), (tcp(0), last)];
        play(&mut account, (SUBNET, Protocol::Tcp), counting, &seconds);
        let verdict = verdict(&account, (SUBNET, 3), Class::Syn.into(), 250);
        assert_eq!(verdict == Verdict::Quiet, is_quiet, "{counting:?}, {last:?}: {verdict:?}");
    }
}

#[test]
fn a_wider_rules_exported_drops_hold_no_host_while_their_collector_is_away_unless_they_rise() {
    let held = Verdict::UnderWider(net(SUBNET));
    for (meanwhile, expected) in [([150, 0], Verdict::Quiet), ([0, 150], held.clone()), ([300, 0], held)] {
        let mut account = account(2);
        let seconds = [&[(Some((Class::Tcp, 150)), [150, 0]); 2][..], &[(None, meanwhile); 12]].concat();
        play(&mut account, (SUBNET, Protocol::Tcp), Counting::Device, &seconds);
        assert_eq!(verdict(&account, (HOST, 14), ClassSet::ALL, 100), expected, "{meanwhile:?}");
    }
}

/// The least that the host was sent in a second in which an edge counted 600 packets, and the export showed none that count.
fn offered_under_a_blackhole(counting: Counting, ended_before: Option<Epoch>) -> Volume {
    let mut account = account_with(1, |_| Effect::coarse(ClassSet::ALL, Action::Drop, Mitigation::Blackhole));
    ended_before.inspect(|_| account.handle_end(net(HOST), HOST, 2));
    for epoch in 0..=9 {
        let versions = [epoch, epoch + 1].map(|it| 1 + u64::from(ended_before.is_some_and(|end| end <= it)));
        let lines = Vec::from_iter((epoch == 9).then(|| line(HOST, Scope::WHOLE, 600, 600)));
        account.handle_drops(
            &edge(0),
            &Drops { counting, versions, can_blackhole: true, ..drops(epoch, lines) },
        );
    }
    let readings = vec![Reading { target: net(HOST), ..Reading::default() }];
    account.handle_readings(0, Readings { epoch: 9, readings, ..Readings::default() });
    account.second(net(HOST), 9).offered(ClassSet::ALL).least
}

#[test]
fn trusted_packets_that_a_blackhole_drops_and_exports_are_no_flood_even_if_they_are_posted_after_its_end() {
    for ended_before in [None, Some(12), Some(10), Some(8)] {
        assert_eq!(
            offered_under_a_blackhole(Counting::Exported, ended_before),
            Volume::ZERO,
            "{ended_before:?}"
        );
    }
}

/// A trusted source's packets and a flood's then make the same reports, and the flood is owed its record and its hold.
#[test]
fn what_a_blackhole_drops_and_does_not_export_counts_whoever_may_have_sent_it() {
    assert_eq!(offered_under_a_blackhole(Counting::Routers, None), packets(600));
}

/// A host whose flood is stopped by nftables, with the same export and the same counter in every second.
fn behind_nftables(
    action: Action,
    framing: Option<Framing>,
    seen: (Class, Volume),
    dropped: Volume,
) -> Account {
    let protocol = seen.0.protocol();
    let mut account = account_with(1, |_| Effect::coarse(protocol.classes(), action, Mitigation::Filter));
    for epoch in 0..=9 {
        let mut line = line(HOST, scope(protocol, Some(HOST)), 0, 0);
        line.counters.iter_mut().for_each(|it| [it.added, it.rate, it.risen] = [dropped; 3]);
        account.handle_drops(&edge(0), &Drops { is_measured: true, ..drops(epoch, vec![line]) });
        let (own, more) = (ByClass::from_iter([seen]), Some(Volume::ZERO));
        let export = Export { judged: own.clone(), own, more, lacking: Some(0.0), ..Export::default() };
        let carriers = CarrierNews::Known(Carriers { framing, ..Carriers::default() }.into());
        let readings = vec![Reading { target: net(HOST), export, carriers, ..Reading::default() }];
        account.handle_readings(0, Readings { epoch, readings, ..Readings::default() });
    }
    account
}

fn against(account: &Account, limit: Limit) -> Verdict {
    let ceilings =
        vec![Ceiling { on: ClassLimit { classes: ClassSet::ALL, limit }, each: None, is_crossed: true }];
    account.judge(net(HOST), 5, &Terms { ceilings, flooded: ClassSet::ALL, peak: packets(800) })
}

fn of_length(packets: u64, length: u64) -> Volume {
    Volume { packets, bytes: length * packets }
}

fn framed(link_bytes: u8) -> Option<Framing> {
    Some(Framing { link_bytes, segment_bytes: None })
}

/// The last two are sampled ahead of the edge.
#[test]
fn as_many_frames_may_pass_a_rate_limit_as_their_packets_fit_in_it() {
    let (action, limit) = (Action::RateLimit { bps: 250 * 40 * 8 }, Limit { pps: 300, ..Limit::NONE });
    for (seen, dropped, is_quiet) in [(250, 100, false), (250, 40, true), (290, 0, true), (290, 40, true)] {
        let account =
            behind_nftables(action, framed(24), (Class::Udp, of_length(seen, 64)), of_length(dropped, 40));
        assert_eq!(against(&account, limit) == Verdict::Quiet, is_quiet, "{seen}, {dropped}");
    }
}

#[test]
fn drops_that_are_over_a_limit_in_frames_are_not_quiet() {
    let (limit, dropped) = (Limit { bps: 250 * 64 * 8, ..Limit::NONE }, of_length(350, 40));
    for (framing, verdict) in
        [(framed(24), Verdict::Flood), (framed(0), Verdict::Quiet), (None, Verdict::OtherUnit)]
    {
        let account = behind_nftables(Action::Drop, framing, (Class::Udp, Volume::ZERO), dropped);
        assert_eq!(against(&account, limit), verdict);
        assert_eq!(account.second(net(HOST), 5).dropped(), Bounds::exactly(dropped));
    }
}

/// The limit is 600 packets a second, and the counter has 150.
#[test]
fn trains_of_merged_segments_hold_a_rule_unless_the_export_shows_what_they_are() {
    for (flood, counted, exported, verdict) in [
        (1500, 14_640, 0, Verdict::OtherUnit),
        (186, 1500, 0, Verdict::OtherUnit),
        (186, 1500, 150, Verdict::Quiet),
        (186, 186, 0, Verdict::Quiet),
        (52, 1500, 0, Verdict::Quiet),
    ] {
        let framing = Some(Framing { link_bytes: 18, segment_bytes: Some(flood) });
        let seen = (Class::Tcp, of_length(exported, counted + 18));
        let account = behind_nftables(Action::Drop, framing, seen, of_length(150, counted));
        assert_eq!(
            against(&account, Limit { pps: 600, ..Limit::NONE }),
            verdict,
            "{flood}, {counted}, {exported}"
        );
    }
}

#[test]
fn what_any_replica_is_sure_of_is_in_the_lower_end_and_all_the_rest_in_the_upper() {
    let (mut account, udp) = (account(0), |count| ByClass::from_iter([(Class::Udp, packets(count))]));
    for (own, unsure) in [(300, 0), (900, 700), (500, 100)] {
        let export = Export {
            own: udp(own),
            unsure: udp(unsure),
            more: Some(packets(900 - own)),
            ..Export::default()
        };
        let readings = vec![Reading { target: net(HOST), export, ..Reading::default() }];
        account.handle_readings(0, Readings { epoch: 5, readings, ..Readings::default() });
    }
    let (second, bounds) =
        (account.second(net(HOST), 5), Bounds { least: packets(400), most: Some(packets(900)) });
    assert_eq!([second.seen(ClassSet::ALL), second.offered(ClassSet::ALL)], [bounds; 2]);
}
