//! Draws a siege whose floods pause for longer than a minute, and for less than their rows' holds.

use std::net::Ipv4Addr;

use floodwall_model::{Class, Plan};
use ipnet::IpNet;
use rand::Rng;
use rand::rngs::StdRng;

use super::{HOST_PPS, ROUTERS, SCENES, Script, Stream, Trouble, at, row, troubles};
use crate::script::pick;

const END: f64 = 320.0;

impl Script {
    pub(crate) fn draw_pulsed(rng: &mut StdRng) -> Self {
        let usual = Self::draw(rng);
        let stream = |scene, class, pps, times| Stream {
            hosts: vec![Ipv4Addr::new(198, 18, scene, 2)],
            class,
            routers: (0..ROUTERS).collect(),
            pps,
            times,
        };
        let (mut rows, mut streams) = (Vec::new(), Vec::new());
        for scene in 0..SCENES {
            let (prefix, hold) =
                (IpNet::new_assert([198, 18, scene, 0].into(), 24), rng.random_range(75..=90));
            let mut own = row(pick(rng, &["acme", "bolt"]), prefix, [HOST_PPS, 1e8, 1e8]);
            own.limits.change_extras(|extras| extras.hold_s = Some(hold));
            rows.push(own);
            streams.push(stream(scene, Class::Tcp, 0.2 * HOST_PPS, at(0.0)..at(END)));
            let mut start = rng.random_range(14.0..18.0);
            for _ in 0..3 {
                let end = start + rng.random_range(6.0..8.0);
                streams.push(stream(
                    scene,
                    Class::Udp,
                    rng.random_range(2.2..4.0) * HOST_PPS,
                    at(start)..at(end),
                ));
                start = end + rng.random_range(68.0..f64::from(hold) - 2.0);
            }
        }
        // Faults come in the first pause, and then around the second pulse.
        let mut all = troubles(rng, &usual.plan.members);
        let (start, controller) =
            (rng.random_range(85.0..120.0), format!("controller-{}", rng.random_range(0..3)));
        all.push((
            at(start)..at(start + 15.0),
            pick(rng, &[Trouble::Down, Trouble::CutOff])(controller.into()),
        ));
        let plan = Plan { customers: rows.into(), ..usual.plan.clone() };
        Self { plan, streams, troubles: all, orders: Vec::new(), end: at(END), ..usual }
    }
}
