//! Fingerprints and operators' matches at each kind of edge.

use floodwall_model::*;
use floodwall_testkit::Speakers;
use floodwall_wire::edge::Lacks;

use crate::bgp::{DISCARD, expect};
use crate::nftables::{self, arriving};
use crate::rig::*;

const HOST: &str = "10.0.0.7/32";
const FLOWSPEC: &str = "kind = 'bgp'\napi = '127.0.0.1:50051'\nflowspec = {}";

fn fine(target: &str, generation: u32, texts: &[&str]) -> Filter {
    let selectors = texts.iter().map(|text| text.parse().unwrap()).collect();
    let fingerprint =
        Fingerprint { generation, selectors, collateral: None, is_separable: true, only_adds: false };
    let mut filter = filter(target, &[]);
    filter.set_matching(Matching::new(ClassSet::NONE, Some(fingerprint.into())));
    filter
}

pub(crate) fn ordered(filter: Filter, matches: &[(&str, Action)]) -> Filter {
    let each = |&(text, action): &(&str, _)| ManualMatch {
        selector: text.parse().unwrap(),
        action: Some(action),
        since: 0,
        ending_from: None,
    };
    Filter {
        manual: Some(Manual { matches: matches.iter().map(each).collect(), ..Manual::default() }.into()),
        ..filter
    }
}

/// The selectors that the edge says it has, filter by filter.
fn listed(rig: &Rig) -> Vec<String> {
    let text =
        |filter: &Filter| Vec::from_iter(filter.matches().map(|it| it.selector.to_string())).join("; ");
    rig.handle.filters().iter().map(|held| text(&held.filter)).collect()
}

#[tokio::test(start_paused = true)]
async fn an_edge_keeps_the_first_fingerprint_of_a_generation_and_takes_a_later_one_ahead_of_its_commit() {
    let rig = Rig::start("kind = 'simulated'").await;
    rig.install(1, &[]).await;
    let own = |filter| ordered(filter, &[("tcp flags rst", Action::Drop)]);
    for (generation, text, is_committed, expected) in [
        (1, "udp length 90", false, "udp length 90"),
        (1, "udp length 91", false, "udp length 90"),
        (2, "udp length 92", false, "udp length 92"),
        (1, "udp length 90", true, "tcp flags rst; udp length 92"),
        (2, "udp length 93", false, "tcp flags rst; udp length 92"),
        (3, "udp length 94", false, "tcp flags rst; udp length 94"),
        (3, "udp length 95", true, "tcp flags rst; udp length 94; udp length 95"),
        (5, "udp length 95", true, "tcp flags rst; udp length 95"),
        (2, "udp length 92", false, "tcp flags rst; udp length 95"),
    ] {
        let (filter, version) = (fine(HOST, generation, &[text]), rig.reported().0.unwrap());
        if is_committed {
            rig.commit(version + 1, &[own(filter)])
        } else {
            rig.push(version, 0, filter)
        }
        wait_ms(200).await;
        assert_eq!(listed(&rig), [expected], "after {text}");
    }
}

#[tokio::test(start_paused = true)]
async fn filters_that_are_committed_nowhere_outlast_an_upgrade_with_their_warrants() {
    let mut rig = Rig::start("kind = 'simulated'").await;
    let own = ordered(filter(HOST, &[]), &[("tcp flags rst", Action::Drop)]);
    let committed = [Filter { classes: ClassSet::NONE, ..own }];
    rig.install(1, &committed).await;
    for (target, text) in [(HOST, "udp length 90"), ("2001:db8::7/128", "udp length 91")] {
        let mut message = provisional(&rig.plan, 1, rig.world.now(), fine(target, 1, &[text]), false);
        let floodwall_wire::Message::Provisional(sent) = &mut message else { unreachable!() };
        sent.filters[0].warrant = Some("proof".into());
        rig.tell(message);
    }
    wait_ms(100).await;
    assert_eq!(listed(&rig), ["tcp flags rst; udp length 90", "udp length 91"]);
    let before = rig.handle.filters();
    rig.upgrade().await;
    for _ in 0..300 {
        assert_eq!(rig.handle.filters(), before);
        wait_ms(10).await;
    }
    rig.change(1..2, &[], &[], rig.world.now());
    wait_ms(1500).await;
    assert_eq!(rig.handle.filters(), before);
    let orphans = rig.orphans();
    assert!(orphans.len() == 2 && orphans.iter().all(|it| it.warrants == ["proof"]));
    rig.dismiss(3, &orphans);
    until(vec!["tcp flags rst".to_owned()], || listed(&rig)).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn nftables_follows_a_fingerprint_beside_an_operators_matches_and_spares_the_rest() {
    let rig = nftables::start().await;
    let orders =
        [("udp src-port 53", Action::Drop), ("udp src-port 5000", Action::RateLimit { bps: 80_000 })];
    let passed = |port, length: usize| arriving(&format!("10.9.0.1:{port}"), "10.0.0.7", length - 28, 50);
    rig.install(1, &[ordered(fine(HOST, 1, &["udp length 500"]), &orders)]).await;
    assert_eq!(
        [(53, 400), (4000, 500), (5000, 500), (4000, 501)].map(|(port, it)| passed(port, it)),
        [0, 0, 0, 50]
    );
    assert!((1..50).contains(&passed(5000, 1400)));

    rig.push(1, 0, fine(HOST, 2, &["udp length 501-600"]));
    until(true, || listed(&rig)[0].ends_with("501-600")).await;
    assert_eq!([(53, 400), (4000, 500), (4000, 501)].map(|(port, it)| passed(port, it)), [0, 50, 0]);
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn an_operators_diversion_asks_nothing_of_an_edge_that_cannot_divert() {
    let rig = nftables::start().await;
    let nothing = Filter { classes: ClassSet::NONE, mitigation: Mitigation::Divert, ..filter(HOST, &[]) };
    rig.install(1, &[ordered(nothing, &[])]).await;
    assert_eq!((listed(&rig).len(), arriving("10.9.0.1:4000", "10.0.0.7", 100, 1)), (0, 1));
}

#[tokio::test]
#[ignore = "needs root, gobgpd and bird2"]
async fn bird_holds_the_same_matches_and_a_short_edge_lists_what_it_has_in_their_place() {
    let speakers = Speakers::start();
    let mut rig = Rig::start(FLOWSPEC).await;
    let flood = fine(
        HOST,
        1,
        &["udp src 192.0.2.0/24 src-port 50-53 dst-port 1024-65535 length 1024-1535", "udp fragment"],
    );
    let v6 = fine("2001:db8::7/128", 1, &["tcp dst-port 443 length 60 flags syn,!ack"]);
    let filters = [ordered(flood, &[("icmp length 84", Action::Drop)]), v6];
    rig.install(1, &filters).await;
    let mut routes = vec![
        (
            "flow6 { dst 2001:db8::7/128; next header 6; dport 443; tcp flags 0x2/0x2 && !0x10/0x10; length 60; }",
            DISCARD,
        ),
        ("flow4 { dst 10.0.0.7/32; proto 1; length 84; }", DISCARD),
        (
            "flow4 { dst 10.0.0.7/32; src 192.0.2.0/24; proto 17; dport 1024..65535; sport 50..53; length 1024..1535; }",
            DISCARD,
        ),
        ("flow4 { dst 10.0.0.7/32; proto 17; fragment is_fragment; }", DISCARD),
    ];
    expect(&speakers, &routes).await;

    rig.replan(|policy| policy.budget = 3);
    routes.splice(2.., [("flow4 { dst 10.0.0.7/32; proto 17; }", DISCARD)]);
    expect(&speakers, &routes).await;
    let coarse = || rig.reports.lock().unwrap().last().unwrap().coarse.clone();
    until(vec![net(HOST)], coarse).await;
    assert_eq!((&*listed(&rig)[0], rig.lacks().1), ("icmp length 84; udp", Lacks::default()));

    let limits = ["udp length 1", "udp length 2", "udp length 3"].map(|text| (text, Action::Drop));
    let third = ordered(Filter { classes: ClassSet::NONE, ..filter("10.0.0.8/32", &[]) }, &limits);
    rig.commit(2, &[filters[1].clone(), third]);
    until(Lacks::Only([net("10.0.0.8/32")].into()), || rig.lacks().1).await;
    until("udp length 1; udp length 2".to_owned(), || listed(&rig)[0].clone()).await;
}

#[tokio::test]
#[ignore = "needs root and nftables"]
async fn a_rule_whose_only_source_is_trusted_is_installed_in_nftables() {
    floodwall_testkit::Network::enter();
    let mut rig = Rig::start("kind = 'nftables'").await;
    rig.replan(|policy| policy.trusted = vec![net("192.0.2.0/24")].into());
    let blank = Filter { classes: ClassSet::NONE, ..filter(HOST, &[]) };
    rig.install(1, &[ordered(blank, &[("udp src 192.0.2.0/25", Action::Drop)])]).await;
}
