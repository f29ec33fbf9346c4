//! Plans that reach a collector through the replicas.

use floodwall_fakes::{World, member};
use floodwall_keys::signing::Signer;
use floodwall_model::{Member, Plans, Role};
use floodwall_node::Event;
use floodwall_node::seam::{Steps, encode_plan};
use floodwall_wire::Message;
use floodwall_wire::link::{FromController, PlanId, Voucher};

use crate::{COLLECTOR, CONTROLLERS, Cluster, members, plan, wait_ms};

const REPLICAS: [&str; 3] = ["replica-a", "replica-b", "replica-c"];

fn all() -> Vec<Member> {
    [members(), REPLICAS.map(|name| member(name, Role::Aggregator, Some(0))).into()].concat()
}

impl Cluster {
    fn publish(&self, controllers: &[&str], version: u64) {
        for controller in controllers {
            let plans = Plans::new(plan(version, 0, all()));
            self.order(controller, |downlink| downlink.publish_plans(plans));
        }
    }

    fn cut_off(&self, nodes: &[&str], controllers: &[&str]) {
        for node in nodes {
            for controller in controllers {
                self.world.cut(node, controller);
                self.world.cut(controller, node);
            }
        }
    }

    fn collectors_plan(&self) -> u64 {
        self.seen(COLLECTOR).plans.unwrap().newest().version
    }
}

/// Every node has plan 2.
async fn cluster() -> Cluster {
    let mut cluster = Cluster { world: World::new(1, all()), nodes: Default::default() };
    cluster.start(&CONTROLLERS);
    cluster.publish(&CONTROLLERS, 2);
    wait_ms(100).await;
    cluster.start(&REPLICAS);
    cluster.start(&[COLLECTOR]);
    wait_ms(3000).await;
    assert_eq!(cluster.collectors_plan(), 2);
    cluster
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_hears_no_controller_with_the_newest_plan_gets_it_from_two_replicas() {
    for unheard in [&CONTROLLERS[..], &CONTROLLERS[..2]] {
        let mut cluster = cluster().await;
        cluster.crash(REPLICAS[0]);
        cluster.cut_off(&[COLLECTOR], unheard);
        cluster.publish(unheard, 3);
        wait_ms(500).await;
        assert_eq!(cluster.collectors_plan(), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_collector_whose_request_reaches_no_controller_has_the_plan_before_a_reload_takes_effect() {
    let cluster = cluster().await;
    CONTROLLERS.iter().for_each(|controller| cluster.world.cut(COLLECTOR, controller));
    cluster.publish(&CONTROLLERS, 3);
    wait_ms(5000).await;
    assert_eq!(cluster.collectors_plan(), 3);
}

#[tokio::test(start_paused = true)]
async fn one_replicas_word_changes_no_plan() {
    let mut cluster = cluster().await;
    cluster.crash(REPLICAS[2]);
    let mut breached = cluster.world.env(REPLICAS[2]);
    let real = loop {
        if let Event::Message(_, Message::FromController(FromController::Voucher(it))) =
            breached.inbox.recv().await
        {
            break it;
        }
    };
    cluster.cut_off(&[COLLECTOR], &CONTROLLERS);
    let (forged, own) = (plan(3, 0, all()), Signer::new([7; 32]));
    let (id, step) = (PlanId { version: 3, digest: forged.digest() }, encode_plan(&forged));
    let hash = floodwall_keys::sha256(&step);
    let (offer, root) = (vec![id; 2], floodwall_keys::sha256(&hash));
    let bytes = Steps { until: id, steps: vec![step.into()], hashes: vec![hash] }.encode();
    let signature = own.sign(&postcard::to_stdvec(&(&offer, root)).unwrap());
    wait_ms(3000).await;
    for (key, signature) in [(own.public_key(), signature), (real.key, real.signature)] {
        let voucher = FromController::Voucher(Voucher { offer: offer.clone(), root, key, signature });
        for message in [voucher, FromController::Offer(offer.clone(), 0), FromController::Plan(bytes.clone())]
        {
            assert!(breached.net.send(COLLECTOR, &Message::FromController(message)));
            wait_ms(500).await;
        }
    }
    wait_ms(20_000).await;
    assert_eq!(cluster.collectors_plan(), 2);
}

#[tokio::test(start_paused = true)]
async fn two_replicas_need_no_signature() {
    let mut cluster = cluster().await;
    cluster.crash(REPLICAS[0]);
    cluster.cut_off(&[COLLECTOR], &CONTROLLERS);
    cluster.start(&CONTROLLERS);
    cluster.publish(&CONTROLLERS, 3);
    wait_ms(3000).await;
    assert_eq!(cluster.collectors_plan(), 3);
}

#[tokio::test(start_paused = true)]
async fn replicas_do_not_pass_on_a_plan_that_a_restore_has_abandoned() {
    let mut cluster = cluster().await;
    cluster.publish(&CONTROLLERS, 9);
    wait_ms(500).await;
    cluster.start(&CONTROLLERS);
    cluster.publish(&CONTROLLERS, 2);
    wait_ms(3000).await;
    cluster.start(&[COLLECTOR]);
    wait_ms(3000).await;
    assert_eq!(cluster.seen(REPLICAS[0]).plans.unwrap().newest().version, 9);
    assert_eq!(cluster.collectors_plan(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_reaches_one_replica_and_no_controller_gets_a_new_plan() {
    let mut cluster = cluster().await;
    REPLICAS[..2].iter().for_each(|name| cluster.crash(name));
    cluster.cut_off(&[COLLECTOR], &CONTROLLERS);
    cluster.publish(&CONTROLLERS, 3);
    wait_ms(500).await;
    assert_eq!(cluster.collectors_plan(), 3, "it has missed the plan");
}

#[tokio::test(start_paused = true)]
async fn a_collector_that_reaches_one_replica_gets_a_plan_from_restarted_controllers() {
    let mut cluster = cluster().await;
    REPLICAS[..2].iter().for_each(|name| cluster.crash(name));
    cluster.cut_off(&[COLLECTOR], &CONTROLLERS);
    cluster.start(&CONTROLLERS);
    cluster.publish(&CONTROLLERS, 3);
    wait_ms(20_000).await;
    assert_eq!(cluster.seen(REPLICAS[2]).plans.unwrap().newest().version, 3);
    assert_eq!(cluster.collectors_plan(), 3, "it has missed the plan");
}
