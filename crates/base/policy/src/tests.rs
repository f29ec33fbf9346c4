use floodwall_model::Limits;
use proptest::prelude::*;

use super::*;

fn net(text: &str) -> IpNet {
    text.parse().unwrap()
}

/// One customer's /16, around other customers' rows.
fn plan(inner: impl IntoIterator<Item = IpNet>, never_block: Vec<IpNet>) -> Plan {
    let row = |prefix: IpNet| Row {
        customer: prefix.to_string(),
        prefix,
        limits: Limits::NONE,
        action: Action::Drop,
        alert_only: false,
        by_protocol: false,
        escalation: Escalation::NONE,
    };
    let customers = Vec::from_iter(inner.into_iter().chain([net("10.0.0.0/16")]).map(row)).into();
    let policy = Policy { never_block: never_block.into(), ..Policy::default() };
    Plan { version: 1, from: 0, customers, shards: 1, members: Default::default(), policy }
}

#[test]
fn a_target_with_many_inner_rows_is_gone_through_once_for_each_never_block_list() {
    let mut plan = plan(net("10.0.0.0/17").subnets(28).unwrap(), Vec::new());
    let except = |plan: &Plan| permit(plan, net("10.0.0.0/16")).map(|permit| permit.except);
    assert!(Arc::ptr_eq(&except(&plan).unwrap(), &except(&plan).unwrap()));
    plan.policy.never_block.push(net("10.0.128.0/17"));
    assert_eq!(except(&plan), Err(Forbidden::Spared));
}

fn small() -> impl Strategy<Value = IpNet> {
    (0..64u8, 26..=32u8).prop_map(|(last, length)| IpNet::new_assert([10, 0, 0, last].into(), length).trunc())
}

proptest! {
    #[test]
    fn a_permit_leaves_exactly_the_addresses_that_no_range_holds(
        mut never_block in prop::collection::vec(small(), 0..6),
        target in small(),
    ) {
        never_block.extend(["9.0.0.0/8", "11.0.0.0/8", "::/0"].map(net));
        let is_free = |host: &IpNet| !never_block.iter().any(|range| range.contains(host));
        let free = IpNet::aggregate(&target.subnets(32).unwrap().filter(is_free).collect());
        prop_assert_eq!(&remainder(target, &never_block), &free);
        let plan = plan([], never_block);
        let left = permit(&plan, target).map(|permit| remainder(target, &permit.except));
        prop_assert_eq!(left, if free.is_empty() { Err(Forbidden::Spared) } else { Ok(free) });
    }
}

#[test]
fn a_rule_spares_another_customers_row_but_not_its_own_customers_inside_that() {
    let mut plan = plan(["10.0.0.0/23", "10.0.1.0/25", "10.0.1.0/26"].map(net), Vec::new());
    let own = Row { prefix: net("10.0.1.0/25"), ..plan.customers.rows()[0].clone() };
    plan.change_rows([(own.prefix, Some(own))].into_iter().collect());
    let except = permit(&plan, net("10.0.0.0/16")).unwrap().except;
    assert_eq!(*except, ["10.0.0.0/24", "10.0.1.0/26", "10.0.1.128/25"].map(net));
}
