//! Faults come in rounds. A round harms at most one controller, one replica of each shard, one collector and
//! one enforcer, so every majority stands and every deadline holds throughout.

use anyhow::Result;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::cluster::Disk;
use crate::run::{Run, Setting};

#[derive(Clone, Copy, PartialEq, Debug)]
pub(crate) enum Trouble {
    Restart(Disk),
    Pause,
    Cut { sending: bool, receiving: bool },
    ClockStep(i64),
}

pub(super) fn harm(run: &mut Run, setting: &Setting, end: f64) -> Result<()> {
    let mut random = StdRng::seed_from_u64(!setting.seed);
    let shards = (0..setting.soak.load.shards).map(|shard| format!("aggregator-{shard}-"));
    let roles = ["controller", "collector", "enforcer"].map(String::from);
    let groups: Vec<Vec<String>> = shards.chain(roles).map(|prefix| run.cluster.names(&prefix)).collect();
    for name in run.at(3.0).cluster.names("") {
        run.cluster.copy_disk(&name)?;
    }
    let mut time = 10.0;
    while time + 10.0 < end {
        let mut round = Vec::new();
        for group in &groups {
            if random.random_bool(0.5) {
                round.extend(group.choose(&mut random).map(|name| (name, trouble(&mut random))));
            }
        }
        for &(name, trouble) in &round {
            time += random.random_range(0.0..0.5);
            begin(run.at(time), name, trouble)?;
        }
        time += random.random_range(0.0..7.0);
        for &(name, trouble) in &round {
            time += random.random_range(0.0..0.5);
            undo(run.at(time), name, trouble)?;
        }
        round.iter().for_each(|(name, _)| run.comes_back(name));
        time = run.clock.now().max(time) + random.random_range(4.0..12.0);
    }
    Ok(())
}

pub(crate) fn trouble(random: &mut StdRng) -> Trouble {
    match random.random_range(0..8) {
        0 => Trouble::Restart(Disk::Own),
        1 => Trouble::Restart(Disk::Old),
        2 => Trouble::Restart(Disk::Empty),
        3 => Trouble::Pause,
        4 => Trouble::Cut { sending: true, receiving: true },
        5 => Trouble::Cut { sending: true, receiving: false },
        6 => Trouble::Cut { sending: false, receiving: true },
        _ => Trouble::ClockStep(random.random_range(-100_000..100_000)),
    }
}

fn begin(run: &mut Run, name: &str, trouble: Trouble) -> Result<()> {
    match trouble {
        Trouble::Restart(_) => run.kill(name),
        Trouble::Pause => run.pause(name),
        Trouble::Cut { sending, receiving } => run.cut(name, sending.then_some(""), receiving.then_some("")),
        Trouble::ClockStep(error_ms) => {
            println!("{:8.2} {name}: its clock steps by {error_ms} ms", run.clock.now());
            run.cluster.skew(name, error_ms)
        }
    }
}

fn undo(run: &mut Run, name: &str, trouble: Trouble) -> Result<()> {
    match trouble {
        Trouble::Restart(disk) => run.restart(name, disk),
        Trouble::Pause => run.resume(name),
        Trouble::Cut { .. } => run.heal(name),
        Trouble::ClockStep(_) => run.cluster.skew(name, 0),
    }
}
