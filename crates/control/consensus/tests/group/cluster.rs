//! Controllers and their witnesses in a simulated world, replicating a list of numbers.

use std::collections::BTreeMap;
use std::time::Duration;

use floodwall_consensus::{Charter, Consensus, Machine, Unavailable};
use floodwall_fakes::{DiskImage, World, member};
use floodwall_model::{Customers, Plan, Policy, Role};
use floodwall_node::{Disk, Uplink};
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

pub(crate) const WITNESSES: [&str; 3] = ["w0", "w1", "w2"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct List(pub(crate) Vec<u64>);

impl Machine for List {
    type Command = u64;
    type Outcome = ();

    fn apply(&mut self, number: u64) {
        self.0.push(number);
    }
}

pub(crate) struct Cluster {
    pub(crate) world: World,
    pub(crate) controllers: Vec<&'static str>,
    pub(crate) members: BTreeMap<&'static str, Consensus<List>>,
    pub(crate) disks: BTreeMap<&'static str, Disk>,
    charter: Charter,
    tasks: BTreeMap<&'static str, JoinSet<()>>,
}

impl Cluster {
    /// Nothing runs yet.
    pub(crate) fn new(seed: u64, size: usize) -> Self {
        let controllers = ["a", "b", "c", "d", "e"][..size].to_vec();
        let members: Vec<_> = (controllers.iter().map(|name| member(name, Role::Controller, None)))
            .chain(WITNESSES.map(|name| member(name, Role::Aggregator, Some(0))))
            .collect();
        let (customers, policy) = (Customers::from(Vec::new()), Policy::default());
        let plan =
            Plan { version: 0, from: 0, customers, shards: 1, members: members.clone().into(), policy };
        let (world, charter) = (World::new(seed, members), Charter::of(&plan));
        Self {
            world,
            controllers,
            members: BTreeMap::new(),
            disks: BTreeMap::new(),
            charter,
            tasks: BTreeMap::new(),
        }
    }

    /// Everything runs, and there is a leader.
    pub(crate) async fn running(size: usize) -> Self {
        let mut cluster = Self::new(1, size);
        cluster.start_all().await;
        cluster.leader().await;
        cluster
    }

    pub(crate) async fn start_all(&mut self) {
        for name in WITNESSES.into_iter().chain(self.controllers.clone()) {
            if !self.tasks.contains_key(name) {
                self.start(name).await;
            }
        }
    }

    pub(crate) async fn start(&mut self, name: &'static str) {
        self.kill(name);
        let mut env = self.world.env(name);
        env.disk = env.disk.with_converter(crate::inheriting::CONVERTER);
        let tasks = self.tasks.entry(name).or_default();
        if WITNESSES.contains(&name) {
            // It never gets a plan, and witnesses all the same.
            tasks.spawn(async { drop(Uplink::start(env).await) });
            return;
        }
        let (member, run) = Consensus::open(&mut env, self.charter.clone()).await.unwrap();
        self.members.insert(name, member.clone());
        self.disks.insert(name, env.disk.clone());
        tasks.spawn(async { panic!("{}", run.await) });
        tasks.spawn(async move {
            loop {
                member.handle_event(&env.inbox.recv().await);
            }
        });
    }

    pub(crate) fn kill(&mut self, name: &str) {
        self.assert_nothing_stopped();
        self.world.crash(name);
        self.tasks.remove(name);
        self.members.remove(name);
    }

    pub(crate) async fn start_from(&mut self, name: &'static str, image: DiskImage) {
        self.kill(name);
        self.world.restore_disk(name, image);
        self.start(name).await;
    }

    /// Stops every node, gives `a` a backup and the other members empty disks, declares the restore, and starts them all.
    pub(crate) async fn restore(&mut self, backup: DiskImage) {
        self.stop_all();
        self.controllers.iter().for_each(|name| self.world.restore_disk(name, DiskImage::default()));
        self.world.restore_disk("a", backup);
        self.world.declare_restore(None);
        self.start_all().await;
    }

    pub(crate) fn stop_all(&mut self) {
        WITNESSES.into_iter().chain(self.controllers.clone()).for_each(|name| self.kill(name));
    }

    pub(crate) fn assert_nothing_stopped(&mut self) {
        for (name, tasks) in &mut self.tasks {
            assert!(tasks.try_join_next().is_none(), "{name} stopped");
        }
    }

    /// Waits for a member that leads and has a majority.
    pub(crate) async fn leader(&self) -> &'static str {
        let give_up = Instant::now() + Duration::from_secs(10);
        loop {
            let leads = |(name, member): &(&&str, &Consensus<List>)| {
                member.standing().borrow().leadership.is_some() && member.leader().as_deref() == Some(name)
            };
            if let Some((name, _)) = self.members.iter().find(leads) {
                return name;
            }
            assert!(Instant::now() < give_up, "no leader");
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// The leader, and then the others.
    pub(crate) async fn roles<const N: usize>(&self) -> [&'static str; N] {
        let leader = self.leader().await;
        let mut names = self.controllers.clone();
        names.sort_by_key(|name| *name != leader);
        names.try_into().unwrap()
    }

    pub(crate) async fn push(&self, through: &str, number: u64) -> Result<(), Unavailable> {
        self.members[through].propose(|| number).await
    }

    pub(crate) async fn read(&self, through: &str) -> Result<Vec<u64>, Unavailable> {
        read(&self.members[through]).await
    }

    /// Reads as soon as a member answers.
    pub(crate) async fn read_soon(&self, through: &str) -> Vec<u64> {
        for _ in 0..3 {
            if let Ok(list) = self.read(through).await {
                return list;
            }
        }
        panic!("{through} does not answer");
    }

    /// For a minute, no running member leads or answers.
    pub(crate) async fn assert_all_wait(&self) {
        let until = Instant::now() + Duration::from_secs(60);
        while Instant::now() < until {
            for (name, member) in &self.members {
                assert!(read(member).await.is_err(), "{name} answered");
                assert_eq!(member.leader(), None);
            }
        }
    }
}

pub(crate) async fn read(member: &Consensus<List>) -> Result<Vec<u64>, Unavailable> {
    member.barrier().await?;
    Ok(member.state().borrow().0.clone())
}
