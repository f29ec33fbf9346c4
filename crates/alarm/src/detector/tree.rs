//! The logs of all watched prefixes, and how a target's own traffic is read from them.
//!
//! Each piece lies in one log, the narrowest there is: its host's, its subnet's, or else its *cell's*. A cell is a subnet,
//! or in a very wide row one of 8,192 equal parts, so that a spray cannot make a log for every address that it hits.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

use floodwall_model::{ClassSet, Level, Row, subnet_of};
use foldhash::HashMap;
use ipnet::IpNet;

use super::copies::Copies;
use super::log::{Log, Piece};
use super::series::{Share, Slice};
use super::track::{Test, Track};

const CELL_BITS: u8 = 13;

pub(super) struct Node {
    pub(super) log: Log,
    /// The prefix of the row that owns its traffic.
    pub(super) row: IpNet,
    /// It is a target that is watched and judged.
    pub(super) track: Option<Track>,
}

#[derive(Default)]
pub(super) struct Tree {
    pub(super) nodes: HashMap<IpNet, Node>,
    order: BTreeSet<IpNet>,
    /// The prefixes whose nodes have been made since this was last emptied.
    pub(super) new: Vec<IpNet>,
    /// What each rule in force matches. A lifted one matches nothing.
    pub(super) rules: BTreeMap<IpNet, ClassSet>,
    pub(super) copies: Copies,
}

fn cell_of(row: &Row, host: IpAddr) -> IpNet {
    let length = row.target(Level::Subnet, host).prefix_len().min(row.prefix.prefix_len() + CELL_BITS);
    IpNet::new_assert(host, length).trunc()
}

impl Tree {
    pub(super) fn track(&mut self, target: IpNet) -> Option<&mut Track> {
        self.nodes.get_mut(&target)?.track.as_mut()
    }

    /// Whether a target's traffic is left out of wider targets'.
    #[inline]
    pub(super) fn explains(&self, target: IpNet) -> bool {
        self.nodes
            .get(&target)
            .and_then(|node| node.track.as_ref())
            .is_some_and(|it| it.explains(Test::Chosen))
    }

    fn node(&mut self, prefix: IpNet, row: &Row) -> &mut Node {
        self.nodes.entry(prefix).or_insert_with(|| {
            self.order.insert(prefix);
            self.new.push(prefix);
            Node { log: Log::default(), row: row.prefix, track: None }
        })
    }

    /// Starts to fetch the ends of the logs that these hosts' pieces will most likely go to.
    pub(super) fn prefetch(&self, hosts: impl Iterator<Item = IpAddr>) {
        let nodes = hosts
            .filter_map(|host| self.nodes.get(&host.into()).or_else(|| self.nodes.get(&subnet_of(host))));
        nodes.for_each(|node| node.log.prefetch_end());
    }

    /// Keeps a piece whose host has no log.
    #[inline]
    pub(super) fn store(&mut self, piece: Piece, row: &Row) {
        match self.nodes.get_mut(&row.target(Level::Subnet, piece.host)) {
            Some(node) => node.log.push(piece),
            None => self.node(cell_of(row, piece.host), row).log.push(piece),
        }
    }

    /// A target's node. A new one takes its recent pieces from the logs around it.
    pub(super) fn promote(&mut self, target: IpNet, row: &Row) -> &mut Node {
        let mut pieces = Vec::new();
        if !self.nodes.contains_key(&target) {
            for around in Self::around(target, row) {
                let log = self.nodes.get_mut(&around).map(|node| &mut node.log);
                pieces.extend(
                    log.into_iter().flat_map(|log| log.take(|_, piece| target.contains(&piece.host))),
                );
            }
        }
        let node = self.node(target, row);
        pieces.into_iter().for_each(|piece| node.log.push(piece));
        node
    }

    /// The wider prefixes whose logs can hold some of a target's pieces.
    fn around(target: IpNet, row: &Row) -> impl Iterator<Item = IpNet> + use<> {
        let (subnet, cell) = (row.target(Level::Subnet, target.addr()), cell_of(row, target.addr()));
        let both = [Some(subnet), Some(cell).filter(|cell| *cell != subnet)];
        both.into_iter().flatten().filter(move |around| around.prefix_len() < target.prefix_len())
    }

    pub(super) fn remove(&mut self, prefix: IpNet) {
        self.nodes.remove(&prefix);
        self.order.remove(&prefix);
    }

    pub(super) fn prefixes(&self) -> Vec<IpNet> {
        self.order.iter().copied().collect()
    }

    pub(super) fn inside(&self, target: IpNet) -> impl Iterator<Item = &Node> {
        self.order
            .range(target..)
            .take_while(move |prefix| target.contains(*prefix))
            .map(|prefix| &self.nodes[prefix])
    }

    /// The nodes that hold a target's own traffic: all inside it, less the targets that explain theirs.
    fn own_nodes(&self, target: IpNet, row: &Row, test: Test) -> impl Iterator<Item = (IpNet, &Node)> {
        let (row, mut explained) = (row.prefix, None::<IpNet>);
        let inside = self.order.range(target..).take_while(move |prefix| target.contains(*prefix));
        inside.filter_map(move |prefix| {
            if explained.is_some_and(|outer| outer.contains(prefix)) {
                return None;
            }
            let node = &self.nodes[prefix];
            if *prefix != target && node.track.as_ref().is_some_and(|track| track.explains(test)) {
                explained = Some(*prefix);
                return None;
            }
            (node.row == row).then_some((*prefix, node))
        })
    }

    /// Visits a target's own traffic from `from` on: the pieces that are recent, and the shares of the past.
    pub(super) fn own<'a>(
        &'a self,
        (target, row, test): (IpNet, &Row, Test),
        from: Slice,
        mut recent: impl FnMut(&'a Piece),
        mut past: impl FnMut(&'a Share),
    ) {
        // A cover or an operator's rule may be for any prefix, and then has no node to say so.
        let rules = self.rules.range(target..).take_while(|(ruled, _)| target.contains(*ruled));
        let rules = rules.filter(|(ruled, classes)| **ruled != target && !classes.is_empty());
        let untracked =
            rules.filter(|(ruled, _)| self.nodes.get(*ruled).is_none_or(|node| node.track.is_none()));
        let ruled = IpNet::aggregate(&untracked.map(|(ruled, _)| *ruled).collect());
        let is_ruled = |prefix: IpNet| {
            ruled[..ruled.partition_point(|ruled| *ruled <= prefix)]
                .last()
                .is_some_and(|ruled| ruled.contains(&prefix))
        };
        let mut visit = |node: &'a Node, is_whole: bool| {
            let pieces = self.copies.once(node.log.recent()).filter(|piece| piece.share.last >= from);
            match is_whole && ruled.is_empty() {
                true => pieces.for_each(&mut recent),
                false => pieces
                    .filter(|it| target.contains(&it.host) && !is_ruled(it.host.into()))
                    .for_each(&mut recent),
            }
        };
        if !self.nodes.contains_key(&target) {
            Self::around(target, row)
                .filter_map(|around| self.nodes.get(&around))
                .for_each(|node| visit(node, false));
        }
        for (_, node) in self.own_nodes(target, row, test).filter(|(prefix, _)| !is_ruled(*prefix)) {
            visit(node, true);
            node.log.past_from(from).for_each(&mut past);
        }
    }

    /// Forgets the past of a flood that no longer explains itself, so that it supports no other crossing.
    pub(super) fn forget_past(&mut self, target: IpNet, row: &Row) {
        let prefixes: Vec<_> = self.own_nodes(target, row, Test::Chosen).map(|(prefix, _)| prefix).collect();
        for prefix in prefixes {
            self.nodes.entry(prefix).and_modify(|node| node.log.past = Vec::new());
        }
    }
}
