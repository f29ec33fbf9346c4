//! A full edge, whose provisional filters are committed in another order than they came in, or under covers.

use super::*;
use crate::edge::UNCOMMITTED;

const BOTH: [Class; 2] = [Class::Udp, Class::Gre];

fn inside(bench: &Bench, range: IpNet) -> Vec<Arc<Filter>> {
    bench.filters.values().filter(|it| range.contains(&it.target)).cloned().collect()
}

fn is_provisional(filter: &Filter) -> bool {
    filter.seniority.grants[0].version > UNCOMMITTED
}

/// The ledger knows nothing of the turns of provisional filters.
fn commit(bench: &mut Bench, target: IpNet) {
    let members = inside(bench, target);
    members.iter().for_each(|it| _ = bench.filters.remove(&it.target));
    let new = bench.put(Filter { except: Vec::new(), ..filter(target, &BOTH) });
    members.iter().filter(|it| !is_provisional(it)).for_each(|it| seniority::inherit(new, it));
}

#[tokio::test]
async fn a_covers_protocols_share_one_route_only_where_a_pace_is_stated_and_lists_are_taken() {
    let (cover, host) = (net("10.1.0.0/24"), net("10.1.1.1/32"));
    let paced = "routes_per_second = 250\nflowspec.single_protocols";
    for (settings, routes) in
        [("flowspec = {}".into(), 6), (format!("{paced} = false"), 4), (format!("{paced} = true"), 6)]
    {
        let mut bench = Bench::new(20);
        bench.settings = toml::from_str(&format!("api = '127.0.0.1:1'\n{settings}")).unwrap();
        for target in [cover, host] {
            bench
                .put(Filter { except: Vec::new(), ..filter(target, &[Class::Udp, Class::Gre, Class::Icmp]) });
        }
        let mut speaker = Speaker::new(bench.settings.clone());
        speaker.compile(&bench.filters, bench.terms());
        let reckoned: usize = bench.filters.values().map(|it| reckon_routes(it, &bench.settings)).sum();
        assert_eq!((speaker.wanted.len(), reckoned), (routes, routes), "{settings}");
        let router = Router::new(&speaker.wanted);
        let is_dropped =
            |number: &u8| router.verdict_with(*number, Packet::to("10.1.0.9")) == Verdict::Allow(0);
        assert!((0..=u8::MAX).filter(is_dropped).eq([1, 17, 47]));
        assert!(speaker.wanted.keys().all(|key| key.selectors(false).is_some()), "a restart reads them back");
    }
}

#[tokio::test]
async fn no_flood_that_a_router_drops_passes_again_whatever_the_order_of_commits_and_covers() {
    let hosts = Vec::from_iter((0..32).map(|last| Packet::to(&format!("10.1.0.{last}"))));
    let floods =
        hosts.iter().flat_map(|udp| [*udp, Packet { protocol: Protocol::Gre, ..*udp }]).collect_vec();
    let mut short = 0;
    for seed in 0..100 {
        let (mut bench, dice) = (Bench::new(20), &mut Dice(seed));
        bench.trusted.extend((seed % 4 == 0).then(|| net("198.51.100.0/24")));
        let (mut speaker, mut dropped) = (Speaker::new(bench.settings.clone()), BTreeSet::new());
        for step in 1..60 {
            let host = IpNet::from(dice.pick(&hosts).dst);
            let range = IpNet::new(host.addr(), dice.pick(&[29, 30, 31])).unwrap().trunc();
            let own = bench.filters.values().find(|it| it.target.contains(&host)).cloned();
            match (own, dice.below(6)) {
                (None, 0 | 1) => commit(&mut bench, host),
                (None, _) => {
                    let mut new = filter(host, &BOTH);
                    seniority::begin(&mut new, [], UNCOMMITTED + step, false);
                    bench.filters.insert(host, new.into());
                }
                (Some(_), 0) if inside(&bench, range).len() > 1 => commit(&mut bench, range),
                (Some(own), _) if is_provisional(&own) => commit(&mut bench, host),
                (Some(own), 1) => bench.enlarge(own.target),
                (Some(_), _) => {}
            }
            if dice.below(8) == 0 {
                let wanted = speaker.wanted;
                speaker = Speaker { wanted, ..Speaker::new(bench.settings.clone()) };
            }
            speaker.held = speaker.wanted.clone();
            speaker.compile(&bench.filters, bench.terms());
            short += usize::from(!speaker.fitted.waiting.is_empty());
            let router = Router::new(&speaker.wanted);
            let now = floods.iter().positions(|it| router.verdict(*it) == Verdict::Allow(0)).collect();
            assert!(dropped.is_subset(&now), "seed {seed}, step {step}");
            dropped = now;
        }
    }
    assert!(short > 2000, "{short}");
}
