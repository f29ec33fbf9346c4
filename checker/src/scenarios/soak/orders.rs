//! Operators' matches, with random fields and ends.

use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;
use serde_json::json;

use super::clients::Client;
use super::shapes::{ANY_TCP, ANY_UDP};
use crate::customers::around;
use crate::dealings::{Order, Ordered};
use crate::matches::{Flags, Match};
use crate::packet::Packet;
use crate::plan::{Format, TCP, protocol_name};

/// One to three matches. On a `flooded` target they are of the flood's protocol, and miss the flood by its source.
pub(super) fn order(target: IpNet, at: f64, flooded: bool, random: &mut StdRng) -> Order {
    let (mut matches, mut witnesses) = (Vec::new(), Vec::new());
    for _ in 0..random.random_range(1..=3) {
        let shape = if flooded || random.random() { ANY_UDP } else { ANY_TCP };
        let [hit, other] = [(); 2].map(|()| Packet::of(&shape.draw(target.addr(), random), Format::Ipfix));
        let [src_port, dst_port, length] = [hit.src_port, hit.dst_port, hit.length].map(|least| {
            random.random_bool(0.5).then(|| [least, least.saturating_add(random.random_range(0..3) * 50)])
        });
        let src =
            around(hit.src, if hit.src.is_ipv4() { 24 } else { 48 }).filter(|_| flooded || random.random());
        let tcp_flags = (hit.protocol == TCP && random.random()).then(|| Flags::of(hit.flags, 0x16));
        let protocol = protocol_name(hit.protocol).into();
        matches.push(Match { protocol, src, src_port, dst_port, length, tcp_flags, ..Match::default() });

        let edges = |range: Option<[u16; 2]>| {
            range.into_iter().flat_map(|[least, most]| [least - 1, most, most.saturating_add(1)])
        };
        witnesses.extend([
            hit,
            other,
            Packet { src: other.src, ..hit },
            Packet { flags: other.flags, ..hit },
        ]);
        witnesses.extend(edges(src_port).map(|src_port| Packet { src_port, ..hit }));
        witnesses.extend(edges(dst_port).map(|dst_port| Packet { dst_port, ..hit }));
        witnesses.extend(edges(length).map(|length| Packet { length, ..hit }));
    }
    Order { target, matches, at, lasts: random.random_range(15..45), witnesses }
}

/// Gives each order once, at its time, to the controllers in turn.
pub(super) fn give(client: &Client, orders: Vec<Order>) -> Vec<Ordered> {
    let give = |(turn, order): (usize, Order)| {
        client.clock.sleep_until(order.at);
        let body = json!({ "target": order.target, "matches": order.matches, "expires_in_s": order.lasts });
        let asked = client.clock.now();
        let (code, _) = client.call(turn, "POST", "rules", Some(body));
        Ordered { order, during: asked..client.clock.now(), code }
    };
    orders.into_iter().enumerate().map(give).collect()
}
