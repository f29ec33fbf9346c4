//! Three replicas on a network that loses, repeats and reorders, with restarts and one unreliable disk.

use floodwall_wire::minutes::Merit;
use floodwall_wire::routing::{Routing, Versions};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const NAMES: [&str; 3] = ["a", "b", "c"];

struct Node {
    agreement: Agreement,
    voter: Voter,
    /// Every state that its disk has had, the present one last.
    disks: Vec<Option<Vote>>,
}

struct Shard {
    nodes: Vec<Node>,
    flying: Vec<(usize, usize, Step)>,
    chosen: BTreeSet<Bytes>,
    lives: Life,
    now: Instant,
}

fn candidate(packets: u64) -> Candidate {
    Candidate {
        merit: Merit { packets, ..Merit::default() },
        routing: Routing::default(),
        value: packets.to_string().into(),
    }
}

impl Shard {
    /// Each replica has a candidate with so many packets.
    fn new(packets: [u64; 3]) -> Self {
        let node = |(turn, packets): (u32, u64)| {
            let mut agreement = Agreement::default();
            agreement.offer(candidate(packets));
            Node {
                agreement,
                voter: Voter {
                    life: turn.into(),
                    turn,
                    remembers: true,
                    vouches_for: None,
                    unsettled: false,
                    is_ripe: true,
                },
                disks: vec![None],
            }
        };
        let nodes = (0..).zip(packets).map(node).collect();
        Self { nodes, flying: Vec::new(), chosen: BTreeSet::new(), lives: 3, now: Instant(0) }
    }

    fn act(&mut self, at: usize, actions: Vec<Action>) {
        let place = |name: &NodeName| NAMES.iter().position(|other| **other == **name).unwrap();
        for action in actions {
            match action {
                // A replica's own promise is made at once, as in the keeper.
                Action::Broadcast(step) => {
                    self.flying.extend((0..3).filter(|to| *to != at).map(|to| (at, to, step.clone())));
                    self.deliver((at, at, step));
                }
                Action::Send(to, step) if place(&to) == at => self.deliver((at, at, step)),
                Action::Send(to, step) => self.flying.push((at, place(&to), step)),
                Action::Sync(vote) => {
                    let accepted = Action::Broadcast(Step::Accepted(vote.ballot));
                    self.nodes[at].disks.push(Some(vote));
                    self.act(at, vec![accepted]);
                }
                Action::Chosen(value) => drop(self.chosen.insert(value)),
            }
        }
    }

    fn deliver(&mut self, (from, to, step): (usize, usize, Step)) {
        let node = &mut self.nodes[to];
        let actions = node.agreement.handle(&NAMES[from].into(), step, &node.voter, self.now);
        self.act(to, actions);
    }

    fn poll(&mut self, at: usize) {
        let node = &mut self.nodes[at];
        let actions = node.agreement.poll(&node.voter, self.now, Time(self.now.0 / 1000));
        self.act(at, actions);
    }

    /// Restarts a replica on the disk that it had at some time, with a new candidate.
    fn restart(&mut self, at: usize, disk: usize, packets: u64) {
        let node = &mut self.nodes[at];
        let vote = node.disks[disk].clone();
        node.disks.push(vote.clone());
        node.agreement = vote.map_or_else(Agreement::default, Agreement::resume);
        node.agreement.offer(candidate(packets));
        self.lives += 1;
        (node.voter.life, node.voter.remembers) = (self.lives, false);
    }

    /// Runs for a while with a sound network among `reachable`.
    fn run(&mut self, reachable: &[usize], seconds: u64) {
        for _ in 0..seconds * 4 {
            self.now = self.now + Duration::from_millis(250);
            reachable.iter().for_each(|at| self.poll(*at));
            while let Some(message) = self.flying.pop() {
                if reachable.contains(&message.0) && reachable.contains(&message.1) {
                    self.deliver(message);
                }
            }
        }
    }

    fn chosen(&self) -> Vec<&[u8]> {
        self.chosen.iter().map(|value| &**value).collect()
    }
}

#[test]
fn the_most_complete_candidate_wins_whoever_proposes() {
    let mut shard = Shard::new([5, 7, 9]);
    shard.run(&[0, 1, 2], 5);
    assert_eq!(shard.chosen(), [b"9"]);
}

#[test]
fn a_candidate_from_before_rows_moved_loses_however_much_it_has() {
    let mut shard = Shard::new([0, 0, 0]);
    for (node, (packets, version)) in shard.nodes.iter_mut().zip([(5, 2), (7, 2), (9, 1)]) {
        let routing = Routing::of_window(0, Versions { oldest: version, newest: version });
        node.agreement.offer(Candidate { routing, ..candidate(packets) });
    }
    shard.run(&[0, 1, 2], 5);
    assert_eq!(shard.chosen(), [b"7"]);
}

#[test]
fn the_last_two_replicas_save_within_ten_seconds() {
    let mut shard = Shard::new([9, 7, 5]);
    shard.run(&[1, 2], 10);
    assert_eq!(shard.chosen(), [b"7"]);
}

#[test]
fn a_replica_with_open_windows_holds_the_others_back() {
    let mut shard = Shard::new([5, 5, 0]);
    shard.nodes[2].agreement = Agreement::default();
    shard.nodes[2].voter.unsettled = true;
    shard.run(&[0, 1, 2], 30);
    assert!(shard.chosen.is_empty());
    shard.nodes[2].agreement.offer(candidate(9));
    shard.run(&[0, 1, 2], 10);
    assert_eq!(shard.chosen(), [b"9"]);
}

#[test]
fn an_unripe_candidate_is_not_proposed_and_holds_no_ripe_one_back() {
    let mut shard = Shard::new([0, 0, 0]);
    shard.nodes.iter_mut().for_each(|node| node.voter.is_ripe = false);
    shard.run(&[0, 1, 2], 60);
    assert!(shard.chosen.is_empty());
    shard.nodes[2].agreement.offer(candidate(9));
    shard.nodes[2].voter.is_ripe = true;
    shard.run(&[0, 1, 2], 5);
    assert_eq!(shard.chosen(), [b"9"]);
}

#[test]
fn a_lagging_replica_does_not_hold_back_a_complete_minute() {
    let mut shard = Shard::new([5, 5, 0]);
    shard.nodes[0]
        .agreement
        .offer(Candidate { merit: Merit { complete: true, ..Merit::default() }, ..candidate(7) });
    shard.nodes[2].agreement = Agreement::default();
    shard.nodes[2].voter.unsettled = true;
    shard.run(&[0, 1, 2], 2);
    assert_eq!(shard.chosen(), [b"7"]);
}

#[test]
fn a_wiped_replica_waits_for_the_only_other_one_that_knows_the_minute() {
    let mut shard = Shard::new([5, 5, 9]);
    shard.run(&[0, 1], 10);
    assert_eq!(std::mem::take(&mut shard.chosen), BTreeSet::from(["5".into()]));
    shard.restart(1, 0, 9);
    shard.run(&[1, 2], 60);
    assert!(shard.chosen.is_empty());
    shard.run(&[0, 1, 2], 10);
    assert_eq!(shard.chosen(), [b"5"]);
}

#[test]
fn a_lone_vote_that_comes_back_with_an_old_disk_does_not_outrank_the_saved_minute() {
    let mut shard = Shard::new([5, 5, 5]);
    shard.run(&[0], 600);
    while shard.nodes[0].disks.len() == 1 {
        match shard.flying.pop() {
            Some(message) => shard.deliver(message),
            None => {
                shard.now = shard.now + ATTEMPT;
                shard.poll(0);
            }
        }
    }
    shard.flying.clear();
    (0..3).for_each(|at| shard.restart(at, 0, 9));
    shard.run(&[0, 1, 2], 10);
    shard.restart(0, 1, 9);
    shard.run(&[0, 1, 2], 20);
    assert_eq!(shard.chosen(), [b"9"]);
}

#[test]
fn no_schedule_of_losses_restarts_and_rollbacks_chooses_two_values() {
    // The last seed has a replica promise one proposer, restart, and then promise a lower ballot.
    for seed in (0..20_000).chain([78_881]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut shard = Shard::new([1, 2, 3]);
        let unreliable = rng.random_range(0..3);
        for step in 0..400 {
            let (at, message) = (rng.random_range(0..3), rng.random_range(0..shard.flying.len().max(1)));
            match rng.random_range(0..100) {
                0..2 => {
                    let newest = shard.nodes[at].disks.len() - 1;
                    let disk = if at == unreliable { rng.random_range(0..=newest) } else { newest };
                    shard.restart(at, disk, 10 + step);
                }
                2..30 => {
                    shard.now = shard.now + Duration::from_millis(rng.random_range(0..1500));
                    shard.poll(at);
                }
                _ if shard.flying.is_empty() => {}
                30..50 => drop(shard.flying.swap_remove(message)),
                50..55 => shard.deliver(shard.flying[message].clone()),
                _ => {
                    let message = shard.flying.swap_remove(message);
                    shard.deliver(message);
                }
            }
        }
        shard.run(&[0, 1, 2], 20);
        assert_eq!(shard.chosen.len(), 1, "seed {seed} chose {:?}", shard.chosen);
    }
}
