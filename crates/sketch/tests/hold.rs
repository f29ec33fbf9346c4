//! What a sketcher keeps back, against exact counting.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use floodwall_model::*;
use floodwall_sketch::{Block, LIMIT_SHARE, Sample, Sketcher};
use ipnet::IpNet;
use proptest::prelude::*;

fn sketcher(host_leeway: u64, subnet_leeway: u64) -> Sketcher {
    let limit = |leeway: u64| Limit { pps: leeway.saturating_mul(LIMIT_SHARE), bps: u64::MAX };
    let (host, subnet, prefix) = (limit(host_leeway), limit(subnet_leeway), limit(u64::MAX));
    let row = |net: &str| Row {
        customer: "acme".into(),
        prefix: net.parse().unwrap(),
        limits: Limits { host, subnet, prefix, ..Limits::NONE },
        action: Action::Drop,
        alert_only: false,
        escalation: Default::default(),
    };
    let customers = vec![row("10.0.0.0/8"), row("2001:db8::/32")].into();
    let plan =
        Plan { version: 1, from: 0, customers, shards: 1, members: Vec::new(), policy: Policy::default() };
    Sketcher::new(Plans::new(plan.into()))
}

fn sample(dst: IpAddr, rate: u32) -> Sample {
    let (start, end) = (Time(500), Time(500));
    Sample {
        dst,
        class: Class::Udp,
        treatment: floodwall_sketch::Treatment::Evidence,
        protocol_unknown: false,
        is_rest: false,
        start,
        end,
        packets: 1,
        bytes: 100,
        rate,
    }
}

/// The packets that the aggregators have not been told of, by host and by subnet.
#[derive(Default)]
struct Hidden {
    hosts: BTreeMap<IpAddr, u64>,
    subnets: BTreeMap<IpNet, u64>,
    floor: u64,
    total: u64,
}

impl Hidden {
    fn add(&mut self, sketcher: &mut Sketcher, dst: IpAddr, rate: u32) {
        sketcher.add(&sample(dst, rate));
        *self.hosts.entry(dst).or_default() += u64::from(rate);
        *self.subnets.entry(subnet_of(dst)).or_default() += u64::from(rate);
        self.total += u64::from(rate);
    }

    fn learn(&mut self, blocks: Vec<(ShardId, Block)>) {
        for (_, block) in blocks {
            self.floor += block.floor.packets;
            let told = block.decode(|entry| {
                *self.subnets.get_mut(&subnet_of(entry.address)).unwrap() -= entry.tally.count.packets;
                if entry.listed {
                    *self.hosts.get_mut(&entry.address).unwrap() -= entry.tally.count.packets;
                }
            });
            assert_eq!(told, Ok(()));
        }
    }

    fn check_released(&self) {
        assert!(self.subnets.values().all(|packets| *packets == 0));
        assert!(self.hosts.values().all(|packets| *packets <= self.floor) && self.floor <= self.total / 2500);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    /// With many rates, their slots run out while pieces are held.
    #[test]
    fn no_host_or_subnet_is_ever_short_of_more_than_its_leeway(
        ticks in prop::collection::vec(prop::collection::vec((any::<bool>(), 0..40u32, 0..60u32, any::<u32>()), 0..900), 1..12),
        rates in prop_oneof![Just(1u32), 2..40u32],
        (host_leeway, subnet_leeway) in (1..400u64, 1..4000u64),
    ) {
        let (mut sketcher, mut hidden) = (sketcher(host_leeway, subnet_leeway), Hidden::default());
        for samples in ticks {
            for (is_v4, subnet, host, rate) in samples {
                let v6 = Ipv6Addr::new(0x2001, 0xdb8, subnet as u16, 0, 0, 0, 0, host as u16);
                let dst = if is_v4 { IpAddr::from([10, 0, subnet as u8, host as u8]) } else { v6.into() };
                hidden.add(&mut sketcher, dst, 1 + rate % rates);
            }
            hidden.learn(sketcher.take(-1));
            prop_assert!(hidden.hosts.values().all(|packets| *packets <= host_leeway));
            prop_assert!(hidden.subnets.values().all(|packets| *packets <= subnet_leeway));
        }
        hidden.learn(sketcher.take(0));
        hidden.check_released();
    }
}

#[test]
fn a_hold_that_fills_up_is_released_early_and_its_floors_still_add_up_within_the_bound() {
    let (mut sketcher, mut hidden) = (sketcher(1 << 20, 1 << 20), Hidden::default());
    for number in 0..700_000u32 {
        hidden.add(&mut sketcher, Ipv4Addr::from_bits(0x0a00_0000 + number % 5000).into(), 1);
    }
    hidden.learn(sketcher.take(-1));
    let waiting: u64 = hidden.subnets.values().sum();
    assert!((1..300_000).contains(&waiting) && hidden.floor > 0, "{waiting}");
    hidden.learn(sketcher.take(0));
    hidden.check_released();
}
