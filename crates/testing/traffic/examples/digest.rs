//! Plays 20 s of a quarter of the carrier's routers with no sockets, and prints a digest of the datagrams, the drops and the cost.
//!
//! A change that only makes the generator cheaper must leave the digest as it is.

use std::hash::{BuildHasher, Hasher};
use std::sync::Arc;
use std::time::Instant;

use floodwall_model::{Protocol, Selector, Time, Volume};
use floodwall_traffic::{Block, Generator, Scenario, World};

fn main() {
    let mut scenario = Scenario::parse(include_str!("../../../../scenarios/carrier.toml")).unwrap();
    scenario.floods.iter_mut().for_each(|floods| floods.start_within /= 9.0);
    scenario.seconds = 20;
    let (world, start) = (Arc::new(World::new(scenario).unwrap()), Time(1_800_000_000_000));
    let mut generator = Generator::new(world.clone(), start, 0..100);
    let blocks = world.floods().iter().filter(|flood| !flood.is_innocent()).map(|flood| Block {
        target: flood.target,
        except: Vec::new(),
        matched: vec![(
            start.plus_ms(flood.start_ms + 500),
            Protocol::ALL.into_iter().filter(|it| flood.carries(*it)).map(Selector::whole).collect(),
        )],
    });
    generator.set_blocks(Arc::new(blocks.collect()));
    let (mut digest, mut dropped) = (foldhash::fast::FixedState::default().build_hasher(), Volume::ZERO);
    let (began, mut datagrams) = (Instant::now(), 0);
    for tick in 0..5200 {
        generator.tick(start.plus_ms(4 * tick), |datagram| {
            digest.write(datagram.bytes);
            datagrams += 1;
        });
        if tick % 5 == 0 {
            dropped += generator.take_drops().into_values().sum();
        }
    }
    let records = generator.take_truth().exported().records;
    let each_ns = began.elapsed().as_nanos() / u128::from(records);
    println!(
        "{:x}: {records} records in {datagrams} datagrams, {dropped:?} dropped; {each_ns} ns a record",
        digest.finish()
    );
}
