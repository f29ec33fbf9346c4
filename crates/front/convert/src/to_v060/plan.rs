//! Plans.

use crate::v060::model::routers::{Router, Settings};
use crate::v060::model::{Limits, Member, Plan, Policy, Row};

use crate::frozen;
use crate::unchanged::same;

pub(crate) fn plan(old: &frozen::Plan) -> Plan {
    let mut plan = as_in_files(old);
    let places = old.customers.places.iter().filter(|(row, _)| old.customers.find(**row).is_some());
    plan.move_rows(places.map(|(_, place)| same(place)));
    plan
}

/// Without the places that the controllers chose for its rows.
pub(crate) fn as_in_files(old: &frozen::Plan) -> Plan {
    let policy = &old.policy;
    Plan {
        version: old.version,
        from: old.from,
        customers: old.customers.rows().iter().map(row).collect::<Vec<_>>().into(),
        shards: old.shards,
        members: old.members.iter().map(member).collect(),
        policy: Policy {
            never_block: policy.never_block.clone(),
            trusted: policy.trusted.clone(),
            alert_only: policy.alert_only,
            budget: policy.budget,
            widest_v4: policy.widest_v4,
            widest_v6: policy.widest_v6,
            retention_days: policy.retention_days,
            unlisted: None,
            exporters: Settings {
                allowed: policy.exporters.allowed.clone(),
                routers: policy.exporters.routers.iter().map(router).collect(),
            },
        },
    }
}

fn row(old: &frozen::Row) -> Row {
    Row {
        customer: old.customer.clone(),
        prefix: old.prefix,
        limits: Limits {
            host: same(&old.limits.host),
            subnet: same(&old.limits.subnet),
            prefix: same(&old.limits.prefix),
            by_class: same(&old.limits.by_class),
            built_in: same(&old.limits.built_in),
            extras: None,
        },
        action: same(&old.action),
        alert_only: old.alert_only,
        by_protocol: false,
        escalation: same(&old.escalation),
    }
}

fn member(old: &frozen::Member) -> Member {
    Member {
        name: old.name.clone(),
        role: same(&old.role),
        peer: old.peer.clone(),
        http: old.http.clone(),
        shard: old.shard,
        key_generation: old.key_generation,
        edge: None,
    }
}

fn router(old: &frozen::Router) -> Router {
    Router {
        sampling_rate: old.sampling_rate,
        path_delay_ms: old.path_delay_ms,
        active_timeout_s: old.active_timeout_s,
        external_interfaces: old.external_interfaces.clone(),
        count_egress: old.count_egress,
        retired: old.flags & 1 != 0,
        no_sequence: old.flags & 2 != 0,
        ..Router::new(old.address)
    }
}
