//! The routes for each step of a rule.

use floodwall_model::{Action, Class, ClassSet, Escalation, Filter, Manual, Mitigation, Row};
use floodwall_testkit::Speakers;
use floodwall_wire::edge::Lacks;

use crate::bgp::{DISCARD, expect};
use crate::matches::ordered;
use crate::rig::*;

const BGP: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'";
const BLACKHOLE: &str = "blackhole = { next_hop_v4 = '192.0.2.66', next_hop_v6 = '100::1' }";
const REDIRECTED: &str = "ext_community: (generic, 0x8008fbf4, 0x64)";
const BLACKHOLED: &str = "next_hop: 192.0.2.66; community: (65535,666) (65535,65281)";

fn at(mitigation: Mitigation, target: &str) -> Filter {
    Filter { mitigation, ..filter(target, &[Class::Udp]) }
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_redirect_takes_the_place_of_the_filter_and_spares_what_it_spared() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("{BGP}\nflowspec.redirect = '64500:100'")).await;
    rig.install(1, &[at(Mitigation::Divert, "10.0.1.0/24")]).await;
    for (target, community) in [
        ("64500:100", "0x8008fbf4, 0x64"),
        ("192.0.2.9:100", "0x8108c000, 0x2090064"),
        ("4200000000:100", "0x8208fa56, 0xea000064"),
    ] {
        rig.move_to(&format!("{BGP}\nflowspec.redirect = '{target}'")).await;
        let redirect = format!("ext_community: (generic, {community})");
        expect(&speakers, &[("flow4 { dst 10.0.1.0/25; }", &redirect)]).await;
    }
    // This edge has no blackhole, so that step is a filter here.
    rig.install(2, &[at(Mitigation::Blackhole, "10.0.1.0/24")]).await;
    expect(&speakers, &[("flow4 { dst 10.0.1.0/25; proto 17; }", DISCARD)]).await;
    assert_eq!(rig.handle.filters()[0].filter.stopped(), floodwall_model::Protocol::Udp.classes());
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_diverted_flood_is_redirected_ahead_of_a_rate_limit_and_is_pending_with_no_room_for_that() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("{BGP}\nflowspec.redirect = '64500:100'")).await;
    let diverted = Filter { mitigation: Mitigation::Divert, ..filter("10.0.4.0/24", &[Class::Ntp]) };
    let host = Filter { classes: ClassSet::NONE, ..filter("10.0.4.7/32", &[]) };
    let limited = ordered(host, &[("udp", Action::RateLimit { bps: 8000 })]);
    rig.install(1, std::slice::from_ref(&limited)).await;
    rig.install(2, &[diverted.clone(), limited]).await;
    let routes = [
        ("flow4 { dst 10.0.4.0/24; }", REDIRECTED),
        ("flow4 { dst 10.0.4.7/32; proto 17; }", "ext_community: (generic, 0x80060000, 0x447a0000)"),
        ("flow4 { dst 10.0.4.7/32; proto 17; sport 123; }", REDIRECTED),
    ];
    expect(&speakers, &routes).await;
    rig.replan(|policy| policy.budget = 2);
    expect(&speakers, &routes[..2]).await;
    until((Some(2), Lacks::Only([diverted.target].into())), || rig.lacks()).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_blackhole_in_a_redirect_drops_all_by_flowspec_and_is_pending_with_no_room_for_that() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("{BGP}\nflowspec.redirect = '64500:100'\n{BLACKHOLE}")).await;
    let both = [at(Mitigation::Divert, "10.0.4.0/24"), at(Mitigation::Blackhole, "10.0.4.7/32")];
    let routes = [
        ("10.0.4.7/32", BLACKHOLED),
        ("flow4 { dst 10.0.4.0/24; }", REDIRECTED),
        ("flow4 { dst 10.0.4.7/32; }", DISCARD),
    ];
    rig.install(1, &both).await;
    expect(&speakers, &routes).await;
    rig.replan(|policy| policy.budget = 1);
    expect(&speakers, &routes[..2]).await;
    until((Some(1), Lacks::Only([both[1].target].into())), || rig.lacks()).await;
    rig.install(2, &both[1..]).await;
    expect(&speakers, &[routes[0], ("flow4 { dst 10.0.4.7/32; proto 17; }", DISCARD)]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn a_covering_prefix_is_announced_while_any_target_in_it_is_diverted_and_no_blackhole_holds_it() {
    let speakers = Speakers::start();
    let divert =
        "divert = { next_hop_v4 = '192.0.2.77', next_hop_v6 = '100::7', communities = ['64500:777'] }";
    let rig = Rig::start(&format!("{BGP}\n{divert}\n{BLACKHOLE}\nexports_discarded = true")).await;
    let covering = ("10.0.4.0/24", "next_hop: 192.0.2.77; community: (64500,777)");
    let [seven, eight, v6, unwilling] = ["10.0.4.7/32", "10.0.4.8/32", "2001:db8::7/128", "10.0.1.129/32"]
        .map(|target| at(Mitigation::Divert, target));
    rig.commit(1, &[seven, eight.clone(), v6, unwilling.clone()]);
    until((Some(1), Lacks::Only([unwilling.target].into())), || rig.lacks()).await;
    expect(&speakers, &[covering, ("2001:db8::/48", "next_hop: 100::7; community: (64500,777)")]).await;

    rig.install(2, &[at(Mitigation::Blackhole, "10.0.4.7/32"), eight.clone()]).await;
    expect(&speakers, &[covering, ("10.0.4.7/32", BLACKHOLED)]).await;
    // The routers export what they discard, but a diverted flood may never reach them.
    let uncounted = || Some(rig.reports.lock().unwrap().last()?.drops.as_ref()?.uncounted.clone());
    until(Some(vec![net("10.0.4.8/32")]), uncounted).await;
    rig.install(3, &[at(Mitigation::Blackhole, "10.0.4.0/22"), eight]).await;
    expect(&speakers, &[("10.0.4.0/22", BLACKHOLED)]).await;
    rig.commit(4, &[at(Mitigation::Filter, "10.0.4.8/32")]);
    until((Some(4), Lacks::Only([net("10.0.4.8/32")].into())), || rig.lacks()).await;
    expect(&speakers, &[]).await;
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn rows_that_have_not_opted_in_are_diverted_by_an_admin_and_leave_anothers_order_pending() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(&format!("{BGP}\nflowspec.redirect = '64500:100'")).await;
    let (target, acme) = ("10.0.4.0/23", rig.plan.customers.rows()[0].clone());
    let inner = |prefix| Row { prefix: net(prefix), escalation: Escalation::BLACKHOLE, ..acme.clone() };
    rig.plan.customers = vec![inner("10.0.4.0/24"), inner("10.0.5.0/24"), acme.clone()].into();
    rig.replan(|_| {});
    let ordered = |step| Filter {
        classes: ClassSet::NONE,
        manual: Some(Manual { step, ..Manual::default() }.into()),
        ..at(Mitigation::Divert, target)
    };
    rig.install(1, &[ordered(Mitigation::Divert)]).await;
    expect(&speakers, &[("flow4 { dst 10.0.4.0/23; }", REDIRECTED)]).await;
    rig.commit(2, &[ordered(Mitigation::Filter)]);
    until((Some(2), Lacks::Only([net(target)].into())), || rig.lacks()).await;
    expect(&speakers, &[]).await;
}
