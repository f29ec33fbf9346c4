//! The BGP edge: GoBGP announces, and BIRD in another network says what it received.

use floodwall_config::edge::Settings;
use floodwall_fakes::DiskImage;
use floodwall_model::{Action, Class, Filter, Mitigation};
use floodwall_testkit::{GOBGP, Speakers, shell};
use floodwall_wire::edge::Lacks;

use crate::rig::*;

pub(crate) const DISCARD: &str = "ext_community: (generic, 0x80060000, 0x0)";
const BOTH: &str = "
kind = 'bgp'
api = '127.0.0.1:50051'
flowspec = {}
blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";

/// Waits until BIRD has exactly these routes.
pub(crate) async fn expect(speakers: &Speakers, routes: &[(&str, &str)]) {
    let routes = routes.iter().map(|(route, attributes)| (route.to_string(), attributes.to_string()));
    until(routes.collect(), || speakers.received()).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn flowspec_routes_carry_signatures_exceptions_and_rate_limits_to_another_speaker() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}").await;
    let signatures = [Class::Ntp, Class::Memcached, Class::Syn, Class::Fragment, Class::Icmp];
    let limited =
        Filter { action: Action::RateLimit { bps: 8_000_000 }, ..filter("10.0.2.0/24", &[Class::Other]) };
    let v6 = filter("2001:db8::7/128", &[Class::Dns, Class::Tcp, Class::Fragment]);
    let shared = filter("10.0.1.0/24", &[]);
    rig.install(1, &[filter("10.0.0.7/32", &signatures), shared.clone(), limited, v6.clone()]).await;
    let v6_routes = [
        ("flow6 { dst 2001:db8::7/128; next header 6; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; next header 17; sport 0,53; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; next header 17; fragment is_fragment; }", DISCARD),
    ];
    let v4_routes = [
        ("flow4 { dst 10.0.0.7/32; proto 1; }", DISCARD),
        ("flow4 { dst 10.0.0.7/32; proto 17; sport 0,123,11211; }", DISCARD),
        ("flow4 { dst 10.0.0.7/32; proto 6; tcp flags !0x10/0x10; }", DISCARD),
        ("flow4 { dst 10.0.0.7/32; proto 17; fragment is_fragment; }", DISCARD),
        ("flow4 { dst 10.0.1.0/25; }", DISCARD),
        (
            "flow4 { dst 10.0.2.0/24; proto 0,2..5,7..16,18..46,48..49,51..255; }",
            "ext_community: (generic, 0x80060000, 0x49742400)",
        ),
    ];
    expect(&speakers, &[&v4_routes[..], &v6_routes].concat()).await;

    rig.replan(|policy| policy.trusted = vec![net("fd00::/8")].into());
    rig.install(2, &[shared, filter("10.0.1.128/25", &[]), v6]).await;
    let changed = [
        ("flow4 { dst 10.0.1.0/25; }", DISCARD),
        ("flow4 { dst 10.0.1.128/25; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; src fd00::/8; }", ""),
    ];
    let others = ["::/1", "8000::/2", "c000::/3", "e000::/4", "f000::/5", "f800::/6", "fc00::/8", "fe00::/7"];
    let cut = itertools::iproduct!(v6_routes, others)
        .map(|((route, _), src)| route.replace("/128;", &format!("/128; src {src};")));
    let cut = Vec::from_iter(cut);
    expect(&speakers, &Vec::from_iter(cut.iter().map(|route| (&**route, DISCARD)).chain(changed))).await;
    rig.install(3, &[]).await;
    expect(&speakers, &[]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn blackhole_routes_go_around_other_customers_and_need_the_customers_leave() {
    let speakers = Speakers::start();
    let blackhole = "blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";
    let rig = Rig::start(&format!("kind = 'bgp'\napi = '127.0.0.1:50051'\n{blackhole}")).await;
    let targets = ["10.0.1.0/24", "10.0.1.129/32", "2001:db8::7/128"];
    rig.commit(
        1,
        &targets.map(|target| Filter { mitigation: Mitigation::Blackhole, ..filter(target, &[Class::Udp]) }),
    );
    until((Some(1), Lacks::Only([net(targets[1])].into())), || rig.lacks()).await;
    expect(
        &speakers,
        &[
            ("10.0.1.0/25", "next_hop: 192.0.2.66; community: (65535,666) (65535,65281)"),
            ("2001:db8::7/128", "next_hop: 100::1; community: (65535,666) (65535,65281)"),
        ],
    )
    .await;
    let held: Vec<_> =
        rig.handle.filters().iter().map(|held| held.filter.classes.protocols().count()).collect();
    assert_eq!(held, [6, 6]);
    rig.install(2, &[]).await;
    expect(&speakers, &[]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn routes_return_after_gobgp_restarts_orphans_go_and_foreign_routes_stay() {
    let mut speakers = Speakers::with(GOBGP);
    let flowspec = "flowspec.communities = ['64500:666', '4200000000:1:2']";
    let mut rig = Rig::start(&format!("kind = 'bgp'\napi = '127.0.0.1:50051'\n{flowspec}")).await;
    let ours = format!("community: (64500,666); {DISCARD}; large_community: (4200000000, 1, 2)");
    let (seven, eight) = ("flow4 { dst 10.0.0.7/32; }", "flow4 { dst 10.0.0.8/32; }");
    rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
    expect(&speakers, &[(seven, &ours)]).await;

    speakers.gobgp = None;
    until(true, || rig.reported().1.is_some()).await;
    expect(&speakers, &[]).await;
    speakers.start_gobgp();
    expect(&speakers, &[(seven, &ours)]).await;

    let gobgp = "gobgp --host 127.0.0.1 --port 50051 global rib";
    shell(&format!("{gobgp} -a ipv4-flowspec add match destination 10.0.0.7/32 then discard"));
    shell(&format!("{gobgp} add 10.0.5.0/24 nexthop 192.0.2.1"));
    rig.world.crash(ENFORCER);
    rig.commit(2, &[filter("10.0.0.8/32", &[])]);
    rig.restart(|world| world.restore_disk(ENFORCER, DiskImage::default())).await;
    expect(&speakers, &[(seven, DISCARD), (eight, &ours), ("10.0.5.0/24", "next_hop: 192.0.2.1")]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn with_the_shipped_files_a_router_keeps_its_routes_through_a_restart_of_gobgp() {
    let mut speakers = Speakers::start();
    let mut rig = Rig::start(BOTH).await;
    let blackhole = Filter { mitigation: Mitigation::Blackhole, ..filter("10.0.0.9/32", &[]) };
    let mut filters = vec![filter("10.0.0.7/32", &[]), filter("2001:db8::7/128", &[]), blackhole];
    rig.install(1, &filters).await;
    until(4, || speakers.received().len()).await;
    assert!(shell("ss -Hltn sport = :50051").lines().all(|line| line.contains("127.0.0.1:50051")));

    for (version, is_enforcer_late) in [(2, false), (3, true)] {
        let before = speakers.received();
        let is_kept = |speakers: &Speakers| before.keys().all(|it| speakers.received().contains_key(it));
        if is_enforcer_late {
            rig.stop().await;
        }
        speakers.gobgp = None;
        speakers.start_gobgp();
        filters.push(filter(&format!("10.0.2.{version}/32"), &[]));
        rig.commit(version, &filters);
        if is_enforcer_late {
            wait_ms(4000).await;
            assert!(is_kept(&speakers), "the router was cleared before the enforcer came");
            rig.restart(|_| {}).await;
        }
        until((before.len() + 1, (Some(version), None)), || {
            assert!(is_kept(&speakers), "the router has lost a route");
            (speakers.received().len(), rig.reported())
        })
        .await;
    }
    assert_eq!(speakers.withdrawals(), 0);
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_router_that_sends_routes_is_named_and_with_the_shipped_files_none_enters_the_table() {
    let speakers = Speakers::start();
    let rig = Rig::start(BOTH).await;
    rig.install(1, &[]).await;
    speakers.announce("10.0.0.9/32");
    until(true, || rig.reported().1.is_some_and(|it| it.contains("192.0.2.2 has sent GoBGP 1 route"))).await;
    assert!(!shell("gobgp --host 127.0.0.1 --port 50051 global rib").contains("10.0.0.9"));
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn an_enforcer_with_an_empty_disk_finds_an_orphan_blackhole() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(BOTH).await;
    rig.install(1, &[Filter { mitigation: Mitigation::Blackhole, ..filter("10.0.0.9/32", &[]) }]).await;
    until(2, || speakers.received().len()).await;
    rig.world.crash(ENFORCER);
    rig.commit(2, &[]);
    rig.restart(|world| world.restore_disk(ENFORCER, DiskImage::default())).await;
    expect(&speakers, &[]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn drops_are_uncounted_unless_counters_are_posted_or_the_routers_export_them() {
    let _speakers = Speakers::start();
    for exports in [false, true] {
        let setting = if exports { "exports_discarded = true" } else { "" };
        let rig =
            Rig::start(&format!("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {{}}\n{setting}")).await;
        let uncounted = || Some(rig.reports.lock().unwrap().last()?.drops.as_ref()?.uncounted.len());
        rig.install(1, &[filter("10.0.0.7/32", &[])]).await;
        wait_ms(1100).await;
        until(Some(usize::from(!exports)), uncounted).await;
        rig.handle.add_drops([]);
        until(Some(0), uncounted).await;
        until(Some(usize::from(!exports)), uncounted).await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_rule_is_not_called_installed_while_gobgp_has_no_session_with_a_router() {
    let mut speakers = Speakers::start();
    let rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}").await;
    rig.install(1, &[]).await;
    speakers.bird = None;
    let trouble = Some("GoBGP has the routes, but no BGP session with a router".to_owned());
    until((Some(1), trouble.clone()), || rig.reported()).await;
    rig.commit(2, &[filter("10.0.0.7/32", &[])]);
    let announced =
        || shell("gobgp --host 127.0.0.1 --port 50051 global rib -a ipv4-flowspec").contains("10.0.0.7");
    until(true, announced).await;
    wait_ms(1500).await;
    assert_eq!((rig.reported(), rig.targets()), ((Some(1), trouble), vec![]));
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn routers_get_no_more_routes_than_the_budget_and_the_controllers_hear_how_many_rules_fit() {
    let speakers = Speakers::start();
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}").await;
    rig.replan(|policy| (policy.budget, *policy.trusted) = (5, vec![net("192.0.2.0/24")]));
    let [four, five, nine] = ["10.0.0.4/32", "10.0.0.5/32", "10.0.0.9/32"].map(|target| filter(target, &[]));
    rig.install(1, &[five.clone(), nine.clone()]).await;
    rig.commit(2, &[four, five, nine.clone()]);
    until(Some(2), || rig.reports.lock().unwrap().last()?.room_for).await;
    assert!(matches!(rig.reported(), (Some(1), Some(trouble)) if trouble.contains("10.0.0.4/32")));
    assert_eq!(rig.targets(), ["10.0.0.5/32", "10.0.0.9/32"]);
    until(4, || speakers.received().len()).await;

    rig.install(3, &[filter("10.0.0.4/31", &[]), nine]).await;
    expect(
        &speakers,
        &[
            ("flow4 { dst 10.0.0.4/31; }", DISCARD),
            ("flow4 { dst 10.0.0.4/31; src 192.0.2.0/24; }", ""),
            ("flow4 { dst 10.0.0.9/32; }", DISCARD),
            ("flow4 { dst 10.0.0.9/32; src 192.0.2.0/24; }", ""),
        ],
    )
    .await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_family_that_gobgp_or_its_sessions_lack_keeps_only_its_own_rules_from_being_installed() {
    let session = GOBGP.replace(" { config.afi-safi-name = 'ipv6-flowspec' },", "");
    let speakers =
        Speakers::with(&format!("{session}\n[[global.afi-safis]]\nconfig.afi-safi-name = 'ipv4-flowspec'"));
    let rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}").await;
    let filters = ["10.0.0.7/32", "2001:db8::7/128"].map(|target| filter(target, &[]));
    rig.install(1, &filters[..1]).await;
    rig.commit(2, &filters);
    let trouble = "lacks 2001:db8::7/128 (1 of 1): no BGP session with a router has ipv6-flowspec";
    until((Some(1), Some(trouble.into())), || rig.reported()).await;
    assert_eq!(rig.targets(), ["10.0.0.7/32"]);
    expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD)]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn flowspec_beside_a_blackhole_matches_only_the_flood() {
    let speakers = Speakers::start();
    let rig = Rig::start(BOTH).await;
    let blackhole = ("10.0.0.7/32", "next_hop: 192.0.2.66; community: (65535,666) (65535,65281)");
    for (version, class, route) in [
        (1, Class::Ntp, "flow4 { dst 10.0.0.7/32; proto 17; sport 123; }"),
        (2, Class::Udp, "flow4 { dst 10.0.0.7/32; proto 17; }"),
    ] {
        rig.install(
            version,
            &[Filter { mitigation: Mitigation::Blackhole, ..filter("10.0.0.7/32", &[class]) }],
        )
        .await;
        expect(&speakers, &[blackhole, (route, DISCARD)]).await;
        assert_eq!(rig.handle.filters()[0].filter.classes.protocols().count(), 6);
    }
}

#[test]
fn bad_settings_are_refused_with_their_cause() {
    for (settings, cause) in [
        ("api = '192.0.2.1:50051'\nflowspec = {}", "must be on loopback"),
        ("api = '127.0.0.1:50051'", "needs `flowspec = {}`"),
        ("api = '127.0.0.1:50051'\nflowspec.communities = ['70000:1']", "`70000:1` is not a community"),
        ("api = '127.0.0.1:50051'\nflowspec.redirect = '70000:70000'", "is not a route target"),
        (
            "api = '127.0.0.1:50051'\ndivert = { next_hop_v4 = '192.0.2.9', next_hop_v6 = '::9', communities = [] }",
            "needs a community",
        ),
        ("api = '127.0.0.1:50051'\nflowspec.comunities = []", "unknown field `comunities`"),
    ] {
        let error = toml::from_str::<Settings>(&format!("kind = 'bgp'\n{settings}")).unwrap_err().to_string();
        assert!(error.contains(cause), "{error}");
    }
}
