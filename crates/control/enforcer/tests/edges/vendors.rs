//! What routers and GoBGP do with routes that are valid BGP.

use floodwall_model::{Class, Filter, Mitigation};
use floodwall_testkit::{GOBGP, Speakers, shell};

use crate::bgp::{DISCARD, expect};
use crate::rig::*;

pub(crate) const RIB: &str = "gobgp --host 127.0.0.1 --port 50051 global rib";
const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn each_protocol_has_a_route_of_its_own_so_that_widening_replaces_none() {
    let speakers = Speakers::start();
    let rig = Rig::start(FLOWSPEC).await;
    let both = |classes| ["10.0.0.7/32", "2001:db8::7/128"].map(|target| filter(target, classes));
    let mut routes = vec![
        ("flow4 { dst 10.0.0.7/32; proto 1; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; next header 58; }", DISCARD),
    ];
    rig.install(1, &both(&[Class::Icmp])).await;
    expect(&speakers, &routes).await;
    rig.install(2, &both(&[Class::Icmp, Class::Udp, Class::Gre])).await;
    routes.extend([
        ("flow4 { dst 10.0.0.7/32; proto 17; }", DISCARD),
        ("flow4 { dst 10.0.0.7/32; proto 47; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; next header 17; }", DISCARD),
        ("flow6 { dst 2001:db8::7/128; next header 47; }", DISCARD),
    ]);
    expect(&speakers, &routes).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn with_single_protocols_no_route_has_a_list_or_a_range_of_them() {
    let speakers = Speakers::start();
    let rig = Rig::start(&FLOWSPEC.replace("{}", "{ single_protocols = true }")).await;
    rig.install(1, &[filter("10.0.0.7/32", &[Class::Other])]).await;
    let others = (0..=255).filter(|number| ![1, 6, 17, 47, 50].contains(number));
    let routes =
        others.map(|number| (format!("flow4 {{ dst 10.0.0.7/32; proto {number}; }}"), DISCARD.into()));
    until(routes.collect(), || speakers.received()).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_rule_is_not_called_installed_while_another_route_is_gobgps_best() {
    let speakers = Speakers::start();
    let blackhole = "blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";
    let rig = Rig::start(&format!("{FLOWSPEC}\n{blackhole}")).await;
    let rival = |verb| shell(&format!("{RIB} {verb} 10.0.0.7/32 nexthop 192.0.2.1 local-pref 200"));
    let steps = || rig.handle.filters().iter().map(|held| held.filter.mitigation).collect::<Vec<_>>();
    let is_outranked = || rig.reported().1.is_some_and(|trouble| trouble.contains("another is the best"));
    rig.install(1, &[]).await;
    rival("add");
    rig.reports.lock().unwrap().clear();
    until(true, || rig.reports.lock().unwrap().len() >= 3).await;

    rig.commit(2, &[Filter { mitigation: Mitigation::Blackhole, ..filter("10.0.0.7/32", &[Class::Udp]) }]);
    until(true, is_outranked).await;
    assert_eq!((rig.reported().0, steps()), (Some(1), vec![Mitigation::Filter]));
    expect(
        &speakers,
        &[("10.0.0.7/32", "next_hop: 192.0.2.1"), ("flow4 { dst 10.0.0.7/32; proto 17; }", DISCARD)],
    )
    .await;

    rival("del");
    until(((Some(2), None), vec![Mitigation::Blackhole]), || (rig.reported(), steps())).await;
    rival("add");
    until((true, vec![Mitigation::Filter]), || (is_outranked(), steps())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_that_gobgps_import_policy_rejects_is_reported() {
    let _speakers = Speakers::with(&format!(
        "{GOBGP}\n[global.apply-policy.config]\ndefault-import-policy = 'reject-route'"
    ));
    let rig = Rig::start(FLOWSPEC).await;
    rig.commit(1, &[filter("10.0.0.7/32", &[])]);
    let state =
        || (rig.reported().1.is_some_and(|trouble| trouble.contains("a policy rejects it")), rig.targets());
    until((true, vec![]), state).await;
    for _ in 0..30 {
        wait_ms(100).await;
        assert_eq!(state(), (true, vec![]));
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_is_installed_just_while_an_export_policy_lets_it_out() {
    let speakers = Speakers::with(&format!(
        "{GOBGP}\n[global.apply-policy.config]\ndefault-export-policy = 'reject-route'"
    ));
    let rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[]).await;
    rig.commit(2, &[filter("10.0.0.7/32", &[]), filter("2001:db8::7/128", &[])]);
    until(Some(2), || rig.lacks().0).await;
    wait_ms(2500).await;
    assert!(rig.targets().is_empty(), "it is listed");

    // A policy that lets every route out changes nothing.
    for command in
        ["policy statement add all", "policy statement all add action accept", "policy add open all"]
    {
        shell(&format!("gobgp --host 127.0.0.1 --port 50051 {command}"));
    }
    shell("gobgp --host 127.0.0.1 --port 50051 global policy export add open default reject");
    until((2, 2), || (rig.targets().len(), speakers.received().len())).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_router_is_sent_what_a_mended_set_lets_out_even_if_the_enforcer_was_away() {
    for is_away in [false, true] {
        let speakers = Speakers::with(&format!(
            "{GOBGP}
            [global.apply-policy.config]
            export-policy-list = ['some']
            default-export-policy = 'reject-route'
            [[defined-sets.neighbor-sets]]
            neighbor-set-name = 'chosen'
            neighbor-info-list = ['192.0.2.9']
            [[policy-definitions]]
            name = 'some'
            [[policy-definitions.statements]]
            conditions.match-neighbor-set.neighbor-set = 'chosen'
            actions.route-disposition = 'accept-route'"
        ));
        let mut rig = Rig::start(FLOWSPEC).await;
        rig.install(1, &[]).await;
        rig.commit(2, &[filter("10.0.0.7/32", &[])]);
        until(true, || rig.reported().1.is_some_and(|it| it.contains("a policy rejects it"))).await;
        let mend = || _ = shell("gobgp --host 127.0.0.1 --port 50051 policy neighbor add chosen 192.0.2.2");
        if is_away {
            rig.restart(|_| mend()).await
        } else {
            mend()
        }
        expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", DISCARD)]).await;
        until((Some(2), None), || rig.reported()).await;
        rig.stop().await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_is_not_called_installed_if_gobgp_selects_no_best_paths() {
    let _speakers = Speakers::with(&format!(
        "{GOBGP}\n[global.route-selection-options.config]\ndisable-best-path-selection = true"
    ));
    let rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[]).await;
    rig.commit(2, &[filter("10.0.0.7/32", &[])]);
    until(true, || rig.reported().1.is_some_and(|it| it.contains("does not advertise"))).await;
    assert!(rig.targets().is_empty(), "it is listed");
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_that_an_export_policy_withholds_is_never_called_installed() {
    let _speakers = Speakers::with(&format!(
        "{GOBGP}\n[global.apply-policy.config]\ndefault-export-policy = 'reject-route'"
    ));
    let rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[]).await;
    for version in 2..30 {
        rig.commit(version, &[filter(&format!("10.0.0.{version}/32"), &[])]);
        until(Some(version), || rig.lacks().0).await;
        assert_eq!(rig.reported().0, Some(1), "it is called installed");
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn an_unexported_redirect_at_a_full_edge_waits_until_the_policy_changes() {
    let speakers = Speakers::with(&format!(
        "{GOBGP}\n[global.apply-policy.config]\ndefault-export-policy = 'reject-route'"
    ));
    let mut rig = Rig::start("kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec.redirect = '64500:1'").await;
    rig.replan(|policy| policy.budget = 10);
    rig.install(1, &[]).await;
    let mut filters: Vec<_> =
        (1..10).map(|host| filter(&format!("10.0.0.{host}/32"), &[Class::Udp])).collect();
    filters[0].mitigation = Mitigation::Divert;
    rig.commit(2, &filters);
    until((Some(2), 0), || (rig.lacks().0, rig.targets().len())).await;
    for _ in 0..40 {
        wait_ms(100).await;
        assert!(rig.targets().is_empty(), "it is listed");
    }

    for command in [
        "policy statement add all",
        "policy statement all add action accept",
        "policy add open all",
        "global policy export add open default reject",
    ] {
        shell(&format!("gobgp --host 127.0.0.1 --port 50051 {command}"));
    }
    until(true, || speakers.received().contains_key("flow4 { dst 10.0.0.1/32; }")).await;
    until((Some(2), None), || rig.reported()).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_session_that_is_sent_nothing_of_the_global_table_carries_no_rule() {
    let vrf = "[[vrfs]]\nconfig = { name = 'red', id = 1, rd = '64500:1', both-rt-list = ['64500:1'] }";
    for (settings, why) in [
        (format!("{GOBGP}\nroute-server.config.route-server-client = true"), "a route server's client"),
        (format!("{}\n{vrf}", GOBGP.replace("peer-as", "vrf = 'red', peer-as")), "in a VRF"),
    ] {
        let speakers = Speakers::with(&settings);
        let mut rig = Rig::start(FLOWSPEC).await;
        rig.commit(1, &[filter("10.0.0.7/32", &[])]);
        until(true, || rig.reported().1.is_some_and(|trouble| trouble.contains(why))).await;
        wait_ms(1000).await;
        assert_eq!((rig.reported().0, rig.targets().len(), speakers.received().len()), (None, 0, 0));
        rig.stop().await;
    }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_route_that_a_policy_sends_without_its_action_is_not_called_installed() {
    let speakers = Speakers::with(&format!(
        "{GOBGP}
        [global.apply-policy.config]
        export-policy-list = ['strip']
        [[policy-definitions]]
        name = 'strip'
        [[policy-definitions.statements]]
        actions.route-disposition = 'accept-route'
        [policy-definitions.statements.actions.bgp-actions.set-ext-community]
        options = 'replace'
        set-ext-community-method.communities-list = ['rt:64500:1']"
    ));
    let rig = Rig::start(FLOWSPEC).await;
    rig.install(1, &[]).await;
    rig.commit(2, &[filter("10.0.0.7/32", &[])]);
    expect(&speakers, &[("flow4 { dst 10.0.0.7/32; }", "ext_community: (rt, 64500, 1)")]).await;
    until(Some(2), || rig.lacks().0).await;
    assert_eq!((rig.reported().0, rig.targets().len()), (Some(1), 0));
}
